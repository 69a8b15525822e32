//! Per-robot settings. `[robots]` gives the defaults; classes, groups and the timeline override them.

use std::path::PathBuf;

use serde::Deserialize;

use super::distribution::{Distribution, HasWeight, Weighted};
use super::queries::get_unit_weight;

/// Overrides of [`RobotSettings`], as written in the file: sections of keys.
pub type SettingsOverride = toml::Table;

/// Replaces each key of `base` that `overrides` names. A key's value is replaced whole, so that
/// two distributions are never merged.
pub fn merge_settings(base: &SettingsOverride, overrides: &SettingsOverride) -> SettingsOverride {
    let mut merged = base.clone();
    for (section_name, section) in overrides {
        match (merged.get_mut(section_name), section) {
            (Some(toml::Value::Table(keys)), toml::Value::Table(new_keys)) => keys.extend(new_keys.clone()),
            _ => drop(merged.insert(section_name.clone(), section.clone())),
        }
    }
    merged
}

/// Everything that can differ between robots.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RobotSettings {
    /// When events occur, and their types.
    pub emission: EmissionSettings,
    /// Payload sizes and contents.
    pub payload: PayloadSettings,
    /// Movement between zones.
    pub movement: MovementSettings,
    /// Citations of other robots' events.
    pub citations: CitationSettings,
    /// Clock errors.
    pub clock: ClockSettings,
    /// The robot's own network link.
    pub link: LinkSettings,
    /// Events recorded before the run.
    pub backlog: BacklogSettings,
    /// Behaviour of the uploader.
    pub sender: SenderSettings,
}

/// The arrival process of a robot's events.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ArrivalProcess {
    /// Equal intervals.
    Periodic,
    /// Exponential intervals.
    Poisson,
    /// Poisson arrivals of bursts of `burst_size` simultaneous events.
    Bursty,
}

/// `[robots.emission]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct EmissionSettings {
    /// Mean events per second, drawn once per robot.
    pub rate_hz: Distribution,
    /// The arrival process.
    pub process: ArrivalProcess,
    /// Events per burst, drawn for each burst.
    pub burst_size: Distribution,
    /// Offset of periodic events from multiples of the period; random if absent.
    pub phase_ms: Option<Distribution>,
    /// The mix of event types.
    pub types: Weighted<EventType>,
    /// Robots of the site that each event names as subjects.
    pub subject_count: Distribution,
}

impl Default for EmissionSettings {
    fn default() -> Self {
        let event_type = EventType { name: "telemetry".into(), weight: 1.0, urgent: false, retained: false };
        Self {
            rate_hz: Distribution::constant(150.0),
            process: ArrivalProcess::Poisson,
            burst_size: Distribution::constant(10.0),
            phase_ms: None,
            types: Weighted::single(event_type),
            subject_count: Distribution::constant(0.0),
        }
    }
}

/// One item of `emission.types`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventType {
    /// The recorded event type.
    pub name: String,
    /// Relative frequency.
    #[serde(default = "get_unit_weight")]
    pub weight: f64,
    /// Whether the event is sealed and sent at once.
    #[serde(default)]
    pub urgent: bool,
    /// Whether the event stays in force, like a schema or map.
    #[serde(default)]
    pub retained: bool,
}

/// `[robots.payload]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PayloadSettings {
    /// Payload size, drawn for each event.
    pub size_bytes: Distribution,
    /// The mix of generators.
    pub generators: Weighted<PayloadSource>,
}

impl Default for PayloadSettings {
    fn default() -> Self {
        let sources = [(PayloadKind::Json, 0.55), (PayloadKind::Numbers, 0.25), (PayloadKind::Random, 0.2)]
            .map(|(kind, weight)| PayloadSource { kind, weight, ratio: None, file: None });
        Self {
            size_bytes: Distribution::constant(400.0),
            generators: Weighted::new(sources.into()).expect("the default weights are positive"),
        }
    }
}

/// The contents of a payload.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum PayloadKind {
    /// A JSON object of sensor readings.
    Json,
    /// Packed little-endian samples of a slowly changing signal.
    Numbers,
    /// Incompressible bytes.
    Random,
    /// Bytes that compress by about `ratio`.
    Compressible,
    /// The messages of the MCAP `file`, with their own sizes.
    Mcap,
}

/// One item of `payload.generators`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayloadSource {
    /// The generator.
    pub kind: PayloadKind,
    /// Relative frequency.
    #[serde(default = "get_unit_weight")]
    pub weight: f64,
    /// Compression ratio of the `compressible` generator.
    pub ratio: Option<f64>,
    /// Input of the `mcap` generator, relative to the scenario file unless it starts with `$CBB_TEST_DATA`.
    pub file: Option<PathBuf>,
}

