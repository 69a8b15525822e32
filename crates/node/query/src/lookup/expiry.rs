//! Turns what retention left of a robot's records into the defects that make it `expired`.

use cbb_causality::{ClockPolicy, Interval, TimeBasis, Window, estimate_end_times, to_signed_time};
use cbb_evidence::{DefectRecord, Reason, RobotRecord};
use cbb_format::{SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags};
use cbb_storage::StreamStatus;
use serde::{Deserialize, Serialize};

use crate::lookup::scope::LookupScope;

/// What the times of one stream's tombstones show about a window. An evaluation has only their sequences.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WindowExpiry {
    /// The part of the window that each tombstone overlaps, with its first sequence if no anchor dates that.
    spans: Vec<(Option<u64>, Window)>,
    /// The entries that the replica holds, or that are not in the window.
    accounted: SequenceSet,
    /// The end of a hole whose entries all precede the window. Release 0.1.0 also deleted the entry that ends a boot.
    earlier_hole_end: Option<u64>,
    /// Whether the stream's start is deleted, and its first boot began after the window.
    starts_later: bool,
}

/// Returns a lower time bound of the events of a chain, if `summaries` have its start and an anchor of its first boot.
/// Boot 0 only creates the chain. A tombstone that starts in boot 0 lacks the clocks at the start of boot 1, so the
/// bound is then the start of the monotonic clock.
fn find_first_boot_time(summaries: &[&Summary], policy: &ClockPolicy) -> Option<i64> {
    summaries.first().filter(|summary| summary.range.sequences.first == 0)?;
    let anchor = summaries.iter().flat_map(|summary| &summary.anchors).next().filter(|anchor| anchor.boot <= 1)?;
    let start = summaries.iter().find(|summary| summary.range.sequences.first == 1 && summary.first.boot == 1);
    let monotonic_time = start.map_or(0, |summary| to_signed_time(summary.first.monotonic_time));
    Some(policy.carry_round_trip(anchor, monotonic_time).earliest)
}

impl WindowExpiry {
    /// Examines the `summaries` of the stream with `status` around the window.
    /// Returns `None` if the stream is sealed and none of them is a tombstone.
    pub(crate) fn find(
        summaries: &[&Summary],
        status: &StreamStatus,
        scope: &LookupScope,
        policy: &ClockPolicy,
    ) -> Option<Self> {
        let is_tombstone = |summary: &Summary| summary.flags.intersects(SummaryFlags::EXPIRED);
        if !summaries.iter().any(|summary| is_tombstone(summary)) {
            // A query also reads anchors and context outside `summaries`, where it can find a tombstone.
            return (status.key.class != StreamClass::Sealed).then(Self::default);
        }
        let is_linear = !status.is_forked
            && summaries.is_sorted_by(|left, right| left.range.sequences.last < right.range.sequences.first);
        let runs = summaries.chunk_by(|_, _| is_linear);
        let times = runs.flat_map(|run| estimate_end_times(run.iter().copied(), policy));
        let (window, held) = (scope.window, SequenceSet::from_iter(status.ranges.iter().map(|range| range.sequences)));
        let mut expiry = Self { accounted: held.clone(), ..Self::default() };
        for (index, [start, end]) in times.enumerate().filter(|(index, _)| is_tombstone(summaries[*index])) {
            let (summary, SequenceRange { first, last }) = (summaries[index], summaries[index].range.sequences);
            let (from, to) = (start.interval.earliest, end.interval.latest);
            if Interval::new(from, to).overlaps(window) {
                let sequence = (start.basis == TimeBasis::Unanchored).then_some(first);
                expiry.spans.push((sequence, Window { from: from.max(window.from), to: to.min(window.to) }));
            }
            if is_linear && start.interval.is_before(window) {
                expiry.accounted.insert(SequenceRange::new(0, first));
            }
            let later = SequenceRange::new(last + 1, SequenceRange::ALL.last);
            if is_linear && end.interval.is_after(window) {
                expiry.accounted.insert(later);
            }
            if is_linear && end.interval.is_before(window) && window.from >= scope.retention_cutoff {
                match summaries.get(index + 1) {
                    None if !held.overlaps(later) => expiry.earlier_hole_end = Some(u64::MAX),
                    Some(next) if !is_tombstone(next) && summary.range.is_continued_by(&next.range) => {
                        expiry.earlier_hole_end = (next.first.boot > summary.last.boot).then_some(last);
                    }
                    _ => {}
                }
            }
        }
        expiry.starts_later = is_linear
            && is_tombstone(summaries[0])
            && find_first_boot_time(summaries, policy).is_some_and(|time| time > window.add_max_delay().to);
        Some(expiry)
    }

    /// Returns whether a tombstone can have entries of the window.
    pub(crate) fn overlaps_window(&self) -> bool {
        !self.spans.is_empty() && !self.starts_later
    }

