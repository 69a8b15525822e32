//! Seals that replace the entries of a robot which was elsewhere or silent during a window.

use cbb_causality::{Narrowed, find_absence, find_silence, get_previous_stay_end, proves_absence};
use cbb_evidence::RobotEvidence;
use cbb_format::{Seal, StreamKey, Summary};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::messages::{ReadPresence, Scope};
use crate::service::{Service, ServiceError};

/// A robot with more stays in the window is read in full.
const MAX_STAYS: usize = 64;
const MAX_CONCURRENT_ROBOTS: usize = 16;

/// The seals that a replica proposes from its index alone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Presence {
    /// The last seal of an absence, or the seals around a silence.
    pub(crate) sequences: Vec<u64>,
    is_silence: bool,
}

impl Presence {
    /// Returns the seals that can replace the entries of `narrowed`, if there are any.
    pub(crate) fn find(summaries: &[Summary], narrowed: &Narrowed, scope: &Scope) -> Option<Self> {
        if let Some(sequence) = find_absence(summaries, narrowed, scope.window, &scope.get_area()) {
            return Some(Self {
                sequences: vec![sequence],
                is_silence: false,
            });
        }
        let sequences = find_silence(summaries, narrowed, scope.window)?;
        Some(Self {
            sequences,
            is_silence: true,
        })
    }

    /// Whether another replica's proposal has the same meaning. Both say that no entry is needed,
    /// but one that lags can see a silence where the other sees an absence.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.is_silence == other.is_silence && self.sequences.len() == other.sequences.len()
    }
}

/// The seals of a [`Presence`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PresenceProof {
    seals: Vec<Seal>,
    is_continuous: bool,
}

impl PresenceProof {
    pub(crate) fn add_to(self, evidence: &mut RobotEvidence) {
        evidence.presence_seals = self.seals;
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
        let proofs = futures::stream::iter(streams).map(|(stream, enrolled_at, presence)| {
            self.prove_presence(scope, stream, enrolled_at, presence)
        });
        proofs.buffered(MAX_CONCURRENT_ROBOTS).try_collect().await
    }

    async fn prove_presence(
        &self,
        scope: &Scope,
        stream: StreamKey,
        enrolled_at: i64,
        presence: Presence,
    ) -> Result<Option<PresenceProof>, ServiceError> {
        let mut seals = Vec::new();
        for sequence in presence.sequences {
            let Some(seal) = self.read_seal(&stream, sequence).await? else {
                return Ok(None);
            };
            seals.push(seal);
        }
        if presence.is_silence {
            return Ok(Some(PresenceProof {
                seals,
                is_continuous: false,
            }));
        }
        let policy = scope.get_clock_policy(enrolled_at);
        while let Some(sequence) = get_previous_stay_end(&seals[0].body, scope.window, &policy) {
            match self.read_seal(&stream, sequence).await? {
                Some(seal) if seals.len() < MAX_STAYS => seals.insert(0, seal),
                _ => return Ok(None),
            }
        }
        let is_proven = proves_absence(&seals, scope.window, &policy, &scope.get_area());
        Ok(is_proven.then_some(PresenceProof {
            seals,
            is_continuous: true,
        }))
    }

    async fn read_seal(
        &self,
        stream: &StreamKey,
        sequence: u64,
    ) -> Result<Option<Seal>, ServiceError> {
        Ok(self
            .store
            .read_seals(vec![(*stream, sequence)])
            .await?
            .pop()
            .flatten())
    }
}
