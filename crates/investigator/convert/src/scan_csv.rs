//! Splits the cells of a scan's CSV that exceed the limit of a spreadsheet.
//!
//! The header must name the further columns, and a scan knows its longest values only at its end, so this is a second pass.

use std::io::{self, Read, Seek};

use csv::{Reader, StringRecord};

use crate::csv_file::{MAX_CELL_BYTES, RowWriter, SPLIT_MARKER, restore_text};

/// A part has this many bytes, and up to 3 more that complete a character. Apostrophes can double that.
const PART_BYTES: usize = 16_000;
const CHUNK_BYTES: usize = 1 << 20;

/// Reads a CSV file, and returns it with each long value in the further columns `NAME_1`, `NAME_2` and so on.
pub struct CellSplitter<R> {
    reader: Reader<R>,
    /// The number of further columns for each column.
    part_counts: Vec<usize>,
    writer: RowWriter,
}

impl<R: Read + Seek> CellSplitter<R> {
    /// Reads all of `file`, to find its longest cells.
    pub fn new(mut file: R) -> io::Result<Self> {
        file.rewind()?;
        let (mut reader, mut row) = (Reader::from_reader(&mut file), StringRecord::new());
        let names = reader.headers()?.clone();
        let mut part_counts = vec![0; names.len()];
        while reader.read_record(&mut row)? {
            for (cell, part_count) in row.iter().zip(&mut part_counts).filter(|(cell, _)| is_long(cell)) {
                *part_count = restore_text(cell).len().div_ceil(PART_BYTES).max(*part_count);
            }
        }
        let mut writer = RowWriter::new("\u{feff}".into());
        let mut names = Vec::from_iter(names.iter().map(str::to_owned));
        for (column, part_count) in part_counts.iter().enumerate() {
            let mut prefix = format!("{}_", names[column]);
            while (1..=*part_count).any(|number| names.contains(&format!("{prefix}{number}"))) {
                prefix.push('_');
            }
            names.extend((1..=*part_count).map(|number| format!("{prefix}{number}")));
        }
        names.iter().for_each(|name| writer.push_escaped(name));
        writer.end_row();
        file.rewind()?;
        Ok(Self { reader: Reader::from_reader(file), part_counts, writer })
    }

    /// Returns the next bytes of the new file, which are empty at its end.
    pub fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        let (mut row, writer) = (StringRecord::new(), &mut self.writer);
        while writer.output.len() < CHUNK_BYTES && self.reader.read_record(&mut row)? {
            for cell in &row {
                if is_long(cell) { writer.push_plain(SPLIT_MARKER) } else { writer.push_escaped(cell) }
            }
            for (cell, part_count) in row.iter().zip(&self.part_counts) {
                let value = if is_long(cell) { restore_text(cell) } else { String::new() };
                let find_start = |index: usize| value.ceil_char_boundary(index * PART_BYTES);
                (0..*part_count).for_each(|index| writer.push_text(&value[find_start(index)..find_start(index + 1)]));
            }
            writer.end_row();
        }
        Ok(std::mem::take(&mut writer.output))
    }
}

fn is_long(cell: &str) -> bool {
    cell.len() > MAX_CELL_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_restore_a_long_text_and_avoid_the_names_of_other_columns() {
        let text = format!("={}", ";=障'\n'\",".repeat(9000));
        let mut writer = RowWriter::new("\u{feff}".into());
        for row in [["note", "note_1"], ["=1", "a,b"], [&text, "007"]] {
            row.iter().for_each(|cell| writer.push_text(cell));
            writer.end_row();
        }
        let mut splitter = CellSplitter::new(io::Cursor::new(writer.output)).unwrap();
        let output = splitter.read_chunk().unwrap();
        assert!(splitter.read_chunk().unwrap().is_empty());
        assert!(output.starts_with("\u{feff}note,note_1,note__1,note__2,".as_bytes()));
        let rows: Vec<StringRecord> = Reader::from_reader(&output[..]).records().collect::<Result<_, _>>().unwrap();
        assert_eq!(Vec::from_iter(rows[0].iter().take(3)), ["'=1", "a,b", ""]);
        assert_eq!(Vec::from_iter(rows[1].iter().take(2)), ["split", "'007"]);
        assert!(!rows[1].iter().any(is_long));
        assert_eq!(String::from_iter(rows[1].iter().skip(2).map(restore_text)), text);
    }
}
