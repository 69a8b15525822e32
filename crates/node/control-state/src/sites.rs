//! Sites, their zones and their maps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use cbb_causality::{ZoneMap, normalize_zone_name};
use cbb_format::{Hash, SiteId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::geojson::parse_map;
use crate::names::validate_length;
use crate::{CommandError, validate_name};

/// The largest GeoJSON map.
pub const MAX_MAP_BYTES: usize = 4 << 20;
/// A site with this many zones learns no more from events.
pub const MAX_ZONES_PER_SITE: usize = 16_384;
/// The most labels of one node or site.
pub const MAX_LABEL_COUNT: usize = 64;
/// The default bound on the error of the wall clocks of a site's robots.
pub const DEFAULT_CLOCK_ERROR_BOUND_NS: i64 = 2_000_000_000;

/// Key-value pairs that describe a node, or that a site requires of its nodes.
pub type Labels = BTreeMap<String, String>;

pub(crate) fn validate_labels(labels: &Labels) -> Result<(), CommandError> {
    validate_length("label list", labels.len(), MAX_LABEL_COUNT)?;
    labels.iter().try_for_each(|(key, value)| {
        validate_name("label key", key)?;
        validate_name("label value", value)
    })
}

/// One version of the map of a site.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct SiteMap {
    /// The time from which this version is in force.
    pub since: i64,
    /// The GeoJSON document, as it was uploaded.
    pub geojson: Arc<str>,
    /// The names of the zones in `geojson`.
    pub zones: BTreeSet<String>,
    /// Caches the polygons of `geojson`, and their digest.
    #[serde(skip)]
    pub geometry: Arc<OnceLock<(Arc<ZoneMap>, Hash)>>,
}

impl PartialEq for SiteMap {
    fn eq(&self, other: &Self) -> bool {
        (self.since, &self.geojson) == (other.since, &other.geojson)
    }
}

/// Returns the digest by which a roster commits to `map`.
pub fn hash_zone_map(map: &ZoneMap) -> Hash {
    cbb_crypto::sha256(&[b"cbb map v1\0", &map.encode()])
}

/// Returns the version of a map in force at each time from `from` to `to`; `None` is the time before the first.
pub fn list_versions_in_force<T>(versions: &[T], get_since: impl Fn(&T) -> i64, from: i64, to: i64) -> Vec<Option<&T>> {
    let [first, last] = [from, to].map(|time| versions.partition_point(|version| get_since(version) <= time));
    (first..=last).map(|count| versions[..count].last()).collect()
}

impl SiteMap {
    /// Parses a GeoJSON document. A feature's `zone` property, or else its `name`, names a zone.
    pub fn parse(text: &str, since: i64) -> Result<Self, String> {
        if text.len() > MAX_MAP_BYTES {
            return Err(format!("the map has {} bytes; the limit is {MAX_MAP_BYTES}", text.len()));
        }
        let text = text.trim_start_matches('\u{feff}');
        let map = parse_map(text);
        map.first_defect.map_or(Ok(Self { since, zones: map.names, geojson: text.into(), ..Self::default() }), Err)
    }

    /// Returns the polygons of the zones, and the result of [`hash_zone_map`].
    pub fn get_geometry(&self) -> &(Arc<ZoneMap>, Hash) {
        self.geometry.get_or_init(|| {
            let map = parse_map(&self.geojson).drawn;
            let digest = hash_zone_map(&map);
            (map.into(), digest)
        })
    }
}

/// A place where robots work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub id: SiteId,
    pub name: String,
    /// An IANA time zone name. The proposer validates it.
    pub time_zone: String,
    /// Every zone that a version of the map names, or that nodes have seen in events so far.
    pub zones: BTreeSet<String>,
    /// The versions of the map, ordered by `since`.
    pub maps: Vec<SiteMap>,
    /// How far the wall clock of a robot without a time anchor is assumed to be off.
    pub clock_error_bound_ns: i64,
    /// The limit on the backlog upload rate of the whole site; `None` is unlimited.
    pub backlog_bytes_per_second: Option<u64>,
    /// The labels that a node must have to store this site's shards.
    pub placement_labels: Labels,
}

impl Site {
    /// Returns whether `zones` has `name`, or another spelling of it.
    pub fn has_zone(&self, name: &str) -> bool {
        let normalized_name = normalize_zone_name(name);
        self.zones.contains(name) || self.zones.iter().any(|zone| normalize_zone_name(zone) == normalized_name)
    }

    /// Returns the map in force at `time`. The first version also covers all earlier times.
    pub fn get_map(&self, time: i64) -> Option<&SiteMap> {
        self.maps.iter().rfind(|map| map.since <= time).or(self.maps.first())
    }

    /// Returns the maps by which robots are located from `from` to `to`.
    ///
    /// The time before the first map has an empty one. The first is added to it, which can only select more robots.
    pub fn list_zone_maps(&self, from: i64, to: i64) -> Vec<Arc<ZoneMap>> {
        let mut versions = list_versions_in_force(&self.maps, |map| map.since, from, to);
        if let [None] = versions[..] {
            versions.extend(self.maps.first().map(Some));
        }
        versions.into_iter().map(|map| map.map(|map| map.get_geometry().0.clone()).unwrap_or_default()).collect()
    }

