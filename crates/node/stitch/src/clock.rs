//! Finds contradictions among a robot's clock readings, from summaries alone.

use cbb_causality::{AnomalyCause, ClockPolicy, find_clock_anomalies};
use cbb_format::{Summary, SummaryFlags};

/// Compares each anchor of a stream with the one before it.
#[derive(Clone, Default)]
pub(crate) struct ClockMonitor {
    /// The last record with an anchor, or the first record of a boot that has none yet.
    reference: Option<Summary>,
    /// Set while a boot has been seen from its start without an anchor: the next sequence.
    unanchored_until: Option<u64>,
    reported_boot: Option<u32>,
}

impl ClockMonitor {
    /// Takes the next examined record, and returns an anomaly of its boot that is new.
    pub(crate) fn observe(&mut self, summary: &Summary, policy: &ClockPolicy) -> Option<AnomalyCause> {
        let (sequences, boot) = (summary.range.sequences, summary.last.boot);
        let is_one_boot = summary.first.boot == boot;
        let starts_boot = sequences.first == 0 || summary.flags.intersects(SummaryFlags::BOOT);
        let is_unanchored = is_one_boot
            && summary.anchors.is_empty()
            && (starts_boot || self.unanchored_until == Some(sequences.first));
        self.unanchored_until = is_unanchored.then_some(sequences.last + 1);
        let ends_boot = summary.flags.intersects(SummaryFlags::SHUTDOWN);
        if summary.anchors.is_empty() && !starts_boot && !ends_boot {
            return None;
        }

        let reference = self.reference.replace(summary.clone());
        let reference = reference
            .filter(|reference| reference.last.boot == boot && reference.range.sequences.last < sequences.first);
        // A wall clock decides nothing unless its boot has ended without an anchor.
        let is_relevant = |cause: &AnomalyCause| *cause != AnomalyCause::WallClock || (is_unanchored && ends_boot);
        let mut anomalies = find_clock_anomalies(reference.iter().chain([summary]), policy).into_iter();
        let (_, cause) = anomalies.find(|(anomalous_boot, cause)| *anomalous_boot == boot && is_relevant(cause))?;
        (self.reported_boot.replace(boot) != Some(boot)).then_some(cause)
    }
}
