//! Finds the spans of a window in which a chain can have entries that the evidence lacks.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{ChainEntry, ClockPolicy, EntryKind, EntryTime, Interval, SettledTimes, Window};

/// A robot dates an event, and so the start of a loss, up to this much too late.
const LOSS_START_MARGIN_NS: i64 = 500_000_000;

/// Why a robot is incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// No sealed watermark is certainly after the window, or in a boot without watermarks no sealed entry.
    NotSealed,
    /// Entries before a saved entry have not been uploaded yet.
    BacklogPending,
    /// The robot does not have entries that it recorded.
    Gap,
    /// The robot's key signed conflicting entries.
    Fork,
    /// Events were dropped before they were recorded: a buffer was full, or their source was unreachable.
    Overflow,
    /// A boot did not end with a shutdown entry, so its last events may be lost.
    UncleanRestart,
    /// No up-to-date quorum of replicas answered.
    ReplicasUnavailable,
    /// The recorder lost every copy of saved entries.
    RecorderLoss,
    /// Retention deleted the entries.
    Expired,
    /// Entries of a boot without a time anchor can lie in the span, and are not listed.
    TimeUnknown,
    /// A bundle for some sites omits the entries, because their proof needs headers of the robot's other site.
    OtherSite,
}

impl Reason {
    /// Returns the name used in JSON output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NotSealed => "not_sealed",
            Self::BacklogPending => "backlog_pending",
            Self::Gap => "gap",
            Self::Fork => "fork",
            Self::Overflow => "overflow",
            Self::UncleanRestart => "unclean_restart",
            Self::ReplicasUnavailable => "replicas_unavailable",
            Self::RecorderLoss => "recorder_loss",
            Self::Expired => "expired",
            Self::TimeUnknown => "time_unknown",
            Self::OtherSite => "other_site",
        }
    }

    /// Returns a short explanation for readers who do not know the names.
    pub fn describe(self) -> &'static str {
        match self {
            Self::NotSealed => "the recorder has no signed entry from after this span",
            Self::BacklogPending => "the robot has not uploaded these entries yet",
            Self::Gap => "the robot did not deliver these entries",
            Self::Fork => "the robot's key signed two conflicting histories",
            Self::Overflow => {
                "the robot lost events or recorded them late, as with a full spool, a failed source or a restart of its agent"
            }
            Self::UncleanRestart => "the robot restarted without a shutdown, so events may be lost",
            Self::ReplicasUnavailable => "too few replicas answered",
            Self::RecorderLoss => "the recorder lost these entries",
            Self::Expired => "the retention policy deleted these entries",
            Self::TimeUnknown => "only the robot's own wall clock places some unlisted entries outside this span",
            Self::OtherSite => "the proof of this span needs entries of a site that the exporting user may not read",
        }
    }
}

/// A known cause that affects a range of a chain: a finding, or a deletion by retention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Defect {
    /// One of `Fork`, `Gap`, `RecorderLoss`, `ReplicasUnavailable`, `Expired`, `TimeUnknown` and `OtherSite`, or `NotSealed` for
    /// entries of a revoked key.
    pub reason: Reason,
    /// The affected entries. A fork affects every entry from the start of the range.
    pub sequences: RangeInclusive<u64>,
}

/// What the recorder states about a chain, beyond its entries.
#[derive(Clone, Debug)]
pub struct ChainStatus {
    /// The chain has no entry before this time. Used only when no entry at all is known.
    pub started_at: i64,
    /// No event of the chain precedes this time, whatever its intervals say.
    pub earliest_event_time: i64,
    /// Carries a declared loss into earlier boots. `None` before version 3 of the bundle, where it ends at the last of them.
    pub loss_policy: Option<ClockPolicy>,
    /// As for [`SettledTimes::new`].
    pub delay_margin_ns: i64,
    /// When a later chain of the same robot replaced this one.
    pub superseded_at: Option<i64>,
    /// Whether an up-to-date quorum of replicas answered.
    pub is_available: bool,
    /// Known forks and causes of holes.
    pub defects: Vec<Defect>,
    /// The entries that are present without their payloads, which have expired.
    pub expired_payloads: Vec<RangeInclusive<u64>>,
    /// The cause, as far as the window is concerned, of a hole that has expired entries and lies within these sequences.
    pub hole_causes: Vec<Defect>,
}

/// A part of the window in which entries may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingSpan {
    /// The cause.
    pub reason: Reason,
    /// The span, clamped to the window.
    pub span: Window,
    /// Index of the last known entry before the span.
    pub previous_index: Option<usize>,
    /// Index of the entry that declares the span.
    pub declaring_index: Option<usize>,
}

