//! Draws faults, applies them and ends them.
//!
//! Any number of nodes may be down or cut off together. Disks lose saved data on only one node at a
//! time, and only one node has a wrong clock, because the promises hold only then.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::Command;
use cbb_platform::{DiskFaults, FileSystem, MemoryFileSystem};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::Instant;

use crate::cluster::Server;
use crate::fleet::SimulatedRobot;
use crate::machine::NORMAL_DISK_DELAY_MS;
use crate::network::{ARCHIVE_HOST, Fabric, INVESTIGATOR_HOST, WITNESS_HOST};
use crate::truth::START_TIME;

const MONTH_NS: i64 = 30 * 24 * 3600 * 1_000_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    PowerLoss,
    /// The power fails in the middle of a later disk operation.
    PowerLossDuringWrite,
    ClusterPowerLoss,
    Pause,
    Isolation,
    OneWayPartition,
    PairPartition,
    SlowDisk,
    FullDisk,
    FailedSync,
    FlippedBit,
    MissingFile,
    EmptyDisk,
    OldDisk,
    WrongClock,
    ReplicaChange,
    ShardSplit,
    RobotPowerLoss,
    RobotOffline,
    RobotLosesAcknowledgements,
    RobotStalledFlash,
    RobotClockJump,
    /// The robot boots from an earlier copy of its flash, and so forks its chain.
    RobotOldImage,
    InvestigatorCutOff,
    /// Each disk operation takes up to 20 s.
    HungDisk,
    /// No file can be opened, and none is damaged.
    OpenErrors,
    /// A producer reports dropped events.
    RobotOverflow,
    /// The robot shuts down cleanly.
    RobotShutdown,
    /// A firewall refuses and resets the connections between a node and its peers.
    RejectingFirewall,
    /// A node reaches neither the archive nor the witness.
    ServiceOutage,
    WitnessOutage,
}

impl Fault {
    pub fn destroys_node_data(self) -> bool {
        matches!(self, FlippedBit | MissingFile | EmptyDisk | OldDisk)
    }
}

use Fault::*;

pub const FAULTS: [(Fault, &str); 24] = [
    (PowerLoss, "power losses"),
    (PowerLossDuringWrite, "power losses during a write"),
    (ClusterPowerLoss, "cluster power losses"),
    (Pause, "pauses"),
    (Isolation, "isolations"),
    (OneWayPartition, "one-way partitions"),
    (PairPartition, "pair partitions"),
    (SlowDisk, "slow disks"),
    (FullDisk, "full disks"),
    (FailedSync, "failed syncs"),
    (FlippedBit, "flipped bits"),
    (MissingFile, "missing files"),
    (EmptyDisk, "empty disks"),
    (OldDisk, "old disks"),
    (WrongClock, "wrong clocks"),
    (ReplicaChange, "replica changes"),
    (ShardSplit, "shard splits"),
    (RobotPowerLoss, "robot power losses"),
    (RobotOffline, "robot outages"),
    (RobotLosesAcknowledgements, "robot one-way cuts"),
    (RobotStalledFlash, "stalled flashes"),
    (RobotClockJump, "robot clock jumps"),
    (RobotOldImage, "old robot images"),
    (InvestigatorCutOff, "investigator cuts"),
];

pub const EXTENDED_FAULTS: [(Fault, &str); 4] = [
    (HungDisk, "hung disks"),
    (OpenErrors, "open errors"),
    (RobotOverflow, "robot overflows"),
    (RobotShutdown, "robot shutdowns"),
];
pub const RECOVERY_FAULTS: [(Fault, &str); 3] = [
    (RejectingFirewall, "rejecting firewalls"),
    (ServiceOutage, "service outages"),
    (WitnessOutage, "witness outages"),
];
const HUNG_DISK_DELAY_MS: u64 = 20_000;
const EIO: i32 = 5;

/// The machines that faults act on.
pub struct World {
    pub servers: Vec<Server>,
    pub robots: Vec<SimulatedRobot>,
    pub fabric: Arc<Fabric>,
}

impl World {
    /// Returns the nodes whose removal was not requested, or is known to have failed.
    pub fn iter_members(&self) -> impl Iterator<Item = &Server> {
        self.servers.iter().filter(|server| !server.is_removal_requested)
    }
}

/// A fault in force.
struct ActiveFault {
    fault: Fault,
    server: usize,
    other_server: usize,
    robot: usize,
    ends_at: Instant,
}

