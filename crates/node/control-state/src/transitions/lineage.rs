//! Compares positions with the lineage of this state.

use crate::lineage::Lineage;
use crate::positions::{EraMark, Position};
use crate::{Command, ControlState, Enrollment};

/// An enrolment whose time is older than this at its commit was backdated.
const MAX_PROPOSAL_DELAY_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

impl ControlState {
    /// Returns a time that has passed. The transparency log takes only times that two clocks confirm.
    pub(crate) fn get_passed_time(&self) -> i64 {
        self.transparency.rounds.get_latest().map_or(0, |round| round.time_ns).max(self.lineage.min_time)
    }

    /// Iterates over the last state of each era of this history, oldest first.
    fn iter_own_marks(&self) -> impl DoubleEndedIterator<Item = EraMark> {
        let (version, time) = (self.version, self.get_passed_time());
        // Before the first era, only restorations divide the history.
        let legacy_marks = (!self.lineage.has_eras()).then(|| {
            let eras = [0].into_iter().chain(self.restorations.iter().map(|restoration| restoration.id));
            let ends = self
                .restorations
                .iter()
                .map(|restoration| (restoration.backup_version, restoration.backup_time))
                .chain([(version, time)]);
            Vec::from_iter(eras.zip(ends).map(|(era, (version, time))| EraMark { era, version, time }))
        });
        let current_mark = self.lineage.current_era.map(|era| EraMark { era, version, time });
        legacy_marks.into_iter().flatten().chain(self.lineage.ended_eras.iter().copied()).chain(current_mark)
    }

    /// Iterates over the last state of each era whose changes this state has.
    pub(crate) fn iter_known_marks(&self) -> impl Iterator<Item = EraMark> {
        self.iter_own_marks().chain(self.lineage.merged_eras.values().copied())
    }

    /// Returns the latest state of this history that an era names.
    pub fn get_head(&self) -> EraMark {
        self.iter_own_marks().next_back().expect("a history has an era")
    }

    /// Returns the position of [`Self::get_head`].
    pub fn get_position(&self) -> Position {
        let (head, lineage) = (self.get_head(), &self.lineage);
        let version = if lineage.has_eras() { lineage.change_version } else { head.version };
        let find_mark = |version: u64| {
            let era_end = self.iter_own_marks().rev().take_while(|mark| mark.version >= version).last();
            EraMark { version: version.min(head.version), ..era_end.unwrap_or(head) }
        };
        let last_index = self.iter_own_marks().count() - 1;
        let ancestors = self.iter_own_marks().rev().enumerate().skip(1);
        let ancestors = ancestors.filter(|(distance, _)| distance.is_power_of_two() || *distance == last_index);
        Position {
            head,
            last_change: find_mark(version),
            last_backdating: lineage.last_backdating.map(|(version, time)| EraMark { time, ..find_mark(version) }),
            ancestors: ancestors.map(|(_, mark)| mark).collect(),
            segment_time: lineage.segment_time,
        }
    }

    /// Whether the state of `mark` is this state or an earlier one of the same history.
    pub fn descends_from(&self, mark: &EraMark) -> bool {
        self.iter_own_marks().rfind(|own| own.era == mark.era).is_some_and(|own| own.version >= mark.version)
    }

    /// Returns the first era in which the history of `other` has left this one. It identifies that history, because
    /// each of its later states gives the same era.
    pub fn find_fork_era(&self, other: &Self) -> Option<u64> {
        other.iter_own_marks().find(|mark| !self.descends_from(mark)).map(|mark| mark.era)
    }

    /// Returns the latest state of `era` whose changes this state has.
    pub(crate) fn find_known_mark(&self, era: u64) -> Option<EraMark> {
        let own_mark = self.iter_own_marks().rfind(|mark| mark.era == era);
        own_mark.into_iter().chain(self.lineage.merged_eras.get(&era).copied()).max_by_key(|mark| mark.version)
    }

    /// Whether this state has the changes up to `mark`, by descent or by a merge.
    pub fn contains_mark(&self, mark: &EraMark) -> bool {
        self.find_known_mark(mark.era).is_some_and(|known| known.version >= mark.version)
    }

