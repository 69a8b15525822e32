//! Quorum reads of each shard's metadata, and the read plans that follow from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_causality::PresencePlan;
use cbb_format::{ChainId, NodeId, SequenceSet, StreamKey};
use cbb_protocol::Rpc;
use cbb_registry::{ControlState, QUORUM_SIZE, ReplicaSet, Robot, Shard};
use futures::future::{join_all, try_join_all};

use crate::QueryError;
use crate::engine::Engine;
use crate::fetch::DECODED_ENTRY_BYTES;
use crate::hedge::collect_replies;
use crate::memory::Reservation;
use crate::messages::{
    ContainsEntries, Need, QuorumRead, ReadPresence, RobotNeed, Scope, ShardRequest, ShardResponse, StreamSurvey,
    Survey,
};
use crate::presence::{PresenceProof, has_no_other_holes, is_equivalent};
use crate::reconcile::{Holding, Portion, has_quorum, list_branch_checks, split_by_holders};
use crate::revocation::Revocations;
use crate::timing::PhaseTimer;

/// How long metadata from two replicas is awaited before the third is asked too.
const METADATA_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// The timeout of a call to a live node. It allows for reads from the archive.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a call to a node that the failure detector reports as down.
const SUSPECT_CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout of a comparison of branches. Past it, both replicas are read.
const BRANCH_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a query waits for a shard map that a replica has reported.
const NEWER_VERSION_TIMEOUT: Duration = Duration::from_secs(1);

/// One attempt at a query, on one version of the control state.
pub(crate) struct Session {
    pub(crate) engine: Arc<Engine>,
    pub(crate) state: Arc<ControlState>,
    pub(crate) is_state_confirmed: bool,
    pub(crate) reservation: Reservation,
    /// On the last attempt, a failed read makes its robot incomplete and does not interrupt the query.
    pub(crate) is_last_attempt: bool,
    pub(crate) timer: PhaseTimer,
    /// When each node last served a page of records.
    pub(crate) page_times: parking_lot::Mutex<BTreeMap<NodeId, tokio::time::Instant>>,
}

/// A shard, and an item for each of some of its robots.
type ShardGroup<'a, T> = (&'a Shard, Vec<(Arc<Robot>, T)>);

/// The replies of a shard's replicas.
pub(crate) struct QuorumReplies<T> {
    pub(crate) replies: Vec<(NodeId, T)>,
    /// Whether an up-to-date quorum of every replica set replied.
    pub(crate) is_quorum: bool,
}

/// Where to read what a query needs of one robot.
pub(crate) struct RobotPlan {
    pub(crate) robot: Arc<Robot>,
    pub(crate) portions: Vec<(StreamKey, Portion)>,
    pub(crate) presence: Option<Box<PresenceProof>>,
    pub(crate) is_available: bool,
    pub(crate) payload_bytes: u64,
    /// For each stream, the entries that all holders of its portions have, if they are on one branch.
    pub(crate) common_sequences: Vec<(StreamKey, SequenceSet)>,
    /// Whether a replica holds one unbroken run from before the window to after it.
    pub(crate) spans_window: bool,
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
            common_sequences: Vec::new(),
            spans_window: false,
        }
    }

    pub(crate) fn count_entries(&self) -> u64 {
        self.portions.iter().map(|(_, portion)| portion.sequences.get_count()).sum()
    }
}

/// The replicas' views of one stream.
struct StreamViews<'a> {
    robot_index: usize,
    views: Vec<(NodeId, &'a StreamSurvey)>,
    is_same_branch: bool,
}

impl StreamViews<'_> {
    fn list_holdings(&self) -> Vec<Holding<'_>> {
        self.views.iter().map(|(node, view)| Holding { node: *node, ranges: &view.ranges }).collect()
    }

    fn split(&self, needed: &SequenceSet, replica_sets: &[ReplicaSet]) -> Vec<Portion> {
        split_by_holders(needed, &self.list_holdings(), self.is_same_branch, replica_sets)
    }

    /// Returns the seals that can stand for the stream, if all replicas agree and they are saved.
    fn find_presence(&self, replica_sets: &[ReplicaSet]) -> Option<&PresencePlan> {
        // Replicas choose different seals when their blocks differ, and either choice is a proof.
        let plans = || self.views.iter().filter_map(|(_, view)| view.presence.as_ref());
        let presence = plans().find(|plan| plans().all(|other| has_no_other_holes(plan, other)))?;
        let agrees = |view: &StreamSurvey| {
            let holds = |sequence: &u64| view.ranges.iter().any(|range| range.sequences.contains(*sequence));
            view.presence.as_ref().is_some_and(|other| is_equivalent(other, presence))
                && presence.sequences.iter().all(holds)
        };
        let is_holder = |node| self.views.iter().any(|(holder, _)| *holder == node);
        let is_saved = replica_sets.iter().any(|set| has_quorum(set, is_holder));
        (is_saved && self.is_same_branch && self.views.iter().all(|(_, view)| agrees(view))).then_some(presence)
    }
}

