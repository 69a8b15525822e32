//! CSV whose text a spreadsheet neither evaluates nor converts.

use std::borrow::Cow;
use std::ops::Range;

use cbb_evidence::{Answer, Event, TimeWriter, write_citation_array};

use crate::encoder::decode_text;
use crate::table::DELAY_COLUMNS;
use crate::{ExportError, FileEncoder};

/// Without the byte order mark, Excel reads the file in the system's legacy encoding.
const HEADER: &str = "\u{feff}position,robot,chain,boot,sequence,hash,type,zone,earliest,latest,time_basis,\
wall_time,saved,context,unsealed,after_revocation,urgent,retained,observed,redacted,source,x,y,heading,\
subjects,citations,payload,payload_base64,delay_min_ns,delay_max_ns";
/// Excel continues a cell of over 32,767 characters as a new cell, which it may evaluate. This leaves room for an apostrophe.
pub(crate) const MAX_CELL_BYTES: usize = 32_766;
const MAX_PAYLOAD_TEXT_BYTES: usize = 32_000;
/// The columns whose values can exceed a cell. Such a value continues in the further columns `NAME_1`, `NAME_2` and so on.
const LONG_COLUMNS: [&str; 3] = ["subjects", "citations", "payload_base64"];
/// Stands in the place of such a value. It is neither JSON nor base64, so a reader that does not know it fails.
pub(crate) const SPLIT_MARKER: &[u8] = b"split";
/// A part has this many bytes, and up to 3 more that complete a character.
const PART_BYTES: usize = 32_000;
/// This many subjects or citations fit a cell, whatever their names are.
const MAX_SHORT_LIST_LENGTH: usize = 16;
/// A spreadsheet whose delimiter is not the comma ignores this file's quotes, and starts a cell after these.
const SEPARATORS: [char; 4] = [';', '\t', '\r', '\n'];
const FORMULA_STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Writes RFC 4180 CSV with one row per event. The format has no room for the coverage.
pub struct CsvEncoder {
    /// The number of further columns for each of [`LONG_COLUMNS`].
    part_counts: [usize; 3],
}

impl FileEncoder for CsvEncoder {
    type Part = Vec<u8>;
    type Writer = ();
    const PART_BYTES: usize = 1 << 20;

    fn start_file(answer: &Answer) -> Result<(Self, ()), ExportError> {
        let (mut max_lengths, mut json) = ([0; 3], Vec::new());
        for event in answer.events() {
            for (column, count) in [event.subjects().len(), event.citations().len()].into_iter().enumerate() {
                if count > MAX_SHORT_LIST_LENGTH {
                    write_list(&event, column, &mut json);
                    max_lengths[column] = max_lengths[column].max(json.len());
                    json.clear();
                }
            }
            max_lengths[2] = max_lengths[2].max(event.payload_length().div_ceil(3) * 4);
        }
        let count_parts = |length: usize| if length > MAX_CELL_BYTES { length.div_ceil(PART_BYTES) } else { 0 };
        Ok((Self { part_counts: max_lengths.map(count_parts) }, ()))
    }

    fn encode_part(&self, answer: &Answer, positions: Range<usize>) -> Result<Vec<u8>, ExportError> {
        let (output, mut payloads) = (Vec::with_capacity(2 * Self::PART_BYTES), answer.payload_reader());
        let mut writer = RowWriter::new(output);
        if positions.start == 0 {
            writer.push_plain(HEADER.as_bytes());
            for (name, part_count) in LONG_COLUMNS.into_iter().zip(self.part_counts) {
                (1..=part_count).for_each(|number| writer.push_plain(format!("{name}_{number}").as_bytes()));
            }
            writer.end_row();
        }
        for position in positions {
            let event = answer.get_event(position);
            writer.write_event(position, &event, payloads.read(&event)?);
            writer.push_parts(self.part_counts);
            writer.end_row();
        }
        Ok(writer.output)
    }

    fn append_part((): &mut (), part: Vec<u8>) -> Result<Vec<u8>, ExportError> {
        Ok(part)
    }

    fn finish_file((): ()) -> Result<Vec<u8>, ExportError> {
        Ok(Vec::new())
    }
}

