//! The spatial condition of a selection, and how the zones of a site's map relate to it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use cbb_format::{BoundingBox, NameHash, Pose, Summary};
use serde::{Deserialize, Serialize};

use crate::geometry::{Line, Overlap, can_box_meet};
use crate::{Circle, Polygon, ZoneMap, normalize_zone_name};

/// The spatial condition of a selection. A robot must meet each part that is set.
#[derive(Clone, Copy, Debug)]
pub struct Area<'a> {
    /// The robot was in any of these zones. Empty means no condition.
    pub zones: &'a [String],
    /// The robot was inside this disc.
    pub circle: Option<Circle>,
    /// The maps of the window. A robot is outside only if it is by each of them.
    pub maps: &'a [Arc<ZoneMap>],
    /// Whether names and maps are normalized. Only bundles before version 4 take them as they are.
    pub is_normalized: bool,
}

impl<'a> Area<'a> {
    /// Returns the parts that are set: the zones, then the disc.
    pub fn list_regions(&self) -> Vec<Region<'a>> {
        static EMPTY_MAP: ZoneMap = ZoneMap::new(BTreeMap::new());
        let maps = self.maps.iter().map(|map| if self.is_normalized { map.get_normalized() } else { map });
        let maps = if self.maps.is_empty() { vec![&EMPTY_MAP] } else { maps.collect() };
        let names = Vec::from_iter(self.zones.iter().map(|zone| self.normalize_name(zone)));
        let list_polygons = |map: &'a ZoneMap| Vec::from_iter(names.iter().flat_map(|name| map.get_polygons(name)));
        let zones = (!names.is_empty()).then(|| Region {
            area: *self,
            zones: names.clone(),
            circle: None,
            maps: maps.iter().map(|&map| (map, list_polygons(map))).collect(),
            is_drawn: maps.iter().all(|map| names.iter().all(|name| !map.get_polygons(name).is_empty())),
            cache: OverlapCache::default(),
        });
        let disc = self.circle.map(|circle| Region {
            area: *self,
            zones: Vec::new(),
            circle: Some(circle),
            maps: maps.iter().map(|&map| (map, Vec::new())).collect(),
            is_drawn: true,
            cache: OverlapCache::default(),
        });
        zones.into_iter().chain(disc).collect()
    }

    fn normalize_name<'b>(&self, zone: &'b str) -> Cow<'b, str> {
        if self.is_normalized { normalize_zone_name(zone) } else { zone.into() }
    }

    /// Returns the selected and the drawn zones, as they are spelled there.
    fn iter_names(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        self.zones.iter().chain(self.maps.iter().flat_map(|map| map.get_zones().keys())).map(String::as_str)
    }
}

/// One part of an [`Area`]: its zones, or its disc.
#[derive(Clone, Debug)]
pub struct Region<'a> {
    area: Area<'a>,
    /// The results of [`Area::normalize_name`], as are the names in `maps`.
    zones: Vec<Cow<'a, str>>,
    circle: Option<Circle>,
    /// Each map, with its polygons of `zones`.
    maps: Vec<(&'a ZoneMap, Vec<&'a Polygon>)>,
    /// Whether all of the region has coordinates.
    is_drawn: bool,
    cache: OverlapCache,
}

/// What is known of the zones' overlaps with one region. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct OverlapCache {
    /// The selected and the drawn zones, sorted by the hashes of their names.
    names: Arc<OnceLock<Vec<(NameHash, String)>>>,
    /// A zone is measured only when it is needed, since a complex map takes long.
    overlaps: Arc<Mutex<BTreeMap<String, Overlap>>>,
}

