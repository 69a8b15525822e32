//! The requests that wait for the next round of the log.

use std::collections::BTreeMap;

use cbb_control_state::{RecordAddress, RecordLink};
use cbb_format::ShardId;
use cbb_merkle::ShardRoot;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

/// Asks the leader to log a saved tree as the successor of `previous`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Submission {
    pub previous: Option<RecordLink>,
    pub address: RecordAddress,
    pub root: ShardRoot,
}

impl Rpc for Submission {
    const METHOD: &'static str = "log.submit_tree";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// The requests for the next round: at most one tree for each shard.
#[derive(Default)]
pub struct Inbox {
    pub submissions: BTreeMap<ShardId, Submission>,
    pub(crate) are_rosters_requested: bool,
}
