//! The collision that the bundle tests, the tamper suite and the published vectors share.

use cbb_evidence::{DefectRecord, Reason, Selection};

use crate::recorder::{parse, select, to_strings};
use crate::robot::{Input, Robot};
use crate::{MILLISECOND, SECOND, at};

// The indexes of the robots, which a bundle sorts by name.
pub const CART: usize = 0;
pub const FORKLIFT: usize = 2;
pub const PICKER: usize = 3;
pub const SWEEPER: usize = 4;
pub const TUG: usize = 5;

/// Selects the robots at dock 7 from second 10 to second 14.
pub fn select_dock() -> Selection {
    Selection { zones: to_strings(&["dock-7"]), ..select(10_000, 14_000) }
}

/// Records 24 seconds of six robots. `forklift_reaction` is the payload of the decisive event.
///
/// The cart and the forklift are at the dock, and the forklift's wall clock is 1.5 s behind. The
/// controller instructs the cart. The picker changes aisles. The sweeper falls silent before the
/// window, and the tug is at the dock and has lost a part of it.
pub fn record_incident(forklift_reaction: &str) -> Vec<Robot> {
    let mut robots = ["cart", "controller", "forklift", "picker", "sweeper", "tug"].map(Robot::start);
    let [cart, controller, forklift, picker, sweeper, tug] = &mut robots;
    forklift.wall_offset = -1500 * MILLISECOND;
    cart.record(at(2), Input { is_retained: true, ..Input::new("software_version") });
    for second in 0..24 {
        let time = at(10) + second * SECOND;
        let picker_zone = if second < 12 { "aisle-3" } else { "aisle-4" };
        let zones = [
            (&mut *cart, "dock-7"),
            (controller, "office"),
            (forklift, "dock-7"),
            (picker, picker_zone),
            (sweeper, "aisle-9"),
            (tug, "dock-7"),
        ];
        for (index, (robot, zone)) in
            zones.into_iter().enumerate().filter(|(_, (robot, _))| robot.record.name != "sweeper" || second < 6)
        {
            robot.record(
                time,
                Input {
                    pose: Some(([0, 65, 20, 30, 40, 15][index], second as i32)),
                    ..Input::in_zone("odometry", zone)
                },
            );
            if second % 2 == 0 {
                robot.anchor(time + MILLISECOND);
            }
            robot.seal();
        }
        if second == 11 {
            let request = picker.record(at(11_100), Input::new("pallet_ready"));
            let order =
                controller.record(at(11_200), Input { subjects: &["cart"], ..Input::citing("dispatch", &[request]) });
            let warning = cart.record(at(11_300), Input::citing("horn", &[order]));
            forklift.record(
                at(11_400),
                Input { payload: forklift_reaction.as_bytes(), ..Input::citing("reaction", &[warning, request]) },
            );
            forklift.record(at(11_500), Input::new("camera"));
            forklift.record(at(11_600), Input::new("impact"));
        }
    }
    let lost = tug.segments.iter().position(|segment| segment.received_at > at(12_000)).unwrap();
    let sequences = parse(&tug.segments.remove(lost)).sequences;
    let defect = DefectRecord {
        chain: tug.get_chain(),
        reason: Reason::Gap,
        first_sequence: sequences.first,
        last_sequence: sequences.last,
    };
    tug.record.defects.push(defect);
    robots.into()
}