/// Appends cells, each with a comma after it.
#[derive(Default)]
pub(crate) struct RowWriter {
    pub output: Vec<u8>,
    /// The JSON of the next cell.
    cell: Vec<u8>,
    base64_text: String,
    /// The values of this row that exceed their cell, for each of [`LONG_COLUMNS`].
    long_values: [String; 3],
    /// For `earliest`, `latest` and `wall_time`.
    time_writers: [TimeWriter; 3],
}

impl RowWriter {
    pub fn new(output: Vec<u8>) -> Self {
        Self { output, ..Self::default() }
    }

    fn write_event(&mut self, position: usize, event: &Event<'_>, payload: Option<&[u8]>) {
        self.push_integer(position as u64);
        self.push_text(event.robot());
        self.push_hash(event.chain().0);
        self.push_integer(event.boot().into());
        self.push_integer(event.sequence());
        self.push_hash(event.hash().0);
        self.push_text(event.event_type());
        self.push_text(event.zone().unwrap_or_default());
        self.push_time(0, event.interval().earliest);
        self.push_time(1, event.interval().latest);
        self.push_plain(event.time_basis().as_str().as_bytes());
        self.push_time(2, event.wall_time());
        for is_set in [
            event.is_saved(),
            event.is_context(),
            event.is_unsealed(),
            event.is_after_revocation(),
            event.is_urgent(),
            event.is_retained(),
            event.header().flags.observed,
            payload.is_none(),
        ] {
            self.push_plain(if is_set { b"true" } else { b"false" });
        }
        self.push_text(event.source().unwrap_or_default());
        let pose = event.pose().map(|pose| <[f64; 3]>::from(pose.to_metres()));
        (0..3).for_each(|index| self.push_json(pose.map(|pose| pose[index])));
        for (column, count) in [event.subjects().len(), event.citations().len()].into_iter().enumerate() {
            if count > 0 {
                write_list(event, column, &mut self.cell);
            }
            if self.cell.len() > MAX_CELL_BYTES {
                let json = std::mem::replace(&mut self.cell, SPLIT_MARKER.to_vec());
                self.long_values[column] = String::from_utf8(json).expect("JSON is UTF-8");
            }
            append_quoted(&self.cell, false, &mut self.output);
            self.cell.clear();
        }
        let payload = payload.unwrap_or_default();
        // Apostrophes make a text at most twice as long.
        let fits_cell = |text: &&str| {
            text.len() <= MAX_CELL_BYTES / 2
                || (text.len() <= MAX_PAYLOAD_TEXT_BYTES && escape_formulas(text).len() <= MAX_CELL_BYTES)
        };
        self.push_text(decode_text(payload).filter(fits_cell).unwrap_or_default());
        if payload.len().div_ceil(3) * 4 > MAX_CELL_BYTES {
            base64_simd::STANDARD.encode_append(payload, &mut self.long_values[2]);
            self.push_plain(SPLIT_MARKER);
        } else {
            self.push_base64(payload);
        }
        let delays = Vec::from_iter(event.citations().map(|citation| event.compute_delay(&citation)));
        for (_, get_bound) in DELAY_COLUMNS {
            let bounds = Vec::from_iter(delays.iter().map(|delay| delay.and_then(get_bound)));
            self.push_json(Some(bounds).filter(|bounds| !bounds.is_empty()));
        }
    }

    /// Pushes `part_counts` cells with the parts of each of `long_values`, and empties those.
    fn push_parts(&mut self, part_counts: [usize; 3]) {
        for (column, part_count) in part_counts.into_iter().enumerate() {
            let value = std::mem::take(&mut self.long_values[column]);
            let find_start = |index: usize| value.ceil_char_boundary(index * PART_BYTES);
            (0..part_count).for_each(|index| self.push_text(&value[find_start(index)..find_start(index + 1)]));
        }
    }

    pub fn end_row(&mut self) {
        self.output.pop();
        self.output.extend_from_slice(b"\r\n");
    }

    pub fn push_base64(&mut self, bytes: &[u8]) {
        let mut base64_text = std::mem::take(&mut self.base64_text);
        base64_text.clear();
        base64_simd::STANDARD.encode_append(bytes, &mut base64_text);
        self.output.extend(needs_apostrophe(&base64_text).then_some(b'\''));
        self.push_plain(base64_text.as_bytes());
        self.base64_text = base64_text;
    }

