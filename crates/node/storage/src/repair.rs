//! Rebuilds damaged indexes, and takes damaged blocks out of the held ranges so that peers refill them.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{ChainRange, SequenceRange, StreamKey};

use crate::block::Block;
use crate::catalog::{Catalog, Manifest, UNREAD_BYTES_OFFSET};
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::frame::{ScanResult, scan_file};
use crate::index::{Entry, read_index};
use crate::ranges::{Branch, Layer};
use crate::search::{Interrupt, Search, Snapshot};
use crate::table::Table;
use crate::{DamageKind, DamageReport, StoreError};

/// A range whose presence must be checked against the indexes.
type SuspectRange = (StreamKey, Branch, ChainRange);

/// Sequences that the manifest lists in a layer, and that no index has in that layer or above it.
pub(crate) type UnindexedRange = (StreamKey, Layer, SequenceRange);

fn list_suspect_ranges(entries: &[Entry]) -> impl Iterator<Item = SuspectRange> {
    (entries.iter()).filter_map(|entry| Some((entry.summary.stream, entry.get_layer()?.branch, entry.summary.range)))
}

/// Edits a catalog to account for damage. All methods block.
pub(crate) struct Repair<'a> {
    disk: &'a Disk,
    pub catalog: Catalog,
    suspect_ranges: Vec<SuspectRange>,
    pub reports: Vec<DamageReport>,
}

impl<'a> Repair<'a> {
    pub fn new(disk: &'a Disk, catalog: Catalog) -> Self {
        Self { disk, catalog, suspect_ranges: Vec::new(), reports: Vec::new() }
    }

    fn report(&mut self, kind: DamageKind, id: FileId, reason: String, entries: &[Entry]) {
        let file_kind = if kind == DamageKind::Index { FileKind::Index } else { FileKind::Data };
        // The damage may have hit the new copy of a restored block.
        self.catalog.restored_blocks.clear();
        self.reports.push(DamageReport {
            kind,
            path: self.disk.directory.get_path(id, file_kind).display().to_string(),
            reason,
            ranges: (entries.iter().map(|entry| (entry.summary.stream, entry.get_sequences()))).collect(),
        });
    }

    fn suspect_matching_streams(&mut self, is_match: impl Fn(&StreamKey) -> bool) {
        let streams = self.catalog.manifest.streams.iter().filter(|(key, _)| is_match(key));
        let ranges = streams.flat_map(|(key, ranges)| ranges.iter().map(|(layer, range)| (*key, layer.branch, *range)));
        self.suspect_ranges.extend(ranges);
    }

    fn suspect_all_ranges(&mut self) {
        self.suspect_ranges.clear();
        self.suspect_matching_streams(|_| true);
    }

    /// Makes [`Repair::finish`] recompute the ranges of `streams`, with those of their `new_entries`.
    pub fn suspect_streams(&mut self, streams: &BTreeSet<StreamKey>, new_entries: &[Entry]) {
        self.suspect_matching_streams(|key| streams.contains(key));
        self.suspect_ranges.extend(list_suspect_ranges(new_entries).filter(|suspect| streams.contains(&suspect.0)));
    }

    /// Replaces a merged index by its children, or rebuilds a level 0 index from its data file. An
    /// index of extents is dropped, because only the archive's catalogue has its entries.
    pub fn rebuild_index(&mut self, id: FileId, reason: String) -> Result<(), StoreError> {
        let Some(file) = self.catalog.manifest.files.get(&id).cloned() else {
            return Ok(());
        };
        self.report(DamageKind::Index, id, reason, &[]);
        self.catalog.detach_index(id);
        if file.level > 0 {
            return Ok(());
        }
        if file.has_extents {
            self.catalog.remove_table(id);
            self.catalog.reset_import_position();
            self.suspect_all_ranges();
            return Ok(());
        }
        let scan = match self.disk.scan_entries(id) {
            Err(ReadError::Damaged(_)) => Ok((Vec::new(), true)),
            result => result.map(|(entries, scan)| (entries, scan.has_unread_bytes)),
        };
        match scan {
            Ok((entries, has_unread_bytes)) => {
                // The new index has exactly the blocks that are readable now.
                self.catalog.manifest.damaged_blocks.retain(|(file, _)| *file != id);
                self.catalog.manifest.damaged_blocks.extend(has_unread_bytes.then_some((id, UNREAD_BYTES_OFFSET)));
                self.suspect_ranges.extend(list_suspect_ranges(&entries).filter(|_| file.garbage_bytes > 0));
                let table = Table::write_index(self.disk, id, file.data_bytes, entries)?;
                self.catalog.add_table(table.index, table.data_bytes, &table.entries);
                if has_unread_bytes || self.catalog.manifest.files[&id].block_bytes != file.block_bytes {
                    let reason = "blocks are unreadable, and so is their index";
                    self.report(DamageKind::Block, id, reason.into(), &[]);
                    self.suspect_all_ranges();
                }
            }
            Err(error) => {
                self.report(DamageKind::MissingFile, id, error.into_reason()?, &[]);
                self.catalog.remove_table(id);
                self.suspect_all_ranges();
            }
        }
        Ok(())
    }

