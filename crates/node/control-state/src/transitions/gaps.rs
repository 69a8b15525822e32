//! Opens, closes and accepts the gaps in the lineage.

use cbb_format::{Finding, FindingKind, NodeId, ShardId, Timestamp};

use crate::gaps::{Gap, GapAcceptance, GapCause, GapState, GapSummary, LineageCommand, MergedHistory, format_time};
use crate::names::validate_length;
use crate::{
    Annotation, AttestationKind, Command, CommandError, ControlState, MAX_NOTE_BYTES, Position, Restoration,
    Transparency, TransparencyCommand,
};

/// The end of the gaps of a restoration that is not complete.
const RESTORATION_END: i64 = i64::MAX;
/// A position has the time of a tree's round, and a recovered tree can have its own, earlier time. Trees are 2 s apart.
const MAX_ROUND_DELAY_NS: i64 = 1_500_000_000;

impl ControlState {
    fn summarize_gap(&self, index: usize, gap: &Gap) -> GapSummary {
        let missing = Vec::from_iter(gap.positions.iter().filter(|position| !self.contains_mark(&position.head)));
        let from = missing.iter().map(|position| self.find_fork_time(position)).chain(gap.presumed_from).min();
        let lacks_change = missing.iter().any(|position| !self.contains_mark(&position.last_change));
        let state = match (from, gap.to) {
            (None, _) => GapState::Closed,
            (Some(_), Some(_)) => GapState::Accepted,
            (Some(_), None) => GapState::Open,
        };
        GapSummary {
            id: index as u32 + 1,
            state,
            cause: gap.cause.clone(),
            detected_at: gap.detected_at,
            from: from.unwrap_or(gap.detected_at),
            to: gap.to.filter(|to| *to != RESTORATION_END),
            // Until an operator decides, a robot that is offline may hold a later position.
            affects_registry: state == GapState::Open || lacks_change || gap.presumed_from.is_some(),
            acceptance: gap.acceptance.clone(),
        }
    }

    /// Returns every gap, oldest first. A restore that has lost nothing is left out.
    pub fn list_gaps(&self) -> Vec<GapSummary> {
        // Until the first era, the flag of format version 2 stands for its gap.
        let recorded_gap = self.state_archive.is_rolled_back.then(|| self.create_recorded_rollback());
        let gaps = self.lineage.gaps.iter().chain(&recorded_gap).enumerate();
        let summaries = gaps.map(|(index, gap)| (self.summarize_gap(index, gap), gap.finding.is_some()));
        let summaries = summaries.filter(|(gap, has_finding)| *has_finding || gap.state != GapState::Closed);
        summaries.map(|(gap, _)| gap).collect()
    }

    /// Returns the gaps that are not closed and overlap `from..=to`.
    pub fn list_overlapping_gaps(&self, from: i64, to: i64) -> Vec<GapSummary> {
        self.list_gaps().into_iter().filter(|gap| gap.overlaps(from, to)).collect()
    }

    /// Returns the gap that awaits an operator. There is at most one.
    pub fn find_open_gap(&self) -> Option<GapSummary> {
        self.list_gaps().into_iter().find(|gap| gap.state == GapState::Open)
    }

    /// Fails if this state may lack a hold, so that it must not delete anything.
    pub fn check_deletion(&self) -> Result<(), CommandError> {
        if self.is_being_restored() {
            return Err(CommandError::Conflict(
                "the restore is not complete, and a disk can still return holds; start every node or declare it lost"
                    .to_owned(),
            ));
        }
        self.find_open_gap().map_or(Ok(()), |gap| Err(CommandError::Conflict(gap.describe())))
    }

    /// Whether this state has the changes up to `position`, or a gap that names them.
    pub fn accounts_for(&self, position: &Position) -> bool {
        self.contains_mark(&position.head) || self.lineage.gaps.iter().any(|gap| gap.has_position(&position.head))
    }

    /// Whether the refusal with `discriminator` has been reported.
    pub fn has_judged_refusal(&self, discriminator: u64) -> bool {
        self.lineage.judged_refusals.contains(&discriminator)
    }

    /// Returns the command that judges the refusal of `witness`, which has cosigned a checkpoint of `size`, unless that would
    /// change nothing. A witness repeats its refusal, so an import can still resolve one that has opened a gap.
    pub fn create_refusal_command(
        &self,
        discriminator: u64,
        witness: String,
        size: u64,
        node: NodeId,
        time: i64,
    ) -> Option<Command> {
        let is_merged = self.has_imported_checkpoint(size);
        if self.has_judged_refusal(discriminator) && !(is_merged && self.find_presumed_gap(&witness).is_some()) {
            return None;
        }
        Some(Command::Lineage(match is_merged || self.has_gap_since_cold_start() {
            true => LineageCommand::DismissRefusal { discriminator, merged_witness: is_merged.then_some(witness) },
            false => LineageCommand::ReportRefusal { discriminator, witness, node, time },
        }))
    }

