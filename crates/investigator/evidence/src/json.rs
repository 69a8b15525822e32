//! Writes events as JSON, without allocation per event.

use std::ops::Range;

use crate::time_format::TimeWriter;
use crate::{Answer, Event, EvidenceError, PayloadReader};

/// Writes the events of one answer as JSON objects. Use one per thread.
#[derive(Debug)]
pub struct EventWriter<'a> {
    /// If false, no event is marked as context and citations have their delays, as suits events
    /// that were chosen one by one.
    pub marks_context: bool,
    payloads: PayloadReader<'a>,
    interval_writer: TimeWriter,
    /// Chosen by minute, because each robot's wall clock can be in another one.
    wall_time_writers: [TimeWriter; 16],
}

impl<'a> EventWriter<'a> {
    /// Creates a writer for the events of `answer`.
    pub fn new(answer: &'a Answer) -> Self {
        Self {
            marks_context: true,
            payloads: answer.payload_reader(),
            interval_writer: TimeWriter::default(),
            wall_time_writers: Default::default(),
        }
    }

    /// Appends one JSON object, on one line and without a terminator.
    pub fn write(&mut self, event: &Event<'a>, output: &mut Vec<u8>) -> Result<(), EvidenceError> {
        let (header, payload) = (event.header(), self.payloads.read(event)?);
        write_string(b"{\"robot\":", Some(event.robot()), output);
        write_hash(b",\"chain\":", &event.chain().0, output);
        write_integer(b",\"boot\":", header.boot.into(), output);
        write_integer(b",\"sequence\":", header.sequence, output);
        write_hash(b",\"hash\":", &event.hash().0, output);
        write_string(b",\"type\":", Some(event.event_type()), output);
        write_string(b",\"zone\":", event.zone(), output);
        output.extend_from_slice(if event.is_saved() { b",\"saved\":true" } else { b",\"saved\":false" });
        output.extend_from_slice(if self.marks_context && event.is_context() {
            b",\"context\":true"
        } else {
            b",\"context\":false"
        });
        output.extend_from_slice(b",\"earliest\":");
        self.interval_writer.write(event.interval().earliest, output);
        output.extend_from_slice(b",\"latest\":");
        self.interval_writer.write(event.interval().latest, output);
        write_string(b",\"time_basis\":", Some(event.time_basis().as_str()), output);
        output.extend_from_slice(b",\"wall_time\":");
        let minute = header.wall_time.div_euclid(TimeWriter::NANOSECONDS_PER_MINUTE);
        self.wall_time_writers[minute as usize % self.wall_time_writers.len()].write(header.wall_time, output);

        let is_deferred = payload.is_none() && event.is_payload_deferred();
        let flags: [(bool, &[u8]); 8] = [
            (event.is_forked(), b",\"forked\":true"),
            (event.is_unsealed(), b",\"unsealed\":true"),
            (event.is_after_revocation(), b",\"after_revocation\":true"),
            (header.flags.urgent, b",\"urgent\":true"),
            (header.flags.retained, b",\"retained\":true"),
            (header.flags.observed, b",\"observed\":true"),
            (payload.is_none() && !is_deferred, b",\"redacted\":true,\"payload_base64\":null"),
            (is_deferred, b",\"payload_deferred\":true,\"payload_base64\":null"),
        ];
        flags.iter().filter(|(is_set, _)| *is_set).for_each(|(_, text)| output.extend_from_slice(text));
        if let Some(source) = event.source() {
            write_string(b",\"source\":", Some(source), output);
        }
        if let Some((x, y, heading)) = header.pose.map(|pose| pose.to_metres()) {
            write_value(b",\"pose\":{\"x\":", &x, output);
            write_value(b",\"y\":", &y, output);
            write_value(b",\"heading\":", &heading, output);
            output.push(b'}');
        }
        if event.subjects().len() > 0 {
            write_value(b",\"subjects\":", &Vec::from_iter(event.subjects()), output);
        }
        if let Some(payload) = payload {
            output.extend_from_slice(b",\"payload_base64\":\"");
            base64_simd::STANDARD.encode_append(payload, output);
            output.push(b'"');
        }
        output.extend_from_slice(b",\"citations\":");
        write_citations(event, !self.marks_context, output);
        output.push(b'}');
        Ok(())
    }
}

impl Answer {
    /// Appends the listed events at `positions` as JSON objects. `separator` precedes each event
    /// except the one at position 0, so the outputs of consecutive ranges concatenate.
    pub fn write_json(
        &self,
        positions: Range<usize>,
        separator: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), EvidenceError> {
        let mut writer = EventWriter::new(self);
        for position in positions {
            if position > 0 {
                output.extend_from_slice(separator);
            }
            writer.write(&self.get_event(position), output)?;
        }
        Ok(())
    }
}

/// Appends the citations of `event` as a JSON array.
pub fn write_citation_array(event: &Event<'_>, output: &mut Vec<u8>) {
    write_citations(event, false, output);
}

fn write_citations(event: &Event<'_>, has_delays: bool, output: &mut Vec<u8>) {
    output.push(b'[');
    for (index, citation) in event.citations().enumerate() {
        write_string(if index == 0 { b"{\"robot\":" } else { b",{\"robot\":" }, citation.robot, output);
        write_integer(b",\"sequence\":", citation.token.sequence, output);
        write_hash(b",\"hash\":", &citation.token.hash.0, output);
        write_string(b",\"status\":", Some(citation.status.as_str()), output);
        if has_delays && let Some(delay) = event.compute_delay(&citation) {
            write_value(b",\"delay_min_ns\":", &delay.min_ns, output);
            write_value(b",\"delay_max_ns\":", &delay.max_ns, output);
        }
        output.push(b'}');
    }
    output.push(b']');
}

fn write_value(prefix: &[u8], value: &impl serde::Serialize, output: &mut Vec<u8>) {
    output.extend_from_slice(prefix);
    serde_json::to_writer(output, value).expect("writing to a Vec cannot fail");
}

#[inline(always)]
fn write_string(prefix: &[u8], text: Option<&str>, output: &mut Vec<u8>) {
    let needs_escape = |text: &str| text.bytes().any(|byte| byte < b' ' || byte == b'"' || byte == b'\\');
    let Some(text) = text.filter(|text| !needs_escape(text)) else {
        return write_value(prefix, &text, output);
    };
    output.extend_from_slice(prefix);
    output.push(b'"');
    output.extend_from_slice(text.as_bytes());
    output.push(b'"');
}

#[inline(always)]
fn write_integer(prefix: &[u8], value: u64, output: &mut Vec<u8>) {
    output.extend_from_slice(prefix);
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

#[inline(always)]
fn write_hash(prefix: &[u8], hash: &[u8; 32], output: &mut Vec<u8>) {
    output.extend_from_slice(prefix);
    output.push(b'"');
    hex_simd::encode_append(hash, output, hex_simd::AsciiCase::Lower);
    output.push(b'"');
}
