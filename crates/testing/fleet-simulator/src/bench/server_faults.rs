//! Applies a scenario's server faults to the local nodes, and watches their limits.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use cbb_api::Request;
use cbb_api::operations::{MEMBERSHIP_PATH, MembershipAction, MembershipChange};
use cbb_api::robots::{ROBOTS_PATH, RobotList};
use cbb_api::status::NodeState;
use cbb_cluster::format_node_name;
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};
use tokio_util::sync::CancellationToken;

use super::node_faults::NodeFaults;
use super::nodes::{LocalNodes, list_files};
use crate::SimError;
use crate::audit::violation::{AuditResult, Check};
use crate::random::{Stream, create_rng};
use crate::scenario::seconds_to_ns;
use crate::scenario::servers::{ServerFault, ServerFaultKind as Kind};
use crate::scenario::timeline::CutMode;
use crate::world::World;

const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Time for a node to undo its unsynced writes.
const POWER_LOSS_TIMEOUT: Duration = Duration::from_secs(10);
/// Bytes changed in each damaged file.
const DAMAGED_BYTE_COUNT: usize = 3;
/// Files damaged by one fault.
const DAMAGED_FILE_COUNT: usize = 4;
const DEFAULT_SYNC_DELAY_MS: f64 = 500.0;
const DEFAULT_CLOCK_OFFSET_MS: f64 = 3_600_000.0;

struct ActiveFault<'a> {
    fault: &'a ServerFault,
    node_indexes: Vec<usize>,
    end_ns: i64,
}

struct FaultRunner<'a> {
    world: &'a World,
    nodes: &'a mut LocalNodes,
    rng: SmallRng,
    active_faults: Vec<ActiveFault<'a>>,
    written_faults: BTreeMap<usize, NodeFaults>,
    /// Nodes that have left the cluster, or whose failure has been reported.
    departed_nodes: BTreeSet<usize>,
    /// Since when a due fault has waited for a node to catch up.
    waiting_since: Option<Instant>,
    result: AuditResult,
}

/// Runs the faults until `load_end`, then heals all that are still in force.
pub async fn run_server_faults(
    world: &World,
    nodes: &mut LocalNodes,
    load_end: CancellationToken,
) -> Result<AuditResult, SimError> {
    let plan = &world.plan;
    let mut rng = create_rng(plan.get_seed(), Stream::ServerFault, 0);
    let mut schedule = Vec::new();
    for fault in &plan.scenario.server_faults {
        let first_ns = plan.get_mark(fault.after.as_deref())? + seconds_to_ns(fault.at_s);
        schedule.extend(
            plan.list_repetitions(first_ns, &fault.repeat_s, &mut rng).into_iter().map(|time_ns| (time_ns, fault)),
        );
    }
    schedule.sort_by_key(|(time_ns, _)| *time_ns);
    schedule.reverse();
    let (active_faults, written_faults, departed_nodes, result) = Default::default();
    let mut runner =
        FaultRunner { world, nodes, rng, active_faults, written_faults, departed_nodes, waiting_since: None, result };
    if schedule.iter().any(|(_, fault)| fault.kind == Kind::OldDisk) {
        runner.save_old_disks()?;
    }
    while load_end.run_until_cancelled(tokio::time::sleep(WATCH_INTERVAL)).await.is_some() {
        let now_ns = world.get_run_time_ns();
        runner.heal_faults(now_ns).await?;
        while let Some(&(_, fault)) = schedule.last().filter(|(time_ns, _)| *time_ns <= now_ns)
            && (fault.overlap || runner.can_start_fault().await)
        {
            schedule.pop();
            runner.start_fault(fault, world.get_run_time_ns()).await?;
        }
        world.has_pending_faults.store(!schedule.is_empty() || runner.has_timed_fault(), Ordering::Relaxed);
        runner.write_injected_faults()?;
        runner.check_processes()?;
    }
    runner.heal_faults(i64::MAX).await?;
    runner.write_injected_faults()?;
    Ok(runner.result)
}

impl<'a> FaultRunner<'a> {
    fn get_old_disk_directory(&self, node_index: usize) -> PathBuf {
        self.nodes.cluster.get_node_data_directory(node_index).with_extension("old")
    }

    /// Copies each node's data directory while the node is paused, as a disk snapshot would.
    fn save_old_disks(&self) -> Result<(), SimError> {
        let cluster = &self.nodes.cluster;
        for index in 0..cluster.node_count() {
            cluster.pause_node(index)?;
            let outcome = copy_directory(cluster.get_node_data_directory(index), &self.get_old_disk_directory(index));
            cluster.resume_node(index)?;
            outcome.map_err(SimError::from_io("copy a node's data directory"))?;
        }
        Ok(())
    }