    /// States this of `stream` in `record`, which has the defects of its findings. The chain's sealed entries precede `sealed_end`.
    /// `has_conflict` is whether the replies show several branches: a fork has no finding while the control plane is down.
    /// `is_window_expired` is whether any stream of the robot [`Self::overlaps_window`].
    pub(crate) fn add_to_record(
        &self,
        StreamKey { chain, class, .. }: StreamKey,
        sealed_end: u64,
        has_conflict: bool,
        is_window_expired: bool,
        record: &mut RobotRecord,
    ) {
        let Some(index) = record.chains.iter().position(|other_chain| other_chain.id == chain) else { return };
        let is_forked =
            has_conflict || record.defects.iter().any(|defect| (defect.chain, defect.reason) == (chain, Reason::Fork));
        for &(undated_sequence, Window { from, to }) in &self.spans {
            let from = from.max(match class {
                // Another branch can have the deleted sequences, so that they leave no hole, or one with other times.
                StreamClass::Sealed if is_forked => i64::MIN,
                // Up to its replacement, the holes of a trunk give its spans.
                StreamClass::Sealed => record.chains.get(index + 1).map_or(i64::MAX, |next| next.registered_at),
                _ if index > 0 && undated_sequence.is_some() => record.chains[index].registered_at,
                _ => i64::MIN,
            });
            let span = (chain, undated_sequence.unwrap_or(0), from, to);
            if from <= to && !record.expired_spans.contains(&span) {
                record.expired_spans.push(span);
            }
        }
        let mut causes = Vec::from_iter(self.earlier_hole_end.map(|last| (Reason::NotSealed, 0, last)));
        // The window is in the open end of an earlier chain, as after a wiped spool.
        causes.extend((self.starts_later && index > 0 && !is_window_expired).then_some((
            Reason::NotSealed,
            0,
            u64::MAX,
        )));
        let losses =
            record.defects.iter().filter(|defect| (defect.chain, defect.reason) == (chain, Reason::RecorderLoss));
        let losses =
            SequenceSet::from_iter(losses.map(|loss| SequenceRange::new(loss.first_sequence, loss.last_sequence)));
        let unaffected = SequenceSet::from_iter([SequenceRange::ALL]).subtract(&losses.subtract(&self.accounted));
        for range in unaffected.get_ranges().iter().filter(|range| losses.overlaps(**range)) {
            let last = if range.last == SequenceRange::ALL.last { u64::MAX } else { range.last };
            causes.push((Reason::Expired, range.first, last));
        }
        if class != StreamClass::Sealed {
            // The tombstones of another class do not explain the open end of the trunk.
            let has_other_cause = (record.defects.iter()).any(|defect| {
                defect.chain == chain && defect.reason != Reason::Expired && defect.last_sequence >= sealed_end
            });
            causes = Vec::from_iter((!has_other_cause).then_some((Reason::NotSealed, sealed_end, u64::MAX)));
        }
        for (reason, first_sequence, last_sequence) in causes {
            let cause = DefectRecord { chain, reason, first_sequence, last_sequence };
            if !record.hole_causes.contains(&cause) {
                record.hole_causes.push(cause);
            }
        }
    }
}

/// Reduces `needed` to one entry of each tombstone among `summaries`, which is enough to fetch it.
/// Another branch can still hold entries at the same sequences. Returns those single entries.
pub(crate) fn shrink_tombstones(needed: &mut SequenceSet, summaries: &[&Summary]) -> SequenceSet {
    let mut entries = SequenceSet::default();
    let is_tombstone = |summary: &&&Summary| summary.flags.intersects(SummaryFlags::EXPIRED);
    for tombstone in summaries.iter().filter(is_tombstone) {
        let held =
            summaries.iter().filter(|summary| !is_tombstone(summary)).map(|summary| summary.range.sequences).collect();
        let deleted = SequenceSet::from_iter([tombstone.range.sequences]).subtract(&held).intersect(needed);
        if let Some(&SequenceRange { first, .. }) = deleted.get_ranges().first() {
            *needed = needed.subtract(&deleted);
            needed.insert(SequenceRange::new(first, first));
            entries.insert(SequenceRange::new(first, first));
        }
    }
    entries
}

/// Returns one defect for each run of consecutive `tombstones`.
pub(crate) fn list_expiry_defects(mut tombstones: Vec<StoredRecord>) -> Vec<DefectRecord> {
    tombstones.sort_by_cached_key(|record| (record.get_summary().stream, record.get_summary().range));
    let describe_run = |run: &[StoredRecord]| DefectRecord {
        chain: run[0].get_summary().stream.chain,
        reason: Reason::Expired,
        first_sequence: run[0].get_summary().range.sequences.first,
        last_sequence: run[run.len() - 1].get_summary().range.sequences.last,
    };
    let runs = tombstones.chunk_by(|left, right| left.get_summary().range.is_continued_by(&right.get_summary().range));
    runs.map(describe_run).collect()
}

#[cfg(test)]
mod tests {
    use cbb_format::ChainId;
    use cbb_storage::testing::TestChain;
    use serde_json::json;

    use super::*;

    fn create_record(chain: ChainId, is_forked: bool) -> RobotRecord {
        let fork = DefectRecord { chain, reason: Reason::Fork, first_sequence: 20, last_sequence: 20 };
        let (chains, defects) = (json!([{"id": chain, "registered_at": 0}]), Vec::from_iter(is_forked.then_some(fork)));
        let record = json!({"name": "cart", "placements": [], "keys": [], "chains": chains, "defects": defects});
        serde_json::from_value(record).unwrap()
    }

    #[test]
    fn tombstones_of_a_sealed_stream_are_attested_only_beside_a_fork() {
        let stream = TestChain::generate(1, 10).stream;
        let expiry = WindowExpiry { spans: vec![(None, Window { from: 3, to: 5 })], ..WindowExpiry::default() };
        let spans = &[(stream.chain, 0, 3, 5)][..];
        for (has_finding, has_conflict, expected) in
            [(false, false, &[][..]), (true, false, spans), (false, true, spans)]
        {
            let mut record = create_record(stream.chain, has_finding);
            expiry.add_to_record(stream, 30, has_conflict, true, &mut record);
            assert_eq!(record.expired_spans, expected, "has_finding={has_finding}, has_conflict={has_conflict}");
        }
    }
}
