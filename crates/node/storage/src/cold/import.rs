//! Adds extents to the indexes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cbb_format::StreamKey;
use futures::{StreamExt, stream};

use super::ImportCheckpoint;
use super::assignment::{Assignment, assign_branches};
use crate::branching::{Candidate, decide_branch};
use crate::cold::import_batch::ImportBatch;
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::{Entry, read_all_entries};
use crate::ranges::StreamRanges;
use crate::reader::{IMPORT_SCOPE, MAX_ATTEMPTS, Reader, describe_exhausted_attempts};
use crate::search::{Node, Search};
use crate::table::TableWriter;
use crate::tables::{CatalogUpdate, Tables};
use crate::{Priority, StoreError};

const MAX_CONCURRENT_STREAMS: usize = 16;
/// An import absorbs a smaller index, so the number of files follows the bytes and not the imports.
const MIN_EXTENT_INDEX_BYTES: u64 = 4 << 20;

/// What importing the extents of one stream changes.
#[derive(Default)]
struct StreamImport {
    /// These are pending in the stream, so that concurrent inserts are checked against them.
    entries: Vec<Entry>,
    /// As [`Assignment::removed`].
    removed: Vec<Entry>,
    /// The bytes of each file that the entries make obsolete.
    garbage_bytes: BTreeMap<FileId, u64>,
}

/// Ends the pending state of `entries`, which are of `stream`.
fn release_entries(tables: &Tables, stream: &StreamKey, entries: &[Entry]) {
    for entry in entries {
        let layer = entry.get_layer().expect("an extent has a layer");
        tables.streams.update_stream(stream, |_, held| held.confirm(layer.branch, &entry.summary.range));
    }
    tables.streams.reload_ranges(stream);
}

/// Assigns a branch to each of `candidates` that adds something, and returns the ranges afterwards. It reads only what
/// they touch. Returns nothing if the stream has several branches, or if a hash is unreadable.
async fn append_extents(
    reader: &Reader,
    stream: StreamKey,
    candidates: &[Entry],
    import: &mut StreamImport,
) -> Result<Option<StreamRanges>, StoreError> {
    let indexed = reader.tables.streams.get_catalog().manifest.streams.get(&stream).cloned();
    let mut ranges = indexed.unwrap_or_default();
    for entry in candidates {
        let (range, candidate) = (entry.summary.range, Candidate::Extent { entry, earlier: &import.entries });
        let accepted = decide_branch(reader, candidate, Priority::Bulk, |_, held, decision, _| {
            let entry = entry.clone().with_branch(decision.branch);
            let layer = entry.get_layer().filter(|layer| !ranges.covers(*layer, range.sequences))?;
            held.accept(decision.branch, range);
            Some((layer, entry))
        });
        match accepted.await {
            Ok((Some((layer, entry)), _)) => {
                ranges.insert(layer, range);
                import.entries.push(entry);
            }
            Ok((None, _)) => {}
            Err(StoreError::Corrupt { .. }) => return Ok(None),
            Err(error) => return Err(error),
        }
    }
    let branch_count = reader.tables.streams.update_stream(&stream, |_, held| held.accepted.get_layers().len());
    Ok((branch_count <= 1).then_some(ranges))
}

/// Like [`append_extents`], for all extents of `stream`.
async fn reassign_extents(
    reader: &Reader,
    stream: StreamKey,
    candidates: &[Entry],
    batch: &ImportBatch,
    import: &mut StreamImport,
) -> Result<StreamRanges, StoreError> {
    let streams = &reader.tables.streams;
    release_entries(&reader.tables, &stream, &std::mem::take(&mut import.entries));
    for _ in 0..MAX_ATTEMPTS {
        let accepted = streams.update_stream(&stream, |_, held| held.accepted.clone());
        reader.tables.wait_for_queued_records().await?;
        let assignment = assign_branches(reader, stream, candidates, batch).await?;
        let is_accepted = streams.update_stream(&stream, |_, held| {
            let is_current = !assignment.touches_new_records(&accepted, &held.accepted);
            for entry in assignment.added.iter().filter(|_| is_current) {
                held.accept(entry.get_layer().expect("an extent has a layer").branch, entry.summary.range);
            }
            is_current
        });
        if is_accepted {
            let Assignment { added, removed, ranges } = assignment;
            (import.entries, import.removed) = (added, removed);
            return Ok(ranges);
        }
    }
    Err(describe_exhausted_attempts(&stream))
}

