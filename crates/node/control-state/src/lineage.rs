//! Names the history of the control state, so that a position which was seen outside the cluster can be sought in it.
//!
//! Versions repeat after a rollback. Each leader therefore starts an era with a random id, and an era together with a
//! version names one state. The eras partition the versions: an election ends one, and the next covers all since.

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::gaps::Gap;
use crate::positions::EraMark;

/// The eras of this history, the other histories that it has merged, and those that it lacks.
///
/// Nodes replay the commands of format version 2 from different snapshots. So the first era overwrites every field that
/// those commands set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The last state of each earlier era, oldest first.
    pub(crate) ended_eras: Vector<EraMark>,
    /// `None` from an election until the leader starts its era.
    pub(crate) current_era: Option<u64>,
    pub(crate) is_checked: bool,
    /// The latest known state of each era of other histories whose changes this state has.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) merged_eras: OrdMap<u64, EraMark>,
    pub(crate) change_version: u64,
    pub(crate) segment_time: i64,
    /// The version and the time of [`Position::last_backdating`].
    pub(crate) last_backdating: Option<(u64, i64)>,
    /// The end of the latest accepted gap. Later positions have at least this time.
    pub(crate) min_time: i64,
    /// The start of the range of new ids, which each start of a majority draws again.
    pub(crate) first_id: Option<u32>,
    /// The time of the state from which a majority last started, unless a gap has accounted for that start.
    pub(crate) cold_start_time: Option<i64>,
    pub(crate) gaps: Vector<Gap>,
    /// The discriminators of the witnesses' refusals that have been judged.
    pub(crate) judged_refusals: OrdSet<u64>,
}

impl Lineage {
    /// Returns the id of the leader's era, once the leader has started it.
    pub fn get_current_era(&self) -> Option<u64> {
        self.current_era
    }

    /// Whether the current era has been compared with the archive, or has inherited that result.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Returns the version of the last command that [`Command::is_witnessed`].
    pub fn get_change_version(&self) -> u64 {
        self.change_version
    }

    /// Whether an era has started, which is never so in a state of format version 2.
    pub fn has_eras(&self) -> bool {
        !self.ended_eras.is_empty()
    }

    /// Whether a majority of the voters has started anew, which is when a rollback can happen.
    pub fn has_cold_start(&self) -> bool {
        self.cold_start_time.is_some()
    }
}
