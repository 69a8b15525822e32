//! Tells the readers of a state which history it may lack.

use cbb_format::{Finding, FindingKind};

use crate::{ControlState, GapState, GapSummary};

impl ControlState {
    /// Whether a disk or the archive can still return changes of any period, so that no reader may call the state
    /// confirmed.
    pub fn is_history_incomplete(&self) -> bool {
        self.is_being_restored() || self.find_open_gap().is_some()
    }

    /// Returns the gaps for which the registry of the times `from..=to` can lack changes.
    pub fn list_registry_gaps(&self, from: i64, to: i64) -> Vec<GapSummary> {
        // Until an open gap is accepted, a further witness can move its start.
        let is_relevant = |gap: &GapSummary| gap.state == GapState::Open || gap.overlaps(from, to);
        self.list_gaps().into_iter().filter(|gap| gap.affects_registry && is_relevant(gap)).collect()
    }

    /// Returns the id of the latest listed gap, or 0. Ids can skip a number, since a restore without a loss uses one.
    pub fn get_last_gap_id(&self) -> u32 {
        self.list_gaps().last().map_or(0, |gap| gap.id)
    }

    /// Returns the end of the latest period whose lost changes have not returned, for a reader that waits until an operator
    /// can have repeated them. An incomplete restoration ends at `i64::MAX`.
    pub fn find_last_loss_time(&self) -> Option<i64> {
        let gaps = self.list_gaps();
        // A refusal that has opened no gap can still be the only sign of a snapshot of memory.
        let refusal = match gaps.last().is_some_and(|gap| gap.state == GapState::Closed) {
            true => self.find_unjudged_refusal(),
            false => self.findings.find_latest(FindingKind::WitnessRefusal),
        };
        let acceptance_time = gaps
            .into_iter()
            .filter_map(|gap| gap.acceptance.and(gap.to).filter(|_| gap.state != GapState::Closed))
            .max();
        let restoration_time = self.restorations.last().map(|restoration| restoration.time);
        restoration_time.max(refusal.map(|finding| finding.reported_at)).max(acceptance_time)
    }

    /// Returns the latest refusal of a witness, unless the lineage has decided whether it shows a gap.
    pub fn find_unjudged_refusal(&self) -> Option<&Finding> {
        let refusal = self.findings.find_latest(FindingKind::WitnessRefusal);
        refusal.filter(|finding| !self.has_judged_refusal(finding.discriminator))
    }
}
