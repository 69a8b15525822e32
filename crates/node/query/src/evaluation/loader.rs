//! Runs the evaluator of each robot: it reads what the evaluators request, round by round, and keeps the decoded evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_control_state::{Robot, Site};
use cbb_evidence::{
    Answer, Assembler, CitedEntry, DecodeOptions, DecodedRobot, DefectRecord, Evaluator, EvidenceError, EvidenceHeader,
    EvidenceSegment, FindingRecord, Interval, Request, RobotEvidence, SegmentBatch, Selection, Step, StrippedSegment,
    decode_robot, trim_to_scope,
};
use cbb_format::{ChainId, Finding, NameHash, RobotId, Segment, SequenceRange, SequenceSet, StreamClass};
use cbb_platform::WorkClass;
use cbb_warning::{Warning, WarningKind};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use crate::QueryError;
use crate::evaluation::session::QuerySession;
use crate::lookup::expiry::list_expiry_defects;
use crate::lookup::lost_ranges::has_unreadable_fork;
use crate::lookup::messages::ReadRequest;
use crate::lookup::scope::LookupScope;
use crate::reading::context_budget::can_stream_entries;
use crate::reading::plan::{Omissions, RobotPlan};
use crate::reading::targets::TargetStatus;

/// An evaluation that gets no prefetch takes about two rounds for each doubling of its stream.
pub(crate) const MAX_ROUNDS: usize = 128;
/// The most jobs of one query that read or decode at once.
const MAX_CONCURRENT_JOBS: usize = 48;
/// A robot's segments are decoded in batches of about this many compressed bytes, some at once.
const BATCH_BYTES: usize = 384 << 10;
const MAX_CONCURRENT_BATCHES: usize = 4;
/// An incomplete robot that was elsewhere is read if it has fewer entries, and then proves its own holes.
const MIN_ATTESTED_ENTRIES: u64 = 500;
/// Robots that need no call to a replica are decoded together, until they and their records are this many.
const SHARED_JOB_ITEMS: usize = 256;
/// This many entries without a payload take about as long to decode as a live record.
const STRIPPED_ENTRIES_PER_ITEM: usize = 32;

/// A record that only dates other entries is decoded whole up to this length. A second pass would cost more than it saves.
const MAX_WHOLE_CLOCK_ENTRIES: u64 = 1024;

/// One robot during one round.
struct RobotRound {
    robot: Arc<Robot>,
    /// What earlier rounds have loaded.
    loaded: Option<DecodedRobot>,
    evaluator: Evaluator,
}

/// The robots that one thread decodes and evaluates.
type Job = Vec<(RobotPlan, RobotRound)>;

/// What a round has read of one robot, and has yet to evaluate.
struct RobotInput {
    round: RobotRound,
    /// Becomes the robot if none is loaded.
    evidence: RobotEvidence,
    plan: RobotPlan,
    batches: Vec<SegmentBatch>,
    undecoded_segments: Vec<EvidenceSegment>,
    /// Whether the loaded robot must be evaluated again even without a further segment.
    is_changed: bool,
    /// Whether a quorum served it.
    is_available: bool,
    has_expired_payloads: bool,
}

impl RobotInput {
    /// Adds the segments to the robot, and polls its evaluator.
    fn evaluate(mut self, header: &EvidenceHeader, options: DecodeOptions) -> Result<RobotOutput, EvidenceError> {
        let RobotRound { robot, loaded, mut evaluator } = self.round;
        let stripped = self.plan.stripped.map(|(stream, segments)| {
            let sequences = segments.iter().map(|segment| segment.sequences).collect();
            self.undecoded_segments.extend(segments.into_iter().map(StrippedSegment::into_evidence));
            (stream, sequences)
        });
        if !self.undecoded_segments.is_empty() {
            self.batches.push(SegmentBatch::decode(header, &self.evidence.record, self.undecoded_segments, options)?);
        }
        let mut loaded = loaded.map_or_else(|| decode_robot(header, self.evidence, options), Ok)?;
        loaded.add_skipped_entries(self.plan.skipped);
        stripped.into_iter().for_each(|(stream, sequences)| loaded.add_stripped(stream, sequences));
        self.plan.streamed.into_iter().for_each(|entries| loaded.add_streamed(entries));
        if self.is_changed || !self.batches.is_empty() {
            loaded.add_batches(header, self.batches)?;
        }
        self.plan.inventories.into_iter().for_each(|inventory| evaluator.add_inventory(inventory));
        let step = evaluator.poll(header, &mut loaded)?;
        let Self { is_available, has_expired_payloads, .. } = self;
        Ok(RobotOutput { robot, loaded, evaluator, step, is_available, has_expired_payloads })
    }
}

