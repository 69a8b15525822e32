//! Files that an operator writes: site maps, CSV rosters and a node's configuration.

#![no_main]

#[path = "../../crates/cbb/src/commands/robot/roster.rs"]
mod roster;

use std::path::Path;

use cbb_control_state::SiteMap;
use cbb_fuzz::read_repository_files;
use cbb_server::config::NodeConfig;

fn list_seeds() -> Vec<Vec<u8>> {
    let geometry = serde_json::json!({"type": "Polygon", "coordinates": [[[0, 0], [9, 0], [9, 9], [0, 0]]]});
    let feature = serde_json::json!({"type": "Feature", "properties": {"zone": "dock-7"}, "geometry": geometry});
    let mut seeds = read_repository_files("deploy", "node.toml");
    seeds.push(serde_json::json!({"type": "FeatureCollection", "features": [feature]}).to_string().into());
    seeds.push("name,site\nrobot-1,berlin\n".into());
    seeds.push("\u{feff}sep=;\r\nFleet\r\nRobot Name;Site\r\n\"a;b\";berlin\r\n;\r\n".into());
    seeds
}

fn check_input(input: &[u8]) -> Option<()> {
    let text = str::from_utf8(input).ok()?;
    let results = [
        SiteMap::parse(text, 0).is_ok(),
        roster::parse_roster(text, None).is_ok(),
        NodeConfig::parse(text, Path::new("/nonexistent")).is_ok(),
    ];
    results.contains(&true).then_some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
