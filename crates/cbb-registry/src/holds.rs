//! Holds: selections that retention must not expire.

use std::sync::Arc;

use cbb_format::SiteId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, validate_name};

/// A time window of a site that must be kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub name: String,
    pub site: SiteId,
    pub from: i64,
    pub to: i64,
    pub created_at: i64,
    pub released_at: Option<i64>,
}

/// A change of the holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HoldCommand {
    /// Adds a hold with a new name.
    Create(Hold),
    /// Ends a hold. It stays listed.
    Release { name: String, time: i64 },
}

/// The table of holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holds(OrdMap<String, Arc<Hold>>);

impl Holds {
    /// Iterates in name order over all holds, released ones included.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Hold>> {
        self.0.values()
    }

    pub(crate) fn apply(&mut self, command: HoldCommand) -> Result<(), CommandError> {
        match command {
            HoldCommand::Create(hold) => {
                validate_name("hold name", &hold.name)?;
                if let Some(existing) = self.0.insert(hold.name.clone(), Arc::new(hold)) {
                    return Err(CommandError::already_exists("hold", &existing.name));
                }
            }
            HoldCommand::Release { name, time } => {
                let hold = self
                    .0
                    .get_mut(&name)
                    .ok_or_else(|| CommandError::not_found("hold", &name))?;
                Arc::make_mut(hold).released_at.get_or_insert(time);
            }
        }
        Ok(())
    }
}
