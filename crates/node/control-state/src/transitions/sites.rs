//! Updates a site.

use std::sync::Arc;

use crate::sites::{Site, SiteUpdate};
use crate::{CommandError, ControlState};

impl ControlState {
    pub(crate) fn update_site(&mut self, update: SiteUpdate) -> Result<(), CommandError> {
        let mut site = Site::clone(self.sites.require(update.site)?);
        site.time_zone = update.time_zone.unwrap_or(site.time_zone);
        site.clock_error_bound_ns = update.clock_error_bound_ns.unwrap_or(site.clock_error_bound_ns);
        site.backlog_bytes_per_second = update.backlog_bytes_per_second.unwrap_or(site.backlog_bytes_per_second);
        if let Some(labels) = update.placement_labels {
            site.placement_labels = labels;
            self.check_failure_domains(&site)?;
        }
        if let Some(map) = update.map {
            site.add_map(map)?;
        }
        site.validate()?;
        self.sites.by_id.insert(site.id, Arc::new(site));
        Ok(())
    }
}
