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
use crate::lookup::lost_ranges::iter_lost_ranges;
use crate::lookup::messages::{ContainsEntries, IndexLookup, ReadRecords, ReadRequest, RobotLookup, RobotReadRequest};
use crate::lookup::presence_proof::PresenceProof;
use crate::lookup::revoked_keys::Revocations;
use crate::lookup::scope::LookupScope;
use crate::reading::fetch::Fetcher;
use crate::reading::plan::{RobotPlan, skip_records};
use crate::reading::recovery::Recovery;
use crate::reading::views::{StreamViews, group_by_stream};
use crate::rpc::hedge::spawn_task;
use crate::rpc::reconcile::ReplicaRange;
use crate::rpc::shard_client::{QuorumReplies, ShardClient, list_replica_sets};
use crate::rpc::shard_request::ShardResponse;

/// The timeout of the index lookup of a third replica. Past it, the query saves what only one replica was seen to hold.
const SPARE_LOOKUP_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for a replica that has just been late.
const LATE_SPARE_LOOKUP_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_REPAIRS: usize = 32;

type Streams = BTreeMap<StreamKey, StreamViews>;

fn create_lookup(
    state: &ControlState,
    scope: &LookupScope,
    read_requests: &[(Arc<Robot>, ReadRequest)],
) -> IndexLookup {
    let describe = |(robot, read_request): &(Arc<Robot>, ReadRequest)| {
        let mut moves = robot.site_history.iter().skip(1).map(|site_interval| site_interval.since);
        let record = (robot.chains.len() > 1).then(|| RobotRecord::from_registry(state, robot));
        let starts = record.iter().flat_map(RobotRecord::iter_enrolment_bounds);
        RobotReadRequest {
            robot: robot.id,
            enrolled_at: robot.enrolled_at,
            left_at: moves.clone().find(|&time| time >= scope.window.to).unwrap_or(i64::MAX),
            // An enrolment registers the first chain.
            needs_genesis: robot.chains.len() > 2,
            later_chains: starts.filter(|&(_, start)| start > scope.window.add_max_delay().to).collect(),
            window_chain: (robot.chains.len() > 1).then(|| {
                let chain = robot.chains.iter().rfind(|chain| chain.registered_at <= scope.window.from);
                chain.unwrap_or(&robot.chains[0]).id
            }),
            moved_at: moves.rfind(|&time| time <= scope.window.from).unwrap_or(i64::MIN),
            read_request: read_request.clone(),
            revocations: Revocations::new(robot),
            lookup_node: None,
            lost_ranges: iter_lost_ranges(state, robot.id).collect(),
        }
    };
    let needs_maps = read_requests.iter().any(|(_, read_request)| matches!(read_request, ReadRequest::Window { .. }));
    let maps = if needs_maps { scope.maps.clone() } else { Vec::new() };
    IndexLookup { scope: LookupScope { maps, ..scope.clone() }, robots: read_requests.iter().map(describe).collect() }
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
    /// Returns a plan for each robot of `read_requests`. It leaves out the parts of the window that a robot
    /// spent outside the caller's sites, because a bundle holds the header of every entry that is read.
    pub(crate) async fn plan_reads(
        &self,
        scope: &LookupScope,
        mut read_requests: Vec<(Arc<Robot>, ReadRequest)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let get_record = |robot: &Robot| RobotRecord::from_placements(&self.shards.state, robot);
        let window = Interval::new(scope.window.from, scope.window.to);
        let moved = Vec::from_iter(read_requests.extract_if(.., |(robot, read_request)| {
            robot.site_history.len() > 1
                && !matches!(read_request, ReadRequest::Requests(_))
                && !self.sites.covers(&get_record(robot), window)
        }));
        let plan_moved = |(robot, mut read_request): (Arc<Robot>, ReadRequest)| async move {
            if let ReadRequest::Window { accepts_seals } = &mut read_request {
                *accepts_seals = false;
            }
            let mut plan =
                RobotPlan { has_window: true, is_window_stored: true, ..RobotPlan::new(robot.clone(), true) };
            for window in self.sites.list_windows(&get_record(&robot), scope.window) {
                let read_requests = vec![(robot.clone(), read_request.clone())];
                for part in self.plan_shards(&LookupScope { window, ..scope.clone() }, read_requests).await? {
                    plan.extend(part);
                }
            }
            Ok(plan)
        };
        let moved = try_join_all(Vec::from_iter(moved.into_iter().map(plan_moved)));
        let (mut plans, moved_plans) = futures::try_join!(self.plan_shards(scope, read_requests), moved)?;
        let attached_bytes: usize = plans.iter().flat_map(|plan| &plan.records).map(StoredRecord::get_length).sum();
        self.fetcher.stats.read_bytes.fetch_add(attached_bytes as u64, Ordering::Relaxed);
        skip_records(&self.shards.state, &mut plans);
        plans.extend(moved_plans);
        Ok(plans)
    }

    async fn plan_shards(
        &self,
        scope: &LookupScope,
        read_requests: Vec<(Arc<Robot>, ReadRequest)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let start_shard = |(shard, read_requests): (&Shard, _)| {
            let (scope, shard) = (scope.clone(), shard.clone());
            let planner = self.clone();
            spawn_task(async move { planner.plan_shard(&scope, &shard, read_requests).await })
        };
        let plans =
            try_join_all(Vec::from_iter(self.shards.group_by_shard(read_requests).into_iter().map(start_shard)))
                .await?;
        Ok(plans.into_iter().flatten().collect())
    }

    /// Plans `read_requests`, in one round trip unless replicas lag or differ.
    async fn plan_shard(
        &self,
        scope: &LookupScope,
        shard: &Shard,
        mut read_requests: Vec<(Arc<Robot>, ReadRequest)>,
    ) -> Result<Vec<RobotPlan>, QueryError> {
        let (mut plans, replica_sets) = (Vec::with_capacity(read_requests.len()), list_replica_sets(shard));
        let mut is_divided = shard.previous.is_empty();
        while !read_requests.is_empty() {
            let (mut streams, stored_flags, is_quorum) =
                self.look_up_shard(scope, shard, &read_requests, is_divided).await?;
            let mut robots = Vec::from_iter(read_requests.iter().map(|_| Vec::new()));
            streams.iter_mut().for_each(|(stream, views)| robots[views.robot_index].push((*stream, views)));
            let proofs = self.take_proofs(&mut robots, &replica_sets, is_quorum).await;
            for ((((robot, read_request), streams), presence), is_stored) in
                std::mem::take(&mut read_requests).into_iter().zip(robots).zip(proofs).zip(stored_flags)
            {
                let has_entries = |views: &StreamViews| views.iter_searches().any(|search| !search.is_absence);
                let is_registered = |seal: &cbb_format::Seal| robot.get_key(seal.key_id).is_some();
                let recovery = Recovery::find(&self.shards.state, robot.id, &streams);
                let holes = match &streams[..] {
                    [(stream, views)] if is_quorum && matches!(read_request, ReadRequest::Window { .. }) => {
                        Some((stream.chain, views.list_holes())).filter(|(_, holes)| !holes.is_empty())
                    }
                    _ => None,
                };
                if presence.as_ref().is_some_and(|proof| !proof.iter_seals().all(is_registered)) {
                    read_requests.push((robot, ReadRequest::Window { accepts_seals: false }));
                } else if presence.is_some() {
                    let mut plan = RobotPlan { presence, holes, ..RobotPlan::new(robot, is_quorum) };
                    plan.omissions.recovery = recovery;
                    plans.push(plan);
                } else if !streams.iter().all(|(_, views)| views.is_searched()) {
                    read_requests.push((robot, read_request));
                } else if !streams.iter().all(|(_, views)| has_entries(views)) {
                    read_requests.push((robot, ReadRequest::Window { accepts_seals: false }));
                } else {
                    let mut plan = RobotPlan::from_views(robot, is_quorum, &streams, &replica_sets);
                    (plan.omissions.recovery, plan.has_window) =
                        (recovery, !matches!(read_request, ReadRequest::Requests(_)));
                    plan.holes = holes;
                    plan.is_window_stored = is_stored && !streams.iter().any(|(_, views)| views.has_omitted_entry());
                    // An import adds nothing to an unbroken run of a robot's only chain, except a fork.
                    if matches!(read_request, ReadRequest::Window { .. })
                        && self.shards.state.imports.has_robot(&plan.robot)
                    {
                        plan.is_available &= plan.spans_window && plan.robot.chains.len() == 1;
                    }
                    plans.push(plan);
                }
            }
            is_divided = false;
            if !read_requests.is_empty() {
                tracing::debug!(shard = %shard.id, robot_count = read_requests.len(), "repeating an index lookup");
            }
        }
        Ok(plans)
    }

    /// Returns the replicas' views of the streams of `read_requests`, for each request whether a replica has stated
    /// [`RobotLookup::is_window_stored`], and whether a quorum answered. With
    /// `is_divided`, each of two replicas searches half of the windows, and the other confirms by its ranges.
    async fn look_up_shard(
        &self,
        scope: &LookupScope,
        shard: &Shard,
        read_requests: &[(Arc<Robot>, ReadRequest)],
        is_divided: bool,
    ) -> Result<(Streams, Vec<bool>, bool), QueryError> {
        let (mut lookup, mut nodes) = (create_lookup(&self.shards.state, scope, read_requests), shard.replicas);
        self.shards.cluster.sort_by_preference(&mut nodes);
        let divided = lookup.robots.iter_mut().filter(|robot| {
            is_divided && matches!(robot.read_request, ReadRequest::Window { .. } | ReadRequest::Requests(_))
        });
        divided.zip(nodes[..QUORUM_SIZE].iter().cycle()).for_each(|(robot, &node)| robot.lookup_node = Some(node));

        // What only one replica of the quorum holds is usually on the third too, and then needs no saving.
        let relevant =
            read_requests.iter().filter(|(_, read_request)| !matches!(read_request, ReadRequest::UnselectedRobot));
        let ranges = create_lookup(
            &self.shards.state,
            scope,
            &Vec::from_iter(relevant.map(|(robot, _)| (robot.clone(), ReadRequest::Ranges))),
        );
        let (spare_node, request) = (nodes[QUORUM_SIZE], self.shards.address_shard(shard, ranges));
        let spare_reply = (self.shards.cluster.control.is_node_live(spare_node) && !request.read.robots.is_empty())
            .then(|| {
                let cluster = self.shards.cluster.clone();
                let is_late = cluster.mesh.get_late_nodes().contains(spare_node);
                let timeout = if is_late { LATE_SPARE_LOOKUP_TIMEOUT } else { SPARE_LOOKUP_TIMEOUT };
                // The call outlasts a lookup that does not need it, because it shows whether to avoid the node afterwards.
                tokio::spawn(async move {
                    let reply = cluster.mesh.call(spare_node, &request, timeout).await;
                    match &reply {
                        Ok(response) => cluster.record_slowness(spare_node, response),
                        Err(_) if !is_late => cluster.mesh.get_late_nodes().insert(spare_node),
                        Err(_) => {}
                    }
                    reply
                })
            });

        let QuorumReplies { replies, is_quorum, complete_since } = self.shards.read_quorum(shard, lookup).await?;
        let spare_reply = spare_reply.filter(|_| replies.iter().all(|(node, _)| *node != spare_node));
        let is_stored = |index| {
            replies
                .iter()
                .any(|(_, robots)| robots.get(index).is_some_and(|robot: &RobotLookup| robot.is_window_stored))
        };
        let stored_flags = Vec::from_iter((0..read_requests.len()).map(is_stored));
        let (mut streams, mut are_all_current) = (group_by_stream(replies), false);
        if let Some(reply) = spare_reply.filter(|_| streams.values().any(StreamViews::has_needed_difference))
            && let Ok(Ok(ShardResponse::Answered { reply, is_up_to_date, .. })) = reply.await
        {
            are_all_current = is_quorum && is_up_to_date && shard.previous.is_empty();
            for lookup in reply.into_iter().flat_map(|robot| robot.streams) {
                let views = streams.get_mut(&lookup.stream).filter(|views| views.has_needed_difference());
                views.into_iter().zip([lookup]).for_each(|(views, lookup)| views.add_spare_view(spare_node, lookup));
            }
        }
        self.remove_foreign_streams(&mut streams).await;
        let is_complete_since_window = complete_since.is_some_and(|time| time <= scope.window.from);
        streams.values_mut().for_each(|views| views.is_complete_since_window = is_complete_since_window);
        self.compare_branches(&mut streams).await;
        streams.values_mut().for_each(StreamViews::discard_superseded_searches);
        if are_all_current {
            let now = self.shards.cluster.platform.clock.get_wall_time();
            streams.values_mut().for_each(|views| views.omit_entries_in_flight(now));
        }
        Ok((streams, stored_flags, is_quorum))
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
        let sequences = SequenceSet::from_iter([SequenceRange::new(last, last)]);
        let request = ReadRecords { stream, sequences, user: self.shards.user };
        let Some(ReplicaRange { mut replica_nodes, .. }) = views.split(&request.sequences, &[]).pop() else {
            return false;
        };
        let parse = |_, bytes| async move { StoredRecord::parse_all(&bytes).map_err(|error| error.to_string()) };
        let records = self.fetcher.replica_client.call(&mut replica_nodes, &request, parse).await.unwrap_or_default();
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
            let (shards, request) = (self.shards.clone(), ContainsEntries(entries));
            let (sender, mut unconfirmed_streams) = tokio::sync::oneshot::channel();
            let check = async move {
                // Without an answer, both replicas would be read and everything would be saved again. So this call
                // waits for a busy replica.
                let answers = shards.call_any_node(&[node], &request).await.unwrap_or_default();
                let entries = request.0.into_iter().enumerate();
                let unconfirmed = entries.filter(|(index, _)| answers.get(*index) != Some(&true));
                let streams = Vec::from_iter(unconfirmed.map(|(_, (stream, ..))| stream));
                let is_confirmed = streams.is_empty();
                // Nobody receives the streams of a deferred check.
                let _ = sender.send(streams);
                is_confirmed
            };
            self.fetcher.checks.run_or_defer(check).await;
            unconfirmed_streams.try_recv().unwrap_or_default()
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
                    let fetcher = self.fetcher.clone();
                    let save = async move { fetcher.save_replica_ranges(stream, &unsaved).await };
                    repairs.push(async move { self.fetcher.checks.run_or_defer(save).await.then_some((index, proof)) });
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
