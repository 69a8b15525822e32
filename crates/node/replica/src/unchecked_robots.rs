//! Queues the robots whose stored records can prove a chain or a key that the registry lacks.

use std::collections::BTreeSet;

use cbb_control_state::ControlState;
use cbb_format::{RobotId, StoredRecord, Summary, SummaryFlags};
use cbb_storage::StreamStatus;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The robots whose records are still to be compared with the registry.
#[derive(Default)]
pub(crate) struct UncheckedRobots {
    robots: Mutex<BTreeSet<RobotId>>,
    has_robot: Notify,
}

impl UncheckedRobots {
    pub fn add_robots(&self, robots: impl IntoIterator<Item = RobotId>) {
        for robot in robots {
            self.robots.lock().insert(robot);
            self.has_robot.notify_one();
        }
    }

    /// Queues the robot of `stream` if the registry in `state` lacks the chain of `stream`.
    pub fn add_if_unregistered(&self, state: &ControlState, stream: &StreamStatus) {
        if state.robots.get_by_chain(&stream.key.chain).is_none() {
            self.add_robots([stream.key.robot]);
        }
    }

    /// Waits for a call of [`Self::add_robots`], and empties the queue.
    pub async fn take_robots(&self) -> BTreeSet<RobotId> {
        self.has_robot.notified().await;
        std::mem::take(&mut self.robots.lock())
    }
}

pub(crate) fn has_key_entry(summary: &Summary) -> bool {
    summary.flags.intersects(SummaryFlags::KEY)
}

/// Returns the robots that have a key entry among `records`.
pub(crate) fn list_rotating_robots(records: &[StoredRecord]) -> Vec<RobotId> {
    let summaries = records.iter().map(StoredRecord::get_summary);
    summaries.filter(|summary| has_key_entry(summary)).map(|summary| summary.stream.robot).collect()
}
