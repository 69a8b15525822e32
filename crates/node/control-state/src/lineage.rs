//! Names the history of the control state, so that a position which was seen outside the cluster can be sought in it.
//!
//! Versions repeat after a rollback. Each leader therefore starts an era with a random id, and an era together with a
//! version names one state. The eras partition the versions: an election ends one, and the next covers all since.

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::gaps::Gap;
use crate::{AccessCommand, Command, ControlState, Enrollment, RetentionCommand};

/// An enrolment whose time is older than this at its commit was backdated.
const MAX_PROPOSAL_DELAY_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

/// The state of one era at one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraMark {
    pub era: u64,
    pub version: u64,
    /// A time that had passed when the state was current.
    pub time: i64,
}

/// A committed state, as the archive and the robots store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub head: EraMark,
    /// The last command that [`Command::is_witnessed`].
    pub last_change: EraMark,
    /// The last enrolment that was backdated, with the earliest time of any such enrolment.
    pub last_backdating: Option<EraMark>,
    /// The ends of earlier eras at exponentially growing distances, newest first. They date a fork.
    pub ancestors: Vec<EraMark>,
    /// When the transparency log last took segments.
    pub segment_time: i64,
}

impl Position {
    /// Creates a position of which only `era` and `version` are known.
    pub fn from_head(era: u64, version: u64) -> Self {
        let head = EraMark { era, version, time: i64::MAX };
        Self { head, last_change: head, last_backdating: None, ancestors: Vec::new(), segment_time: i64::MIN }
    }
}

/// The eras of this history, the other histories that it has merged, and those that it lacks.
///
/// Nodes replay the commands of format version 2 from different snapshots. So the first era overwrites every field that
/// those commands set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The last state of each earlier era, oldest first.
    ended_eras: Vector<EraMark>,
    /// `None` from an election until the leader starts its era.
    current_era: Option<u64>,
    pub(crate) is_checked: bool,
    /// The latest known state of each era of other histories whose changes this state has.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    merged_eras: OrdMap<u64, EraMark>,
    pub(crate) change_version: u64,
    pub(crate) segment_time: i64,
    /// The version and the time of [`Position::last_backdating`].
    last_backdating: Option<(u64, i64)>,
    /// The end of the latest accepted gap. Later positions have at least this time.
    pub(crate) min_time: i64,
    /// The start of the range of new ids, which each start of a majority draws again.
    pub(crate) first_id: Option<u32>,
    /// The time of the state from which a majority last started, unless a gap has accounted for that start.
    pub(crate) cold_start_time: Option<i64>,
    pub(crate) gaps: Vector<Gap>,
    /// The discriminators of the witnesses' refusals that have been judged.
    pub(crate) judged_refusals: OrdSet<u64>,
}

impl Lineage {
    /// Returns the id of the leader's era, once the leader has started it.
    pub fn get_current_era(&self) -> Option<u64> {
        self.current_era
    }

    /// Whether the current era has been compared with the archive, or has inherited that result.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Returns the version of the last command that [`Command::is_witnessed`].
    pub fn get_change_version(&self) -> u64 {
        self.change_version
    }

    /// Whether an era has started, which is never so in a state of format version 2.
    pub fn has_eras(&self) -> bool {
        !self.ended_eras.is_empty()
    }

    /// Whether a majority of the voters has started anew, which is when a rollback can happen.
    pub fn has_cold_start(&self) -> bool {
        self.cold_start_time.is_some()
    }
}

impl Command {
    /// Whether the loss of the command, or of a part of it, can hide a robot, revive a credential or release data.
    pub fn is_witnessed(&self) -> bool {
        match self {
            Self::Atomic(commands) => commands.iter().any(Self::is_witnessed),
            Self::Hold(_) => true,
            Self::Retention(command) => !matches!(command, RetentionCommand::RecordExpiry(_)),
            Self::Access(command) => {
                matches!(command, AccessCommand::RevokeToken { .. } | AccessCommand::UseToken { .. })
            }
            Self::Lineage(command) => matches!(command, crate::LineageCommand::AcceptGap { .. }),
            _ => self.changes_registry(),
        }
    }
}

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
            let ends = self.restorations.iter().map(|it| (it.backup_version, it.backup_time)).chain([(version, time)]);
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
    pub(crate) fn note_command(&mut self, command: &Command) {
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

    /// Starts an era, unless the leader has one. Its id depends on the history, so that a node which has applied other
    /// entries under the same log ids gets another.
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
            std::collections::BTreeSet::from_iter(self.iter_own_marks().map(|it| (it.era, it.version)));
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
