//! Carries across a restart what each vehicle's next messages must continue.
//!
//! An outdated checkpoint only widens an incomplete span.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cbb_platform::{Clock, Platform, SystemClock};
use serde::{Deserialize, Serialize};

use super::continuity::Continuity;
use super::mapper::Alarms;
use super::{MessageMapper, read_clock};

const FILE_NAME: &str = "vda5050.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps the differences of restored times representable.
const MAX_AGE: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    clock_id: Option<String>,
    monotonic_time: u64,
    wall_time: i64,
    vehicles: BTreeMap<String, Continuity<Duration>>,
    #[serde(default)]
    alarms: BTreeMap<String, Alarms>,
    /// The run signed watermarks, so the span from its last one to the next run is an unclean restart.
    #[serde(default)]
    has_watermarks: bool,
}

impl Checkpoint {
    fn compute_age(&self) -> Duration {
        let monotonic_time = SystemClock.get_monotonic_time();
        Duration::from_nanos(if self.clock_id.is_some() && self.clock_id == SystemClock.read_monotonic_clock_id() {
            monotonic_time.saturating_sub(self.monotonic_time)
        } else {
            // The operating system has booted since, and its wall clock may not be set yet.
            monotonic_time.max(SystemClock.get_wall_time().saturating_sub(self.wall_time).try_into().unwrap_or(0))
        })
    }
}

/// A mapper that continues the previous run's. Dropping it saves a last checkpoint.
pub(super) struct PersistentMapper {
    pub mapper: MessageMapper,
    path: PathBuf,
    save_time: Instant,
    /// The number of expected vehicles at `save_time`.
    saved_vehicle_count: usize,
    writer: Option<JoinHandle<()>>,
}

impl PersistentMapper {
    /// The arguments after `robot_directory` are those of [`MessageMapper::new`].
    pub fn open(robot_directory: &Path, start_time: i64, max_clock_error: Option<Duration>) -> Self {
        let (path, mut mapper) = (robot_directory.join(FILE_NAME), MessageMapper::new(start_time, max_clock_error));
        match std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Checkpoint>(&bytes)?)) {
            Ok(checkpoint) => {
                let (now, checkpoint_age) = (read_clock(), checkpoint.compute_age());
                let convert_age =
                    |age: Duration| now - age.saturating_add(checkpoint_age).min(MAX_AGE).as_nanos() as i64;
                for (vehicle, continuity) in &checkpoint.vehicles {
                    let alarms = checkpoint.alarms.get(vehicle).cloned().unwrap_or_default();
                    let mut continuity = continuity.convert_times(convert_age);
                    if checkpoint.has_watermarks {
                        continuity.raise_watermark(start_time);
                    }
                    mapper.restore_continuity(vehicle, continuity, alarms);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::error!(?path, %error, "cannot check the vehicles' messages against the last run"),
        }
        let state = Self { mapper, path, save_time: Instant::now(), saved_vehicle_count: 0, writer: None };
        // If this run crashes, the last run's checkpoint must not count as final.
        write_checkpoint(&state.path, &state.create_checkpoint(false));
        state
    }

    /// Starts to write a checkpoint if one is due. It never waits for the disk.
    pub fn save_periodically(&mut self) {
        // After a crash, the next run waits only for the vehicles in the checkpoint.
        let vehicle_count = self.mapper.count_expected_vehicles();
        let is_due = self.save_time.elapsed() >= SAVE_INTERVAL || vehicle_count != self.saved_vehicle_count;
        if is_due && self.writer.as_ref().is_none_or(JoinHandle::is_finished) {
            let (path, checkpoint) = (self.path.clone(), self.create_checkpoint(false));
            self.join_writer();
            self.writer = Some(std::thread::spawn(move || write_checkpoint(&path, &checkpoint)));
            (self.save_time, self.saved_vehicle_count) = (Instant::now(), vehicle_count);
        }
    }

    fn create_checkpoint(&self, is_final: bool) -> Checkpoint {
        let (monotonic_time, wall_time) = (SystemClock.get_monotonic_time(), SystemClock.get_wall_time());
        let compute_age = |time| Duration::from_nanos(monotonic_time.saturating_sub_signed(time));
        let (mut vehicles, mut alarms) = (BTreeMap::new(), BTreeMap::new());
        for (name, continuity, current) in self.mapper.list_continuities() {
            vehicles.insert(name.into(), continuity.convert_times(compute_age));
            alarms.entry(name.into()).or_insert(current.clone()).is_outdated |= !is_final;
        }
        Checkpoint {
            clock_id: SystemClock.read_monotonic_clock_id(),
            monotonic_time,
            wall_time,
            vehicles,
            alarms,
            has_watermarks: true,
        }
    }

    fn join_writer(&mut self) {
        // A panic of that thread has been printed.
        let _ = self.writer.take().map(JoinHandle::join);
    }
}

impl Drop for PersistentMapper {
    fn drop(&mut self) {
        self.join_writer();
        write_checkpoint(&self.path, &self.create_checkpoint(true));
    }
}

fn write_checkpoint(path: &Path, checkpoint: &Checkpoint) {
    let bytes = serde_json::to_vec(checkpoint).expect("a checkpoint has only string keys");
    if let Err(error) = Platform::system().file_system.replace_file(path, &bytes) {
        tracing::warn!(?path, %error, "cannot save the vehicles' last headerIds");
    }
}
