//! Splits a byte stream into lines of bounded length.

/// The longest accepted line. It fits the largest payload in Base64.
pub(crate) const MAX_LINE_BYTES: usize = 2 * cbb_format::limits::MAX_PAYLOAD_BYTES;

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
const RETAINED_BUFFER_BYTES: usize = 64 << 10;

/// A line, or the start of one that is longer than [`MAX_LINE_BYTES`].
#[derive(Debug, PartialEq)]
pub(crate) struct Line<'a> {
    pub bytes: &'a [u8],
    pub truncation: Option<LineTooLong>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("it is too long: line_bytes={line_bytes}, limit_bytes={MAX_LINE_BYTES}")]
pub(crate) struct LineTooLong {
    line_bytes: usize,
}

/// Accepts LF, CRLF and CR line ends, and skips blank lines and byte order marks.
#[derive(Default)]
pub(crate) struct LineSplitter {
    line: Vec<u8>,
    line_bytes: usize,
    is_line_complete: bool,
}

impl LineSplitter {
    /// Whether the next line has begun in earlier input.
    pub(crate) fn has_partial_line(&self) -> bool {
        !self.is_line_complete && !trim_line(&self.line).is_empty()
    }

    /// Consumes `input` up to the end of the next line, or all of it if no line ends there.
    pub(crate) fn read_line(&mut self, input: &mut &[u8]) -> Option<Line<'_>> {
        loop {
            if std::mem::take(&mut self.is_line_complete) {
                self.line.clear();
                self.line.shrink_to(RETAINED_BUFFER_BYTES);
                self.line_bytes = 0;
            }
            let end = memchr::memchr2(b'\n', b'\r', input);
            let part = &input[..end.unwrap_or(input.len())];
            self.line_bytes += part.len();
            self.line.extend_from_slice(&part[..part.len().min(MAX_LINE_BYTES - self.line.len())]);
            *input = &input[end.map_or(input.len(), |end| end + 1)..];
            end?;
            self.is_line_complete = true;
            let truncation = (self.line_bytes > MAX_LINE_BYTES).then_some(LineTooLong { line_bytes: self.line_bytes });
            if truncation.is_some() || !trim_line(&self.line).is_empty() {
                return Some(Line { bytes: trim_line(&self.line), truncation });
            }
        }
    }
}

fn trim_line(line: &[u8]) -> &[u8] {
    line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_lines(input: &[u8], chunk_bytes: usize) -> Vec<Result<Vec<u8>, LineTooLong>> {
        let mut splitter = LineSplitter::default();
        let mut lines = Vec::new();
        for mut chunk in input.chunks(chunk_bytes) {
            while let Some(line) = splitter.read_line(&mut chunk) {
                lines.push(line.truncation.map_or(Ok(line.bytes.to_vec()), Err));
            }
        }
        lines
    }

    #[test]
    fn ignores_line_end_style_byte_order_mark_and_blank_lines() {
        for chunk_bytes in 1..8 {
            let lines = split_lines(b"\xEF\xBB\xBFa\r\n\r\n \t\nb\rc\n", chunk_bytes);
            assert_eq!(lines, [b"a", b"b", b"c"].map(|line| Ok(line.to_vec())));
        }
    }

    #[test]
    fn continues_after_oversized_line() {
        let input = [vec![b'x'; MAX_LINE_BYTES + 1], b"\nnext\n".to_vec()].concat();
        let error = LineTooLong { line_bytes: MAX_LINE_BYTES + 1 };
        assert_eq!(split_lines(&input, 4096), [Err(error), Ok(b"next".to_vec())]);
    }
}
