//! Runs a range of seeds on all cores.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;

/// Simulates clusters under faults. Set RUST_LOG=info to trace one seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads. The default is one per core.
    #[arg(long)]
    threads: Option<usize>,
    /// Starts no further seed after this many have failed.
    #[arg(long, default_value_t = u64::MAX)]
    max_failures: u64,
    /// Adds searches, counts and explanations during the faults, further faults, an operator, an archive, and a final comparison of all routes.
    #[arg(long)]
    extended: bool,
    /// Runs only the seeds of the range that are recovery runs.
    #[arg(long, conflicts_with = "extended")]
    only_recovery: bool,
}

/// Writes the simulated seconds since the first log line of the run, which has its own thread.
fn format_run_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    thread_local!(static START: Instant = Instant::now());
    write!(writer, "{:7.3}", START.with(Instant::elapsed).as_secs_f64())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_timer(format_run_time as fn(&mut Writer<'_>) -> std::fmt::Result)
        .with_ansi(false)
        .with_env_filter(
            tracing_subscriber::EnvFilter::builder()
                .with_default_directive(tracing::level_filters::LevelFilter::OFF.into())
                .from_env_lossy(),
        )
        .init();
    let (started_count, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let totals = Mutex::new(BTreeMap::<&str, u64>::new());
    let variant = cbb_dst::Variant { is_extended: arguments.extended, defect: None };
    let run_seeds = || {
        while failure_count.load(Ordering::Relaxed) < arguments.max_failures
            && let Some(index) =
                Some(started_count.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < arguments.count)
        {
            if arguments.only_recovery && !cbb_dst::is_recovery_seed(arguments.seed + index) {
                continue;
            }
            let outcome = cbb_dst::run_variant(arguments.seed + index, variant);
            if let Some(description) = outcome.describe_failure() {
                failure_count.fetch_add(1, Ordering::Relaxed);
                println!("{description}");
            }
            let mut totals = totals.lock();
            for (name, count) in outcome.counts.into_iter().chain([("seeds", 1)]) {
                *totals.entry(name).or_default() += count;
            }
        }
    };
    let thread_count = arguments.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    let failure_count = failure_count.into_inner();
    println!("{:?}\nfailed seeds: {failure_count}", totals.into_inner());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
