//! Leaves the inside of each robot's window on the replicas, which stream it to the client.
//!
//! This node decodes only the entries around the [`cbb_evidence::StreamedEntries`]. If those turn out not to confirm them,
//! as after a fork, it decodes the robot's other entries too.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use cbb_evidence::{CitedEntry, Interval, RobotRecord, SiteScope, StreamCriteria, StreamedEntries};
use cbb_format::{NANOSECONDS_PER_SECOND, SequenceSet, StoredRecord, StreamClass};
use futures::{StreamExt, stream};

use crate::QueryError;
use crate::evaluation::loader::Loader;
use crate::evaluation::session::QuerySession;
use crate::reading::context_budget::{MAX_ENTRIES_FOR_DEEPER_CONTEXT, can_stream_entries};
use crate::reading::plan::RobotPlan;
use crate::reading::targets::TargetStatus;
use crate::replica::service::process_page;
use crate::replica::stream_service::{PlanStream, StreamReply};

/// The memory of a streamed entry's share of receipts and citations, which cannot spill.
const STREAMED_ENTRY_BYTES: u64 = 32;
/// The memory of an entry's share of its record's metadata.
const METADATA_ENTRY_BYTES: u64 = 80;
const MAX_CONCURRENT_REQUESTS: u64 = 64;
/// Exceeds the duration of a leaf of the log, with the uncertainty of its entries' times.
const MOVE_MARGIN_NS: i64 = 60 * NANOSECONDS_PER_SECOND;

/// A plan, and a replica's reply for it with the attached records.
type PlannedStream = (RobotPlan, Option<(StreamReply, Vec<StoredRecord>)>);

/// Returns whether `plans` have enough entries for [`Loader::load_with_streams`].
pub(crate) fn has_parts(plans: &[RobotPlan]) -> bool {
    plans.iter().map(RobotPlan::count_entries).sum::<u64>() > MAX_ENTRIES_FOR_DEEPER_CONTEXT
}

/// Returns the `targets` that retention has not reached. A target can have expired since a stitcher has confirmed it.
fn remove_expired_targets(session: &QuerySession, mut targets: Vec<CitedEntry>) -> Vec<CitedEntry> {
    let state = &session.state;
    if state.expiry_set.is_empty() && state.imports.deferred_expiries.is_empty() {
        // What a release without the expiry set has deleted is unknown until the next pass.
        return if state.retention.expiries.is_empty() { targets } else { Vec::new() };
    }
    targets.sort_unstable();
    let list_unexpired = |run: &[CitedEntry]| {
        let (chain, _) = session.shards.find_cited_chain(&run[0])?;
        let deleted = state.select_read_expiries(chain).get_chain(&chain).list_deleted_sequences();
        Some(Vec::from_iter(run.iter().copied().filter(|target| !deleted.contains(target.sequence))))
    };
    targets
        .chunk_by(|left, right| left.chain_prefix == right.chain_prefix)
        .filter_map(list_unexpired)
        .flatten()
        .collect()
}

/// Asks a replica which entries of `plan` can be streamed, and for the other records.
async fn plan_stream(session: &QuerySession, plan: RobotPlan, request: PlanStream) -> PlannedStream {
    // The first live replica has the stitcher's verdicts. The hashes of the neighbours confirm its branch.
    let mut nodes = Vec::from_iter(session.state.shards.get(plan.robot.shard).iter().flat_map(|shard| shard.replicas));
    let replica_nodes = plan.replica_ranges.iter().flat_map(|(_, replica_range)| &replica_range.replica_nodes);
    replica_nodes.for_each(|node| nodes.extend((!nodes.contains(node)).then_some(*node)));
    nodes.sort_by_cached_key(|&node| session.shards.cluster.rank_responsiveness(node));
    let parse = |reply: StreamReply, bytes: Bytes| async move {
        session.fetcher.stats.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let length = bytes.len();
        let parse = || StoredRecord::parse_all(&cbb_spill::retain_bytes(bytes));
        Ok((reply, process_page(&session.platform, length, parse).await.map_err(|error| error.to_string())?))
    };
    let mut result = session.fetcher.replica_client.call(&mut nodes, &request, parse).await;
    // A replica that the lookup has not compared can be alone on another branch.
    if let Some((reply, records)) = &mut result
        && !plan.replica_ranges.iter().any(|(_, replica_range)| replica_range.replica_nodes.contains(&nodes[0]))
    {
        (*records, reply.stripped) = Default::default();
    } else if let Some((reply, records)) = &mut result {
        let foreign =
            plan.replica_ranges.iter().filter(|(_, replica_range)| !replica_range.replica_nodes.contains(&nodes[0]));
        let foreign = SequenceSet::from_iter(
            foreign.flat_map(|(_, replica_range)| replica_range.sequences.get_ranges()).copied(),
        );
        records.retain(|record| !foreign.overlaps(record.get_summary().range.sequences));
        reply.stripped.retain(|segment| !foreign.overlaps(segment.sequences));
    }
    (plan, result)
}

/// Adds a replica's reply to its plan, which then reads only the remaining entries.
fn apply_reply((mut plan, reply): PlannedStream) -> RobotPlan {
    let Some((StreamReply { entries, stripped, leaf_ends, .. }, records)) = reply else { return plan };
    plan.extend_ranges(|_, last| leaf_ends.iter().find(|range| range.first == last).map(|range| range.last));
    let (stream, streamed) =
        (plan.replica_ranges[0].0, entries.iter().flat_map(|entry| entry.get_sequences().get_ranges()));
    plan.remove_entries(stream, &streamed.copied().chain(stripped.iter().map(|segment| segment.sequences)).collect());
    (plan.records, plan.streamed) = (records, entries);
    plan.stripped = (!stripped.is_empty()).then_some((stream, stripped));
    plan
}

