//! Seals that replace the entries of a robot which was elsewhere or silent during a window.

use std::sync::Arc;

use cbb_causality::{Hole, PresencePlan, SealClock};
use cbb_evidence::RobotEvidence;
use cbb_format::{Seal, SequenceRange};
use cbb_storage::{SearchInterrupt, StreamIndex};
use serde::{Deserialize, Serialize};

use crate::messages::{ReadPresence, Scope};
use crate::revocation::Revocations;
use crate::service::{Service, ServiceError};

/// A robot with more stays in the window is read in full.
const MAX_STAYS: usize = 1024;

/// Whether two replicas' plans have the same meaning. Both say that no entry is needed, but a
/// replica that lags can see a silence where the other sees an absence.
pub(crate) fn is_equivalent(left: &PresencePlan, right: &PresencePlan) -> bool {
    left.is_continuous == right.is_continuous && left.sequences.len() == right.sequences.len()
}

/// Whether the replica that made `other` also lacks everything that `plan` reports as missing.
pub(crate) fn has_no_other_holes(plan: &PresencePlan, other: &PresencePlan) -> bool {
    let is_shared = |hole: &Hole| {
        other.holes.iter().any(|it| it.first_sequence <= hole.first_sequence && hole.last_sequence <= it.last_sequence)
    };
    other.holes.is_empty() || (!plan.holes.is_empty() && plan.holes.iter().all(is_shared))
}

/// The seals of a [`PresencePlan`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PresenceProof {
    seals: Vec<Seal>,
    reference: Option<Seal>,
    is_continuous: bool,
    pub(crate) holes: Vec<Hole>,
}

impl PresenceProof {
    pub(crate) fn iter_seals(&self) -> impl Iterator<Item = &Seal> {
        self.seals.iter().chain(&self.reference)
    }

    pub(crate) fn add_to(self, evidence: &mut RobotEvidence) {
        evidence.presence_seals = self.seals;
        evidence.reference_seal = self.reference;
        evidence.is_continuous = self.is_continuous;
    }
}

/// The search for the seals of one robot.
#[derive(Clone)]
struct SealSearch {
    request_index: usize,
    enrolled_at: i64,
    revocations: Revocations,
    plan: PresencePlan,
    /// The reference seal, the seals of `plan.sequences` and the ends of earlier stays, the latest first.
    seals: Vec<Seal>,
}

enum SearchStep {
    Finished(Option<Box<PresenceProof>>),
    /// The next seal is at this sequence, and only in an archived block.
    Suspended(SealSearch, u64),
}

impl SealSearch {
    fn advance(mut self, index: &StreamIndex<'_>, scope: &Scope) -> Result<SearchStep, SearchInterrupt> {
        while let Some(sequence) = self.get_next_sequence(scope) {
            if self.seals.len() > MAX_STAYS {
                return Ok(SearchStep::Finished(None));
            }
            match index.find_seal(sequence)? {
                Some(seal) => self.seals.push(seal),
                None => return Ok(SearchStep::Suspended(self, sequence)),
            }
        }
        for seal in &self.seals {
            let sequences = SequenceRange::new(seal.body.sequence, seal.body.sequence);
            if let Some(deadline) = self.revocations.get_deadline(seal.key_id)
                && index.find_first_block(sequences, |summary| summary.received_at > deadline)?.is_some()
            {
                return Ok(SearchStep::Finished(None));
            }
        }
        let (mut seals, is_continuous) = (std::mem::take(&mut self.seals), self.plan.is_continuous);
        seals.reverse();
        let reference = self.plan.reference.and_then(|_| seals.pop());
        let clock = self.create_clock(scope, reference.as_ref());
        let is_proven = if is_continuous {
            clock.proves_absence(&seals, scope.window, &scope.get_area())
        } else {
            clock.split_silence(&seals, scope.window).is_some()
        };
        Ok(SearchStep::Finished(
            is_proven.then(|| Box::new(PresenceProof { seals, reference, is_continuous, holes: self.plan.holes })),
        ))
    }

    fn get_next_sequence(&self, scope: &Scope) -> Option<u64> {
        let mut planned = self.plan.reference.iter().chain(self.plan.sequences.iter().rev());
        planned.nth(self.seals.len()).copied().or_else(|| {
            let earliest = self.seals.last().filter(|_| self.plan.is_continuous)?;
            let clock = self.create_clock(scope, self.plan.reference.and(self.seals.first()));
            clock.get_previous_stay_end(&earliest.body, scope.window)
        })
    }

    fn create_clock<'a>(&self, scope: &Scope, reference: Option<&'a Seal>) -> SealClock<'a> {
        SealClock { policy: scope.get_clock_policy(self.enrolled_at), reference: reference.map(|seal| &seal.body) }
    }
}

impl Service {
    pub(crate) async fn read_presence(
        &self,
        request: ReadPresence,
    ) -> Result<Vec<Option<Box<PresenceProof>>>, ServiceError> {
        let scope = Arc::new(request.scope);
        let mut proofs: Vec<_> = request.streams.iter().map(|_| None).collect();
        let mut searches: Vec<_> = (request.streams.into_iter().enumerate())
            .map(|(request_index, (stream, enrolled_at, revocations, plan))| {
                (stream, SealSearch { request_index, enrolled_at, revocations, plan, seals: Vec::new() })
            })
            .collect();
        while !searches.is_empty() {
            let keys: Vec<_> = searches.iter().map(|(stream, search)| (*stream, search.request_index)).collect();
            let scope = scope.clone();
            let advance = move |index: &StreamIndex<'_>, search: &SealSearch| search.clone().advance(index, &scope);
            let steps = self.store.search_streams(std::mem::take(&mut searches), advance).await?;
            let mut positions = Vec::new();
            for ((stream, request_index), step) in keys.into_iter().zip(steps) {
                match step {
                    SearchStep::Finished(proof) => proofs[request_index] = proof,
                    SearchStep::Suspended(search, sequence) => {
                        positions.push((stream, sequence));
                        searches.push((stream, search));
                    }
                }
            }
            let mut seals = self.store.read_seals(positions).await?.into_iter();
            searches.retain_mut(|(_, search)| seals.next().flatten().map(|seal| search.seals.push(seal)).is_some());
        }
        Ok(proofs)
    }
}
