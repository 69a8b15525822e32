//! Has the replicas evaluate the robots of a large export, so that no entry of theirs is in this node's memory.
//!
//! A robot that has no [`Outline`], such as one that has forked, is decoded as for a query.

use std::collections::BTreeMap;

use bytes::Bytes;
use cbb_evidence::{DecodedRobot, EvidenceHeader, Outline, Selection};
use cbb_format::{ChainRange, NodeId, RobotId, StreamClass, StreamKey};
use cbb_merkle::RangeLeaf;
use futures::{StreamExt, TryStreamExt};

use crate::QueryError;
use crate::loader::Loader;
use crate::messages::ContainsEntries;
use crate::outline_service::OutlineRobot;
use crate::plan::RobotPlan;
use crate::revocation::Revocations;

const MAX_CONCURRENT_OUTLINES: u64 = 48;

/// The state of an export that uses outlines.
#[derive(Default)]
pub(crate) struct Outlining {
    /// The log leaves that each robot's outline is fitted to.
    pub(crate) leaves: BTreeMap<RobotId, Vec<RangeLeaf>>,
    pub(crate) sources: BTreeMap<RobotId, OutlineSource>,
    /// Whether the robots are divided among all replicas. Otherwise this node is preferred, since it sends every byte.
    pub(crate) is_spread: bool,
}

/// Where an outlined robot's entries are.
pub(crate) struct OutlineSource {
    pub(crate) plan: RobotPlan,
    /// The replicas to ask for its sections, starting with the one that made the outline.
    pub(crate) nodes: Vec<NodeId>,
}

/// The result of asking for one outline.
pub(crate) enum OutlineOutcome {
    Outlined(OutlineSource, Box<DecodedRobot>),
    Declined(RobotPlan),
}

fn estimate_evaluation_bytes(plan: &RobotPlan) -> u64 {
    plan.count_entries() * 340 + plan.payload_bytes / 2
}