    /// Pushes the JSON that `write` appends.
    pub fn push_json_text(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.cell);
        self.push_json_cell();
    }

    /// Pushes the JSON in `cell`.
    fn push_json_cell(&mut self) {
        escape_semicolons(&mut self.cell);
        append_quoted(&self.cell, false, &mut self.output);
        self.cell.clear();
    }

    /// Pushes `text`, which needs no quotes.
    pub fn push_plain(&mut self, text: &[u8]) {
        self.output.extend_from_slice(text);
        self.output.push(b',');
    }

    pub fn push_text(&mut self, text: &str) {
        if text.is_empty() {
            return self.output.push(b',');
        }
        let escaped = escape_formulas(text);
        append_quoted(escaped.as_bytes(), needs_apostrophe(text) && !escaped.starts_with('\''), &mut self.output);
    }

    /// Pushes `text`, which is already protected from spreadsheets.
    pub fn push_escaped(&mut self, text: &str) {
        append_quoted(text.as_bytes(), false, &mut self.output);
    }

    fn push_integer(&mut self, value: u64) {
        self.push_plain(itoa::Buffer::new().format(value).as_bytes());
    }

    fn push_hash(&mut self, hash: [u8; 32]) {
        hex_simd::encode_append(hash, &mut self.output, hex_simd::AsciiCase::Lower);
        self.output.push(b',');
    }

    fn push_time(&mut self, writer_index: usize, time: i64) {
        let mut time_writer = std::mem::take(&mut self.time_writers[writer_index]);
        self.push_time_with(&mut time_writer, time);
        self.time_writers[writer_index] = time_writer;
    }

    pub fn push_time_with(&mut self, time_writer: &mut TimeWriter, time: i64) {
        time_writer.write(time, &mut self.cell);
        // The writer produces a JSON string; the cell is its contents.
        self.output.extend_from_slice(&self.cell[1..self.cell.len() - 1]);
        self.output.push(b',');
        self.cell.clear();
    }

    fn push_json(&mut self, value: Option<impl serde::Serialize>) {
        let Some(value) = value else { return self.output.push(b',') };
        serde_json::to_writer(&mut self.cell, &value).expect("writing to a Vec cannot fail");
        self.push_json_cell();
    }
}

/// Writes the JSON of `event` for the first or the second of [`LONG_COLUMNS`] to the empty `json`.
fn write_list(event: &Event<'_>, column: usize, json: &mut Vec<u8>) {
    match column {
        0 => {
            serde_json::to_writer(&mut *json, &Vec::from_iter(event.subjects())).expect("writing to a Vec cannot fail")
        }
        _ => write_citation_array(event, json),
    }
    escape_semicolons(json);
}

/// In `json`, a semicolon can only be part of a string.
fn escape_semicolons(json: &mut Vec<u8>) {
    if json.contains(&b';') {
        *json = Vec::from_iter(json.split(|&byte| byte == b';')).join(&br"\u003b"[..]);
    }
}

/// Appends a cell with `text` and its comma, in quotes if RFC 4180 requires them.
fn append_quoted(text: &[u8], has_apostrophe: bool, output: &mut Vec<u8>) {
    let needs_quotes = text.iter().fold(false, |is_found, byte| is_found | matches!(byte, b',' | b'"' | b'\r' | b'\n'));
    output.extend(needs_quotes.then_some(b'"'));
    output.extend(has_apostrophe.then_some(b'\''));
    if needs_quotes {
        // Quotes are too frequent in JSON for a search. Skipping a byte of this fill doubles one without a branch.
        let mut end = output.len();
        output.resize(end + 2 * text.len(), b'"');
        for &byte in text {
            output[end] = byte;
            end += 1 + usize::from(byte == b'"');
        }
        output.truncate(end);
    } else {
        output.extend_from_slice(text);
    }
    output.extend_from_slice(if needs_quotes { b"\"," } else { b"," });
}

