//! The rule for an acknowledgement.
//!
//! A write quorum has replicas in two failure domains. Each write quorum therefore has [`crate::QUORUM_SIZE`] nodes,
//! and intersects any two replicas. Reads, fences and recovery count nodes and ignore failure domains, so they stay
//! right when a node's failure domain is changed after a write.

use std::collections::BTreeSet;

use cbb_format::NodeId;

use crate::{Nodes, REPLICA_COUNT, ReplicaSet};

impl Nodes {
    /// Whether copies on `replica_nodes`, which are replicas of one shard, suffice for an acknowledgement.
    /// For example, of the replicas `a1`, `a2` and `b1` in the racks `a` and `b`, `a1` and `a2` do not suffice.
    pub fn is_write_quorum(&self, replica_nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let mut domains = self.iter_failure_domains(replica_nodes);
        domains.next().is_some_and(|first_domain| domains.any(|domain| domain != first_domain))
    }

    /// Whether two of `replicas` are in one failure domain.
    pub fn has_shared_failure_domain(&self, replicas: ReplicaSet) -> bool {
        BTreeSet::from_iter(self.iter_failure_domains(replicas)).len() < REPLICA_COUNT
    }

    fn iter_failure_domains(&self, ids: impl IntoIterator<Item = NodeId>) -> impl Iterator<Item = &str> {
        ids.into_iter().filter_map(|id| self.get(id)).map(|node| node.failure_domain.as_str())
    }
}
