//! The demo's floor plan, its machines and what happens to them. Script time is in seconds, and the
//! collision is at 0.

use crate::plan::site::SiteLayout;
use crate::scenario::fleet::ZoneSpec;

/// The zone of the collision.
pub const INCIDENT_ZONE: &str = "dock-7";
/// The robot that has a camera and a lidar.
pub const SENSOR_ROBOT: &str = "cart-0412";
/// The robot that loses its link before the collision.
pub const OFFLINE_ROBOT: &str = "cart-0233";
/// Script time at which it does.
pub const LINK_LOSS_S: f64 = -8.0;
/// Script times between which all robots in the zone stand still.
pub const HALT_S: f64 = 0.4;
const RESUME_S: f64 = 14.0;

const DOCK_WIDTH_M: f64 = 36.0;
const DOCK_DEPTH_M: f64 = 34.0;
const CORRIDOR_DEPTH_M: f64 = 8.0;
const AISLE_DEPTH_M: f64 = 40.0;
const DOCK_COUNT: usize = 8;
/// Where the cart's and the forklift's paths cross: the middle of dock 7.
const CROSSING: [f64; 2] = [6.5 * DOCK_WIDTH_M, DOCK_DEPTH_M / 2.0];

fn get_dock_bounds(number: usize) -> [f64; 4] {
    [(number - 1) as f64 * DOCK_WIDTH_M, 0.0, number as f64 * DOCK_WIDTH_M, DOCK_DEPTH_M]
}

/// Returns the walls that the sensors see.
pub fn get_incident_bounds() -> [f64; 4] {
    get_dock_bounds(7)
}

fn get_aisle_bounds(number: usize) -> [f64; 4] {
    let [min_x, _, max_x, _] = get_dock_bounds(number);
    [min_x, DOCK_DEPTH_M + CORRIDOR_DEPTH_M, max_x, DOCK_DEPTH_M + CORRIDOR_DEPTH_M + AISLE_DEPTH_M]
}

/// Returns a row of docks and a row of aisles, with a corridor between them.
pub fn create_layout() -> SiteLayout {
    let create_zone = |name: String, bounds| ZoneSpec { name, bounds, adjacent: Vec::new(), popularity: 1.0 };
    let corridor_bounds = [0.0, DOCK_DEPTH_M, DOCK_COUNT as f64 * DOCK_WIDTH_M, DOCK_DEPTH_M + CORRIDOR_DEPTH_M];
    let mut zones = vec![create_zone("corridor".into(), corridor_bounds)];
    for number in 1..=DOCK_COUNT {
        zones.push(create_zone(format!("dock-{number}"), get_dock_bounds(number)));
        zones.push(create_zone(format!("aisle-{number}"), get_aisle_bounds(number)));
    }
    SiteLayout::from_zones(&zones).expect("the demo's zones are valid")
}