/// One robot after a round.
pub(crate) struct RobotOutput {
    robot: Arc<Robot>,
    loaded: DecodedRobot,
    evaluator: Evaluator,
    step: Step,
    is_available: bool,
    has_expired_payloads: bool,
}

/// Single entries of any robots. Each chain has the earliest boot in which its entries are expected.
#[derive(Default)]
pub(crate) struct EntrySet(BTreeMap<ChainId, (SequenceSet, u32)>);

impl EntrySet {
    /// Adds `sequences` of `chain`, which are expected in `boot`.
    pub(crate) fn insert(&mut self, chain: ChainId, sequences: SequenceRange, boot: u32) {
        let (set, min_boot) = self.0.entry(chain).or_insert((SequenceSet::default(), boot));
        set.insert(sequences);
        *min_boot = boot.min(*min_boot);
    }
}

/// The evidence that a query has read so far.
pub(crate) struct Loader<'a> {
    pub(crate) session: &'a QuerySession,
    pub(crate) header: Arc<EvidenceHeader>,
    pub(crate) scope: LookupScope,
    pub(crate) robots: BTreeMap<RobotId, DecodedRobot>,
    evaluators: BTreeMap<RobotId, Evaluator>,
    decoding_slots: Semaphore,
    /// Whether the decompressed payloads stay in memory.
    pub(crate) keeps_payloads: bool,
    /// What the replicas said of some cited entries while the window was planned, in ascending order.
    pub(crate) target_statuses: Vec<(CitedEntry, TargetStatus)>,
    pub(crate) handled_tokens: HandledTokens,
    /// The [`RobotPlan::holes`] of the window lookup.
    pub(crate) holes: BTreeMap<ChainId, SequenceSet>,
    /// `Some` if the caller uses only these sequences of each chain. All other records are then read only for their
    /// clocks.
    only_targets: Option<BTreeMap<ChainId, SequenceSet>>,

    pub(crate) omissions: BTreeMap<RobotId, Omissions>,
    /// The robots that the selection does not name, and that can lack events of the window.
    pub(crate) incomplete_observers: Vec<String>,
    /// The robots of which a record with expired payloads was read.
    expired_robots: BTreeSet<RobotId>,
    /// The findings that this node has reported and the registry does not have yet.
    pending_findings: Vec<Finding>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(session: &'a QuerySession, site: &Site, selection: Selection) -> Self {
        let cutoffs = session.state.retention.rules.compute_cutoffs(session.platform.clock.get_wall_time());
        let scope = LookupScope {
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
            holes: BTreeMap::new(),
            only_targets: None,
            evaluators: BTreeMap::new(),
            decoding_slots: Semaphore::new(session.platform.executor.get_parallelism()),
            keeps_payloads: false,
            omissions: BTreeMap::new(),
            incomplete_observers: Vec::new(),
            expired_robots: BTreeSet::new(),

            target_statuses: Vec::new(),
            pending_findings,
        }
    }

    /// Like [`Self::load_entries`], for a caller that uses no other entry, and makes no bundle.
    pub(crate) async fn load_only_entries(&mut self, entries: EntrySet) -> Result<(), QueryError> {
        self.only_targets = Some(entries.0.iter().map(|(chain, (sequences, _))| (*chain, sequences.clone())).collect());
        // A plan counts whole blocks, of which few entries stay in memory. The limits on actual memory still apply.
        self.scope.max_entry_count = u64::MAX;
        self.load_entries(entries).await
    }

    /// Reads `entries`. Those of unregistered chains are skipped.
    pub(crate) async fn load_entries(&mut self, entries: EntrySet) -> Result<(), QueryError> {
        let mut requests = BTreeMap::<RobotId, (Arc<Robot>, Vec<_>)>::new();
        for (chain, (sequences, min_boot)) in entries.0 {
            let Some(robot) = self.session.shards.find_cited_robot(&chain) else { continue };
            let (_, requests) = requests.entry(robot.id).or_insert_with(|| (robot.clone(), Vec::new()));
            let evaluator = self.evaluators.entry(robot.id).or_default();
            let request = evaluator.select_entries(self.robots.get(&robot.id), chain, &sequences, min_boot);
            // Without a window, the caller can list the other entries of the same records too.
            let lists_neighbours = self.scope.window.to == i64::MIN && self.only_targets.is_none();
            let clocks = lists_neighbours.then_some(Request::Clocks(sequences));
            requests.extend(clocks.into_iter().chain(request).map(|request| (chain, request)));
        }
        let mut read_requests = Vec::new();
        for (id, (robot, requests)) in requests {
            let step = match self.robots.get_mut(&id).filter(|_| requests.is_empty()) {
                Some(loaded) => self.evaluators.entry(id).or_default().poll(&self.header, loaded)?,
                None => Step::Read(requests),
            };
            read_requests.extend(create_read_request(robot, step));
        }
        self.load_read_requests(read_requests).await.map(drop)
    }

    /// Makes the next read of each of `tokens` ask the replicas even for a loaded entry, which can contradict the token.
    pub(crate) fn expect_forks(&mut self, tokens: &[CitedEntry]) {
        for (chain, robot) in tokens.iter().filter_map(|token| self.session.shards.find_cited_chain(token)) {
            self.evaluators.entry(robot.id).and_modify(|evaluator| evaluator.forget_inventory(chain));
        }
    }

    /// Reads `read_requests`, and returns whether there were any.
    async fn load_read_requests(&mut self, read_requests: Vec<(Arc<Robot>, ReadRequest)>) -> Result<bool, QueryError> {
        let has_read_requests = !read_requests.is_empty();
        let plans = self.session.planner.plan_reads(&self.scope, read_requests).await?;
        self.load_plans(plans).await.map(|()| has_read_requests)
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

    /// Reads and decodes what `plans` name, and then whatever the evaluators of their robots request.
    pub(crate) async fn load_plans(&mut self, mut plans: Vec<RobotPlan>) -> Result<(), QueryError> {
        for _ in 0..MAX_ROUNDS {
            if plans.is_empty() {
                return Ok(());
            }
            let take_round = |mut plan: RobotPlan| {
                let (robot, loaded) = (plan.robot.clone(), self.robots.remove(&plan.robot.id));
                if let Some(streamed) = loaded.as_ref().and_then(DecodedRobot::get_streamed) {
                    plan.remove_entries(streamed.get_stream(), streamed.get_sequences());
                }
                (plan, RobotRound { evaluator: self.evaluators.remove(&robot.id).unwrap_or_default(), robot, loaded })
            };
            let jobs = group_into_jobs(plans.into_iter().map(take_round).collect());
            let outputs = self.run_jobs(futures::stream::iter(jobs)).await?;
            plans = self.finish_round(outputs).await?;
        }
        Err(QueryError::Interrupted(format!("the evaluation requested entries in each of {MAX_ROUNDS} rounds")))
    }

    /// Reads and decodes each list of `plans` as it arrives. None of their robots is loaded yet.
    pub(crate) async fn run_first_round(
        &self,
        plans: impl Stream<Item = Vec<RobotPlan>> + Send,
    ) -> Result<Vec<RobotOutput>, QueryError> {
        fn create_jobs(plans: Vec<RobotPlan>) -> impl Stream<Item = Job> {
            let create_round = |robot| RobotRound { robot, loaded: None, evaluator: Evaluator::default() };
            let rounds = plans.into_iter().map(|plan| (create_round(plan.robot.clone()), plan));
            futures::stream::iter(group_into_jobs(rounds.map(|(round, plan)| (plan, round)).collect()))
        }
        self.run_jobs(plans.flat_map(create_jobs)).await
    }

    async fn run_jobs(&self, jobs: impl Stream<Item = Job> + Send) -> Result<Vec<RobotOutput>, QueryError> {
        jobs.map(|job| self.run_job(job)).buffer_unordered(MAX_CONCURRENT_JOBS).try_concat().await
    }

    /// Keeps the robots of `outputs`, and returns the plans of what their evaluators request.
    pub(crate) async fn finish_round(&mut self, outputs: Vec<RobotOutput>) -> Result<Vec<RobotPlan>, QueryError> {
        let mut read_requests = Vec::new();
        for RobotOutput { robot, loaded, evaluator, step, is_available, has_expired_payloads } in outputs {
            self.expired_robots.extend(has_expired_payloads.then_some(robot.id));
            self.robots.insert(robot.id, loaded);
            self.evaluators.insert(robot.id, evaluator);
            if !is_available {
                Arc::make_mut(&mut self.header).is_fork_absence_confirmed = false;
            }
            if step != Step::Done {
                tracing::debug!(robot = robot.name, ?step, "an evaluator needs a further round");
            }
            read_requests.extend(create_read_request(robot, step));
        }
        if read_requests.is_empty() {
            read_requests = self.remove_unconfirmed_streams()?;
        }
        read_requests.sort_by_key(|(robot, _)| robot.id);
        let plans = self.session.planner.plan_reads(&self.scope, read_requests).await?;
        let entry_count = self.count_entries() + plans.iter().map(RobotPlan::count_entries).sum::<u64>();
        if !plans.is_empty() && entry_count > self.scope.max_entry_count {
            return Err(QueryError::from_entry_count(entry_count));
        }
        Ok(plans)
    }

    /// Returns whether replicas send some entries directly to the client.
    pub(crate) fn has_streamed_entries(&self) -> bool {
        self.robots.values().any(|robot| robot.get_streamed().is_some())
    }

    /// Decodes the streamed entries that a later change has contradicted, and returns whether there were any.
    pub(crate) async fn load_unconfirmed_streams(&mut self) -> Result<bool, QueryError> {
        let read_requests = self.remove_unconfirmed_streams()?;
        self.load_read_requests(read_requests).await
    }

    /// Removes the streamed entries that the decoded ones contradict, and all if too few remain. Returns their reads.
    fn remove_unconfirmed_streams(&mut self) -> Result<Vec<(Arc<Robot>, ReadRequest)>, QueryError> {
        let mut requests = Vec::new();
        for (&id, robot) in &mut self.robots {
            requests.extend(robot.remove_invalid_streamed(&self.header)?.map(|request| (id, request)));
        }
        if !can_stream_entries(self.robots.values().filter_map(DecodedRobot::get_streamed)) {
            for (&id, robot) in &mut self.robots {
                requests.extend(robot.remove_streamed(&self.header)?.map(|request| (id, request)));
            }
        }
        let describe =
            |(id, request)| Some((self.session.state.robots.get(id)?.clone(), ReadRequest::Requests(vec![request])));
        Ok(requests.into_iter().filter_map(describe).collect())
    }

    async fn run_job(&self, job: Job) -> Result<Vec<RobotOutput>, QueryError> {
        let mut inputs = Vec::with_capacity(job.len());
        for (plan, round) in job {
            inputs.push(self.read_robot(plan, round).await?);
        }
        let (header, options) = (self.header.clone(), self.get_decode_options());
        let evaluate =
            move || inputs.into_iter().map(|input| input.evaluate(&header, options)).collect::<Result<_, _>>();
        Ok(self.run_decoding(evaluate).await?)
    }

    /// Runs `job` on the query pool. That has one FIFO queue for each user, in which the short jobs of the user's other
    /// queries would otherwise wait for all the decoding of this one.
    async fn run_decoding<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let _permit = self.decoding_slots.acquire().await;
        self.session.platform.run_blocking(WorkClass::Query, job).await
    }

    /// Reads the records of `plan`, and applies what the replicas have stated to `round`.
    async fn read_robot(&self, mut plan: RobotPlan, mut round: RobotRound) -> Result<RobotInput, QueryError> {
        let mut fetched = self.session.fetcher.fetch_segments(&plan).await?;
        let mut evidence = self.create_evidence(&plan.robot);
        let defects = [list_expiry_defects(fetched.tombstones), fetched.revoked].concat();
        // Seals that stand for a robot's entries give no interval.
        let unlinked = if plan.presence.is_none() { &plan.unlinked_sequences[..] } else { &[] };
        if plan.has_window {
            let (sites, record, window) = (&self.session.sites, &evidence.record, self.scope.window);
            let is_covered = sites.covers(record, Interval::new(window.from, window.to));
            let windows = if is_covered { vec![window] } else { sites.list_windows(record, window) };
            round.evaluator.select_windows(windows, self.session.needs_any_location);
        }
        let mut is_changed = false;
        if let Some(robot) = &mut round.loaded {
            is_changed = robot.add_defects([&defects[..], &fetched.unreadable].concat())
                | robot.add_unlinked_sequences(unlinked);
            robot.add_preceding_ranges(fetched.preceding_ranges);
            // The evaluator takes each request as answered, so a verdict must name the ones that were not.
            if round.evaluator.has_windows() {
                is_changed |= robot.add_defects(plan.omissions.iter_unreadable().collect());
                let is_unavailable = !fetched.is_confirmed || has_unreadable_fork(&robot.get_record().defects);
                is_changed |= is_unavailable && robot.mark_unavailable();
            }
        } else {
            Omissions::from_unreadable(&fetched.unreadable).add_to_evidence(&mut evidence);
            evidence.record.unlinked_sequences = Vec::from_iter(BTreeSet::from_iter(unlinked.iter().copied()));
            evidence.record.defects.extend(defects);
            evidence.record.preceding_ranges = fetched.preceding_ranges;
            evidence.is_available = fetched.is_confirmed && !has_unreadable_fork(&evidence.record.defects);
            plan.presence.take().into_iter().for_each(|proof| proof.add_to(&mut evidence));
        }
        let clock_segments = self.take_clock_segments(&plan, &mut fetched.segments);
        // A single batch is decoded in the job that links it.
        let (mut batches, undecoded_segments) =
            match fetched.segments.iter().map(|segment| segment.bytes.len()).sum::<usize>() < BATCH_BYTES {
                true => (Vec::new(), fetched.segments),
                false => (self.decode_segments(fetched.segments, &evidence).await?, Vec::new()),
            };
        if !clock_segments.is_empty() {
            let (header, record, options) = (self.header.clone(), evidence.record.clone(), self.get_decode_options());
            let decode = move || SegmentBatch::decode_clock_entries(&header, &record, clock_segments, options);
            batches.push(self.run_decoding(decode).await?);
        }
        let (is_available, has_expired_payloads) = (fetched.is_available, fetched.has_expired_payloads);
        Ok(RobotInput {
            round,
            evidence,
            plan,
            batches,
            undecoded_segments,
            is_changed,
            is_available,
            has_expired_payloads,
        })
    }

    /// Removes and returns those of the `segments` of `plan` that are large, and only date [`Self::only_targets`].
    fn take_clock_segments(&self, plan: &RobotPlan, segments: &mut Vec<EvidenceSegment>) -> Vec<EvidenceSegment> {
        // Only the entries between an anchor and a target show that both are of one branch.
        let is_linear =
            plan.inventories.iter().all(|inventory| inventory.class == StreamClass::Sealed && !inventory.is_forked);
        let Some(targets) = self.only_targets.as_ref().filter(|_| is_linear) else { return Vec::new() };
        let has_only_clocks = |segment: Segment| {
            segment.sequences.get_count() > MAX_WHOLE_CLOCK_ENTRIES
                && targets.get(&segment.chain).is_none_or(|sequences| !sequences.overlaps(segment.sequences))
        };
        segments.extract_if(.., |segment| Segment::parse(segment.bytes.clone()).is_ok_and(has_only_clocks)).collect()
    }

    /// Seals were checked at ingest, and the records have checksums.
    fn get_decode_options(&self) -> DecodeOptions {
        DecodeOptions { keep_payloads: self.keeps_payloads, verify_seals: false }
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
            let options = self.get_decode_options();
            let job = move || SegmentBatch::decode(&header, &record, batch, options);
            self.run_decoding(job)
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
            robot.get_skipped_entries().iter().map(|(_, skipped)| skipped.sequences.get_count()).sum::<u64>()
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
    async fn record_expired_payloads(&mut self) -> Result<(), QueryError> {
        let fetcher = self.session.fetcher.clone();
        let update = move |robot: &mut DecodedRobot, header: &_| {
            robot.record_expired_payloads(header, &fetcher.expired_digests.read())
        };
        self.update_robots(self.expired_robots.clone(), update).await
    }

    /// Removes what the window's records hold of other sites than the caller's.
    pub(crate) async fn trim_to_scope(&mut self) -> Result<(), QueryError> {
        let sites = self.session.sites.clone();
        let has_other_site = |robot: &DecodedRobot| !sites.covers(robot.get_record(), Interval::UNBOUNDED);
        let ids = self.robots.iter().filter(|(_, robot)| has_other_site(robot)).map(|(id, _)| *id);
        let ids = BTreeSet::from_iter(ids);
        self.evaluators
            .iter_mut()
            .filter(|(id, _)| ids.contains(id))
            .for_each(|(_, evaluator)| evaluator.forget_searches());
        self.update_robots(ids, move |robot, header| trim_to_scope(robot, header, &sites)).await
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
        self.record_expired_payloads().await?;
        let (header, sites) = (Arc::unwrap_or_clone(self.header.clone()), self.session.sites.clone());
        Ok(self
            .inspect_robots(move |_, robots| sites.assemble(cbb_evidence::assemble, header, robots.to_vec()))
            .await?)
    }

    /// Turns the loaded robots into an answer with `assemble`.
    pub(crate) async fn finish(mut self, assemble: Assembler) -> Result<Answer, QueryError> {
        self.record_expired_payloads().await?;
        let (header, robots, sites) = (Arc::unwrap_or_clone(self.header), self.robots, self.session.sites.clone());
        let job = move || sites.assemble(assemble, header, robots.into_values().collect());
        let mut answer = self.session.platform.run_blocking(WorkClass::Query, job).await?;
        self.incomplete_observers.sort_unstable();
        let label = "These other robots can lack events of the window, and such an event can name a selected robot";
        answer.add_warnings(Warning::from_names(WarningKind::ObserversIncomplete, label, &self.incomplete_observers));
        self.session.timer.end_phase("order");
        Ok(answer)
    }
}

