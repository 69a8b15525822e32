//! Zone names that differ only by spaces or Unicode form, and maps in degrees.

use std::sync::Arc;

use cbb_evidence::{Answer, BundleVersion, EvidenceHeader, Selection, ZoneMap};

use crate::location::{create_robot, record_reports};
use crate::recorder::{create_header, query_with_header, select};
use crate::robot::Robot;

const ZONE: &str = "K\u{fc}hlhaus 2";

/// Draws each zone as a square at `left_mm` with sides of `side_mm`.
fn draw_map(zones: &[(&str, i64)], side_mm: i64) -> Arc<ZoneMap> {
    let draw_zone = |&(name, left_mm): &(&str, i64)| {
        let ring = [[0, 0], [1, 0], [1, 1], [0, 1]].map(|[x, y]| [left_mm + x * side_mm, y * side_mm]);
        (name.to_owned(), vec![vec![ring.to_vec()].try_into().unwrap()])
    };
    Arc::new(ZoneMap::new(zones.iter().map(draw_zone).collect()))
}

/// Returns a map that spells [`ZONE`] in another form than the selection does, and no map.
pub fn list_maps() -> [Vec<Arc<ZoneMap>>; 2] {
    [vec![draw_map(&[("Ku\u{308}hlhaus 2", 0), ("office", 50_000)], 10_000)], Vec::new()]
}

fn create_zone_header(maps: Vec<Arc<ZoneMap>>) -> EvidenceHeader {
    EvidenceHeader { maps, ..create_header(Selection { zones: vec![ZONE.into()], ..select(10_000, 14_000) }) }
}

fn record_spellings() -> [Robot; 6] {
    let spellings = [
        ("blank", " "),
        ("decomposed", "Ku\u{308}hlhaus 2"),
        ("exact", ZONE),
        ("no-break", "K\u{fc}hlhaus\u{a0}2"),
        ("office", "office"),
        ("trailing", "K\u{fc}hlhaus 2 "),
    ];
    spellings.map(|(name, zone)| create_robot(name, |robot| record_reports(robot, &[(1000, Some(zone), None)], &[])))
}

pub fn answer_with_spellings(maps: Vec<Arc<ZoneMap>>) -> Answer {
    query_with_header(&record_spellings(), create_zone_header(maps))
}

/// The dock is 0.001 degrees wide, which is read as 1 mm. The robot reports metres.
pub fn answer_with_degrees() -> Answer {
    let robot = create_robot("cart", |robot| record_reports(robot, &[(1000, None, Some(600))], &[]));
    query_with_header(&[robot], create_zone_header(vec![draw_map(&[(ZONE, 4477)], 1)]))
}

#[test]
fn another_spelling_of_a_selected_zone_selects_its_robot() {
    for maps in list_maps() {
        let summary = answer_with_spellings(maps).get_summary().clone();
        assert_eq!(summary.selected, ["blank", "decomposed", "exact", "no-break", "trailing"]);
        assert_eq!((summary.elsewhere, summary.unlocated), (vec!["office".into()], vec!["blank".into()]));
    }
}

#[test]
fn version_3_compares_the_bytes_of_names() {
    let header = EvidenceHeader { version: BundleVersion::V3, ..create_zone_header(Vec::new()) };
    assert_eq!(query_with_header(&record_spellings(), header).get_summary().selected, ["exact"]);
}

#[test]
fn zone_added_to_a_version_3_answer_selects_every_spelling() {
    let header = create_zone_header(Vec::new());
    let site_header =
        EvidenceHeader { version: BundleVersion::V3, selection: select(10_000, 14_000), ..header.clone() };
    let answer = query_with_header(&record_spellings(), site_header).reselect(header.selection).unwrap();
    assert_eq!(answer.get_summary().elsewhere, ["office"]);
}

#[test]
fn stored_map_in_degrees_excludes_no_pose() {
    assert_eq!(answer_with_degrees().get_summary().unlocated, ["cart"]);
}
