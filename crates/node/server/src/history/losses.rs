//! The `recorder_loss` findings by which the replicas agree to give up a destroyed extent.

use std::collections::BTreeMap;

use cbb_archive::{ArchiveError, StreamSequences};
use cbb_consensus::Control;
use cbb_control_state::{Command, ControlState};
use cbb_format::{ChainId, Finding, FindingKind, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};

use crate::Node;

/// Iterates over the ranges of `robot` that were reported as lost. A copy may have filled them since.
pub(super) fn iter_robot_losses(
    state: &ControlState,
    robot: RobotId,
) -> impl Iterator<Item = (ChainId, SequenceRange)> {
    let findings = state.findings.iter_robot(robot).map(|record| &record.finding);
    findings
        .filter(|finding| finding.kind == FindingKind::RecorderLoss)
        .filter_map(|finding| finding.chain.zip(finding.sequences))
}

/// As [`cbb_archive::Cluster::list_losses`].
pub(super) fn list_losses(control: &Control) -> StreamSequences {
    let (state, mut losses) = (control.get_state(), StreamSequences::new());
    for shard in state.shards.iter_node(control.get_node_id()) {
        for robot in state.robots.iter_shard(shard.id).map(|robot| robot.id) {
            for (chain, sequences) in iter_robot_losses(&state, robot) {
                for class in
                    [StreamClass::Sealed, StreamClass::AfterRevocation, StreamClass::Unsealed, StreamClass::Payloads]
                {
                    losses.entry(StreamKey { robot, chain, class }).or_default().insert(sequences);
                }
            }
        }
    }
    losses
}

/// As [`cbb_archive::Cluster::report_losses`].
pub(super) async fn report_losses(node: &Node, sequences: StreamSequences) -> Result<(), ArchiveError> {
    let (state, mut commands) = (node.control.get_state(), Vec::new());
    // A recorder's chain has no other copy, and would fork if it continued from an earlier end.
    let is_robot = |stream: &StreamKey| state.robots.get(stream.robot).is_some_and(|robot| !robot.is_recorder);
    for (stream, set) in sequences.iter().filter(|(stream, _)| is_robot(stream)) {
        let extents = node.store.list_extents(stream).await?;
        for &range in set.get_ranges() {
            let summaries = extents.iter().map(|(_, extent)| &extent.summary);
            let summaries = summaries.filter(|summary| summary.range.sequences.intersect(&range).is_some());
            // If no extent is left, another node has reported the range, and this node has dropped the extent since
            // that report.
            let Some(max_declared_age_ns) = summaries.map(cbb_format::loss::get_max_declared_age_ns).max() else {
                continue;
            };
            let contents = if stream.class == StreamClass::Payloads { "the deferred payloads of " } else { "" };
            let detail = format!("the archive's object with {contents}these entries is destroyed");
            let finding = Finding {
                robot: Some(stream.robot),
                chain: Some(stream.chain),
                sequences: Some(range),
                discriminator: max_declared_age_ns,
                ..Finding::new(FindingKind::RecorderLoss, node.id, node.get_wall_time(), detail)
            };
            commands.push(Command::ReportFinding(Box::new(finding)));
        }
    }
    for chunk in commands.chunks(256) {
        let failure = node.control.propose_all(chunk.to_vec()).await.into_iter().find_map(Result::err);
        failure.map_or(Ok(()), |error| Err(ArchiveError::Loss(error.to_string())))?;
    }
    Ok(())
}

/// Returns the reported losses of all robots.
pub(super) fn list_chain_losses(state: &ControlState) -> BTreeMap<ChainId, SequenceSet> {
    let mut losses = BTreeMap::<_, SequenceSet>::new();
    for (chain, sequences) in state.robots.iter().flat_map(|robot| iter_robot_losses(state, robot.id)) {
        losses.entry(chain).or_default().insert(sequences);
    }
    losses
}
