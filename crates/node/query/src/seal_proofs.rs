//! Gets the log proofs of presence seals, and replaces each seal with the one that ends its leaf.
//!
//! This work grows with the site and not with the result, so it runs beside the rest of an export.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::Robot;
use cbb_evidence::DecodedRobot;
use cbb_format::{RobotId, Seal, SequenceRange, StreamClass, StreamKey};
use cbb_merkle::{LogProofs, RangeLeaf};
use cbb_platform::WorkClass;
use cbb_protocol::{MeshLane, Rpc};
use cbb_transparency::RangeRequest;
use futures::future::{RemoteHandle, join_all};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::alignment::{ProofSource, group_leaves};
use crate::hedge::collect_replies;
use crate::loader::Loader;
use crate::messages::Need;
use crate::plan::RobotPlan;
use crate::session::Session;

/// How long seals are awaited from one replica before another is asked too.
const SEAL_HEDGE_DELAY: Duration = Duration::from_millis(100);
const ROBOTS_PER_JOB: usize = 256;

/// Asks for the seals at the given sequences.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSeals(pub(crate) Vec<(StreamKey, u64)>);

impl Rpc for ReadSeals {
    const METHOD: &'static str = "query.read_seals";
    const LANE: MeshLane = MeshLane::Query;
    type Response = Result<Vec<Option<Seal>>, String>;
}

/// The proofs of some robots' presence seals.
#[derive(Default)]
pub(crate) struct SealProofs {
    pub(crate) proofs: LogProofs,
    /// For each robot with a seal inside a leaf: its leaves, and the seals that end them.
    replacements: BTreeMap<RobotId, (Vec<RangeLeaf>, Vec<Seal>)>,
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
            ranges.extend(plan.presence.iter().flat_map(|proof| proof.iter_seals()).map(|Seal { body, .. }| {
                RangeRequest {
                    robot: plan.robot.id,
                    chain: body.chain,
                    sequences: SequenceRange::new(body.sequence, body.sequence),
                }
            }));
        }
        let (mut request, log) = (log.create_request(loader, ranges.clone(), timeout), log.clone());
        request.site = None;
        loader.session.spawn(async move |session| {
            if ranges.is_empty() {
                return Self::default();
            }
            let proofs = log.request_proofs(request).await;
            let mut leaves = group_leaves(&session, &proofs);
            let find_leaf_end = |range: &RangeRequest| {
                let sequence = range.sequences.first;
                let covering = leaves
                    .get(&range.robot)?
                    .iter()
                    .filter(|it| (it.first_sequence..=it.last_sequence).contains(&sequence));
                let end = covering.map(|leaf| leaf.last_sequence).min().filter(|&end| end > sequence)?;
                Some((session.state.robots.get(range.robot)?.clone(), end))
            };
            let requests = Vec::from_iter(ranges.iter().filter_map(find_leaf_end));
            let robots = BTreeSet::from_iter(requests.iter().map(|(robot, _)| robot.id));
            let mut seals = read_seals(&session, requests).await;
            let take = |id| (id, (leaves.remove(&id).unwrap_or_default(), seals.remove(&id).unwrap_or_default()));
            Self { proofs, replacements: robots.into_iter().map(take).collect() }
        })
    }

    /// Replaces the seals of the loaded robots, and returns the robots for which that failed.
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
            let replace =
                move |(id, mut robot, replacement): (RobotId, DecodedRobot, Option<(_, (Vec<_>, Vec<_>))>)| {
                    let is_aligned = replacement
                        .is_none_or(|(_, (leaves, seals))| robot.replace_presence_seals(&header, &leaves, &seals));
                    (id, robot, is_aligned)
                };
            let job = move || Vec::from_iter(batch.into_iter().map(replace));
            jobs.push(loader.session.engine.platform.run_blocking(WorkClass::Query, job));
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
        let (session, mut needs, mut chains) = (loader.session, Vec::new(), BTreeSet::new());
        for robot in robots.iter().filter_map(|id| session.state.robots.get(*id)) {
            loader.robots.get_mut(&robot.id).map(|it| it.discard_presence_seals(&loader.header)).transpose()?;
            Arc::make_mut(&mut loader.header).attested_holes.remove(&robot.name);
            chains.extend(robot.chains.iter().map(|chain| chain.id.0));
            needs.push((robot.clone(), Need::Window { accepts_seals: false }));
        }
        self.proofs.retain_leaves(|leaf| !chains.contains(&leaf.chain));
        loader.load_plans(session.plan_reads(&loader.scope, needs).await?).await
    }
}

/// Returns the seals that some replica has at the given sequences of the robots' first chains.
async fn read_seals(session: &Session, requests: Vec<(Arc<Robot>, u64)>) -> BTreeMap<RobotId, Vec<Seal>> {
    let requests = requests.into_iter().filter_map(|(robot, sequence)| {
        let stream = StreamKey { robot: robot.id, chain: robot.chains.first()?.id, class: StreamClass::Sealed };
        Some((robot, (stream, sequence)))
    });
    let reads = session.group_by_shard(requests).into_iter().map(|(shard, requests)| async move {
        let request = &ReadSeals(requests.into_iter().map(|(_, request)| request).collect());
        let mut nodes = Vec::from_iter(shard.list_nodes());
        session.engine.sort_by_preference(&mut nodes);
        let call = |node| async move {
            session.engine.mesh.call(node, request, session.engine.get_call_timeout(node)).await.ok()?.ok()
        };
        let has_all =
            |replies: &[(_, Vec<Option<Seal>>)]| replies.iter().any(|(_, seals)| seals.iter().all(Option::is_some));
        let replies = collect_replies(&nodes, 1, SEAL_HEDGE_DELAY, call, has_all).await;
        let answered = replies.into_iter().flat_map(|(_, seals)| seals.into_iter().zip(&request.0));
        let mut seals: BTreeMap<RobotId, Vec<Seal>> = BTreeMap::new();
        answered.for_each(|(seal, (stream, _))| seals.entry(stream.robot).or_default().extend(seal));
        seals
    });
    join_all(reads).await.into_iter().flatten().collect()
}
