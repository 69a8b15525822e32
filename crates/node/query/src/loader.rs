//! Accumulates decoded evidence over the rounds of one query.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_control_state::{Robot, Site};
use cbb_evidence::{
    Answer, Assembler, CitedEntry, DecodeOptions, DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader,
    EvidenceSegment, FindingRecord, Interval, RobotEvidence, SegmentBatch, Selection, decode_robot,
};
use cbb_format::{ChainId, CitationDigest, Finding, NameHash, RobotId, SequenceRange, SequenceSet};
use cbb_platform::WorkClass;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{StreamExt, TryStreamExt};

use crate::QueryError;
use crate::context_budget::get_context_budget;
use crate::expiry::list_expiry_defects;
use crate::lost_ranges::has_ambiguous_loss;
use crate::messages::{ChainNeed, Need, Scope};
use crate::plan::{Omissions, RobotPlan};
use crate::session::Session;
use crate::streams::{Streams, can_stream_entries};
use crate::targets::TargetStatus;

/// The most jobs of one query that read or decode at once.
const MAX_CONCURRENT_JOBS: usize = 48;
/// A robot's segments are decoded in batches of about this many compressed bytes, some at once.
const BATCH_BYTES: usize = 384 << 10;
const MAX_CONCURRENT_BATCHES: usize = 4;
/// Seals were checked at ingest, and the records have checksums.
const DECODE_OPTIONS: DecodeOptions = DecodeOptions { keep_payloads: false, verify_seals: false };
/// An incomplete robot that was elsewhere is read if it has fewer entries, and then proves its own holes.
const MIN_ATTESTED_ENTRIES: u64 = 500;
/// Robots that need no call to a replica are decoded together, until they and their records are this many.
const SHARED_JOB_ITEMS: usize = 256;

/// Plans, each with what is already loaded of its robot.
type Job = Vec<(RobotPlan, Option<DecodedRobot>)>;
/// A robot, whether a quorum served it, and whether a record of it has expired payloads.
type LoadedRobot = (RobotId, DecodedRobot, [bool; 2]);

/// Single entries of any robots.
#[derive(Default)]
pub(crate) struct EntrySet(BTreeMap<ChainId, ChainNeed>);

impl EntrySet {
    /// Adds `sequences` of `chain`, which are expected in `boot`.
    pub(crate) fn insert(&mut self, chain: ChainId, sequences: SequenceRange, boot: u32) {
        let create = || ChainNeed { chain, sequences: SequenceSet::default(), min_boot: boot };
        let need = self.0.entry(chain).or_insert_with(create);
        need.sequences.insert(sequences);
        need.min_boot = need.min_boot.min(boot);
    }
}

