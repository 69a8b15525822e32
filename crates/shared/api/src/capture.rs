//! Requests for the payloads that robots have deferred.

use cbb_warning::Warning;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST` a [`SelectionBody`](crate::workbench::SelectionBody) for a [`CaptureReport`].
pub const CAPTURE_PATH: &str = "/v1/capture";

/// What has become of a deferred payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PayloadStatus {
    /// Two replicas hold it.
    Saved,
    /// Its robot is uploading it, or has not answered.
    Pending,
    /// Its robot no longer has it, and it is not saved.
    Gone,
    /// The retention period of its type has ended.
    Expired,
}

/// Consecutive deferred payloads of one chain that have the same status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PayloadSpan {
    /// What has become of them.
    pub status: PayloadStatus,
    /// Their number. Other entries can lie between them.
    pub payload_count: u64,
    /// The entry of the first.
    pub first_sequence: u64,
    /// The entry of the last.
    pub last_sequence: u64,
    /// The earliest time of the first.
    pub from: String,
    /// The latest time of the last.
    pub to: String,
}

/// One robot's deferred payloads of the window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RobotCapture {
    /// The robot's name.
    pub robot: String,
    /// Whether the robot has answered the request. Otherwise it gets the request if it connects within 24 hours.
    pub connected: bool,
    /// In the order of each chain.
    pub spans: Vec<PayloadSpan>,
}

/// The state of a selection's deferred payloads, just after its robots were asked for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CaptureReport {
    /// The number of robots that were asked.
    pub asked_robot_count: usize,
    /// The robots that have a saved event of the selection with a deferred payload.
    pub robots: Vec<RobotCapture>,
    /// The asked robots whose events of the window are not all saved yet.
    pub awaited_robots: Vec<String>,
    /// Whether the window has not ended, or has just ended and some robot has not sealed it yet.
    pub window_open: bool,
    /// The warnings of the selection's answer.
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
}

impl RobotCapture {
    /// Returns the number of payloads with `status`.
    pub fn count_payloads(&self, status: PayloadStatus) -> u64 {
        self.spans.iter().filter(|span| span.status == status).map(|span| span.payload_count).sum()
    }
}

impl CaptureReport {
    /// Returns the number of payloads with `status`.
    pub fn count_payloads(&self, status: PayloadStatus) -> u64 {
        self.robots.iter().map(|robot| robot.count_payloads(status)).sum()
    }

    /// Whether no further payload is expected.
    pub fn is_settled(&self) -> bool {
        !self.window_open && self.awaited_robots.is_empty() && self.count_payloads(PayloadStatus::Pending) == 0
    }
}
