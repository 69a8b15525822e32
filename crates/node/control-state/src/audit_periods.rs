//! The periods for which each node has attested that its audit entries are committed.

use cbb_format::NodeId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Beyond this, a node's shortest period is dropped, and so becomes unverified.
const MAX_PERIODS_PER_NODE: usize = 1000;

/// A process ran from `from` to `to`, and committed heads cover each audit entry that it wrote meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestedPeriod {
    pub from: i64,
    pub to: i64,
    /// The process stopped at `to`, or its node was being drained or removed.
    pub is_last: bool,
}

/// Each node's attested periods, which are disjoint and in ascending order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditPeriods(
    #[serde(deserialize_with = "crate::index::deserialize_map")] OrdMap<NodeId, Vec<AttestedPeriod>>,
);

impl AuditPeriods {
    /// Returns the periods of `node`.
    pub fn get(&self, node: NodeId) -> &[AttestedPeriod] {
        self.0.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Returns the start of the earliest period of any node.
    pub fn find_first_time(&self) -> Option<i64> {
        self.0.values().filter_map(|periods| Some(periods.first()?.from)).min()
    }

    /// Adds `period`, and merges the periods that it touches. Idempotent.
    pub fn insert(&mut self, node: NodeId, mut period: AttestedPeriod) {
        if period.from > period.to {
            return;
        }
        let periods = self.0.entry(node).or_default();
        let start = periods.partition_point(|other| other.to < period.from);
        let end = periods.partition_point(|other| other.from <= period.to);
        for other in periods.drain(start..end) {
            period = AttestedPeriod {
                from: period.from.min(other.from),
                ..if other.to > period.to { other } else { period }
            };
        }
        periods.insert(start, period);
        if periods.len() > MAX_PERIODS_PER_NODE {
            let earlier_periods = periods.iter().enumerate().take(MAX_PERIODS_PER_NODE);
            let shortest = earlier_periods.min_by_key(|(_, period)| period.to.abs_diff(period.from));
            periods.remove(shortest.map_or(0, |(index, _)| index));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn build_period(from: i64, to: i64) -> AttestedPeriod {
        AttestedPeriod { from, to, is_last: false }
    }

    #[test]
    fn merges_only_periods_that_touch() {
        let mut periods = AuditPeriods::default();
        let last_period = AttestedPeriod { is_last: true, ..build_period(20, 30) };
        for period in [build_period(31, 40), last_period, build_period(10, 20), build_period(12, 14)] {
            periods.insert(NODE, period);
        }
        assert_eq!(periods.get(NODE), [AttestedPeriod { from: 10, ..last_period }, build_period(31, 40)]);
    }

    #[test]
    fn drops_the_shortest_earlier_period_at_the_limit() {
        let mut periods = AuditPeriods::default();
        let last_index = MAX_PERIODS_PER_NODE as i64;
        for index in 0..=last_index {
            let length = if index == 7 { 2 } else { 5 * i64::from(index != last_index) };
            periods.insert(NODE, build_period(index * 10, index * 10 + length));
        }
        let actual = Vec::from_iter(periods.get(NODE).iter().map(|period| period.from / 10));
        assert_eq!(actual, Vec::from_iter((0..=last_index).filter(|index| *index != 7)));
    }
}
