//! The disasters: a rollback of disks, a restore, and a warehouse that is cut off and given up.

use std::collections::BTreeSet;
use std::time::Duration;

use cbb_api::Request;
use cbb_api::operations::{BACKUP_PATH, MEMBERSHIP_PATH, MembershipAction, MembershipChange};
use cbb_platform::MemoryFileSystem;
use cbb_server::build_trust_root;
use cbb_server::operations::backup::{Backup, BackupError, save_superseded_state};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use super::admin_requests::REQUEST_TIMEOUT;
use super::driver::Driver;
use crate::administration::Disaster;
use crate::cluster::{MachineImage, format_node_name};
use crate::network::Cut;
use crate::truth::format_robot_name;

/// The operator repeats a change of the membership for this long.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(20);

/// A connected robot has stored the position of an act after this time.
const POSITION_DELAY_NS: i64 = 3 * cbb_format::NANOSECONDS_PER_SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// Only the ordinary faults, including those that destroy a disk's data.
    NoDisaster,
    Rollback,
    Restore,
    CutOffWarehouse,
}

impl Scenario {
    pub fn draw(random: &mut StdRng) -> Self {
        match random.random_range(0..10) {
            0..2 => Self::NoDisaster,
            2..6 => Self::Rollback,
            6..8 => Self::Restore,
            _ => Self::CutOffWarehouse,
        }
    }
}

