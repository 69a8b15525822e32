//! Takes a few records from a block, without decoding or checking its other records.

use std::ops::Range;

use cbb_format::{RecordMetadata, SequenceRange, SequenceSet, StoredRecord};

use crate::disk::Disk;
use crate::search::Node;

/// Returns whether `selection` has at most half of the entries of `node`.
fn is_sparse(node: &Node, selection: &SequenceSet) -> bool {
    let sequences = node.get_sequences();
    let later = &selection.get_ranges()[selection.get_ranges().partition_point(|range| range.last < sequences.first)..];
    later.iter().map_while(|range| range.intersect(&sequences)).map(|overlap| overlap.get_count()).sum::<u64>()
        <= sequences.get_count() / 2
}

/// Returns those `records` of `node` that overlap `selection`, each with its sequences. A record is its metadata and
/// the location of its segment. Token digests give the sequences, so without those, or after damage, the result is `None`.
fn select_records<'a, R>(
    node: &Node,
    records: impl Iterator<Item = (&'a [u8], R)>,
    selection: &SequenceSet,
) -> Option<Vec<(SequenceRange, &'a [u8], R)>> {
    let (mut selected, mut first) = (Vec::new(), node.get_sequences().first);
    for (metadata, segment) in records {
        let entry_count = RecordMetadata::iter_unchecked(metadata).next()?.token_digests.len() as u64;
        let sequences = SequenceRange::new(first, first + entry_count.checked_sub(1)?);
        selected.extend(selection.overlaps(sequences).then_some((sequences, metadata, segment)));
        first += entry_count;
    }
    (first == node.get_sequences().last + 1).then_some(selected)
}

/// Returns a checked copy of the record of `node` that has `sequences`, from its metadata and its segment.
fn copy_record(node: &Node, sequences: SequenceRange, parts: [&[u8]; 2]) -> Option<StoredRecord> {
    let record = StoredRecord::parse(&parts.concat().into()).ok()?;
    let summary = record.get_summary();
    ((summary.stream, summary.range.sequences) == (node.get_summary().stream, sequences)).then_some(record)
}

/// Returns the records of `node` that overlap `selection`, if it is in memory and they are few.
pub(crate) fn select_from_memory(node: &Node, selection: &SequenceSet) -> Option<Vec<StoredRecord>> {
    let Node::Memory(block) = node else {
        return None;
    };
    let records = block.records.iter().map(|record| (&*record.metadata, &*record.segment));
    let selected = is_sparse(node, selection).then(|| select_records(node, records, selection))??;
    selected
        .into_iter()
        .map(|(sequences, metadata, segment)| copy_record(node, sequences, [metadata, segment]))
        .collect()
}

impl Disk {
    /// Like [`select_from_memory`], for a block on the local disk. It blocks, for one read.
    pub fn select_from_disk(&self, node: &Node, selection: &SequenceSet) -> Option<Vec<StoredRecord>> {
        let entry = node.get_entry().filter(|_| is_sparse(node, selection))?;
        let mut end = entry.get_metadata_length()? as usize;
        let read =
            |range: Range<usize>| self.directory.read_block_range(entry, range.start as u32..range.end as u32).ok();
        let (metadata, block) = match self.metadata_cache.get(&entry.location) {
            Some(metadata) => (metadata, None),
            None => read(0..entry.location.length as usize)
                .filter(|bytes| bytes.len() >= end)
                .map(|bytes| (bytes.slice(..end), Some(bytes)))?,
        };
        let records = RecordMetadata::iter_unchecked(&metadata).map(|record| {
            end += record.segment_length;
            (record.bytes, end - record.segment_length..end)
        });
        let selected = select_records(node, records, selection)?;
        let span = Some(selected.first()?.2.start..selected.last()?.2.end)
            .filter(|byte_range| byte_range.end <= entry.location.length as usize)?;
        let bytes = block.map_or_else(|| read(span.clone()), |block| Some(block.slice(span.clone())))?;
        let copy = |(sequences, metadata, range): (_, _, Range<usize>)| {
            copy_record(node, sequences, [metadata, bytes.get(range.start - span.start..range.end - span.start)?])
        };
        selected.into_iter().map(copy).collect()
    }
}
