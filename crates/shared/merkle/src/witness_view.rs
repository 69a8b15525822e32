//! Joins the statements of the witnesses that read the leaves with the proofs of a bundle.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    Attestation, FirstRange, Hash, LeafProof, LogPolicy, LogProofs, LoggedRange, Note, PolicyError, ProofError,
    RangeLeaf, RosterConflict, Statement, VerifierKey, WitnessTime,
};

/// A leaf that a witness confirms as the first for `ranges`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ConfirmedLeaf {
    /// The leaf.
    pub leaf: RangeLeaf,
    /// The sequences.
    pub ranges: Vec<FirstRange>,
    /// The witness cannot rule out another version from before this time. `i64::MAX` for a leaf from before the witness.
    pub unchecked_before_ns: i64,
}

/// A roster that a witness has compared with the earlier ones.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ConfirmedRoster {
    /// Where the roster contradicts an earlier one.
    pub conflicts: Vec<RosterConflict>,
    /// As [`ConfirmedLeaf::unchecked_before_ns`].
    pub unchecked_before_ns: i64,
}

/// What one trusted witness states about the leaves and rosters of a bundle.
#[derive(Debug, Clone, Default)]
pub struct WitnessView {
    /// The witness's name.
    pub witness: String,
    /// The leaves, by chain.
    pub leaves: BTreeMap<Hash, Vec<ConfirmedLeaf>>,
    /// The rosters, by the leaf hash of their log entry.
    pub rosters: BTreeMap<Hash, ConfirmedRoster>,
    /// For the digest of each seal that ends a leaf: when the witness first cosigned or read it, in POSIX seconds.
    pub seal_times_s: BTreeMap<Hash, i64>,
    /// When the witness read each leaf that it supplies, in POSIX seconds.
    supplied_leaves: BTreeMap<RangeLeaf, i64>,
}

impl WitnessView {
    fn add_leaf(&mut self, leaf: RangeLeaf, ranges: Vec<FirstRange>, unchecked_before_ns: i64) {
        self.leaves.entry(leaf.chain).or_default().push(ConfirmedLeaf { leaf, ranges, unchecked_before_ns });
    }

    fn add_seal_time(&mut self, leaf: &RangeLeaf, time_s: i64) {
        let earliest_s = self.seal_times_s.entry(leaf.seal_digest).or_insert(time_s);
        *earliest_s = time_s.min(*earliest_s);
    }

    /// Returns the leaves that `views` supply. Each witness's statement counts as its cosignature of that leaf.
    pub fn list_supplied_ranges(views: &[Self], policy: &LogPolicy) -> Vec<LoggedRange> {
        let mut signers = BTreeMap::<_, Vec<WitnessTime>>::new();
        for view in views {
            for (leaf, &time_s) in &view.supplied_leaves {
                signers.entry(*leaf).or_default().push(WitnessTime { witness: view.witness.clone(), time_s });
            }
        }
        let build_range = |(leaf, mut cosignatures): (RangeLeaf, Vec<WitnessTime>)| {
            cosignatures.sort_by_key(|cosignature| cosignature.time_s);
            let witnessed_before_ns = policy.find_witness_time(&cosignatures);
            let attestation = Arc::new(Attestation { cosignatures, witnessed_before_ns, ..Attestation::default() });
            LoggedRange { leaf, logged_at_ns: leaf.last_received_ns, attestation }
        };
        signers.into_iter().map(build_range).collect()
    }
}

impl LogProofs {
    /// Verifies the statements about the logs of `scope`, and returns the view of each witness of `policy` that reads
    /// the leaves. The inclusion proofs are checked by [`Self::verify`].
    pub fn verify_statements(&self, policy: &LogPolicy, scope: &str) -> Result<Vec<WitnessView>, ProofError> {
        policy.witnesses.iter().filter(|key| key.reads_leaves()).map(|key| self.build_view(key, scope)).collect()
    }

    fn build_view(&self, key: &VerifierKey, scope: &str) -> Result<WitnessView, ProofError> {
        let mut view = WitnessView { witness: key.name().to_owned(), ..WitnessView::default() };
        let (mut trees, mut baseline_sizes, key_id) = (BTreeMap::new(), Vec::new(), key.compute_key_id());
        for signed in self.statements.iter().filter(|signed| signed.key_id == key_id) {
            if !signed.is_signed_by(key, scope) {
                return Err(ProofError::InvalidStatement(view.witness));
            }
            match &signed.statement {
                Statement::Baseline { sizes } => baseline_sizes.extend_from_slice(sizes),
                Statement::Tree { entry, unchecked_before_ns, leaves } => {
                    trees.entry(*entry).or_insert((*unchecked_before_ns, leaves));
                }
                Statement::Leaf(first) => {
                    view.add_leaf(first.leaf, first.ranges.clone(), first.unchecked_before_ns);
                    view.add_seal_time(&first.leaf, first.time_s);
                    view.supplied_leaves.insert(first.leaf, first.time_s);
                }
                Statement::Roster { entry, unchecked_before_ns, conflicts } => {
                    let (conflicts, unchecked_before_ns) = (conflicts.clone(), *unchecked_before_ns);
                    view.rosters.entry(*entry).or_insert(ConfirmedRoster { conflicts, unchecked_before_ns });
                }
                Statement::Unread { .. } => {}
            }
        }
        for checkpoint in &self.checkpoints {
            let note = checkpoint.note.parse::<Note>().map_err(PolicyError::Note)?;
            let cosigned_time_s = note.verify_key(key).map_err(PolicyError::Note)?;
            // An index identifies an entry only in a log that this witness has cosigned.
            let baseline = baseline_sizes.iter().find(|(origin, _)| note.text.lines().next() == Some(origin));
            let baseline_size = baseline.filter(|_| cosigned_time_s.is_some()).map_or(0, |(_, size)| *size);
            for shard in &checkpoint.shards {
                let (tree, is_unchecked) = (trees.get(&shard.compute_leaf_hash()), shard.log_index < baseline_size);
                for &LeafProof { leaf, leaf_index, .. } in &shard.leaves {
                    cosigned_time_s.into_iter().for_each(|time_s| view.add_seal_time(&leaf, time_s));
                    let verdict = match tree {
                        Some((time_ns, leaves)) => {
                            leaves.get(leaf_index as usize).and_then(|leaf| Some(((*leaf)?, *time_ns)))
                        }
                        None => is_unchecked.then_some((0, i64::MAX)),
                    };
                    if let Some((min_time_s, unchecked_before_ns)) = verdict {
                        let range = FirstRange { first: leaf.first_sequence, last: leaf.last_sequence, min_time_s };
                        view.add_leaf(leaf, vec![range], unchecked_before_ns);
                    }
                }
            }
            for roster in checkpoint.rosters.iter().filter(|roster| roster.log_index < baseline_size) {
                let unchecked = ConfirmedRoster { conflicts: Vec::new(), unchecked_before_ns: i64::MAX };
                view.rosters.entry(roster.compute_leaf_hash()).or_insert(unchecked);
            }
        }
        Ok(view)
    }
}
