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
    /// The number of [`ControlState::list_erasure_robots`].
    pub robot_count: usize,
    /// The robots that can still upload events of the window.
    pub pending_robots: BTreeSet<RobotId>,
    /// The holds that keep selected events.
    pub holds: BTreeSet<String>,
}

/// The erasures by id, each with its latest evaluation in this history of the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Erasures(
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate)  OrdMap<u64, (Arc<Erasure>, Option<Arc<ErasureEvaluation>>)>,
);

impl Erasures {
    /// Iterates over the erasures and their evaluations.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(Arc<Erasure>, Option<Arc<ErasureEvaluation>>)> {
        self.0.values()
    }

    /// Returns the latest evaluation of the erasure `id`.
    pub fn get_evaluation(&self, id: u64) -> Option<&Arc<ErasureEvaluation>> {
        self.0.get(&id)?.1.as_ref()
    }

    /// Returns the erasure of `selection`.
    pub fn find_by_selection(&self, selection: &HoldSelection) -> Option<&Arc<Erasure>> {
        self.iter().map(|(erasure, _)| erasure).find(|erasure| erasure.selection == *selection)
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
            Some((known, _)) if known.selection == erasure.selection => {}
            Some(_) => return Err(CommandError::already_exists("erasure", erasure.id)),
            None if self.0.len() >= MAX_ERASURE_COUNT => {
                return Err(CommandError::invalid("erasure", format!("the limit is {MAX_ERASURE_COUNT} erasures")));
            }
            None => _ = self.0.insert(erasure.id, (erasure.into(), None)),
        }
        Ok(())
    }

    pub(crate) fn set_evaluation(&mut self, id: u64, evaluation: ErasureEvaluation) -> Result<(), CommandError> {
        self.0.get_mut(&id).ok_or_else(|| CommandError::not_found("erasure", id))?.1 = Some(evaluation.into());
        Ok(())
    }
}
