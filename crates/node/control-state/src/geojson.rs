//! Reads the zones of a site's map from GeoJSON.

use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::{Point, Polygon, ZoneMap};
use cbb_format::Pose;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::coordinate_system::declares_degrees;

/// The properties that name a zone, the first with priority.
const NAME_PROPERTIES: [&str; 2] = ["zone", "name"];

/// The largest longitude, as it is read when degrees are taken for metres.
const MAX_LONGITUDE_MM: i64 = 360_000;

#[derive(Default, Deserialize)]
struct FeatureCollection {
    #[serde(default)]
    crs: Value,
    features: Vec<Feature>,
}

#[derive(Deserialize)]
struct Feature {
    #[serde(default)]
    crs: Value,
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
    let FeatureCollection { crs, features } = serde_json::from_str(text).unwrap_or_else(|error| {
        map.first_defect = Some(format!("the map is not a GeoJSON FeatureCollection: {error}"));
        FeatureCollection::default()
    });
    let (mut drawn, mut undrawn) = (BTreeMap::<String, Vec<Polygon>>::new(), Vec::new());
    for (index, feature) in features.iter().enumerate() {
        let (name, polygons) = (feature.get_name(), read_geometry(&feature.geometry));
        if let Some(cause) = name.as_ref().err().or(polygons.as_ref().err()) {
            map.first_defect.get_or_insert(format!("feature {} of the map {cause}", index + 1));
        }
        let Ok(Some(name)) = name else { continue };
        map.names.insert(name.to_owned());
        match polygons {
            Ok(polygons) if polygons.is_empty() => {}
            Ok(polygons) => drawn.entry(name.to_owned()).or_default().extend(polygons),
            Err(_) => undrawn.push(name),
        }
    }
    drawn.retain(|name, _| !undrawn.contains(&name.as_str()));
    map.drawn = ZoneMap::new(drawn);
    let systems = features.iter().flat_map(|feature| [&feature.crs, &feature.geometry["crs"]]).chain([&crs]);
    map.first_defect = map.first_defect.or_else(|| check_units(&map.drawn, systems).err());
    if map.names.is_empty() && !features.is_empty() {
        map.first_defect.get_or_insert("no feature of the map has a \"zone\" or \"name\" property".to_owned());
    }
    map
}

/// Refuses a map whose coordinates are in degrees. It detects degrees by the map's `crs` members, which `systems`
/// lists, or by the size of the polygons.
fn check_units<'a>(map: &ZoneMap, mut systems: impl Iterator<Item = &'a Value>) -> Result<(), String> {
    let rings = map.get_zones().values().flatten().flat_map(|polygon| Vec::<Vec<Point>>::from(polygon.clone()));
    let is_in_degree_range = rings.flatten().flatten().all(|value| value.abs() <= MAX_LONGITUDE_MM);
    let remedy = "reproject the map to the robots' coordinates in metres, for example with `ogr2ogr -t_srs`";
    if let Some(crs) = systems.find(|crs| !crs.is_null() && declares_degrees(crs, is_in_degree_range)) {
        return Err(format!(
            "the map declares degrees, with crs={crs}; {remedy}, or remove \"crs\" if it is already in metres"
        ));
    }
    match map.is_degenerate() {
        true => Err(format!("no polygon of the map is over 0.1 m wide, so it is probably in degrees; {remedy}")),
        false => Ok(()),
    }
}

impl Feature {
    fn get_name(&self) -> Result<Option<&str>, String> {
        let properties = || self.properties.iter().flatten().filter(|(_, value)| !value.is_null());
        let exact = NAME_PROPERTIES.iter().find_map(|name| properties().find(|(key, _)| key == name));
        let similar = properties()
            .find(|(key, _)| NAME_PROPERTIES.iter().any(|property| key.trim().eq_ignore_ascii_case(property)));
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
            assert!(map.drawn.get_zones().is_empty());
        }
    }

    #[test]
    fn refuses_a_map_in_degrees_and_accepts_one_in_metres() {
        let name = |name: &str| json!({"type": "name", "properties": {"name": name}});
        let (degrees, local_metres, grid_metres) = ((4.4771, 0.0003), (4.0, 20.0), (601_580.0, 20.0));
        for (crs, (origin, side), expected) in [
            (name("urn:ogc:def:crs:OGC:1.3:CRS84"), degrees, Some("declares degrees")),
            (name("urn:ogc:def:crs:OGC:1.3:CRS84"), grid_metres, Some("declares degrees")),
            (json!({"type": "EPSG", "properties": {"code": 4326}}), grid_metres, Some("declares degrees")),
            (name("urn:ogc:def:crs:EPSG::7844"), (150.0, 0.5), Some("declares degrees")),
            (json!("WGS 84"), local_metres, Some("declares degrees")),
            (Value::Null, degrees, Some("probably in degrees")),
            (Value::Null, local_metres, None),
            (name("urn:ogc:def:crs:EPSG::32631"), grid_metres, None),
            (name("EPSG:28992"), grid_metres, None),
            (name("EPSG:3857"), local_metres, None),
            (name("WGS 84 / UTM zone 31N"), grid_metres, None),
        ] {
            let ring = [[origin, origin], [origin + side, origin], [origin, origin + side]];
            let feature =
                json!({"properties": {"zone": "dock"}, "geometry": {"type": "Polygon", "coordinates": [ring]}});
            let map = parse_map(&json!({"crs": crs, "features": [feature]}).to_string());
            let defect = map.first_defect.as_deref();
            assert!(expected.map_or(defect.is_none(), |text| defect.unwrap().contains(text)), "{crs}: {defect:?}");
            // The transparency log has the digest of these polygons, if an earlier release stored the map.
            assert_eq!(map.drawn.get_zones().len(), 1);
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
        assert_eq!((map.first_defect, &map.drawn.get_zones()["dock"]), (None, &vec![expected; 2]));
    }
}
