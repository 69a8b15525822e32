//! Registers a robot of another history. Chains and keys identify it, since two histories can assign one id twice.

use serde::{Deserialize, Serialize};

use crate::{Robot, RobotChain, SiteInterval};

/// The argument of [`Command::ImportRobot`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedRobot {
    /// The row of the other history, with the site ids of this one. Its id and its shard are only preferences.
    pub robot: Robot,
    /// When a restore ended the other history, or `i64::MIN`. An enrolment since then may be backdated.
    pub superseded_at: i64,
}

impl ImportedRobot {
    /// Returns the time from which `successor`, which was enrolled separately, has replaced this robot.
    pub(crate) fn get_succession_time(&self, successor: &Robot) -> i64 {
        successor.enrolled_at.max(self.superseded_at)
    }

    /// Returns the union of both site histories. A backdated enrolment of `known` takes no event from another site.
    pub(crate) fn merge_sites(&self, known: &Robot) -> Vec<SiteInterval> {
        let (imported, mut sites) = (&self.robot.site_history, known.site_history.clone());
        if !imported.contains(&sites[0])
            && let Some(&in_force) = sites.iter().rfind(|interval| interval.since < self.superseded_at)
        {
            if sites[0].since >= self.robot.enrolled_at {
                sites.remove(0);
            }
            sites.insert(0, SiteInterval { since: self.superseded_at, ..in_force });
        }
        sites.splice(..0, imported.iter().copied());
        sites.sort_by_key(|interval| interval.since);
        sites.dedup_by_key(|interval| interval.site);
        sites
    }
}

impl Robot {
    /// Whether an earlier release registered this row in place of a robot that has since been imported.
    pub fn is_withdrawn_placeholder(&self) -> bool {
        self.keys.is_empty() && self.retired_at == Some(0)
    }

    /// Starts the robot's service no later than `enrolled_at`, and adds `chains` in the order of their registration.
    pub(crate) fn merge_history(&mut self, enrolled_at: i64, chains: &[RobotChain]) {
        self.enrolled_at = self.enrolled_at.min(enrolled_at);
        if let Some(first) = self.site_history.first_mut() {
            first.since = first.since.min(enrolled_at);
        }
        // Any change makes the logged rosters of the robot unusable, so a time alone is not corrected.
        if chains.iter().all(|chain| self.has_chain(chain.id)) {
            return;
        }
        for chain in chains {
            self.chains.retain(|known| known.id != chain.id || known.registered_at <= chain.registered_at);
            if !self.has_chain(chain.id) {
                let index = self.chains.iter().position(|known| known.registered_at > chain.registered_at);
                self.chains.insert(index.unwrap_or(self.chains.len()), *chain);
            }
        }
    }
}
