//! Bundles of robots that sign watermarks.

use cbb_evidence::BundleVersion;
use cbb_format::EntryDelay;

use super::Suite;
use super::discontinuities::export_in_version;
use super::forgery::forge;
use crate::at;
use crate::recorder::{export, select};
use crate::robot::{Input, Robot};
use crate::watermarks::{
    record_agent_restart, record_closed_input, record_events_before_enrolment, record_late_frame, record_limits,
    record_poses, record_relay, record_relay_lost_across_reboot, record_steady_robot, record_unanchored_losses,
    select_dock, select_near,
};

/// Returns one robot for each way in which a watermark decides the window from second 10 to 14.
fn record_fleet() -> Vec<Robot> {
    let mut resumed = record_agent_restart("resumed");
    resumed.advance_watermark(18_500, 17_800);
    let mut timed_out = record_agent_restart("timed-out");
    timed_out.declare_loss(21_000, 11_300, cbb_format::LossOrigin { source: "planner", contradicted_watermark: None });
    timed_out.advance_watermark(21_000, 21_000);
    let mut crashed = record_steady_robot("crashed", 14_500);
    crashed.restart_agent(at(15_000));
    crashed.anchor(at(15_000));
    let mut delayed = Robot::start("delayed");
    delayed.record(at(8000), Input::in_zone("drive", "office"));
    [9000, 14_100].into_iter().for_each(|time_ms| delayed.anchor(at(time_ms)));
    let mut earlier_agent = Robot::start("earlier-agent");
    earlier_agent.record(at(8000), Input::in_zone("drive", "office"));
    [9000, 14_100].into_iter().for_each(|time_ms| earlier_agent.anchor(at(time_ms)));
    let delay = EntryDelay::from_nanoseconds(400_000_000);
    delayed.record(at(14_300), Input { delay, is_retained: true, ..Input::in_zone("enter", "dock-7") });
    delayed.anchor(at(15_000));
    vec![
        crashed,
        delayed,
        earlier_agent,
        record_limits("instances", &["app command=0123abcd instance=1 uid=0", "app command=0123abcd instance=2 uid=0"]),
        record_steady_robot("lagging", 14_500),
        record_late_frame("late", "camera"),
        resumed,
        record_steady_robot("steady", 20_000),
        record_agent_restart("stopped"),
        timed_out,
    ]
}

impl Suite {
    pub(super) fn add_watermark_cases(&mut self) {
        let robots = record_fleet();
        let file = export(&robots, select(10_000, 14_000));
        let forged = forge(&file, |contents| {
            contents.manifest.claims.incomplete.retain(|(name, _)| name != "lagging");
            contents.manifest.claims.covered.push("lagging".into());
            contents.manifest.claims.covered.sort();
        });
        let description = "Entries after the window stand for a watermark that has not passed it";
        self.reject("lagging-as-covered", description, 0, "covered robots", forged);
        self.accept("watermarks", "Watermarks that lag, restarts, and losses that name their source", 0, file);
        let description = "Those robots in an area selection, with attested watermarks and delayed locations";
        self.accept("watermarks-elsewhere", description, 0, export(&robots, select_dock(10_000, 14_000)));
        let robots = [
            ("earlier", 3000, 6000),
            ("inside", 11_000, 12_000),
            ("later", 16_000, 18_000),
            ("spanning", 3000, 18_000),
        ]
        .map(|(name, start_ms, end_ms)| record_closed_input(name, start_ms, end_ms));
        self.accept(
            "closed-inputs",
            "Inputs that are closed before, in and after the window",
            0,
            export(&robots, select(10_000, 14_000)),
        );
        let description = "Those robots in an area selection";
        self.accept("closed-inputs-elsewhere", description, 0, export(&robots, select_dock(10_000, 14_000)));
        let robots = [
            record_relay("complete", cbb_format::SourceGuarantee::Complete),
            record_relay("delivered", cbb_format::SourceGuarantee::Delivered),
            record_poses("moving", &[9000, 19_000]),
            record_poses("parked", &[9000]),
        ];
        self.accept(
            "finality",
            "Relays of both guarantees, and robots with and without a later pose",
            0,
            export(&robots, select_near()),
        );
        let file = export(&[record_late_frame("earlier-agent", "")], select(15_000, 17_000));
        self.accept("unbounded-late-event", "A late event whose declaration names no source", 0, file);
        let file = export(&record_events_before_enrolment(), select(-3000, -100));
        self.accept("late-event-before-enrolment", "Late events that precede the enrolment of their robots", 0, file);
        let file = export_in_version(record_events_before_enrolment(), select(-3000, -100), BundleVersion::V4);
        self.accept("late-event-before-enrolment-version-4", "Version 4 lists none of those events", 0, file);
        let file = export(&record_unanchored_losses().map(|(robot, _)| robot), select(6000, 12_000));
        self.accept("loss-floors", "Losses in runs without an anchor, which start at a watermark", 0, file);
        let file = export(&[record_relay_lost_across_reboot()], select(6000, 21_000));
        self.accept("loss-across-reboot", "A relay that is lost from a shutdown until after a reboot", 0, file);
    }
}