/// Gives each robot that needs a call to a replica a job of its own, and lets the others share jobs.
fn group_into_jobs(mut rounds: Vec<(RobotPlan, RobotRound)>) -> Vec<Job> {
    // The longest job bounds the latency, so it starts first.
    rounds.sort_by_key(|(plan, _)| std::cmp::Reverse(plan.payload_bytes));
    let (mut jobs, mut shared_job, mut item_count) = (Vec::new(), Vec::new(), 0);
    for (plan, round) in rounds {
        if !plan.is_self_contained() {
            jobs.push(vec![(plan, round)]);
            continue;
        }
        let stripped = plan.stripped.iter().flat_map(|(_, segments)| segments);
        let stripped_count: u64 = stripped.map(|segment| segment.sequences.get_count()).sum();
        item_count += 1 + plan.records.len() + stripped_count as usize / STRIPPED_ENTRIES_PER_ITEM;
        shared_job.push((plan, round));
        if item_count >= SHARED_JOB_ITEMS {
            jobs.push(std::mem::take(&mut shared_job));
            item_count = 0;
        }
    }
    jobs.extend((!shared_job.is_empty()).then_some(shared_job));
    jobs
}

/// Returns what `robot` needs for `step`, unless it is done.
fn create_read_request(robot: Arc<Robot>, step: Step) -> Option<(Arc<Robot>, ReadRequest)> {
    match step {
        Step::ReadWindow => Some((robot, ReadRequest::Window { accepts_seals: false })),
        Step::Read(requests) => Some((robot, ReadRequest::Requests(requests))),
        Step::Done => None,
    }
}

/// The tokens that earlier rounds have handled. Both lists are sorted.
#[derive(Default)]
pub(crate) struct HandledTokens {
    pub(crate) looked_up: Vec<CitedEntry>,
    /// A token that was only confirmed is still loaded if an unmerged citation has it.
    pub(crate) loaded: Vec<CitedEntry>,
}
