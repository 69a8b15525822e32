//! Leaves the inside of each robot's window on the replicas, which stream it to the client.
//!
//! This node decodes only the entries around the [`StreamedEntries`]. If those turn out not to confirm them,
//! as after a fork, it decodes the robot's other entries too.

use std::collections::BTreeMap;

use cbb_evidence::{CitedEntry, RobotRecord, SiteScope, StreamCriteria, StreamPlanner, StreamedEntries};
use cbb_format::{NANOSECONDS_PER_SECOND, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::context::MAX_ENTRIES_FOR_DEEPER_CONTEXT;
use crate::loader::Loader;
use crate::plan::RobotPlan;
use crate::service::{Service, ServiceError};
use crate::targets::TargetStatus;

/// The memory of a streamed entry's share of receipts and citations, which cannot spill.
const STREAMED_ENTRY_BYTES: u64 = 32;
/// The memory of an entry's share of its record's metadata.
const METADATA_ENTRY_BYTES: u64 = 80;
/// The size at which a page of records ends whose headers are read.
const HEADER_PAGE_BYTES: usize = 2 << 20;
const MAX_CONCURRENT_REQUESTS: u64 = 64;
/// The stitcher's verdicts are not used for a window this close to what retention has deleted.
const EXPIRY_MARGIN_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;

/// Asks which of the records that overlap `sequences` can be streamed.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlanStream {
    criteria: StreamCriteria,
    clock_error_bound_ns: i64,
    enrolled_at: i64,
    stream: StreamKey,
    sequences: SequenceSet,
    /// The part of `sequences` that a quorum holds.
    saved: SequenceSet,
}

/// The answer to [`PlanStream`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamReply {
    entries: Option<StreamedEntries>,
    /// The citations in the records that the replica's stitcher has found to match.
    confirmed: Vec<CitedEntry>,
}

impl Rpc for PlanStream {
    const METHOD: &'static str = "query.plan_stream";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<StreamReply, String>;
}

impl Service {
    pub(crate) async fn plan_stream(&self, request: PlanStream) -> Result<StreamReply, ServiceError> {
        let PlanStream { criteria, clock_error_bound_ns, enrolled_at, stream, sequences, saved } = request;
        let confirmed = self.verdicts.list_confirmed_entries(&stream);
        let records = self.store.read_selected_metadata(&stream, sequences).await?;
        if self.store.list_streams(stream.robot).iter().any(|status| status.key == stream && status.is_forked) {
            return Ok(StreamReply { entries: None, confirmed: Vec::new() });
        }
        let held = SequenceSet::from_iter(records.iter().map(|record| record.summary.range.sequences));
        saved.subtract(&held).is_empty().then_some(()).ok_or(ServiceError::NotHeld)?;

        let policy = cbb_causality::ClockPolicy::new(clock_error_bound_ns, enrolled_at);
        let start = move || {
            let confirmed = records.iter().filter(|record| confirmed.covers(record.summary.range.sequences));
            let confirmed = confirmed.flat_map(|record| record.iter_citation_digests()).map(CitedEntry::from).collect();
            let planner = StreamPlanner::new(criteria, &policy, records, &saved);
            (planner.list_needed_records(), planner, confirmed)
        };
        let (mut needed, mut planner, confirmed) = self.platform.run_blocking(WorkClass::Query, start).await;
        loop {
            let page = self.store.read_selected_records(&stream, needed.clone(), HEADER_PAGE_BYTES).await?;
            let Some(next_sequence) = page.next_sequence else {
                let finish = move || planner.add_records(&page.records).map(|()| planner.finish());
                return Ok(StreamReply {
                    entries: self.platform.run_blocking(WorkClass::Query, finish).await?,
                    confirmed,
                });
            };
            needed.remove(SequenceRange::new(0, next_sequence - 1));
            let add = move || planner.add_records(&page.records).map(|()| planner);
            planner = self.platform.run_blocking(WorkClass::Query, add).await?;
        }
    }
}

