//! Bundles with every kind of location, and forgeries of the map and of a registered location.

use std::sync::Arc;

use cbb_control_state::FixedLocation;
use cbb_evidence::{Redaction, ZoneMap};
use cbb_merkle::LogProofs;

use super::Suite;
use super::forgery::{forge, forge_consistently};
use crate::incident::{CART, select_dock};
use crate::location::{record_locations, select_disc};
use crate::recorder::{evaluate_all, export_answer};
use crate::zone_names::{answer_with_degrees, answer_with_spellings, list_maps};

impl Suite {
    pub fn add_location_cases(&mut self, witnessed: &[u8]) {
        let robots = record_locations();
        let export =
            |selection| export_answer(&evaluate_all(&robots, selection), Redaction::default(), &LogProofs::default());
        let (by_zone, description) = (export(select_dock()), "Robots that report zones, poses, both and neither");
        let file = forge(&by_zone, |contents| contents.manifest.claims.selected.retain(|name| name != "silent"));
        self.reject("unlocated-as-elsewhere", "A robot without a location is left out", 0, "selected robots", file);
        self.accept("locations-by-zone", description, 0, by_zone);
        self.accept("locations-by-disc", description, 0, export(select_disc()));
        let [drawn, undrawn] = list_maps().map(answer_with_spellings);
        for (name, description, answer) in [
            ("zone-spellings", "Robots that spell a drawn zone with other spaces or in another form", drawn),
            ("zone-spellings-without-map", "The same robots in a site without a map", undrawn),
            ("map-in-degrees", "A map in degrees excludes no robot by its poses", answer_with_degrees()),
        ] {
            self.accept(name, description, 0, export_answer(&answer, Redaction::default(), &LogProofs::default()));
        }

        let file = forge_consistently(witnessed, |contents| {
            let map = &mut contents.evidence.header.maps[0];
            let zones = map.get_zones().clone().into_iter().filter(|(name, _)| name != "bay");
            *map = Arc::new(ZoneMap::new(zones.collect()));
        });
        self.reject("edited-map", "A zone is removed from the map", 2, "map is not the one that was logged", file);
        let file = forge_consistently(witnessed, |contents| {
            let location = FixedLocation { since: crate::START, zone: "office".into(), point: None };
            contents.evidence.robots[CART].record.fixed_locations.push(location);
        });
        self.reject("backdated-location", "A location is registered afterwards", 2, "backdated fixed location", file);
    }
}
