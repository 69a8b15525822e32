//! Reads the hash of one sequence on all branches at once. A search for each branch would visit the blocks of all others.

use std::collections::BTreeMap;

use cbb_format::{Hash, RecordMetadata, SequenceRange, StoredRecord, StreamKey};
use cbb_platform::WorkClass;

use crate::branching::{Agreement, InteriorComparisons, compute_hashes, decode_hashes, get_end_hash};
use crate::ranges::{Branch, StreamRanges};
use crate::reader::Reader;
use crate::search::{Node, Search};
use crate::streams::Stream;

/// With fewer branches than this, each is read by itself.
pub(crate) const MIN_BATCHED_BRANCHES: usize = 3;
/// The blocks whose records are in memory at once.
const BLOCKS_PER_READ: usize = 32;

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

/// Returns those comparisons of `record` with the branches of its stream that [`read_branch_hashes`] decides.
pub(crate) async fn compare_with_branches(reader: &Reader, record: &StoredRecord) -> InteriorComparisons {
    let (stream, sequences) = (record.get_summary().stream, record.get_summary().range.sequences);
    let has_many_branches = |held: &StreamRanges| held.get_layers().len() >= MIN_BATCHED_BRANCHES;
    let copy_ranges = |_, held: &mut Stream| has_many_branches(&held.accepted).then(|| held.accepted.clone());
    let Some(held) = reader.tables.streams.update_stream(&stream, copy_ranges) else {
        return InteriorComparisons::default();
    };
    let own_hashes = compute_hashes(reader, record).await.unwrap_or_default();
    let last_hashes = read_branch_hashes(reader, &stream, sequences.last).await;
    let mut comparisons = InteriorComparisons::default();
    for (layer, list) in held.get_layers() {
        for other in list.get_touching(sequences) {
            // An entry that does not end `other` is the last one of `record`.
            let sequence = other.sequences.last.min(sequences.last);
            let held_hash = get_end_hash(other, sequence).or_else(|| last_hashes.get(&layer.branch).copied());
            if let Some((own_hash, held_hash)) = own_hashes.get(&sequence).zip(held_hash) {
                comparisons.insert((layer.branch, sequence), Agreement::from_hashes(*own_hash, held_hash));
            }
        }
    }
    comparisons
}
