//! Takes a few records from a block, without decoding or checking its other records.

use cbb_format::{RecordMetadata, SequenceRange, SequenceSet, StoredRecord};

use crate::disk::Disk;
use crate::index::Node;

/// Returns whether `selection` has at most half of the entries of `node`.
fn is_sparse(node: &Node, selection: &SequenceSet) -> bool {
    let sequences = node.get_sequences();
    let later = &selection.get_ranges()[selection.get_ranges().partition_point(|it| it.last < sequences.first)..];
    later.iter().map_while(|it| it.intersect(&sequences)).map(|it| it.get_count()).sum::<u64>()
        <= sequences.get_count() / 2
}

/// Returns checked copies of those `records` of `node` that overlap `selection`. Each is its metadata and its segment.
/// Token digests give their sequences, so without those, or after any damage, the result is `None`.
fn select_records<'a>(
    node: &Node,
    records: impl Iterator<Item = [&'a [u8]; 2]>,
    selection: &SequenceSet,
) -> Option<Vec<StoredRecord>> {
    let (mut selected, mut first) = (Vec::new(), node.get_sequences().first);
    for parts in records {
        let entry_count = RecordMetadata::iter_unchecked(parts[0]).next()?.token_digests.len() as u64;
        let sequences = SequenceRange::new(first, first + entry_count.checked_sub(1)?);
        if selection.overlaps(sequences) {
            let record = StoredRecord::parse(&parts.concat().into()).ok()?;
            let summary = record.get_summary();
            ((summary.stream, summary.range.sequences) == (node.get_summary().stream, sequences)).then_some(())?;
            selected.push(record);
        }
        first += entry_count;
    }
    (first == node.get_sequences().last + 1).then_some(selected)
}

/// Returns the records of `node` that overlap `selection`, if it is in memory and they are few.
pub(crate) fn select_from_memory(node: &Node, selection: &SequenceSet) -> Option<Vec<StoredRecord>> {
    let Node::Memory(block) = node else {
        return None;
    };
    let records = block.records.iter().map(|record| [&*record.metadata, &*record.segment]);
    is_sparse(node, selection).then(|| select_records(node, records, selection))?
}

impl Disk {
    /// Like [`select_from_memory`], for a block on the local disk. It blocks.
    pub fn select_from_disk(&self, node: &Node, selection: &SequenceSet) -> Option<Vec<StoredRecord>> {
        let entry = node.get_entry().filter(|_| is_sparse(node, selection))?;
        let bytes = self.directory.read_block_range(entry, 0..entry.location.length).ok()?;
        let (metadata, mut segments) = bytes.split_at_checked(entry.get_metadata_length()? as usize)?;
        let records = RecordMetadata::iter_unchecked(metadata)
            .map_while(|record| Some([record.bytes, segments.split_off(..record.segment_length)?]));
        select_records(node, records, selection)
    }
}