    async fn choose_nodes(&mut self, fault: &ServerFault) -> Result<Vec<usize>, SimError> {
        let cluster = &self.nodes.cluster;
        let mut candidates: Vec<usize> =
            (0..cluster.node_count()).filter(|index| !self.departed_nodes.contains(index)).collect();
        if let Some(group) = &fault.holding {
            let name =
                self.world.plan.groups[group].choose(&mut self.rng).map(|&index| &self.world.plan.robots[index].name);
            let RobotList { robots } = self.world.client.get_json(ROBOTS_PATH).await?;
            let replicas = robots
                .into_iter()
                .find(|robot| Some(&robot.name) == name)
                .map(|robot| robot.replicas)
                .unwrap_or_default();
            candidates.retain(|&index| replicas.contains(&format_node_name(index)));
        }
        match fault.node.as_deref().unwrap_or("random") {
            "all" => return Ok(candidates),
            "random" => {}
            "leader" => {
                let statuses = self.nodes.meter.fetch_statuses(false).await;
                candidates.retain(|&index| statuses[index].as_ref().is_some_and(|status| status.is_leader));
            }
            name => candidates.retain(|&index| format_node_name(index) == name),
        }
        Ok(candidates.choose(&mut self.rng).copied().into_iter().collect())
    }

    async fn start_fault(&mut self, fault: &'a ServerFault, now_ns: i64) -> Result<(), SimError> {
        if fault.kind == Kind::Join {
            return self.nodes.add_node().await;
        }
        let node_indexes = self.choose_nodes(fault).await?;
        let names: Vec<String> = node_indexes.iter().map(|&index| format_node_name(index)).collect();
        eprintln!("Fault at {:.1} s: {:?} on {}", now_ns as f64 / 1e9, fault.kind, names.join(", "));
        if fault.kind == Kind::PowerLoss {
            self.cut_power(&node_indexes).await?;
        }
        for (&index, node) in node_indexes.iter().zip(names) {
            if fault.kind == Kind::Leave {
                self.world
                    .client
                    .fetch_bytes(&Request::post(
                        MEMBERSHIP_PATH,
                        &MembershipChange { node, action: MembershipAction::Drain },
                    ))
                    .await?;
                self.departed_nodes.insert(index);
                return Ok(());
            }
            if fault.kind.stops_process() {
                self.nodes.kill_node(index).await?;
            }
            let data_directory = self.nodes.cluster.get_node_data_directory(index);
            let outcome = match fault.kind {
                Kind::Pause => Ok(self.nodes.cluster.pause_node(index)?),

                Kind::DamagedFiles => damage_files(data_directory, &mut self.rng),
                Kind::EmptyDisk => std::fs::remove_dir_all(data_directory),
                Kind::OldDisk => std::fs::remove_dir_all(data_directory)
                    .and_then(|()| copy_directory(&self.get_old_disk_directory(index), data_directory)),
                _ => Ok(()),
            };
            outcome.map_err(SimError::from_io(format!("apply {:?} to {}", fault.kind, data_directory.display())))?;
        }
        let end_ns = fault.duration_s.map_or(i64::MAX, |duration_s| now_ns + seconds_to_ns(duration_s));
        self.active_faults.push(ActiveFault { fault, node_indexes, end_ns });
        Ok(())
    }

