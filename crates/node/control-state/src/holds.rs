//! Holds: selections that retention must not expire.

use std::sync::Arc;

use cbb_format::SiteId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, validate_name};

/// The most holds, released ones included.
pub const MAX_HOLD_COUNT: usize = 10_000;
pub(crate) const MAX_HOLD_BYTES: usize = 64 << 10;
/// A hold keeps this much on each side, because a proof runs to the end of a leaf of the transparency log.
pub const HOLD_MARGIN_NS: i64 = 5 * cbb_format::NANOSECONDS_PER_SECOND;
/// Starts the name under which the hold of a case is listed.
pub const CASE_HOLD_PREFIX: &str = "cbb.case.";

/// What a hold keeps: the result of this query, and everything that its bundle needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HoldSelection {
    /// The site.
    pub site: SiteId,
    /// The first instant of the window.
    pub from: i64,
    /// The last instant of the window.
    pub to: i64,
    /// The zones that select robots.
    pub zones: Vec<String>,
    /// The x, y and radius of a circle that selects robots.
    pub near: Option<[f64; 3]>,
    /// The selected robots; empty means all.
    pub robots: Vec<String>,
    /// The selected event types; empty means all.
    pub types: Vec<String>,
}

impl HoldSelection {
    pub(crate) fn count_text_bytes(&self) -> usize {
        self.zones.iter().chain(&self.robots).chain(&self.types).map(|text| text.len() + 1).sum()
    }
}

/// A named selection that must be kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// Unique, and never reused.
    pub name: String,
    /// What is kept.
    pub selection: HoldSelection,
    /// Why it is kept.
    pub reason: String,
    /// The user who created it.
    pub created_by: String,
    /// When it was created.
    pub created_at: i64,
    /// When it ended.
    pub released_at: Option<i64>,
}

/// A change of the holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HoldCommand {
    /// Adds a hold. Repeating an active hold's name and selection changes nothing.
    Create(Box<Hold>),
    /// Ends a hold. It stays listed.
    Release {
        /// The hold's name.
        name: String,
        /// The present time.
        time: i64,
    },
}

/// The table of holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holds(#[serde(deserialize_with = "crate::index::deserialize_map")] OrdMap<String, Arc<Hold>>);

impl Holds {
    /// Returns the hold named `name`.
    pub fn get(&self, name: &str) -> Option<&Arc<Hold>> {
        self.0.get(name)
    }

    /// Iterates in name order over all holds, released ones included.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Hold>> {
        self.0.values()
    }

    pub(crate) fn apply(&mut self, command: HoldCommand) -> Result<(), CommandError> {
        match command {
            HoldCommand::Create(hold) => {
                validate_name("hold name", &hold.name)?;
                if let Some(existing) = self.0.get(&hold.name) {
                    return match existing.released_at.is_none() && existing.selection == hold.selection {
                        true => Ok(()),
                        false => Err(CommandError::already_exists("hold", &hold.name)),
                    };
                }
                let length = hold.selection.count_text_bytes() + hold.reason.len() + 1;
                if length > MAX_HOLD_BYTES || self.0.len() >= MAX_HOLD_COUNT {
                    let reason =
                        format!("the limits are {MAX_HOLD_COUNT} holds, and {MAX_HOLD_BYTES} bytes of text in each");
                    return Err(CommandError::invalid("hold", reason));
                }
                self.0.insert(hold.name.clone(), hold.into());
            }
            HoldCommand::Release { name, time } => {
                let hold = self.0.get_mut(&name).ok_or_else(|| CommandError::not_found("hold", &name))?;
                Arc::make_mut(hold).released_at.get_or_insert(time);
            }
        }
        Ok(())
    }
}
