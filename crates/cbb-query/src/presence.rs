//! Seals that replace the entries of a robot which was elsewhere or silent during a window.

use cbb_causality::{PresencePlan, SealClock};
use cbb_evidence::RobotEvidence;
use cbb_format::{Seal, StreamKey};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::messages::{ReadPresence, Scope};
use crate::service::{Service, ServiceError};

/// A robot with more stays in the window is read in full.
const MAX_STAYS: usize = 64;
const MAX_CONCURRENT_ROBOTS: usize = 16;

/// Whether two replicas' plans have the same meaning. Both say that no entry is needed, but a
/// replica that lags can see a silence where the other sees an absence.
pub(crate) fn is_equivalent(left: &PresencePlan, right: &PresencePlan) -> bool {
    left.is_continuous == right.is_continuous && left.sequences.len() == right.sequences.len()
}

/// The seals of a [`PresencePlan`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PresenceProof {
    seals: Vec<Seal>,
    reference: Option<Seal>,
    is_continuous: bool,
}

impl PresenceProof {
    pub(crate) fn add_to(self, evidence: &mut RobotEvidence) {
        evidence.presence_seals = self.seals;
        evidence.reference_seal = self.reference;
        evidence.is_continuous = self.is_continuous;
    }
}

impl Service {
    pub(crate) async fn read_presence(
        &self,
        request: ReadPresence,
    ) -> Result<Vec<Option<PresenceProof>>, ServiceError> {
        let ReadPresence { scope, streams } = request;
        let scope = &scope;
        let proofs = futures::stream::iter(streams)
            .map(|(stream, enrolled_at, presence)| self.prove_presence(scope, stream, enrolled_at, presence));
        proofs.buffered(MAX_CONCURRENT_ROBOTS).try_collect().await
    }

    async fn prove_presence(
        &self,
        scope: &Scope,
        stream: StreamKey,
        enrolled_at: i64,
        presence: PresencePlan,
    ) -> Result<Option<PresenceProof>, ServiceError> {
        let mut seals = Vec::new();
        for sequence in presence.sequences.into_iter().chain(presence.reference) {
            let Some(seal) = self.read_seal(&stream, sequence).await? else {
                return Ok(None);
            };
            seals.push(seal);
        }
        let reference = presence.reference.and_then(|_| seals.pop());
        let clock = SealClock {
            policy: scope.get_clock_policy(enrolled_at),
            reference: reference.as_ref().map(|seal| &seal.body),
        };
        let is_continuous = presence.is_continuous;
        while is_continuous
            && let Some(sequence) =
                seals.first().and_then(|first| clock.get_previous_stay_end(&first.body, scope.window))
        {
            match self.read_seal(&stream, sequence).await? {
                Some(seal) if seals.len() < MAX_STAYS => seals.insert(0, seal),
                _ => return Ok(None),
            }
        }
        let is_proven = if is_continuous {
            clock.proves_absence(&seals, scope.window, &scope.get_area())
        } else {
            clock.split_silence(&seals, scope.window).is_some()
        };
        Ok(is_proven.then_some(PresenceProof { seals, reference, is_continuous }))
    }

    async fn read_seal(&self, stream: &StreamKey, sequence: u64) -> Result<Option<Seal>, ServiceError> {
        Ok(self.store.read_seals(vec![(*stream, sequence)]).await?.pop().flatten())
    }
}
