//! Proposes what verified segments prove and the registry lacks, until a Raft majority has decided.
//!
//! Without a majority, recording and queries use the registry together with these pending registrations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::ControlError;
use cbb_control_state::{Command, CommandError, ControlState};
use cbb_format::{ChainId, KeyId, PublicKey, RobotId, SiteId, Timestamp};
use cbb_protocol::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::local_node::LocalNode;
use crate::time::TimeSource;

/// How long a segment waits for the control plane.
pub(super) const CONTROL_TIMEOUT: Duration = Duration::from_secs(2);
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PENDING_ZONES: usize = 16_384;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Registration {
    Chain { robot: RobotId, chain: ChainId, has_genesis: bool },
    Key { robot: RobotId, public_key: PublicKey, introduced_by: KeyId },
    Zone(SiteId, String),
}

impl Registration {
    fn get_robot(&self) -> Option<RobotId> {
        match self {
            Self::Chain { robot, .. } | Self::Key { robot, .. } => Some(*robot),
            Self::Zone(..) => None,
        }
    }

    /// A chain's time ends the missing span of its predecessor, so without a confirmed time that span has no end.
    fn create_command(&self, time_source: &TimeSource) -> Command {
        let time = match self {
            Self::Chain { .. } => time_source.get_time_interval().map_or(Timestamp::MAX, |interval| interval.earliest),
            _ => time_source.get_approximate_time(),
        };
        match self.clone() {
            Self::Chain { robot, chain, has_genesis: true } => Command::RegisterProvenChain { robot, chain, time },
            Self::Chain { robot, chain, has_genesis: false } => Command::RegisterChain { robot, chain, time },
            Self::Key { robot, public_key, introduced_by } => {
                Command::IntroduceRobotKey { robot, public_key, introduced_by, time }
            }
            Self::Zone(site, zone) => Command::ObserveZones { site, zones: vec![zone] },
        }
    }

    fn is_applied(&self, state: &ControlState) -> bool {
        let owner = match self {
            Self::Chain { chain, .. } => state.robots.get_by_chain(chain),
            Self::Key { public_key, .. } => state.robots.get_by_public_key(public_key),
            Self::Zone(site, zone) => return state.sites.get(*site).is_some_and(|site| site.zones.contains(zone)),
        };
        owner.map(|owner| owner.id) == self.get_robot()
    }
}

/// How a registration became pending.
struct Addition {
    /// Orders the proposals. A key must be proposed after the key that introduces it.
    number: u64,
    time: Instant,
    /// Whether the registration is late, and all nodes are told so. Its segments can then be acknowledged without it.
    is_shared: bool,
}

#[derive(Default)]
struct Pending {
    registrations: BTreeMap<Registration, Addition>,
    added_count: u64,
}

/// Passes on pending chains and keys, so that the queries of any node return their entries.
#[derive(Serialize, Deserialize)]
struct ShareRegistrations(Vec<Registration>);

