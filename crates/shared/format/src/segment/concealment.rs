//! Removes salt seeds from a segment without decompressing its payloads.

use bytes::Bytes;

use super::{Compression, DecodedSegment, Segment, SegmentBuilder};
use crate::{Entry, FormatError, SALT_RUN_LENGTH, SequenceRange, SequenceSet};

/// Returns the entries that share a salt seed with one of `ranges`.
pub fn widen_to_salt_runs<'a>(ranges: impl IntoIterator<Item = &'a SequenceRange>) -> SequenceSet {
    let get_run_start = |sequence| sequence / SALT_RUN_LENGTH * SALT_RUN_LENGTH;
    let widen = |range: &SequenceRange| {
        SequenceRange::new(get_run_start(range.first), get_run_start(range.last) + (SALT_RUN_LENGTH - 1))
    };
    ranges.into_iter().map(widen).collect()
}

impl SegmentBuilder {
    /// Returns `segment` with their own salts in place of the seed for the entries in `concealed`.
    pub fn conceal_seeds(
        &mut self,
        segment: &Segment,
        concealed: &SequenceSet,
        scratch: &mut DecodedSegment,
    ) -> Result<Bytes, FormatError> {
        scratch.decode_headers(segment)?;
        // A row holds only the length of its payload, so zeros stand for the payloads.
        scratch.payload_bytes.resize(segment.payload_section.raw_length, 0);
        self.reset(segment.chain, segment.sequences.first, segment.previous_hash);
        for entry in scratch.iter_entries() {
            let sequence = entry.header.sequence;
            let payload =
                if concealed.contains(sequence) { entry.payload.conceal_seed(sequence) } else { entry.payload };
            self.push_entry(&Entry { payload, ..entry });
        }
        segment.seals.iter().for_each(|seal| self.push_seal(seal));
        let mut output = self.encode_headers(Compression::default());
        segment.payload_section.copy_to(segment.get_bytes(), &mut output);
        Ok(output.into())
    }
}
