//! The zones of a site, their adjacency and their popularity.

use std::collections::VecDeque;

use rand::seq::SliceRandom;
use rand::{Rng, rngs::SmallRng};

use crate::scenario::distribution::{HasWeight, Weighted};
use crate::scenario::fleet::{GridSpec, ZoneSpec};
use crate::scenario::{ScenarioError, require};

/// Most zones per site; the routing table is quadratic in this number.
const MAX_ZONE_COUNT: usize = 4_096;

/// A rectangular zone.
#[derive(Clone, Debug)]
pub struct Zone {
    /// The recorded name.
    pub name: String,
    /// `[min_x, min_y, max_x, max_y]` in metres.
    pub bounds: [f64; 4],
}

impl Zone {
    /// Draws a point inside the zone.
    pub fn choose_point(&self, rng: &mut SmallRng) -> [f64; 2] {
        [0, 1]
            .map(|axis| self.bounds[axis] + (self.bounds[axis + 2] - self.bounds[axis]) * rng.random_range(0.05..0.95))
    }

    /// Returns whether `point` lies inside the zone.
    pub fn contains(&self, point: [f64; 2]) -> bool {
        (self.bounds[0]..self.bounds[2]).contains(&point[0]) && (self.bounds[1]..self.bounds[3]).contains(&point[1])
    }

    /// Returns the zone's centre.
    pub fn get_centre(&self) -> [f64; 2] {
        [0, 1].map(|axis| (self.bounds[axis] + self.bounds[axis + 2]) / 2.0)
    }
}

struct Popularity(f64);

impl HasWeight for Popularity {
    fn get_weight(&self) -> f64 {
        self.0
    }
}

/// The floor plan of a site.
pub struct SiteLayout {
    /// All zones.
    pub zones: Vec<Zone>,
    popularity: Weighted<Popularity>,
    /// `next_zones[destination][current]` is the next zone on a shortest path.
    next_zones: Vec<Vec<u16>>,
}

impl SiteLayout {
    /// Generates a grid for `robot_count` robots.
    pub fn generate_grid(grid: &GridSpec, robot_count: usize, rng: &mut SmallRng) -> Result<Self, ScenarioError> {
        require!(
            grid.robots_per_zone > 0.0 && grid.zone_size_m > 0.0,
            "robots_per_zone={} and zone_size_m={} must be positive",
            grid.robots_per_zone,
            grid.zone_size_m
        );
        let zone_count = (robot_count as f64 / grid.robots_per_zone).clamp(4.0, 4_000.0);
        let column_count = (zone_count * 1.5).sqrt().round() as usize;
        let row_count = (zone_count / column_count as f64).round() as usize;
        let mut ranks: Vec<usize> = (1..=column_count * row_count).collect();
        ranks.shuffle(rng);
        let get_name = |index: usize| match index.checked_sub(column_count) {
            None => format!("dock-{}", index + 1),
            Some(aisle_index) => format!("aisle-{}", aisle_index + 1),
        };
        let build_zone = |(index, rank): (usize, usize)| {
            let (column, row) = (index % column_count, index / column_count);
            let neighbours = [(column > 0).then(|| index - 1), index.checked_sub(column_count)];
            ZoneSpec {
                name: get_name(index),
                bounds: [column, row, column + 1, row + 1].map(|cell| cell as f64 * grid.zone_size_m),
                adjacent: neighbours.into_iter().flatten().map(get_name).collect(),
                popularity: (rank as f64).powf(-grid.popularity_exponent),
            }
        };
        Self::from_zones(&ranks.into_iter().enumerate().map(build_zone).collect::<Vec<_>>())
    }

    /// Builds a layout from explicit zones.
    pub fn from_zones(specs: &[ZoneSpec]) -> Result<Self, ScenarioError> {
        require!(specs.len() <= MAX_ZONE_COUNT, "a site has {} zones; the limit is {MAX_ZONE_COUNT}", specs.len());
        let find_index = |name: &str| specs.iter().position(|spec| spec.name == name);
        let mut neighbours = vec![Vec::new(); specs.len()];
        for (index, spec) in specs.iter().enumerate() {
            let [min_x, min_y, max_x, max_y] = spec.bounds;
            require!(min_x < max_x && min_y < max_y, "zone {:?} has empty bounds {:?}", spec.name, spec.bounds);
            require!(find_index(&spec.name) == Some(index), "zone {:?} is defined twice", spec.name);
            for name in &spec.adjacent {
                let neighbour = find_index(name).ok_or_else(|| {
                    ScenarioError::Invalid(format!("zone {:?} is adjacent to unknown zone {name:?}", spec.name))
                })?;
                neighbours[index].push(neighbour);
                neighbours[neighbour].push(index);
            }
        }
        Ok(Self {
            zones: specs.iter().map(|spec| Zone { name: spec.name.clone(), bounds: spec.bounds }).collect(),
            popularity: Weighted::new(specs.iter().map(|spec| Popularity(spec.popularity)).collect())
                .map_err(|message| ScenarioError::Invalid(format!("zone popularity: {message}")))?,
            next_zones: (0..specs.len()).map(|destination| find_routes(&neighbours, destination)).collect(),
        })
    }

    /// Draws a zone index by popularity.
    pub fn choose_zone(&self, rng: &mut SmallRng) -> usize {
        self.popularity.choose_index(rng)
    }

    /// Returns the index of the zone called `name`.
    pub fn find_zone(&self, name: &str) -> Option<usize> {
        self.zones.iter().position(|zone| zone.name == name)
    }

    /// Returns the zone after `current` on the way to `destination`, or `current` if there is no way.
    pub fn get_next_zone(&self, current: usize, destination: usize) -> usize {
        self.next_zones[destination][current].into()
    }

    /// Returns the zones as a GeoJSON feature collection in metres.
    pub fn to_geojson(&self) -> serde_json::Value {
        let build_feature = |zone: &Zone| {
            let [x0, y0, x1, y1] = zone.bounds;
            serde_json::json!({
                "type": "Feature",
                "properties": { "name": zone.name },
                "geometry": { "type": "Polygon", "coordinates": [[[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]] },
            })
        };
        serde_json::json!({ "type": "FeatureCollection", "features": Vec::from_iter(self.zones.iter().map(build_feature)) })
    }
}

/// Runs a breadth-first search from `destination` and returns each zone's next hop towards it.
fn find_routes(neighbours: &[Vec<usize>], destination: usize) -> Vec<u16> {
    let mut next_zones: Vec<u16> = (0..neighbours.len() as u16).collect();
    let mut queue = VecDeque::from([destination]);
    while let Some(zone) = queue.pop_front() {
        for &neighbour in &neighbours[zone] {
            if neighbour != destination && usize::from(next_zones[neighbour]) == neighbour {
                next_zones[neighbour] = zone as u16;
                queue.push_back(neighbour);
            }
        }
    }
    next_zones
}
