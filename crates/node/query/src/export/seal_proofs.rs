//! Gets the log proofs of presence seals, and replaces each seal with the one that ends its leaf.
//!
//! This work grows with the site and not with the result, so it runs beside the rest of an export.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::Robot;
use cbb_evidence::{
    DecodedRobot, FirstLeafEnds, discard_presence_seals, has_late_seal, replace_presence_seals, shorten_presence_seals,
};
use cbb_format::{ChainId, RobotId, Seal, SequenceRange, StreamClass, StreamKey};
use cbb_merkle::{LogProofs, RangeLeaf, WitnessView, format_log_scope};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use cbb_transparency::RangeRequest;
use futures::future::{RemoteHandle, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::timeout_at;

use crate::QueryError;
use crate::evaluation::loader::Loader;
use crate::evaluation::session::QuerySession;
use crate::export::proof_source::{ProofSource, group_leaves};
use crate::lookup::messages::ReadRequest;
use crate::reading::plan::RobotPlan;
use crate::rpc::hedge::spawn_task;

/// How long seals are awaited from one replica before another is asked too.
const SEAL_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// By this long after a window, a connected robot has a logged seal from after that window.
const LOGGING_DELAY_NS: i64 = 5 * cbb_format::NANOSECONDS_PER_SECOND;
const ROBOTS_PER_JOB: usize = 256;

/// Asks for the seals at the given sequences.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSeals(pub(crate) Vec<(StreamKey, u64)>);

impl Rpc for ReadSeals {
    const METHOD: &'static str = "query.read_seals";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Vec<Option<Seal>>, String>;
}

/// The proofs of some robots' presence seals.
#[derive(Default)]
pub(crate) struct SealProofs {
    pub(crate) proofs: LogProofs,
    replacements: BTreeMap<RobotId, Replacement>,
    /// What the witnesses that read the leaves state about `proofs`.
    views: Arc<Vec<WitnessView>>,
}

/// The seals that can replace the presence seals of one robot.
struct Replacement {
    leaves: Vec<RangeLeaf>,
    /// The seals that end the leaves which have a presence seal inside.
    leaf_end_seals: Vec<Seal>,
    /// The result of [`read_prompt_seals`].
    prompt_seal: Option<Seal>,
}

impl SealProofs {
    /// Starts getting the proofs of the seals in `plans`. Dropping the result cancels that.
    pub(crate) fn start(
        loader: &Loader<'_>,
        plans: &[RobotPlan],
        log: &ProofSource,
        timeout: Duration,
    ) -> RemoteHandle<Self> {
        let mut ranges = Vec::new();
        for plan in plans {
            let seals = plan.presence.iter().flat_map(|proof| proof.iter_seals());
            ranges.extend(seals.map(|seal| create_range_request(plan.robot.id, seal)));
        }
        let (mut request, log) = (log.create_request(loader, ranges.clone(), timeout), log.clone());
        request.site = None;
        let (window_end, scope) = (loader.header.selection.to, format_log_scope(loader.header.fleet));
        let session = loader.session.clone();
        spawn_task(async move {
            if ranges.is_empty() {
                return Self::default();
            }
            // A seal that the trees do not supply in time is read from its segment.
            let logged_seals = timeout_at(
                log.get_deadline(Duration::ZERO),
                log.transparency.list_leaf_seals(&ranges, request.window_end_ns),
            );
            let (mut proofs, logged_seals) = futures::join!(log.request_proofs(request.clone()), logged_seals);
            let mut seals: BTreeMap<RobotId, Vec<Seal>> = BTreeMap::new();
            for (robot, seal) in logged_seals.into_iter().flatten().flatten() {
                seals.entry(robot).or_default().push(seal);
            }
            let mut prompt_seals = BTreeMap::new();
            if !session.state.transparency.settings.witnesses.is_empty() {
                let read = read_prompt_seals(&session, &log, &proofs, window_end);
                prompt_seals = timeout_at(log.get_deadline(Duration::ZERO), read).await.unwrap_or_default();
                request.ranges = prompt_seals.iter().map(|(&robot, seal)| create_range_request(robot, seal)).collect();
                if !request.ranges.is_empty() {
                    proofs.merge(log.request_proofs(request).await);
                }
            }
            let (mut leaves, first_leaf_ends) = (group_leaves(&session, &proofs), FirstLeafEnds::new(&proofs));
            leaves.values_mut().for_each(|leaves| *leaves = first_leaf_ends.extend_leaves(leaves));
            let find_leaf_end = |range: &RangeRequest| {
                let sequence = range.sequences.first;
                let covering = leaves
                    .get(&range.robot)?
                    .iter()
                    .filter(|leaf| (leaf.first_sequence..=leaf.last_sequence).contains(&sequence));
                let end = covering.map(|leaf| leaf.last_sequence).min().filter(|&end| end > sequence)?;
                Some((range.robot, end))
            };
            let mut requests = Vec::from_iter(ranges.iter().filter_map(find_leaf_end));
            let robots = BTreeSet::from_iter(leaves.keys().chain(prompt_seals.keys()).copied());
            requests
                .retain(|(robot, end)| !seals.get(robot).into_iter().flatten().any(|seal| seal.body.sequence == *end));
            let requests =
                requests.into_iter().filter_map(|(id, end)| Some((session.state.robots.get(id)?.clone(), end)));
            for (robot, stored_seals) in read_seals(&session, requests.collect()).await {
                seals.entry(robot).or_default().extend(stored_seals);
            }
            let take = |id| {
                let (leaves, leaf_end_seals) =
                    (leaves.remove(&id).unwrap_or_default(), seals.remove(&id).unwrap_or_default());
                (id, Replacement { leaves, leaf_end_seals, prompt_seal: prompt_seals.remove(&id) })
            };
            let (replacements, policy) =
                (robots.into_iter().map(take).collect(), session.state.transparency.settings.build_policy());
            // The export's final check reports an invalid statement.
            let finish = move || Self {
                views: proofs.verify_statements(&policy, &scope).unwrap_or_default().into(),
                proofs,
                replacements,
            };
            session.platform.run_blocking(WorkClass::Query, finish).await
        })
    }

    /// Replaces the seals of the loaded robots, and returns the robots for which that failed, or whose seals were witnessed too late.
    pub(crate) async fn replace_seals(&mut self, loader: &mut Loader<'_>) -> Vec<RobotId> {
        let mut replacements = std::mem::take(&mut self.replacements).into_iter().peekable();
        if replacements.peek().is_none() {
            return Vec::new();
        }
        let robots = std::mem::take(&mut loader.robots).into_iter();
        let mut robots =
            robots.map(|(id, robot)| (id, robot, replacements.next_if(|(other, _)| *other == id))).peekable();
        let mut jobs = Vec::new();
        while robots.peek().is_some() {
            let (batch, header) = (Vec::from_iter(robots.by_ref().take(ROBOTS_PER_JOB)), loader.header.clone());
            let views = self.views.clone();
            let replace = move |(id, mut robot, replacement): (RobotId, DecodedRobot, Option<(_, Replacement)>)| {
                let is_aligned = replacement.is_none_or(|(_, Replacement { leaves, leaf_end_seals, prompt_seal })| {
                    prompt_seal.into_iter().for_each(|seal| shorten_presence_seals(&mut robot, &header, seal));
                    replace_presence_seals(&mut robot, &header, &leaves, &leaf_end_seals)
                        && !has_late_seal(&robot, &header, &views)
                });
                (id, robot, is_aligned)
            };
            let job = move || Vec::from_iter(batch.into_iter().map(replace));
            jobs.push(loader.session.platform.run_blocking(WorkClass::Query, job));
        }
        let batches = join_all(jobs).await;
        let unaligned = batches.iter().flatten().filter(|(.., is_aligned)| !is_aligned).map(|(id, ..)| *id).collect();
        loader.robots = batches.into_iter().flatten().map(|(id, robot, _)| (id, robot)).collect();
        unaligned
    }

    /// Loads the entries of `robots` in place of their seals, and drops the proofs of those.
    pub(crate) async fn replace_with_entries(
        &mut self,
        loader: &mut Loader<'_>,
        robots: &[RobotId],
    ) -> Result<(), QueryError> {
        let (session, mut read_requests, mut chains) = (loader.session, Vec::new(), BTreeSet::new());
        for robot in robots.iter().filter_map(|id| session.state.robots.get(*id)) {
            loader.robots.get_mut(&robot.id).map(|robot| discard_presence_seals(robot, &loader.header)).transpose()?;
            chains.extend(robot.chains.iter().map(|chain| chain.id.0));
            read_requests.push((robot.clone(), ReadRequest::Window { accepts_seals: false }));
        }
        self.proofs.retain_leaves(|leaf| !chains.contains(&leaf.chain));
        loader.load_plans(session.planner.plan_reads(&loader.scope, read_requests).await?).await
    }
}

fn create_range_request(robot: RobotId, Seal { body, .. }: &Seal) -> RangeRequest {
    RangeRequest { robot, chain: body.chain, sequences: SequenceRange::new(body.sequence, body.sequence) }
}

/// Returns a seal from just after `window_end` for each robot that has a much later leaf in `proofs`. The index
/// has only the last seal of an archived block, and the witnesses may have seen that minutes after the window.
async fn read_prompt_seals(
    session: &QuerySession,
    log: &ProofSource,
    proofs: &LogProofs,
    window_end: i64,
) -> BTreeMap<RobotId, Seal> {
    let late_leaves =
        proofs.iter_leaves().filter(|leaf| leaf.first_received_ns > window_end.saturating_add(2 * LOGGING_DELAY_NS));
    let chains = BTreeSet::from_iter(late_leaves.map(|leaf| ChainId(leaf.chain)));
    let robots =
        chains.into_iter().filter_map(|chain| Some((session.state.robots.get_by_chain(&chain)?.clone(), chain)));
    let searches = session.shards.group_by_shard(robots).into_iter().map(|(shard, robots)| async move {
        let heads = log.transparency.list_logged_heads(shard.id, window_end.saturating_add(LOGGING_DELAY_NS)).await;
        // The later seal is still a valid proof.
        let heads = heads.inspect_err(|error| tracing::warn!(%error, "cannot read a shard tree")).unwrap_or_default();
        Vec::from_iter(robots.into_iter().filter_map(|(robot, chain)| Some((robot, *heads.get(&chain)?))))
    });
    let seals = read_seals(session, join_all(Vec::from_iter(searches)).await.concat()).await;
    seals.into_iter().filter_map(|(robot, mut seals)| Some((robot, seals.pop()?))).collect()
}

/// Returns the seals that some replica has at the given sequences of the robots' first chains.
async fn read_seals(session: &QuerySession, requests: Vec<(Arc<Robot>, u64)>) -> BTreeMap<RobotId, Vec<Seal>> {
    let requests = requests.into_iter().filter_map(|(robot, sequence)| {
        let stream = StreamKey { robot: robot.id, chain: robot.chains.first()?.id, class: StreamClass::Sealed };
        Some((robot, (stream, sequence)))
    });
    let reads = session.shards.group_by_shard(requests).into_iter().map(|(shard, requests)| async move {
        let request = &ReadSeals(requests.into_iter().map(|(_, request)| request).collect());
        let mut nodes = Vec::from_iter(shard.list_nodes());
        session.shards.cluster.sort_by_preference(&mut nodes);
        let call = |node| async move { session.shards.cluster.call_replica(node, request).await.ok()?.0.ok() };
        let has_all =
            |replies: &[(_, Vec<Option<Seal>>)]| replies.iter().any(|(_, seals)| seals.iter().all(Option::is_some));
        let replies = session
            .shards
            .cluster
            .mesh
            .get_late_nodes()
            .collect_replies(&nodes, 1, SEAL_HEDGE_DELAY, call, has_all)
            .await;
        let answered = replies.into_iter().flat_map(|(_, seals)| seals.into_iter().zip(&request.0));
        let mut seals: BTreeMap<RobotId, Vec<Seal>> = BTreeMap::new();
        answered.for_each(|(seal, (stream, _))| seals.entry(stream.robot).or_default().extend(seal));
        seals
    });
    join_all(reads).await.into_iter().flatten().collect()
}
