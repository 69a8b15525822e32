//! The list of a site's robots, as the transparency log commits to it.

use cbb_format::FormatError;
use cbb_registry::{ControlState, Site};
use cbb_tlog::LoggedRoster;
use serde::{Deserialize, Serialize};

use super::container::{read_compressed, write_compressed};
use crate::summary::serialize_optional_time;
use crate::{Answer, RobotRecord, SiteRecord, VerifyError};

/// Every robot that has ever been in a site. The records have no keys: the log binds entry hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// The site.
    pub site: SiteRecord,
    /// The robots.
    pub robots: Vec<RobotRecord>,
}

impl Roster {
    /// Reads the roster of `site`.
    pub fn from_registry(state: &ControlState, site: &Site) -> Self {
        let robots = state
            .robots
            .iter_site(site.id)
            .map(|robot| RobotRecord { keys: Vec::new(), ..RobotRecord::from_registry(state, robot) });
        Self { site: site.into(), robots: robots.collect() }
    }

    /// Decodes the result of [`Roster::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        serde_json::from_slice(&read_compressed("the roster", bytes)?)
            .map_err(|error| FormatError::malformed("the roster", error))
    }

    /// Returns the bytes that are logged.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_compressed(&serde_json::to_vec(self).expect("a roster has only string keys"), &mut bytes);
        bytes
    }
}

/// When the roster that a bundle was checked against entered the transparency log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RosterStatus {
    /// The registry version that the roster was read from.
    pub registry_version: u64,
    /// The time by which enough trusted witnesses had cosigned it.
    #[serde(serialize_with = "serialize_optional_time")]
    pub witnessed_before: Option<i64>,
}

/// Checks the answer against each of `rosters`. Returns the status of the first witnessed one that
/// was read at or after `earliest_time`, or of an unwitnessed one if there is none.
pub(super) fn check_rosters(
    answer: &Answer,
    rosters: &[LoggedRoster],
    earliest_time: i64,
) -> Result<Option<RosterStatus>, VerifyError> {
    let mut statuses = Vec::new();
    for LoggedRoster { proof, attestation } in rosters {
        Roster::decode(&proof.roster)?.check_answer(answer).map_err(VerifyError::LogMismatch)?;
        if proof.time_ns >= earliest_time {
            statuses.push(RosterStatus {
                registry_version: proof.registry_version,
                witnessed_before: attestation.witnessed_before_ns,
            });
        }
    }
    Ok(statuses.into_iter().min_by_key(|status| status.witnessed_before.unwrap_or(i64::MAX)))
}

impl Roster {
    /// The registry only grows, so the bundle's later records must include the logged ones.
    fn check_answer(&self, answer: &Answer) -> Result<(), String> {
        let (selection, robots) = (&answer.header.selection, &answer.robots);
        if self.site.name != selection.site {
            return Err(format!("the logged roster is of site {:?}, not {:?}", self.site.name, selection.site));
        }
        if answer.header.site.clock_error_bound_ns < self.site.clock_error_bound_ns {
            return Err(format!("the site's logged clock error bound is {} ns", self.site.clock_error_bound_ns));
        }
        for logged in &self.robots {
            let name = &logged.name;
            let index = robots.binary_search_by(|robot| robot.record.name.cmp(name)).ok();
            let logged_windows = logged.list_site_windows(&selection.site, selection.window());
            let Some(record) = index.map(|index| &robots[index].record) else {
                if !logged_windows.is_empty() && selection.accepts_robot(name) {
                    return Err(format!("robot {name:?} was in the site during the window, and is left out"));
                }
                continue;
            };
            // A later move or retirement ends a placement after the roster was read.
            let windows = record.list_site_windows(&selection.site, selection.window());
            let is_placed = |logged: &crate::Window| {
                windows.iter().any(|window| window.from <= logged.from && logged.to <= window.to)
            };
            if !logged_windows.iter().all(is_placed) {
                return Err(format!("robot {name:?} was in the site for longer than the bundle states"));
            }
            if !record.chains.starts_with(&logged.chains) {
                return Err(format!("the chains of robot {name:?} are not the logged ones"));
            }
            if let Some(defect) = logged.defects.iter().find(|defect| !record.defects.contains(defect)) {
                return Err(format!("a {} finding of robot {name:?} is left out", defect.reason.as_str()));
            }
        }
        Ok(())
    }
}
