//! The event types whose payloads expire together.

use std::collections::BTreeMap;

use cbb_format::Summary;
use cbb_format::system::is_system_type;
use serde::{Deserialize, Serialize};

/// A set of event types. It never has a system type.
///
/// The archive's extents store a checksum of this encoding, so a change of the fields rewrites every extent once.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TypeSelection {
    /// Whether each type that has a rule of its own is in the set.
    pub named_types: BTreeMap<String, bool>,
    /// Whether all other types are in the set. `None` means that they have no rule, and so are not in the set.
    pub other_types: Option<bool>,
}

impl TypeSelection {
    /// Returns the set of all event types.
    pub fn all() -> Self {
        Self { named_types: BTreeMap::new(), other_types: Some(true) }
    }

    /// Returns the set of `names`, or of all event types if there is none.
    pub fn from_names(names: &[String]) -> Self {
        match names {
            [] => Self::all(),
            _ => Self { named_types: names.iter().map(|name| (name.clone(), true)).collect(), other_types: None },
        }
    }

    /// Whether `event_type` is in the set.
    pub fn contains(&self, event_type: &str) -> bool {
        !is_system_type(event_type) && self.named_types.get(event_type).copied().unwrap_or(self.has_other_types())
    }

    /// Whether every event type is in the set.
    pub fn is_all(&self) -> bool {
        self.has_other_types() && self.named_types.values().all(|is_selected| *is_selected)
    }

    /// Whether every type of `other` is in the set.
    pub fn includes(&self, other: &Self) -> bool {
        let mut names = self.named_types.keys().chain(other.named_types.keys());
        (self.has_other_types() || !other.has_other_types())
            && names.all(|name| self.contains(name) || !other.contains(name))
    }

    /// Whether an entry of `summary` can have a type of the set.
    pub fn may_match(&self, summary: &Summary) -> bool {
        self.has_other_types()
            || self.named_types.iter().any(|(name, is_selected)| *is_selected && summary.has_type(name))
    }

    fn has_other_types(&self) -> bool {
        self.other_types == Some(true)
    }
}
