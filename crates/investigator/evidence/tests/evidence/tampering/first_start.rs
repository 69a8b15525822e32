//! Bundles whose window contains a robot's first start, and forgeries of the prefix of its presence record.

use cbb_evidence::{BundleContents, Placement, Selection};
use cbb_format::{Compression, DecodedSegment, Hash, SegmentBuilder};

use super::Suite;
use super::forgery::{forge, get_presence};
use crate::at;
use crate::first_start::{record_first_start, select_first_start};
use crate::recorder::{export, export_witnessed, parse, read_prefix};
use crate::robot::{Input, Robot};

/// Replaces the seals of the presence record with those of `robot`, and its prefix with `prefix`.
fn replace_presence(contents: &mut BundleContents, robot: &Robot, prefix: Option<Vec<u8>>) {
    let seals = Vec::from_iter(robot.segments.iter().flat_map(|segment| parse(segment).seals));
    let prefix_end = seals.iter().rfind(|seal| seal.body.zone.is_empty()).unwrap();
    let presence = get_presence(contents, 0);
    (presence.seals, presence.prefix) = (vec![prefix_end.clone(), seals[seals.len() - 1].clone()], prefix);
}

/// Returns all entries of `robot` before its first zone, which are those of its first two segments.
fn join_first_segments(robot: &Robot) -> Vec<u8> {
    let mut builder = SegmentBuilder::new(robot.get_chain(), 0, Hash::ZERO);
    let mut decoded = DecodedSegment::default();
    for segment in &robot.segments[..2] {
        decoded.decode(&parse(segment)).unwrap();
        decoded.iter_entries().for_each(|entry| builder.push_entry(&entry));
    }
    builder.finish(Compression::None).into()
}

impl Suite {
    pub fn add_first_start_cases(&mut self) {
        let robots = [record_first_start("cart", 2000, |_| {})];
        let description = "A presence record with the entries before its robot's first zone";
        self.accept("first-start", description, 2, export_witnessed(&robots, select_first_start()));
        let plain = export(&robots, select_first_start());

        let file = forge(&plain, |contents| get_presence(contents, 0).prefix = None);
        self.reject("first-start-without-prefix", "A seal without a zone has no entries", 0, "do not place", file);

        let unlocated = record_first_start("cart", 2000, |robot| _ = robot.record(at(1500), Input::new("collision")));
        let file =
            forge(&plain, |contents| replace_presence(contents, &unlocated, Some(join_first_segments(&unlocated))));
        self.reject("first-start-with-event", "The prefix has an event without a location", 0, "has an event", file);
        let file = forge(&plain, |contents| replace_presence(contents, &unlocated, read_prefix(&unlocated, 2)));
        self.reject("first-start-with-short-prefix", "The prefix ends before that event", 0, "not the entries", file);
        let quiet = record_first_start("cart", 2000, |robot| robot.list_sources(1500, &["planner"]));
        let file = forge(&plain, |contents| replace_presence(contents, &unlocated, read_prefix(&quiet, 3)));
        self.reject("first-start-with-other-prefix", "A system entry replaces that event", 0, "not the entries", file);

        let late = record_first_start("cart", 5100, |_| {});
        let file = forge(&plain, |contents| replace_presence(contents, &late, read_prefix(&late, 2)));
        self.reject("first-start-with-late-zone", "The first zone follows the enrolment by 5.1 s", 0, "too late", file);

        let mut robots = [record_first_start("cart", 2000, |_| {})];
        robots[0].record.placements[0].from = at(1000);
        let at_enrolment = export(&robots, Selection { from: at(-20_000), ..select_first_start() });
        let description = "Boot 1 begins at the enrolment, 21 s into the window";
        self.accept("first-start-at-enrolment", description, 0, at_enrolment.clone());
        let file = forge(&at_enrolment, |contents| contents.evidence.robots[0].record.placements[0].from = at(1500));
        self.reject("first-start-before-enrolment", "Boot 1 begins 0.5 s before the enrolment", 0, "too late", file);

        let file = forge(&plain, |contents| {
            let placements = &mut contents.evidence.robots[0].record.placements;
            placements[0].from = at(500);
            placements.insert(0, Placement { site: "south".to_owned(), from: at(0), to: Some(at(500)) });
        });
        self.reject("first-start-after-move", "The robot came from another site", 0, "has moved", file);
    }
}