impl Loader<'_> {
    /// Adds to `plan` the entries of its robot's outline, if there is one, which it then replaces.
    /// Returns `None` if that outline has all of `plan`.
    pub(crate) fn merge_with_outline(&mut self, plan: RobotPlan) -> Option<RobotPlan> {
        let Some(outline) = self.robots.get(&plan.robot.id).and_then(DecodedRobot::get_outline) else {
            return Some(plan);
        };
        let sources = &mut self.outlining.as_mut()?.sources;
        let is_outlined = plan.portions.iter().all(|(stream, portion)| {
            *stream == sources[&plan.robot.id].plan.portions[0].0
                && portion.sequences.subtract(outline.get_sequences()).is_empty()
        });
        (!is_outlined || !plan.is_available).then_some(())?;
        self.robots.remove(&plan.robot.id);
        let mut merged = sources.remove(&plan.robot.id)?.plan;
        merged.extend(plan);
        Some(merged)
    }

    /// Returns false if `plan` itself shows that its robot has no outline.
    pub(crate) fn can_outline(&self, plan: &RobotPlan) -> bool {
        let (selection, [(stream, _), others @ ..]) = (&self.header.selection, &plan.portions[..]) else {
            return false;
        };
        self.outlining.is_some()
            // A plan for a robot that is loaded already only adds context to it.
            && !self.robots.contains_key(&plan.robot.id)
            && plan.is_available
            && stream.class == StreamClass::Sealed
            && others.iter().all(|(other, _)| other == stream)
            && (!plan.has_subjects || !selection.has_area())
            && selection.accepts_robot(&plan.robot.name)
            && estimate_evaluation_bytes(plan) <= self.session.engine.options.memory_bytes / 2
    }

    /// Asks for the outline of each of `plans`, which [`Self::can_outline`] accepts.
    pub(crate) async fn request_outlines(&self, plans: Vec<RobotPlan>) -> Result<Vec<OutlineOutcome>, QueryError> {
        let Some(largest_bytes) = plans.iter().map(estimate_evaluation_bytes).max() else {
            return Ok(Vec::new());
        };
        let header = EvidenceHeader {
            fleet: self.header.fleet,
            selection: Selection { robots: Vec::new(), ..self.header.selection.clone() },
            site: self.header.site.clone(),
            maps: if self.header.selection.has_area() { self.header.maps.clone() } else { Vec::new() },
            node_keys: self.header.node_keys.clone(),
            ..EvidenceHeader::default()
        };
        let header_json = &Bytes::from(serde_json::to_vec(&header).expect("a header has only string keys"));
        let concurrency =
            (self.session.engine.options.memory_bytes / 3 / largest_bytes.max(1)).clamp(1, MAX_CONCURRENT_OUTLINES);
        let mut loads = BTreeMap::new();
        let requests = futures::stream::iter(plans).map(move |plan| {
            let replica = self.assign_replica(&plan, &mut loads);
            self.request_outline(plan, replica, header_json.clone())
        });
        requests.buffer_unordered(concurrency as usize).try_collect().await
    }

    /// Adds `plan` to the live replica that has the fewest entries in `loads`, if robots are spread.
    fn assign_replica(&self, plan: &RobotPlan, loads: &mut BTreeMap<NodeId, u64>) -> Option<NodeId> {
        let session = self.session;
        self.outlining.as_ref().filter(|outlining| outlining.is_spread)?;
        let shard = session.state.shards.get(plan.robot.shard).filter(|shard| shard.previous.is_empty())?;
        let live_nodes = shard.replicas.into_iter().filter(|&node| session.engine.control.is_node_live(node));
        let node = live_nodes.min_by_key(|node| loads.get(node).copied())?;
        *loads.entry(node).or_default() += plan.count_entries();
        Some(node)
    }

    /// Returns whether one of `holders` has the entries of `outline`. A replica that the index lookup did not
    /// ask can have another branch.
    async fn is_held_by(&self, holders: &[NodeId], stream: StreamKey, outline: &Outline) -> bool {
        let pages = Vec::from_iter(outline.iter_page_ranges());
        let ends = pages.chunk_by(ChainRange::is_continued_by).filter_map(<[_]>::last);
        let request = ContainsEntries(ends.map(|page| (stream, page.sequences.last, page.last_hash)).collect());
        self.session.call_any_node(holders, &request).await.is_some_and(|flags| !flags.contains(&false))
    }

    async fn request_outline(
        &self,
        plan: RobotPlan,
        replica: Option<NodeId>,
        header_json: Bytes,
    ) -> Result<OutlineOutcome, QueryError> {
        let (session, stream) = (self.session, plan.portions[0].0);
        let portions = || plan.portions.iter().map(|(_, portion)| portion);
        let mut holders = plan.portions[0].1.holders.clone();
        holders.retain(|node| portions().all(|portion| portion.holders.contains(node)));
        let unsaved_portions = Vec::from_iter(portions().filter(|portion| !portion.is_saved).cloned());
        if holders.is_empty() || !session.save_portions(stream, &unsaved_portions).await {
            return Ok(OutlineOutcome::Declined(plan));
        }
        let evidence = self.create_evidence(&plan.robot);
        let leaves = self.outlining.as_ref().and_then(|outlining| outlining.leaves.get(&plan.robot.id));
        let request = OutlineRobot {
            header_json,
            record: evidence.record.clone(),
            revocations: Revocations::new(&plan.robot),
            stream,
            sequences: portions().flat_map(|portion| portion.sequences.get_ranges()).copied().collect(),
            leaves: leaves.cloned().unwrap_or_default(),
        };
        let holders = session.holders.rank_holders(&stream, &holders);
        let others = holders.iter().copied().filter(|&node| Some(node) != replica);
        let mut nodes = Vec::from_iter(replica.into_iter().chain(others));
        let accept = |outline: Option<Outline>, _| std::future::ready(Ok(outline));
        let mut outline = session.holders.call(&mut nodes, &request, accept).await.flatten();
        if let Some(unconfirmed) = outline.as_ref().filter(|_| !holders.contains(&nodes[0]))
            && !self.is_held_by(&holders, stream, unconfirmed).await
        {
            nodes = holders;
            outline = session.holders.call(&mut nodes, &request, accept).await.flatten();
        }
        let Some(outline) = outline else {
            return Ok(OutlineOutcome::Declined(plan));
        };
        let replicas = session.state.shards.get(plan.robot.shard).into_iter().flat_map(|shard| shard.list_nodes());
        nodes.extend(Vec::from_iter(replicas.filter(|node| !nodes.contains(node))));
        let robot = DecodedRobot::from_outline(&self.header, evidence, outline)?;
        Ok(OutlineOutcome::Outlined(OutlineSource { plan, nodes }, Box::new(robot)))
    }

    /// Adds the robot of `outcome`, or returns the plan by which it must be decoded.
    pub(crate) fn add_outline(&mut self, outcome: OutlineOutcome) -> Option<RobotPlan> {
        match outcome {
            OutlineOutcome::Outlined(source, robot) => {
                self.robots.insert(source.plan.robot.id, *robot);
                self.outlining.get_or_insert_default().sources.insert(source.plan.robot.id, source);
                None
            }
            OutlineOutcome::Declined(plan) => Some(plan),
        }
    }
}
