//! Measures the store alone: CPU time and commit latency under live and bulk load, then reads.

#![allow(clippy::disallowed_methods, reason = "measures a real machine")]

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cbb_format::{DecodedSegment, Hash, RobotId, Segment, SequenceRange, StoredRecord, StreamKey};
use cbb_platform::Platform;
use cbb_storage::testing::{START_TIME, TestChain};
use cbb_storage::{Priority, Store, StoreConfig};
use clap::Parser;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;

#[derive(Parser)]
struct Arguments {
    /// The store is created in a temporary directory below this one.
    directory: PathBuf,
    #[arg(long, default_value_t = 6000)]
    streams: u32,
    /// Live records of 2.5 KB per second.
    #[arg(long, default_value_t = 60_000)]
    live_rate: u64,
    /// Megabytes of 85 KB backlog records per second.
    #[arg(long, default_value_t = 0)]
    bulk_rate: u64,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    #[arg(long)]
    buffered: bool,
}

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LIVE_ENTRIES: u64 = 15;

/// Makes records that share one segment, because the store reads only their summaries.
struct Generator {
    template: StoredRecord,
    anchors: Vec<cbb_format::AnchorSummary>,
    decoded: DecodedSegment,
    segment: Segment,
    first_robot: u32,
    stream_count: u64,
}

impl Generator {
    fn new(entry_count: u64, first_robot: u32, stream_count: u32) -> Self {
        let mut chain = TestChain::new(0);
        chain.append_anchor();
        for _ in 0..entry_count {
            chain.append_event("scan", rand::random::<[u8; 120]>().into());
        }
        let template = chain.build_record(2, entry_count + 1);
        let segment = Segment::parse(template.segment.clone()).unwrap();
        let mut decoded = DecodedSegment::default();
        decoded.decode(&segment).unwrap();
        let anchors = chain.build_record(1, 1).metadata.summary.anchors;
        Self { template, anchors, decoded, segment, first_robot, stream_count: stream_count.into() }
    }

    fn get_stream(&self, index: u64) -> StreamKey {
        let robot = RobotId(self.first_robot + (index % self.stream_count) as u32);
        StreamKey { robot, ..self.template.get_summary().stream }
    }

    /// Each stream has a record every 100 ms, and an anchor every 2 s.
    fn create_record(&self, index: u64) -> StoredRecord {
        let create_hash = |position: u64| Hash(std::array::from_fn(|byte| position.to_le_bytes()[byte % 8]));
        let (position, mut summary) = (index / self.stream_count, self.template.get_summary().clone());
        let entry_count = summary.range.sequences.get_count();
        summary.stream = self.get_stream(index);
        summary.range.sequences = SequenceRange::new(position * entry_count, (position + 1) * entry_count - 1);
        (summary.range.previous_hash, summary.range.last_hash) = (create_hash(position), create_hash(position + 1));
        summary.received_at = START_TIME + position as i64 * 100_000_000;
        if position % 20 == 0 {
            summary.anchors.clone_from(&self.anchors);
            summary.anchors[0].proven_earliest = summary.received_at - 100_000_000;
        }
        StoredRecord::new(summary, &self.segment, &self.decoded, Some(1))
    }
}

fn read_cpu_seconds(clock: ClockId) -> f64 {
    Duration::try_from(clock_gettime(clock)).unwrap().as_secs_f64()
}