pub struct FaultInjector {
    /// Each run enables a random subset, so that rare combinations occur often in some runs.
    enabled: Vec<(Fault, &'static str)>,
    active: Vec<ActiveFault>,
    old_disks: Vec<MemoryFileSystem>,
    old_images: Vec<MemoryFileSystem>,
    /// The node whose disk last lost data.
    damaged_server: Option<usize>,
    /// Set once that loss may still be unnoticed, so that no other disk may lose data in this run.
    has_latent_damage: bool,
    wrong_clock_server: usize,
    random: StdRng,
}

impl FaultInjector {
    pub fn new(world: &World, faults: impl Iterator<Item = (Fault, &'static str)>, mut random: StdRng) -> Self {
        let share = *[0.2, 0.4, 0.9].choose(&mut random).expect("the list is not empty");
        Self {
            enabled: faults.filter(|_| random.random_bool(share)).collect(),
            active: Vec::new(),
            old_disks: world.servers.iter().map(|server| server.machine.disk.copy_after_power_loss(0)).collect(),
            old_images: world.robots.iter().map(|robot| robot.machine.disk.copy_after_power_loss(0)).collect(),
            damaged_server: None,
            has_latent_damage: false,
            wrong_clock_server: random.random_range(0..world.servers.len()),
            random,
        }
    }

    /// Discards the earlier copies of the flash of `robot`, whose directory is new.
    pub fn renew_image(&mut self, world: &World, robot: usize) {
        self.old_images[robot] = world.robots[robot].machine.disk.copy_after_power_loss(0);
    }

    /// Starts a random fault, and returns its name if it was applicable.
    pub fn inject_fault(&mut self, world: &mut World) -> Option<&'static str> {
        let random = &mut self.random;
        let (fault, name) = *self.enabled.choose(random)?;
        let server_count = world.servers.len();
        let server = random.random_range(0..server_count);
        let other_server = (server + random.random_range(1..server_count)) % server_count;
        self.old_disks[other_server] = world.servers[other_server].machine.disk.copy_after_power_loss(random.random());
        let copied_robot = random.random_range(0..world.robots.len());
        self.old_images[copied_robot] = world.robots[copied_robot].machine.disk.copy_after_power_loss(random.random());
        let max_duration_ms = *[300, 3000, 12_000].choose(random)?;
        let ends_at = Instant::now() + Duration::from_millis(random.random_range(10..max_duration_ms));
        let active =
            ActiveFault { fault, server, other_server, robot: random.random_range(0..world.robots.len()), ends_at };
        self.start_fault(world, &active)?;
        tracing::info!(?fault, node = server + 1, other_node = other_server + 1, robot = active.robot, duration = ?(ends_at - Instant::now()), "fault starts");
        self.active.push(active);
        Some(name)
    }

    /// Ends the faults that are due, or all of them.
    pub fn end_faults(&mut self, world: &mut World, should_end_all: bool) {
        let due: Vec<_> =
            self.active.extract_if(.., |active| should_end_all || active.ends_at <= Instant::now()).collect();
        for active in due {
            tracing::info!(fault = ?active.fault, node = active.server + 1, "fault ends");
            Self::set_conditions(world, &active, false);
            let server = &mut world.servers[active.server];
            match active.fault {
                PowerLossDuringWrite | FailedSync | OpenErrors => {
                    server.crash();
                    server.start();
                }
                PowerLoss | EmptyDisk | OldDisk | MissingFile => server.start(),
                ClusterPowerLoss => world.servers.iter_mut().for_each(Server::start),
                RobotPowerLoss | RobotOldImage | RobotShutdown => world.robots[active.robot].boot(),
                _ => {}
            }
        }
    }

    /// Applies or lifts the faults that last only while they are in force.
    fn set_conditions(world: &mut World, active: &ActiveFault, is_active: bool) {
        let (machine, robot_machine) = (&world.servers[active.server].machine, &world.robots[active.robot].machine);
        let (fabric, disk_delay_ms) = (&machine.fabric, if is_active { 1500 } else { NORMAL_DISK_DELAY_MS });
        match active.fault {
            Pause => {
                fabric.set_silent(machine.host, is_active);
                machine.executor.is_paused.send_replace(is_active);
            }
            PowerLoss => fabric.set_silent(machine.host, is_active && active.robot.is_multiple_of(2)),
            Isolation => (0..world.servers.len()).for_each(|peer| {
                fabric.set_blocked(machine.host, peer, is_active);
                fabric.set_blocked(peer, machine.host, is_active);
            }),
            RejectingFirewall => {
                let peers = (0..world.servers.len()).filter(|peer| *peer != machine.host);
                peers.for_each(|peer| fabric.set_rejected([machine.host, peer], is_active));
            }
            ServiceOutage => [ARCHIVE_HOST, WITNESS_HOST]
                .into_iter()
                .for_each(|host| fabric.set_blocked(machine.host, host, is_active)),
            WitnessOutage => fabric.set_silent(WITNESS_HOST, is_active),
            OneWayPartition => fabric.set_blocked(active.server, active.other_server, is_active),
            PairPartition => {
                fabric.set_blocked(active.server, active.other_server, is_active);
                fabric.set_blocked(active.other_server, active.server, is_active);
            }
            InvestigatorCutOff => fabric.set_blocked(active.server, INVESTIGATOR_HOST, is_active),
            SlowDisk => machine.executor.max_disk_delay_ms.store(disk_delay_ms, Ordering::Relaxed),
            HungDisk => {
                let delay_ms = if is_active { HUNG_DISK_DELAY_MS } else { NORMAL_DISK_DELAY_MS };
                machine.executor.max_disk_delay_ms.store(delay_ms, Ordering::Relaxed);
            }
            OpenErrors => machine.disk.lock_faults().open_error = is_active.then_some(EIO),
            FullDisk => machine.disk.lock_faults().capacity_bytes = is_active.then_some(0),
            RobotOffline => fabric.set_silent(robot_machine.host, is_active),
            RobotLosesAcknowledgements => fabric.set_blocked(active.server, robot_machine.host, is_active),
            RobotStalledFlash => robot_machine.executor.max_disk_delay_ms.store(disk_delay_ms, Ordering::Relaxed),
            _ => {}
        }
    }