    /// Whether a merged history has a log of at least `size`, and the witnesses have cosigned that log after this one.
    fn has_imported_checkpoint(&self, size: u64) -> bool {
        let get_cosigned_time = |log: &Transparency| {
            log.get_attestations(AttestationKind::Cosignatures).get_latest().map(|link| link.time_ns)
        };
        self.imports.logs.by_fork_era.iter().any(|(era, log)| {
            self.lineage.merged_eras.contains_key(era)
                && log.head.frontier.get_size() >= size
                && get_cosigned_time(&log.head) > get_cosigned_time(&self.transparency)
        })
    }

    /// Returns the index of the open gap, if it presumes a loss because of a refusal of `witness`.
    fn find_presumed_gap(&self, witness: &str) -> Option<usize> {
        let is_of_witness = |gap: &Gap| matches!(&gap.cause, GapCause::Witness(name) if name == witness);
        self.lineage.gaps.iter().position(|gap| gap.to.is_none() && gap.presumed_from.is_some() && is_of_witness(gap))
    }

    /// Whether a gap already accounts for the last start of a majority. The archive opens its gap before the era's check
    /// records that start.
    fn has_gap_since_cold_start(&self) -> bool {
        let start_time = self.lineage.cold_start_time.filter(|_| self.lineage.is_checked);
        let mut rollbacks = self.lineage.gaps.iter().filter(|gap| gap.cause != GapCause::Restore);
        start_time.is_some_and(|time| rollbacks.any(|gap| gap.detected_at > time))
    }

    /// Returns the command by which another state declares that it has taken over the changes of this one, which was
    /// on the disk of `node`.
    pub fn create_merge_history_command(&self, node: Option<NodeId>) -> Command {
        let positions = self.lineage.gaps.iter().flat_map(|gap| &gap.positions);
        let presumed_gaps = self.lineage.gaps.iter().filter(|gap| gap.presumed_from.is_some());
        Command::Lineage(LineageCommand::MergeHistory(Box::new(MergedHistory {
            node,
            head: self.get_head(),
            marks: self.iter_known_marks().collect(),
            members: self.nodes.iter_members().map(|node| node.id).collect(),
            missing_positions: positions.filter(|position| !self.contains_mark(&position.head)).cloned().collect(),
            presumed_to: presumed_gaps.map(|gap| gap.to.unwrap_or(i64::MAX)).max(),
            archive_number: self.state_archive.reserved_number,
        })))
    }

    pub(crate) fn apply_lineage_command(&mut self, command: LineageCommand) -> Result<(), CommandError> {
        let mut reporter = None;
        if !self.lineage.has_eras() {
            self.end_any_era(self.version.saturating_sub(1), i64::MIN);
            self.await_all_lost_replicas(self.get_passed_time());
        }
        match command {
            LineageCommand::StartEra { nonce } => self.start_era(nonce),
            LineageCommand::CheckEra { era, is_inherited } => self.check_era(era, is_inherited),
            LineageCommand::ReportPosition { position, cause, node, time } => {
                self.add_missing_position(*position, cause, time);
                reporter = Some(node);
            }
            LineageCommand::ReportRefusal { discriminator, witness, node, time } => {
                self.judge_refusal(discriminator, witness, time);
                reporter = Some(node);
            }
            LineageCommand::DismissRefusal { discriminator, merged_witness } => {
                self.lineage.judged_refusals.insert(discriminator);
                if let Some(index) = merged_witness.and_then(|witness| self.find_presumed_gap(&witness)) {
                    self.lineage.gaps[index].presumed_from = None;
                    self.lineage.change_version = self.version;
                }
            }
            LineageCommand::AcceptGap { id, acceptance } => self.accept_gap(id, acceptance)?,
            LineageCommand::MergeHistory(history) => {
                reporter = history.node;
                self.merge_history(*history);
            }
        }
        self.update_gap_findings(reporter)
    }

    /// Returns the index of the open gap, which it creates if there is none.
    fn open_gap(&mut self, cause: GapCause, time: i64) -> usize {
        self.lineage.cold_start_time = None;
        self.find_open_gap().map(|gap| gap.id as usize - 1).unwrap_or_else(|| {
            self.lineage.gaps.push_back(Gap::new(cause, time));
            self.lineage.gaps.len() - 1
        })
    }