/// Inserts a batch every 2 ms. Returns the commit latencies and the CPU time of the generator.
async fn run_load(
    store: Store,
    generator: Arc<Generator>,
    priority: Priority,
    rate: u64,
    seconds: u64,
) -> (Vec<Duration>, f64) {
    let (start, mut index, mut tasks, mut generator_seconds) = (Instant::now(), 0, Vec::new(), 0.0);
    let window = Arc::new(Semaphore::new(if priority == Priority::Live { 30_000 } else { 1500 }));
    while rate > 0 && start.elapsed().as_secs() < seconds {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let end = ((start.elapsed().as_secs_f64() * rate as f64) as u64).min(index + 1000);
        let permit = window.clone().acquire_many_owned((end - index) as u32).await;
        generator_seconds -= read_cpu_seconds(ClockId::ThreadCPUTime);
        let records = (index..end).map(|index| generator.create_record(index)).collect();
        generator_seconds += read_cpu_seconds(ClockId::ThreadCPUTime);
        let (submitted, insert) = (Instant::now(), store.insert(records, priority));
        tasks.push(tokio::spawn(async move {
            insert.await.unwrap();
            drop(permit);
            submitted.elapsed()
        }));
        index = end;
    }
    let mut latencies: Vec<Duration> = join_all(tasks).await.into_iter().map(Result::unwrap).collect();
    latencies.sort_unstable();
    (latencies, generator_seconds)
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let config = StoreConfig { use_direct_io: !arguments.buffered, ..StoreConfig::new(directory.path()) };
    let store = Store::open(Platform::system(), config.clone()).await.unwrap();
    let live = Arc::new(Generator::new(LIVE_ENTRIES, 0, arguments.streams));
    let bulk = Arc::new(Generator::new(660, arguments.streams, 800));
    let bulk_rate = arguments.bulk_rate * 1_000_000 / bulk.template.get_length() as u64;
    let (start, start_cpu) = (Instant::now(), read_cpu_seconds(ClockId::ProcessCPUTime));
    let loads = [(live.clone(), Priority::Live, arguments.live_rate), (bulk, Priority::Bulk, bulk_rate)].map(
        |(generator, priority, rate)| {
            tokio::spawn(run_load(store.clone(), generator, priority, rate, arguments.seconds))
        },
    );
    let mut generator_seconds = 0.0;
    for (name, load) in ["live", "bulk"].into_iter().zip(loads) {
        let (latencies, seconds) = load.await.unwrap();
        generator_seconds += seconds;
        if let Some(max) = latencies.last() {
            let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
            println!("{name} commit: p50={p50:.1?} p99={p99:.1?} max={max:.1?}");
        }
    }
    store.flush().await.unwrap();
    let cpu_seconds = read_cpu_seconds(ClockId::ProcessCPUTime) - start_cpu - generator_seconds;
    let stats = store.get_stats();
    println!(
        "records={} MB/s={:.0} commits={} cpu={cpu_seconds:.2}s us/record={:.2} ns/byte={:.2} index_share={:.4}",
        stats.inserted_records,
        stats.inserted_bytes as f64 / 1e6 / start.elapsed().as_secs_f64(),
        stats.commit_count,
        cpu_seconds * 1e6 / stats.inserted_records as f64,
        cpu_seconds * 1e9 / stats.inserted_bytes as f64,
        stats.index_bytes as f64 / stats.stored_bytes as f64,
    );
    store.close().await;

    let start = Instant::now();
    let store = Store::open(Platform::system(), config).await.unwrap();
    println!("open: {:.1?}", start.elapsed());
    let streams: Vec<StreamKey> = (0..arguments.streams.min(4000)).map(|index| live.get_stream(index.into())).collect();
    for cache in ["cold", "warm"] {
        let start = Instant::now();
        let blocks = store.locate(streams.clone(), START_TIME + 1, START_TIME + 30_000_000_000).await.unwrap();
        println!("locate, {cache}: {} blocks in {:.1?}", blocks.concat().len(), start.elapsed());
    }
    let (start, sequences) = (Instant::now(), SequenceRange::new(0, 300 * LIVE_ENTRIES));
    let reads = streams.iter().take(40).map(|stream| store.read_records(stream, sequences, usize::MAX));
    let record_count: usize = join_all(reads).await.into_iter().map(|page| page.unwrap().records.len()).sum();
    println!("read: {record_count} records of 40 streams in {:.1?}", start.elapsed());
}