impl MissingSpan {
    /// Creates a span that no loaded entry precedes or declares.
    pub fn new(reason: Reason, span: Window) -> Self {
        Self { reason, span, previous_index: None, declaring_index: None }
    }
}

/// Returns every span of `window` in which the chain is incomplete; none if it is covered.
///
/// `entries` are the sealed entries of one branch, and `times` their bounds.
pub fn find_missing_spans(
    entries: &[ChainEntry],
    times: &[EntryTime],
    status: &ChainStatus,
    window: Window,
) -> Vec<MissingSpan> {
    let (mut spans, settled) = (Vec::new(), SettledTimes::new(entries, times, status.delay_margin_ns));
    let mut add_span = |reason, start: Start, latest, min_time: i64| {
        let (previous_index, declaring_index) = match start {
            Start::Settled(index) => (index, None),
            Start::Entry { index, declaring_index } => (index, declaring_index),
        };
        let get_time = |index: usize| match start {
            Start::Settled(_) => settled.get_time(index),
            Start::Entry { .. } => times[index].interval.earliest,
        };
        let default_start = if entries.is_empty() { status.started_at } else { i64::MIN };
        let earliest = previous_index.map_or(default_start, get_time).max(min_time);
        let interval = Interval::new(earliest, latest);
        if !interval.is_empty() && interval.overlaps(window) {
            let span = Window { from: earliest.max(window.from), to: latest.min(window.to) };
            spans.push(MissingSpan { reason, span, previous_index, declaring_index });
        }
    };
    let chain_start = status.earliest_event_time;
    let get_next_sequence = |index: Option<usize>| index.map_or(0, |index| entries[index].sequence.saturating_add(1));

    for (index, entry) in entries.iter().enumerate() {
        let previous_index = index.checked_sub(1);
        let reason = match previous_index {
            Some(previous) if entry.is_linked => {
                entry.follows_unclean_end(&entries[previous]).then_some(Reason::UncleanRestart)
            }
            None if entry.kind == EntryKind::Genesis => None,
            _ => {
                let hole = get_next_sequence(previous_index)..=entry.sequence.saturating_sub(1);
                Some(status.explain_absence(hole, Reason::BacklogPending))
            }
        };
        if let Some(reason) = reason {
            add_span(reason, Start::Settled(previous_index), times[index].interval.latest, chain_start);
        } else if entry.kind == EntryKind::Overflow {
            let start = Start::Entry { index: previous_index, declaring_index: Some(index) };
            add_span(Reason::Overflow, start, times[index].interval.latest, chain_start);
        }
        if let EntryKind::Loss { age_ms, boot_count, has_source } = entry.kind {
            let age_ns = if age_ms == u32::MAX { i64::MAX } else { i64::from(age_ms) * 1_000_000 };
            let start_monotonic_time = entry.monotonic_time.saturating_sub(age_ns);
            let start = (entry.boot, start_monotonic_time);
            let earlier_count = entries[..index].partition_point(|entry| (entry.boot, entry.monotonic_time) <= start);
            let mut before = earlier_count.checked_sub(1);
            let carry_back =
                |policy: &ClockPolicy| policy.carry(times[index].interval, entry.monotonic_time, start.1).earliest;
            let start_time = status.loss_policy.as_ref().map(carry_back);
            // A loss of a known age can precede the chain.
            let mut min_time =
                start_time.filter(|_| age_ms != u32::MAX).map_or(chain_start, |time| time.min(chain_start));
            // The monotonic clock of an earlier boot says nothing, so the intervals show how far the loss reaches.
            if let Some(start) = start_time
                && before.is_some_and(|before| entries[before].boot < entry.boot)
            {
                before = times[..earlier_count].partition_point(|time| time.interval.earliest <= start).checked_sub(1);
                // A long downtime can follow that entry. The monotonic time 0 also stands for any earlier one.
                if start_monotonic_time > 0 {
                    min_time = min_time.max(start.saturating_sub(LOSS_START_MARGIN_NS));
                }
            }
            // Without an anchor, the intervals cannot show that the monotonic clock started after the earlier boots.
            if let Some(first_boot) = cbb_format::loss::find_first_boot(entry.boot, boot_count) {
                before = before.max(entries[..index].partition_point(|entry| entry.boot < first_boot).checked_sub(1));
                min_time = min_time.max(chain_start);
            }
            // A span that started earlier than its loss would withdraw coverage which a watermark has made final.
            let exact_start = start_time.filter(|_| has_source && start_monotonic_time > 0);
            let watermark_time = settled.find_watermark_before_loss(index, start_monotonic_time);
            min_time = exact_start.into_iter().chain(watermark_time).fold(min_time, i64::max);
            add_span(
                Reason::Overflow,
                Start::Entry { index: before, declaring_index: Some(index) },
                times[index].interval.latest,
                min_time,
            );
        }
    }

    for Range { start, end } in status.find_expired_payloads(entries) {
        add_span(
            Reason::Expired,
            Start::Entry { index: Some(start), declaring_index: None },
            times[end - 1].interval.latest,
            chain_start,
        );
    }

    let last_index = entries.len().checked_sub(1);
    // A chain that continued after its replacement has a second writer, so its end stays open.
    let last_earliest = last_index.map_or(i64::MIN, |index| times[index].interval.earliest);
    let end = status.superseded_at.filter(|&time| time >= last_earliest).unwrap_or(i64::MAX);
    let tail_reason = status.explain_absence(get_next_sequence(last_index)..=u64::MAX, Reason::NotSealed);
    add_span(tail_reason, Start::Settled(last_index), end, chain_start);

    // Entries of a revoked key are missing like a hole, from their predecessor to their successor.
    for defect in status.defects.iter().filter(|defect| defect.reason == Reason::NotSealed) {
        let start = entries.partition_point(|entry| entry.sequence < *defect.sequences.start());
        let end = entries.partition_point(|entry| entry.sequence <= *defect.sequences.end());
        if start < end {
            let first = start.saturating_sub(entries[start].is_linked.into());
            let last = if entries.get(end).is_some_and(|entry| entry.is_linked) { end } else { end - 1 };
            add_span(Reason::NotSealed, Start::Settled(Some(first)), times[last].interval.latest, chain_start);
        }
    }

    let forks = status.defects.iter().filter(|defect| defect.reason == Reason::Fork);
    if let Some(fork_sequence) = forks.map(|defect| *defect.sequences.start()).min() {
        let common_count = entries.partition_point(|entry| entry.sequence < fork_sequence);
        add_span(Reason::Fork, Start::Settled(common_count.checked_sub(1)), end, chain_start);
        if !status.is_available {
            // This branch can be complete while only the unavailable replicas hold another.
            add_span(Reason::ReplicasUnavailable, Start::Settled(common_count.checked_sub(1)), end, chain_start);
        }
    }

    // The open end of a forked chain is a consequence of the fork, not a second cause.
    if let Some(fork) = spans.iter().copied().find(|span| span.reason == Reason::Fork) {
        spans.retain(|span| span.reason != Reason::NotSealed || span.span.from < fork.span.from);
    }
    spans.sort_by_key(|span| (span.span.from, span.reason));
    spans
}

