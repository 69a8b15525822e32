//! Look-ups by name that fail with 404.

use std::sync::Arc;

use cbb_control_state::{ControlState, Robot, Site};
use cbb_format::SiteId;

use crate::HttpError;

/// Returns the site called `name`. Authorize the caller for `name` first.
pub fn find_site<'a>(state: &'a ControlState, name: &str) -> Result<&'a Arc<Site>, HttpError> {
    state
        .sites
        .get_by_name(name)
        .ok_or_else(|| HttpError::not_found(format!("unknown site {name:?}; `cbb site list` shows the sites")))
}

/// Returns the robot called `name`.
pub fn find_robot<'a>(state: &'a ControlState, name: &str) -> Result<&'a Arc<Robot>, HttpError> {
    let robot = state.robots.get_by_name(name);
    robot.ok_or_else(|| HttpError::not_found(format!("unknown robot {name:?}; `cbb robot list` shows the robots")))
}

/// Returns the name of the site with `id`, or an empty string if there is none.
pub fn get_site_name(state: &ControlState, id: Option<SiteId>) -> &str {
    id.and_then(|id| state.sites.get(id)).map_or("", |site| &site.name)
}
