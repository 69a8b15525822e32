//! Measures one store whose archive has months of hourly passes.
//!
//! `cargo run --release -p cbb-archive --example long_history -- DIR DAYS` fills the empty directory
//! DIR with real passes over sparse chains. Without DAYS, it opens DIR with empty caches and 30 ms
//! per read of the archive, and measures the start, a search and an investigation.

#![allow(clippy::disallowed_methods, reason = "measures a real machine")]

#[path = "../tests/archive/single_node.rs"]
mod single_node;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use cbb_archive::{Archive, ArchiveOptions, Backend};
use cbb_format::{NameHash, SequenceRange, Timestamp};
use cbb_platform::Platform;
use cbb_storage::testing::{START_TIME, TestChain};
use cbb_storage::{Priority, Store, StoreConfig};
use futures::future::try_join_all;
use single_node::{ROBOT_COUNT, open_node};

const HOUR_NS: i64 = 3_600_000_000_000;
const ENTRIES_PER_HOUR: u64 = 4;
const RARE_TYPE: &str = "motor_fault";
const RARE_EVENT_COUNT: u64 = 5;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let directory = PathBuf::from(std::env::args().nth(1).context("DIR is missing")?);
    let day_count: Option<u64> = std::env::args().nth(2).map(|text| text.parse()).transpose()?;
    let injected_read_delay = Duration::from_millis(if day_count.is_some() { 0 } else { 30 });
    let options = ArchiveOptions { injected_read_delay, ..ArchiveOptions::default() };
    let (start, backend) = (Instant::now(), Backend::new_directory(&directory, "archive"));
    let (store, archive) =
        open_node(Platform::system(), StoreConfig::new(directory.join("store")), backend, options).await;
    if let Some(day_count) = day_count {
        return write_history(&store, &archive, day_count * 24).await;
    }
    let stats = store.get_stats();
    println!("start: {:.1?}; {} files, {} index bytes", start.elapsed(), stats.file_count, stats.index_bytes);
    let streams: Vec<_> = (0..ROBOT_COUNT).map(|robot| TestChain::new(robot).stream).collect();

    let start = Instant::now();
    let is_match = |summary: &cbb_format::Summary| summary.types.contains(&NameHash::new(RARE_TYPE));
    // One block after another, as `cbb search` reads them.
    let (mut sequences, mut match_count) = (SequenceRange::ALL, 0);
    while let Some(block) = store.find_first_block(&streams[0], sequences, is_match).await? {
        match_count += store.read_records(&streams[0], block.range.sequences, usize::MAX).await?.records.len() as u64;
        sequences.first = block.range.sequences.last + 1;
    }
    anyhow::ensure!(match_count == RARE_EVENT_COUNT, "found {match_count} of {RARE_EVENT_COUNT} rare events");
    let search_requests = archive.get_stats().read_requests;
    println!("{match_count} rare events: {:.1?}, {search_requests} requests", start.elapsed());

    let (start, from) = (Instant::now(), START_TIME + 20 * HOUR_NS);
    let located = store.locate(streams, from, from + 30_000_000_000).await?;
    let reads =
        located.iter().flatten().map(|block| store.read_records(&block.stream, block.range.sequences, usize::MAX));
    let block_count = try_join_all(reads).await?.len();
    let window_requests = archive.get_stats().read_requests - search_requests;
    println!("window of {block_count} blocks: {:.1?}, {window_requests} requests", start.elapsed());
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}

async fn write_history(store: &Store, archive: &Archive, hour_count: u64) -> anyhow::Result<()> {
    let mut chains: Vec<_> = (0..ROBOT_COUNT).map(TestChain::new).collect();
    for hour in 0..hour_count {
        let has_rare_event = (hour * RARE_EVENT_COUNT) % hour_count < RARE_EVENT_COUNT;
        let record_hour = |chain: &mut TestChain| {
            chain.interval = HOUR_NS / ENTRIES_PER_HOUR as i64;
            chain.append_anchor();
            chain.append_event(if has_rare_event { RARE_TYPE } else { "odometry" }, hour.to_le_bytes().into());
            chain.extend_to((hour + 1) * ENTRIES_PER_HOUR);
            chain.build_record(hour * ENTRIES_PER_HOUR, chain.entries.len() as u64 - 1)
        };
        store.insert(chains.iter_mut().map(record_hour).collect(), Priority::Bulk).await?;
        archive.archive_records(Timestamp::MAX, |_| ()).await?;
        archive.release_copies().await?;
    }
    store.close().await;
    Ok(())
}
