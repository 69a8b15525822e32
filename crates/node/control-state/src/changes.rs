//! The difference between two versions of the control state.

use std::collections::BTreeSet;

use cbb_format::SiteId;

use crate::ControlState;

impl ControlState {
    /// Returns the sites whose settings, robots or robots' findings differ from those in `earlier`.
    /// If this state derives from a clone of `earlier`, unchanged robots cost nothing.
    pub fn list_changed_sites(&self, earlier: &Self) -> BTreeSet<SiteId> {
        let new_findings = (earlier.findings.len()..).map_while(|index| self.findings.get_by_index(index));
        let reported_ids = new_findings.flat_map(|record| [record.finding.robot, record.finding.other_robot]);
        let located = self.fixed_locations.iter().filter(|&(&id, own)| own != earlier.get_fixed_locations(id));
        let suspended = self.service_changes.iter().filter(|&(&id, own)| own != earlier.get_service_changes(id));
        let robots = reported_ids
            .chain(located.map(|(&id, _)| Some(id)))
            .chain(suspended.map(|(&id, _)| Some(id)))
            .filter_map(|id| self.robots.get(id?))
            .chain(self.robots.iter_changed(&earlier.robots));
        let updated_sites = self.sites.iter().filter(|site| earlier.sites.get(site.id) != Some(site));
        let robot_sites = robots.flat_map(|robot| &robot.site_history).map(|site_interval| site_interval.site);
        robot_sites.chain(updated_sites.map(|site| site.id)).collect()
    }
}
