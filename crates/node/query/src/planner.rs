//! Turns the replicas' index lookups of each shard into read plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::{ControlState, QUORUM_SIZE, ReplicaSet, Robot, Shard};
use cbb_evidence::{Interval, RobotRecord, SiteScope};
use cbb_format::{NodeId, SequenceRange, SequenceSet, StoredRecord, StreamKey};
use cbb_replica::is_recorder_record;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};

use crate::QueryError;
use crate::fetch::Fetcher;
use crate::hedge::spawn_task;
use crate::lost_ranges::{Recovery, iter_lost_ranges};
use crate::messages::{ContainsEntries, IndexLookup, Need, ReadRecords, RobotNeed, Scope, ShardResponse};
use crate::plan::{RobotPlan, skip_records};
use crate::presence_proof::PresenceProof;
use crate::reconcile::Portion;
use crate::revocation::Revocations;
use crate::shard_client::{QuorumReplies, ShardClient, list_replica_sets};
use crate::views::{StreamViews, group_by_stream};

/// The timeout of the index lookup of a third replica. Past it, the query saves what only one replica was seen to hold.
const SPARE_LOOKUP_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for a replica that has just been late.
const LATE_SPARE_LOOKUP_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_REPAIRS: usize = 32;

type Streams = BTreeMap<StreamKey, StreamViews>;

fn create_lookup(state: &ControlState, scope: &Scope, needs: &[(Arc<Robot>, Need)]) -> IndexLookup {
    let describe = |(robot, need): &(Arc<Robot>, Need)| {
        let mut moves = robot.site_history.iter().skip(1).map(|site_interval| site_interval.since);
        let record = (robot.chains.len() > 1).then(|| RobotRecord::from_registry(state, robot));
        let starts = record.iter().flat_map(RobotRecord::iter_enrolment_bounds);
        RobotNeed {
            robot: robot.id,
            enrolled_at: robot.enrolled_at,
            left_at: moves.clone().find(|&time| time >= scope.window.to).unwrap_or(i64::MAX),
            // An enrolment registers the first chain.
            needs_genesis: robot.chains.len() > 2,
            later_chains: starts.filter(|&(_, start)| start > scope.window.add_max_delay().to).collect(),
            moved_at: moves.rfind(|&time| time <= scope.window.from).unwrap_or(i64::MIN),
            need: need.clone(),
            revocations: Revocations::new(robot),
            lookup_node: None,
            lost_ranges: iter_lost_ranges(state, robot.id).collect(),
        }
    };
    let needs_maps = needs.iter().any(|(_, need)| matches!(need, Need::Window { .. }));
    let maps = if needs_maps { scope.maps.clone() } else { Vec::new() };
    IndexLookup { scope: Scope { maps, ..scope.clone() }, robots: needs.iter().map(describe).collect() }
}

/// Makes the read plans of one attempt at a query.
#[derive(Clone)]
pub(crate) struct Planner {
    pub(crate) shards: ShardClient,
    /// Saves the entries that a proof of presence stands for.
    pub(crate) fetcher: Arc<Fetcher>,
    /// The sites that the caller may read.
    pub(crate) sites: Arc<SiteScope>,
}

impl Planner {
    /// Returns a plan for each robot of `needs`. It leaves out the parts of the window that a robot
    /// spent outside the caller's sites, because a bundle holds the header of every entry that is read.
    pub(crate) async fn plan_reads(
        &self,
        scope: &Scope,
        mut needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let get_record = |robot: &Robot| RobotRecord::from_placements(&self.shards.state, robot);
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
        let attached_bytes: usize = plans.iter().flat_map(|plan| &plan.records).map(StoredRecord::get_length).sum();
        self.fetcher.stats.read_bytes.fetch_add(attached_bytes as u64, Ordering::Relaxed);
        skip_records(&self.shards.state, &mut plans);
        plans.extend(moved_plans);
        Ok(plans)
    }

    async fn plan_shards(&self, scope: &Scope, needs: Vec<(Arc<Robot>, Need)>) -> Result<Vec<RobotPlan>, QueryError> {
        let start_shard = |(shard, needs): (&Shard, _)| {
            let (scope, shard) = (scope.clone(), shard.clone());
            let planner = self.clone();
            spawn_task(async move { planner.plan_shard(&scope, &shard, needs).await })
        };
        let plans =
            try_join_all(Vec::from_iter(self.shards.group_by_shard(needs).into_iter().map(start_shard))).await?;
        Ok(plans.into_iter().flatten().collect())
    }