    /// Returns `None` if another disk's loss may not have been repaired yet.
    fn claim_damage(&mut self, world: &World, server: usize, is_latent: bool) -> Option<()> {
        let is_repaired = |damaged: usize| !self.has_latent_damage && world.servers[damaged].is_recovered();
        self.damaged_server.is_none_or(|damaged| damaged == server || is_repaired(damaged)).then(|| {
            self.damaged_server = Some(server);
            self.has_latent_damage |= is_latent;
        })
    }

    fn start_fault(&mut self, world: &mut World, active: &ActiveFault) -> Option<()> {
        if active.fault.destroys_node_data() {
            self.claim_damage(world, active.server, active.fault != EmptyDisk)?;
        }
        Self::set_conditions(world, active, true);
        let (server, random) = (&mut world.servers[active.server], &mut self.random);
        let choose_file = |disk: &MemoryFileSystem, random: &mut StdRng| {
            disk.list_files().into_iter().filter(|(_, length)| *length > 0).choose(random)
        };
        match active.fault {
            PowerLoss => server.crash(),
            PowerLossDuringWrite => {
                server.machine.disk.lock_faults().operations_until_power_loss.get_or_insert(random.random_range(0..40));
            }
            ClusterPowerLoss => world.servers.iter_mut().for_each(Server::crash),
            FailedSync => {
                let mut faults = server.machine.disk.lock_faults();
                *faults = DiskFaults { fail_sync: true, ..*faults };
            }
            FlippedBit => {
                let (path, length) = choose_file(&server.machine.disk, random)?;
                server.machine.disk.flip_bit(&path, random.random_range(0..length));
            }
            MissingFile => {
                server.crash();
                let disk = &server.machine.disk;
                if let Some((path, _)) = choose_file(disk, random) {
                    disk.remove_file(&path)
                        .and_then(|()| disk.sync_directory(path.parent().unwrap_or(&path)))
                        .expect("the file exists");
                }
            }
            EmptyDisk | OldDisk => {
                server.crash();
                let old_disk = self.old_disks[active.server].copy_after_power_loss(0);
                server.machine.disk = if active.fault == OldDisk { old_disk } else { MemoryFileSystem::default() };
            }
            WrongClock => {
                let offset_ns = *[0, 30_000_000, -2_000_000_000, 8 * 3_600_000_000_000].choose(random)?;
                world.servers[self.wrong_clock_server].machine.clock.wall_offset_ns.store(offset_ns, Ordering::Relaxed);
            }
            ReplicaChange | ShardSplit => {
                let node = server.get_node()?;
                let state = node.control.get_state();
                let shard = state.shards.iter().choose(random)?;
                let command = if active.fault == ShardSplit {
                    Command::SplitShard { shard: shard.id }
                } else {
                    let replicas = state.nodes.iter().map(|node| node.id).choose_multiple(random, 3).try_into().ok()?;
                    Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas }
                };
                tokio::spawn(async move { node.control.change_layout(command).await });
            }
            RobotPowerLoss => world.robots[active.robot].crash(),
            RobotOverflow => world.robots[active.robot].report_overflow()?,
            RobotShutdown => world.robots[active.robot].shut_down()?,
            RobotOldImage => {
                world.robots[active.robot].restore_image(self.old_images[active.robot].copy_after_power_loss(0))?;
            }
            RobotClockJump => {
                let offset_ns = *[0, 2_000_000_000, -MONTH_NS, 5 * MONTH_NS, -START_TIME].choose(random)?;
                world.robots[active.robot].machine.clock.wall_offset_ns.store(offset_ns, Ordering::Relaxed);
            }
            _ => {}
        }
        Some(())
    }
}
