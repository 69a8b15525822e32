//! Reads the last saved entries of the robots whose keys are about to be revoked.

use std::time::Duration;

use cbb_control_state::{Command, RevocationHead};
use cbb_format::system::ChainHead;
use cbb_format::{RobotId, StreamClass};
use cbb_storage::Store;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::QueryEngine;
use crate::rpc::shard_client::ShardClient;
use crate::rpc::shard_request::QuorumRead;

/// A revocation waits this long for a shard's replicas. Without their heads, only receipts show what precedes it.
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for the last entry of each sealed, hash-linked range of some robots, each with the time of its revocation.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListHeads(Vec<(RobotId, i64)>);

impl QuorumRead for ListHeads {
    const METHOD: &'static str = "query.list_heads";
    type Reply = Vec<RevocationHead>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.0.iter().map(|(robot, _)| *robot).collect()
    }
}

impl ListHeads {
    pub(crate) fn list_heads(&self, store: &Store) -> Vec<RevocationHead> {
        let mut heads = Vec::new();
        for &(robot, revoked_at) in &self.0 {
            for status in store.list_streams(robot).iter().filter(|status| status.key.class == StreamClass::Sealed) {
                heads.extend(status.ranges.iter().map(|range| RevocationHead {
                    head: ChainHead { chain: status.key.chain, sequence: range.sequences.last, hash: range.last_hash },
                    revoked_at,
                }));
            }
        }
        heads
    }
}

impl QueryEngine {
    /// Returns the commands that record what is saved now of the robots of `revocations`, each of which has its time.
    /// The caller commits them before the revocations.
    pub async fn list_revocation_head_commands(&self, revocations: &[(RobotId, i64)]) -> Vec<Command> {
        let (cluster, state) = (self.0.cluster.clone(), self.0.cluster.control.get_state());
        let shards = &ShardClient { cluster, state: state.clone(), user: 0, is_last_attempt: true };
        let robots = revocations.iter().filter_map(|&(id, time)| Some((state.robots.get(id)?.clone(), time)));
        let reads = shards.group_by_shard(robots).into_iter().map(|(shard, robots)| {
            let request = ListHeads(robots.iter().map(|(robot, time)| (robot.id, *time)).collect());
            tokio::time::timeout(HEAD_TIMEOUT, shards.read_quorum(shard, request))
        });
        let quorums = join_all(Vec::from_iter(reads)).await.into_iter().flatten().flatten();
        state.revocation_heads.list_add_commands(quorums.flat_map(|quorum| quorum.replies).flat_map(|(_, heads)| heads))
    }
}
