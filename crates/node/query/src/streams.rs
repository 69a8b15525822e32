//! The entries that a query leaves on the replicas.

use std::collections::BTreeMap;

use cbb_evidence::StreamedEntries;
use cbb_format::{RobotId, SequenceSet, StreamKey};

use crate::context_budget::MAX_ENTRIES_FOR_DEEPER_CONTEXT;
use crate::plan::RobotPlan;

/// The robots of one query that have streamed entries.
#[derive(Default)]
pub(crate) struct Streams {
    /// Those whose robot is not loaded yet.
    pub(crate) pending: BTreeMap<RobotId, StreamedEntries>,
    /// The plans that read the streamed entries.
    pub(crate) plans: BTreeMap<RobotId, RobotPlan>,
}

impl Streams {
    pub(crate) fn is_empty(&self) -> bool {
        self.plans.is_empty()
    }

    /// Removes from `plans` what the pending robots need not read outside the window.
    pub(crate) fn narrow_plans(&self, plans: &mut [RobotPlan]) {
        for plan in plans {
            if let Some(entries) = self.pending.get(&plan.robot.id) {
                select_entries(plan, |_, sequences| sequences.subtract(&entries.unneeded));
            }
        }
    }

    /// Removes the streamed entries from `plan`.
    pub(crate) fn reduce_plan(&self, plan: &mut RobotPlan) {
        for (streamed_key, streamed) in self.plans.get(&plan.robot.id).iter().flat_map(|plan| &plan.portions) {
            select_entries(
                plan,
                |key, it| if key == *streamed_key { it.subtract(&streamed.sequences) } else { it.clone() },
            );
        }
    }
}

/// The context of streamed `entries` is one citation deep, so they must be enough to give any answer that depth.
pub(crate) fn can_stream_entries<'a>(entries: impl Iterator<Item = &'a StreamedEntries>) -> bool {
    entries.map(|it| it.get_sequences().get_count()).sum::<u64>() > MAX_ENTRIES_FOR_DEEPER_CONTEXT
}

/// Replaces the entries of each portion of `plan` with those that `select` returns.
pub(crate) fn select_entries(plan: &mut RobotPlan, select: impl Fn(StreamKey, &SequenceSet) -> SequenceSet) {
    let entry_count = plan.count_entries();
    plan.portions.retain_mut(|(stream, portion)| {
        portion.sequences = select(*stream, &portion.sequences);
        !portion.sequences.is_empty()
    });
    plan.payload_bytes = plan.payload_bytes / entry_count.max(1) * plan.count_entries();
}
