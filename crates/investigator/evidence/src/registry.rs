//! Reads the records of the evidence from the control state.

use cbb_control_state::{ControlState, Robot, Site};
use cbb_format::RobotId;

use crate::{
    ChainRecord, DefectRecord, EvidenceHeader, FindingRecord, Placement, RegistryGap, RobotEvidence, RobotRecord,
    Selection, SiteRecord,
};

impl From<&Site> for SiteRecord {
    fn from(site: &Site) -> Self {
        Self {
            name: site.name.clone(),
            time_zone: site.time_zone.clone(),
            clock_error_bound_ns: site.clock_error_bound_ns,
        }
    }
}

impl EvidenceHeader {
    /// Confirms the registry if `state` is the latest and has no gap that concerns the times `from..=to`.
    pub fn confirm_registry(&mut self, state: &ControlState, is_latest: bool, from: i64, to: i64) {
        let gaps = state.list_registry_gaps(from, to);
        self.is_registry_confirmed = is_latest && gaps.is_empty();
        // A robot or a revocation that an earlier gap has lost stays missing until an operator repeats it.
        let gaps = if self.is_registry_confirmed { state.list_registry_gaps(i64::MIN, to) } else { gaps }.into_iter();
        self.registry_gaps = gaps
            .map(|gap| RegistryGap { id: gap.id, from: Some(gap.from).filter(|from| *from != i64::MIN), to: gap.to })
            .collect();
    }

    /// Creates the header of `selection` on `site`, with a context depth of 1 and nothing confirmed.
    pub fn from_registry(state: &ControlState, site: &Site, selection: Selection) -> Self {
        Self {
            version: Default::default(),
            fleet: state.fleet.id,
            maps: site.list_zone_maps(selection.from, selection.to),
            selection,
            site: site.into(),
            node_keys: state.nodes.iter().flat_map(|node| node.iter_keys()).map(|key| key.public_key).collect(),
            registry_version: state.registry_version,
            is_registry_confirmed: false,
            registry_gaps: Vec::new(),
            is_fork_absence_confirmed: false,
            context_depth: 1,
            omitted_targets: Default::default(),
            attested_holes: Default::default(),
            unknown_types: Vec::new(),
            path: Vec::new(),
            unreadable_payload_robots: Vec::new(),
            gathered_selection: None,
            deferred_payloads: Default::default(),
        }
    }
}

impl RobotRecord {
    /// Describes only where `robot` has been.
    pub fn from_placements(state: &ControlState, robot: &Robot) -> Self {
        let ends = robot.site_history.iter().skip(1).map(|next| Some(next.since)).chain([robot.retired_at]);
        let placements = robot.site_history.iter().zip(ends).map(|(site_interval, to)| Placement {
            site: state.sites.get(site_interval.site).map(|site| site.name.clone()).unwrap_or_default(),
            from: site_interval.since,
            to,
        });
        Self { placements: placements.collect(), ..Self::default() }
    }

    /// Describes `robot`, with the defects that its findings have ever reported, as logged rosters do.
    pub fn from_registry(state: &ControlState, robot: &Robot) -> Self {
        Self {
            name: robot.name.clone(),
            placements: Self::from_placements(state, robot).placements,
            keys: robot.keys.iter().map(|key| key.public_key).collect(),
            chains: robot
                .chains
                .iter()
                .map(|chain| ChainRecord { id: chain.id, registered_at: chain.registered_at })
                .collect(),
            // An enrolment adds the key and the chain in one command.
            enrolled_chains: (robot.chains.iter().skip(1))
                .filter(|chain| robot.keys.iter().any(|key| key.added_at == chain.registered_at))
                .map(|chain| chain.id)
                .collect(),
            expired_payloads: Vec::new(),
            expired_spans: Vec::new(),
            hole_causes: Vec::new(),
            unlinked_sequences: Vec::new(),
            returned_ranges: Vec::new(),
            preceding_ranges: Vec::new(),
            lost_spans: Vec::new(),
            fixed_locations: state.get_fixed_locations(robot.id).to_vec(),
            service_changes: state.get_service_changes(robot.id).to_vec(),
            defects: state
                .findings
                .iter_robot_revisions(robot.id, &DefectRecord::FINDING_KINDS)
                .filter_map(DefectRecord::from_finding)
                .collect(),
        }
    }
}

impl RobotEvidence {
    /// Creates the evidence of `robot` with its recorded findings, and without any data yet.
    pub fn from_registry(state: &ControlState, robot: &Robot) -> Self {
        let get_name = |id: Option<RobotId>| Some(state.robots.get(id?)?.name.as_str());
        let findings = state.findings.iter_robot(robot.id).map(|record| &record.finding).map(|finding| {
            FindingRecord::new(finding, get_name(finding.robot).unwrap_or(&robot.name), get_name(finding.other_robot))
        });
        let omissions = state.findings.list_kinds_at_limit(Some(robot.id)).map(|(kind, count)| FindingRecord {
            id: None,
            kind,
            robot: robot.name.clone(),
            chain: None,
            sequence: None,
            last_sequence: None,
            other_robot: None,
            blames_robot: false,
            detail: format!(
                "any further findings of this kind are omitted: the robot has reached its limit of {count}"
            ),
            reported_at: None,
        });
        Self { findings: findings.chain(omissions).collect(), ..Self::new(RobotRecord::from_registry(state, robot)) }
    }
}