/// The evidence that a query has read so far.
pub(crate) struct Loader<'a> {
    pub(crate) session: &'a Session,
    pub(crate) header: Arc<EvidenceHeader>,
    pub(crate) scope: Scope,
    pub(crate) robots: BTreeMap<RobotId, DecodedRobot>,
    /// What the replicas said of some cited entries while the window was decoded, in ascending order.
    pub(crate) target_statuses: Vec<(CitedEntry, TargetStatus)>,
    pub(crate) handled_tokens: HandledTokens,
    pub(crate) streams: Streams,
    pub(crate) omissions: BTreeMap<RobotId, Omissions>,
    /// The robots of which a record with expired payloads was read.
    expired_robots: BTreeSet<RobotId>,
    /// The chains whose predecessor has been read.
    dated_chains: BTreeSet<ChainId>,
    /// The findings that this node has reported and the registry does not have yet.
    pending_findings: Vec<Finding>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(session: &'a Session, site: &Site, selection: Selection) -> Self {
        let cutoffs = session.state.retention.rules.compute_cutoffs(session.platform.clock.get_wall_time());
        let scope = Scope {
            window: selection.window(),
            zones: selection.zones.clone(),
            circle: selection.near,
            maps: if selection.has_area() { site.list_zone_maps(selection.from, selection.to) } else { Vec::new() },
            needs_proofs: false,
            needs_source_lists: false,
            subjects: selection.robots.iter().map(|name| NameHash::new(name)).collect(),
            // Any entry can decide where a robot was.
            types: match session.is_listing && !selection.has_area() {
                true => selection.types.iter().map(|name| NameHash::new(name)).collect(),
                false => Vec::new(),
            },
            clock_error_bound_ns: site.clock_error_bound_ns,
            max_entry_count: session.options.get_max_entry_count(),
            min_attested_entries: MIN_ATTESTED_ENTRIES,
            max_undated_entries: session.options.count_memory_entries() / 128,
            retention_cutoff: cutoffs.default_cutoff.unwrap_or(i64::MIN),
        };
        // A loader without a window reads entries of any time.
        let (from, to) = (selection.from, if selection.to == i64::MIN { i64::MAX } else { selection.to });
        let mut header = EvidenceHeader {
            is_fork_absence_confirmed: true,
            ..EvidenceHeader::from_registry(&session.state, site, selection)
        };
        header.confirm_registry(&session.state, session.is_state_confirmed, from, to);
        let mut pending_findings = session.shards.cluster.control.list_pending_findings(None);
        pending_findings.retain(|finding| !session.state.findings.contains(finding));
        Self {
            session,
            header: Arc::new(header),
            scope,
            robots: BTreeMap::new(),
            handled_tokens: HandledTokens::default(),
            streams: Streams::default(),
            omissions: BTreeMap::new(),
            expired_robots: BTreeSet::new(),
            dated_chains: BTreeSet::new(),
            target_statuses: Vec::new(),
            pending_findings,
        }
    }

    /// Reads `entries`. Those of unregistered chains are skipped.
    pub(crate) async fn load_entries(&mut self, entries: EntrySet) -> Result<(), QueryError> {
        let plans = self.plan_entries(entries).await?;
        self.load_plans(plans).await
    }

    async fn plan_entries(&self, entries: EntrySet) -> Result<Vec<RobotPlan>, QueryError> {
        let mut needs: BTreeMap<RobotId, (Arc<Robot>, Vec<ChainNeed>)> = BTreeMap::new();
        for need in entries.0.into_values() {
            if let Some(robot) = self.session.shards.find_cited_robot(&need.chain) {
                needs.entry(robot.id).or_insert_with(|| (robot.clone(), Vec::new())).1.push(need);
            }
        }
        let needs = needs.into_values().map(|(robot, chains)| (robot, Need::Entries(chains)));
        self.session.planner.plan_reads(&self.scope, needs.collect()).await
    }

    /// Loads the registry's records of the robots that have `chains`, which name the citations of those.
    pub(crate) async fn load_records(&mut self, chains: BTreeSet<ChainId>) -> Result<(), QueryError> {
        let robots = chains.iter().filter_map(|chain| self.session.shards.find_cited_robot(chain));
        let new_robots = robots.filter(|robot| !self.robots.contains_key(&robot.id));
        let plans: BTreeMap<_, _> = new_robots.map(|robot| (robot.id, RobotPlan::new(robot.clone(), true))).collect();
        self.load_plans(plans.into_values().collect()).await
    }

    /// Loads the record of every robot that a loaded entry cites.
    pub(crate) async fn load_cited_records(&mut self) -> Result<(), QueryError> {
        let chains =
            self.inspect_robots(|_, robots| robots.iter().flat_map(DecodedRobot::iter_cited_chains).collect()).await;
        self.load_records(chains).await
    }

    /// Reads and decodes what `plans` name, adding to the robots that are already loaded.
    pub(crate) async fn load_plans(&mut self, plans: Vec<RobotPlan>) -> Result<(), QueryError> {
        self.run_plans(plans, unbounded().0).await
    }

    /// Like [`Self::load_plans`], and meanwhile checks what the records cite of other robots.
    pub(crate) async fn load_window(&mut self, plans: Vec<RobotPlan>) -> Result<(), QueryError> {
        let (session, (sender, receiver)) = (self.session, unbounded());
        let read_chains = plans.iter().flat_map(|plan| &plan.portions).map(|(stream, _)| stream.chain).collect();
        let entry_count = plans.iter().map(RobotPlan::count_entries).sum();
        // With a type filter, most citations in the records are not those of the result.
        let budget = match self.header.selection.types.is_empty() && self.streams.is_empty() {
            true => get_context_budget(&session.options, entry_count),
            false => u64::MAX,
        };
        let check = async { session.shards.check_indexed_targets(receiver.concat().await, &read_chains, budget).await };
        let ((), statuses) = futures::try_join!(self.run_plans(plans, sender), check)?;
        self.target_statuses.extend(statuses);
        self.target_statuses.sort();
        Ok(())
    }

    /// Sends the citations of each plan to `citations` as soon as its records have been read.
    async fn run_plans(
        &mut self,
        mut plans: Vec<RobotPlan>,
        mut citations: UnboundedSender<Vec<CitationDigest>>,
    ) -> Result<(), QueryError> {
        while !plans.is_empty() {
            plans.iter_mut().for_each(|plan| self.streams.reduce_plan(plan));
            // The longest job bounds the latency, so it starts first.
            plans.sort_by_key(|plan| std::cmp::Reverse(plan.payload_bytes));
            let jobs = self.create_jobs(plans);
            let robots = self.run_jobs(jobs, std::mem::replace(&mut citations, unbounded().0)).await?;
            self.add_robots(robots);
            plans = self.replace_void_presence().await?;
            plans.extend(self.confirm_streams().await?);
            if plans.is_empty() {
                plans = self.plan_predecessors().await?;
            }
        }
        Ok(())
    }

    /// Returns plans for the entry that each newly loaded genesis entry names, which dates the start of its chain.
    async fn plan_predecessors(&mut self) -> Result<Vec<RobotPlan>, QueryError> {
        let mut entries = EntrySet::default();
        for (chain, head) in self.robots.values().flat_map(DecodedRobot::iter_predecessors) {
            if SequenceRange::ALL.contains(head.sequence) && self.dated_chains.insert(chain) {
                entries.insert(head.chain, SequenceRange::new(head.sequence, head.sequence), 0);
            }
        }
        self.plan_entries(entries).await
    }

    /// Returns plans for the window of each robot whose fork appeared after the index lookup. Such a robot
    /// is selected, so its saved events must be listed.
    async fn replace_void_presence(&mut self) -> Result<Vec<RobotPlan>, QueryError> {
        let mut needs = Vec::new();
        for (&id, robot) in self.robots.iter_mut().filter(|(_, robot)| robot.has_void_presence()) {
            robot.discard_presence_seals(&self.header)?;
            needs.extend(
                self.session.state.robots.get(id).map(|it| (it.clone(), Need::Window { accepts_seals: false })),
            );
        }
        self.session.planner.plan_reads(&self.scope, needs).await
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
            self.robots.extend(self.session.platform.run_blocking(WorkClass::Query, job).await?);
        }
        let mut plans = Vec::new();
        for (id, robot) in &mut self.robots {
            if robot.remove_invalid_streamed(&self.header)? {
                plans.extend(self.streams.plans.remove(id));
            }
        }
        if !can_stream_entries(self.robots.values().filter_map(DecodedRobot::get_streamed)) {
            for (id, robot) in &mut self.robots {
                if robot.remove_streamed(&self.header)? {
                    plans.extend(self.streams.plans.remove(id));
                }
            }
        }
        Ok(plans)
    }

    fn add_robots(&mut self, robots: Vec<LoadedRobot>) {
        for (id, robot, [is_available, has_expired_payloads]) in robots {
            self.expired_robots.extend(has_expired_payloads.then_some(id));
            self.robots.insert(id, robot);
            if !is_available {
                Arc::make_mut(&mut self.header).is_fork_absence_confirmed = false;
            }
        }
    }

    /// Moves the loaded robots that `plans` add to into the jobs.
    fn create_jobs(&mut self, plans: Vec<RobotPlan>) -> Vec<Job> {
        let (mut jobs, mut shared_job, mut item_count) = (Vec::new(), Vec::new(), 0);
        for plan in plans {
            let loaded = self.robots.remove(&plan.robot.id);
            if !plan.is_self_contained() {
                jobs.push(vec![(plan, loaded)]);
                continue;
            }
            item_count += 1 + plan.records.len();
            shared_job.push((plan, loaded));
            if item_count >= SHARED_JOB_ITEMS {
                jobs.push(std::mem::take(&mut shared_job));
                item_count = 0;
            }
        }
        jobs.extend((!shared_job.is_empty()).then_some(shared_job));
        jobs
    }

    async fn run_jobs(
        &self,
        jobs: Vec<Job>,
        citations: UnboundedSender<Vec<CitationDigest>>,
    ) -> Result<Vec<LoadedRobot>, QueryError> {
        let senders = vec![citations; jobs.len()];
        let results =
            futures::stream::iter(jobs.into_iter().zip(senders)).map(|(job, sender)| self.run_job(job, sender));
        results.buffer_unordered(MAX_CONCURRENT_JOBS).try_concat().await
    }

    async fn run_job(
        &self,
        job: Job,
        citations: UnboundedSender<Vec<CitationDigest>>,
    ) -> Result<Vec<LoadedRobot>, QueryError> {
        let (mut inputs, mut fetched_segments) = (Vec::with_capacity(job.len()), Vec::new());
        for (plan, mut loaded) in job {
            let fetched = self.session.fetcher.fetch_segments(&plan).await?;
            // A caller that needs no citations has closed the channel.
            let _ = citations.unbounded_send(fetched.citations);
            let mut evidence = self.create_evidence(&plan.robot);
            let defects = [list_expiry_defects(fetched.tombstones), fetched.revoked].concat();
            Omissions::from_unreadable(&fetched.unreadable).add_to_evidence(&mut evidence);
            let has_new_defect =
                loaded.as_mut().is_some_and(|robot| robot.add_defects([&defects[..], &fetched.unreadable].concat()));
            // Seals that stand for a robot's entries give no interval.
            let unlinked = if plan.presence.is_none() { plan.unlinked_sequences } else { Vec::new() };
            let has_new_defect =
                has_new_defect | loaded.as_mut().is_some_and(|robot| robot.add_unlinked_sequences(&unlinked));
            evidence.record.unlinked_sequences = Vec::from_iter(BTreeSet::from_iter(unlinked));
            evidence.record.defects.extend(defects);
            match &mut loaded {
                Some(robot) => robot.add_preceding_ranges(fetched.preceding_ranges),
                None => evidence.record.preceding_ranges = fetched.preceding_ranges,
            }
            evidence.is_available = fetched.is_confirmed && !has_ambiguous_loss(&evidence.record.defects);
            let flags = [fetched.is_available, fetched.has_expired_payloads];
            fetched_segments.push(fetched.segments);
            if let Some(proof) = plan.presence {
                proof.add_to(&mut evidence);
            }
            inputs.push((
                plan.robot.id,
                evidence,
                (Vec::new(), Vec::new()),
                loaded,
                has_new_defect,
                plan.skipped,
                flags,
            ));
        }
        drop(citations);
        for ((_, evidence, (batches, undecoded), ..), segments) in inputs.iter_mut().zip(fetched_segments) {
            // A single batch is decoded in the job that links it.
            match segments.iter().map(|segment| segment.bytes.len()).sum::<usize>() < BATCH_BYTES {
                true => *undecoded = segments,
                false => *batches = self.decode_segments(segments, evidence).await?,
            }
        }
        let header = self.header.clone();
        let link = move |(id, evidence, (mut batches, undecoded), loaded, has_new_defect, skipped, flags): (
            _,
            RobotEvidence,
            (Vec<_>, Vec<_>),
            Option<DecodedRobot>,
            bool,
            _,
            _,
        )| {
            if !undecoded.is_empty() {
                batches.push(SegmentBatch::decode(&header, &evidence.record, undecoded, DECODE_OPTIONS)?);
            }
            let mut robot = loaded.map_or_else(|| decode_robot(&header, evidence, DECODE_OPTIONS), Ok)?;
            robot.add_skipped_entries(skipped);
            if has_new_defect || !batches.is_empty() {
                robot.add_batches(&header, batches)?;
            }
            Ok::<_, EvidenceError>((id, robot, flags))
        };
        let link_all = move || inputs.into_iter().map(link).collect::<Result<_, _>>();
        Ok(self.session.platform.run_blocking(WorkClass::Query, link_all).await?)
    }

    /// Decodes in small jobs, so that a busy robot neither bounds the latency nor delays other queries.
    async fn decode_segments(
        &self,
        segments: Vec<EvidenceSegment>,
        robot: &RobotEvidence,
    ) -> Result<Vec<SegmentBatch>, EvidenceError> {
        let byte_count: usize = segments.iter().map(|segment| segment.bytes.len()).sum();
        let batch_length = segments.len() / (byte_count / BATCH_BYTES + 1) + 1;
        let decode = |start: usize| {
            let batch = segments[start..segments.len().min(start + batch_length)].to_vec();
            let (header, record) = (self.header.clone(), robot.record.clone());
            let job = move || SegmentBatch::decode(&header, &record, batch, DECODE_OPTIONS);
            self.session.platform.run_blocking(WorkClass::Query, job)
        };
        let starts = (0..segments.len()).step_by(batch_length);
        futures::stream::iter(starts).map(decode).buffered(MAX_CONCURRENT_BATCHES).try_collect().await
    }

    pub(crate) fn create_evidence(&self, robot: &Robot) -> RobotEvidence {
        let state = &self.session.state;
        let mut evidence = RobotEvidence::from_registry(state, robot);
        for finding in self.pending_findings.iter().filter(|finding| finding.robot == Some(robot.id)) {
            let other_robot = finding.other_robot.and_then(|id| state.robots.get(id));
            let record = FindingRecord::new(finding, &robot.name, other_robot.map(|other| other.name.as_str()));
            if evidence.findings.iter().all(|known| known.id != record.id) {
                evidence.findings.push(record);
            }
            evidence.record.defects.extend(DefectRecord::from_finding(finding));
        }
        if let Some(omissions) = self.omissions.get(&robot.id) {
            omissions.add_to_evidence(&mut evidence);
        }
        evidence
    }

    /// Returns the number of decoded, streamed and skipped entries.
    pub(crate) fn count_entries(&self) -> u64 {
        let count_skipped = |robot: &DecodedRobot| {
            robot.get_skipped_entries().iter().map(|(_, it)| it.sequences.get_count()).sum::<u64>()
        };
        self.robots.values().map(|robot| robot.get_entry_count() as u64 + count_skipped(robot)).sum()
    }

    /// Returns the number of entries that the selected robots have in the window.
    pub(crate) fn count_window_entries(&self) -> u64 {
        self.robots.values().map(|robot| robot.count_window_entries(&self.header)).sum()
    }

    /// Runs `inspect` over all loaded robots on the query pool.
    pub(crate) async fn inspect_robots<T: Send + 'static>(
        &mut self,
        inspect: impl FnOnce(&EvidenceHeader, &[DecodedRobot]) -> T + Send + 'static,
    ) -> T {
        let (ids, robots): (Vec<_>, Vec<_>) = std::mem::take(&mut self.robots).into_iter().unzip();
        let header = self.header.clone();
        let job = move || (inspect(&header, &robots), robots);
        let (result, robots) = self.session.platform.run_blocking(WorkClass::Query, job).await;
        self.robots = ids.into_iter().zip(robots).collect();
        result
    }

    /// States the expired payloads of the result, whose intervals must be final.
    async fn note_expired_payloads(&mut self) -> Result<(), QueryError> {
        self.update_robots(self.expired_robots.clone(), DecodedRobot::note_expired_payloads).await
    }

    /// Removes what the window's records hold of other sites than the caller's.
    pub(crate) async fn trim_to_scope(&mut self) -> Result<(), QueryError> {
        let sites = self.session.sites.clone();
        let has_other_site = |robot: &DecodedRobot| !sites.covers(robot.get_record(), Interval::UNBOUNDED);
        let ids = self.robots.iter().filter(|(_, robot)| has_other_site(robot)).map(|(id, _)| *id).collect();
        self.update_robots(ids, move |robot, header| robot.trim_to_scope(header, &sites)).await
    }

    /// Applies `update` to the loaded robots among `ids` on the query pool.
    async fn update_robots(
        &mut self,
        ids: BTreeSet<RobotId>,
        update: impl Fn(&mut DecodedRobot, &EvidenceHeader) -> Result<(), EvidenceError> + Send + 'static,
    ) -> Result<(), QueryError> {
        let (robots, header) =
            (Vec::from_iter(ids.iter().filter_map(|id| self.robots.remove_entry(id))), self.header.clone());
        if !robots.is_empty() {
            let update = move |(id, mut robot)| update(&mut robot, &header).map(|()| (id, robot));
            let job = move || robots.into_iter().map(update).collect::<Result<Vec<_>, _>>();
            self.robots.extend(self.session.platform.run_blocking(WorkClass::Query, job).await?);
        }
        Ok(())
    }

    /// Orders a copy of the entries that are loaded so far.
    pub(crate) async fn take_snapshot(&mut self) -> Result<Answer, QueryError> {
        self.load_cited_records().await?;
        self.note_expired_payloads().await?;
        let (header, sites) = (Arc::unwrap_or_clone(self.header.clone()), self.session.sites.clone());
        Ok(self
            .inspect_robots(move |_, robots| sites.assemble(cbb_evidence::assemble, header, robots.to_vec()))
            .await?)
    }

    /// Turns the loaded robots into an answer with `assemble`.
    pub(crate) async fn finish(mut self, assemble: Assembler) -> Result<Answer, QueryError> {
        self.note_expired_payloads().await?;
        let (header, robots, sites) = (Arc::unwrap_or_clone(self.header), self.robots, self.session.sites.clone());
        let job = move || sites.assemble(assemble, header, robots.into_values().collect());
        let answer = self.session.platform.run_blocking(WorkClass::Query, job).await?;
        self.session.timer.end_phase("order");
        Ok(answer)
    }
}

/// The tokens that earlier rounds have handled. Both lists are sorted.
#[derive(Default)]
pub(crate) struct HandledTokens {
    pub(crate) looked_up: Vec<CitedEntry>,
    /// A token that was only confirmed is still loaded if an unmerged citation has it.
    pub(crate) loaded: Vec<CitedEntry>,
}