/// Inserts an apostrophe wherever a spreadsheet could start a formula in `text`: at its start, and after
/// each of [`SEPARATORS`]. Removing one apostrophe at each of those positions restores `text`.
pub fn escape_formulas(text: &str) -> Cow<'_, str> {
    let is_skipped =
        |character: char| character == '"' || (character.is_whitespace() && !SEPARATORS.contains(&character));
    let is_unsafe =
        |part: &str| part.starts_with('\'') || part.trim_start_matches(is_skipped).starts_with(FORMULA_STARTS);
    let has_separator = text.bytes().fold(false, |is_found, byte| is_found | (byte == b';') | (byte < b' '));
    if !has_separator && !is_unsafe(text) {
        return Cow::Borrowed(text);
    }
    text.split_inclusive(SEPARATORS).flat_map(|part| [if is_unsafe(part) { "'" } else { "" }, part]).collect()
}

/// Returns the text from which [`RowWriter::push_text`] has made `cell`.
pub(crate) fn restore_text(cell: &str) -> String {
    cell.split_inclusive(SEPARATORS).map(|part| part.strip_prefix('\'').unwrap_or(part)).collect()
}

/// Returns whether a spreadsheet could read `text` as a formula, a number, a date or a Boolean.
/// A leading apostrophe also counts, so that removing one apostrophe always restores the text.
fn needs_apostrophe(text: &str) -> bool {
    match text.chars().next() {
        None | Some('{' | '[') => false,
        Some(first) if matches!(first, '\'' | '#') || FORMULA_STARTS.contains(&first) => true,
        Some(first) if first.is_whitespace() || first.is_control() => true,
        Some(_) if ["true", "false"].iter().any(|word| text.eq_ignore_ascii_case(word)) => true,
        Some(_) => {
            let mut words = text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
            words.all(is_value_word) && text.contains(char::is_numeric)
        }
    }
}

/// Returns whether a spreadsheet accepts `word` inside a number, a date or a time.
fn is_value_word(word: &str) -> bool {
    let mut buffer = [0; "september".len()];
    let Some(lowercase) = buffer.get_mut(..word.len()) else { return false };
    lowercase.iter_mut().zip(word.bytes()).for_each(|(output, byte)| *output = byte.to_ascii_lowercase());
    matches!(&*lowercase, b"e" | b"t" | b"am" | b"pm" | b"jan" | b"january" | b"feb" | b"february" | b"mar" | b"march")
        || matches!(&*lowercase, b"apr" | b"april" | b"may" | b"jun" | b"june" | b"jul" | b"july" | b"aug" | b"august")
        || matches!(&*lowercase, b"sep" | b"sept" | b"september" | b"oct" | b"october" | b"nov" | b"november")
        || matches!(&*lowercase, b"dec" | b"december")
}

#[cfg(test)]
mod tests {
    use super::{escape_formulas, needs_apostrophe};

    #[test]
    fn escapes_a_formula_after_each_separator() {
        for (text, expected) in [
            ("x;=1+1;y", "x;'=1+1;y"),
            ("x\t@A1\r\n+1", "x\t'@A1\r\n'+1"),
            ("x; \"=1\";'a", "x;' \"=1\";''a"),
            ("-1;;＝1", "'-1;;'＝1"),
            ("a;b\n  \"c\": -1;", "a;b\n  \"c\": -1;"),
        ] {
            assert_eq!(escape_formulas(text), expected);
        }
    }

    #[test]
    fn protects_formulas_numbers_and_dates() {
        let formulas = ["=1+1", "+A1", "-A1", "@SUM(A1)", "\t=1", "\r=1", " =1", "＝1", "'quoted", "#N/A"];
        let values = ["007", "1e5", "3-4", "12:30 PM", "(5)", "$5", "50%", ".5", "SEP-2", "TRUE", "2027-01-08T10:00"];
        for text in formulas.into_iter().chain(values) {
            assert!(needs_apostrophe(text), "{text:?}");
        }
    }

    #[test]
    fn keeps_other_text_unchanged() {
        for text in ["", "cart-0412", "dock-7", "/odom", "3d-camera", "{\"a\":1}", "[1,2]", "障害物1", "may", "a=b"]
        {
            assert!(!needs_apostrophe(text), "{text:?}");
        }
    }
}
