//! What all file formats have in common.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use cbb_evidence::{Answer, AnswerSummary, EvidenceError};
use parking_lot::Mutex;

/// The name under which a file's metadata holds the answer's summary.
pub(crate) const COVERAGE_KEY: &str = "cbb.coverage";
/// About how many bytes an encoded event has beside its payload.
const EVENT_OVERHEAD_BYTES: usize = 300;

/// A failure to encode an answer.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// A payload cannot be decompressed.
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    /// The answer exceeds a limit of MCAP.
    #[error("cannot write MCAP: {0}")]
    Mcap(#[from] mcap::McapError),
    /// The rows exceed a limit of Arrow.
    #[error("cannot write Arrow: {0}")]
    Arrow(#[from] arrow_schema::ArrowError),
    /// The answer exceeds a limit of Parquet.
    #[error("cannot write Parquet: {0}")]
    Parquet(#[from] parquet::errors::ParquetError),
}

/// Encodes one answer as a stream, in parts, so that memory does not grow with the file.
///
/// The parts of [`split_into_parts`] may be encoded in parallel, and are then appended in order.
/// With `NEEDS_LINKING`, they are linked in order and then compressed in parallel between those steps.
/// The file is the concatenation of what `append_part` and `finish_file` return.
pub trait FileEncoder: Send + Sync + Sized + 'static {
    /// The encoded events of one part.
    type Part: Send + 'static;
    /// The state of the sequential step.
    type Writer: Send + 'static;
    /// The approximate uncompressed size of a part.
    const PART_BYTES: usize;
    /// Whether a part's compressed bytes depend on the parts before it.
    const NEEDS_LINKING: bool = false;

    /// Prepares the encoding of `answer`, which `encode_part` must also get.
    fn start_file(answer: &Answer) -> Result<(Self, Self::Writer), ExportError>;

    /// Encodes the listed events at `positions`.
    fn encode_part(&self, answer: &Answer, positions: Range<usize>) -> Result<Self::Part, ExportError>;

    /// Adds to the next part what depends on the parts before it.
    fn link_part(&self, part: Self::Part) -> Result<Self::Part, ExportError> {
        Ok(part)
    }

    /// Compresses a linked part.
    fn compress_part(part: Self::Part) -> Result<Self::Part, ExportError> {
        Ok(part)
    }

    /// Appends the next part, and returns the next bytes of the file.
    fn append_part(writer: &mut Self::Writer, part: Self::Part) -> Result<Vec<u8>, ExportError>;

    /// Returns the last bytes of the file.
    fn finish_file(writer: Self::Writer) -> Result<Vec<u8>, ExportError>;
}

/// Splits the listed events into ranges of about `part_bytes`. An empty answer has one empty range.
pub fn split_into_parts(answer: &Answer, part_bytes: usize) -> Vec<Range<usize>> {
    answer.split_events(answer.get_event_ids(), EVENT_OVERHEAD_BYTES, part_bytes)
}

/// Returns the coverage, the findings and the counts of `answer`. A path proof has no window, and so no coverage.
pub(crate) fn get_coverage(answer: &Answer) -> Option<&AnswerSummary> {
    answer.get_header().path.is_empty().then(|| answer.get_summary())
}

/// Returns [`get_coverage`] as JSON.
pub(crate) fn encode_coverage(answer: &Answer) -> String {
    serde_json::to_string(&get_coverage(answer)).expect("all keys are strings")
}

/// Returns `payload` if it is UTF-8 without control characters other than tabs and line ends.
pub(crate) fn decode_text(payload: &[u8]) -> Option<&str> {
    let is_binary = |byte: &u8| byte.is_ascii_control() & !matches!(byte, b'\t' | b'\n' | b'\r');
    str::from_utf8(payload).ok().filter(|_| !payload.iter().fold(false, |is_found, byte| is_found | is_binary(byte)))
}

/// An output that can be drained while a library's writer owns a clone of it.
#[derive(Clone, Default)]
pub(crate) struct SharedBuffer(Arc<Mutex<Vec<u8>>>);

impl SharedBuffer {
    pub fn take_bytes(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock())
    }
}

impl io::Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
