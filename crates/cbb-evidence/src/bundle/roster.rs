//! The list of a site's robots, as the transparency log commits to it.

use cbb_registry::{ControlState, Site};
use serde::{Deserialize, Serialize};

use super::container::write_compressed;
use crate::{RobotRecord, SiteRecord};

/// Every robot that has ever been in a site. The records have no keys: the log binds entry hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// The site.
    pub site: SiteRecord,
    /// The robots.
    pub robots: Vec<RobotRecord>,
}

impl Roster {
    /// Reads the roster of `site`.
    pub fn from_registry(state: &ControlState, site: &Site) -> Self {
        let robots = state.robots.iter_site(site.id).map(|robot| RobotRecord {
            keys: Vec::new(),
            ..RobotRecord::from_registry(state, robot)
        });
        Self {
            site: site.into(),
            robots: robots.collect(),
        }
    }

    /// Returns the bytes that are logged.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_compressed(
            &serde_json::to_vec(self).expect("a roster has only string keys"),
            &mut bytes,
        );
        bytes
    }
}
