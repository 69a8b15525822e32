//! Accumulates decoded evidence over the rounds of one query.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_evidence::{
    Answer, DecodeOptions, DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader, FindingRecord, RobotEvidence,
    Selection, decode_robot,
};
use cbb_format::{ChainId, Finding, NameHash, RobotId, SequenceRange, SequenceSet};
use cbb_platform::WorkClass;
use cbb_registry::{Robot, Site};
use futures::{StreamExt, TryStreamExt};

use crate::QueryError;
use crate::expiry::list_expiry_defects;
use crate::fetch::DECODED_ENTRY_BYTES;
use crate::messages::{ChainNeed, Need, Scope};
use crate::plan::{RobotPlan, Session};

/// The most jobs of one query that read or decode at once.
const MAX_CONCURRENT_JOBS: usize = 32;
/// An entry's usual share of citations, segments and stored headers.
const LIKELY_ENTRY_BYTES: u64 = 120;
/// Robots that need no records are decoded in jobs of this many.
const ROBOTS_PER_EMPTY_JOB: usize = 256;

/// Returns the memory that `plans` certainly need, and what they probably need beyond that.
pub(crate) fn estimate_plan_memory(plans: &[RobotPlan]) -> [u64; 2] {
    let entry_count: u64 = plans.iter().map(RobotPlan::count_entries).sum();
    let payload_bytes: u64 = plans.iter().map(|plan| plan.payload_bytes).sum();
    [entry_count * DECODED_ENTRY_BYTES, entry_count * LIKELY_ENTRY_BYTES + payload_bytes / 2]
}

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
    /// The findings that this node has reported and the registry does not have yet.
    pending_findings: Vec<Finding>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(session: &'a Session, site: &Site, selection: Selection) -> Self {
        let scope = Scope {
            window: selection.window(),
            zones: selection.zones.clone(),
            circle: selection.near,
            subjects: selection.robots.iter().map(|name| NameHash::new(name)).collect(),
            clock_error_bound_ns: site.clock_error_bound_ns,
            max_entry_count: session.engine.options.memory_bytes / DECODED_ENTRY_BYTES,
        };
        let header = EvidenceHeader {
            is_registry_confirmed: session.is_state_confirmed,
            is_fork_absence_confirmed: true,
            ..EvidenceHeader::from_registry(&session.state, site, selection)
        };
        let mut pending_findings = session.engine.control.list_pending_findings(None);
        pending_findings.retain(|finding| session.state.findings.get(&finding.get_id()).is_none());
        Self { session, header: Arc::new(header), scope, robots: BTreeMap::new(), pending_findings }
    }

    /// Reads `entries`. Those of unregistered chains are skipped.
    pub(crate) async fn load_entries(&mut self, entries: EntrySet) -> Result<(), QueryError> {
        let mut needs: BTreeMap<RobotId, (Arc<Robot>, Vec<ChainNeed>)> = BTreeMap::new();
        for need in entries.0.into_values() {
            if let Some(robot) = self.session.find_cited_robot(&need.chain) {
                needs.entry(robot.id).or_insert_with(|| (robot.clone(), Vec::new())).1.push(need);
            }
        }
        let needs = needs.into_values().map(|(robot, chains)| (robot, Need::Entries(chains)));
        let plans = self.session.plan_reads(&self.scope, needs.collect()).await?;
        self.load_plans(plans).await
    }

    /// Loads the registry's records of the robots that have `chains`, which name the citations of those.
    pub(crate) async fn load_records(&mut self, chains: BTreeSet<ChainId>) -> Result<(), QueryError> {
        let robots = chains.iter().filter_map(|chain| self.session.find_cited_robot(chain));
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
    pub(crate) async fn load_plans(&mut self, mut plans: Vec<RobotPlan>) -> Result<(), QueryError> {
        let [certain_bytes, likely_bytes] = estimate_plan_memory(&plans);
        self.session.reservation.reserve(certain_bytes, likely_bytes).await?;
        // The longest job bounds the latency, so it starts first.
        plans.sort_by_key(|plan| std::cmp::Reverse(plan.payload_bytes));

        let mut jobs: Vec<Vec<_>> = Vec::new();
        let mut empty_job = Vec::new();
        for plan in plans {
            let (is_empty, loaded) = (plan.portions.is_empty(), self.robots.remove(&plan.robot.id));
            if !is_empty {
                jobs.push(vec![(plan, loaded)]);
                continue;
            }
            empty_job.push((plan, loaded));
            if empty_job.len() == ROBOTS_PER_EMPTY_JOB {
                jobs.push(std::mem::take(&mut empty_job));
            }
        }
        jobs.extend((!empty_job.is_empty()).then_some(empty_job));
        let results = futures::stream::iter(jobs).map(|job| self.run_job(job)).buffer_unordered(MAX_CONCURRENT_JOBS);
        for (id, robot, is_available) in results.try_concat().await? {
            self.robots.insert(id, robot);
            if !is_available {
                Arc::make_mut(&mut self.header).is_fork_absence_confirmed = false;
            }
        }
        Ok(())
    }

    async fn run_job(
        &self,
        job: Vec<(RobotPlan, Option<DecodedRobot>)>,
    ) -> Result<Vec<(RobotId, DecodedRobot, bool)>, QueryError> {
        let mut inputs = Vec::with_capacity(job.len());
        for (plan, loaded) in job {
            let fetched = self.session.fetch_segments(&plan).await?;
            let mut evidence = self.create_evidence(&plan.robot);
            (evidence.record.defects).extend(list_expiry_defects(fetched.expired, &self.header.selection));
            (evidence.segments, evidence.is_available) = (fetched.segments, fetched.is_available);
            if let Some(proof) = plan.presence {
                proof.add_to(&mut evidence);
            }
            inputs.push((plan.robot.id, evidence, loaded));
        }
        let header = self.header.clone();
        let decode = move |(id, evidence, loaded): (RobotId, RobotEvidence, Option<DecodedRobot>)| {
            let is_available = evidence.is_available;
            let robot = match loaded {
                Some(robot) if evidence.segments.is_empty() => robot,
                Some(mut robot) => robot.add_segments(&header, evidence.segments).map(|()| robot)?,
                None => decode_robot(&header, evidence, DecodeOptions { keep_payloads: false, verify_seals: false })?,
            };
            Ok::<_, EvidenceError>((id, robot, is_available))
        };
        let decode_all = move || inputs.into_iter().map(decode).collect::<Result<_, _>>();
        Ok(self.session.engine.platform.run_blocking(WorkClass::Query, decode_all).await?)
    }

    fn create_evidence(&self, robot: &Robot) -> RobotEvidence {
        let state = &self.session.state;
        let mut evidence = RobotEvidence::from_registry(state, robot);
        for finding in self.pending_findings.iter().filter(|finding| finding.robot == Some(robot.id)) {
            let other_robot = finding.other_robot.and_then(|id| state.robots.get(id));
            evidence.findings.push(FindingRecord::new(
                finding,
                &robot.name,
                other_robot.map(|other| other.name.as_str()),
            ));
            evidence.record.defects.extend(DefectRecord::from_finding(finding));
        }
        evidence
    }

    /// Returns the number of loaded entries.
    pub(crate) fn count_entries(&self) -> u64 {
        self.robots.values().map(|robot| robot.get_entry_count() as u64).sum()
    }

    /// Runs `inspect` over all loaded robots on the query pool.
    pub(crate) async fn inspect_robots<T: Send + 'static>(
        &mut self,
        inspect: impl FnOnce(&EvidenceHeader, &[DecodedRobot]) -> T + Send + 'static,
    ) -> T {
        let (ids, robots): (Vec<_>, Vec<_>) = std::mem::take(&mut self.robots).into_iter().unzip();
        let header = self.header.clone();
        let job = move || (inspect(&header, &robots), robots);
        let (result, robots) = self.session.engine.platform.run_blocking(WorkClass::Query, job).await;
        self.robots = ids.into_iter().zip(robots).collect();
        result
    }

    /// Turns the loaded robots into an answer with `assemble`.
    pub(crate) async fn finish(
        self,
        assemble: fn(EvidenceHeader, Vec<DecodedRobot>) -> Result<Answer, EvidenceError>,
    ) -> Result<Answer, QueryError> {
        let (header, robots) = (Arc::unwrap_or_clone(self.header), self.robots);
        let job = move || assemble(header, robots.into_values().collect());
        let answer = self.session.engine.platform.run_blocking(WorkClass::Query, job).await?;
        self.session.timer.end_phase("order");
        Ok(answer)
    }
}
