//! Leaves the inside of each robot's window on the replicas, which stream it to the client.
//!
//! This node decodes only the entries around the [`StreamedEntries`]. If those turn out not to confirm them,
//! as after a fork, it decodes the robot's other entries too.

use cbb_evidence::{Interval, RobotRecord, SiteScope, StreamCriteria, StreamedEntries};
use cbb_format::{NANOSECONDS_PER_SECOND, StreamClass};
use futures::{StreamExt, stream};

use crate::context_budget::MAX_ENTRIES_FOR_DEEPER_CONTEXT;
use crate::loader::Loader;
use crate::plan::RobotPlan;
use crate::stream_service::{PlanStream, StreamReply};
use crate::streams::{can_stream_entries, select_entries};
use crate::targets::TargetStatus;

/// The memory of a streamed entry's share of receipts and citations, which cannot spill.
const STREAMED_ENTRY_BYTES: u64 = 32;
/// The memory of an entry's share of its record's metadata.
const METADATA_ENTRY_BYTES: u64 = 80;
const MAX_CONCURRENT_REQUESTS: u64 = 64;
/// Exceeds the duration of a leaf of the log, with the uncertainty of its entries' times.
const MOVE_MARGIN_NS: i64 = 60 * NANOSECONDS_PER_SECOND;
/// The stitcher's verdicts are not used for a window this close to what retention has deleted.
const EXPIRY_MARGIN_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;

impl Loader<'_> {
    /// Asks which entries of `plans` can be streamed, unless they are few. The result is for [`Self::add_streams`].
    pub(crate) async fn plan_streams(&self, plans: &[RobotPlan]) -> Vec<(RobotPlan, StreamReply)> {
        let (session, selection) = (self.session, &self.header.selection);
        if plans.iter().map(RobotPlan::count_entries).sum::<u64>() <= MAX_ENTRIES_FOR_DEEPER_CONTEXT {
            return Vec::new();
        }
        let criteria = StreamCriteria {
            window: selection.window(),
            selected_window: selection.window(),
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
            nodes.sort_by_key(|&node| !session.shards.cluster.control.is_node_live(node));
            let accept = |reply: StreamReply, _| std::future::ready(Ok(reply));
            Some((plan, session.fetcher.holders.call(&mut nodes, &request, accept).await?))
        };
        let (memory_bytes, mut entry_count) = (session.options.memory_bytes, 0);
        let largest_bytes = plans.iter().map(RobotPlan::count_entries).max().unwrap_or(0) * METADATA_ENTRY_BYTES;
        let concurrency = (memory_bytes / 2 / largest_bytes.max(1)).clamp(1, MAX_CONCURRENT_REQUESTS);
        let requests = plans.iter().filter_map(|plan| Some((plan.clone(), self.create_request(plan, &criteria)?)));
        let requests = requests.take_while(|(plan, _)| {
            entry_count += plan.count_entries();
            entry_count * STREAMED_ENTRY_BYTES <= memory_bytes
        });
        let replies = stream::iter(Vec::from_iter(requests)).map(ask_replica).buffer_unordered(concurrency as usize);
        let replies: Vec<_> = replies.filter_map(std::future::ready).collect().await;
        if can_stream_entries(iter_planned_entries(&replies).map(|(_, entries)| entries)) {
            replies
        } else {
            Vec::new()
        }
    }

    /// Returns `None` if `plan` itself shows that nothing of it can be streamed.
    fn create_request(&self, plan: &RobotPlan, criteria: &StreamCriteria) -> Option<PlanStream> {
        let (selection, robot, stream) = (&self.header.selection, &plan.robot, plan.portions.first()?.0);
        let is_regular = plan.is_available
            && !plan.lacks_loss_declaration
            && stream.class == StreamClass::Sealed
            && plan.portions.iter().all(|(other, _)| *other == stream)
            && selection.accepts_robot(&robot.name)
            // Only a record's seal shows whether a revoked key made it.
            && robot.keys.iter().all(|key| key.revocation.is_none())
            && plan.count_entries() * METADATA_ENTRY_BYTES <= self.session.options.memory_bytes / 2;
        let record = is_regular.then(|| RobotRecord::from_placements(&self.session.state, robot))?;
        // A bundle loses the entries next to a move that the caller may not follow, and a part cannot be withdrawn.
        let nearby =
            Interval::new(selection.from.saturating_sub(MOVE_MARGIN_NS), selection.to.saturating_add(MOVE_MARGIN_NS));
        self.session.sites.covers(&record, nearby).then_some(())?;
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
            expiry_set: self.session.state.expiry_set.select_chains([stream.chain]),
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
}

/// Returns each robot's name and streamed entries in the result of [`Loader::plan_streams`].
pub(crate) fn iter_planned_entries(
    replies: &[(RobotPlan, StreamReply)],
) -> impl Iterator<Item = (&str, &StreamedEntries)> {
    replies.iter().filter_map(|(plan, reply)| Some((&*plan.robot.name, reply.entries.as_ref()?)))
}
