//! What the tasks of one node share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_format::{SequenceSet, ShardId, StreamKey};
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::{Mesh, Rpc};
use cbb_replica::Replica;
use cbb_storage::Store;
use parking_lot::Mutex;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::HttpClient;
use crate::inbox::Inbox;
use crate::record_format::RecordCache;

/// The counters of one node.
#[derive(Debug, Default)]
pub struct Stats {
    /// The leaves of the shard trees that this node built and the log accepted.
    pub leaf_count: AtomicU64,
    /// The longest time from the receipt of a segment to the checkpoint of its tree, in milliseconds.
    pub max_delay_ms: AtomicU64,
    /// Bytes of the records that this node saved, before compression.
    pub record_bytes: AtomicU64,
    /// Requests to witnesses and timestamp authorities that failed or were refused.
    pub attestation_failure_count: AtomicU64,
}

pub(crate) struct LogService {
    pub platform: Platform,
    pub mesh: Mesh,
    pub control: Control,
    pub store: Store,
    pub replica: Replica,
    pub http: Arc<dyn HttpClient>,
    pub cache: RecordCache,
    pub inbox: Mutex<Inbox>,
    /// For each shard of which this node is the primary, the entries that wait for a tree.
    pub unlogged_counts: Mutex<BTreeMap<ShardId, u64>>,
    /// For each shard, what its next tree logs again.
    pub relog_requests: Mutex<BTreeMap<ShardId, StreamRanges>>,
    /// Since when too few witnesses have cosigned what this node sent them as the leader.
    pub witness_outage_start: Mutex<Option<Instant>>,
    /// The witnesses that have cosigned for this process, and so know no later history than its own.
    pub consistent_witnesses: Mutex<std::collections::BTreeSet<String>>,
    /// The witnesses whose latest answer to this process was a refusal, which the control state has.
    pub refusing_witnesses: Mutex<std::collections::BTreeSet<String>>,
    /// Whether a leader has had enough of those answers since this node's start.
    pub is_history_witnessed: std::sync::atomic::AtomicBool,
    pub outages: crate::outages::Outages,
    pub stats: Stats,
    pub tasks: TaskGroup,
}

impl LogService {
    /// Serves `R` with `handler`.
    pub fn register<R: Rpc, F>(self: &Arc<Self>, handler: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let log_service = self.clone();
        self.mesh.register(move |_, request| handler(log_service.clone(), request));
    }

    /// Returns a lower bound on the present time: the confirmed one, or else the last round's.
    pub fn get_time(&self) -> i64 {
        let round_time = self.control.get_state().transparency.rounds.get_latest().map_or(0, |round| round.time_ns);
        self.replica.get_time_interval().map_or(round_time, |interval| interval.earliest.max(round_time))
    }
}

/// Returns a timer that does not catch up on missed ticks.
pub(crate) fn create_timer(period: Duration) -> Interval {
    let mut timer = tokio::time::interval(period);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

pub(crate) type StreamRanges = BTreeMap<StreamKey, SequenceSet>;
