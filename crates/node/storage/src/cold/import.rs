//! Adds extents to the indexes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cbb_format::StreamKey;
use futures::{StreamExt, stream};

use super::{Extent, ImportCheckpoint};
use crate::branching::{Candidate, decide_branch};
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::index::{Entry, Node, Search, read_all_entries};
use crate::reader::{IMPORT_SCOPE, Reader};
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
    /// The bytes of each file that the entries make obsolete.
    garbage_bytes: BTreeMap<FileId, u64>,
}

/// Assigns a branch to each of `extents` that adds something.
async fn prepare_stream(
    reader: &Reader,
    stream: StreamKey,
    extents: Vec<Extent>,
    owner: FileId,
    import: &mut StreamImport,
) -> Result<(), StoreError> {
    let indexed = reader.tables.streams.get_catalog().manifest.streams.get(&stream).cloned();
    let mut ranges = indexed.unwrap_or_default();
    for extent in extents {
        let (entry, range) = (extent.to_entry(0, owner), extent.summary.range);
        let candidate = Candidate::Extent { entry: &entry, earlier: &import.entries };
        let accepted = decide_branch(reader, candidate, Priority::Bulk, |_, held, decision, _| {
            let entry = extent.to_entry(decision.branch, owner);
            let layer = entry.get_layer().filter(|layer| !ranges.covers(*layer, range.sequences))?;
            held.accept(decision.branch, range);
            Some((layer, entry))
        });
        if let Some((layer, entry)) = accepted.await?.0 {
            ranges.insert(layer, range);
            import.entries.push(entry);
        }
    }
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
    let mut entries = read_all_entries(&tables.disk.directory, id).ok()?;
    entries.retain(|entry| catalog.manifest.is_present(entry));
    Some((id, entries))
}

async fn commit_import(
    reader: &Reader,
    id: FileId,
    imports: &[StreamImport],
    checkpoint: ImportCheckpoint,
) -> Result<(), StoreError> {
    let mut entries: Vec<Entry> = imports.iter().flat_map(|import| import.entries.clone()).collect();
    let tables = reader.tables.clone();
    let write_table = move |disk: &Disk| {
        if entries.is_empty() {
            return Ok(None);
        }
        let (absorbed_id, absorbed_entries) = read_small_extent_index(&tables).unzip();
        entries.extend(absorbed_entries.into_iter().flatten());
        // `add_table` counts an entry as garbage only if earlier ones replace it.
        entries.sort_by_key(|entry| Reverse(entry.get_layer()));
        let mut writer = TableWriter::create(disk, id)?;
        entries.into_iter().for_each(|entry| writer.push_extent(entry));
        Ok(Some((writer.finish(disk)?, absorbed_id)))
    };
    let table = reader.disk.try_write(write_table).await?;
    let mut update = CatalogUpdate::begin(&reader.tables).await;
    if update.catalog.extent_loss_count != checkpoint.extent_loss_count {
        return Err(StoreError::Corrupt { reason: "an index of extents was lost during the import".into() });
    }
    if let Some((table, absorbed_id)) = table {
        absorbed_id.into_iter().for_each(|id| update.catalog.remove_table(id));
        update.catalog.add_table(table.index, table.data_bytes, &table.entries);
        update.changed_streams = table.entries.iter().map(|entry| entry.summary.stream).collect();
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
    extents: Vec<Extent>,
    checkpoint: ImportCheckpoint,
) -> Result<(), StoreError> {
    let _rewrite_lock = reader.tables.rewrite_lock.lock().await;
    if !extents.is_empty() {
        // Garbage is counted in indexed files only.
        reader.tables.flush().await?;
    }
    let id = reader.tables.allocate_file_id(None);
    let mut groups: BTreeMap<StreamKey, Vec<Extent>> = BTreeMap::new();
    for extent in extents {
        groups.entry(extent.summary.stream).or_default().push(extent);
    }
    let reader = &reader;
    let prepare = |(stream, extents)| async move {
        let mut import = StreamImport::default();
        let result = prepare_stream(reader, stream, extents, id, &mut import).await;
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
    let streams = &reader.tables.streams;
    for entry in imports.iter().flat_map(|import| &import.entries) {
        let layer = entry.get_layer().expect("an extent has a layer");
        streams.update_stream(&entry.summary.stream, |_, held| held.confirm(layer.branch, &entry.summary.range));
        streams.reload_ranges(&entry.summary.stream);
    }
    result
}
