//! Removes the entries of other sites from the aligned evidence of a bundle.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_evidence::{CitedEntry, DefectRecord, EvidenceError, FirstLeafEnds, Interval, omit_other_sites};
use cbb_merkle::LogProofs;
use cbb_platform::WorkClass;

use crate::QueryError;
use crate::evaluation::loader::Loader;
use crate::export::proof_source::group_leaves;

impl Loader<'_> {
    /// Applies [`omit_other_sites`] to each moved robot, and returns the removed ranges.
    pub(crate) async fn omit_other_sites(&mut self, proofs: &LogProofs) -> Result<Vec<DefectRecord>, QueryError> {
        let (session, sites) = (self.session, self.session.sites.clone());
        let moved = self.robots.iter().filter(|(_, robot)| !sites.covers(robot.get_record(), Interval::UNBOUNDED));
        let ids = BTreeSet::from_iter(moved.filter(|(_, robot)| robot.get_entry_count() > 0).map(|(id, _)| *id));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let scope = sites.clone();
        let cited = self.inspect_robots(move |_, robots| scope.list_cited_entries(robots)).await;
        let (mut robots, header) =
            (Vec::from_iter(self.robots.extract_if(.., |id, _| ids.contains(id))), Arc::clone(&self.header));
        // A run must end where its first leaf does, also if the range was logged again.
        let (mut leaves, first_leaf_ends) = (group_leaves(session, proofs), FirstLeafEnds::new(proofs));
        leaves.retain(|id, _| ids.contains(id));
        leaves.values_mut().for_each(|leaves| *leaves = first_leaf_ends.extend_leaves(leaves));
        let omit = move || {
            let mut removed = Vec::new();
            for (id, robot) in &mut robots {
                removed.extend(omit_other_sites(
                    robot,
                    &header,
                    &sites,
                    &leaves.remove(id).unwrap_or_default(),
                    &cited,
                )?);
            }
            Ok::<_, EvidenceError>((robots, removed))
        };
        let (robots, removed) = session.platform.run_blocking(WorkClass::Query, omit).await?;
        self.robots.extend(robots);
        Ok(removed)
    }

    /// Makes the next round of lookups confirm the citations of the `removed` entries again, as omitted targets.
    pub(crate) fn forget_targets(&mut self, removed: &[DefectRecord]) {
        let is_kept = |token: &CitedEntry| {
            !removed.iter().any(|range| {
                CitedEntry::get_chain_prefix(&range.chain) == token.chain_prefix
                    && (range.first_sequence..=range.last_sequence).contains(&token.sequence)
            })
        };
        self.handled_tokens.looked_up.retain(is_kept);
        self.handled_tokens.loaded.retain(is_kept);
    }
}
