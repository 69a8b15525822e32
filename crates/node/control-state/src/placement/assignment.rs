//! The choice of a shard for a new robot, and of nodes for a new shard.
//!
//! Replaying the Raft log runs this code, so its results are part of the stored format: see [`crate::Command`].

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{NodeId, ShardId, SiteId};

use crate::{CommandError, ControlState, Node, REPLICA_COUNT, ReplicaSet, Shard, Site};

impl ControlState {
    /// Returns the least loaded shard of `site` if `load` fits into it, and otherwise a new shard. A site that is on
    /// all nodes of a cluster with replica groups follows [`Self::assign_shard_evenly`].
    pub(crate) fn assign_shard(&mut self, site: SiteId, load: u64) -> Result<ShardId, CommandError> {
        if let Some(shard) = self.assign_shard_evenly(site, load) {
            return Ok(shard);
        }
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

    /// Returns a shard on the nodes that have the least load of `site`, if every available node stores the site.
    ///
    /// The busiest node sets the duration of a site's storm. With 17 full shards on 16 groups, it would have twice the
    /// mean load. So all groups grow together, and a second shard starts only at one and a half times the limit.
    fn assign_shard_evenly(&mut self, site: SiteId, load: u64) -> Option<ShardId> {
        let site = self.sites.get(site).filter(|_| !self.replica_groups.is_empty())?.clone();
        let mut site_loads = BTreeMap::<NodeId, u64>::new();
        for shard in self.shards.iter_site(site.id) {
            shard.replicas.iter().for_each(|node| *site_loads.entry(*node).or_default() += shard.load);
        }
        if self.nodes.iter().any(|node| node.is_available_for(&site) && !site_loads.contains_key(&node.id)) {
            return None;
        }
        let sum_site_loads = |shard: &Shard| shard.replicas.iter().map(|node| site_loads[node]).sum::<u64>();
        let shard = self.shards.iter_site(site.id).min_by_key(|shard| (sum_site_loads(shard), shard.load))?;
        let can_add_shard = || {
            shard.replicas.iter().all(|id| self.nodes.get(*id).is_some_and(|node| node.is_available_for(&site)))
                && !self.nodes.has_shared_failure_domain(shard.replicas)
        };
        if shard.load == 0 || shard.load + load <= self.get_shard_load_limit() * 3 / 2 || !can_add_shard() {
            return Some(shard.id);
        }
        Some(self.create_shard(site.id, self.sort_by_primary_load(shard.replicas)))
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
        Ok(self.sort_by_primary_load(std::array::from_fn(|index| replicas[index])))
    }

    fn sort_by_primary_load(&self, mut replicas: ReplicaSet) -> ReplicaSet {
        let limit = self.get_shard_load_limit();
        replicas.sort_by_key(|node| {
            let load = self.shards.get_node_load(*node);
            load.primary_load + load.primary_count * limit
        });
        replicas
    }

    /// Returns the best node for one more replica of a shard of `site` whose other replicas are
    /// `others`, among the nodes that `is_candidate` accepts. It keeps the shard in one replica group if it can.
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
                let spans_groups = self.spans_groups(others.iter().copied().chain([node.id]), site);
                let repeats_site = !self.replica_groups.is_empty() && site_nodes.contains(&node.id);
                (node.down_since.is_some(), spans_groups, repeats_site, load.replica_load + surcharge_count * surcharge)
            })
            .map(|node| node.id)
    }
}
