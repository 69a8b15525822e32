//! Turns a citation whose digest differs from its target's into a finding.

use std::sync::atomic::Ordering;

use cbb_control_state::{ControlState, Robot};
use cbb_format::{Citation, Finding, FindingKind, NodeId, SequenceRange, StreamKey};

use crate::StitchError;
use crate::messages::{InspectTarget, Inspection};
use crate::pending::Row;
use crate::stitcher::{CALL_TIMEOUT, Shared};

impl Shared {
    /// Decodes both ends of the citation `row` of `source`, and durably reports what is wrong.
    /// `node` is the primary of `target`.
    pub(crate) async fn report_exception(
        &self,
        row: Row,
        source: StreamKey,
        target: StreamKey,
        node: NodeId,
    ) -> Result<(), StitchError> {
        let citation = self.read_citation(&source, row).await?;
        let state = self.control.get_state();
        let robots = state.robots.get(source.robot).zip(state.robots.get(target.robot));
        let Some((citing_robot, cited_robot)) = robots.filter(|_| citation.token.chain == target.chain) else {
            // Only the first 8 bytes of the cited id are those of a registered chain.
            return Ok(());
        };
        let token = citation.token;
        let inspection = self.mesh.call(node, &InspectTarget { stream: target, token }, CALL_TIMEOUT).await?;
        let (citing, cited) = (
            format!("{}:{}", citing_robot.name, row.source_sequence),
            format!("{}:{}", cited_robot.name, token.sequence),
        );
        let create_citation_finding = |kind, detail| Finding {
            sequences: Some(SequenceRange::new(row.source_sequence, row.source_sequence)),
            other_robot: Some(target.robot),
            discriminator: row.token_digest.into(),
            evidence: citation.to_bytes().into(),
            ..self.create_finding(kind, source, detail)
        };
        let (finding, counter) = match inspection.map_err(StitchError::Unavailable)? {
            Inspection::Resolved => {
                self.counters.resolved_count.fetch_add(1, Ordering::Relaxed);
                return Ok(());
            }
            Inspection::LostTail { boot_sequence } => {
                let detail = format!(
                    "{citing} cites {cited}, which was not yet durable when that robot restarted at sequence {boot_sequence}"
                );
                (create_citation_finding(FindingKind::LostTail, detail), &self.counters.lost_tail_count)
            }
            Inspection::Contradicted { seal: Some(seal) } if is_signed_by(&citation, cited_robot) => {
                let detail =
                    format!("{citing} holds a token that {cited} signed, and that robot's sealed chain contradicts it");
                let mut evidence = citation.to_bytes();
                seal.write(&mut evidence);
                let finding = Finding {
                    sequences: Some(SequenceRange::new(token.sequence, token.sequence)),
                    other_robot: Some(source.robot),
                    blames_robot: true,
                    discriminator: Finding::REVISABLE,
                    submitted_by: format!("robot {}", citing_robot.name),
                    evidence: evidence.into(),
                    ..self.create_finding(FindingKind::Fork, target, detail)
                };
                (finding, &self.counters.mismatch_count)
            }
            Inspection::Contradicted { .. } => {
                let detail = format!(
                    "{citing} cites {cited} with a token that does not match that robot's chain; either robot can be the cause"
                );
                (create_citation_finding(FindingKind::Mismatch, detail), &self.counters.mismatch_count)
            }
        };
        self.report_new_finding(&state, finding).await?;
        counter.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    async fn read_citation(&self, source: &StreamKey, row: Row) -> Result<Citation, StitchError> {
        let sequence = row.source_sequence;
        let segments = self.decode_segments(source, SequenceRange::new(sequence, sequence)).await?;
        let entries =
            segments.iter().map(|(segment, decoded)| decoded.get_entry((sequence - segment.sequences.first) as usize));
        let is_row = |citation: &&Citation| citation.token.compute_digest(self.digest_secret) == row.token_digest;
        // An entry can hold one token twice; the signed copy proves more.
        let citation = entries.flat_map(|entry| entry.citations).filter(is_row).max_by_key(|it| it.signature.is_some());
        citation
            .copied()
            .ok_or_else(|| StitchError::Unavailable(format!("the citing entry {sequence} is not held here")))
    }

    pub(crate) fn create_finding(&self, kind: FindingKind, stream: StreamKey, detail: String) -> Finding {
        Finding {
            robot: Some(stream.robot),
            chain: Some(stream.chain),
            ..Finding::new(kind, self.mesh.get_node_id(), self.platform.clock.get_wall_time(), detail)
        }
    }

    pub(crate) async fn report_new_finding(&self, state: &ControlState, finding: Finding) -> Result<(), StitchError> {
        if !state.findings.contains(&finding) {
            self.control.report_finding(finding).await?;
        }
        Ok(())
    }
}

fn is_signed_by(citation: &Citation, robot: &Robot) -> bool {
    citation.signature.is_some_and(|signature| {
        // A revoked key may be in other hands, so its signature accuses nobody.
        let key = robot.get_key(signature.key_id).filter(|key| key.revocation.is_none());
        key.is_some_and(|key| key.public_key.verify(&citation.token.get_signed_message(), &signature.signature))
    })
}