    /// Plans `needs`, in one round trip unless replicas lag or differ.
    async fn plan_shard(
        &self,
        scope: &Scope,
        shard: &Shard,
        mut needs: Vec<(Arc<Robot>, Need)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let (mut plans, replica_sets) = (Vec::with_capacity(needs.len()), list_replica_sets(shard));
        let mut is_divided = shard.previous.is_empty();
        while !needs.is_empty() {
            let (mut streams, is_quorum) = self.look_up_shard(scope, shard, &needs, is_divided).await?;
            let mut robots = Vec::from_iter(needs.iter().map(|_| Vec::new()));
            streams.iter_mut().for_each(|(stream, views)| robots[views.robot_index].push((*stream, views)));
            let proofs = self.take_proofs(&mut robots, &replica_sets, is_quorum).await;
            for (((robot, need), streams), presence) in std::mem::take(&mut needs).into_iter().zip(robots).zip(proofs) {
                let has_entries = |views: &StreamViews| views.iter_searches().any(|search| !search.is_absence);
                let is_registered = |seal: &cbb_format::Seal| robot.get_key(seal.key_id).is_some();
                let recovery = Recovery::find(&self.shards.state, robot.id, &streams);
                if presence.as_ref().is_some_and(|proof| !proof.iter_seals().all(is_registered)) {
                    needs.push((robot, Need::Window { accepts_seals: false }));
                } else if presence.is_some() {
                    let mut plan = RobotPlan { presence, ..RobotPlan::new(robot, is_quorum) };
                    plan.omissions.recovery = recovery;
                    plans.push(plan);
                } else if !streams.iter().all(|(_, views)| views.is_searched()) {
                    needs.push((robot, need));
                } else if !streams.iter().all(|(_, views)| has_entries(views)) {
                    needs.push((robot, Need::Window { accepts_seals: false }));
                } else {
                    let mut plan = RobotPlan::from_views(robot, is_quorum, &streams, &replica_sets);
                    plan.omissions.recovery = recovery;
                    // An import adds nothing to an unbroken run of a robot's only chain, except a fork.
                    if matches!(need, Need::Window { .. }) && self.shards.state.imports.has_robot(&plan.robot) {
                        plan.is_available &= plan.spans_window && plan.robot.chains.len() == 1;
                    }
                    plans.push(plan);
                }
            }
            is_divided = false;
            if !needs.is_empty() {
                tracing::debug!(shard = %shard.id, robot_count = needs.len(), "repeating an index lookup");
            }
        }
        Ok(plans)
    }

    /// Returns the replicas' views of the streams of `needs`, and whether a quorum answered. With
    /// `is_divided`, each of two replicas searches half of the windows, and the other confirms by its ranges.
    async fn look_up_shard(
        &self,
        scope: &Scope,
        shard: &Shard,
        needs: &[(Arc<Robot>, Need)],
        is_divided: bool,
    ) -> Result<(Streams, bool), QueryError> {
        let (mut lookup, mut nodes) = (create_lookup(&self.shards.state, scope, needs), shard.replicas);
        self.shards.cluster.sort_by_preference(&mut nodes);
        let divided = lookup
            .robots
            .iter_mut()
            .filter(|it| is_divided && matches!(it.need, Need::Window { .. } | Need::Entries(_)));
        divided.zip(nodes[..QUORUM_SIZE].iter().cycle()).for_each(|(robot, &node)| robot.lookup_node = Some(node));

        // What only one replica of the quorum holds is usually on the third too, and then needs no saving.
        let relevant = needs.iter().filter(|(_, need)| !matches!(need, Need::Bystander));
        let ranges = create_lookup(
            &self.shards.state,
            scope,
            &Vec::from_iter(relevant.map(|(robot, _)| (robot.clone(), Need::Ranges))),
        );
        let (spare_node, request) = (nodes[QUORUM_SIZE], self.shards.address_shard(shard, ranges));
        let spare_reply = (self.shards.cluster.control.is_node_live(spare_node) && !request.read.robots.is_empty())
            .then(|| {
                let mesh = self.shards.cluster.mesh.clone();
                let is_late = mesh.get_late_nodes().contains(spare_node);
                let timeout = if is_late { LATE_SPARE_LOOKUP_TIMEOUT } else { SPARE_LOOKUP_TIMEOUT };
                spawn_task(async move {
                    let reply = mesh.call(spare_node, &request, timeout).await;
                    if reply.is_err() && !is_late {
                        mesh.get_late_nodes().insert(spare_node);
                    }
                    reply
                })
            });

        let QuorumReplies { replies, is_quorum, complete_since } = self.shards.read_quorum(shard, lookup).await?;
        let spare_reply = spare_reply.filter(|_| replies.iter().all(|(node, _)| *node != spare_node));
        let (mut streams, mut are_all_current) = (group_by_stream(replies), false);
        if let Some(reply) = spare_reply.filter(|_| streams.values().any(StreamViews::has_needed_difference))
            && let Ok(ShardResponse::Answered { reply, is_up_to_date, .. }) = reply.await
        {
            are_all_current = is_quorum && is_up_to_date && shard.previous.is_empty();
            for lookup in reply.into_iter().flatten() {
                let views = streams.get_mut(&lookup.stream).filter(|views| views.has_needed_difference());
                views.into_iter().zip([lookup]).for_each(|(views, lookup)| views.add_spare_view(spare_node, lookup));
            }
        }
        self.remove_foreign_streams(&mut streams).await;
        let is_complete_since_window = complete_since.is_some_and(|time| time <= scope.window.from);
        streams.values_mut().for_each(|views| views.is_complete_since_window = is_complete_since_window);
        self.compare_branches(&mut streams).await;
        if are_all_current {
            let now = self.shards.cluster.platform.clock.get_wall_time();
            streams.values_mut().for_each(|views| views.omit_entries_in_flight(now));
        }
        Ok((streams, is_quorum))
    }