/// `[robots.movement]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct MovementSettings {
    /// False for a fixed emitter such as a door or a controller.
    pub mobile: bool,
    /// The zone in which the robot starts; drawn by popularity if absent.
    pub start_zone: Option<String>,
    /// Driving speed, drawn for each trip.
    pub speed_m_s: Distribution,
    /// Time spent at each destination.
    pub dwell_s: Distribution,
    /// Share of events that carry a pose.
    pub pose_share: f64,
    /// Whether events name the zone that the robot is in.
    pub reports_zone: bool,
}

impl Default for MovementSettings {
    fn default() -> Self {
        Self {
            mobile: true,
            start_zone: None,
            speed_m_s: Distribution::uniform(0.8, 1.8),
            dwell_s: Distribution::uniform(5.0, 40.0),
            pose_share: 0.1,
            reports_zone: true,
        }
    }
}

/// `[robots.citations]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct CitationSettings {
    /// Share of events that have citations.
    pub share: f64,
    /// Citations of such an event.
    pub count: Distribution,
    /// The mix of targets.
    pub targets: Weighted<CitationTarget>,
}

impl Default for CitationSettings {
    fn default() -> Self {
        let target = CitationTarget { kind: TargetKind::Nearby, weight: 1.0, group: None, age_s: None };
        Self { share: 0.0, count: Distribution::constant(1.0), targets: Weighted::single(target) }
    }
}

/// Which robot a citation names.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum TargetKind {
    /// A robot in the same zone.
    Nearby,
    /// A controller of the same site.
    Controller,
    /// A member of `group`, in the same site if it has one there.
    Group,
    /// A robot of another site.
    OtherSite,
    /// A robot of the same site whose link is down.
    Offline,
    /// A chain that was never enrolled.
    Nonexistent,
}

/// One item of `citations.targets`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CitationTarget {
    /// Which robot is cited.
    pub kind: TargetKind,
    /// Relative frequency.
    #[serde(default = "get_unit_weight")]
    pub weight: f64,
    /// The group of a `group` target.
    pub group: Option<String>,
    /// Age of the cited event; the latest published event if absent.
    pub age_s: Option<Distribution>,
}

/// `[robots.clock]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ClockSettings {
    /// Initial error of the wall clock.
    pub offset_ms: Distribution,
    /// Rate error of both clocks, drawn once per robot.
    pub drift_ppm: Distribution,
    /// Time between wall clock steps; no steps if absent.
    pub step_interval_s: Option<Distribution>,
    /// Error of the wall clock after such a step.
    pub step_offset_ms: Distribution,
}

impl Default for ClockSettings {
    fn default() -> Self {
        let zero = Distribution::constant(0.0);
        Self { offset_ms: zero.clone(), drift_ppm: zero.clone(), step_interval_s: None, step_offset_ms: zero }
    }
}

/// `[robots.link]`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LinkSettings {
    /// Upstream bandwidth of the robot's radio; unlimited if absent.
    pub bandwidth_mbit_s: Option<Distribution>,
    /// Depth of that link's queue.
    pub queue_ms: Option<f64>,
    /// One-way delay, drawn once per robot.
    pub delay_ms: Option<Distribution>,
    /// Additional one-way delay, drawn for each packet.
    pub jitter_ms: Option<Distribution>,
    /// Time between stalls; no stalls if absent.
    pub stall_interval_s: Option<Distribution>,
    /// Duration of a stall.
    pub stall_ms: Option<Distribution>,
    /// Whether the uploader is told when the link returns, instead of waiting for its backoff.
    pub notify_on_reconnect: Option<bool>,
}

/// `[robots.backlog]`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct BacklogSettings {
    /// Time for which the robot has recorded offline when the run starts. Such a robot stays
    /// offline until a `reconnect` action.
    pub duration_s: Option<Distribution>,
    /// Spool capacity; unlimited if absent.
    pub spool_limit_bytes: Option<Distribution>,
}

/// `[robots.sender]`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SenderSettings {
    /// Time between seals; the library's default if absent.
    pub seal_interval_ms: Option<Distribution>,
    /// Share of segments that are sent again over additional connections.
    pub duplicate_share: f64,
    /// Number of additional connections, to different replicas, that carry each duplicate.
    pub duplicate_connections: Option<usize>,
}

macro_rules! implement_has_weight {
    ($($item:ty),*) => {$(
        impl HasWeight for $item {
            fn get_weight(&self) -> f64 {
                self.weight
            }
        }
    )*};
}
implement_has_weight!(EventType, PayloadSource, CitationTarget, super::queries::QueryClass);
