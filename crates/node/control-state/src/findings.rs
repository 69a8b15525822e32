//! Reported defects and their annotations.

use std::sync::Arc;

use cbb_format::{ChainId, Finding, FindingId, FindingKind, RobotId, SequenceSet};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::index::MultiIndex;
use crate::names::validate_length;
use crate::{CommandError, validate_name};

/// The longest annotation, finding detail or revocation reason.
pub const MAX_NOTE_BYTES: usize = 16 << 10;
/// The most annotations of one finding.
pub const MAX_ANNOTATIONS_PER_FINDING: usize = 256;
/// The most findings of one kind about one robot, or about no robot.
pub const MAX_FINDINGS_PER_ROBOT_AND_KIND: u64 = 1024;
/// From this total on, only the first finding of each robot and kind is recorded, except as [`get_finding_quota`] says.
pub const FINDING_COUNT_SOFT_LIMIT: usize = 200_000;

/// Returns the most findings of `kind` about one robot, in a table that `is_full` or not. A full table still takes the
/// kinds that give a missing span its reason, so that other robots' findings change no answer.
pub fn get_finding_quota(kind: FindingKind, is_full: bool) -> u64 {
    let decides_span = matches!(kind, FindingKind::Gap | FindingKind::RecorderLoss);
    if is_full && !decides_span { 1 } else { MAX_FINDINGS_PER_ROBOT_AND_KIND }
}

/// A person's note on a finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotation {
    pub author: String,
    pub time: i64,
    pub text: String,
}

/// A recorded finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindingRecord {
    pub id: FindingId,
    /// The first report of the defect, with the revisions until `version`.
    pub finding: Finding,
    /// The version that recorded it.
    pub version: u64,
    pub annotations: Vec<Annotation>,
}

/// The table of findings. It only grows: a revision is a further record with the same id, so that the
/// transparency log and the webhook receive it too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Findings {
    records: Vector<Arc<FindingRecord>>,
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    by_id: OrdMap<FindingId, usize>,
    by_robot: MultiIndex<RobotId, usize>,
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    counts: OrdMap<(Option<RobotId>, FindingKind), u64>,
    /// Like `by_robot`, for one kind. No quota limits the findings that have a robot as `other_robot`.
    #[serde(skip)]
    by_robot_and_kind: MultiIndex<(RobotId, FindingKind), usize>,
}

impl Serialize for Findings {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Findings {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut findings = Self::deserialize(deserializer)?;
        for (index, FindingRecord { finding, .. }) in findings.records.iter().map(Arc::as_ref).enumerate() {
            for robot in finding.robot.into_iter().chain(finding.other_robot) {
                findings.by_robot_and_kind.insert((robot, finding.kind), index);
            }
        }
        Ok(findings)
    }
}

impl Findings {
    /// Returns the finding with `id`.
    pub fn get(&self, id: &FindingId) -> Option<&Arc<FindingRecord>> {
        self.get_by_index(*self.by_id.get(id)?)
    }

    /// Returns the finding or revision that was recorded as number `index`, counting from 0.
    pub fn get_by_index(&self, index: usize) -> Option<&Arc<FindingRecord>> {
        self.records.get(index)
    }

