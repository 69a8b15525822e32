//! The warehouse of `cbb demo`: robots on the real robot library whose history holds a collision.

mod script;
mod sensors;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_api::query::SelectionRequest;
use cbb_api::sites::{SITES_PATH, SiteList, SiteSettings};
use cbb_api::{Client, Request};
use cbb_client::{ClientError, Event, Lane, Observer, OfflineRobot, Receipt, Robot};
use cbb_format::{ChainId, ChainRange, Citation, Name, Pose, Segment};
use cbb_platform::Clock;
use futures::future::join_all;

use self::script::{
    COLLISION_TYPE, HALT_S, HALT_TYPE, INCIDENT_ZONE, LINK_LOSS_S, Machine, OFFLINE_ROBOT, REACTION_TYPE, Route,
    SENSOR_ROBOT, STEPS,
};
use crate::SimError;
use crate::clock::{RobotClock, TrueClock};
use crate::plan::site::SiteLayout;
use crate::robot::enrollment::{PreparedRobot, ROBOT_DIRECTORY, create_platform, enroll_robots};
use crate::robot::link::Link;
use crate::run::fetch_trust_root;
use crate::scenario::seconds_to_ns;

/// The generated history, in ticks of script time.
const HISTORY_TICKS: RangeInclusive<i64> = -600..=200;
const TICKS_PER_SECOND: f64 = 10.0;
/// The investigated window, in script time.
const WINDOW_S: [f64; 2] = [-20.0, 10.0];
/// Time between telemetry events once the history has caught up with the present.
const LIVE_TELEMETRY_INTERVAL: Duration = Duration::from_millis(500);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(40);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The camera and the lidar run at 5 Hz, until the collision destroys them.
const SENSOR_INTERVAL_TICKS: i64 = 2;
/// How long the cart keeps its camera's frames.
const CAPTURED_SECONDS: u64 = 30;

/// Stands in for a radio that failed: no segment after the last one that got through is sent.
struct Radio {
    last_sent_sequence: AtomicU64,
    last_saved_sequence: tokio::sync::watch::Sender<u64>,
}

impl Observer for Radio {
    fn on_saved(&self, _: ChainId, range: &ChainRange, _: Lane) {
        self.last_saved_sequence.send_modify(|sequence| *sequence = range.sequences.last.max(*sequence));
    }

    fn intercept_segment(&self, segment: Bytes, _: Lane, send: &mut dyn FnMut(Bytes)) {
        if Segment::parse(segment.clone())
            .is_ok_and(|parsed| parsed.sequences.last <= self.last_sent_sequence.load(Ordering::Relaxed))
        {
            send(segment);
        }
    }
}

/// What the demo's investigator knows beforehand.
pub struct Incident {
    /// The robots that were in the zone during the window.
    pub selection: SelectionRequest,
    /// The types of the scripted events.
    pub event_types: Vec<&'static str>,
    /// The robot that is offline until [`Warehouse::reconnect_offline_robot`].
    pub offline_robot: String,
    /// `ROBOT:SEQUENCE` of the reaction that wall clocks put before its cause.
    pub reaction: String,
}

/// The demo's running robots.
pub struct Warehouse {
    /// The staged collision.
    pub incident: Incident,
    layout: SiteLayout,
    robots: Vec<(Machine, Robot)>,
    offline_robot: (Robot, Arc<Radio>),
    clock: TrueClock,
    collision_time_ns: i64,
}

