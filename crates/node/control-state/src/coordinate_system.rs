//! Recognizes a map in degrees by the `crs` member that GIS programs write.

use serde_json::Value;

/// Parts of the names and definitions of systems in metres. The definition of a projection also names its geographic system.
const METRIC_WORDS: [&str; 7] = ["UTM", "MERCATOR", "PROJCS", "PROJCRS", "UNITS=M", "LOCAL", "ENGCRS"];
const GEOGRAPHIC_WORDS: [&str; 8] = ["CRS84", "CRS83", "CRS27", "WGS84", "LONGLAT", "GEOGCS", "GEOGCRS", "DEGREE"];
/// The EPSG codes of WGS 84.
const GEOGRAPHIC_CODES: [u32; 2] = [4326, 4979];

/// Returns whether `code` is that of a Mercator or UTM system, in which people also draw maps around the origin.
fn is_metric_code(code: &u32) -> bool {
    matches!(code, 3395 | 3857 | 900_913 | 25_828..=25_838 | 32_601..=32_660 | 32_701..=32_760)
}

/// Returns whether the member `crs` says that coordinates are in degrees.
///
/// EPSG has hundreds of geographic systems. A site in a national grid is far from that grid's origin, so any
/// other code means degrees if `is_in_degree_range`: no coordinate exceeds the range of a longitude.
pub(crate) fn declares_degrees(crs: &Value, is_in_degree_range: bool) -> bool {
    let text = crs.to_string().to_uppercase().replace([' ', '_'], "").replace("CRS:8", "CRS8");
    let has_any = |words: &[&str]| words.iter().any(|word| text.contains(word));
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    let codes = Vec::from_iter(numbers.filter_map(|number| number.parse::<u32>().ok()));
    if has_any(&METRIC_WORDS) || codes.iter().any(is_metric_code) {
        return false;
    }
    has_any(&GEOGRAPHIC_WORDS)
        || codes.iter().any(|code| GEOGRAPHIC_CODES.contains(code))
        || (is_in_degree_range && has_any(&["EPSG", "ESRI"]))
}
