//! The types, storage and network that openraft runs on.

pub(crate) mod log_store;
pub(crate) mod state_machine;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use cbb_control_state::{CommandError, Outcome};
use cbb_format::NodeId;
use cbb_platform::Platform;
use openraft::alias::{EntryOf, LogIdOf, StoredMembershipOf, VoteOf};
use openraft::{Config, EmptyNode, SnapshotPolicy, TokioRuntime};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};

/// A batch of commands that is applied as one version, and at most once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// A random number that a retry keeps.
    pub id: u128,
    /// The encoded commands.
    pub commands: Vec<Bytes>,
}

impl Proposal {
    pub fn get_size(&self) -> usize {
        self.commands.iter().map(Bytes::len).sum()
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal {:032x} of {} commands", self.id, self.commands.len())
    }
}

/// The result of each command of a [`Proposal`].
pub(crate) type CommandResults = Arc<Vec<Result<Outcome, CommandError>>>;

type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    /// The types of the control plane's Raft group. Addresses are in the control state.
    pub(crate) Types:
        D = Proposal,
        R = CommandResults,
        NodeId = NodeId,
        Node = EmptyNode,
        AsyncRuntime = Runtime,
);

pub(crate) type Raft = openraft::Raft<Types, state_machine::StateMachine>;
pub(crate) type Entry = EntryOf<Types>;
pub(crate) type LogId = LogIdOf<Types>;
pub(crate) type StoredMembership = StoredMembershipOf<Types>;
pub(crate) type Vote = VoteOf<Types>;

/// Runs `future` with a generator for openraft's election timeouts that `platform` seeds. Every
/// call into openraft must run inside it.
pub(crate) fn seed_random<F: Future>(platform: &Platform, future: F) -> impl Future<Output = F::Output> + use<F> {
    Runtime::scope(platform.generate_random(), future)
}

pub(crate) fn build_config() -> Config {
    Config {
        cluster_name: "cbb".to_owned(),
        heartbeat_interval: 200,
        election_timeout_min: 750,
        election_timeout_max: 1500,
        install_snapshot_timeout: 10_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(5000),
        max_in_snapshot_log_to_keep: 500,
        backoff: Some("50ms ...400ms".to_owned()),
        enable_pre_vote: Some(true),
        // A follower may return with an old disk. `recovery` is what makes that safe.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Config::default()
    }
}

/// Whether `nodes` include a majority of each set of voters in `membership`. A change of voters has two such sets.
pub(crate) fn is_quorum(membership: &StoredMembership, nodes: &BTreeSet<NodeId>) -> bool {
    membership.get_joint_config().iter().all(|voters| voters.intersection(nodes).count() > voters.len() / 2)
}
