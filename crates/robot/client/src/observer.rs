//! What an application can see of a running robot.

use bytes::Bytes;
use cbb_format::{ChainId, ChainRange, Name, NodeId};
use cbb_protocol::robot::Lane;
use serde::{Deserialize, Serialize};

/// Callbacks from the robot's tasks. They must return quickly.
pub trait Observer: Send + Sync {
    /// The cluster has acknowledged `range`, and the robot has discarded it.
    fn on_saved(&self, _chain: ChainId, _range: &ChainRange, _lane: Lane) {}

    /// Passes each `segment` on its way to a node to `send`. A fault injector may change, repeat
    /// or omit it; the spool keeps the original until exactly its range is acknowledged.
    fn intercept_segment(&self, segment: Bytes, _lane: Lane, send: &mut dyn FnMut(Bytes)) {
        send(segment);
    }
}

impl Observer for () {}

/// A snapshot of a running robot. Counts start at this boot.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RobotStatus {
    pub robot: Name,
    pub chain: ChainId,
    pub boot: u32,
    /// The previous boot ended with `cbb.shutdown`, so it lost no entry.
    #[serde(default)]
    pub follows_shutdown: bool,
    pub last_sequence: u64,
    /// Entries with a lower sequence number outlast a crash.
    #[serde(default)]
    pub durable_entry_count: u64,
    pub zone: Name,
    pub is_connected: bool,
    /// The node that the live lane sends to.
    pub node: Option<NodeId>,
    pub is_upload_paused: bool,
    pub upload_limit_bytes_per_second: Option<u64>,
    /// The cluster holds conflicting entries of this chain. The next boot starts a new one.
    pub is_forked: bool,
    /// Entries that the cluster has not acknowledged, in the spool or not yet written.
    pub unsaved_entry_count: u64,
    /// The compressed size of the unsaved segments that are not on the live lane.
    pub backlog_bytes: u64,
    pub spool_bytes: u64,
    pub spool_limit_bytes: u64,
    /// Events that were refused for lack of space, or reported as dropped.
    pub refused_event_count: u64,
    #[serde(default)]
    pub overflow_entry_count: u64,
    /// Up to 8 of the sources that are silent or missing, and so keep the robot incomplete.
    #[serde(default)]
    pub lost_sources: Vec<String>,
    /// The memory that deferred payloads take.
    #[serde(default)]
    pub payload_memory_bytes: u64,
    /// The size of the deferred payloads that a capture has pinned, and that the cluster has not saved yet.
    #[serde(default)]
    pub pinned_payload_bytes: u64,
    /// The size of all segments sent, resends included.
    pub sent_bytes: u64,
    /// How often the live lane changed replica because an answer was late or a refusal.
    pub hedge_count: u64,
    /// Why the last write to the spool failed, until one succeeds.
    pub spool_error: Option<String>,
    /// The last connection failure or refusal, until a segment is saved.
    pub upload_error: Option<String>,
}