fn list_replica_sets(shard: &Shard) -> Vec<ReplicaSet> {
    shard.previous.iter().copied().chain([shard.replicas]).collect()
}

impl Session {
    /// Groups `items` by the shard of their robot.
    pub(crate) fn group_by_shard<T>(&self, items: impl IntoIterator<Item = (Arc<Robot>, T)>) -> Vec<ShardGroup<'_, T>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for item in items {
            groups.entry(item.0.shard).or_default().push(item);
        }
        let get_shard = |id| &**self.state.shards.get(id).expect("every robot's shard is registered");
        groups.into_iter().map(|(id, group)| (get_shard(id), group)).collect()
    }

    /// Sorts `nodes` so that this node comes first, and nodes that are down come last.
    pub(crate) fn sort_by_preference(&self, nodes: &mut [NodeId]) {
        let (local_node, control) = (self.engine.mesh.get_node_id(), &self.engine.control);
        nodes.sort_by_cached_key(|&node| (node != local_node, !control.is_node_live(node)));
    }

    pub(crate) fn get_call_timeout(&self, node: NodeId) -> Duration {
        let is_live = node == self.engine.mesh.get_node_id() || self.engine.control.is_node_live(node);
        if is_live { CALL_TIMEOUT } else { SUSPECT_CALL_TIMEOUT }
    }

    /// Returns the first successful reply to `request` from a replica of `shard`.
    pub(crate) async fn call_any_replica<R, T>(&self, shard: &Shard, request: &R) -> Option<T>
    where
        R: Rpc<Response = Result<T, String>> + Sync,
    {
        let mut nodes = Vec::from_iter(shard.list_nodes());
        self.sort_by_preference(&mut nodes);
        let call =
            |node| async move { self.engine.mesh.call(node, request, self.get_call_timeout(node)).await.ok()?.ok() };
        Some(collect_replies(&nodes, 1, METADATA_HEDGE_DELAY, call, |_| true).await.pop()?.1)
    }

    /// Returns the robot that a citation of `chain` refers to.
    pub(crate) fn find_cited_robot(&self, chain: &ChainId) -> Option<&Arc<Robot>> {
        self.state.robots.get_by_chain(chain).filter(|robot| !robot.is_recorder)
    }

    /// Sends `read` to a quorum of the current and of every previous replica set of `shard`.
    pub(crate) async fn read_quorum<R: QuorumRead>(
        &self,
        shard: &Shard,
        read: R,
    ) -> Result<QuorumReplies<R::Reply>, QueryError> {
        let request = &ShardRequest { shard: shard.id, epoch: shard.epoch, state_version: self.state.version, read };
        let mut nodes: Vec<NodeId> = shard.replicas.into_iter().collect();
        nodes.extend(shard.list_nodes().into_iter().filter(|node| !shard.replicas.contains(node)));
        self.sort_by_preference(&mut nodes);
        let call = |node: NodeId| async move {
            let cause = match self.engine.mesh.call(node, request, self.get_call_timeout(node)).await {
                Ok(ShardResponse::Failed(cause)) => cause,
                Ok(response) => return Some(response),
                Err(error) => error.to_string(),
            };
            tracing::debug!(%node, shard = %shard.id, method = R::METHOD, cause, "replica did not answer");
            None
        };
        let replica_sets = list_replica_sets(shard);
        let is_quorum = |responses: &[(NodeId, ShardResponse<R::Reply>)]| {
            let is_up_to_date = |node: NodeId| {
                responses.iter().any(|(sender, response)| {
                    *sender == node && matches!(response, ShardResponse::Answered { is_up_to_date: true, .. })
                })
            };
            replica_sets.iter().all(|set| has_quorum(set, is_up_to_date))
        };
        let find_newer_version = |responses: &[(NodeId, ShardResponse<R::Reply>)]| {
            responses.iter().find_map(|(_, response)| match response {
                ShardResponse::NewerEpoch { state_version } => Some(*state_version),
                _ => None,
            })
        };
        let initial_count = if shard.previous.is_empty() { QUORUM_SIZE } else { nodes.len() };
        let is_sufficient = |responses: &[_]| is_quorum(responses) || find_newer_version(responses).is_some();
        let responses = collect_replies(&nodes, initial_count, METADATA_HEDGE_DELAY, call, is_sufficient).await;

        for (_, response) in &responses {
            if let ShardResponse::TooLarge { entry_count } = response {
                let required_bytes = entry_count.saturating_mul(DECODED_ENTRY_BYTES);
                return Err(QueryError::TooLarge { required_bytes, limit_bytes: self.engine.options.memory_bytes });
            }
        }
        if let Some(version) = find_newer_version(&responses).filter(|_| !self.is_last_attempt) {
            // If the state does not arrive, the last attempt names the shard's robots as unavailable.
            let _ = tokio::time::timeout(NEWER_VERSION_TIMEOUT, self.engine.control.wait_for_version(version)).await;
            return Err(QueryError::Interrupted(format!("shard {} has a newer epoch", shard.id)));
        }
        let is_quorum = is_quorum(&responses);
        let replies = responses.into_iter().filter_map(|(node, response)| match response {
            ShardResponse::Answered { reply, .. } => Some((node, reply)),
            _ => None,
        });
        Ok(QuorumReplies { replies: replies.collect(), is_quorum })
    }

    /// Returns a plan for each robot of `needs`, ordered by shard.
    pub(crate) async fn plan_reads(
        &self,
        scope: &Scope,
        needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let groups = self.group_by_shard(needs).into_iter();
        let plans = try_join_all(groups.map(|(shard, needs)| self.plan_shard(scope, shard, needs))).await?;
        Ok(plans.into_iter().flatten().collect())
    }

    async fn plan_shard(
        &self,
        scope: &Scope,
        shard: &Shard,
        needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let (robots, needs): (Vec<_>, Vec<_>) = (needs.into_iter())
            .map(|(robot, need)| {
                let need = RobotNeed { robot: robot.id, enrolled_at: robot.enrolled_at, need };
                (robot, need)
            })
            .unzip();
        let quorum = self.read_quorum(shard, Survey { scope: scope.clone(), robots: needs }).await?;
        let mut streams = group_by_stream(&quorum.replies);
        self.compare_branches(&mut streams).await;

        let mut plans: Vec<_> = robots.into_iter().map(|robot| RobotPlan::new(robot, quorum.is_quorum)).collect();
        let replica_sets = list_replica_sets(shard);
        self.read_presence(scope, &streams, &replica_sets, &mut plans).await;
        for (stream, views) in &streams {
            let plan = &mut plans[views.robot_index];
            let surveys = || views.views.iter().map(|(_, view)| *view);
            if plan.presence.is_none() {
                let needed = surveys().flat_map(|view| view.needed.get_ranges()).copied().collect();
                let portions = views.split(&needed, &replica_sets);
                plan.portions.extend(portions.into_iter().map(|portion| (*stream, portion)));
                if views.is_same_branch {
                    let held =
                        surveys().map(|view| SequenceSet::from_iter(view.ranges.iter().map(|range| range.sequences)));
                    plan.common_sequences
                        .extend(held.reduce(|left, right| left.intersect(&right)).map(|it| (*stream, it)));
                }
                plan.spans_window |= surveys().any(|view| view.spans_window);
                plan.payload_bytes += surveys().map(|view| view.payload_bytes).max().unwrap_or(0);
            }
        }
        Ok(plans)
    }

    /// Sets `is_same_branch` of the streams on which all replicas agree.
    async fn compare_branches(&self, streams: &mut BTreeMap<StreamKey, StreamViews<'_>>) {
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

    /// Gives presence seals to the robots that have one stream and need no entry of it. A robot
    /// whose seals cannot be read keeps none, and is then read in full.
    async fn read_presence(
        &self,
        scope: &Scope,
        streams: &BTreeMap<StreamKey, StreamViews<'_>>,
        replica_sets: &[ReplicaSet],
        plans: &mut [RobotPlan],
    ) {
        let mut stream_counts = vec![0; plans.len()];
        streams.values().for_each(|views| stream_counts[views.robot_index] += 1);
        let mut request = ReadPresence { scope: scope.clone(), streams: Vec::new() };
        let (mut robot_indexes, mut holders) = (Vec::new(), BTreeSet::new());
        for (stream, views) in streams.iter().filter(|(_, views)| stream_counts[views.robot_index] == 1) {
            if let Some(presence) = views.find_presence(replica_sets) {
                let robot = &plans[views.robot_index].robot;
                request.streams.push((*stream, robot.enrolled_at, Revocations::new(robot), presence.clone()));
                robot_indexes.push(views.robot_index);
                holders.extend(views.views.iter().map(|(node, _)| *node));
            }
        }
        let mut nodes: Vec<NodeId> = holders.into_iter().collect();
        self.sort_by_preference(&mut nodes);
        let call = |node| {
            let response = self.engine.mesh.call(node, &request, self.get_call_timeout(node));
            async move { response.await.ok()?.ok() }
        };
        let replies = collect_replies(&nodes, 1, METADATA_HEDGE_DELAY, call, |_| true).await;
        for (proof, robot_index) in replies.into_iter().flat_map(|(_, proofs)| proofs).zip(robot_indexes) {
            plans[robot_index].presence = proof;
        }
    }
}

fn group_by_stream(replies: &[(NodeId, Vec<Vec<StreamSurvey>>)]) -> BTreeMap<StreamKey, StreamViews<'_>> {
    let mut streams = BTreeMap::new();
    for (node, robots) in replies {
        for (robot_index, surveys) in robots.iter().enumerate() {
            for survey in surveys {
                let create = || StreamViews { robot_index, views: Vec::new(), is_same_branch: false };
                streams.entry(survey.stream).or_insert_with(create).views.push((*node, survey));
            }
        }
    }
    streams
}
