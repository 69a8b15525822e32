//! The periods in which the registry puts fixed machines in a search's area.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use cbb_causality::{Interval, Presence, Region, Window};
use cbb_evidence::RobotRecord;
use cbb_format::ChainId;
use serde::{Deserialize, Serialize};

/// For each chain: the periods in which its robot's registered location is in a region, each with that region's index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FixedMachines(BTreeMap<ChainId, Vec<(usize, Window)>>);

impl FixedMachines {
    /// Locates those of `records` that have a registered location in `site`, as a query of `regions` does.
    pub(crate) fn new(
        site: &str,
        regions: &[Region<'_>],
        records: impl Iterator<Item = impl Borrow<RobotRecord>>,
    ) -> Self {
        let mut chains = BTreeMap::new();
        for record in records.take_while(|_| !regions.is_empty()) {
            let (record, mut periods) = (record.borrow(), Vec::new());
            for (period, location) in record.list_fixed_periods(site) {
                let is_inside =
                    |index: &usize| regions[*index].locate_fixed(&location.zone, location.point) == Presence::Inside;
                periods.extend((0..regions.len()).filter(is_inside).map(|index| (index, period)));
            }
            chains
                .extend(record.chains.iter().filter(|_| !periods.is_empty()).map(|chain| (chain.id, periods.clone())));
        }
        Self(chains)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the robot of `chain` has any period.
    pub(crate) fn has_chain(&self, chain: ChainId) -> bool {
        self.0.contains_key(&chain)
    }

    /// Returns whether the robot of `chain` is registered in the region at `region_index` at some point of `time`.
    pub(crate) fn is_inside(&self, chain: ChainId, region_index: usize, time: Interval) -> bool {
        self.iter_periods(chain).any(|&(index, period)| index == region_index && time.overlaps(period))
    }

    /// Returns whether [`Self::is_inside`] has the same result for every part of `bounds`.
    pub(crate) fn is_constant(&self, chain: ChainId, bounds: Interval) -> bool {
        self.iter_periods(chain).all(|&(_, period)| {
            !bounds.overlaps(period) || (period.from <= bounds.earliest && bounds.latest <= period.to)
        })
    }

    fn iter_periods(&self, chain: ChainId) -> impl Iterator<Item = &(usize, Window)> {
        self.0.get(&chain).into_iter().flatten()
    }
}