    /// Removes a data file that is missing.
    pub fn discard_file(&mut self, id: FileId) -> Result<(), StoreError> {
        if !self.catalog.manifest.files.contains_key(&id) {
            return Ok(());
        }
        let entries = match self.catalog.manifest.read_entries(&self.disk.directory, id) {
            Ok(entries) => entries,
            Err(error) => return self.rebuild_index(id, error.into_reason()?),
        };
        self.report(DamageKind::MissingFile, id, "the file is missing".into(), &entries);
        self.catalog.remove_table(id);
        self.suspect_ranges.extend(list_suspect_ranges(&entries));
        Ok(())
    }

    pub(crate) fn discard_block(&mut self, entry: Entry, error: ReadError) -> Result<(), StoreError> {
        let (manifest, location) = (&mut self.catalog.manifest, entry.location);
        if !manifest.is_present(&entry) {
            return Ok(());
        }
        if matches!(error, ReadError::Missing) {
            return self.discard_file(location.file);
        }
        let reason = format!("block at offset={}: {}", location.offset, error.into_reason()?);
        manifest.damaged_blocks.insert((location.file, location.offset));
        manifest.count_garbage(&entry);
        let entries = [entry];
        self.report(DamageKind::Block, location.file, reason, &entries);
        if let Some((report, object)) = self.reports.last_mut().zip(entries[0].object.as_ref()) {
            report.path.clone_from(&object.path);
        }
        self.suspect_ranges.extend(list_suspect_ranges(&entries));
        Ok(())
    }

    pub(crate) fn discard_unindexed_ranges(&mut self, ranges: &[UnindexedRange]) {
        if ranges.iter().any(|(_, layer, _)| layer.generation > 0) {
            self.catalog.reset_import_position();
        }
        self.catalog.restored_blocks.clear();
        self.suspect_streams(&ranges.iter().map(|(stream, ..)| *stream).collect(), &[]);
        self.reports.push(DamageReport {
            kind: DamageKind::Block,
            path: Manifest::get_path(&self.disk.directory).display().to_string(),
            reason: "it lists ranges that no index has".into(),
            ranges: ranges.iter().map(|(stream, _, sequences)| (*stream, *sequences)).collect(),
        });
    }

    /// Reads the roots of each index that has no parent.
    fn load_roots(&mut self) -> Result<(), StoreError> {
        loop {
            let Catalog { manifest, roots, .. } = &mut self.catalog;
            let mut files = manifest.files.iter();
            let Some((&id, _)) = files.find(|(id, file)| file.parent.is_none() && !roots.contains_key(id)) else {
                return Ok(());
            };
            match read_index(&self.disk.directory, id) {
                Ok(index) => drop(roots.insert(id, index.roots)),
                Err(error) => self.rebuild_index(id, error.into_reason()?)?,
            }
        }
    }

    /// Replaces each suspect range by what the indexes still have of it.
    fn recompute_ranges(&mut self) -> Result<(), Interrupt> {
        if self.suspect_ranges.is_empty() {
            return Ok(());
        }
        let catalog = Arc::new(self.catalog.clone());
        let mut streams = catalog.manifest.streams.clone();
        for (stream, branch, range) in &self.suspect_ranges {
            let snapshot = Snapshot {
                stream: *stream,
                catalog: catalog.clone(),
                recent: Vec::new(),
                branches: Default::default(),
                is_forked: false,
                linked_ranges: Vec::new(),
            };
            let mut search = Search::new(self.disk, &snapshot, true);
            (search.includes_obsolete, search.reads_extents) = (true, false);
            let ranges = streams.entry(*stream).or_default();
            ranges.remove(*branch, range);
            for node in search.collect(range.sequences, |node| node.matches_branch(Some(*branch)))? {
                ranges.insert(node.get_layer().expect("a block has a layer"), node.get_summary().range);
            }
        }
        streams.retain(|_, ranges| !ranges.is_empty());
        self.catalog.manifest.streams = streams;
        Ok(())
    }

    /// Makes the catalog consistent again. Returns the streams whose ranges may have changed.
    pub fn finish(&mut self) -> Result<Vec<StreamKey>, StoreError> {
        // Each round replaces one index, so this bound is reached only on a disk that keeps lying.
        for _ in 0..=self.catalog.manifest.files.len() {
            self.load_roots()?;
            match self.recompute_ranges() {
                Ok(()) => {
                    return Ok(self.suspect_ranges.iter().map(|suspect| suspect.0).collect());
                }
                Err(Interrupt::Unreadable(id, error)) => self.rebuild_index(id, error.into_reason()?)?,
                Err(_) => unreachable!("the search may block, and reads no extent"),
            }
        }
        let reason = "indexes are unreadable just after they were rebuilt".into();
        Err(StoreError::DiskFailed { reason })
    }
}

impl Disk {
    /// Runs [`Manifest::read_entries`] for `catalog`.
    pub async fn read_entries(self: &Arc<Self>, catalog: &Arc<Catalog>, id: FileId) -> Result<Vec<Entry>, ReadError> {
        let catalog = catalog.clone();
        self.run_read(move |disk| catalog.manifest.read_entries(&disk.directory, id)).await
    }

    /// Returns an entry for each intact block of a data file. It blocks.
    pub fn scan_entries(&self, id: FileId) -> Result<(Vec<Entry>, ScanResult), ReadError> {
        let mut entries = Vec::new();
        self.directory.close_file(id, FileKind::Data);
        let result = scan_file(&self.directory, id, FileKind::Data, |scanned| {
            let block = Block::from_records(scanned.layer, scanned.records);
            entries.push(Entry::for_block(&block, scanned.location));
        })?;
        Ok((entries, result))
    }
}
