//! Sites, zones, classes and groups of a scenario file.

use serde::Deserialize;

use super::distribution::Distribution;
use super::settings::SettingsOverride;
use crate::scenario::queries::get_unit_weight;

/// `[[sites]]`: one site, or `count` similar ones.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteSpec {
    /// The site's name; with `count`, the prefix of numbered names.
    pub name: String,
    /// Number of sites that this entry describes.
    pub count: Option<usize>,
    /// Robots per site before scaling, without the classes that have `per_site`.
    pub robots: Distribution,
    /// IANA time zone.
    pub time_zone: Option<String>,
    /// The registered bound on the error of the robots' wall clocks.
    #[serde(default = "get_default_clock_error_bound_ms")]
    pub clock_error_bound_ms: u32,
    /// The registered budget for the site's backlog uploads, before scaling.
    pub backlog_budget_mbit_s: Option<f64>,
    /// Generated zones; ignored if `zones` is given.
    #[serde(default)]
    pub grid: GridSpec,
    /// Explicit zones.
    #[serde(default)]
    pub zones: Vec<ZoneSpec>,
    /// The link that all robots of the site share.
    pub uplink: Option<SharedLinkSpec>,
    /// Access points, each shared by some robots of the site.
    pub access_points: Option<SharedLinkSpec>,
}

fn get_default_clock_error_bound_ms() -> u32 {
    2_000
}

/// A rectangular grid of square zones. The first row holds docks, the others aisles.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GridSpec {
    /// Mean robots per zone; sets the number of zones.
    pub robots_per_zone: f64,
    /// Side of a zone.
    pub zone_size_m: f64,
    /// Exponent of the Zipf law that gives zones their popularity; 0 is even.
    pub popularity_exponent: f64,
}

impl Default for GridSpec {
    fn default() -> Self {
        Self { robots_per_zone: 12.0, zone_size_m: 25.0, popularity_exponent: 1.0 }
    }
}

/// One explicit zone.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneSpec {
    /// The recorded zone name.
    pub name: String,
    /// `[min_x, min_y, max_x, max_y]` in metres.
    pub bounds: [f64; 4],
    /// Zones to which robots drive directly; adjacency is symmetric.
    #[serde(default)]
    pub adjacent: Vec<String>,
    /// Relative frequency as a destination.
    #[serde(default = "get_unit_weight")]
    pub popularity: f64,
}

/// A capped upstream link with one FIFO queue.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedLinkSpec {
    /// Capacity before scaling.
    pub bandwidth_mbit_s: f64,
    /// Depth of the queue.
    pub queue_ms: Option<f64>,
    /// Number of access points.
    pub count: Option<usize>,
}

/// `[[classes]]`: a kind of emitter. Each robot belongs to exactly one class.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClassSpec {
    /// The class name, also usable as a group name.
    pub name: String,
    /// Relative share of each site's robots.
    #[serde(default = "get_unit_weight")]
    pub weight: f64,
    /// A fixed number per site, not scaled, in place of `weight`.
    pub per_site: Option<usize>,
    /// Whether `controller` citations name this class.
    #[serde(default)]
    pub controller: bool,
    /// Robot names, with the placeholders `{class}`, `{site}` and `{index}`.
    pub name_pattern: Option<String>,
    /// Overrides of `[robots]`.
    #[serde(default)]
    pub settings: SettingsOverride,
}

/// `[[groups]]`: a named set of robots. All given filters apply.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupSpec {
    /// The group's name.
    pub name: String,
    /// Only robots that start in these sites.
    #[serde(default)]
    pub sites: Vec<String>,
    /// Only robots of the N largest sites.
    pub largest_sites: Option<usize>,
    /// Only members of one of these classes or earlier groups.
    #[serde(default)]
    pub within: Vec<String>,
    /// No members of these classes or earlier groups.
    #[serde(default)]
    pub except: Vec<String>,
    /// No members of earlier exclusive groups.
    #[serde(default)]
    pub exclusive: bool,
    /// A random subset of this size before scaling; at least 1 after scaling.
    pub count: Option<usize>,
    /// A random subset of this share.
    pub share: Option<f64>,
    /// Overrides of `[robots]` and of the class.
    #[serde(default)]
    pub settings: SettingsOverride,
}
