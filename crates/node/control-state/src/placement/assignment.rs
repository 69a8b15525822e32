//! The choice of a shard for a new robot, and of nodes for a new shard.
//!
//! Replaying the Raft log runs this code, so its results are part of the stored format: see [`crate::Command`].

use std::collections::BTreeSet;

use cbb_format::{NodeId, ShardId, SiteId};

use crate::{CommandError, ControlState, Node, REPLICA_COUNT, ReplicaSet, Site};

impl ControlState {
    /// Returns the least loaded shard of `site` if `load` fits into it, and otherwise a new shard.
    pub(crate) fn assign_shard(&mut self, site: SiteId, load: u64) -> Result<ShardId, CommandError> {
        let limit = self.get_shard_load_limit();
        let lightest = self.shards.iter_site(site).min_by_key(|shard| shard.load);
        match lightest {
            Some(shard) if shard.load == 0 || shard.load + load <= limit => Ok(shard.id),
            _ => match (self.choose_replicas(self.sites.require(site)?), lightest) {
                (Ok(replicas), _) => Ok(self.create_shard(site, replicas)),
                // Overfill a shard while a failure domain is lost; the planner splits it later.
                (Err(_), Some(shard)) => Ok(shard.id),
                (Err(error), None) => Err(error),
            },
        }
    }

    /// Checks that the nodes that can store `site` span enough failure domains for a shard.
    pub fn check_failure_domains(&self, site: &Site) -> Result<(), CommandError> {
        self.choose_replicas(site).map(|_| ())
    }

    /// Checks that the nodes that can store `site` suffice to replace a lost replica: three nodes with a write quorum.
    pub fn check_replacement_nodes(&self, site: &Site) -> Result<(), CommandError> {
        let nodes = || self.nodes.iter().filter(|node| node.can_store(site)).map(|node| node.id);
        match nodes().count() >= REPLICA_COUNT && self.nodes.is_write_quorum(nodes()) {
            true => Ok(()),
            false => self.check_failure_domains(site),
        }
    }

    fn choose_replicas(&self, site: &Site) -> Result<ReplicaSet, CommandError> {
        let mut replicas = Vec::with_capacity(REPLICA_COUNT);
        while replicas.len() < REPLICA_COUNT {
            let node = self.choose_node(site, &replicas, |_| true).ok_or_else(|| {
                CommandError::InsufficientFailureDomains {
                    site: site.name.clone(),
                    node_count: self.nodes.iter().filter(|node| node.can_store(site)).count() as u32,
                    domain_count: replicas.len() as u32,
                }
            })?;
            replicas.push(node);
        }
        let limit = self.get_shard_load_limit();
        replicas.sort_by_key(|node| {
            let load = self.shards.get_node_load(*node);
            load.primary_load + load.primary_count * limit
        });
        Ok(std::array::from_fn(|index| replicas[index]))
    }

    /// Returns the best node for one more replica of a shard of `site` whose other replicas are
    /// `others`, among the nodes that `is_candidate` accepts.
    pub(super) fn choose_node(
        &self,
        site: &Site,
        others: &[NodeId],
        is_candidate: impl Fn(&Node) -> bool,
    ) -> Option<NodeId> {
        let used_domains: BTreeSet<&str> =
            others.iter().filter_map(|id| self.nodes.get(*id)).map(|node| node.failure_domain.as_str()).collect();
        let site_nodes: BTreeSet<NodeId> = self.shards.iter_site(site.id).flat_map(|shard| shard.replicas).collect();
        // A shard counts for more than its present load because enrolment may still fill it, and a
        // node that stores the site already counts for more so that a storm reaches many nodes.
        let surcharge = self.get_shard_load_limit() / 2;
        self.nodes
            .iter()
            .filter(|node| node.can_store(site) && !used_domains.contains(node.failure_domain.as_str()))
            .filter(|node| is_candidate(node))
            .min_by_key(|node| {
                let load = self.shards.get_node_load(node.id);
                let surcharge_count = load.shard_count + u64::from(site_nodes.contains(&node.id));
                (node.down_since.is_some(), load.replica_load + surcharge_count * surcharge)
            })
            .map(|node| node.id)
    }
}
