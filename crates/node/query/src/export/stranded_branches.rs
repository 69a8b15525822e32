//! Reports a fork of which only the transparency log or a witness has the first branch, and has its other branch logged.
//!
//! No replica can detect that fork, because the branch's entries were lost with their disks. Without a finding, a
//! verifier takes the other branch for a rewritten history, and rejects the bundle for all of its robots.

use std::collections::BTreeMap;

use cbb_control_state::Command;
use cbb_evidence::{Answer, RangeStatus};
use cbb_format::{ChainId, Finding, FindingKind, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_merkle::{LogPolicy, LogProofs};
use cbb_transparency::Transparency;

use crate::rpc::cluster::Cluster;

/// Commits a `fork` finding for each chain of `answer` that contradicts a leaf of `proofs`, unless a finding explains that.
pub(super) async fn report_stranded_branches(
    cluster: &Cluster,
    log: &Transparency,
    answer: &Answer,
    proofs: &LogProofs,
) {
    let mut chains = BTreeMap::<ChainId, Vec<SequenceRange>>::new();
    for leaf in answer.iter_contradicted_leaves(proofs) {
        chains
            .entry(ChainId(leaf.chain))
            .or_default()
            .push(SequenceRange::new(leaf.first_sequence, leaf.last_sequence));
    }
    for (chain, ranges) in chains {
        let Some(robot) = cluster.control.get_state().robots.get_by_chain(&chain).map(|robot| robot.id) else {
            continue;
        };
        let known = cluster.control.list_findings(Some(robot)).await;
        let findings = known.recorded.iter().map(|record| &record.finding).chain(&known.pending);
        let forks = findings.filter(|finding| (finding.kind, finding.chain) == (FindingKind::Fork, Some(chain)));
        let fork_sequence = forks.filter_map(|finding| Some(finding.sequences?.first)).min().unwrap_or(u64::MAX);
        // The branches diverge at the end of such a leaf at the latest.
        let unexplained = SequenceSet::from_iter(ranges.into_iter().filter(|range| range.last < fork_sequence));
        let Some(&SequenceRange { first, last }) = unexplained.get_ranges().first() else { continue };
        let detail = format!(
            "the transparency log or a witness has another version of sequences {first} to {last}, which no replica holds: \
             the robot may have restarted from an earlier state of its storage, while the recorder lost that version"
        );
        let finding = Finding {
            robot: Some(robot),
            chain: Some(chain),
            sequences: Some(SequenceRange::new(first, first)),
            discriminator: Finding::REVISABLE,
            ..Finding::new(
                FindingKind::Fork,
                cluster.mesh.get_node_id(),
                cluster.platform.clock.get_wall_time(),
                detail,
            )
        };
        if let Err(error) = cluster.control.propose(Command::ReportFinding(Box::new(finding))).await {
            tracing::warn!(%error, %chain, "cannot report a fork whose first branch is lost");
        }
        // The trees can list these sequences as logged, with the leaves of the lost branch.
        log.request_leaves([(StreamKey { robot, chain, class: StreamClass::Sealed }, unexplained)].into()).await;
    }
}

/// Returns the ranges of `answer` that no leaf of `proofs` proves, with or without a cosignature.
pub(super) fn list_unlogged_ranges(
    answer: &Answer,
    proofs: &LogProofs,
    policy: LogPolicy,
    exported_at: i64,
) -> Vec<RangeStatus> {
    let status =
        answer.check_log(proofs, &LogPolicy { witnesses: Vec::new(), witness_threshold: 0, ..policy }, exported_at);
    status.into_iter().flat_map(|status| status.ranges).filter(|range| !range.is_logged).collect()
}

/// Requests new leaves over `ranges`. A tree counts the branches that it has logged at each sequence, so a branch that
/// takes the sequences of a lost or deleted one counts as logged.
pub(super) async fn request_missing_leaves(cluster: &Cluster, log: &Transparency, ranges: &[RangeStatus]) {
    let (state, mut streams) = (cluster.control.get_state(), BTreeMap::<_, SequenceSet>::new());
    for &RangeStatus { chain, first_sequence, last_sequence, .. } in ranges {
        let Some(robot) = state.robots.get_by_chain(&chain) else { continue };
        for class in [StreamClass::Sealed, StreamClass::Unsealed, StreamClass::AfterRevocation] {
            let sequences = streams.entry(StreamKey { robot: robot.id, chain, class }).or_default();
            sequences.insert(SequenceRange::new(first_sequence, last_sequence));
        }
    }
    log.request_leaves(streams).await;
}