    fn add_missing_position(&mut self, position: Position, cause: GapCause, time: i64) {
        if self.accounts_for(&position) {
            return;
        }
        // An acceptance covers the histories that ran before it, whenever their witnesses report.
        let is_covering = |gap: &Gap| gap.to.is_some_and(|to| to == RESTORATION_END || position.head.time < to);
        let index = self.lineage.gaps.iter().position(is_covering).unwrap_or_else(|| self.open_gap(cause, time));
        let gap = &mut self.lineage.gaps[index];
        gap.positions.retain(|known| known.head.era != position.head.era);
        gap.positions.push(position);
        if gap.cause == GapCause::Archive {
            gap.presumed_from = None;
        }
        self.lineage.change_version = self.version;
    }

    /// A witness's refusal is not signed, so it counts only if a rollback was possible.
    fn judge_refusal(&mut self, discriminator: u64, witness: String, time: i64) {
        let start_time = if self.lineage.is_checked { self.lineage.cold_start_time } else { Some(i64::MAX) };
        if self.lineage.judged_refusals.insert(discriminator).is_none()
            && let Some(start_time) = start_time
            && self.find_open_gap().is_none()
        {
            let cosignatures = self.transparency.get_attestations(AttestationKind::Cosignatures);
            let from = cosignatures.get_latest().map_or(i64::MIN, |link| link.time_ns.min(start_time));
            let index = self.open_gap(GapCause::Witness(witness), time);
            self.lineage.gaps[index].presumed_from = Some(from);
            self.lineage.change_version = self.version;
        }
    }

    fn accept_gap(&mut self, id: u32, acceptance: GapAcceptance) -> Result<(), CommandError> {
        validate_length("reason", acceptance.reason.len(), MAX_NOTE_BYTES)?;
        let gap = self.list_gaps().into_iter().find(|gap| gap.id == id);
        if gap.ok_or_else(|| CommandError::not_found("gap", id))?.state == GapState::Open {
            let to = acceptance.time.max(self.get_passed_time());
            let gap = &mut self.lineage.gaps[id as usize - 1];
            (gap.to, gap.acceptance) = (Some(to), Some(acceptance));
            (self.lineage.min_time, self.lineage.cold_start_time) = (to, None);
        }
        Ok(())
    }

    fn merge_history(&mut self, history: MergedHistory) {
        if self.merge_marks(&history.marks) {
            self.lineage.change_version = self.version;
        }
        self.state_archive.reserved_number = self.state_archive.reserved_number.max(history.archive_number);
        // The finding of a rollback that format version 2 recorded has the number of the archive's later copy.
        for gap in self.lineage.gaps.iter_mut().filter(|gap| gap.cause == GapCause::Archive) {
            let record = gap.finding.and_then(|id| self.findings.get(&id));
            gap.presumed_from
                .take_if(|_| record.is_some_and(|record| record.finding.discriminator <= history.archive_number));
        }
        let index = self.lineage.gaps.iter().rposition(|gap| gap.cause == GapCause::Restore);
        // A state that the restored cluster wrote says nothing about the time before the restore.
        if let Some((index, restoration)) = index.zip(self.restorations.last())
            && !history.marks.iter().any(|mark| mark.version > restoration.backup_version && self.descends_from(mark))
        {
            self.lineage.gaps[index].add_disk(&history, restoration.backup_version);
        }
        for position in history.missing_positions {
            self.add_missing_position(position, GapCause::MergedHistory, self.get_passed_time());
        }
    }

    fn create_recorded_rollback(&self) -> Gap {
        Gap { presumed_from: Some(i64::MIN), ..Gap::new(GapCause::Archive, self.get_passed_time()) }
    }

    /// Opens the gap of [`Command::RecordRollback`]. Its proposer has reported the finding.
    pub(crate) fn open_recorded_rollback(&mut self) {
        if self.find_open_gap().is_none() {
            let records = self.findings.iter().filter(|record| record.finding.kind == FindingKind::RecorderLoss);
            let record = records.filter(|record| record.finding.detail.contains("were rolled back")).last();
            let gap = Gap { finding: record.map(|record| record.id), ..self.create_recorded_rollback() };
            self.lineage.gaps.push_back(gap);
        }
    }

    /// Ends the history of a backup, accepts its open gap, and starts the gap of `restoration`.
    pub(crate) fn start_restoration_gap(&mut self, restoration: &Restoration) {
        self.end_any_era(self.version, restoration.backup_time);
        if let Some(gap) = self.find_open_gap() {
            self.lineage.gaps[gap.id as usize - 1].to = Some(RESTORATION_END);
        }
        // An archive has a marker of each change. Without one, only the disks show what followed the backup.
        let presumed_from = self.archive_id.is_none().then(|| restoration.backup_time.max(self.get_passed_time()));
        self.lineage.gaps.push_back(Gap {
            to: Some(RESTORATION_END),
            presumed_from,
            members: self.nodes.iter_members().map(|node| node.id).collect(),
            ..Gap::new(GapCause::Restore, restoration.time)
        });
        (self.lineage.first_id, self.lineage.cold_start_time) = (None, None);
    }

