//! Positions in the history of the control state.

use serde::{Deserialize, Serialize};

/// The state of one era at one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraMark {
    pub era: u64,
    pub version: u64,
    /// A time that had passed when the state was current.
    pub time: i64,
}

/// A committed state, as the archive and the robots store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub head: EraMark,
    /// The last command that [`Command::is_witnessed`].
    pub last_change: EraMark,
    /// The last enrolment that was backdated, with the earliest time of any such enrolment.
    pub last_backdating: Option<EraMark>,
    /// The ends of earlier eras at exponentially growing distances, newest first. They date a fork.
    pub ancestors: Vec<EraMark>,
    /// When the transparency log last took segments.
    pub segment_time: i64,
}

impl Position {
    /// Creates a position of which only `era` and `version` are known.
    pub fn from_head(era: u64, version: u64) -> Self {
        let head = EraMark { era, version, time: i64::MAX };
        Self { head, last_change: head, last_backdating: None, ancestors: Vec::new(), segment_time: i64::MIN }
    }
}
