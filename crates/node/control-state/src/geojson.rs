//! Reads the zones of a site's map from GeoJSON.

use std::collections::BTreeSet;

use cbb_causality::{Point, Polygon, ZoneMap};
use cbb_format::Pose;
use serde::Deserialize;
use serde_json::{Map, Value};

/// The properties that name a zone, the first with priority.
const NAME_PROPERTIES: [&str; 2] = ["zone", "name"];

#[derive(Deserialize)]
struct FeatureCollection {
    features: Vec<Feature>,
}

#[derive(Deserialize)]
struct Feature {
    properties: Option<Map<String, Value>>,
    #[serde(default)]
    geometry: Value,
}

/// The zones of a document.
#[derive(Default)]
pub(crate) struct ParsedMap {
    pub names: BTreeSet<String>,
    /// Lacks each zone that has a defective feature, so that its extent counts as unknown.
    pub drawn: ZoneMap,
    /// Why the document is refused as a new map. Release 0.1.0 stored such documents.
    pub first_defect: Option<String>,
}

pub(crate) fn parse_map(text: &str) -> ParsedMap {
    let mut map = ParsedMap::default();
    let features = serde_json::from_str::<FeatureCollection>(text).map(|collection| collection.features);
    let features = features.unwrap_or_else(|error| {
        map.first_defect = Some(format!("the map is not a GeoJSON FeatureCollection: {error}"));
        Vec::new()
    });
    let mut undrawn = Vec::new();
    for (index, feature) in features.iter().enumerate() {
        let (name, polygons) = (feature.get_name(), read_geometry(&feature.geometry));
        if let Some(cause) = name.as_ref().err().or(polygons.as_ref().err()) {
            map.first_defect.get_or_insert(format!("feature {} of the map {cause}", index + 1));
        }
        let Ok(Some(name)) = name else { continue };
        map.names.insert(name.to_owned());
        match polygons {
            Ok(polygons) if polygons.is_empty() => {}
            Ok(polygons) => map.drawn.0.entry(name.to_owned()).or_default().extend(polygons),
            Err(_) => undrawn.push(name),
        }
    }
    map.drawn.0.retain(|name, _| !undrawn.contains(&name.as_str()));
    if map.names.is_empty() && !features.is_empty() {
        map.first_defect.get_or_insert("no feature of the map has a \"zone\" or \"name\" property".to_owned());
    }
    map
}

impl Feature {
    fn get_name(&self) -> Result<Option<&str>, String> {
        let properties = || self.properties.iter().flatten().filter(|(_, value)| !value.is_null());
        let exact = NAME_PROPERTIES.iter().find_map(|name| properties().find(|(key, _)| key == name));
        let similar =
            properties().find(|(key, _)| NAME_PROPERTIES.iter().any(|it| key.trim().eq_ignore_ascii_case(it)));
        match (exact, similar) {
            (Some((key, value)), _) => value.as_str().map(Some).ok_or(format!("has {key}={value}; expected a string")),
            (None, Some((key, _))) => Err(format!("has the property {key:?}; expected \"zone\" or \"name\"")),
            (None, None) => Ok(None),
        }
    }
}

/// Returns the polygons of `geometry`.
fn read_geometry(geometry: &Value) -> Result<Vec<Polygon>, String> {
    fn read<'a, T: Deserialize<'a>>(geometry: &'a Value) -> Result<T, String> {
        T::deserialize(&geometry["coordinates"]).map_err(|error| format!("has invalid coordinates: {error}"))
    }
    let polygons: Vec<Vec<Vec<Vec<f64>>>> = match geometry["type"].as_str() {
        None if geometry.is_null() => Vec::new(),
        Some("Point") => read::<Vec<f64>>(geometry).map(|_| Vec::new())?,
        Some("MultiPoint" | "LineString") => read::<Vec<Vec<f64>>>(geometry).map(|_| Vec::new())?,
        Some("MultiLineString") => read::<Vec<Vec<Vec<f64>>>>(geometry).map(|_| Vec::new())?,
        Some("Polygon") => vec![read(geometry)?],
        Some("MultiPolygon") => read(geometry)?,
        Some("GeometryCollection") => {
            let parts = geometry["geometries"].as_array().into_iter().flatten().map(read_geometry);
            return Ok(parts.collect::<Result<Vec<_>, _>>()?.concat());
        }
        _ => return Err(format!("has the unknown geometry type {}", geometry["type"])),
    };
    let read_point = |position: &Vec<f64>| -> Result<Point, String> {
        let [x, y, ..] = position[..] else {
            return Err(format!("has the position {position:?}; expected [x, y] in metres"));
        };
        Pose::from_metres(x, y, 0.0).map(Pose::get_position_mm).map_err(|error| format!("is out of range: {error}"))
    };
    let read_polygon = |rings: &Vec<Vec<Vec<f64>>>| {
        let rings: Result<Vec<Vec<Point>>, _> =
            rings.iter().map(|ring| ring.iter().map(read_point).collect()).collect();
        Polygon::try_from(rings?).map_err(|cause| format!("is invalid: {cause}"))
    };
    polygons.iter().map(read_polygon).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse_feature(properties: Value, geometry: Value) -> ParsedMap {
        let wall = json!({"properties": null, "geometry": {"type": "LineString", "coordinates": [[0, 0], [9, 0]]}});
        parse_map(&json!({"features": [wall, {"properties": properties, "geometry": geometry}]}).to_string())
    }

    #[test]
    fn names_the_defect_and_leaves_its_zone_undrawn() {
        let polygon = |point| json!({"type": "Polygon", "coordinates": [[point, [1, 0], [1, 1], [0, 0]]]});
        for (properties, geometry, expected) in [
            (json!({"name": "dock"}), polygon(json!(["n/a", "1,5"])), "feature 2 of the map has invalid coordinates"),
            (json!({"name": "dock"}), polygon(json!([1])), "expected [x, y]"),
            (json!({"name": "dock"}), json!({"type": "Polygon", "coordinates": [[[0, 0]]]}), "at least 3 points"),
            (json!({"name": "dock"}), json!({"type": "Circle"}), "unknown geometry type"),
            (json!({"Name": "dock"}), polygon(json!([0, 0])), "has the property \"Name\""),
            (json!({"zone": 7}), polygon(json!([0, 0])), "zone=7; expected a string"),
            (json!({"label": "dock"}), polygon(json!([0, 0])), "no feature of the map has"),
        ] {
            let map = parse_feature(properties, geometry);
            assert!(map.first_defect.as_ref().unwrap().contains(expected), "{:?}", map.first_defect);
            assert!(map.drawn.0.is_empty());
        }
    }

    #[test]
    fn reads_every_polygon_of_a_zone_in_millimetres() {
        let ring = json!([[0, 0, 3], [1.5, 0, 3], [0, -2, 3]]);
        let parts = json!([{"type": "MultiPolygon", "coordinates": [[ring], [ring]]}, {"type": "Point", "coordinates": [0, 0]}]);
        let map = parse_feature(
            json!({"zone": null, "name": "dock"}),
            json!({"type": "GeometryCollection", "geometries": parts}),
        );
        let expected = Polygon::try_from(vec![vec![[0, 0], [1500, 0], [0, -2000]]]).unwrap();
        assert_eq!((map.first_defect, &map.drawn.0["dock"]), (None, &vec![expected; 2]));
    }
}