    pub(crate) fn add_map(&mut self, map: SiteMap) -> Result<(), CommandError> {
        validate_length("map", map.geojson.len(), MAX_MAP_BYTES)?;
        map.zones.iter().try_for_each(|zone| validate_name("zone name", zone))?;
        if self.get_map(map.since).is_none_or(|current| current.geojson != map.geojson) {
            self.zones.extend(map.zones.iter().cloned());
            let index = self.maps.partition_point(|other| other.since <= map.since);
            self.maps.insert(index, map);
        }
        Ok(())
    }

    pub(crate) fn validate(&self) -> Result<(), CommandError> {
        validate_name("site name", &self.name)?;
        validate_name("time zone", &self.time_zone)?;
        if self.clock_error_bound_ns < 0 {
            let reason = format!("{} ns is negative", self.clock_error_bound_ns);
            return Err(CommandError::invalid("clock error bound", reason));
        }
        if self.backlog_bytes_per_second == Some(0) {
            return Err(CommandError::invalid("backlog budget", "0 bytes per second would never drain a backlog"));
        }
        validate_labels(&self.placement_labels)
    }
}

/// The argument of [`crate::Command::CreateSite`]. The fields are those of [`Site`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewSite {
    pub name: String,
    pub time_zone: String,
    pub map: Option<SiteMap>,
    pub clock_error_bound_ns: i64,
    pub backlog_bytes_per_second: Option<u64>,
    pub placement_labels: Labels,
}

impl NewSite {
    /// Describes a site in UTC with the default settings.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            time_zone: "UTC".to_owned(),
            map: None,
            clock_error_bound_ns: DEFAULT_CLOCK_ERROR_BOUND_NS,
            backlog_bytes_per_second: None,
            placement_labels: Labels::new(),
        }
    }
}

/// The argument of [`crate::Command::UpdateSite`]. A field that is `None` stays unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteUpdate {
    pub site: SiteId,
    pub time_zone: Option<String>,
    /// A new version of the map; the earlier ones are kept.
    pub map: Option<SiteMap>,
    pub clock_error_bound_ns: Option<i64>,
    pub backlog_bytes_per_second: Option<Option<u64>>,
    pub placement_labels: Option<Labels>,
}

impl SiteUpdate {
    /// Describes an update of `site` that changes nothing.
    pub fn new(site: SiteId) -> Self {
        Self {
            site,
            time_zone: None,
            map: None,
            clock_error_bound_ns: None,
            backlog_bytes_per_second: None,
            placement_labels: None,
        }
    }
}

/// The table of sites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sites {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) by_id: OrdMap<SiteId, Arc<Site>>,
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    by_name: OrdMap<String, SiteId>,
}

impl Sites {
    /// Returns the site with `id`.
    pub fn get(&self, id: SiteId) -> Option<&Arc<Site>> {
        self.by_id.get(&id)
    }

    /// Returns the site called `name`.
    pub fn get_by_name(&self, name: &str) -> Option<&Arc<Site>> {
        self.get(*self.by_name.get(name)?)
    }

    /// Iterates over all sites in id order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Site>> {
        self.by_id.values()
    }

    pub(crate) fn require(&self, id: SiteId) -> Result<&Arc<Site>, CommandError> {
        self.get(id).ok_or_else(|| CommandError::not_found("site", id))
    }

    pub(crate) fn observe_zones(&mut self, id: SiteId, zones: Vec<String>) -> Result<(), CommandError> {
        let mut site = Site::clone(self.require(id)?);
        for zone in zones {
            if site.zones.len() < MAX_ZONES_PER_SITE && zone.len() <= crate::MAX_NAME_BYTES {
                site.zones.insert(zone);
            }
        }
        self.by_id.insert(id, Arc::new(site));
        Ok(())
    }

    pub(crate) fn create(&mut self, id: SiteId, new: NewSite) -> Result<SiteId, CommandError> {
        let existing = self.get_by_name(&new.name);
        let mut site = Site {
            id: existing.map_or(id, |site| site.id),
            name: new.name,
            time_zone: new.time_zone,
            zones: BTreeSet::new(),
            maps: Vec::new(),
            clock_error_bound_ns: new.clock_error_bound_ns,
            backlog_bytes_per_second: new.backlog_bytes_per_second,
            placement_labels: new.placement_labels,
        };
        site.validate()?;
        if let Some(map) = new.map {
            // The first map covers all earlier times, so its upload time is not part of the site.
            site.add_map(SiteMap { since: i64::MIN, ..map })?;
        }
        if let Some(existing) = existing {
            site.zones.clone_from(&existing.zones);
            return match **existing == site {
                true => Ok(site.id),
                false => Err(CommandError::already_exists("site", site.name)),
            };
        }

        self.by_name.insert(site.name.clone(), id);
        self.by_id.insert(id, Arc::new(site));
        Ok(id)
    }
}
