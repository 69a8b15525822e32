//! Creates robots in memory and registers them with the cluster.

use std::path::Path;
use std::sync::Arc;

use cbb_api::Client;
use cbb_api::robots::{EnrollRobots, EnrolledRobots, MAX_ROBOTS_PER_REQUEST, NewRobot, ROBOTS_PATH, RobotKeys};
use cbb_client::{Enrollment, RobotOptions};
use cbb_format::FleetId;
use cbb_platform::{Executor, Job, Platform, ThreadPoolExecutor, WorkClass};

use super::flash::Flash;
use super::link::Link;
use crate::SimError;
use crate::clock::RobotClock;

/// The robot directory on every simulated flash.
pub const ROBOT_DIRECTORY: &str = "/robot";

/// Runs a robot's short jobs on its worker thread, since its flash never blocks. Rebatching goes
/// to the process's low-priority threads.
struct RobotExecutor;

impl Executor for RobotExecutor {
    fn submit(&self, class: WorkClass, job: Job) {
        match class {
            WorkClass::Disk | WorkClass::Live => job(),
            _ => ThreadPoolExecutor.submit(class, job),
        }
    }

    fn get_parallelism(&self) -> usize {
        1
    }
}

/// Returns the environment of a simulated robot. Its keys come from the operating system, not from
/// the scenario's seed, because they authenticate to a real cluster.
pub fn create_platform(clock: Arc<RobotClock>, link: Link, flash: Arc<Flash>) -> Platform {
    let mut platform = Platform::system();
    platform.clock = clock;
    platform.network = Arc::new(link);
    platform.file_system = flash;
    platform.executor = Arc::new(RobotExecutor);
    platform
}

/// A robot that has a key and a genesis entry, and is not registered yet.
pub struct PreparedRobot {
    enrollment: Enrollment,
    request: NewRobot,
}

impl PreparedRobot {
    /// Creates the robot's key and genesis entry on `platform`. Its service starts at the true time
    /// `start_time_ns`, which may lie in the past.
    pub fn new(
        platform: &Platform,
        fleet: FleetId,
        name: &str,
        site: &str,
        start_time_ns: i64,
        rate_hz: f64,
    ) -> Result<Self, SimError> {
        let enrollment = Enrollment::prepare(platform, Path::new(ROBOT_DIRECTORY), fleet, name)?;
        let request = NewRobot {
            name: name.to_owned(),
            site: site.to_owned(),
            keys: RobotKeys { public_key: enrollment.public_key, chain: enrollment.chain },
            in_service_from_ns: Some(start_time_ns),
            events_per_second: Some(rate_hz.ceil() as u32),
        };
        Ok(Self { enrollment, request })
    }
}

/// Registers `robots` and completes their directories.
pub async fn enroll_robots(client: &Client, robots: &[PreparedRobot]) -> Result<(), SimError> {
    for batch in robots.chunks(MAX_ROBOTS_PER_REQUEST) {
        let request =
            EnrollRobots { robots: batch.iter().map(|robot| robot.request.clone()).collect(), replace: false };
        let response: EnrolledRobots = client.post_json(ROBOTS_PATH, &request).await?;
        for (robot, enrolled) in batch.iter().zip(response.robots) {
            // The unsealed tail is spool storage only, and the simulated flash has no wreck to salvage.
            let options = RobotOptions { tail_interval_ms: 0, ..RobotOptions::default() };
            robot.enrollment.complete(enrolled.nodes, options)?;
        }
    }
    Ok(())
}