/// Records the machine's position at script time `time_s` through `record`.
fn record_telemetry<T>(
    layout: &SiteLayout,
    machine: &Machine,
    time_s: f64,
    record: impl FnOnce(&Event) -> T,
) -> Option<T> {
    let ([x, y, heading], [previous_x, previous_y, _]) =
        (machine.route.get_pose(time_s)?, machine.route.get_pose(time_s - 0.1)?);
    let speed_m_s = (x - previous_x).hypot(y - previous_y) * 10.0;
    let payload = format!(r#"{{"x":{x:.2},"y":{y:.2},"speed_m_s":{speed_m_s:.2}}}"#);
    Some(record(&Event {
        event_type: "odometry",
        payload: payload.as_bytes(),
        zone: layout.zones.iter().find(|zone| zone.contains([x, y])).map(|zone| zone.name.as_str()),
        pose: Pose::from_metres(x, y, heading).ok(),
        ..Event::default()
    }))
}

/// A machine while its history is generated.
struct Actor {
    machine: Machine,
    clock: Arc<RobotClock>,
    robot: OfflineRobot,
}

/// Records the script, and returns each step's receipt and the offline robot's last sequence before
/// its link fails.
fn record_history(
    actors: &mut [Actor],
    layout: &SiteLayout,
    collision_time_ns: i64,
    name_suffix: &str,
) -> Result<(BTreeMap<&'static str, Receipt>, u64), ClientError> {
    let (mut receipts, mut last_sent_sequence) = (BTreeMap::<_, Receipt>::new(), 0);
    let machines = script::list_machines();
    for tick in HISTORY_TICKS {
        let time_s = tick as f64 / TICKS_PER_SECOND;
        let is_now = |event_time_s: f64| (event_time_s * TICKS_PER_SECOND).round() as i64 == tick;
        for Actor { machine, clock, robot } in &mut *actors {
            clock.pin_time(Some(collision_time_ns + seconds_to_ns(time_s)));
            record_telemetry(layout, machine, time_s, |event| robot.record(event)).transpose()?;
            if tick == *HISTORY_TICKS.start() {
                if machine.name == SENSOR_ROBOT {
                    sensors::record_schemas(robot)?;
                }
                robot.record(&Event {
                    event_type: "software_version",
                    payload: br#"{"release":"4.18.2"}"#,
                    retained: true,
                    ..Event::default()
                })?;
            }
            if machine.name == SENSOR_ROBOT && tick <= 0 && tick % SENSOR_INTERVAL_TICKS == 0 {
                sensors::record_readings(robot, machine, &machines, time_s, clock.get_wall_time())?;
            }
            let pose = machine.route.get_pose(time_s).and_then(|[x, y, heading]| Pose::from_metres(x, y, heading).ok());
            for step in STEPS.iter().filter(|step| is_now(step.time_s) && step.machine == machine.name) {
                let citations: Vec<Citation> = step.causes.iter().map(|cause| receipts[cause].token.into()).collect();
                let subjects: Vec<Name> =
                    step.subjects.iter().map(|name| format!("{name}{name_suffix}").into()).collect();
                let (event_type, payload, urgent) =
                    (step.event_type, step.payload.as_bytes(), step.event_type == COLLISION_TYPE);
                let event = Event {
                    event_type,
                    payload,
                    citations: &citations,
                    subjects: &subjects,
                    pose,
                    urgent,
                    ..Event::default()
                };
                receipts.insert(event_type, robot.record(&event)?);
            }
            if is_now(HALT_S) && matches!(machine.route, Route::Loop { obeys_halt: true, .. }) {
                robot.record(&Event {
                    event_type: "stop",
                    citations: &[receipts[HALT_TYPE].token.into()],
                    pose,
                    ..Event::default()
                })?;
            }
            if is_now(LINK_LOSS_S) && machine.name == OFFLINE_ROBOT {
                robot.flush()?;
                last_sent_sequence = robot.get_head().sequence;
            }
        }
    }
    Ok((receipts, last_sent_sequence))
}

async fn wait_for_upload<T>(upload: impl Future<Output = T>) -> Result<T, SimError> {
    let create_error = |_| SimError::Stalled(format!("the robots' history was not saved within {UPLOAD_TIMEOUT:?}"));
    tokio::time::timeout(UPLOAD_TIMEOUT, upload).await.map_err(create_error)
}

impl Warehouse {
    /// Registers the site and its robots, generates 80 s of history that ends now, and returns once
    /// all of it is saved, except the end of the offline robot's. In a cluster that has run the
    /// demo before, names get a numeric suffix.
    pub async fn start(client: &Client) -> Result<Self, SimError> {
        let SiteList { sites } = client.get_json(SITES_PATH).await?;
        let name_suffix = if sites.is_empty() { String::new() } else { format!("-{}", sites.len() + 1) };
        let (site, layout) = (format!("warehouse{name_suffix}"), script::create_layout());
        let settings =
            SiteSettings { name: site.clone(), map: Some(layout.to_geojson().to_string()), ..SiteSettings::default() };
        client.fetch_bytes(&Request::post(SITES_PATH, &settings)).await?;

        let (fleet, clock) = (fetch_trust_root(client).await?.fleet, TrueClock::new(0));
        let whole_second_ns = clock.get_time_ns() / 1_000_000_000 * 1_000_000_000;
        let collision_time_ns = whole_second_ns - seconds_to_ns(*HISTORY_TICKS.end() as f64 / TICKS_PER_SECOND);
        let start_time_ns = collision_time_ns + seconds_to_ns(*HISTORY_TICKS.start() as f64 / TICKS_PER_SECOND);
        let (mut prepared, mut environments) = (Vec::new(), Vec::new());
        for machine in script::list_machines() {
            let robot_clock =
                Arc::new(RobotClock::new(clock, start_time_ns, seconds_to_ns(machine.clock_error_s), 0.0));
            let platform = create_platform(robot_clock.clone(), Link::default(), Arc::default());
            prepared.push(PreparedRobot::new(
                &platform,
                fleet,
                &format!("{}{name_suffix}", machine.name),
                &site,
                start_time_ns,
                TICKS_PER_SECOND,
            )?);
            environments.push((machine, robot_clock, platform));
        }
        enroll_robots(client, &prepared).await?;
        let open_robot = |(machine, clock, platform): (Machine, _, _)| {
            let mut robot = OfflineRobot::open_with_deferral(platform, Path::new(ROBOT_DIRECTORY), |_, deferral| {
                if machine.name == SENSOR_ROBOT {
                    deferral.types = vec![sensors::CAMERA_TYPE.into()];
                    (deferral.capture_on, deferral.duration_s) = (vec![COLLISION_TYPE.into()], CAPTURED_SECONDS);
                }
            })?;
            robot.start_deferring();
            Ok(Actor { machine, clock, robot })
        };
        let mut actors = environments.into_iter().map(open_robot).collect::<Result<Vec<_>, ClientError>>()?;
        let (receipts, last_sent_sequence) = record_history(&mut actors, &layout, collision_time_ns, &name_suffix)?;

        let radio =
            Arc::new(Radio { last_sent_sequence: last_sent_sequence.into(), last_saved_sequence: Default::default() });
        let start_robot = |Actor { machine, clock, robot }| {
            clock.pin_time(None);
            let observer: Arc<dyn Observer> = if machine.name == OFFLINE_ROBOT { radio.clone() } else { Arc::new(()) };
            (machine, robot.start(observer))
        };
        let robots: Vec<(Machine, Robot)> = actors.into_iter().map(start_robot).collect();
        let (offline, online): (Vec<_>, Vec<_>) = robots.iter().partition(|(machine, _)| machine.name == OFFLINE_ROBOT);
        let offline_robot = offline[0].1.clone();
        wait_for_upload(join_all(online.iter().map(|(_, robot)| wait_until_anchored(robot)))).await?;
        wait_for_upload(async {
            radio.last_saved_sequence.subscribe().wait_for(|&sequence| sequence >= last_sent_sequence).await.is_ok()
        })
        .await?;
        offline_robot.set_upload_paused(true);

        let [from_ns, to_ns] = WINDOW_S.map(|time_s| collision_time_ns + seconds_to_ns(time_s));
        let reacting_robot = STEPS.iter().find(|step| step.event_type == REACTION_TYPE).map_or("", |step| step.machine);
        let incident = Incident {
            selection: SelectionRequest {
                zones: vec![INCIDENT_ZONE.into()],
                ..SelectionRequest::new(site, from_ns, to_ns)
            },
            event_types: STEPS.iter().map(|step| step.event_type).collect(),
            offline_robot: format!("{OFFLINE_ROBOT}{name_suffix}"),
            reaction: format!("{reacting_robot}{name_suffix}:{}", receipts[REACTION_TYPE].sequence),
        };
        Ok(Self { incident, layout, robots, offline_robot: (offline_robot, radio), clock, collision_time_ns })
    }

    /// Returns the number of machines.
    pub fn get_robot_count(&self) -> usize {
        self.robots.len()
    }

    /// Restores the offline robot's link, and waits until its backlog is saved.
    pub async fn reconnect_offline_robot(&self) -> Result<(), SimError> {
        let (robot, radio) = &self.offline_robot;
        radio.last_sent_sequence.store(u64::MAX, Ordering::Relaxed);
        robot.set_upload_paused(false);
        wait_for_upload(wait_until_anchored(robot)).await
    }

    /// Keeps the robots driving and recording. It returns only on an error.
    pub async fn keep_driving(&self) -> Result<(), SimError> {
        loop {
            let time_s = (self.clock.get_time_ns() - self.collision_time_ns) as f64 / 1e9;
            for (machine, robot) in &self.robots {
                record_telemetry(&self.layout, machine, time_s, |event| robot.record(event))
                    .transpose()
                    .map_err(ClientError::from)?;
            }
            tokio::time::sleep(LIVE_TELEMETRY_INTERVAL).await;
        }
    }
}

/// Waits until the robot's history is saved together with a time anchor, from which the history
/// gets its intervals, and with its captured payloads.
async fn wait_until_anchored(robot: &Robot) {
    robot.wait_for_anchor().await;
    robot.wait_until_saved().await;
    while robot.get_status().pinned_payload_bytes > 0 {
        tokio::time::sleep(UPLOAD_POLL_INTERVAL).await;
    }
}
