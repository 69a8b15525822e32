//! Erasures: selections whose payloads expire whatever their age, also if they are uploaded later.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::RobotId;
use cbb_format::system::is_system_type;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::holds::MAX_HOLD_BYTES;
use crate::names::validate_length;
use crate::{CommandError, HoldSelection};

/// The most erasures of a cluster.
const MAX_ERASURE_COUNT: usize = 10_000;

/// A selection whose payloads must not be kept. The expiry set has the entries that it has selected so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    /// Random.
    pub id: u64,
    /// The erased events are the results of this query.
    pub selection: HoldSelection,
    /// Why they are erased.
    pub reason: String,
    /// The user who created it.
    pub created_by: String,
    /// When it was created.
    pub created_at: i64,
}

/// What must change before an erasure can select further events.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureEvaluation {
    /// A chain that was registered from this time on has not been evaluated.
    pub started_at: i64,
    /// The result of [`crate::ControlState::compute_erasure_checksum`].
    pub robots_checksum: u32,
    /// The robots that can still upload events of the window.
    pub pending_robots: BTreeSet<RobotId>,
    /// The holds that keep selected events.
    pub holds: BTreeSet<String>,
}

/// The leader's task to remove the payloads of one erasure from all files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRequest {
    /// [`Erasure::id`].
    pub erasure_id: u64,
    /// How many purges of it have been requested so far.
    request_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ErasureState {
    erasure: Arc<Erasure>,
    evaluation: Option<Arc<ErasureEvaluation>>,
    request_count: u64,
    /// The `request_count` at the start of the last purge that has succeeded.
    purged_count: u64,
}

/// The erasures by id, each with its latest evaluation in this history of the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Erasures(#[serde(deserialize_with = "crate::index::deserialize_map")] pub(crate) OrdMap<u64, ErasureState>);

impl Erasures {
    /// Iterates over the erasures and their evaluations.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Arc<Erasure>, Option<&Arc<ErasureEvaluation>>)> {
        self.0.values().map(|state| (&state.erasure, state.evaluation.as_ref()))
    }

    /// Returns the latest evaluation of the erasure `id`.
    pub fn get_evaluation(&self, id: u64) -> Option<&Arc<ErasureEvaluation>> {
        self.0.get(&id)?.evaluation.as_ref()
    }

    /// Returns the erasure of `selection`.
    pub fn find_by_selection(&self, selection: &HoldSelection) -> Option<&Arc<Erasure>> {
        self.iter().map(|(erasure, _)| erasure).find(|erasure| erasure.selection == *selection)
    }

    /// Returns the requests that no purge has completed.
    pub fn list_purge_requests(&self) -> Vec<PurgeRequest> {
        let states = self.0.values().filter(|state| state.request_count > state.purged_count);
        states.map(|state| PurgeRequest { erasure_id: state.erasure.id, request_count: state.request_count }).collect()
    }

    pub(crate) fn insert(&mut self, erasure: Erasure) -> Result<(), CommandError> {
        if erasure.reason.trim().is_empty() {
            return Err(CommandError::invalid("reason", "it is empty"));
        }
        if let Some(name) = erasure.selection.types.iter().find(|name| is_system_type(name)) {
            return Err(CommandError::invalid(
                "event type",
                format!("{name:?} belongs to the recorder, and proofs need it"),
            ));
        }
        validate_length("erasure", erasure.selection.count_text_bytes() + erasure.reason.len(), MAX_HOLD_BYTES)?;
        match self.0.get(&erasure.id) {
            Some(known) if known.erasure.selection == erasure.selection => {}
            Some(_) => return Err(CommandError::already_exists("erasure", erasure.id)),
            None if self.0.len() >= MAX_ERASURE_COUNT => {
                return Err(CommandError::invalid("erasure", format!("the limit is {MAX_ERASURE_COUNT} erasures")));
            }
            None => {
                let state =
                    ErasureState { erasure: erasure.into(), evaluation: None, request_count: 0, purged_count: 0 };
                self.0.insert(state.erasure.id, state);
            }
        }
        Ok(())
    }

    pub(crate) fn set_evaluation(&mut self, id: u64, evaluation: ErasureEvaluation) -> Result<(), CommandError> {
        self.get_state_mut(id)?.evaluation = Some(evaluation.into());
        Ok(())
    }

    pub(crate) fn request_purge(&mut self, id: u64) -> Result<(), CommandError> {
        self.get_state_mut(id)?.request_count += 1;
        Ok(())
    }

    pub(crate) fn complete_purge(&mut self, requests: &[PurgeRequest]) {
        for request in requests {
            if let Some(state) = self.0.get_mut(&request.erasure_id) {
                state.purged_count = state.purged_count.max(request.request_count);
            }
        }
    }

    fn get_state_mut(&mut self, id: u64) -> Result<&mut ErasureState, CommandError> {
        self.0.get_mut(&id).ok_or_else(|| CommandError::not_found("erasure", id))
    }
}