    /// Has the nodes undo their unsynced writes, all at once, and waits until they are gone.
    async fn cut_power(&mut self, node_indexes: &[usize]) -> Result<(), SimError> {
        let faults = NodeFaults { has_lost_power: true, ..self.nodes.base_faults.clone() };
        for &index in node_indexes {
            self.nodes.meter.set_process(index, None);
            self.nodes.set_faults(index, &faults)?;
        }
        let deadline = Instant::now() + POWER_LOSS_TIMEOUT;
        for &index in node_indexes {
            while self.nodes.cluster.get_pid(index)?.is_some() && Instant::now() < deadline {
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
            self.nodes.set_faults(index, &self.nodes.base_faults)?;
            self.written_faults.remove(&index);
        }
        Ok(())
    }

    async fn heal_faults(&mut self, now_ns: i64) -> Result<(), SimError> {
        let ended_faults: Vec<ActiveFault> =
            self.active_faults.extract_if(.., |active| active.end_ns <= now_ns).collect();
        for ActiveFault { fault, node_indexes, .. } in ended_faults {
            for index in node_indexes {
                if fault.kind.stops_process() && !self.is_stopped(index) {
                    self.nodes.start_node(index).await?;
                } else if fault.kind == Kind::Pause && self.nodes.cluster.get_pid(index)?.is_some() {
                    self.nodes.cluster.resume_node(index)?;
                }
            }
        }
        Ok(())
    }

    fn has_timed_fault(&self) -> bool {
        self.active_faults.iter().any(|active| active.end_ns < i64::MAX)
    }

    /// Returns whether the last fault has ended, and every node has caught up that no permanent
    /// fault affects. A node that takes too long is a violation, and is no longer waited for.
    async fn can_start_fault(&mut self) -> bool {
        if self.has_timed_fault() {
            return false;
        }
        let statuses = self.nodes.meter.fetch_statuses(false).await;
        let is_awaited = |index: &usize| {
            let is_faulty = self.active_faults.iter().any(|active| active.node_indexes.contains(index));
            !is_faulty
                && !self.departed_nodes.contains(index)
                && statuses[*index].as_ref().is_none_or(|status| status.state != NodeState::Up)
        };
        let Some(index) = (0..statuses.len()).find(is_awaited) else {
            self.waiting_since = None;
            return true;
        };
        let timeout_s = self.world.plan.scenario.run.drain_timeout_s;
        if self.waiting_since.get_or_insert_with(Instant::now).elapsed().as_secs_f64() > timeout_s {
            let name = format_node_name(index);
            self.result.add_violation(
                Check::Stalled,
                format_args!("{name} did not catch up within drain_timeout_s={timeout_s}"),
            );
            self.departed_nodes.insert(index);
        }
        false
    }

    fn is_stopped(&self, node_index: usize) -> bool {
        self.active_faults
            .iter()
            .any(|active| active.fault.kind.stops_process() && active.node_indexes.contains(&node_index))
    }

    /// Returns the injected faults that the active faults and the disk limit mean for one node.
    fn compute_node_faults(&self, node_index: usize) -> NodeFaults {
        let cluster = &self.nodes.cluster;
        let mut faults = self.nodes.base_faults.clone();
        faults.available_bytes = self.world.plan.scenario.servers.disk_limit_bytes.map(|limit_bytes| {
            limit_bytes.saturating_sub(
                list_files(cluster.get_node_data_directory(node_index)).iter().map(|(_, length)| length).sum(),
            )
        });
        for ActiveFault { fault, node_indexes, .. } in &self.active_faults {
            let is_affected = node_indexes.contains(&node_index);
            match fault.kind {
                Kind::SlowDisk if is_affected => {
                    faults.sync_delay_ms = fault.amount_ms.unwrap_or(DEFAULT_SYNC_DELAY_MS) as u64
                }
                Kind::FullDisk if is_affected => faults.available_bytes = Some(0),
                Kind::WrongClock if is_affected => {
                    faults.clock_offset_ns += seconds_to_ns(fault.amount_ms.unwrap_or(DEFAULT_CLOCK_OFFSET_MS) / 1e3)
                }
                Kind::Partition | Kind::OneWayPartition => {
                    // The node that opens a connection controls both of its directions.
                    let mode = match (fault.kind, is_affected) {
                        (Kind::Partition, _) => CutMode::Silent,
                        (_, true) => CutMode::Upstream,
                        (_, false) => CutMode::Downstream,
                    };
                    let peers = (0..cluster.node_count())
                        .filter(|&peer| peer != node_index && (is_affected || node_indexes.contains(&peer)));
                    faults
                        .cuts
                        .extend(peers.map(|peer| (cluster.get_node_config(peer).listen_address.to_string(), mode)));
                }
                _ => {}
            }
        }
        faults
    }

    fn write_injected_faults(&mut self) -> Result<(), SimError> {
        for index in 0..self.nodes.cluster.node_count() {
            let faults = self.compute_node_faults(index);
            if *self.written_faults.get(&index).unwrap_or(&self.nodes.base_faults) != faults {
                self.nodes.set_faults(index, &faults)?;
                self.written_faults.insert(index, faults);
            }
        }
        Ok(())
    }

    fn check_processes(&mut self) -> Result<(), SimError> {
        let cluster = &self.nodes.cluster;
        for index in 0..cluster.node_count() {
            if !self.is_stopped(index) && cluster.get_pid(index)?.is_none() && self.departed_nodes.insert(index) {
                let (name, log) = (format_node_name(index), cluster.read_node_log_tail(index).unwrap_or_default());
                self.result.add_violation(
                    Check::NodeFailure,
                    format_args!("{name} exited by itself; its log ends with: {log}"),
                );
            }
        }
        Ok(())
    }
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    for (path, _) in list_files(source) {
        let copy_path = destination.join(path.strip_prefix(source).map_err(io::Error::other)?);
        std::fs::create_dir_all(copy_path.parent().unwrap_or(destination))?;
        std::fs::copy(&path, &copy_path)?;
    }
    Ok(())
}

/// Inverts a few random bytes in a few random files under `directory`.
fn damage_files(directory: &Path, rng: &mut SmallRng) -> io::Result<()> {
    let mut files = list_files(directory);
    files.retain(|(_, length)| *length > 0);
    for (path, length) in files.choose_multiple(rng, DAMAGED_FILE_COUNT) {
        let file = std::fs::File::options().read(true).write(true).open(path)?;
        for offset in [(); DAMAGED_BYTE_COUNT].map(|()| rng.random_range(0..*length)) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}