impl Rpc for ShareRegistrations {
    const METHOD: &'static str = "replica.share_registrations";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// The registrations that await a Raft majority.
pub(crate) struct Proposals {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    pending: Mutex<Pending>,
    has_pending: Notify,
}

pub(super) fn start(proposals: &Arc<Proposals>) {
    proposals.node.register(proposals, |proposals, _, ShareRegistrations(registrations)| async move {
        registrations.iter().for_each(|registration| proposals.add_registration(registration.clone()));
        proposals.mark_as_shared(&registrations);
    });
    proposals.node.tasks.spawn(propose_registrations(proposals.clone()));
}

async fn propose_registrations(proposals: Arc<Proposals>) {
    loop {
        proposals.has_pending.notified().await;
        let (mut pending, mut commands, mut is_decided) = (Vec::new(), Vec::new(), true);
        for (registration, _) in proposals.list_pending(|_| true) {
            match registration.create_command(&proposals.time) {
                Command::RegisterChain { time: Timestamp::MAX, .. }
                | Command::RegisterProvenChain { time: Timestamp::MAX, .. } => is_decided = false,
                command => {
                    pending.push(registration);
                    commands.push(command);
                }
            }
        }
        for (registration, result) in pending.iter().zip(proposals.node.control.propose_all(commands).await) {
            if matches!(result, Ok(_) | Err(ControlError::Refused(_))) {
                proposals.pending.lock().registrations.remove(registration);
            } else {
                is_decided = false;
            }
        }
        if !is_decided {
            let state = proposals.node.control.get_state();
            let is_replica =
                |robot| state.get_robot_shard(robot).is_some_and(|shard| shard.replicas.contains(&proposals.node.id));
            proposals.share_registrations(proposals.list_pending(|robot| robot.is_some_and(is_replica)));
            proposals.has_pending.notify_one();
        }
        tokio::time::sleep(if is_decided { PROPOSAL_INTERVAL } else { RETRY_INTERVAL }).await;
    }
}

impl Proposals {
    pub fn new(node: &Arc<LocalNode>, time: &Arc<TimeSource>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            time: time.clone(),
            pending: Default::default(),
            has_pending: Notify::new(),
        })
    }

    pub(super) fn add_registration(&self, registration: Registration) {
        let Pending { registrations, added_count } = &mut *self.pending.lock();
        // The registry's limits bound the chains and keys.
        if registration.get_robot().is_some() || registrations.len() < MAX_PENDING_ZONES {
            *added_count += 1;
            let addition = Addition { number: *added_count, time: Instant::now(), is_shared: false };
            registrations.entry(registration).or_insert(addition);
            self.has_pending.notify_one();
        }
    }

    fn mark_as_shared(&self, registrations: &[Registration]) {
        let mut pending = self.pending.lock();
        for registration in registrations {
            if let Some(addition) = pending.registrations.get_mut(registration) {
                addition.is_shared = true;
            }
        }
    }

    /// Returns the registrations whose robot satisfies `predicate`, oldest first, with the time of their addition.
    fn list_pending(&self, predicate: impl Fn(Option<RobotId>) -> bool) -> Vec<(Registration, Instant)> {
        let pending = self.pending.lock();
        let mut rows = Vec::from_iter(pending.registrations.iter().filter(|(row, _)| predicate(row.get_robot())));
        rows.sort_unstable_by_key(|(_, addition)| addition.number);
        rows.into_iter().map(|(registration, addition)| (registration.clone(), addition.time)).collect()
    }

    /// Returns the control state with the pending chains and keys of `robot`, or of all robots.
    pub(crate) fn get_provisional_state(&self, robot: Option<RobotId>) -> Arc<ControlState> {
        let pending = self.list_pending(|owner| owner.is_some() && robot.or(owner) == owner);
        let mut state = self.node.control.get_state();
        for (registration, _) in pending {
            let (version, command) = (state.version, registration.create_command(&self.time));
            // The majority will refuse the same commands.
            let _ = Arc::make_mut(&mut state).apply_at(version, command);
        }
        state
    }

    /// Proposes `registration`, unless the registry would refuse it.
    pub(super) fn propose_registration(&self, registration: Registration) -> Result<(), CommandError> {
        let mut state = Arc::unwrap_or_clone(self.get_provisional_state(registration.get_robot()));
        state.apply(registration.create_command(&self.time))?;
        self.add_registration(registration);
        Ok(())
    }

    /// Waits until the registry has the pending chains and keys of `robot`, or they are [`CONTROL_TIMEOUT`] old.
    pub(super) async fn wait_for_registrations(&self, robot: RobotId) {
        let pending = self.list_pending(|owner| owner == Some(robot));
        let Some((_, added_at)) = pending.last().filter(|(_, added_at)| added_at.elapsed() < CONTROL_TIMEOUT) else {
            return;
        };
        let mut states = self.node.control.subscribe();
        let applied = states.wait_for(|state| pending.iter().all(|(registration, _)| registration.is_applied(state)));
        if tokio::time::timeout_at(*added_at + CONTROL_TIMEOUT, applied).await.is_err() {
            self.share_registrations(pending);
        }
    }

    /// Waits until the chains and keys of acknowledged segments are decided, for as long as a leader can be expected.
    pub(crate) async fn wait_for_shared_registrations(&self) {
        let has_shared_registration = || {
            // Without a confirmed time, no chain is proposed.
            let can_propose = |registration: &Registration| {
                !matches!(registration, Registration::Chain { .. }) || self.time.get_time_interval().is_some()
            };
            let pending = self.pending.lock();
            pending.registrations.iter().any(|(registration, addition)| addition.is_shared && can_propose(registration))
        };
        let start = Instant::now();
        while has_shared_registration() && self.node.control.can_expect_leader(start) {
            tokio::time::sleep(PROPOSAL_INTERVAL).await;
        }
    }

    fn share_registrations(&self, pending: Vec<(Registration, Instant)>) {
        let request = ShareRegistrations(pending.into_iter().map(|(registration, _)| registration).collect());
        self.mark_as_shared(&request.0);
        for node in
            self.node.control.get_state().nodes.iter().filter(|node| node.id != self.node.id && !request.0.is_empty())
        {
            // The request is already queued, and is repeated while the registrations are pending.
            drop(self.node.mesh.call(node.id, &request, CONTROL_TIMEOUT));
        }
    }
}