impl Region<'_> {
    /// Uses `cache`, which only equal regions may share.
    pub fn set_cache(&mut self, cache: OverlapCache) {
        self.cache = cache;
    }

    /// Returns the condition on single events.
    pub fn to_event_region(&self) -> EventRegion {
        self.create_event_region(|zone| self.contains_zone(zone), &BTreeSet::new())
    }

    /// Like [`Self::to_event_region`], with the zones that only several of the region's polygons cover together.
    /// A verdict on a robot leaves those to its poses, but an event without a pose has only its zone.
    ///
    /// `known_names` are names that events are known to have. With those, an index can skip more blocks.
    pub fn to_search_region(&self, known_names: &BTreeSet<String>) -> EventRegion {
        let is_covered = |zone: &str| {
            self.maps.iter().filter(|(_, selected)| selected.len() > 1).any(|(map, selected)| {
                let polygons = map.get_polygons(zone);
                !polygons.is_empty() && polygons.iter().all(|polygon| polygon.is_covered_by(selected))
            })
        };
        let mut region = self.create_event_region(|zone| self.contains_zone(zone) || is_covered(zone), known_names);
        // Every zone that is neither selected nor drawn has the overlap of this invalid name.
        region.excludes_other_zones = self.excludes_zone("\0");
        let names = self.area.iter_names().map(|name| self.area.normalize_name(name).into_owned());
        region.excluded_zones = names.map(|name| (name.clone(), self.excludes_zone(&name))).collect();
        for name in self.area.iter_names().chain(known_names.iter().map(String::as_str)).chain([""]) {
            let is_excluded = region.excludes_zone(name);
            *region.excluded_hashes.entry(NameHash::new(name)).or_insert(true) &= is_excluded;
        }
        region
    }

    /// `is_inside` takes a normalized name.
    fn create_event_region(&self, is_inside: impl Fn(&str) -> bool, known_names: &BTreeSet<String>) -> EventRegion {
        let names = BTreeSet::from_iter(self.area.iter_names().map(|name| self.area.normalize_name(name)));
        let zones = BTreeSet::from_iter(names.into_iter().filter(|name| is_inside(name)).map(Cow::into_owned));
        let mut known_hashes = BTreeMap::new();
        for name in self.area.iter_names().chain(known_names.iter().map(String::as_str)).chain([""]) {
            *known_hashes.entry(NameHash::new(name)).or_default() |= zones.contains(&*self.area.normalize_name(name));
        }
        let (is_normalized, polygons) = (self.area.is_normalized, self.iter_polygons().cloned().collect());
        EventRegion {
            zones,
            is_normalized,
            known_hashes,
            is_drawn: self.is_drawn,
            circle: self.circle,
            polygons,
            ..EventRegion::default()
        }
    }

    /// Returns whether any point of `bounds` is in the region.
    pub fn meets_box(&self, bounds: BoundingBox) -> bool {
        can_box_meet(bounds, self.circle, self.iter_polygons())
    }

    /// Returns whether a path through `boxes`, in their order, can touch the region.
    pub fn meets_path(&self, mut boxes: impl Iterator<Item = BoundingBox>) -> bool {
        let mut previous = None;
        boxes.any(|bounds| {
            BoundingBox::union(previous.replace(bounds), Some(bounds))
                .is_some_and(|segment_box| self.meets_box(segment_box))
        })
    }

    /// Returns whether some line meets the region.
    pub(crate) fn has_shape(&self) -> bool {
        self.circle.is_some() || self.iter_polygons().next().is_some()
    }

    pub(crate) fn meets_line(&self, line: Line) -> bool {
        self.circle.is_some_and(|circle| circle.meets_line(line))
            || self.iter_polygons().any(|polygon| polygon.meets_line(line))
    }

    /// Returns whether poses can show that a robot which names `zone` is outside. A selected zone that
    /// the map lacks has only its name, so only another name excludes it.
    pub(crate) fn can_poses_exclude(&self, zone: &str) -> bool {
        self.is_drawn || !self.area.normalize_name(zone).is_empty()
    }

    /// Returns whether the overlap of the normalized `zone` is [`Overlap::Whole`], which is cheap to refute.
    fn contains_zone(&self, zone: &str) -> bool {
        let is_inside_by_map = |(map, selected): &(&ZoneMap, Vec<&Polygon>)| {
            let is_inside = |polygon: &Polygon| {
                selected.iter().any(|candidate| candidate.contains_polygon(polygon))
                    || self.circle.is_some_and(|circle| circle.measure_overlap(polygon) == Overlap::Whole)
            };
            let polygons = map.get_polygons(zone);
            !polygons.is_empty() && polygons.iter().all(is_inside)
        };
        self.zones.iter().any(|listed| listed == zone) || self.maps.iter().any(is_inside_by_map)
    }

    /// Returns whether a robot in `zone` is outside the region.
    pub fn excludes_zone(&self, zone: &str) -> bool {
        self.measure_zone(zone) == Overlap::Disjoint
    }

    /// Returns how much of `zone` is in the region.
    pub(crate) fn measure_zone(&self, zone: &str) -> Overlap {
        let zone = &*self.area.normalize_name(zone);
        let lock_overlaps = || self.cache.overlaps.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&overlap) = lock_overlaps().get(zone) {
            return overlap;
        }
        let overlap = self.compute_overlap(zone);
        // The names that robots can report are unbounded.
        if self.maps.iter().any(|(map, _)| map.get_zones().contains_key(zone)) {
            lock_overlaps().insert(zone.to_owned(), overlap);
        }
        overlap
    }

    fn compute_overlap(&self, zone: &str) -> Overlap {
        if self.zones.iter().any(|listed| listed == zone) {
            return Overlap::Whole;
        }
        let measure_by_map = |(map, selected): &(&ZoneMap, Vec<&Polygon>)| {
            let measure_polygon = |polygon: &Polygon| {
                let overlaps = selected.iter().map(|candidate| candidate.measure_overlap(polygon));
                overlaps.chain(self.circle.map(|circle| circle.measure_overlap(polygon))).max()
            };
            let overlaps = map.get_polygons(zone).iter().filter_map(measure_polygon);
            let is_named_only = selected.is_empty() && self.circle.is_none() && !zone.is_empty();
            let default = if is_named_only { Overlap::Disjoint } else { Overlap::Unknown };
            overlaps.reduce(|left, right| if left == right { left } else { Overlap::Partial }).unwrap_or(default)
        };
        self.maps.iter().map(measure_by_map).max().unwrap_or(Overlap::Unknown)
    }

    /// Returns the largest overlap among the zones of `summary`, for planning what to read.
    ///
    /// A summary has the hashes of names as they were recorded, so another spelling of a selected zone counts as an
    /// unknown zone here. No absence may rest on this result alone: seals and entries have the names.
    pub(crate) fn measure_zones(&self, summary: &Summary) -> Overlap {
        let list_names = || {
            let names = self.area.iter_names().chain([""]);
            let mut names = Vec::from_iter(names.map(|name| (NameHash::new(name), name.to_owned())));
            names.sort_unstable();
            names
        };
        let measure_hash = |hash: &NameHash| {
            let names = self.cache.names.get_or_init(list_names);
            let matches = names[names.partition_point(|(other, _)| other < hash)..].iter();
            // Of zones with equal hashes, the one with the largest overlap counts.
            let overlap = matches.take_while(|(other, _)| other == hash).map(|(_, name)| self.measure_zone(name)).max();
            // Every other zone has the same overlap, and no valid zone has this name.
            overlap.unwrap_or_else(|| self.measure_zone("\0"))
        };
        summary.zones.iter().map(measure_hash).max().unwrap_or(Overlap::Unknown)
    }

    /// Returns whether `zone` leaves it to the poses whether a robot was in the region.
    pub fn needs_poses(&self, zone: &str) -> bool {
        matches!(self.measure_zone(zone), Overlap::Unknown | Overlap::Partial)
    }

    fn iter_polygons(&self) -> impl Iterator<Item = &Polygon> {
        self.maps.iter().flat_map(|(_, polygons)| polygons).copied()
    }
}

