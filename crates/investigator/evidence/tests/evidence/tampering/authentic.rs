//! Bundles that every verifier must accept.

use cbb_evidence::{Redaction, Selection};
use cbb_merkle::LogProofs;

use crate::SECOND;
use crate::at;
use crate::bundle::{export_path, record_busy_pair, select_reader};
use crate::incident::select_dock;
use crate::recorder::{evaluate_all, export, export_answer, query, select, to_strings};
use crate::robot::{Input, Robot};
use crate::service::record_out_of_service;
use crate::unanchored::{export_false_version_1_bundle, record_offline_boot};

use super::Suite;

impl Suite {
    pub fn add_authentic_bundles(&mut self, robots: &[Robot], plain: &[u8], witnessed: &[u8]) {
        self.accept(
            "zone",
            "A zone query with context, subjects, a robot elsewhere, a silent robot and a gap",
            0,
            plain.to_vec(),
        );
        self.accept(
            "witnessed",
            "The same query with proofs from a log that two witnesses cosigned",
            2,
            witnessed.to_vec(),
        );
        let redaction = Redaction { types: to_strings(&["camera"]), robots: to_strings(&["cart"]) };
        self.accept(
            "redacted",
            "Payloads withheld by type and by robot",
            0,
            export_answer(&query(robots, select_dock()), redaction, &LogProofs::default()),
        );
        let near = Some(cbb_evidence::Circle { x: 20.0, y: 12.0, radius: 3.0 });
        let selection = Selection { near, types: to_strings(&["reaction", "impact"]), ..select(10_000, 14_000) };
        self.accept("radius-and-types", "A radius query with a type filter", 0, export(robots, selection));
        self.accept("excerpts", "Context entries as excerpts", 0, export(&record_busy_pair(20), select_reader()));
        self.accept("path", "A proof that one event happened before another", 0, export_path(robots));
        let mut delayed = Robot::start("cart");
        delayed.anchor(at(11_000));
        for event_type in ["dispatch", "impact"] {
            delayed.record(
                at(11_500),
                Input { delay: cbb_format::EntryDelay::from_nanoseconds(1), ..Input::new(event_type) },
            );
        }
        delayed.seal();
        self.accept("delayed-path", "A path whose last event can be late", 0, export_path(&[delayed]));
        let robots = [
            record_offline_boot("rebooted", -15 * SECOND, Robot::boot),
            record_offline_boot("restarted", -15 * SECOND, Robot::restart_agent),
        ];
        let description = "Offline boots with a slow wall clock, of which one shares its monotonic clock";
        self.accept("unanchored", description, 0, export(&robots, select(29_000, 31_000)));
        let description = "A version 1 bundle that claims coverage on a wall clock, which a verifier withdraws";
        self.accept("wall-clock-version-1", description, 0, export_false_version_1_bundle());
        let robots = [record_out_of_service("early", 30_000, None), record_out_of_service("retired", 0, Some(5000))];
        let description = "Events from before an enrolment and from after a retirement";
        self.accept("out-of-service", description, 0, export(&robots, select(9000, 16_000)));
        let irregular = evaluate_all(&record_irregular_fleet(), select(1500, 8000));
        let description =
            "A fork, an unclean restart, an overflow, an unsealed tail, a boot in 1970 and an offline boot";
        self.accept(
            "irregular",
            description,
            0,
            export_answer(&irregular, Redaction::default(), &LogProofs::default()),
        );
    }
}

fn record_irregular_fleet() -> Vec<Robot> {
    let mut robots = ["epoch", "forked", "offline", "restarted", "wreck"].map(Robot::start);
    let [epoch, forked, offline, restarted, destroyed_robot] = &mut robots;
    (epoch.wall_offset, epoch.offline_until, offline.offline_until) = (-crate::START, at(20_000), at(20_000));
    for robot in [epoch, offline] {
        robot.record(at(5000), Input::new("scan"));
        robot.shut_down(at(5001));
        robot.boot(at(20_000));
        robot.anchor(at(20_010));
    }
    for robot in [&mut *forked, restarted, destroyed_robot] {
        robot.anchor(at(1000));
    }
    let mut clone = forked.clone();
    for (robot, event_type, time) in [(&mut *forked, "left", 2000), (&mut clone, "right", 3000)] {
        robot.record(at(time), Input::new(event_type));
        robot.anchor(at(9000));
    }
    forked.segments.extend(clone.segments.pop());
    restarted.boot(at(4000));
    let overflow =
        cbb_format::system::SystemEvent::Overflow { refused_count: 1, first_monotonic_time: 0, last_monotonic_time: 0 };
    restarted.record_system(at(6000), &overflow);
    restarted.anchor(at(9000));
    destroyed_robot.record(at(7000), Input::new("impact"));
    destroyed_robot.salvage();
    robots.into()
}
