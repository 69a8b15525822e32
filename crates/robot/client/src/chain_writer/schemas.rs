//! Decides which schema entry must precede an event.
//!
//! A schema entry applies to all later events of its type in the chain, but a schema belongs to the source that
//! declared it. An event therefore follows its own source's schema. If that source has none, the event follows the
//! chain's last schema only while no lost entry can have replaced that one.
//!
//! A stream cannot repeat its schemas after a restart of the recorder. It keeps those that its program has declared.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::Name;

use crate::source_file::StoredSchema;
use crate::source_table::SourceId;

/// The payload and the `source` of a schema entry. An empty payload states that the type has no schema.
#[derive(Default)]
pub(super) struct Schema {
    pub payload: Vec<u8>,
    pub source: Name,
}

/// The chain's last schema entry of a type, which is not empty.
struct CurrentSchema {
    /// `None` if an earlier run has recorded it.
    schema: Option<Arc<Schema>>,
    stored: StoredSchema,
}

#[derive(Default)]
pub(super) struct SchemaTable {
    declared: BTreeMap<SourceId, BTreeMap<Name, Arc<Schema>>>,
    /// The program of each stream.
    programs: BTreeMap<SourceId, Name>,
    current: BTreeMap<Name, CurrentSchema>,
    /// Counts the types that have been added to `current`.
    revision: u64,
}

impl SchemaTable {
    /// Continues the result of [`SchemaTable::to_stored`].
    pub fn restore(schema_types: BTreeMap<Name, StoredSchema>, follows_shutdown: bool) -> Self {
        let current = schema_types.into_iter().map(|(name, stored)| (name, CurrentSchema { schema: None, stored }));
        let mut table = Self { current: current.collect(), ..Self::default() };
        if !follows_shutdown {
            table.add_loss();
        }
        table
    }

    pub fn set_program(&mut self, source_id: SourceId, program: &str) {
        self.programs.insert(source_id, program.into());
    }

    /// Sets the source's schema of `event_type`. The chain's last one is outdated until [`SchemaTable::set_current`].
    pub fn declare_schema(&mut self, source_id: SourceId, event_type: &str, schema: Schema) -> Arc<Schema> {
        let schema = Arc::new(schema);
        self.declared.entry(source_id).or_default().insert(event_type.into(), schema.clone());
        self.set_confirmed(event_type, false);
        schema
    }

    /// Sets whether the chain's last schema of `event_type` is known to be in force.
    pub fn set_confirmed(&mut self, event_type: &str, is_confirmed: bool) {
        self.current.get_mut(event_type).into_iter().for_each(|current| current.stored.is_confirmed = is_confirmed);
    }

    /// Notes that `schema` is appended to the chain for the source.
    pub fn set_current(&mut self, source_id: SourceId, event_type: &str, schema: Arc<Schema>) {
        if schema.payload.is_empty() {
            self.current.remove(event_type);
        } else {
            let program = self.programs.get(&source_id).cloned();
            // Sources that alternate their schemas must not cause a write of the file for each event.
            self.revision += u64::from(!self.current.contains_key(event_type));
            let stored = StoredSchema { is_confirmed: true, program };
            self.current.insert(event_type.into(), CurrentSchema { schema: Some(schema), stored });
        }
    }

    /// Returns the schema that must be appended before the source's next event of `event_type`.
    pub fn find_missing_schema(&mut self, source_id: SourceId, event_type: &str) -> Option<Arc<Schema>> {
        let current = self.current.get(event_type);
        let Some(own) = self.declared.get_mut(&source_id).and_then(|schemas| schemas.get_mut(event_type)) else {
            let CurrentSchema { schema, stored } = current?;
            let is_inherited = schema.is_none()
                && stored.program.is_some()
                && stored.program.as_ref() == self.programs.get(&source_id);
            return (!stored.is_confirmed && !is_inherited).then(Arc::default);
        };
        match current.map(|current| &current.schema) {
            None if own.payload.is_empty() => None,
            Some(Some(schema)) if Arc::ptr_eq(schema, own) => None,
            Some(Some(schema)) if schema.payload == own.payload => {
                // Later events then need no comparison of the payloads.
                *own = schema.clone();
                None
            }
            _ => Some(own.clone()),
        }
    }

    /// Notes a loss of unknown events, which can have been schemas.
    pub fn add_loss(&mut self) {
        self.current.values_mut().for_each(|current| current.stored.is_confirmed = false);
    }

    pub fn forget_source(&mut self, source_id: SourceId) {
        self.declared.remove(&source_id);
        self.programs.remove(&source_id);
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn to_stored(&self) -> BTreeMap<Name, StoredSchema> {
        self.current.iter().map(|(name, current)| (name.clone(), current.stored.clone())).collect()
    }
}