    pub(crate) fn end_restoration_gaps(&mut self, time: i64) -> Result<(), CommandError> {
        for gap in self.lineage.gaps.iter_mut().filter(|gap| gap.to == Some(RESTORATION_END)) {
            (gap.to, gap.detected_at) = (Some(time), gap.detected_at.min(time));
            self.lineage.min_time = self.lineage.min_time.max(time);
        }
        self.update_gap_findings(None)
    }

    fn create_loss_finding(&self, reporter: Option<NodeId>, time: Timestamp, detail: String) -> Finding {
        let node = reporter.or_else(|| self.nodes.iter_members().next().map(|node| node.id)).unwrap_or(NodeId(0));
        let digest = cbb_crypto::sha256(&[&self.get_head().era.to_le_bytes(), detail.as_bytes()]);
        // The highest discriminators are reserved.
        let discriminator = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) >> 1;
        Finding { discriminator, ..Finding::new(FindingKind::RecorderLoss, node, time, detail) }
    }

    /// Reports each gap once, and annotates its finding when it closes. The disks of a restore may still close it.
    fn update_gap_findings(&mut self, reporter: Option<NodeId>) -> Result<(), CommandError> {
        for (index, gap) in self.lineage.gaps.clone().iter().enumerate() {
            let summary = self.summarize_gap(index, gap);
            let is_closed = summary.state == GapState::Closed;
            match gap.finding {
                None if summary.affects_registry && gap.to != Some(RESTORATION_END) => {
                    let finding = self.create_loss_finding(reporter, gap.detected_at, summary.describe());
                    self.lineage.gaps[index].finding = Some(finding.get_id());
                    self.findings.insert(finding, self.version)?;
                }
                Some(id) if is_closed && !gap.is_closure_annotated => {
                    self.lineage.gaps[index].is_closure_annotated = true;
                    let text = format!("gap {} is closed: the missing control state has been merged", summary.id);
                    let annotation = Annotation { author: "cbb.recorder".into(), time: self.get_passed_time(), text };
                    // The quota can have dropped the finding, and users can have filled its list of notes.
                    let _ = self.findings.annotate(id, annotation);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Applies `command`. If it resumes the log after a restore without segments that were logged, it reports their loss.
    pub(crate) fn apply_transparency_command(&mut self, command: TransparencyCommand) -> Result<(), CommandError> {
        let (previous, was_suspended) = (self.transparency.clone(), self.transparency.is_suspended());
        if let TransparencyCommand::Advance(advance) = &command
            && !advance.trees.is_empty()
        {
            self.lineage.segment_time = advance.time_ns;
        }
        let other_tree_times = match &command {
            TransparencyCommand::ResumeEarlierBranch { tree_times, .. } => tree_times.clone(),
            _ => Default::default(),
        };
        self.transparency.apply(command, self.version)?;
        if !was_suspended || self.transparency.is_suspended() || !self.lineage.has_eras() {
            return Ok(());
        }
        let get_tree = |log: &Transparency, shard: ShardId| log.get_trees(shard).get_latest();
        let (mut losses, mut surviving_time) = (Vec::new(), None);
        for shard in self.shards.iter().map(|shard| shard.id) {
            let (surviving, logged) = (get_tree(&self.transparency, shard), get_tree(&previous, shard));
            // A tree that the log does not continue still shows that the shard's records of its time have survived.
            let other_time = other_tree_times.get(&shard).map(|time| time.saturating_add(MAX_ROUND_DELAY_NS));
            let times = (surviving.map(|link| link.time_ns).max(other_time), logged.map(|link| link.time_ns));
            let is_shorter = surviving.map(|link| link.log_position) < logged.map(|link| link.log_position);
            losses.extend((is_shorter && times.0 < times.1).then_some(times));
            surviving_time = surviving_time.max(times.0);
        }
        let restore_gap = self.lineage.gaps.iter().rfind(|gap| gap.cause == GapCause::Restore);
        let reported_time =
            restore_gap.iter().flat_map(|gap| &gap.positions).map(|position| position.segment_time).max();
        let is_later = reported_time > Some(surviving_time.map_or(0, |time| time.saturating_add(MAX_ROUND_DELAY_NS)));
        losses.extend(is_later.then_some((surviving_time, reported_time)));
        self.lineage.segment_time = surviving_time.unwrap_or(0);
        let Some((from, Some(to))) =
            losses.into_iter().reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
        else {
            return Ok(());
        };
        let detail = format!(
            "the restore found the end of the transparency log on no disk and in no archive, so events that were \
             acknowledged {}until at least {} may be lost",
            from.map(|time| format!("from {} ", format_time(time))).unwrap_or_default(),
            format_time(to)
        );
        self.findings.insert(self.create_loss_finding(None, self.get_passed_time(), detail), self.version)
    }
}
