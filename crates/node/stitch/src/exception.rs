//! Turns a citation whose digest differs from its target's into a finding.

use std::sync::atomic::Ordering;

use cbb_control_state::{ControlState, Robot};
use cbb_format::{Citation, Finding, FindingKind, NodeId, RobotId, SequenceRange, StreamKey, Token};

use crate::StitchError;
use crate::messages::{InspectTarget, Inspection};
use crate::pending::Row;
use crate::shared::{CALL_TIMEOUT, StitcherState};

const MAX_RECENT_LOST_TOKENS: usize = 1024;

impl StitcherState {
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
                self.report_lost_entry(
                    &state,
                    target.robot,
                    token,
                    create_citation_finding(FindingKind::LostTail, detail),
                )
                .await?;
                self.counters.lost_tail_count.fetch_add(1, Ordering::Relaxed);
                return Ok(());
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

    /// Reports `finding` unless one names the entry of `token` already. Every robot that heard a crashed one cites its
    /// last entries, and may go on citing them.
    async fn report_lost_entry(
        &self,
        state: &ControlState,
        cited_robot: RobotId,
        token: Token,
        finding: Finding,
    ) -> Result<(), StitchError> {
        if is_reported_as_lost(state, cited_robot, &token) {
            return Ok(());
        }
        {
            let mut tokens = self.recent_lost_tokens.lock();
            if tokens.contains(&token) {
                return Ok(());
            }
            tokens.truncate(MAX_RECENT_LOST_TOKENS - 1);
            tokens.push_front(token);
        }
        let result = self.report_new_finding(state, finding).await;
        result.inspect_err(|_| self.recent_lost_tokens.lock().retain(|other| *other != token))
    }

    async fn read_citation(&self, source: &StreamKey, row: Row) -> Result<Citation, StitchError> {
        let sequence = row.source_sequence;
        let segments = self.decode_segments(source, SequenceRange::new(sequence, sequence)).await?;
        let entries =
            segments.iter().map(|(segment, decoded)| decoded.get_entry((sequence - segment.sequences.first) as usize));
        let is_row = |citation: &&Citation| citation.token.compute_digest(self.digest_secret) == row.token_digest;
        // An entry can hold one token twice; the signed copy proves more.
        let citation = entries
            .flat_map(|entry| entry.citations)
            .filter(is_row)
            .max_by_key(|citation| citation.signature.is_some());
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

/// Returns whether a `lost_tail` finding names the entry of `cited_robot` that `token` cites.
fn is_reported_as_lost(state: &ControlState, cited_robot: RobotId, token: &Token) -> bool {
    let mut findings = state.findings.iter_robot_kind(cited_robot, FindingKind::LostTail);
    findings.any(|finding| Citation::from_bytes(&finding.evidence).is_ok_and(|citation| citation.token == *token))
}

fn is_signed_by(citation: &Citation, robot: &Robot) -> bool {
    citation.signature.is_some_and(|signature| {
        // A revoked key may be in other hands, so its signature accuses nobody.
        let key = robot.get_key(signature.key_id).filter(|key| key.revocation.is_none());
        key.is_some_and(|key| key.public_key.verify(&citation.token.get_signed_message(), &signature.signature))
    })
}
