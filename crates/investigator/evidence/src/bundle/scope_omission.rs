//! Removes what a moved robot's runs would show of its other sites, once the runs end where the log's leaves do.

use std::collections::BTreeSet;

use cbb_format::system::{ANCHOR, CLOCK, is_redactable_type};
use cbb_format::{BoundingBox, ChainId, FindingKind};
use cbb_merkle::RangeLeaf;

use super::omission::OmissionFlags;
use crate::chain::Branch;
use crate::{
    DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader, FindingRecord, Incomplete, Interval, Reason, SiteScope,
};

/// The zones and the bounding boxes that a robot's readable entries and their seals have.
#[derive(Default)]
struct DisclosedLocations<'a> {
    zones: BTreeSet<&'a str>,
    bounds: Vec<BoundingBox>,
}

impl SiteScope {
    /// Returns the chain and the sequence of each entry that an entry of `robots` in the scope cites.
    pub fn list_cited_entries(&self, robots: &[DecodedRobot]) -> BTreeSet<(ChainId, u64)> {
        let mut cited = BTreeSet::new();
        for robot in robots {
            for (branch, index) in robot.branches.iter().zip(&robot.indexes) {
                let citations = index.citations.iter().filter(|it| robot.is_readable(self, branch, it.index as usize));
                cited.extend(citations.map(|citation| (citation.token.chain, citation.token.sequence)));
            }
        }
        cited
    }
}

impl DecodedRobot {
    /// Removes each entry of another site than those of `scope`, and the entries that no run can then prove. It keeps
    /// `cited` entries, and the recorder's own entries that name no other location than the readable entries do.
    /// A span that the robot's record then lacks has the reason [`Reason::OtherSite`]. Returns the removed ranges.
    pub fn omit_other_sites(
        &mut self,
        header: &EvidenceHeader,
        scope: &SiteScope,
        leaves: &[RangeLeaf],
        cited: &BTreeSet<(ChainId, u64)>,
    ) -> Result<Vec<DefectRecord>, EvidenceError> {
        // A robot that gives only context is exported as excerpts.
        if self.gives_only_context(header) {
            return Ok(Vec::new());
        }
        self.omit_earlier_zones(header, scope, leaves, cited)?;
        if !scope.excludes_any_entry(self) {
            return Ok(Vec::new());
        }
        let disclosed = self.list_disclosed_locations(scope);
        let is_private = |branch: &Branch, index: usize| {
            !self.is_readable(scope, branch, index)
                && !cited.contains(&(branch.chain, branch.entries[index].sequence))
                && !self.is_neutral(branch, index, &disclosed)
        };
        let mut flags = self.flag_omissions(leaves, is_private);
        if flags.iter().flatten().all(|is_omitted| !is_omitted) {
            return Ok(Vec::new());
        }
        let mut reduced = self.omit_entries(header, leaves, &flags, Vec::new())?;
        // A removed entry can have declared a loss in the window, which only a hole can then state.
        if let Some(start) =
            self.list_missing_spans().iter().filter(|it| !reduced.names_span(it)).map(|it| it.from).min()
        {
            let is_later = |branch: &Branch, index: usize| branch.timeline.times[index].interval.latest >= start;
            flags = self.flag_omissions(leaves, |branch, index| is_private(branch, index) || is_later(branch, index));
            reduced = self.omit_entries(header, leaves, &flags, Vec::new())?;
        }
        let defects = self.list_omission_defects(&flags, Reason::OtherSite);
        let describe_spans =
            |robot: &Self| Vec::from_iter(robot.list_missing_spans().iter().map(|it| (it.reason, it.from, it.to)));
        if describe_spans(&reduced) != describe_spans(self) {
            reduced = self.omit_entries(header, leaves, &flags, defects.clone())?;
        }
        reduced.state_removed_losses(self, header.selection.window());
        reduced.findings.extend(self.describe_omitted_retained(scope, &flags));
        *self = reduced;
        Ok(defects)
    }