/// A [`Region`] as a condition on single events.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventRegion {
    /// The zones that are wholly inside, by their normalized names if `is_normalized`.
    zones: BTreeSet<String>,
    is_normalized: bool,
    /// For the hash of each known spelling: whether a zone with that hash is inside.
    known_hashes: BTreeMap<NameHash, bool>,
    /// For a search: [`Region::excludes_zone`] of each selected or drawn zone, and of any other.
    excluded_zones: BTreeMap<String, bool>,
    excludes_other_zones: bool,
    /// The same for the hash of each known spelling.
    excluded_hashes: BTreeMap<NameHash, bool>,
    pub(crate) is_drawn: bool,
    circle: Option<Circle>,
    polygons: Vec<Polygon>,
}

impl EventRegion {
    /// Returns whether an event's own `zone` or `pose` is inside.
    pub fn contains_event(&self, zone: &str, pose: Option<Pose>) -> bool {
        self.contains_zone(zone) || pose.is_some_and(|pose| self.meets_box(pose.into()))
    }

    /// Returns whether [`Self::locate_event`] can depend on the registry for an entry of `summary`.
    /// `pose_zone` is the zone of a pose that precedes all of `summary`.
    pub fn can_lack_location(&self, summary: &Summary, pose_zone: Option<NameHash>) -> bool {
        summary.zones.iter().any(|hash| {
            let is_located = Some(*hash) == pose_zone && (self.is_drawn || *hash != NameHash::new(""));
            !is_located && !self.excluded_hashes.get(hash).copied().unwrap_or(self.excludes_other_zones)
        })
    }

