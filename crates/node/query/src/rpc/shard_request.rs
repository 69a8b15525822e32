//! The envelope of a read that a quorum of the replicas of a shard must answer.

use std::time::Duration;

use cbb_format::{RobotId, ShardId};
use cbb_protocol::{Rpc, TrafficClass};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A read whose answer says what is absent, so that it needs a quorum of each replica set.
pub(crate) trait QuorumRead: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;

    /// Returns the robots that the read concerns.
    fn list_robots(&self) -> Vec<RobotId>;
}

/// A [`QuorumRead`] with the shard map that the coordinator used.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShardRequest<R> {
    pub(crate) shard: ShardId,
    pub(crate) epoch: u64,
    pub(crate) state_version: u64,
    /// The id of the user under which the replica's fair queue schedules this read.
    pub(crate) user: u64,
    pub(crate) read: R,
}

/// A replica's answer to a [`ShardRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) enum ShardResponse<T> {
    /// If `is_up_to_date` is false, the replica vouches only for the last `intact_duration`. An entry that was saved
    /// earlier and that `reply` omits is unknown, not absent.
    /// `is_slow` asks the coordinator to prefer other replicas for its further reads.
    /// `query_core_count` is the replica's [`cbb_platform::Executor::estimate_query_cores`].
    Answered { is_up_to_date: bool, intact_duration: Duration, is_slow: bool, query_core_count: f32, reply: T },
    /// The shard map changed in `state_version` or earlier.
    NewerEpoch { state_version: u64 },
    /// The read needs more entries than [`LookupScope::max_entry_count`].
    TooLarge { entry_count: u64 },
    /// The replica cannot answer, for the given cause.
    Failed(String),
}

impl<R: QuorumRead> Rpc for ShardRequest<R> {
    const METHOD: &'static str = R::METHOD;
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ShardResponse<R::Reply>;
}

/// How long a read waits for the control state that its sender has.
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
