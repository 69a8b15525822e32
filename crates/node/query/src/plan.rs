//! Turns the replicas' index lookups of each shard into read plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{QUORUM_SIZE, ReplicaSet, Robot, Shard};
use cbb_evidence::{DefectRecord, FindingRecord, Interval, Reason, RobotEvidence, RobotRecord, SkippedEntries};
use cbb_format::{ChainId, FindingKind, NodeId, SequenceSet, StreamClass, StreamKey};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};

use crate::QueryError;
use crate::messages::{
    ContainsEntries, IndexLookup, Need, ReadPresence, RobotNeed, Scope, ShardResponse, StreamLookup,
};
use crate::presence::PresenceProof;
use crate::reconcile::{Portion, list_branch_checks};
use crate::revocation::Revocations;
use crate::session::{QuorumReplies, Session, list_replica_sets};
use crate::type_filter::skip_records;
use crate::views::{StreamViews, group_by_stream};

/// The timeout of a comparison of branches. Past it, both replicas are read.
const BRANCH_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout of the index lookup of a third replica. Past it, the query saves what only one replica was seen to hold.
const SPARE_LOOKUP_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_CONCURRENT_REPAIRS: usize = 32;
/// With this many robots in a shard, dividing an area's index lookup between two replicas saves more than its second round costs.
const MIN_DIVIDED_ROBOTS: usize = 32;

type Streams = BTreeMap<StreamKey, StreamViews>;

/// Where to read what a query needs of one robot.
#[derive(Clone)]
pub(crate) struct RobotPlan {
    pub(crate) robot: Arc<Robot>,
    pub(crate) portions: Vec<(StreamKey, Portion)>,
    pub(crate) presence: Option<Box<PresenceProof>>,
    pub(crate) is_available: bool,
    pub(crate) payload_bytes: u64,
    pub(crate) has_subjects: bool,
    /// For each stream, the entries that all holders of its portions have, if they are on one branch.
    pub(crate) common_sequences: Vec<(StreamKey, SequenceSet)>,
    /// Whether a replica holds one unbroken run from before the window to after it.
    pub(crate) spans_window: bool,
    pub(crate) omissions: Omissions,
    /// The saved entries of each chain that a type filter makes unnecessary.
    pub(crate) skipped: Vec<(ChainId, SkippedEntries)>,
}

/// What the index lookups of one robot left out because of a limit.
#[derive(Clone, Default)]
pub(crate) struct Omissions {
    /// The entries that can be in the window, and are too many to read.
    undated: Vec<DefectRecord>,
    /// For each chain, the entry up to which retained entries are not read.
    last_retained: BTreeMap<ChainId, u64>,
}

impl Omissions {
    pub(crate) fn is_empty(&self) -> bool {
        self.undated.is_empty() && self.last_retained.is_empty()
    }

    fn add_lookup(&mut self, chain: ChainId, views: &StreamViews) {
        let undated: SequenceSet = views.iter_lookups().flat_map(|view| view.undated.get_ranges()).copied().collect();
        self.undated.extend(undated.get_ranges().iter().map(|range| DefectRecord {
            chain,
            reason: Reason::TimeUnknown,
            first_sequence: range.first,
            last_sequence: range.last,
        }));
        let last_retained = views.iter_lookups().filter_map(|view| view.last_omitted_retained).max();
        self.last_retained.extend(last_retained.map(|sequence| (chain, sequence)));
    }

    /// States the omissions in `evidence`, so that every answer and bundle has them.
    pub(crate) fn add_to_evidence(&self, evidence: &mut RobotEvidence) {
        evidence.record.defects.extend(&self.undated);
        evidence.findings.extend(self.last_retained.iter().map(|(&chain, &sequence)| FindingRecord {
            id: None,
            kind: FindingKind::RetainedLimit,
            robot: evidence.record.name.clone(),
            chain: Some(chain),
            sequence: Some(0),
            last_sequence: Some(sequence),
            other_robot: None,
            blames_robot: false,
            detail: format!(
                "the robot has too many types and sources of retained entries: up to sequence={sequence}, \
                 some that are in force are omitted, and a listed one may have been replaced"
            ),
            reported_at: None,
        }));
    }
}

impl RobotPlan {
    /// Creates a plan that reads nothing.
    pub(crate) fn new(robot: Arc<Robot>, is_available: bool) -> Self {
        Self {
            robot,
            portions: Vec::new(),
            presence: None,
            is_available,
            payload_bytes: 0,
            has_subjects: false,
            common_sequences: Vec::new(),
            spans_window: false,
            omissions: Omissions::default(),
            skipped: Vec::new(),
        }
    }

