//! Sites.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET` a [`SiteList`], or `POST` [`SiteSettings`] to create a site.
pub const SITES_PATH: &str = "/v1/sites";
/// `POST` [`SiteSettings`] to change the given settings of a site.
pub const UPDATE_SITE_PATH: &str = "/v1/sites/update";

/// A site's name and the settings to give it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteSettings {
    /// A unique name.
    pub name: String,
    /// IANA time zone in which local times are read; UTC by default.
    pub time_zone: Option<String>,
    /// The text of a GeoJSON `FeatureCollection`. Each feature with a `zone` or `name` property is a zone.
    pub map: Option<String>,
    /// Bound on the error of the robots' wall clocks, used for a boot that never reached the cluster.
    pub clock_error_bound_ms: Option<u32>,
    /// Limit on the backlog upload rate of the whole site; 0 is unlimited.
    pub backlog_bytes_per_second: Option<u64>,
    /// Labels that a node must have to hold the site's data.
    pub placement_labels: Option<BTreeMap<String, String>>,
}

/// A registered site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteInfo {
    /// Its name.
    pub name: String,
    /// Its IANA time zone.
    pub time_zone: String,
    /// The zones of its maps.
    pub zones: Vec<String>,
    /// Robots in service there.
    pub robot_count: usize,
}

/// The sites that the caller can access.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteList {
    /// The sites.
    pub sites: Vec<SiteInfo>,
}