    /// Whether this state has every change of `other`. A state of format version 2 cannot prove that.
    pub fn contains_history(&self, other: &Self) -> bool {
        let head = other.get_head();
        other.lineage.has_eras() && other.lineage.change_version <= head.version && self.contains_mark(&head)
    }

    /// Returns a time up to which this state has the history of `position`.
    pub(crate) fn find_fork_time(&self, position: &Position) -> i64 {
        let mut marks = [&position.head].into_iter().chain(&position.ancestors);
        let time = marks.find_map(|mark| Some(self.find_known_mark(mark.era)?.time.min(mark.time))).unwrap_or(i64::MIN);
        position.last_backdating.filter(|mark| !self.contains_mark(mark)).map_or(time, |mark| mark.time.min(time))
    }

    /// Notes what a position must say about `command`.
    pub(crate) fn record_command(&mut self, command: &Command) {
        if command.is_witnessed() {
            self.lineage.change_version = self.version;
        }
        if let Command::EnrollRobot(Enrollment { time, .. }) = *command
            && time < self.get_passed_time().saturating_sub(MAX_PROPOSAL_DELAY_NS)
        {
            let earliest_time = self.lineage.last_backdating.map_or(time, |(_, earlier)| earlier.min(time));
            self.lineage.last_backdating = Some((self.version, earliest_time));
        }
    }

    /// Ends the era at the current version. The state machine calls this before a new leader's first entry.
    pub fn end_era(&mut self) {
        if self.lineage.current_era.is_some() {
            let head = self.get_head();
            self.lineage.ended_eras.push_back(head);
            (self.lineage.current_era, self.lineage.is_checked) = (None, false);
        }
    }

    /// Ends whichever era is open at `version`, which was the latest at `time`.
    pub(crate) fn end_any_era(&mut self, version: u64, time: i64) {
        if !self.lineage.has_eras() {
            self.lineage =
                Lineage { ended_eras: self.iter_own_marks().collect(), change_version: version, ..Lineage::default() };
            if std::mem::take(&mut self.state_archive.is_rolled_back) {
                self.open_recorded_rollback();
            }
        } else if self.lineage.current_era.is_some() {
            self.end_era();
        } else {
            return;
        }
        let mark = self.lineage.ended_eras.back_mut().expect("an era has ended");
        (mark.version, mark.time) = (version, mark.time.max(time));
    }

    /// Starts an era, unless the leader already has an era. The era's id depends on the history, so a node that has
    /// applied different entries under the same log ids derives a different id.
    pub(crate) fn start_era(&mut self, nonce: u64) {
        if self.lineage.current_era.is_none() {
            self.end_any_era(self.version - 1, i64::MIN);
            let EraMark { era, version, time } = self.get_head();
            let inputs = [nonce, era, version, time as u64, self.registry_version].map(u64::to_le_bytes);
            let digest = cbb_crypto::sha256(&[b"cbb era v1\0", inputs.as_flattened()]);
            self.lineage.current_era = Some(u64::from_le_bytes(*digest.0.first_chunk().expect("it has 32 bytes")));
        }
    }

    /// Marks `era` as checked if it is still the current one.
    pub(crate) fn check_era(&mut self, era: u64, is_inherited: bool) {
        if self.lineage.current_era != Some(era) || std::mem::replace(&mut self.lineage.is_checked, true) {
            return;
        }
        let is_new_cluster = self.lineage.ended_eras.len() == 1 && self.sites.iter().len() == 0;
        if !is_inherited && !is_new_cluster {
            self.lineage.first_id = Some(crate::restoration::derive_first_id(era));
            let previous_era = self.lineage.ended_eras.back().filter(|_| !self.is_being_restored());
            self.lineage.cold_start_time = previous_era.map(|mark| mark.time);
        }
    }

    /// Adds `marks` to the merged eras. Returns whether one was new.
    pub(crate) fn merge_marks(&mut self, marks: &[EraMark]) -> bool {
        let known_versions =
            std::collections::BTreeSet::from_iter(self.iter_own_marks().map(|mark| (mark.era, mark.version)));
        let mut has_new_mark = false;
        for mark in marks.iter().filter(|mark| !known_versions.contains(&(mark.era, mark.version))) {
            if !self.contains_mark(mark) {
                self.lineage.merged_eras.insert(mark.era, *mark);
                has_new_mark = true;
            }
        }
        has_new_mark
    }
}