    pub(crate) fn excludes_zone(&self, zone: &str) -> bool {
        let zone = if self.is_normalized { normalize_zone_name(zone) } else { zone.into() };
        self.excluded_zones.get(&*zone).copied().unwrap_or(self.excludes_other_zones && !zone.is_empty())
    }

    pub(crate) fn meets_line(&self, line: Line) -> bool {
        self.circle.is_some_and(|circle| circle.meets_line(line))
            || self.polygons.iter().any(|polygon| polygon.meets_line(line))
    }

    /// Returns whether a pose can be inside.
    pub fn has_shape(&self) -> bool {
        self.circle.is_some() || !self.polygons.is_empty()
    }

    /// Returns whether an entry in the window with `zone` and `pose` makes its robot's presence `inside`.
    pub fn proves_presence(&self, zone: &str, pose: Option<Pose>) -> bool {
        self.contains_zone(zone) || pose.is_some_and(|pose| self.meets_line([pose.get_position_mm(); 2]))
    }

    /// Returns whether an entry of `summary` can be inside. A zone with an unknown hash can be another spelling
    /// of a zone that is inside.
    pub fn can_contain_events(&self, summary: &Summary) -> bool {
        let has_unknown_zone = || summary.zones.iter().any(|hash| !self.known_hashes.contains_key(hash));
        self.is_indicated_by(summary) || (!self.zones.is_empty() && has_unknown_zone())
    }

    /// Returns whether `summary` has a known spelling of a zone that is inside, or poses that can be inside.
    pub fn is_indicated_by(&self, summary: &Summary) -> bool {
        summary.zones.iter().any(|hash| self.known_hashes.get(hash) == Some(&true))
            || summary.bounds.is_some_and(|bounds| self.meets_box(bounds))
    }

    fn contains_zone(&self, zone: &str) -> bool {
        self.zones.contains(zone) || (self.is_normalized && self.zones.contains(&*normalize_zone_name(zone)))
    }

    /// Returns whether any point of `bounds` is inside.
    pub fn meets_box(&self, bounds: BoundingBox) -> bool {
        can_box_meet(bounds, self.circle, self.polygons.iter())
    }
}