    /// Adds the entries of a later plan for the same robot.
    pub(crate) fn extend(&mut self, later: Self) {
        self.portions.extend(later.portions);
        self.omissions.undated.extend(later.omissions.undated);
        self.omissions.last_retained.extend(later.omissions.last_retained);
        self.is_available &= later.is_available;
        self.payload_bytes += later.payload_bytes;
    }

    pub(crate) fn count_entries(&self) -> u64 {
        self.portions.iter().map(|(_, portion)| portion.sequences.get_count()).sum()
    }
}

fn create_lookup(scope: &Scope, needs: &[(Arc<Robot>, Need)]) -> IndexLookup {
    let describe = |(robot, need): &(Arc<Robot>, Need)| {
        let mut moves = robot.site_history.iter().skip(1).map(|site_interval| site_interval.since);
        let moved_at = moves.rfind(|&time| time <= scope.window.from).unwrap_or(i64::MIN);
        RobotNeed { robot: robot.id, enrolled_at: robot.enrolled_at, moved_at, need: need.clone(), lookup_node: None }
    };
    let needs_maps = needs.iter().any(|(_, need)| matches!(need, Need::Window { .. }));
    let maps = if needs_maps { scope.maps.clone() } else { Vec::new() };
    IndexLookup { scope: Scope { maps, ..scope.clone() }, robots: needs.iter().map(describe).collect() }
}

fn retain_by_flags<T>(items: &mut Vec<T>, flags: &[bool]) {
    let mut flags = flags.iter();
    items.retain(|_| flags.next() == Some(&true));
}

impl Session {
    /// Returns a plan for each robot of `needs`. It leaves out the parts of the window that a robot
    /// spent outside the caller's sites, because a bundle holds the header of every entry that is read.
    pub(crate) async fn plan_reads(
        &self,
        scope: &Scope,
        mut needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let get_record = |robot: &Robot| RobotRecord::from_placements(&self.state, robot);
        let window = Interval::new(scope.window.from, scope.window.to);
        let moved = Vec::from_iter(needs.extract_if(.., |(robot, need)| {
            robot.site_history.len() > 1
                && !matches!(need, Need::Entries(_))
                && !self.sites.covers(&get_record(robot), window)
        }));
        let plan_moved = |(robot, mut need): (Arc<Robot>, Need)| async move {
            if let Need::Window { accepts_seals } = &mut need {
                *accepts_seals = false;
            }
            let mut plan = RobotPlan::new(robot.clone(), true);
            for window in self.sites.list_windows(&get_record(&robot), scope.window) {
                let needs = vec![(robot.clone(), need.clone())];
                for part in self.plan_shards(&Scope { window, ..scope.clone() }, needs).await? {
                    plan.has_subjects |= part.has_subjects;
                    plan.spans_window |= part.spans_window;
                    plan.extend(part);
                }
            }
            Ok(plan)
        };
        let moved = try_join_all(Vec::from_iter(moved.into_iter().map(plan_moved)));
        let (mut plans, moved_plans) = futures::try_join!(self.plan_shards(scope, needs), moved)?;
        skip_records(&self.state, &mut plans);
        plans.extend(moved_plans);
        Ok(plans)
    }

    async fn plan_shards(&self, scope: &Scope, needs: Vec<(Arc<Robot>, Need)>) -> Result<Vec<RobotPlan>, QueryError> {
        let start_shard = |(shard, needs): (&Shard, _)| {
            let (scope, shard) = (scope.clone(), shard.clone());
            self.spawn(async move |session| session.plan_shard(&scope, &shard, needs).await)
        };
        let plans = try_join_all(Vec::from_iter(self.group_by_shard(needs).into_iter().map(start_shard))).await?;
        Ok(plans.into_iter().flatten().collect())
    }