/// Fills `import` with what `candidates` change. With `is_checked`, it also corrects the indexed extents.
async fn prepare_stream(
    reader: &Reader,
    stream: StreamKey,
    (candidates, is_checked): (Vec<Entry>, bool),
    batch: &ImportBatch,
    import: &mut StreamImport,
) -> Result<(), StoreError> {
    let ranges = if is_checked { None } else { append_extents(reader, stream, &candidates, import).await? };
    let ranges = match ranges {
        Some(ranges) => ranges,
        None => reassign_extents(reader, stream, &candidates, batch, import).await?,
    };
    let sequences = import.entries.iter().map(Entry::get_sequences);
    let Some(hull) = sequences
        .reduce(|left, right| cbb_format::SequenceRange::new(left.first.min(right.first), left.last.max(right.last)))
    else {
        return Ok(());
    };
    let count_garbage = move |search: &mut Search<'_>| {
        search.reads_extents = false;
        let mut garbage_bytes = BTreeMap::new();
        for entry in search.collect(hull, |_| true)?.iter().filter_map(Node::get_entry) {
            if let Some((owner, layer)) = entry.get_owner().zip(entry.get_layer())
                && ranges.supersedes(layer, entry.get_sequences())
            {
                *garbage_bytes.entry(owner).or_default() += entry.get_stored_bytes();
            }
        }
        Ok(garbage_bytes)
    };
    import.garbage_bytes = reader.search(&stream, count_garbage).await?;
    Ok(())
}

/// Returns a small, unmerged index of extents and its entries, if one is readable. It blocks.
fn read_small_extent_index(tables: &Tables) -> Option<(FileId, Vec<Entry>)> {
    let catalog = tables.streams.get_catalog();
    let id = catalog.roots.keys().copied().find(|id| {
        let file = &catalog.manifest.files[id];
        file.has_extents && file.level == 0 && file.index_bytes < MIN_EXTENT_INDEX_BYTES
    })?;
    Some((id, read_all_entries(&tables.disk.directory, id).ok()?))
}

