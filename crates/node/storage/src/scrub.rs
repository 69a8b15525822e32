//! Rereads stored files to find damage before a reader does.

use std::ops::ControlFlow;
use std::time::Duration;

use cbb_format::{DecodedSegment, Segment, SequenceRange, SequenceSet, StoredRecord};
use cbb_platform::WorkClass;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::block_read::decode_block;
use crate::directory::{FileId, FileKind, Location};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::{Entry, Page, Target};
use crate::ranges::StreamRanges;
use crate::reader::Reader;
use crate::repair::UnindexedRange;
use crate::search::{Interrupt, Node, Order, Search};
use crate::{DamageReport, StoreError};

const MAX_CONCURRENT_FILES: usize = 4;
const READ_BYTES: u64 = 4 << 20;
/// The pause before each pass, so that a small store is not reread all the time.
const PASS_INTERVAL: Duration = Duration::from_secs(600);
/// The pause between a start and the check of the ranges, which reads every index page.
const RANGE_SCRUB_DELAY: Duration = Duration::from_secs(5);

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
    (FileKind::ALL.into_iter()).for_each(|kind| reader.disk.directory.close_file(id, kind));
    let mut entries = loop {
        let catalog = reader.tables.streams.get_catalog();
        let error = match reader.disk.read_entries(&catalog, id).await {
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

fn list_unindexed_ranges(search: &mut Search<'_>) -> Result<Vec<UnindexedRange>, Interrupt> {
    // It visits every block, which takes too long for an async thread.
    search.get_blocking_access().ok_or(Interrupt::WouldBlock)?;
    search.reads_extents = false;
    let (stream, mut indexed) = (search.snapshot.stream, StreamRanges::default());
    let add_block = |node: Node| {
        indexed.insert(node.get_layer().expect("a block has a layer"), node.get_summary().range);
        ControlFlow::Continue(())
    };
    search.visit(SequenceRange::ALL, Order::Ascending, |_| true, add_block)?;
    let mut unindexed = Vec::new();
    for (layer, range) in search.snapshot.catalog.manifest.streams.get(&stream).into_iter().flat_map(StreamRanges::iter)
    {
        let present = indexed.list_sequences(|other| other.branch == layer.branch && other >= layer);
        let absent = SequenceSet::from_iter([range.sequences]).subtract(&present);
        unindexed.extend(absent.get_ranges().iter().map(|sequences| (stream, layer, *sequences)));
    }
    Ok(unindexed)
}

/// Compares the manifest's ranges with the indexes, and drops those that no index has, so that peers refill them.
async fn scrub_ranges(reader: &Reader) -> Result<Vec<DamageReport>, StoreError> {
    let (streams, mut unindexed) =
        (Vec::from_iter(reader.tables.streams.get_catalog().manifest.streams.keys().copied()), Vec::new());
    for stream in streams {
        unindexed.extend(reader.search(&stream, list_unindexed_ranges).await?);
    }
    match unindexed.is_empty() {
        true => Ok(Vec::new()),
        false => reader.tables.discard_unindexed_ranges(unindexed).await,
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
    progress.damage.extend(scrub_ranges(reader).await?);
    Ok(progress)
}

/// Checks the ranges once, and then all files in turn, for ever. A restart continues where the last manifest left off.
pub(crate) async fn run_scrubber(reader: Reader) {
    let tables = &reader.tables;
    let rate = Some(reader.disk.config.scrub_bytes_per_second);
    tokio::time::sleep(RANGE_SCRUB_DELAY).await;
    if let Err(error) = scrub_ranges(&reader).await {
        tracing::warn!(%error, "cannot compare the manifest's ranges with the indexes");
    }
    let job = reader.disk.platform.jobs.register("scrub", "the scrub of the disk has failed");
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let position = tables.files.borrow().scrub_position;
        let ids: Vec<FileId> = tables.streams.get_catalog().manifest.files.keys().copied().collect();
        let mut has_failed = false;
        for id in ids.into_iter().filter(|id| *id > position) {
            let result = scrub_file(&reader, id, rate).await;
            if let Err(error) = &result {
                job.record_result(&result);
                has_failed = true;
                tracing::warn!(%error, "cannot scrub a file");
            }
            tables.files.send_modify(|files| files.scrub_position = id);
        }
        if !has_failed {
            job.clear_failure();
        }
        tables.files.send_modify(|files| files.scrub_position = FileId::default());
    }
}