    /// Removes the streams that are stored under the id of a robot and are not that robot's. Another history of the
    /// cluster can have given the id to another robot, or to a shard's recorder robot, whose chains are never registered.
    async fn remove_foreign_streams(&self, streams: &mut Streams) {
        let robots = &self.shards.state.robots;
        streams.retain(|stream, _| !robots.is_misfiled(stream));
        let unregistered = streams.iter().filter(|(stream, _)| robots.get_by_chain(&stream.chain).is_none());
        let checks = unregistered
            .map(|(&stream, views)| async move { self.is_recorder_stream(stream, views).await.then_some(stream) });
        for stream in join_all(Vec::from_iter(checks)).await.into_iter().flatten() {
            streams.remove(&stream);
        }
    }

    /// Returns whether a replica shows that a node wrote `stream`.
    async fn is_recorder_stream(&self, stream: StreamKey, views: &StreamViews) -> bool {
        let Some(last) = views.get_end_sequence().checked_sub(1) else { return false };
        let request = ReadRecords { stream, sequences: SequenceSet::from_iter([SequenceRange::new(last, last)]) };
        let Some(Portion { mut holders, .. }) = views.split(&request.sequences, &[]).pop() else { return false };
        let parse = |_, bytes| async move { StoredRecord::parse_all(&bytes).map_err(|error| error.to_string()) };
        let records = self.fetcher.holders.call(&mut holders, &request, parse).await.unwrap_or_default();
        records.first().is_some_and(|record| is_recorder_record(record.get_summary()))
    }

    /// Sets `is_same_branch` of the streams on which all replicas agree.
    async fn compare_branches(&self, streams: &mut Streams) {
        let mut requests: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for (stream, views) in streams.iter_mut() {
            for check in views.compare_branches() {
                requests.entry(check.node).or_default().push((*stream, check.sequence, check.hash));
            }
        }
        let calls = requests.into_iter().map(|(node, entries)| async move {
            tracing::debug!(%node, entry_count = entries.len(), "comparing branches in a further call");
            let request = ContainsEntries(entries);
            // Without an answer, both replicas are read and everything is saved again, so a busy one is awaited.
            let answers = self.shards.call_any_node(&[node], &request).await.unwrap_or_default();
            let entries = request.0.into_iter().enumerate();
            let unconfirmed = entries.filter(|(index, _)| answers.get(*index) != Some(&true));
            unconfirmed.map(|(_, (stream, ..))| stream).collect::<Vec<_>>()
        });
        for stream in join_all(calls).await.into_iter().flatten() {
            streams.entry(stream).and_modify(|views| views.is_same_branch = false);
        }
    }

    /// Returns the proof of each of `robots` that has one stream and needs no entry of it. It
    /// first saves the entries that the proof stands for, and returns none if that fails.
    async fn take_proofs(
        &self,
        robots: &mut [Vec<(StreamKey, &mut StreamViews)>],
        replica_sets: &[ReplicaSet],
        is_quorum: bool,
    ) -> Vec<Option<Box<PresenceProof>>> {
        let (mut proofs, mut repairs) = (Vec::from_iter(robots.iter().map(|_| None)), Vec::new());
        for (index, streams) in robots.iter_mut().enumerate() {
            if let [(stream, views)] = &mut streams[..]
                && views.is_searched()
                && let Some((proof, unsaved)) = views.take_presence(replica_sets)
            {
                let stream = *stream;
                if unsaved.is_empty() {
                    proofs[index] = Some(proof);
                } else if is_quorum {
                    repairs.push(async move {
                        self.fetcher.save_portions(stream, &unsaved).await.then_some((index, proof))
                    });
                }
            }
        }
        let mut repairs = futures::stream::iter(repairs).buffered(MAX_CONCURRENT_REPAIRS);
        while let Some(Some((index, proof))) = repairs.next().await {
            proofs[index] = Some(proof);
        }
        proofs
    }
}
