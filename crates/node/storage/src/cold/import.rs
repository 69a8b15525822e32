//! Adds extents to the indexes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::StreamKey;
use futures::{StreamExt, stream};

use super::{Extent, ImportCheckpoint};
use crate::StoreError;
use crate::branching::Candidate;
use crate::directory::{FileId, FileKind};
use crate::flush::{CatalogUpdate, TableWriter};
use crate::index::{Entry, Node, Search, read_all_entries};
use crate::shared::Shared;

const MAX_CONCURRENT_STREAMS: usize = 16;
/// An import absorbs a smaller index, so the number of files follows the bytes and not the imports.
const MIN_EXTENT_INDEX_BYTES: u64 = 4 << 20;

tokio::task_local! {
    /// Set while an import reads held records. It holds the locks that another import would wait for.
    pub(super) static IMPORT_SCOPE: ();
}

/// What importing the extents of one stream changes.
#[derive(Default)]
struct StreamImport {
    /// These are pending in the stream, so that concurrent inserts are checked against them.
    entries: Vec<Entry>,
    /// The bytes of each file that the entries make obsolete.
    garbage_bytes: BTreeMap<FileId, u64>,
}

impl Shared {
    /// Assigns a branch to each of `extents` that adds something.
    async fn prepare_stream(
        self: &Arc<Self>,
        stream: StreamKey,
        extents: Vec<Extent>,
        owner: FileId,
        import: &mut StreamImport,
    ) -> Result<(), StoreError> {
        let indexed = self.get_catalog().manifest.streams.get(&stream).cloned();
        let mut ranges = indexed.unwrap_or_default();
        for extent in extents {
            let (entry, range) = (extent.to_entry(0, owner), extent.summary.range);
            let candidate = Candidate::Extent { entry: &entry, earlier: &import.entries };
            let accepted = self.decide_branch(candidate, |state, slot, decision| {
                let entry = extent.to_entry(decision.branch, owner);
                let layer = entry.get_layer().filter(|layer| !ranges.covers(*layer, range.sequences))?;
                state.streams.slots[slot].accept(decision.branch, range);
                Some((layer, entry))
            });
            if let Some((layer, entry)) = accepted.await? {
                ranges.insert(layer, range);
                import.entries.push(entry);
            }
        }
        let sequences = import.entries.iter().map(Entry::get_sequences);
        let Some(hull) = sequences.reduce(|left, right| {
            cbb_format::SequenceRange::new(left.first.min(right.first), left.last.max(right.last))
        }) else {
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
        import.garbage_bytes = self.search(&stream, count_garbage).await?;
        Ok(())
    }

    /// Returns a small, unmerged index of extents and its entries, if one is readable. It blocks.
    fn read_small_extent_index(&self) -> Option<(FileId, Vec<Entry>)> {
        let catalog = self.get_catalog();
        let id = catalog.roots.keys().copied().find(|id| {
            let file = &catalog.manifest.files[id];
            file.has_extents && file.level == 0 && file.index_bytes < MIN_EXTENT_INDEX_BYTES
        })?;
        let mut entries = read_all_entries(&self.directory, id).ok()?;
        entries.retain(|entry| catalog.manifest.is_present(entry));
        Some((id, entries))
    }

    async fn commit_import(
        self: &Arc<Self>,
        id: FileId,
        imports: &[StreamImport],
        checkpoint: ImportCheckpoint,
    ) -> Result<(), StoreError> {
        let mut entries: Vec<Entry> = imports.iter().flat_map(|import| import.entries.clone()).collect();
        let write_table = move |shared: &Self| {
            if entries.is_empty() {
                return Ok(None);
            }
            let (absorbed_id, absorbed_entries) = shared.read_small_extent_index().unzip();
            entries.extend(absorbed_entries.into_iter().flatten());
            // `add_table` counts an entry as garbage only if earlier ones replace it.
            entries.sort_by_key(|entry| Reverse(entry.get_layer()));
            let mut writer = TableWriter::create(shared, id)?;
            entries.into_iter().for_each(|entry| writer.push_extent(entry));
            Ok(Some((writer.finish()?, absorbed_id)))
        };
        let table = self.try_write(write_table).await?;
        let mut update = CatalogUpdate::begin(self).await;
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
        self: Arc<Self>,
        extents: Vec<Extent>,
        checkpoint: ImportCheckpoint,
    ) -> Result<(), StoreError> {
        let _rewrite_lock = self.rewrite_lock.lock().await;
        if !extents.is_empty() {
            // Garbage is counted in indexed files only.
            self.flush().await?;
        }
        let id = self.allocate_file_id(&mut self.state.lock());
        let mut groups: BTreeMap<StreamKey, Vec<Extent>> = BTreeMap::new();
        for extent in extents {
            groups.entry(extent.summary.stream).or_default().push(extent);
        }
        let shared = &self;
        let prepare = |(stream, extents)| async move {
            let mut import = StreamImport::default();
            let result = shared.prepare_stream(stream, extents, id, &mut import).await;
            (import, result)
        };
        let prepared = stream::iter(groups).map(prepare).buffered(MAX_CONCURRENT_STREAMS);
        let (imports, results): (Vec<StreamImport>, Vec<_>) = IMPORT_SCOPE.scope((), prepared.unzip()).await;
        let result = match results.into_iter().collect() {
            Ok(()) => self.commit_import(id, &imports, checkpoint).await,
            error => error,
        };
        if result.is_err() && self.state.lock().failure.is_none() {
            let remove = move |shared: &Self| {
                (FileKind::ALL.into_iter()).for_each(|kind| shared.directory.remove_file(id, kind));
            };
            self.run_read(remove).await;
        }
        let mut guard = self.state.lock();
        let state = &mut *guard;
        for entry in imports.iter().flat_map(|import| &import.entries) {
            let stream = state.streams.get_or_create(&entry.summary.stream);
            let layer = entry.get_layer().expect("an extent has a layer");
            stream.confirm(layer.branch, &entry.summary.range);
            stream.reload_ranges(&state.catalog.manifest, state.version);
        }
        result
    }
}