    /// Returns the number of recorded findings and revisions.
    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// Whether no finding is recorded.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Iterates over all findings, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<FindingRecord>> {
        self.records.iter().filter(|record| self.is_current(record))
    }

    /// Iterates, oldest first, over the findings that have `robot` as `robot` or `other_robot`.
    pub fn iter_robot(&self, robot: RobotId) -> impl Iterator<Item = &Arc<FindingRecord>> {
        self.by_robot.iter(robot).filter_map(|index| self.get_by_index(index)).filter(|record| self.is_current(record))
    }

    /// Like [`Self::iter_robot`] for one `kind`, in a time that does not depend on the other kinds.
    pub fn iter_robot_kind(&self, robot: RobotId, kind: FindingKind) -> impl Iterator<Item = &Finding> {
        let records = self.by_robot_and_kind.iter((robot, kind)).filter_map(|index| self.get_by_index(index));
        records.filter(|record| self.is_current(record)).map(|record| &record.finding)
    }

    /// Whether a fork of any chain of `robot` is recorded.
    pub fn is_robot_forked(&self, robot: RobotId) -> bool {
        self.by_robot_and_kind.iter((robot, FindingKind::Fork)).next().is_some()
    }

    /// Whether a fork of `chain`, which is of `robot`, is recorded.
    pub fn is_chain_forked(&self, robot: RobotId, chain: ChainId) -> bool {
        let mut forks =
            self.by_robot_and_kind.iter((robot, FindingKind::Fork)).filter_map(|index| self.get_by_index(index));
        forks.any(|record| record.finding.chain == Some(chain))
    }

    /// Returns the sequences of `chain` that `robot` or the recorder is reported to have lost.
    pub fn list_lost_sequences(&self, robot: RobotId, chain: ChainId) -> SequenceSet {
        let kinds = [FindingKind::Gap, FindingKind::RecorderLoss];
        let losses = kinds.into_iter().flat_map(|kind| self.iter_robot_kind(robot, kind));
        losses.filter(|finding| finding.chain == Some(chain)).filter_map(|finding| finding.sequences).collect()
    }

    /// Iterates, oldest first, over the findings of `robot` that have one of `kinds`, including those that a revision has replaced.
    pub fn iter_robot_revisions(&self, robot: RobotId, kinds: &[FindingKind]) -> impl Iterator<Item = &Finding> {
        let mut indexes = Vec::from_iter(kinds.iter().flat_map(|kind| self.by_robot_and_kind.iter((robot, *kind))));
        indexes.sort_unstable();
        indexes.into_iter().filter_map(|index| Some(&self.get_by_index(index)?.finding))
    }

    /// Returns the finding of `kind` that was reported last.
    pub fn find_latest(&self, kind: FindingKind) -> Option<&Finding> {
        let records = self.records.iter().filter(|record| record.finding.kind == kind && self.is_current(record));
        records.map(|record| &record.finding).max_by_key(|finding| finding.reported_at)
    }

    fn is_current(&self, record: &Arc<FindingRecord>) -> bool {
        self.get(&record.id).is_some_and(|current| Arc::ptr_eq(current, record))
    }

    /// Whether everything that `report` states is recorded.
    pub fn contains(&self, report: &Finding) -> bool {
        self.get(&report.get_id()).is_some_and(|record| record.finding.revise(report).is_none())
    }

    /// Whether another finding with the robot and kind of `finding` is to be recorded.
    pub fn has_capacity_for(&self, finding: &Finding) -> bool {
        self.count_similar(finding) < get_finding_quota(finding.kind, self.is_full())
    }

    /// Whether the soft limit makes [`crate::Command::ReportFinding`] omit `finding`. That released command applies the
    /// limit to every kind.
    pub fn exceeds_soft_limit(&self, finding: &Finding) -> bool {
        self.is_full() && self.count_similar(finding) > 0
    }

    /// Returns each kind of which no further finding about `robot` is recorded, with its count.
    pub fn list_kinds_at_limit(&self, robot: Option<RobotId>) -> impl Iterator<Item = (FindingKind, u64)> {
        let counts = self.counts.range((robot, FindingKind::Fork)..).take_while(move |(key, _)| key.0 == robot);
        let counts = counts.map(|(key, count)| (key.1, *count));
        counts.filter(|(kind, count)| *count >= get_finding_quota(*kind, self.is_full()))
    }

    fn count_similar(&self, finding: &Finding) -> u64 {
        self.counts.get(&(finding.robot, finding.kind)).copied().unwrap_or(0)
    }

    fn is_full(&self) -> bool {
        self.len() >= FINDING_COUNT_SOFT_LIMIT
    }

    /// Records `finding` or the revision that it causes, unless it is known or over the quota.
    pub(crate) fn insert(&mut self, finding: Finding, version: u64) -> Result<(), CommandError> {
        self.insert_if(self.has_capacity_for(&finding) && !self.exceeds_soft_limit(&finding), finding, version)
    }

    /// As [`Self::insert`], also over the quota.
    pub(crate) fn insert_without_quota(&mut self, finding: Finding, version: u64) -> Result<(), CommandError> {
        self.insert_if(true, finding, version)
    }

    fn insert_if(&mut self, has_capacity: bool, finding: Finding, version: u64) -> Result<(), CommandError> {
        validate_length("finding evidence", finding.evidence.len(), Finding::MAX_EVIDENCE_BYTES)?;
        validate_length("finding detail", finding.detail.len(), MAX_NOTE_BYTES)?;
        validate_length("finding submitter", finding.submitted_by.len(), MAX_NOTE_BYTES)?;
        if self.contains(&finding) || !has_capacity {
            return Ok(());
        }
        let (id, index) = (finding.get_id(), self.records.len());
        let revise = |known: &Arc<FindingRecord>| Some((known.finding.revise(&finding)?, known.annotations.clone()));
        let (finding, annotations) = self.get(&id).and_then(revise).unwrap_or((finding, Vec::new()));
        *self.counts.entry((finding.robot, finding.kind)).or_default() += 1;
        self.by_id.insert(id, index);
        for robot in finding.robot.into_iter().chain(finding.other_robot) {
            self.by_robot.insert(robot, index);
            self.by_robot_and_kind.insert((robot, finding.kind), index);
        }
        self.records.push_back(Arc::new(FindingRecord { id, finding, version, annotations }));
        Ok(())
    }

    pub(crate) fn annotate(&mut self, id: FindingId, annotation: Annotation) -> Result<(), CommandError> {
        validate_name("annotation author", &annotation.author)?;
        validate_length("annotation text", annotation.text.len(), MAX_NOTE_BYTES)?;
        let index = *self.by_id.get(&id).ok_or_else(|| CommandError::not_found("finding", id))?;
        let annotations = &mut Arc::make_mut(&mut self.records[index]).annotations;
        // A client that retries its request sends the same note with a later time.
        if annotations.last().is_none_or(|last| last.author != annotation.author || last.text != annotation.text) {
            validate_length("annotation list", annotations.len() + 1, MAX_ANNOTATIONS_PER_FINDING)?;
            annotations.push(annotation);
        }
        Ok(())
    }
}
