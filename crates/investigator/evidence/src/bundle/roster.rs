//! The list of a site's robots, as the transparency log commits to it.

use std::collections::BTreeMap;

use cbb_control_state::{ControlState, Site, hash_zone_map, list_versions_in_force};
use cbb_format::{FormatError, Hash};
use cbb_merkle::{LoggedRoster, RosterProof};
use serde::{Deserialize, Serialize};

use super::container::{read_compressed, write_compressed};
use crate::time_format::serialize_optional_time;
use crate::{Answer, BundleVersion, RobotRecord, SiteRecord, VerifyError, Window};

/// Every robot that has ever been in a site. The records have no keys: the log binds entry hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// The site.
    pub site: SiteRecord,
    /// The robots.
    pub robots: Vec<RobotRecord>,
    /// The versions of the site's map, oldest first. Release 0.1.0 logged no such list.
    #[serde(default)]
    pub maps: Option<Vec<LoggedMap>>,
}

/// One version of a site's map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoggedMap {
    /// The time from which it is in force.
    pub since: i64,
    /// The digest of its zones.
    pub digest: Hash,
}

impl Roster {
    /// Reads the roster of `site`.
    pub fn from_registry(state: &ControlState, site: &Site) -> Self {
        let robots = state
            .robots
            .iter_site(site.id)
            .map(|robot| RobotRecord { keys: Vec::new(), ..RobotRecord::from_registry(state, robot) });
        let maps = site.maps.iter().map(|map| LoggedMap { since: map.since, digest: map.get_geometry().1 });
        Self { site: site.into(), robots: robots.collect(), maps: Some(maps.collect()) }
    }

    /// Decodes the result of [`Roster::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        serde_json::from_slice(&Self::decompress(bytes)?).map_err(|error| FormatError::malformed("the roster", error))
    }

    /// Returns the JSON in the result of [`Roster::encode`].
    pub fn decompress(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
        read_compressed("the roster", bytes)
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
    /// Whether it also binds the maps of the window.
    pub binds_maps: bool,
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
        let binds_maps = answer.check_roster(proof)?;
        if proof.time_ns >= earliest_time {
            statuses.push(RosterStatus {
                registry_version: proof.registry_version,
                witnessed_before: attestation.witnessed_before_ns,
                binds_maps,
            });
        }
    }
    Ok(statuses.into_iter().min_by_key(|status| status.witnessed_before.unwrap_or(i64::MAX)))
}

impl Answer {
    /// Checks the robots' records against the roster in `proof`, whose inclusion is not checked.
    /// Returns whether it binds the maps of the window.
    pub fn check_roster(&self, proof: &RosterProof) -> Result<bool, VerifyError> {
        let roster = Roster::decode(&proof.roster)?;
        roster.check_omissions(self).map_err(VerifyError::LogMismatch)?;
        roster.check_additions(self, proof.time_ns).map_err(VerifyError::LogMismatch)?;
        roster.check_maps(self, proof.time_ns).map_err(VerifyError::LogMismatch)
    }
}

impl Roster {
    /// The registry only grows, so the bundle's later records must include the logged ones.
    fn check_omissions(&self, answer: &Answer) -> Result<(), String> {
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
            if !are_inside(&logged_windows, &record.list_site_windows(&selection.site, selection.window())) {
                return Err(format!("robot {name:?} was in the site for longer than the bundle states"));
            }
            if !record.chains.starts_with(&logged.chains) {
                return Err(format!("the chains of robot {name:?} are not the logged ones"));
            }
            if !record.fixed_locations.starts_with(&logged.fixed_locations) {
                return Err(format!("the fixed locations of robot {name:?} are not the logged ones"));
            }
            if !record.service_changes.starts_with(&logged.service_changes) {
                return Err(format!("the suspensions of robot {name:?} are not the logged ones"));
            }
            if let Some(defect) = logged.defects.iter().find(|defect| !record.defects.contains(defect)) {
                return Err(format!("a {} finding of robot {name:?} is left out", defect.reason.as_str()));
            }
        }
        Ok(())
    }

    /// What the bundle adds to this roster, which was read at `roster_time`, has no effect before that
    /// time. Otherwise any logged chain, such as one from another site, could replace a robot's own.
    fn check_additions(&self, answer: &Answer, roster_time: i64) -> Result<(), String> {
        let selection = &answer.header.selection;
        let window = Window { from: selection.from, to: selection.to.min(roster_time) };
        let logged_by_name = BTreeMap::from_iter(self.robots.iter().map(|logged| (&logged.name, logged)));
        let chain_owners =
            self.robots.iter().flat_map(|logged| logged.chains.iter().map(|chain| (chain.id, &logged.name)));
        let (chain_owners, unlogged) = (BTreeMap::from_iter(chain_owners), RobotRecord::default());
        for record in answer.robots.iter().map(|robot| &robot.record) {
            let name = &record.name;
            let logged = logged_by_name.get(name).copied();
            let logged_windows = logged.unwrap_or(&unlogged).list_site_windows(&selection.site, window);
            if !are_inside(&record.list_site_windows(&selection.site, window), &logged_windows) {
                return Err(format!("robot {name:?} was not in the site for as long as the bundle states"));
            }
            if record.chains.iter().any(|chain| chain_owners.get(&chain.id).is_some_and(|&owner| owner != name)) {
                return Err(format!("robot {name:?} has a chain that was logged for another robot"));
            }
            let mut added_chains = logged.into_iter().flat_map(|logged| record.chains.iter().skip(logged.chains.len()));
            if added_chains.any(|chain| chain.registered_at < window.to) {
                return Err(format!("robot {name:?} has a backdated chain that the logged roster lacks"));
            }
            // A robot that the roster lacks was not in the site, so its locations decide nothing.
            let logged_count = logged.map_or(usize::MAX, |logged| logged.fixed_locations.len());
            if record.fixed_locations.iter().skip(logged_count).any(|location| location.since < window.to) {
                return Err(format!("robot {name:?} has a backdated fixed location that the logged roster lacks"));
            }
            let logged_count = logged.map_or(usize::MAX, |logged| logged.service_changes.len());
            if record.service_changes.iter().skip(logged_count).any(|change| change.since < window.to) {
                return Err(format!("robot {name:?} has a backdated suspension that the logged roster lacks"));
            }
        }
        Ok(())
    }

    /// The bundle has each map of the window up to `roster_time`. Further maps can only select more robots.
    fn check_maps(&self, answer: &Answer, roster_time: i64) -> Result<bool, String> {
        let (header, selection) = (&answer.header, &answer.header.selection);
        let is_checked = header.version > BundleVersion::V1 && selection.from <= roster_time;
        let Some(maps) = self.maps.as_ref().filter(|_| is_checked) else {
            return Ok(false);
        };
        let digests = Vec::from_iter(header.maps.iter().map(|map| hash_zone_map(map)));
        let expected = list_versions_in_force(maps, |map| map.since, selection.from, selection.to.min(roster_time));
        let get_digest = |map: Option<&LoggedMap>| map.map_or(hash_zone_map(&Default::default()), |map| map.digest);
        match expected.into_iter().all(|map| digests.contains(&get_digest(map))) {
            true => Ok(true),
            false => Err("the site's map is not the one that was logged for the window".to_owned()),
        }
    }
}

/// Returns whether each of `windows` lies inside one of `outer_windows`.
fn are_inside(windows: &[Window], outer_windows: &[Window]) -> bool {
    windows.iter().all(|window| outer_windows.iter().any(|outer| outer.from <= window.from && window.to <= outer.to))
}
