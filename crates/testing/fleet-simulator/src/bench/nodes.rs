//! The node processes of a benchmark, with the limits and injected faults of each.

use std::io;
use std::path::{Path, PathBuf};

use cbb_cluster::{ClusterOptions, LocalCluster};
use cbb_platform::{Clock, SystemClock};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::BenchOptions;
use super::node_faults::NodeFaults;
use crate::SimError;
use crate::plan::Plan;
use crate::resources::ResourceMeter;
use crate::scenario::servers::{ServerFaultKind, ServerSettings};

const FAULT_FILE_NAME: &str = "faults.json";

/// A running local cluster.
pub struct LocalNodes {
    /// The processes.
    pub cluster: LocalCluster,
    /// Measures them.
    pub meter: ResourceMeter,
    /// How far every node's clock runs ahead of this machine's, for a scenario with a start date.
    pub clock_offset_ns: i64,
    /// The faults of a node that has none of its own.
    pub base_faults: NodeFaults,
    settings: ServerSettings,
}

impl LocalNodes {
    /// Starts the cluster. Nodes run unchanged unless the scenario needs a fault inside them.
    pub async fn start(plan: &Plan, options: &BenchOptions) -> Result<Self, SimError> {
        let scenario = &plan.scenario;
        let settings = scenario.servers.clone();
        let clock_offset_ns = scenario
            .run
            .start_date
            .map_or(0, |date| (date.as_nanosecond() as i64).saturating_sub(SystemClock.get_wall_time()));
        let tracks_unsynced_writes =
            scenario.server_faults.iter().any(|fault| fault.kind == ServerFaultKind::PowerLoss);
        let ServerSettings { disk_mb_s, link_mbit_s, .. } = settings;
        let base_faults =
            NodeFaults { clock_offset_ns, tracks_unsynced_writes, disk_mb_s, link_mbit_s, ..NodeFaults::default() };
        let mut cluster_options = ClusterOptions::new(&options.executable, &options.directory);
        cluster_options.node_count = Some(settings.count);
        if let Some(core_count) = settings.cores {
            cluster_options.node_settings.insert("worker_threads".into(), (core_count.ceil() as i64).into());
        }
        cluster_options.node_settings.extend(settings.config.clone());
        let has_injected_faults = scenario.server_faults.iter().any(|fault| fault.kind.is_injected());
        if has_injected_faults || base_faults != NodeFaults::default() || settings.disk_limit_bytes.is_some() {
            cluster_options.node_settings.insert("fault_injection_file".into(), FAULT_FILE_NAME.into());
            (0..settings.count).try_for_each(|index| write_fault_file(&options.directory, index, &base_faults))?;
        }
        let cluster = LocalCluster::start(cluster_options).await?;
        let nodes = Self {
            meter: ResourceMeter::new(cluster.client().clone(), true),
            cluster,
            clock_offset_ns,
            base_faults,
            settings,
        };
        (0..nodes.cluster.node_count()).try_for_each(|index| nodes.adopt_process(index))?;
        Ok(nodes)
    }

    /// Replaces the injected faults of a node.
    pub fn set_faults(&self, node_index: usize, faults: &NodeFaults) -> Result<(), SimError> {
        write_fault_file(self.cluster.directory(), node_index, faults)
    }

    /// Starts measuring a node's new process, and pins it to its own cores if the scenario says so.
    fn adopt_process(&self, node_index: usize) -> Result<(), SimError> {
        let pid = self.cluster.get_pid(node_index)?;
        self.meter.set_process(node_index, pid);
        match pid.zip(self.settings.cores) {
            Some((pid, core_count)) => {
                pin_process(pid, (node_index as f64 * core_count) as usize, core_count.ceil() as usize)
                    .map_err(SimError::from_io("pin a node to its cores"))
            }
            None => Ok(()),
        }
    }

    /// Kills a node.
    pub async fn kill_node(&self, node_index: usize) -> Result<(), SimError> {
        self.meter.set_process(node_index, None);
        Ok(self.cluster.kill_node(node_index).await?)
    }

    /// Starts a node that is down, without waiting until it is ready.
    pub async fn start_node(&self, node_index: usize) -> Result<(), SimError> {
        if self.cluster.get_pid(node_index)?.is_none() {
            self.cluster.start_node(node_index).await?;
            self.adopt_process(node_index)?;
        }
        Ok(())
    }

    /// Joins a further node.
    pub async fn add_node(&mut self) -> Result<(), SimError> {
        self.set_faults(self.cluster.node_count(), &self.base_faults)?;
        let node_index = self.cluster.add_node().await?;
        self.meter.set_client(self.cluster.client().clone());
        self.adopt_process(node_index)
    }
}

fn write_fault_file(cluster_directory: &Path, node_index: usize, faults: &NodeFaults) -> Result<(), SimError> {
    let directory = cluster_directory.join(cbb_cluster::format_node_name(node_index));
    std::fs::create_dir_all(&directory)
        .and_then(|()| faults.write_file(&directory.join(FAULT_FILE_NAME)))
        .map_err(SimError::from_io(format!("write the faults of {}", directory.display())))
}

/// Restricts all threads of `pid` to `core_count` of this process's cores, from the `first_core`th on.
fn pin_process(pid: u32, first_core: usize, core_count: usize) -> io::Result<()> {
    let allowed = sched_getaffinity(None)?;
    let mut cores = CpuSet::new();
    (0..CpuSet::MAX_CPU)
        .filter(|&core| allowed.is_set(core))
        .cycle()
        .skip(first_core)
        .take(core_count)
        .for_each(|core| cores.set(core));
    let tasks =
        procfs::process::Process::new(pid as i32).and_then(|process| process.tasks()).map_err(io::Error::other)?;
    // A thread may end between the listing and the call.
    for task in tasks.flatten() {
        let _ = sched_setaffinity(Pid::from_raw(task.tid), &cores);
    }
    Ok(())
}

/// Returns the path and length of every file under `directory`. Files that vanish meanwhile are left out.
pub fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len())))
        .collect()
}
