//! A robot on an in-memory disk. It knows no node, so it opens no connection.

use std::path::Path;

use cbb_client::{Enrollment, OfflineRobot, RobotOptions};
use cbb_format::FleetId;
use cbb_platform::Platform;

/// The robot's directory on its disk.
pub const ROBOT_DIRECTORY: &str = "/robot";

/// Enrolls a robot on the empty disk of `platform`, and opens it.
pub fn create_robot(platform: Platform) -> OfflineRobot {
    let path = Path::new(ROBOT_DIRECTORY);
    let enrollment = Enrollment::prepare(&platform, path, FleetId([1; 16]), "robot-1").unwrap();
    enrollment.complete(Vec::new(), RobotOptions::default()).unwrap();
    OfflineRobot::open(platform, path).unwrap()
}
