//! Reads the hash of one sequence on all branches at once. A search for each branch would visit the blocks of all others.

use std::collections::BTreeMap;

use cbb_format::{ChainRange, DecodedSegment, Hash, RecordMetadata, Segment, SequenceRange, StoredRecord, StreamKey};
use cbb_platform::WorkClass;

use crate::StoreError;
use crate::ranges::Branch;
use crate::reader::Reader;
use crate::search::{Node, Search};

/// With fewer branches than this, each is read by itself.
pub(crate) const MIN_BATCHED_BRANCHES: usize = 3;
/// The blocks whose records are in memory at once.
const BLOCKS_PER_READ: usize = 32;

/// Returns the hash of `sequence` if it is at either end of `range`.
pub(crate) fn get_end_hash(range: &ChainRange, sequence: u64) -> Option<Hash> {
    if sequence == range.sequences.last {
        Some(range.last_hash)
    } else {
        (sequence + 1 == range.sequences.first).then_some(range.previous_hash)
    }
}

/// As [`compute_hashes`](crate::branching::compute_hashes), on the caller's thread.
pub(crate) fn decode_hashes(record: &StoredRecord) -> Result<BTreeMap<u64, Hash>, StoreError> {
    let (bytes, range) = (record.segment.clone(), record.get_summary().range);
    let previous = range.sequences.first.checked_sub(1).map(|sequence| (sequence, range.previous_hash));
    if record.is_tombstone() {
        return Ok(previous.into_iter().chain([(range.sequences.last, range.last_hash)]).collect());
    }
    let mut decoded = DecodedSegment::default();
    Segment::parse(bytes).and_then(|segment| decoded.decode(&segment)).map_err(|error| StoreError::Corrupt {
        reason: format!("the segment with sequences {}: {error}", range.sequences),
    })?;
    let entries = (range.sequences.first..).zip(decoded.get_hashes().iter().copied());
    Ok(previous.into_iter().chain(entries).collect())
}

/// Returns the hash of the entry at `sequence` on each branch that has it in a readable hot block. For the other branches,
/// [`read_held_hash`](crate::branching::read_held_hash) reads the archive, handles damage and recognizes expiry.
pub(crate) async fn read_branch_hashes(reader: &Reader, stream: &StreamKey, sequence: u64) -> BTreeMap<Branch, Hash> {
    let collect_nodes = move |search: &mut Search<'_>| {
        search.reads_extents = false;
        search.collect(SequenceRange::new(sequence, sequence), |_| true)
    };
    let (mut nodes, mut hashes) = (reader.search(stream, collect_nodes).await.unwrap_or_default(), BTreeMap::new());
    let get_branch = |node: &Node| node.get_layer().expect("a search returns no page").branch;
    hashes.extend(
        nodes.iter().filter_map(|node| Some((get_branch(node), get_end_hash(&node.get_summary().range, sequence)?))),
    );
    nodes.retain(|node| {
        !hashes.contains_key(&get_branch(node)) && node.get_entry().is_none_or(|entry| entry.object.is_none())
    });

    for (node, rows) in nodes.iter().zip(reader.disk.read_blocks::<RecordMetadata>(&nodes, sequence, &None).await) {
        let hash = rows.iter().flatten().find_map(|row| get_end_hash(&row.summary.range, sequence));
        hashes.extend(hash.map(|hash| (get_branch(node), hash)));
    }
    nodes.retain(|node| !hashes.contains_key(&get_branch(node)));

    for nodes in nodes.chunks(BLOCKS_PER_READ) {
        let blocks = reader.disk.read_blocks::<StoredRecord>(nodes, sequence, &None).await;
        let blocks = Vec::from_iter(nodes.iter().map(get_branch).zip(blocks));
        let find_hash = move |(branch, records): (Branch, Result<Vec<StoredRecord>, _>)| {
            let has_entry = |record: &StoredRecord| {
                !record.is_tombstone() && record.get_summary().range.sequences.contains(sequence)
            };
            Some((branch, decode_hashes(&records.ok()?.into_iter().find(has_entry)?).ok()?.remove(&sequence)?))
        };
        let find_hashes = move || Vec::from_iter(blocks.into_iter().filter_map(find_hash));
        hashes.extend(reader.disk.platform.run_blocking(WorkClass::Repair, find_hashes).await);
    }
    hashes
}