/// The robots of one query that have streamed entries.
#[derive(Default)]
pub(crate) struct Streams {
    /// Those whose robot is not loaded yet.
    pending: BTreeMap<RobotId, StreamedEntries>,
    /// The plans that read the streamed entries.
    plans: BTreeMap<RobotId, RobotPlan>,
}

impl Streams {
    pub(crate) fn is_empty(&self) -> bool {
        self.plans.is_empty()
    }

    /// Removes from `plans` what the pending robots need not read outside the window.
    pub(crate) fn narrow_plans(&self, plans: &mut [RobotPlan]) {
        for plan in plans {
            if let Some(entries) = self.pending.get(&plan.robot.id) {
                select_entries(plan, |_, sequences| sequences.subtract(&entries.unneeded));
            }
        }
    }

    /// Removes the streamed entries from `plan`.
    pub(crate) fn reduce_plan(&self, plan: &mut RobotPlan) {
        for (streamed_key, streamed) in self.plans.get(&plan.robot.id).iter().flat_map(|plan| &plan.portions) {
            select_entries(
                plan,
                |key, it| if key == *streamed_key { it.subtract(&streamed.sequences) } else { it.clone() },
            );
        }
    }
}

/// Replaces the entries of each portion of `plan` with those that `select` returns.
fn select_entries(plan: &mut RobotPlan, select: impl Fn(StreamKey, &SequenceSet) -> SequenceSet) {
    let entry_count = plan.count_entries();
    plan.portions.retain_mut(|(stream, portion)| {
        portion.sequences = select(*stream, &portion.sequences);
        !portion.sequences.is_empty()
    });
    plan.payload_bytes = plan.payload_bytes / entry_count.max(1) * plan.count_entries();
}