async fn commit_import(
    reader: &Reader,
    id: FileId,
    imports: &[StreamImport],
    checkpoint: ImportCheckpoint,
) -> Result<(), StoreError> {
    let mut entries: Vec<Entry> = imports.iter().flat_map(|import| import.entries.clone()).collect();
    let removed: Vec<Entry> = imports.iter().flat_map(|import| import.removed.clone()).collect();
    let rebuilt_streams = BTreeSet::from_iter(removed.iter().map(|entry| entry.summary.stream));
    let tables = reader.tables.clone();
    let write_table = move |disk: &Disk| {
        if entries.is_empty() && removed.is_empty() {
            return Ok(None);
        }
        let mut absorbed = BTreeMap::from_iter(read_small_extent_index(&tables));
        for owner in BTreeSet::from_iter(removed.iter().filter_map(Entry::get_owner)) {
            absorbed.insert(owner, read_all_entries(&disk.directory, owner).map_err(ReadError::into_error)?);
        }
        let (absorbed_ids, catalog) = (Vec::from_iter(absorbed.keys().copied()), tables.streams.get_catalog());
        let get_key = |entry: &Entry| (entry.location.file, entry.location.offset, entry.get_layer());
        let removed = BTreeSet::from_iter(removed.iter().map(get_key));
        let is_kept = |entry: &Entry| !catalog.manifest.is_removed(entry) && !removed.contains(&get_key(entry));
        entries.extend(absorbed.into_values().flatten().filter(is_kept));
        // `add_table` counts an entry as garbage only if earlier ones replace it.
        entries.sort_by_key(|entry| Reverse(entry.get_layer()));
        let mut writer = TableWriter::create(disk, id)?;
        entries.into_iter().for_each(|entry| writer.push_extent(entry));
        Ok(Some((writer.finish(disk)?, absorbed_ids)))
    };
    let table = reader.disk.try_write(write_table).await?;
    let mut update = CatalogUpdate::begin(&reader.tables).await;
    let check_extents = |update: &CatalogUpdate<'_>| match update.catalog.extent_loss_count {
        count if count == checkpoint.extent_loss_count => Ok(()),
        _ => Err(StoreError::Corrupt { reason: "an index of extents was lost during the import".into() }),
    };
    check_extents(&update)?;
    if let Some((table, absorbed_ids)) = table {
        absorbed_ids.into_iter().for_each(|id| update.catalog.remove_table(id));
        update.catalog.add_table(table.index, table.data_bytes, &table.entries);
        update.changed_streams = table.entries.iter().map(|entry| entry.summary.stream).collect();
        if !rebuilt_streams.is_empty() {
            update.recompute_streams(rebuilt_streams, table.entries).await?;
            check_extents(&update)?;
        }
        update.merge_indexes().await?;
    }
    let manifest = &mut update.catalog.manifest;
    for (file, byte_count) in imports.iter().flat_map(|import| &import.garbage_bytes) {
        manifest.files.entry(*file).and_modify(|file| file.garbage_bytes += byte_count);
    }
    if let Some(position) = checkpoint.position {
        manifest.import_position = Some(position);
    }
    update.commit().await
}

pub(super) async fn import_extents(
    reader: Reader,
    mut batch: ImportBatch,
    checkpoint: ImportCheckpoint,
) -> Result<(), StoreError> {
    let _rewrite_lock = reader.tables.rewrite_lock.lock().await;
    let extents = std::mem::take(&mut batch.extents);
    if !extents.is_empty() {
        // Garbage is counted in indexed files only.
        reader.tables.flush().await?;
    }
    let id = reader.tables.allocate_file_id(None);
    let mut groups: BTreeMap<StreamKey, (Vec<Entry>, bool)> = BTreeMap::new();
    for extent in extents {
        groups.entry(extent.summary.stream).or_default().0.push(extent.to_entry(0, id));
    }
    let checked_robots = BTreeSet::from_iter(&batch.checked_robots);
    for (stream, ranges) in &reader.tables.streams.get_catalog().manifest.streams {
        if checked_robots.contains(&stream.robot) && ranges.iter().any(|(layer, _)| layer.generation > 0) {
            groups.entry(*stream).or_default().1 = true;
        }
    }
    let (reader, batch) = (&reader, &batch);
    let prepare = |(stream, group)| async move {
        let mut import = StreamImport::default();
        let result = prepare_stream(reader, stream, group, batch, &mut import).await;
        (import, result)
    };
    let prepared = stream::iter(groups).map(prepare).buffered(MAX_CONCURRENT_STREAMS);
    let (imports, results): (Vec<StreamImport>, Vec<_>) = IMPORT_SCOPE.scope((), prepared.unzip()).await;
    let result = match results.into_iter().collect() {
        Ok(()) => commit_import(reader, id, &imports, checkpoint).await,
        error => error,
    };
    if result.is_err() && reader.disk.check_failure().is_ok() {
        let remove = move |disk: &Disk| {
            (FileKind::ALL.into_iter()).for_each(|kind| disk.directory.remove_file(id, kind));
        };
        reader.disk.run_read(remove).await;
    }
    for import in imports.iter().filter(|import| !import.entries.is_empty()) {
        release_entries(&reader.tables, &import.entries[0].summary.stream, &import.entries);
    }
    result
}