    /// Removes the recorder's entries from before the window whose zone no event and no later entry has, unless that changes
    /// the answer. After an arrival, such as in the first boot, that zone can still be the one of the other site.
    fn omit_earlier_zones(
        &mut self,
        header: &EvidenceHeader,
        scope: &SiteScope,
        leaves: &[RangeLeaf],
        cited: &BTreeSet<(ChainId, u64)>,
    ) -> Result<(), EvidenceError> {
        let window = header.selection.window();
        if scope.covers(&self.record, Interval::new(i64::MIN, window.from)) {
            return Ok(());
        }
        let is_optional = |branch: &Branch, index: usize| {
            let entry = self.get_entry(branch.locations[index]);
            let is_event = is_redactable_type(entry.event_type()) || entry.header().flags.retained;
            !(is_event && self.is_readable(scope, branch, index))
                && branch.get_event_time(index).interval.is_before(window)
                && !cited.contains(&(branch.chain, entry.header().sequence))
        };
        let mut zones = BTreeSet::from([""]);
        for branch in &self.branches {
            let indexes =
                (0..branch.entries.len()).filter(|&it| !is_optional(branch, it) && self.is_readable(scope, branch, it));
            zones.extend(indexes.map(|index| self.get_entry(branch.locations[index]).zone()));
        }
        // Earlier entries are removed too, since their times depend on the removed anchors.
        let find_end = |branch: &Branch| {
            let has_other_zone = |index: usize| !zones.contains(self.get_entry(branch.locations[index]).zone());
            let last = (0..branch.entries.len()).rfind(|&index| is_optional(branch, index) && has_other_zone(index))?;
            Some((branch.chain, branch.entries[last].sequence))
        };
        let ends = Vec::from_iter(self.branches.iter().filter_map(find_end));
        // An anchor usually changes a time, and the start of its boot does not.
        for keeps_anchors in [false, true] {
            let must_omit = |branch: &Branch, index: usize| {
                let entry = self.get_entry(branch.locations[index]);
                is_optional(branch, index)
                    && ends.iter().any(|(chain, last)| *chain == branch.chain && entry.header().sequence <= *last)
                    && !(keeps_anchors && [ANCHOR, CLOCK].contains(&entry.event_type()))
            };
            let flags = self.flag_omissions(leaves, must_omit);
            let is_allowed = |(branch, flags): (&Branch, &Vec<bool>)| {
                flags.iter().enumerate().all(|(index, is_omitted)| !is_omitted || is_optional(branch, index))
            };
            if flags.iter().flatten().any(|is_omitted| *is_omitted) && self.branches.iter().zip(&flags).all(is_allowed)
            {
                let mut reduced = self.omit_entries(header, leaves, &flags, Vec::new())?;
                if reduced.has_spans_and_times_of(self) {
                    reduced.state_removed_losses(self, window);
                    *self = reduced;
                    break;
                }
            }
        }
        Ok(())
    }

    fn list_missing_spans(&self) -> &[Incomplete] {
        self.coverage.as_ref().map_or(&[], |coverage| &coverage.missing)
    }

    /// Whether the robot is incomplete during all of `span`.
    fn names_span(&self, span: &Incomplete) -> bool {
        let mut spans = Vec::from_iter(self.list_missing_spans());
        spans.sort_by_key(|it| it.from);
        let extend =
            |end: Option<i64>, it: &&Incomplete| match it.from <= end.unwrap_or(span.from) && it.to >= span.from {
                true => end.max(Some(it.to)),
                false => end,
            };
        spans.iter().fold(None, extend) >= Some(span.to)
    }

    /// Whether the entry belongs to a site of `scope`. A retained entry also belongs to the robot's later sites.
    fn is_readable(&self, scope: &SiteScope, branch: &Branch, index: usize) -> bool {
        let interval = branch.get_event_time(index).interval;
        let is_retained = self.get_entry(branch.locations[index]).header().flags.retained;
        scope.overlaps(
            &self.record,
            Interval { latest: if is_retained { i64::MAX } else { interval.latest }, ..interval },
        )
    }

    /// Returns the bounding box of the seal at the entry.
    fn find_seal_bounds(&self, branch: &Branch, index: usize) -> Option<BoundingBox> {
        let mut seals = self.segments[branch.locations[index].segment as usize].segment.seals.iter();
        seals.find(|seal| seal.body.sequence == branch.entries[index].sequence)?.body.bounds
    }

    fn list_disclosed_locations(&self, scope: &SiteScope) -> DisclosedLocations<'_> {
        let mut disclosed = DisclosedLocations { zones: [""].into(), ..DisclosedLocations::default() };
        for branch in &self.branches {
            for index in (0..branch.entries.len()).filter(|&index| self.is_readable(scope, branch, index)) {
                disclosed.zones.insert(self.get_entry(branch.locations[index]).zone());
                disclosed.bounds.extend(self.find_seal_bounds(branch, index));
            }
        }
        disclosed.bounds.dedup();
        disclosed
    }

    /// Whether the entry is the recorder's own, such as a boot or an anchor, and adds no location to `disclosed`.
    fn is_neutral(&self, branch: &Branch, index: usize, disclosed: &DisclosedLocations<'_>) -> bool {
        let entry = self.get_entry(branch.locations[index]);
        !is_redactable_type(entry.event_type())
            && entry.header().pose.is_none()
            && disclosed.zones.contains(entry.zone())
            && self.find_seal_bounds(branch, index).is_none_or(|bounds| disclosed.bounds.contains(&bounds))
    }

    /// Returns a statement for each branch of which `flags` omit a retained entry that the scope may read.
    fn describe_omitted_retained(&self, scope: &SiteScope, flags: &OmissionFlags) -> Vec<FindingRecord> {
        let describe = |((branch, index), flags): ((&Branch, &crate::robot::BranchIndex), &Vec<bool>)| {
            let retained = index.retained.iter().map(|&index| index as usize);
            let last = retained.filter(|&index| flags[index] && self.is_readable(scope, branch, index)).max()?;
            let sequence = branch.entries[last].sequence;
            let detail = format!(
                "up to sequence={sequence}, retained entries are omitted, because their proof needs headers of another \
                 site, and an earlier listed one may have been replaced"
            );
            let statement = FindingRecord::from_discontinuity(&self.record.name, branch.chain, 0, sequence);
            Some(FindingRecord { kind: FindingKind::RetainedLimit, detail, ..statement })
        };
        self.branches.iter().zip(&self.indexes).zip(flags).filter_map(describe).collect()
    }
}