/// Where a missing span starts. Without an index, no loaded entry precedes the span.
#[derive(Clone, Copy)]
enum Start {
    /// At the settled time of the entry at this index: what follows that entry is unknown.
    Settled(Option<usize>),
    /// At the time of the entry at `index`.
    Entry { index: Option<usize>, declaring_index: Option<usize> },
}

impl ChainStatus {
    /// Returns the indexes of `entries` in each range of `expired_payloads` that has any. Such entries leave no hole.
    pub fn find_expired_payloads(&self, entries: &[ChainEntry]) -> impl Iterator<Item = Range<usize>> {
        let find_indexes = |sequences: &RangeInclusive<u64>| {
            entries.partition_point(|entry| entry.sequence < *sequences.start())
                ..entries.partition_point(|entry| entry.sequence <= *sequences.end())
        };
        self.expired_payloads.iter().map(find_indexes).filter(|indexes| !indexes.is_empty())
    }

    /// Returns the reason for the absence of `sequences`, or `default` if no cause is known.
    pub fn explain_absence(&self, sequences: RangeInclusive<u64>, default: Reason) -> Reason {
        if !self.is_available {
            return Reason::ReplicasUnavailable;
        }
        let is_affected = |reason| {
            self.defects.iter().any(|defect| {
                defect.reason == reason
                    && defect.sequences.start() <= sequences.end()
                    && sequences.start() <= defect.sequences.end()
            })
        };
        let contains_hole = |defect: &&Defect| {
            defect.sequences.start() <= sequences.start() && sequences.end() <= defect.sequences.end()
        };
        if let Some(cause) = self.hole_causes.iter().find(contains_hole)
            && is_affected(Reason::Expired)
            && !is_affected(Reason::ReplicasUnavailable)
            // Tombstones show nothing about another branch.
            && self.defects.iter().all(|defect| defect.reason != Reason::Fork)
        {
            return cause.reason;
        }
        // The recorder's own causes come first, so that a robot is never blamed for them.
        [Reason::RecorderLoss, Reason::ReplicasUnavailable, Reason::Expired, Reason::Gap, Reason::TimeUnknown]
            .into_iter()
            .chain([Reason::OtherSite])
            .find(|&reason| is_affected(reason))
            .unwrap_or(default)
    }
}
