//! `cbb bench`.

use std::path::PathBuf;

use anyhow::Context as _;
use cbb_fleet_simulator::{BenchOptions, run_bench};

use crate::context::CommandContext;
use crate::exit::CommandResult;
use crate::scenario::ScenarioArguments;

/// The robots' threads leave the other half of the cores to the nodes.
const CORES_PER_THREAD: usize = 2;

/// Start a local cluster, run a scenario with its server faults, audit it and clean up
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb bench scenarios/peak.toml --scale 0.1 --report peak.json")]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// The directory in which the cluster's temporary directory is created [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Keep the cluster's directory, with its data and logs
    #[arg(long)]
    keep: bool,
}

pub async fn run(arguments: Arguments, _: &CommandContext) -> CommandResult {
    let plan = arguments.scenario.load_plan()?;
    let report_file = arguments.scenario.create_report_file()?;
    let parent = arguments.data_dir.unwrap_or_else(std::env::temp_dir);
    let directory = std::fs::create_dir_all(&parent).and_then(|()| {
        tempfile::Builder::new().prefix("cbb-bench-").disable_cleanup(arguments.keep).tempdir_in(&parent)
    });
    let directory = directory.with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    if arguments.keep {
        eprintln!("Cluster directory: {}", directory.path().display());
    }
    let options = BenchOptions {
        executable: std::env::current_exe()?,
        directory: directory.path().to_owned(),
        thread_count: arguments.scenario.get_thread_count(CORES_PER_THREAD),
    };
    // Returning on a signal stops the nodes and removes their directory.
    let report = tokio::select! {
        report = run_bench(plan, options) => report?,
        () = super::agent::listen_for_termination()? => anyhow::bail!("interrupted by a signal"),
    };
    report_file.write_report(&report)
}
