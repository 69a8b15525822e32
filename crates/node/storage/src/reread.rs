//! Reads damaged data again. A failed read does not prove that bytes are lost, so their file stays until the store
//! holds their records again, from a peer or from a later read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{ChainRange, StoredRecord, StreamKey};
use tokio::time::Instant;

use crate::branching::read_held_hash;
use crate::catalog::UNREAD_BYTES_OFFSET;
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::Entry;
use crate::insert::insert_records;
use crate::reader::Reader;
use crate::search::Node;
use crate::tables::CatalogUpdate;
use crate::{Priority, StoreError};

/// The interval doubles while the same damage remains, because a bad sector can stall a disk for seconds.
const MIN_REREAD_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REREAD_INTERVAL: Duration = Duration::from_secs(600);

/// Whether the store holds the sequences of `range`, and its last entry by hash or as expired.
async fn is_held(reader: &Reader, stream: &StreamKey, range: ChainRange) -> Result<bool, StoreError> {
    let held = reader.tables.streams.get_durable_ranges(stream);
    for (layer, _) in held.get_layers() {
        let hash = read_held_hash(reader, stream, layer.branch, range.sequences.last).await?;
        if hash.is_some_and(|hash| hash.is_none_or(|hash| hash == range.last_hash))
            && held.covers(*layer, range.sequences)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Inserts the records of the block or extent of `entry`, unless the store holds its entries.
async fn restore_entry(reader: &Reader, entry: &Entry) -> Result<(), StoreError> {
    let (stream, range) = (&entry.summary.stream, entry.summary.range);
    if reader.tables.streams.get_catalog().manifest.is_removed(entry) || is_held(reader, stream, range).await? {
        return Ok(());
    }
    let mut sequence = range.sequences.first;
    while sequence <= range.sequences.last {
        let (node, file) = (Node::Stored(Arc::new([entry.clone()]), 0), entry.location.file);
        let read_block = move |disk: &Disk| {
            disk.directory.close_file(file, FileKind::Data);
            disk.read_block::<StoredRecord>(&node).map_err(ReadError::into_error)
        };
        let records = match entry.object {
            Some(_) => reader.cold.read_extent_block(entry, sequence).await?.to_vec(),
            None => reader.disk.run_read(read_block).await?,
        };
        sequence = records.last().map_or(u64::MAX, |record| record.get_summary().range.sequences.last + 1);
        insert_records(reader, records, Priority::Bulk).await?;
    }
    Ok(())
}

/// Restores what is readable of the damage in the file `id`. Returns the keys of `damaged_blocks` that hide nothing now.
async fn restore_file(reader: &Reader, id: FileId) -> Result<Vec<(FileId, u64)>, StoreError> {
    let (catalog, mut restored) = (reader.tables.streams.get_catalog(), Vec::new());
    let entries = reader.disk.read_entries(&catalog, id).await.map_err(ReadError::into_error)?;
    let damaged = Vec::from_iter(entries.iter().filter(|entry| catalog.manifest.is_damaged(entry)));
    for (entry, result) in damaged.iter().zip(restore_entries(reader, &damaged).await) {
        restored.extend(result.ok().map(|()| (entry.location.file, entry.location.offset)));
    }
    if catalog.manifest.damaged_blocks.contains(&(id, UNREAD_BYTES_OFFSET)) {
        let is_complete = match reader.disk.run_read(move |disk| disk.scan_entries(id)).await {
            Ok((scanned, scan)) => {
                let results = restore_entries(reader, &Vec::from_iter(&scanned)).await;
                !scan.has_unread_bytes && results.iter().all(Result::is_ok)
            }
            Err(error) => matches!(error, ReadError::Missing),
        };
        restored.extend(is_complete.then_some((id, UNREAD_BYTES_OFFSET)));
    }
    Ok(restored)
}

async fn restore_entries(reader: &Reader, entries: &[&Entry]) -> Vec<Result<(), StoreError>> {
    const MAX_CONCURRENT_ENTRIES: usize = 64;
    let mut results = Vec::new();
    for chunk in entries.chunks(MAX_CONCURRENT_ENTRIES) {
        results.extend(
            futures::future::join_all(Vec::from_iter(chunk.iter().map(|entry| restore_entry(reader, entry)))).await,
        );
    }
    results
}

/// Reads all damaged data again, and lets the garbage collector remove what the store holds elsewhere.
pub(crate) async fn reread_damage(reader: &Reader) {
    let (catalog, mut restored) = (reader.tables.streams.get_catalog(), BTreeSet::new());
    let damaged = catalog.list_unrestored_files();
    let has_damaged_object = damaged.iter().any(|id| !catalog.manifest.files.contains_key(id));
    for (&id, file) in &catalog.manifest.files {
        if damaged.contains(&id) || (has_damaged_object && file.has_extents && file.garbage_bytes > 0) {
            match restore_file(reader, id).await {
                Ok(keys) => restored.extend(keys),
                Err(error) => tracing::warn!(%error, "cannot read a damaged file again"),
            }
        }
    }
    if !restored.is_subset(&catalog.restored_blocks) {
        let mut update = CatalogUpdate::begin(&reader.tables).await;
        let damaged_blocks = &mut update.catalog.manifest.damaged_blocks;
        damaged_blocks.retain(|key| key.1 != UNREAD_BYTES_OFFSET || !restored.contains(key));
        update.catalog.restored_blocks = &(&update.catalog.restored_blocks | &restored) & damaged_blocks;
        update.commit_damage().await;
    }
}

/// Repeats [`reread_damage`] for as long as there is damage.
pub(crate) async fn run_rereader(reader: Reader) {
    let (mut known_damage, mut interval, mut deadline) = (BTreeSet::new(), MIN_REREAD_INTERVAL, Instant::now());
    loop {
        tokio::time::sleep(MIN_REREAD_INTERVAL).await;
        let damage = reader.tables.streams.get_catalog().manifest.damaged_blocks.clone();
        if !damage.is_subset(&known_damage) {
            (known_damage, interval, deadline) = (damage, MIN_REREAD_INTERVAL, Instant::now());
        }
        if Instant::now() >= deadline {
            reread_damage(&reader).await;
            (interval, deadline) = ((interval * 2).min(MAX_REREAD_INTERVAL), Instant::now() + interval);
        }
    }
}