    async fn plan_shard(
        &self,
        scope: &Scope,
        shard: &Shard,
        needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let is_divided = |need: &Need| matches!(need, Need::Window { accepts_seals: true });
        let mut nodes = shard.replicas;
        self.engine.sort_by_preference(&mut nodes);
        if scope.get_area().is_unrestricted() || needs.len() < MIN_DIVIDED_ROBOTS || !shard.previous.is_empty() {
            return self.plan_robots(scope, shard, needs).await;
        }
        // Most robots were elsewhere, which one replica's index and the ranges of a quorum show.
        let (divided, mut others): (Vec<_>, Vec<_>) = needs.into_iter().partition(|(_, need)| is_divided(need));
        let mut lookup = create_lookup(scope, &divided);
        for (need, &node) in lookup.robots.iter_mut().zip(nodes[..QUORUM_SIZE].iter().cycle()) {
            need.lookup_node = Some(node);
        }
        let mut quorum = self.read_quorum(shard, lookup.clone()).await?;
        let has_presence = Vec::from_iter((0..divided.len()).map(|index| {
            quorum.replies.iter().flat_map(|(_, robots)| &robots[index]).any(|view| view.presence.is_some())
        }));
        let mut robots = Vec::new();
        for ((robot, need), &has_presence) in divided.into_iter().zip(&has_presence) {
            if has_presence { robots.push(robot) } else { others.push((robot, need)) }
        }
        retain_by_flags(&mut lookup.robots, &has_presence);
        quorum.replies.iter_mut().for_each(|(_, robots)| retain_by_flags(robots, &has_presence));
        let absent = async {
            let mut plans = self.reconcile_lookups(shard, lookup, quorum, robots).await;
            let unproven = plans.extract_if(.., |plan| plan.presence.is_none());
            let needs = unproven.map(|plan| (plan.robot, Need::Window { accepts_seals: true })).collect();
            plans.extend(self.plan_robots(scope, shard, needs).await?);
            Ok(plans)
        };
        let (mut plans, other_plans) = futures::try_join!(absent, self.plan_robots(scope, shard, others))?;
        plans.extend(other_plans);
        Ok(plans)
    }

    /// Plans `needs` from a full index lookup by each replica of a quorum.
    async fn plan_robots(
        &self,
        scope: &Scope,
        shard: &Shard,
        needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        if needs.is_empty() {
            return Ok(Vec::new());
        }
        let lookup = create_lookup(scope, &needs);
        let quorum = self.read_quorum(shard, lookup.clone()).await?;
        Ok(self.reconcile_lookups(shard, lookup, quorum, needs.into_iter().map(|(robot, _)| robot).collect()).await)
    }

    /// Turns the replies of `quorum` to `lookup` into a plan for each of its `robots`.
    async fn reconcile_lookups(
        &self,
        shard: &Shard,
        lookup: IndexLookup,
        quorum: QuorumReplies<Vec<Vec<StreamLookup>>>,
        robots: Vec<Arc<Robot>>,
    ) -> Vec<RobotPlan> {
        let scope = &lookup.scope.clone();
        let is_spare = |node: &NodeId| {
            quorum.replies.iter().all(|(sender, _)| sender != node) && self.engine.control.is_node_live(*node)
        };
        let spare_node = shard.replicas.into_iter().find(is_spare);
        let mut streams = group_by_stream(quorum.replies);
        if let Some(node) = spare_node {
            self.look_up_spare_replica(shard, node, lookup, &mut streams).await;
        }
        self.compare_branches(&mut streams).await;

        let mut plans: Vec<_> = robots.into_iter().map(|robot| RobotPlan::new(robot, quorum.is_quorum)).collect();
        let replica_sets = list_replica_sets(shard);
        self.read_presence(scope, &streams, &replica_sets, &mut plans).await;
        for (stream, views) in &streams {
            let plan = &mut plans[views.robot_index];
            if plan.presence.is_none() {
                let portions = views.split(&views.get_needed_sequences(), &replica_sets);
                plan.portions.extend(portions.into_iter().map(|portion| (*stream, portion)));
                // An unsealed copy of a skipped entry would be taken for another entry.
                let has_one_class =
                    || streams.range(stream..).nth(1).is_none_or(|(next, _)| next.chain != stream.chain);
                let skippable =
                    views.choose_skippable().filter(|_| stream.class == StreamClass::Sealed && has_one_class());
                plan.skipped.extend(skippable.map(|skipped| (stream.chain, skipped.clone())));
                plan.common_sequences.extend(views.get_common_sequences().map(|it| (*stream, it)));
                plan.spans_window |= views.iter_lookups().any(|view| view.spans_window);
                plan.omissions.add_lookup(stream.chain, views);
                plan.has_subjects |= views.iter_lookups().any(|view| view.has_subjects);
                plan.payload_bytes += views.iter_lookups().map(|view| view.payload_bytes).max().unwrap_or(0);
            }
        }
        plans
    }