impl Loader<'_> {
    /// Asks which entries of `plans` can be streamed, unless they are few. The result is for [`Self::add_streams`].
    pub(crate) async fn plan_streams(&self, plans: &[RobotPlan]) -> Vec<(RobotPlan, StreamReply)> {
        let (session, selection) = (self.session, &self.header.selection);
        if plans.iter().map(RobotPlan::count_entries).sum::<u64>() <= MAX_ENTRIES_FOR_DEEPER_CONTEXT {
            return Vec::new();
        }
        let criteria = StreamCriteria {
            window: selection.window(),
            types: selection.types.clone(),
            include_system: selection.include_system,
            regions: self.header.get_area().list_regions().iter().map(|region| region.to_event_region()).collect(),
            needs_rare_citations: self.scope.needs_proofs && !selection.include_all_context,
            digest_secret: session.state.fleet.get_digest_secret(),
        };
        let ask_replica = |(plan, request): (RobotPlan, PlanStream)| async move {
            // The first live replica has the stitcher's verdicts. The hashes of the neighbours confirm its branch.
            let mut nodes =
                Vec::from_iter(session.state.shards.get(plan.robot.shard).iter().flat_map(|it| it.replicas));
            let holders = plan.portions.iter().flat_map(|(_, portion)| &portion.holders);
            holders.for_each(|node| nodes.extend((!nodes.contains(node)).then_some(*node)));
            nodes.sort_by_key(|&node| !session.engine.control.is_node_live(node));
            let accept = |reply: StreamReply, _| std::future::ready(Ok(reply));
            Some((plan, session.holders.call(&mut nodes, &request, accept).await?))
        };
        let (memory_bytes, mut entry_count) = (session.engine.options.memory_bytes, 0);
        let largest_bytes = plans.iter().map(RobotPlan::count_entries).max().unwrap_or(0) * METADATA_ENTRY_BYTES;
        let concurrency = (memory_bytes / 2 / largest_bytes.max(1)).clamp(1, MAX_CONCURRENT_REQUESTS);
        let requests = plans.iter().filter_map(|plan| Some((plan.clone(), self.create_request(plan, &criteria)?)));
        let requests = requests.take_while(|(plan, _)| {
            entry_count += plan.count_entries();
            entry_count * STREAMED_ENTRY_BYTES <= memory_bytes
        });
        let replies = stream::iter(Vec::from_iter(requests)).map(ask_replica).buffer_unordered(concurrency as usize);
        replies.filter_map(std::future::ready).collect().await
    }

    /// Returns `None` if `plan` itself shows that nothing of it can be streamed.
    fn create_request(&self, plan: &RobotPlan, criteria: &StreamCriteria) -> Option<PlanStream> {
        let (selection, robot, stream) = (&self.header.selection, &plan.robot, plan.portions.first()?.0);
        let is_regular = plan.is_available
            && stream.class == StreamClass::Sealed
            && plan.portions.iter().all(|(other, _)| *other == stream)
            && selection.accepts_robot(&robot.name)
            // Only a record's seal shows whether a revoked key made it.
            && robot.keys.iter().all(|key| key.revocation.is_none())
            && plan.count_entries() * METADATA_ENTRY_BYTES <= self.session.engine.options.memory_bytes / 2;
        let record = is_regular.then(|| RobotRecord::from_placements(&self.session.state, robot))?;
        let windows = SiteScope::Sites([selection.site.clone()].into()).list_windows(&record, criteria.window);
        let window = windows.into_iter().max_by_key(|window| window.to.saturating_sub(window.from))?;
        let list_entries = |needs_saving: bool| {
            let portions = plan.portions.iter().filter(|(_, portion)| portion.is_saved || !needs_saving);
            portions.flat_map(|(_, portion)| portion.sequences.get_ranges()).copied().collect()
        };
        Some(PlanStream {
            criteria: StreamCriteria { window, ..criteria.clone() },
            clock_error_bound_ns: self.scope.clock_error_bound_ns,
            enrolled_at: robot.enrolled_at,
            stream,
            sequences: list_entries(false),
            saved: list_entries(true),
        })
    }

    /// Takes the result of [`Self::plan_streams`]. No later plan reads the streamed entries.
    pub(crate) fn add_streams(&mut self, replies: Vec<(RobotPlan, StreamReply)>) {
        // A target that matched can have expired since.
        let deleted_until = self.session.state.retention.estimate_deleted_until();
        let uses_verdicts = deleted_until.saturating_add(EXPIRY_MARGIN_NS) < self.header.selection.from;
        for (mut plan, StreamReply { entries, confirmed }) in replies {
            let confirmed = confirmed.into_iter().filter(|_| uses_verdicts);
            self.target_statuses.extend(confirmed.map(|entry| (entry, TargetStatus::Confirmed)));
            if let Some(entries) = entries {
                select_entries(&mut plan, |_, sequences| sequences.intersect(entries.get_sequences()));
                self.streams.pending.insert(plan.robot.id, entries);
                self.streams.plans.insert(plan.robot.id, plan);
            }
        }
        self.target_statuses.sort_unstable();
    }

    /// Adds the pending entries to their loaded robots. Returns the plans of those that are no longer streamed.
    pub(crate) async fn confirm_streams(&mut self) -> Result<Vec<RobotPlan>, QueryError> {
        let pending = std::mem::take(&mut self.streams.pending).into_iter();
        let robots = Vec::from_iter(pending.filter_map(|(id, entries)| Some((id, self.robots.remove(&id)?, entries))));
        if !robots.is_empty() {
            let header = self.header.clone();
            let add = move |(id, mut robot, entries): (_, cbb_evidence::DecodedRobot, _)| {
                robot.add_streamed(&header, entries).map(|()| (id, robot))
            };
            let job = move || robots.into_iter().map(add).collect::<Result<Vec<_>, _>>();
            self.robots.extend(self.session.engine.platform.run_blocking(WorkClass::Query, job).await?);
        }
        let mut plans = Vec::new();
        for (id, robot) in &mut self.robots {
            if robot.remove_invalid_streamed(&self.header)? {
                plans.extend(self.streams.plans.remove(id));
            }
        }
        Ok(plans)
    }
}

/// Returns each robot's name and streamed entries in the result of [`Loader::plan_streams`].
pub(crate) fn iter_planned_entries(
    replies: &[(RobotPlan, StreamReply)],
) -> impl Iterator<Item = (&str, &StreamedEntries)> {
    replies.iter().filter_map(|(plan, reply)| Some((&*plan.robot.name, reply.entries.as_ref()?)))
}