impl Loader<'_> {
    /// Like [`Self::load_plans`] for the window, but leaves on the replicas what they can stream. Each robot is decoded
    /// as soon as its own replica has replied. After the last reply, `report_streams` gets each robot's name and entries.
    pub(crate) async fn load_with_streams(
        &mut self,
        plans: Vec<RobotPlan>,
        report_streams: impl FnOnce(&[(String, StreamedEntries)]) + Send,
    ) -> Result<(), QueryError> {
        let (session, selection) = (self.session, &self.header.selection);
        let criteria = StreamCriteria {
            window: selection.window(),

            is_settled: false,
            types: selection.types.clone(),
            include_system: selection.include_system,
            regions: self.header.get_area().list_regions().iter().map(|region| region.to_event_region()).collect(),
            needs_rare_citations: self.scope.needs_proofs && !selection.include_all_context,
            digest_secret: session.state.fleet.get_digest_secret(),
        };
        let (memory_bytes, mut entry_count) = (session.options.memory_bytes, 0);
        let largest_bytes = plans.iter().map(RobotPlan::count_entries).max().unwrap_or(0) * METADATA_ENTRY_BYTES;
        let concurrency = (memory_bytes / 2 / largest_bytes.max(1)).clamp(1, MAX_CONCURRENT_REQUESTS);
        let (mut requests, mut other_plans) = (Vec::new(), Vec::new());
        for plan in plans {
            let request = self.create_request(&plan, &criteria).inspect(|_| entry_count += plan.count_entries());
            match request.filter(|_| entry_count * STREAMED_ENTRY_BYTES <= memory_bytes) {
                Some(request) => requests.push(plan_stream(session, plan, request)),
                None => other_plans.push(plan),
            }
        }
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        let send_plans = move |plans| sender.unbounded_send(plans).expect("the receiver outlives the replies");
        send_plans(other_plans);
        let receive_replies = async move {
            let mut replies = stream::iter(requests).buffer_unordered(concurrency as usize);
            let (mut streams, mut confirmed, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
            while let Some((plan, mut reply)) = replies.next().await {
                if let Some((reply, _)) = &mut reply {
                    confirmed.append(&mut reply.confirmed);
                    streams.extend(reply.entries.clone().map(|entries| (plan.robot.name.clone(), entries)));
                }
                waiting.push((plan, reply));
                if can_stream_entries(streams.iter().map(|(_, entries)| entries)) {
                    send_plans(waiting.drain(..).map(apply_reply).collect());
                }
            }
            session.timer.end_phase("margins");
            let streamed_count: u64 = streams.iter().map(|(_, entries)| entries.get_sequences().get_count()).sum();
            tracing::debug!(entry_count, streamed_count, has_parts = waiting.is_empty(), "the replicas have planned");
            if waiting.is_empty() {
                report_streams(&streams);
            }
            waiting.iter_mut().flat_map(|(_, reply)| reply).for_each(|(reply, _)| reply.entries = None);
            send_plans(waiting.into_iter().map(apply_reply).collect());
            Ok(confirmed)
        };
        let (confirmed, outputs) = futures::try_join!(receive_replies, self.run_first_round(receiver))?;
        let confirmed = remove_expired_targets(session, confirmed);
        self.target_statuses.extend(confirmed.into_iter().map(|entry| (entry, TargetStatus::Confirmed)));
        self.target_statuses.sort_unstable();
        let plans = self.finish_round(outputs).await?;
        self.load_plans(plans).await
    }

    /// Returns `None` if `plan` itself shows that nothing of it can be streamed.
    fn create_request(&self, plan: &RobotPlan, criteria: &StreamCriteria) -> Option<PlanStream> {
        let (selection, robot, stream) = (&self.header.selection, &plan.robot, plan.replica_ranges.first()?.0);
        let is_regular = plan.is_available
            && !plan.lacks_loss_declaration
            && stream.class == StreamClass::Sealed
            && plan.replica_ranges.iter().all(|(other, _)| *other == stream)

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
        let saved = plan
            .saved_sequences
            .iter()
            .filter(|(other, _)| *other == stream)
            .flat_map(|(_, ranges)| ranges.get_ranges());
        // The last attempt checks the key of each record, and a caller's sites can cut a moved robot's segments.
        let needs_payloads =
            self.session.shards.is_last_attempt || !self.session.sites.covers(&record, Interval::UNBOUNDED);
        Some(PlanStream {
            criteria: StreamCriteria {
                window,
                is_settled: plan.spans_window && !plan.has_loss_declaration,
                ..criteria.clone()
            },
            stripping_window: (!needs_payloads).then_some(selection.window()),
            subjects: (!selection.accepts_robot(&robot.name)).then(|| selection.robots.clone()),
            needs_leaf_ends: self.scope.needs_proofs,
            clock_error_bound_ns: self.scope.clock_error_bound_ns,
            enrolled_at: robot.enrolled_at,
            stream,
            sequences: plan
                .replica_ranges
                .iter()
                .flat_map(|(_, replica_range)| replica_range.sequences.get_ranges())
                .copied()
                .collect(),
            saved: saved.copied().collect(),
            expiry_set: self.session.state.expiry_set.select_chains([stream.chain]),
            user: self.session.shards.user,
        })
    }
}
