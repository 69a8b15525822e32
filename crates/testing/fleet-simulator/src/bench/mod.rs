//! `cbb bench`: a run against a local cluster that is started for it and disturbed as its scenario says.

pub mod node_faults;
mod nodes;
mod server_faults;

use std::path::PathBuf;

use self::nodes::LocalNodes;
use crate::SimError;
use crate::options::SimOptions;
use crate::partition::Partition;
use crate::plan::Plan;
use crate::report::Report;
use crate::run::{RunOptions, run_scenario};

/// Where a benchmark runs.
pub struct BenchOptions {
    /// The `cbb` binary, from which nodes are started.
    pub executable: PathBuf,
    /// An empty directory for the cluster. The caller removes it.
    pub directory: PathBuf,
    /// The most threads that run robots.
    pub thread_count: usize,
}

/// Starts a cluster, runs `plan` against it with its server faults, audits it and stops the cluster.
pub async fn run_bench(plan: Plan, options: BenchOptions) -> Result<Report, SimError> {
    let mut nodes = LocalNodes::start(&plan, &options).await?;
    let sim = SimOptions {
        client: nodes.cluster.client().clone(),
        partition: Partition::WHOLE,
        coordinator: None,
        thread_count: options.thread_count,
    };
    let run_options = RunOptions { sim, meter: nodes.meter.clone(), clock_offset_ns: nodes.clock_offset_ns };
    run_scenario(plan, run_options, async |world, load_end| {
        server_faults::run_server_faults(world, &mut nodes, load_end).await
    })
    .await
}
