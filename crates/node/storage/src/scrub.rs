//! Rereads stored files to find damage before a reader does.

use std::time::Duration;

use cbb_format::{DecodedSegment, Segment, StoredRecord};
use cbb_platform::WorkClass;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::block_read::decode_block;
use crate::directory::{FileId, FileKind, Location};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::{Entry, Node, Page, Target, read_all_entries};
use crate::reader::Reader;
use crate::{DamageReport, StoreError};

const MAX_CONCURRENT_FILES: usize = 4;
const READ_BYTES: u64 = 4 << 20;
/// The pause before each pass, so that a small store is not reread all the time.
const PASS_INTERVAL: Duration = Duration::from_secs(600);

/// How far a scrub has come.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubProgress {
    pub checked_bytes: u64,
    pub total_bytes: u64,
    pub damage: Vec<DamageReport>,
}

/// Recomputes the hashes of `records`, and compares them with their seals and summaries.
fn verify_hashes(records: &[StoredRecord]) -> Result<(), ReadError> {
    let mut decoded = DecodedSegment::default();
    for record in records.iter().filter(|record| !record.is_tombstone()) {
        (Segment::parse(record.segment.clone()).and_then(|segment| decoded.decode(&segment)))
            .map_err(ReadError::damaged)?;
        if decoded.get_range() != record.get_summary().range {
            return Err(ReadError::damaged("a segment's hashes differ from its summary"));
        }
    }
    Ok(())
}

/// Checks the blocks `page[start..end]`, which ascend in one file, with one read unless they are scattered. It blocks.
fn check_blocks(disk: &Disk, page: &Page, start: usize, end: usize, checks_hashes: bool) -> Vec<(Entry, ReadError)> {
    let (first, last) = (page[start].location, page[end - 1].location);
    let length = (last.offset - first.offset) as u32 + last.length;
    let is_contiguous = matches!(page[start].target, Target::Block { .. });
    let span = is_contiguous.then(|| disk.directory.read(FileKind::Data, Location { length, ..first }));
    let check_block = |index: usize| {
        let (node, location) = (Node::Stored(page.clone(), index), page[index].location);
        let offset = (location.offset - first.offset) as usize;
        let result = match &span {
            Some(Ok(span)) => decode_block(&node, &span.slice(offset..offset + location.length as usize)),
            _ => disk.read_block::<StoredRecord>(&node),
        };
        let result = result.and_then(|records| match checks_hashes {
            true => verify_hashes(&records),
            false => Ok(()),
        });
        Some((page[index].clone(), result.err()?))
    };
    (start..end).filter_map(check_block).collect()
}

/// Checks an index and its data file, at `bytes_per_second` if that is given. Otherwise it
/// also recomputes every hash.
async fn scrub_file(
    reader: &Reader,
    id: FileId,
    bytes_per_second: Option<u64>,
) -> Result<Vec<DamageReport>, StoreError> {
    let read_entries = move |disk: &Disk| {
        (FileKind::ALL.into_iter()).for_each(|kind| disk.directory.close_file(id, kind));
        read_all_entries(&disk.directory, id)
    };
    let mut entries = loop {
        let catalog = reader.tables.streams.get_catalog();
        let error = match reader.disk.run_read(read_entries).await {
            Ok(entries) => break entries,
            Err(error) => error,
        };
        // Rebuilding the index checks the data file as well. It is skipped after any other rebuild.
        let reports = reader.tables.repair_index(id, catalog.rebuild_count, error.into_reason()?).await?;
        if !reports.is_empty() || !reader.tables.streams.get_catalog().manifest.files.contains_key(&id) {
            return Ok(reports);
        }
    };
    let catalog = reader.tables.streams.get_catalog();
    entries.retain(|entry| {
        entry.get_metadata_length().is_some() && entry.location.file == id && catalog.manifest.is_present(entry)
    });
    entries.sort_unstable_by_key(|entry| entry.location.offset);
    let (page, mut start, mut failures) = (Page::from(entries), 0, Vec::new());
    while start < page.len() {
        let end_offset = page[start].location.offset + READ_BYTES;
        let end = page.partition_point(|entry| entry.location.offset < end_offset);
        let lengths = page[start..end].iter().map(|entry| u64::from(entry.location.length));
        let (byte_count, page) = (lengths.sum::<u64>(), page.clone());
        let disk = reader.disk.clone();
        let check = move || check_blocks(&disk, &page, start, end, bytes_per_second.is_none());
        failures.extend(reader.disk.platform.run_blocking(WorkClass::Background, check).await);
        reader.disk.counters.scrubbed_bytes.add(byte_count);
        if let Some(rate) = bytes_per_second {
            tokio::time::sleep(Duration::from_secs_f64(byte_count as f64 / rate as f64)).await;
        }
        start = end;
    }
    match failures.is_empty() {
        true => Ok(Vec::new()),
        false => reader.tables.discard_blocks(failures).await,
    }
}

pub(crate) async fn scrub_files(
    reader: &Reader,
    mut report_progress: impl FnMut(&ScrubProgress) + Send,
) -> Result<ScrubProgress, StoreError> {
    crate::reread::reread_damage(reader).await;
    // A full or failed disk cannot flush, and its indexed files must still be checked.
    let _ = reader.tables.flush().await;
    let files: Vec<(FileId, u64)> = (reader.tables.streams.get_catalog().manifest.files.iter())
        .map(|(id, file)| (*id, file.index_bytes + file.data_bytes))
        .collect();
    let mut progress =
        ScrubProgress { total_bytes: files.iter().map(|(_, byte_count)| byte_count).sum(), ..ScrubProgress::default() };
    report_progress(&progress);
    let scrub = |(id, byte_count)| async move { (scrub_file(reader, id, None).await, byte_count) };
    let mut results = stream::iter(files).map(scrub).buffered(MAX_CONCURRENT_FILES);
    while let Some((damage, byte_count)) = results.next().await {
        progress.damage.extend(damage?);
        progress.checked_bytes += byte_count;
        report_progress(&progress);
    }
    Ok(progress)
}

/// Checks all files in turn, for ever. A restart continues where the last manifest left off.
pub(crate) async fn run_scrubber(reader: Reader) {
    let tables = &reader.tables;
    let rate = Some(reader.disk.config.scrub_bytes_per_second);
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let position = tables.files.borrow().scrub_position;
        let ids: Vec<FileId> = tables.streams.get_catalog().manifest.files.keys().copied().collect();
        for id in ids.into_iter().filter(|id| *id > position) {
            if let Err(error) = scrub_file(&reader, id, rate).await {
                tracing::warn!(%error, "cannot scrub a file");
            }
            tables.files.send_modify(|files| files.scrub_position = id);
        }
        tables.files.send_modify(|files| files.scrub_position = FileId::default());
    }
}