/// How a machine moves.
pub enum Route {
    /// It has no position.
    None,
    /// It drives around a rectangle, and starts `phase` of the way around.
    Loop { bounds: [f64; 4], phase: f64, speed_m_s: f64, obeys_halt: bool },
    /// It drives straight between (script time, offset from the crossing) points.
    Waypoints { points: &'static [(f64, [f64; 2])], heading: f64 },
}

impl Route {
    /// Returns `[x, y, heading]` at script time `time_s`.
    pub fn get_pose(&self, time_s: f64) -> Option<[f64; 3]> {
        match *self {
            Self::None => None,
            Self::Loop { bounds: [min_x, min_y, max_x, max_y], phase, speed_m_s, obeys_halt } => {
                let driven_s = time_s - if obeys_halt { time_s.clamp(HALT_S, RESUME_S) } else { 0.0 };
                let (width, height) = (max_x - min_x, max_y - min_y);
                let perimeter = 2.0 * (width + height);
                let distance = (phase * perimeter + driven_s * speed_m_s).rem_euclid(perimeter);
                let quarter_turn = std::f64::consts::FRAC_PI_2;
                Some(match distance {
                    _ if distance < width => [min_x + distance, min_y, 0.0],
                    _ if distance < width + height => [max_x, min_y + distance - width, quarter_turn],
                    _ if distance < 2.0 * width + height => {
                        [max_x - (distance - width - height), max_y, 2.0 * quarter_turn]
                    }
                    _ => [min_x, min_y + perimeter - distance, -quarter_turn],
                })
            }
            Self::Waypoints { points, heading } => {
                let end_index = points.partition_point(|(point_s, _)| *point_s < time_s).clamp(1, points.len() - 1);
                let ((start_s, start), (end_s, end)) = (points[end_index - 1], points[end_index]);
                let progress = ((time_s - start_s) / (end_s - start_s)).clamp(0.0, 1.0);
                let [x, y] = [0, 1].map(|axis| CROSSING[axis] + start[axis] + (end[axis] - start[axis]) * progress);
                Some([x, y, heading])
            }
        }
    }
}

/// One machine of the warehouse.
pub struct Machine {
    /// Its registered name.
    pub name: String,
    /// The error of its wall clock.
    pub clock_error_s: f64,
    /// How it moves.
    pub route: Route,
}

/// Returns the controller, the 40 robots at dock 7, and 14 robots elsewhere.
pub fn list_machines() -> Vec<Machine> {
    let create_machine = |name: &str, clock_error_s, route| Machine { name: name.to_owned(), clock_error_s, route };
    let cart_points =
        &[(-15.0, [-9.0, 0.0]), (-9.0, [-6.0, 0.0]), (-2.9, [-6.0, 0.0]), (-0.6, [-1.4, 0.0]), (0.0, [-0.6, 0.0])];
    let witness_points = &[(-15.0, [-10.0, -3.0]), (-7.0, [-4.0, -3.0])];
    let forklift_points = &[(-20.0, [0.0, -3.0]), (-14.0, [0.0, -2.4]), (-1.2, [0.0, -2.4]), (0.0, [0.0, -0.5])];
    let mut machines = vec![
        create_machine("controller", 0.1, Route::None),
        create_machine("cart-0412", -1.7, Route::Waypoints { points: cart_points, heading: 0.0 }),
        create_machine(
            "forklift-07",
            0.9,
            Route::Waypoints { points: forklift_points, heading: -std::f64::consts::FRAC_PI_2 },
        ),
        create_machine(OFFLINE_ROBOT, 0.3, Route::Waypoints { points: witness_points, heading: 0.0 }),
    ];
    let dock_loops = [(1.5, 15, 1.3), (3.5, 12, 1.0), (5.5, 10, 0.8)]
        .map(|(inset, count, speed)| (get_dock_bounds(7), inset, count, speed));
    let other_loops = [3, 5, 6, 7, 8]
        .map(get_aisle_bounds)
        .into_iter()
        .chain([6, 8].map(get_dock_bounds))
        .map(|bounds| (bounds, 5.0, 2, 1.5));
    for (zone_bounds @ [min_x, min_y, max_x, max_y], inset, count, speed_m_s) in
        dock_loops.into_iter().chain(other_loops)
    {
        for position in 0..count {
            let number = machines.len();
            let route = Route::Loop {
                bounds: [min_x + inset, min_y + inset, max_x - inset, max_y - inset],
                phase: f64::from(position) / f64::from(count),
                speed_m_s,
                obeys_halt: zone_bounds == get_dock_bounds(7),
            };
            let name =
                if number % 9 == 0 { format!("forklift-{number:02}") } else { format!("cart-{:04}", 100 + number) };
            machines.push(create_machine(&name, (number * 37 % 31) as f64 / 10.0 - 1.5, route));
        }
    }
    machines
}

/// One scripted event.
pub struct Step {
    /// Script time.
    pub time_s: f64,
    /// The machine that records it.
    pub machine: &'static str,
    /// Its type, which is unique in the script.
    pub event_type: &'static str,
    /// Its JSON payload.
    pub payload: &'static str,
    /// The types of the earlier steps that it cites.
    pub causes: &'static [&'static str],
    /// The robots that a decision of the controller concerns.
    pub subjects: &'static [&'static str],
}

const fn step(
    time_s: f64,
    machine: &'static str,
    event_type: &'static str,
    causes: &'static [&'static str],
    payload: &'static str,
) -> Step {
    Step { time_s, machine, event_type, payload, causes, subjects: &[] }
}

/// The step that every looping robot in the zone cites when it stops.
pub const HALT_TYPE: &str = "halt_zone";
/// The step that is the collision.
pub const COLLISION_TYPE: &str = "collision";
/// The cart's reaction, which its wall clock puts before its cause.
pub const REACTION_TYPE: &str = "brake";

/// The incident, in order of true time.
pub const STEPS: [Step; 9] = [
    step(-3.4, "cart-0412", "request_crossing", &[], r#"{"crossing":"X7"}"#),
    Step {
        subjects: &["cart-0412"],
        ..step(-3.0, "controller", "grant_crossing", &["request_crossing"], r#"{"crossing":"X7","occupied":false}"#)
    },
    step(-2.9, "cart-0412", "accelerate", &["grant_crossing"], r#"{"target_m_s":2.0}"#),
    step(-1.2, "forklift-07", "reverse", &[], r#"{"speed_m_s":1.6,"crossing_granted":false}"#),
    step(-0.9, OFFLINE_ROBOT, "obstacle_warning", &["reverse"], r#"{"obstacle":"forklift-07","crossing":"X7"}"#),
    step(-0.6, "cart-0412", REACTION_TYPE, &["reverse", "obstacle_warning"], r#"{"distance_m":1.9,"speed_m_s":2.0}"#),
    step(0.0, "cart-0412", COLLISION_TYPE, &[], r#"{"bumper":"front","impact_m_s":0.7}"#),
    step(0.1, "forklift-07", "emergency_stop", &[COLLISION_TYPE], r#"{"source":"bumper"}"#),
    Step {
        subjects: &["cart-0412", "forklift-07"],
        ..step(0.3, "controller", HALT_TYPE, &[COLLISION_TYPE, "emergency_stop"], r#"{"zone":"dock-7"}"#)
    },
];
