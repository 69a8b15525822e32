//! Reduces a segment to the entries that date others, for a node that needs nothing else of it.

use cbb_format::system::is_system_type;
use cbb_format::{Compression, DecodedSegment, FormatError, Segment, SegmentBuilder, SequenceRange, SequenceSet};

use crate::segment::SegmentDecoder;
use crate::{DecodeOptions, EvidenceError, EvidenceHeader, EvidenceSegment, RobotRecord, SegmentBatch, Serial};

/// Returns a slice for each run of the system entries of `input`, their neighbours, and its two ends.
fn slice_clock_entries(input: EvidenceSegment) -> Result<Vec<EvidenceSegment>, FormatError> {
    let (segment, mut decoded) = (Segment::parse(input.bytes.clone())?, DecodedSegment::default());
    if segment.get_final_seal().is_none() {
        return Ok(vec![input]);
    }
    decoded.decode(&segment)?;
    let SequenceRange { first, last } = segment.sequences;
    let system_entries = decoded.iter_entries().filter(|entry| is_system_type(entry.event_type));
    let sequences = system_entries.map(|entry| entry.header.sequence).chain([first, last]);
    let runs = SequenceSet::from_iter(
        sequences.map(|sequence| SequenceRange::new(sequence.max(first + 1) - 1, last.min(sequence + 1))),
    );
    let encode_run = |run: &SequenceRange| {
        let rows = (run.first - first) as usize..=(run.last - first) as usize;
        let previous_hash = rows.start().checked_sub(1).map_or(segment.previous_hash, |row| decoded.get_hashes()[row]);
        let mut builder = SegmentBuilder::new(segment.chain, run.first, previous_hash);
        rows.for_each(|row| builder.push_entry(&decoded.get_entry(row)));
        let mut slice = EvidenceSegment { bytes: builder.finish(Compression::None), ..input.clone() };
        let later_receipts = input.earlier_receipts.iter().filter(|receipt| receipt.sequence >= run.last);
        slice.received_at = later_receipts.min().map_or(input.received_at, |receipt| receipt.received_at);
        slice.earlier_receipts.retain(|receipt| (run.first..run.last).contains(&receipt.sequence));
        slice
    };
    Ok(runs.get_ranges().iter().map(encode_run).collect())
}

impl SegmentBatch {
    /// Like [`Self::decode`], but keeps only the entries on which the time bounds of other segments can depend.
    /// They lose the seals that covered them, so no bundle can be made of their robot.
    pub fn decode_clock_entries(
        header: &EvidenceHeader,
        record: &RobotRecord,
        segments: Vec<EvidenceSegment>,
        options: DecodeOptions,
    ) -> Result<Self, EvidenceError> {
        let (decoder, mut batch) = (SegmentDecoder { header, record, options }, Self(Default::default()));
        for input in segments {
            let describe_error = |cause| EvidenceError::InvalidSegment { robot: record.name.clone(), cause };
            let segment = Segment::parse(input.bytes.clone()).map_err(describe_error)?;
            decoder.verify_seals(segment.seals.iter())?;
            let mut slices = decoder.decode_all(slice_clock_entries(input).map_err(describe_error)?, &Serial)?;
            slices.iter_mut().for_each(|slice| slice.is_sealed_slice = segment.get_final_seal().is_some());
            batch.0.extend(slices);
        }
        Ok(batch)
    }
}
