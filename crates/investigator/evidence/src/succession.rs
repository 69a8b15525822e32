//! Decides which of a robot's chains and branches replace which.

use cbb_causality::Window;
use cbb_format::system::SystemEvent;
use cbb_format::{ChainId, StreamClass};

use crate::chain::Branch;
use crate::{BundleVersion, ChainRecord, DecodedRobot};

impl DecodedRobot {
    /// Returns the chains in the order in which they replace each other. Chains that are uploaded together can be
    /// registered in any order, and one that only a revoked key has signed replaces none.
    pub(crate) fn order_chains(&self, version: BundleVersion) -> Vec<ChainRecord> {
        let registered = &self.record.chains;
        if version < BundleVersion::V3 || registered.len() < 2 {
            return registered.clone();
        }
        let events = self.segments.iter().flat_map(|loaded| {
            loaded.decoded.get_system_events().iter().map(|(_, event)| (loaded.segment.chain, event))
        });
        let predecessors = std::collections::BTreeMap::from_iter(events.filter_map(|(chain, event)| match event {
            SystemEvent::Genesis(genesis) => Some((chain, genesis.predecessor?.chain)),
            _ => None,
        }));
        let has_class = |chain, class| self.branches.iter().any(|it| (it.chain, it.class) == (chain, class));
        let (mut ordered, mut remaining) = (Vec::new(), registered.clone());
        while let Some(first) = remaining.first() {
            let (start, mut next) = (ordered.len(), Some(first.id));
            while let Some(index) = remaining.iter().position(|chain| Some(chain.id) == next) {
                ordered.insert(start, remaining.remove(index));
                next = predecessors.get(&ordered[start].id).copied();
            }
        }
        ordered.retain(|chain| {
            chain.id == registered[0].id
                || has_class(chain.id, StreamClass::Sealed)
                || !has_class(chain.id, StreamClass::AfterRevocation)
        });
        ordered
    }

    /// Returns whether `chain` was replaced before `window`, or has never been the robot's current one.
    pub(crate) fn is_replaced(&self, chain: ChainId, window: Window) -> bool {
        let index = self.ordered_chains.iter().position(|it| it.id == chain);
        index.is_none_or(|index| self.ordered_chains[index + 1..].iter().any(|it| it.registered_at < window.from))
    }

    /// Returns false for a branch that ended before `window` and whose chain was replaced before it.
    pub(crate) fn can_be_current(&self, branch: &Branch, window: Window) -> bool {
        !(branch.has_ended_before(window) && self.is_replaced(branch.chain, window))
    }

    /// Returns whether `branch` is a salvaged tail, after which the robot sealed other entries before `window`.
    pub(crate) fn is_superseded_tail(&self, branch: &Branch, window: Window) -> bool {
        let get_last_position = |branch: &Branch| {
            branch.entries[..branch.count_entries_before(window)].last().map(|entry| (entry.boot, entry.sequence))
        };
        branch.class == StreamClass::Unsealed
            && branch.has_ended_before(window)
            && self.list_sealed_branches(branch.chain).any(|it| get_last_position(it) > get_last_position(branch))
    }
}

impl Branch {
    /// Returns the number of entries that are certainly before `window`.
    pub fn count_entries_before(&self, window: Window) -> usize {
        self.timeline.times.partition_point(|time| time.interval.is_before(window))
    }

    /// Returns whether every entry is certainly before `window`.
    pub fn has_ended_before(&self, window: Window) -> bool {
        self.count_entries_before(window) == self.entries.len()
    }
}