impl Driver<'_> {
    pub async fn run_scenario(&mut self, scenario: Scenario) {
        self.administer(1000..6000).await;
        match scenario {
            Scenario::NoDisaster => self.administer(15_000..20_000).await,
            Scenario::Rollback => self.run_rollback().await,
            Scenario::Restore => self.run_restore().await,
            Scenario::CutOffWarehouse => self.run_cut_off_warehouse().await,
        }
    }

    /// Returns every node's index, in random order.
    fn shuffle_nodes(&mut self) -> Vec<usize> {
        let mut nodes = Vec::from_iter(0..self.simulation.world.servers.len());
        nodes.shuffle(&mut self.simulation.random);
        nodes
    }

    fn record_disaster(&self, lost_since: i64, change: impl FnOnce(&mut Disaster)) {
        let has_archive = self.simulation.services.archive.is_some();
        let mut disaster = Disaster { started_at: self.get_time(), lost_since, has_archive, ..Disaster::default() };
        change(&mut disaster);
        tracing::info!(?disaster);
        let mut truth = self.lock_truth();
        let lost_request_count =
            truth.administration.admin_requests.iter().filter(|admin_request| disaster.can_lose(admin_request)).count();
        truth.count("acts in a lost period", lost_request_count);
        truth.administration.disasters.push(disaster);
    }

    /// Switches `node` off, and keeps a copy of its machine for the import.
    fn abandon_disk(&mut self, node: usize) -> MachineImage {
        self.get_server(node).switch_off();
        let image = self.get_server(node).take_image(0);
        self.abandoned_disks.push(image.disk.copy_after_power_loss(0));
        image
    }

    /// Returns the greatest number of `nodes` among the voters in any node's view, and whether those are a majority.
    fn count_voters(&self, nodes: &[usize]) -> (usize, bool) {
        let running_nodes = self.simulation.world.servers.iter().filter_map(|server| server.get_node());
        let counts = running_nodes.map(|node| {
            let voters = node.control.get_status().voters;
            let count = voters.iter().filter(|id| nodes.contains(&(id.0 as usize - 1))).count();
            (count, 2 * count > voters.len())
        });
        counts.max().unwrap_or((nodes.len(), true))
    }

    /// Puts each of `images` on its node, and returns what those nodes had. The nodes stay switched off.
    pub fn install_images(
        &mut self,
        images: Vec<(usize, MachineImage)>,
        lost_since: i64,
    ) -> Vec<(usize, MachineImage)> {
        let nodes = Vec::from_iter(images.iter().map(|(node, _)| *node));
        let is_whole_cluster = nodes.len() == self.simulation.world.servers.len();
        // One old disk is an ordinary fault.
        if nodes.len() > 1 {
            let (voter_count, has_majority) = self.count_voters(&nodes);
            let is_undetectable = voter_count > 1 && self.simulation.services.archive.is_none();
            let is_first = self.lock_truth().administration.disasters.is_empty();
            let quiet_until = self.load.first_fault_at.min(self.get_time());
            let observed_until = if is_first { quiet_until - POSITION_DELAY_NS } else { i64::MIN };
            self.record_disaster(lost_since, |disaster| {
                (disaster.is_undetectable, disaster.observed_until, disaster.rolled_back_nodes) =
                    (is_undetectable, observed_until, nodes)
            });
            self.count(match (is_whole_cluster, has_majority) {
                (true, _) => "rollbacks of all nodes",
                (false, true) => "rollbacks of a majority",
                (false, false) => "rollbacks of a minority",
            });
        }
        let is_whole_machine = self.draw_chance(0.5);
        self.count(if is_whole_machine { "rollbacks of machines" } else { "rollbacks of data directories" });
        let install_image = |(node, image): (usize, MachineImage)| {
            let replaced = self.abandon_disk(node);
            let server = self.get_server(node);
            match is_whole_machine {
                true => (server.machine.disk, server.identity) = (image.disk, image.identity),
                false => server.replace_data_directory(&image.disk),
            }
            (node, replaced)
        };
        images.into_iter().map(install_image).collect()
    }

    async fn run_rollback(&mut self) {
        let mut nodes = self.shuffle_nodes();
        let node_count =
            if self.draw_chance(0.4) { nodes.len() } else { self.simulation.random.random_range(1..=nodes.len()) };
        let other_nodes = nodes.split_off(node_count);
        let (lost_since, is_staggered, mut images) = (self.get_time(), self.draw_chance(0.3), Vec::new());
        for &node in &nodes {
            let seed = self.simulation.random.random();
            images.push((node, self.get_server(node).take_image(seed)));
            if is_staggered {
                self.administer(0..500).await;
            }
        }
        self.administer(1000..10_000).await;
        tracing::info!(?nodes, "these node indexes are rolled back");
        let rollback_time = self.get_time();
        let current_images = self.install_images(images, lost_since);
        // The other nodes keep running, restart with the rolled-back ones, or stay off for a while.
        let other_fate = self.simulation.random.random_range(0..3);
        other_nodes.iter().filter(|_| other_fate > 0).for_each(|node| self.get_server(*node).switch_off());
        if self.draw_chance(0.4) {
            // Without the robots, nothing that saw the later state reaches the cluster.
            let robots = self.simulation.world.robots.iter().filter(|robot| robot.is_in_service);
            let hosts = robots.map(|robot| robot.machine.host).collect();
            self.simulation.world.fabric.set_cut(Cut { hosts, ..Cut::default() });
        }
        for node in nodes.iter().chain(other_nodes.iter().filter(|_| other_fate == 1)) {
            let delay = self.draw_duration(0..300);
            self.run_load(delay).await;
            self.get_server(*node).switch_on();
        }
        self.administer(3000..10_000).await;
        self.simulation.world.fabric.set_cut(Cut::default());
        other_nodes.iter().for_each(|node| self.get_server(*node).switch_on());
        self.administer(2000..6000).await;
        match self.simulation.random.random_range(0..5) {
            0 if other_nodes.is_empty() => {
                self.install_images(current_images, rollback_time);
                nodes.iter().for_each(|node| self.get_server(*node).switch_on());
                self.count("returns to the current disks");
            }
            1 => _ = self.restore_in_place().await,
            _ => return,
        }
        self.administer(2000..6000).await;
    }

    /// Takes a backup, and restores it on the same disks.
    pub async fn restore_in_place(&mut self) -> Option<()> {
        let (backup_time, backup) = (self.get_time(), self.take_backup().await?);
        self.restore_cluster(&backup, backup_time, &[], &[]).await;
        Some(())
    }

    pub async fn take_backup(&mut self) -> Option<bytes::Bytes> {
        let (client, request) = (self.choose_client(), Request::get(BACKUP_PATH));
        let backup = self.run_load_during(REQUEST_TIMEOUT, client.fetch_bytes(&request)).await?.ok()?;
        self.count("backups");
        Some(backup)
    }

    async fn run_restore(&mut self) {
        let backup_time = self.get_time();
        let Some(backup) = self.take_backup().await else { return };
        self.administer(1000..10_000).await;
        let mut nodes = self.shuffle_nodes();
        let late_count = self.simulation.random.random_range(0..=(nodes.len() - 1) / 2);
        let late_nodes = nodes.split_off(nodes.len() - late_count);
        let survival_probability = if self.draw_chance(0.5) { 0.0 } else { 0.5 };
        nodes.retain(|_| !self.draw_chance(survival_probability));
        self.restore_cluster(&backup, backup_time, &nodes, &late_nodes).await;
        self.administer(0..3000).await;
        for &node in &late_nodes {
            self.change_membership(node, MembershipAction::DeclareLost).await;
        }
        self.administer(4000..12_000).await;
        let fault_probability = self.suspend_faults();
        for node in late_nodes {
            match self.draw_chance(0.3) {
                true => self.replace_machine(node),
                false => self.count("returns of a lost node"),
            }
            self.restore_node(&backup, node, false).await;
            self.get_server(node).switch_on();
        }
        self.load.fault_probability = fault_probability;
        self.administer(1000..4000).await;
    }

    /// Gives `node` an empty disk.
    fn replace_machine(&mut self, node: usize) {
        self.abandon_disk(node);
        self.get_server(node).machine.disk = MemoryFileSystem::default();
    }

    /// Restores `backup`. The machines of `replaced_nodes` are new, and `late_nodes` stay off.
    pub async fn restore_cluster(
        &mut self,
        backup: &[u8],
        backup_time: i64,
        replaced_nodes: &[usize],
        late_nodes: &[usize],
    ) {
        tracing::info!(?replaced_nodes, ?late_nodes, "the operator restores the cluster");
        self.record_disaster(backup_time, |_| ());
        self.restored_at = self.get_time();
        self.lock_truth().administration.accept_disasters(self.restored_at);
        self.simulation.world.servers.iter_mut().for_each(|server| server.switch_off());
        let fault_probability = self.suspend_faults();
        replaced_nodes.iter().for_each(|node| self.replace_machine(*node));
        let mut nodes = self.shuffle_nodes();
        nodes.retain(|node| !late_nodes.contains(node));
        for (index, node) in nodes.iter().enumerate() {
            self.restore_node(backup, *node, index == 0).await;
        }
        nodes.iter().for_each(|node| self.get_server(*node).switch_on());
        (self.load.fault_probability, self.has_lost_contacts) = (fault_probability, true);
        self.count("restores");
    }

    /// Does what `cbb restore` does on the machine of the stopped `node`.
    async fn restore_node(&mut self, backup: &[u8], node: usize, restores_control_state: bool) {
        let server = self.get_server(node);
        let has_identity_file = !server.machine.disk.list_files().is_empty();
        let (existing, (platform, config)) =
            (has_identity_file.then(|| server.identity.clone()), server.start_process());
        let restore = async {
            let mut backup = Backup::decode(backup)?;
            backup.update_from_archive(&platform, &config).await?;
            let (identity, _) = backup.build_identity(&format_node_name(node), existing, &config.identity_file)?;
            save_superseded_state(&platform, &config.get_control_directory(), &config.get_superseded_directory())
                .await?;
            let state = match restores_control_state {
                true => Some(backup.restore_control_state(&platform, &config).await?),
                false => None,
            };
            Ok::<_, BackupError>((identity, state))
        };
        match self.run_load_during(MEMBERSHIP_TIMEOUT, restore).await {
            Some(Ok((identity, state))) => {
                self.get_server(node).identity = identity;
                if let Some(state) = state {
                    *self.simulation.investigator.trust_root.lock() = build_trust_root(&state);
                    self.simulation.services.witness.iter().for_each(|witness| witness.restart(&state));
                }
            }
            result => self.simulation.report_violation(format!("restore: {:?}", result.and_then(Result::err))),
        }
    }

    /// Requests `action` on `node` until that succeeds, or for [`MEMBERSHIP_TIMEOUT`].
    pub async fn change_membership(&mut self, node: usize, action: MembershipAction) -> Option<()> {
        let request = Request::post(MEMBERSHIP_PATH, &MembershipChange { node: format_node_name(node), action });
        let deadline = Instant::now() + MEMBERSHIP_TIMEOUT;
        while self.send_request::<()>(request.clone()).await.is_none() {
            self.run_load(Duration::from_secs(1)).await;
            if Instant::now() > deadline {
                return None;
            }
        }
        self.count(if action == MembershipAction::Remove { "removals" } else { "nodes declared lost" });
        Some(())
    }

    /// Returns replicas of one robot's shard, as many as leave three nodes, and the robots that have a quorum among them.
    fn choose_warehouse(&mut self) -> Option<(Vec<usize>, Vec<usize>)> {
        let (world, random) = (&self.simulation.world, &mut self.simulation.random);
        let state = world.servers.iter().find_map(|server| server.get_node())?.control.get_state();
        let list_replicas = |robot| {
            let shard = state.get_robot_shard(state.robots.get_by_name(&format_robot_name(robot))?.id)?;
            Some(shard.replicas.map(|id| id.0 as usize - 1))
        };
        let node_count = (world.servers.len() - 3).max(if random.random_bool(0.5) { 1 } else { 2 });
        let nodes = list_replicas(random.random_range(0..3))?.into_iter().choose_multiple(random, node_count);
        let has_quorum = |robot: &usize| {
            list_replicas(*robot)
                .is_some_and(|replicas| replicas.iter().filter(|replica| nodes.contains(replica)).count() >= 2)
        };
        let robots = (0..world.robots.len()).filter(has_quorum).filter(|_| random.random_bool(0.8)).collect();
        Some((nodes, robots))
    }

    async fn run_cut_off_warehouse(&mut self) {
        let Some((nodes, robots)) = self.choose_warehouse() else { return };
        tracing::info!(?nodes, ?robots, "these indexes are cut off");
        let robot_hosts = robots.iter().map(|robot| self.simulation.world.robots[*robot].machine.host);
        let hosts = BTreeSet::from_iter(nodes.iter().copied().chain(robot_hosts));
        let cut = Cut { hosts, is_rejecting: self.draw_chance(0.5), are_services_reachable: self.draw_chance(0.3) };
        self.simulation.world.fabric.set_cut(cut);
        self.count("cut-off warehouses");
        self.administer(1000..5000).await;
        // One lost node is an ordinary fault.
        if nodes.len() > 1 {
            self.record_disaster(i64::MAX, |disaster| disaster.is_declared = true);
        }
        let mut can_remove = self.simulation.world.servers.len() - nodes.len() >= 3 && self.draw_chance(0.8);
        for &node in &nodes {
            can_remove &= self.change_membership(node, MembershipAction::DeclareLost).await.is_some();
        }
        for &node in &nodes {
            if can_remove {
                self.get_server(node).is_removal_requested = true;
                can_remove = self.change_membership(node, MembershipAction::Remove).await.is_some();
                self.unconfirmed_removal = (!can_remove).then_some(node);
            }
        }
        let removal_time = self.get_time();
        self.administer(2000..6000).await;
        if can_remove {
            let mut truth = self.lock_truth();
            let events = truth
                .events
                .iter()
                .filter(|event| robots.contains(&event.robot) && event.saved_at > Some(removal_time));
            let event_count = events.count();
            truth.count("acknowledgements by removed nodes", event_count);
        }
        if can_remove && self.draw_chance(0.5) {
            nodes.iter().for_each(|node| drop(self.abandon_disk(*node)));
            self.has_lost_contacts = true;
        } else if self.simulation.world.servers.iter().any(|server| server.is_removal_requested) {
            self.lock_truth().administration.has_hand_off = true;
            self.count("returns of removed nodes");
        }
        self.simulation.world.fabric.set_cut(Cut::default());
        self.administer(1000..5000).await;
    }
}
