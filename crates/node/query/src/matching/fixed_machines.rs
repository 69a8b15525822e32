//! Where the registry puts fixed machines, relative to a search's area.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use cbb_causality::{Interval, Presence, Region, Window};
use cbb_evidence::RobotRecord;
use cbb_format::ChainId;
use serde::{Deserialize, Serialize};

/// For each chain: the index of each region, with each period of a registered location and its presence there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FixedMachines(BTreeMap<ChainId, Vec<(usize, Window, Presence)>>);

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
                let presences = regions.iter().map(|region| region.locate_fixed_events(&location.zone, location.point));
                periods.extend(presences.enumerate().map(|(index, presence)| (index, period, presence)));
            }
            chains
                .extend(record.chains.iter().filter(|_| !periods.is_empty()).map(|chain| (chain.id, periods.clone())));
        }
        Self(chains)
    }

    /// Returns whether the robot of `chain` is registered in a region at any time.
    pub(crate) fn can_be_inside(&self, chain: ChainId) -> bool {
        self.iter_periods(chain).any(|(.., presence)| *presence == Presence::Inside)
    }

    /// Returns where the registry puts the robot of `chain` during `time`, relative to the region at `region_index`.
    pub(crate) fn get_presence(&self, chain: ChainId, region_index: usize, time: Interval) -> Presence {
        let periods =
            self.iter_periods(chain).filter(|&&(index, period, _)| index == region_index && time.overlaps(period));
        let mut covered_until = time.earliest;
        let presences = periods.map(|&(_, period, presence)| {
            let has_gap = std::mem::replace(&mut covered_until, period.to) < period.from;
            if has_gap { presence.max(Presence::Unknown) } else { presence }
        });
        let presence = presences.max().unwrap_or(Presence::Unknown);
        if covered_until < time.latest { presence.max(Presence::Unknown) } else { presence }
    }

    /// Returns whether [`Self::get_presence`] has the same result for every part of `bounds`.
    pub(crate) fn is_constant(&self, chain: ChainId, bounds: Interval) -> bool {
        self.iter_periods(chain).all(|&(_, period, _)| {
            !bounds.overlaps(period) || (period.from <= bounds.earliest && bounds.latest <= period.to)
        })
    }

    fn iter_periods(&self, chain: ChainId) -> impl Iterator<Item = &(usize, Window, Presence)> {
        self.0.get(&chain).into_iter().flatten()
    }
}
