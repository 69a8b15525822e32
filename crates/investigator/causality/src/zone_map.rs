//! One version of a site's map.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::{Polygon, normalize_zone_name};

/// A map whose polygons are all at most this wide and high is not in metres. As degrees, this is about 10 km.
const MAX_DEGENERATE_EXTENT_MM: i64 = 100;

/// The polygons of each zone that a map draws.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ZoneMap {
    zones: BTreeMap<String, Vec<Polygon>>,
    /// Caches [`Self::get_normalized`]. `None` stands for this map itself.
    #[serde(skip)]
    normalized: OnceLock<Option<Box<ZoneMap>>>,
}

impl PartialEq for ZoneMap {
    fn eq(&self, other: &Self) -> bool {
        self.zones == other.zones
    }
}

impl ZoneMap {
    /// Creates the map that gives each name of `zones` its polygons.
    pub const fn new(zones: BTreeMap<String, Vec<Polygon>>) -> Self {
        Self { zones, normalized: OnceLock::new() }
    }

    /// Returns the polygons of each zone, by name.
    pub fn get_zones(&self) -> &BTreeMap<String, Vec<Polygon>> {
        &self.zones
    }

    /// Returns the bytes whose digest the transparency log holds.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let put_count = |bytes: &mut Vec<u8>, count: usize| bytes.extend((count as u64).to_le_bytes());
        for (name, polygons) in &self.zones {
            put_count(&mut bytes, name.len());
            bytes.extend(name.as_bytes());
            put_count(&mut bytes, polygons.len());
            for polygon in polygons {
                put_count(&mut bytes, polygon.rings.len());
                for ring in &polygon.rings {
                    put_count(&mut bytes, ring.len());
                    bytes.extend(ring.iter().flatten().flat_map(|value| value.to_le_bytes()));
                }
            }
        }
        bytes
    }

    /// Returns whether the map has polygons, and none is large enough for a robot. A map in degrees is like that.
    pub fn is_degenerate(&self) -> bool {
        let mut polygons = self.zones.values().flatten().peekable();
        polygons.peek().is_some() && polygons.all(|polygon| polygon.get_extent_mm() <= MAX_DEGENERATE_EXTENT_MM)
    }

    /// Returns the map with normalized names. A degenerate map draws nothing, so that it excludes no pose.
    pub(crate) fn get_normalized(&self) -> &Self {
        let normalize = || {
            let mut zones = BTreeMap::<String, Vec<Polygon>>::new();
            if !self.is_degenerate() {
                if self.zones.keys().all(|name| normalize_zone_name(name) == *name) {
                    return None;
                }
                for (name, polygons) in &self.zones {
                    zones.entry(normalize_zone_name(name).into_owned()).or_default().extend_from_slice(polygons);
                }
            }
            Some(Box::new(Self::new(zones)))
        };
        self.normalized.get_or_init(normalize).as_deref().unwrap_or(self)
    }

    pub(crate) fn get_polygons(&self, zone: &str) -> &[Polygon] {
        self.zones.get(zone).map_or(&[], Vec::as_slice)
    }
}