    /// Sets `is_same_branch` of the streams on which all replicas agree.
    async fn compare_branches(&self, streams: &mut Streams) {
        let mut requests: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for (stream, views) in streams.iter_mut() {
            let checks = list_branch_checks(&views.list_holdings());
            views.is_same_branch = checks.is_some();
            for check in checks.into_iter().flatten() {
                requests.entry(check.node).or_default().push((*stream, check.sequence, check.hash));
            }
        }
        let calls = requests.into_iter().map(|(node, entries)| async move {
            let request = ContainsEntries(entries);
            let response = self.engine.mesh.call(node, &request, BRANCH_CHECK_TIMEOUT).await;
            let answers = response.ok().and_then(Result::ok).unwrap_or_default();
            let entries = request.0.into_iter().enumerate();
            let unconfirmed = entries.filter(|(index, _)| answers.get(*index) != Some(&true));
            unconfirmed.map(|(_, (stream, ..))| stream).collect::<Vec<_>>()
        });
        for stream in join_all(calls).await.into_iter().flatten() {
            streams.entry(stream).and_modify(|views| views.is_same_branch = false);
        }
    }

    /// Adds the views of a replica outside the quorum to the streams of which only a part of the
    /// quorum holds something needed. That is usually on the other replica too, and needs no saving.
    async fn look_up_spare_replica(&self, shard: &Shard, node: NodeId, mut lookup: IndexLookup, streams: &mut Streams) {
        let differing = streams.values().filter(|views| views.has_needed_difference());
        lookup.robots = differing.map(|views| lookup.robots[views.robot_index].clone()).collect();
        lookup.robots.dedup_by_key(|need| need.robot);
        if !lookup.robots.is_empty()
            && let Ok(ShardResponse::Answered { reply, .. }) =
                self.engine.mesh.call(node, &self.address_shard(shard, lookup), SPARE_LOOKUP_TIMEOUT).await
        {
            for lookup in reply.into_iter().flatten() {
                streams.entry(lookup.stream).and_modify(|views| views.add_spare_view(node, lookup));
            }
        }
    }

    /// Gives presence seals to the robots that have one stream and need no entry of it. A robot
    /// whose seals cannot be read, or stand for entries that cannot be saved, is read in full.
    async fn read_presence(
        &self,
        scope: &Scope,
        streams: &Streams,
        replica_sets: &[ReplicaSet],
        plans: &mut [RobotPlan],
    ) {
        let mut stream_counts = vec![0; plans.len()];
        streams.values().for_each(|views| stream_counts[views.robot_index] += 1);
        let candidates = streams.iter().filter(|(_, views)| stream_counts[views.robot_index] == 1);
        let candidates = candidates
            .filter_map(|(stream, views)| Some((*stream, views.robot_index, views.choose_presence(replica_sets)?)));
        let (mut saved, mut unsaved): (Vec<_>, Vec<_>) =
            candidates.partition(|(.., it)| it.unsaved_portions.is_empty());
        unsaved.retain(|(_, robot_index, _)| plans[*robot_index].is_available);
        let repairs = unsaved.iter().map(|(stream, _, choice)| self.save_portions(*stream, &choice.unsaved_portions));
        let repairs = futures::stream::iter(Vec::from_iter(repairs)).buffered(MAX_CONCURRENT_REPAIRS);
        let saved_count = repairs.take_while(|&is_saved| std::future::ready(is_saved)).count().await;
        saved.extend(unsaved.into_iter().take(saved_count));

        let mut requests: BTreeMap<Vec<NodeId>, (Vec<usize>, Vec<_>)> = BTreeMap::new();
        for (stream, robot_index, choice) in saved {
            let (robot, request) = (&plans[robot_index].robot, requests.entry(choice.holders).or_default());
            request.extend([(robot_index, (stream, robot.enrolled_at, Revocations::new(robot), choice.plan.clone()))]);
        }
        let reads = requests.into_iter().map(|(mut nodes, (robot_indexes, streams))| async move {
            self.engine.sort_by_preference(&mut nodes);
            let proofs = self.call_any_node(&nodes, &ReadPresence { scope: scope.clone(), streams }).await;
            robot_indexes.into_iter().zip(proofs.unwrap_or_default())
        });
        for (robot_index, proof) in join_all(reads).await.into_iter().flatten() {
            plans[robot_index].presence = proof;
        }
    }
}
