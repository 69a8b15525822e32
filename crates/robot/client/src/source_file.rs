//! Carries the sources, and the event types that have a schema, to the next run.
//!
//! The file is written when that set changes and at a shutdown, and never for a watermark.

use std::collections::BTreeMap;

use cbb_format::Name;
use serde::{Deserialize, Serialize};

use crate::RobotDirectory;
use crate::source_table::StoredTable;

const FILE_NAME: &str = "sources.json";

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceState {
    #[serde(flatten)]
    pub table: StoredTable,
    /// The event types whose last schema entry is not empty.
    pub schema_types: BTreeMap<Name, StoredSchema>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredSchema {
    /// No lost entry can have replaced the schema.
    pub is_confirmed: bool,
    /// The program of the stream that has declared the schema.
    pub program: Option<Name>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Contents {
    /// Identifies the monotonic clock of the watermarks.
    clock_id: Option<String>,
    #[serde(flatten)]
    state: SourceState,
}

/// Every method blocks on the disk.
pub(crate) struct SourceFile {
    directory: RobotDirectory,
    clock_id: Option<String>,
    /// `None` if the file is damaged, or if its last write has failed.
    contents: Option<Contents>,
}

impl SourceFile {
    pub fn open(directory: RobotDirectory, clock_id: Option<String>) -> Self {
        let contents = directory.read_file(FILE_NAME).and_then(|bytes| {
            let contents = bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose();
            contents
                .map(Option::unwrap_or_default)
                .map_err(|error| directory.create_invalid_file_error(FILE_NAME, error))
        });
        let contents = contents.inspect_err(|error| tracing::error!(%error, "the sources of the last run are unknown"));
        Self { directory, clock_id, contents: contents.ok() }
    }

    /// Returns the stored state, or `None` if it is unknown.
    pub fn get_state(&self) -> Option<&SourceState> {
        self.contents.as_ref().map(|contents| &contents.state)
    }

    /// Whether the stored watermarks are known to be on this run's monotonic clock.
    pub fn has_same_clock(&self) -> bool {
        self.clock_id.is_some() && self.contents.as_ref().is_some_and(|contents| contents.clock_id == self.clock_id)
    }

    /// Durably replaces the state. After a failure, [`SourceFile::get_state`] returns `None`.
    pub fn write_state(&mut self, state: SourceState) {
        let clock_id = self.clock_id.clone().filter(|_| state.table != StoredTable::default());
        let contents = Contents { clock_id, state };
        if self.contents.as_ref() == Some(&contents) {
            return;
        }
        let result =
            self.directory.write_file(FILE_NAME, &serde_json::to_vec(&contents).expect("all keys are strings"));
        if let (Err(error), Some(_)) = (&result, &self.contents) {
            tracing::error!(%error, "cannot store the sources; until that succeeds, a stop is an unclean restart");
        }
        self.contents = result.ok().map(|()| contents);
    }
}
