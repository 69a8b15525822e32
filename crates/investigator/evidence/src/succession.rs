//! Decides which of a robot's chains and branches replace which.

use cbb_causality::{ChainStart, Window};
use cbb_format::system::{ChainHead, SystemEvent};
use cbb_format::{ChainId, NANOSECONDS_PER_SECOND, StreamClass};

use crate::chain::Branch;
use crate::{BundleVersion, ChainRecord, DecodedRobot, EvidenceHeader, Reason, RobotRecord};

/// A bound on the error of the time of an enrolment.
const REGISTRATION_ERROR_NS: i64 = NANOSECONDS_PER_SECOND;

impl RobotRecord {
    /// Returns each of `enrolled_chains`, with the lower bound that its enrolment gives for its start.
    pub fn iter_enrolment_bounds(&self) -> impl Iterator<Item = (ChainId, i64)> {
        let chains = self.chains.iter().filter(|chain| self.enrolled_chains.contains(&chain.id));
        chains.map(|chain| (chain.id, chain.registered_at.saturating_sub(REGISTRATION_ERROR_NS)))
    }
}

/// Returns the chains in the order in which they replace each other. Chains that are uploaded together can be
/// registered in any order, and one that only a revoked key has signed replaces none.
pub(crate) fn order_chains(robot: &DecodedRobot, version: BundleVersion) -> Vec<ChainRecord> {
    let registered = &robot.record.chains;
    if version < BundleVersion::V3 || registered.len() < 2 {
        return registered.clone();
    }
    let predecessors = std::collections::BTreeMap::from_iter(iter_predecessors(robot));
    let has_class = |chain, class| robot.branches.iter().any(|branch| (branch.chain, branch.class) == (chain, class));
    let (mut ordered, mut remaining) = (Vec::new(), registered.clone());
    while let Some(first) = remaining.first() {
        let (start, mut next) = (ordered.len(), Some(first.id));
        while let Some(index) = remaining.iter().position(|chain| Some(chain.id) == next) {
            ordered.insert(start, remaining.remove(index));
            next = predecessors.get(&ordered[start].id).map(|head| head.chain);
        }
    }
    ordered.retain(|chain| {
        chain.id == registered[0].id
            || has_class(chain.id, StreamClass::Sealed)
            || !has_class(chain.id, StreamClass::AfterRevocation)
    });
    ordered
}

/// Returns each chain whose genesis entry is loaded and names the head of an earlier chain, with that head.
pub fn iter_predecessors(robot: &DecodedRobot) -> impl Iterator<Item = (ChainId, ChainHead)> {
    let segments = robot.segments.iter().filter(|loaded| loaded.segment.sequences.first == 0);
    segments.filter_map(|loaded| match loaded.decoded.get_system_events().first()? {
        (_, SystemEvent::Genesis(genesis)) => Some((loaded.segment.chain, genesis.predecessor?)),
        _ => None,
    })
}

/// Returns the bound that an enrolment or the earlier chain, which must be dated, gives for the start of `chain`.
pub(crate) fn get_chain_start(robot: &DecodedRobot, header: &EvidenceHeader, chain: ChainId) -> ChainStart {
    let Some(index) = robot.ordered_chains.iter().position(|ordered_chain| ordered_chain.id == chain) else {
        return ChainStart::UNKNOWN;
    };
    if header.version < BundleVersion::V3 || index == 0 {
        return ChainStart::UNKNOWN;
    }
    if let Some((_, time)) = robot.record.iter_enrolment_bounds().find(|(id, _)| *id == chain) {
        // After a restore, a robot that has run can be enrolled again.
        let segments = robot.segments.iter().filter(|loaded| loaded.segment.chain == chain);
        let has_run = segments.flat_map(|loaded| &loaded.anchors).any(|anchor| anchor.node_time.latest < time);
        return if has_run { ChainStart::UNKNOWN } else { ChainStart { boot: 1, time } };
    }
    let find_time = |(_, head): (ChainId, ChainHead)| {
        robot.ordered_chains[..index].iter().find(|earlier| earlier.id == head.chain)?;
        find_trunk_time(robot, head.chain, head.sequence.saturating_add(1))
    };
    let time = iter_predecessors(robot).find(|(id, _)| *id == chain).and_then(find_time);
    time.map_or(ChainStart::UNKNOWN, |time| ChainStart { boot: 0, time })
}

/// Returns the lower time bound of the last loaded sealed entry of `chain` that precedes `sequence` on every branch.
pub(crate) fn find_trunk_time(robot: &DecodedRobot, chain: ChainId, sequence: u64) -> Option<i64> {
    let forks = robot.record.defects.iter().filter(|defect| (defect.chain, defect.reason) == (chain, Reason::Fork));
    let end = forks.map(|defect| defect.first_sequence).chain(robot.find_fork(chain)).fold(sequence, u64::min);
    let trunk = robot.list_sealed_branches(chain).next()?;
    let last = trunk.entries.partition_point(|entry| entry.sequence < end).checked_sub(1)?;
    Some(trunk.timeline.times.get(last)?.interval.earliest)
}

/// Returns whether `chain` was replaced before `window`, or has never been the robot's current one.
pub(crate) fn is_replaced(robot: &DecodedRobot, chain: ChainId, window: Window) -> bool {
    let index = robot.ordered_chains.iter().position(|ordered_chain| ordered_chain.id == chain);
    index.is_none_or(|index| robot.ordered_chains[index + 1..].iter().any(|later| later.registered_at < window.from))
}

/// Returns false for a branch that ended before `window` and whose chain was replaced before it.
pub(crate) fn can_be_current(robot: &DecodedRobot, branch: &Branch, window: Window) -> bool {
    !(branch.has_ended_before(window) && is_replaced(robot, branch.chain, window))
}

/// Returns whether `branch` ended before `window`, and a later chain was registered or has an entry before it.
pub(crate) fn has_successor_before(robot: &DecodedRobot, branch: &Branch, window: Window) -> bool {
    let mut later_chains = robot.ordered_chains.iter().skip_while(|chain| chain.id != branch.chain).skip(1);
    let has_earlier_entry = |chain: &ChainRecord| {
        robot.list_sealed_branches(chain.id).any(|branch| branch.count_entries_before(window) > 0)
    };
    !can_be_current(robot, branch, window) || (branch.has_ended_before(window) && later_chains.any(has_earlier_entry))
}

/// Returns whether `branch` is a salvaged tail, after which the robot sealed other entries before `window`.
pub(crate) fn is_superseded_tail(robot: &DecodedRobot, branch: &Branch, window: Window) -> bool {
    let get_last_position = |branch: &Branch| {
        branch.entries[..branch.count_entries_before(window)].last().map(|entry| (entry.boot, entry.sequence))
    };
    branch.class == StreamClass::Unsealed
        && branch.has_ended_before(window)
        && robot
            .list_sealed_branches(branch.chain)
            .any(|sealed_branch| get_last_position(sealed_branch) > get_last_position(branch))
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
