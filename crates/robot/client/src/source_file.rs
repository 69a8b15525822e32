//! Carries the sources, and the event types that have a schema, to the next run.
//!
//! The file is written when that set changes and at a shutdown, and never for a watermark. The spool has a copy,
//! because nothing else would show that a missing file has listed a relay.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::Name;
use serde::{Deserialize, Serialize};

use crate::source_table::StoredTable;
use crate::{ClientError, RobotDirectory};

const FILE_NAME: &str = "sources.json";
const COPY_FILE_NAME: &str = "spool/sources.copy";

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceState {
    #[serde(flatten)]
    pub table: StoredTable,
    /// The event types whose last schema entry is not empty.
    pub schema_types: BTreeMap<Name, StoredSchema>,
    /// The type and the source of each retained value that is known to be in force. It is valid only after a shutdown.
    #[serde(default)]
    pub retained_keys: BTreeSet<(Name, Name)>,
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

fn read_contents(directory: &RobotDirectory, name: &str) -> Result<Option<Contents>, ClientError> {
    let contents = directory.read_file(name)?.map(|bytes| serde_json::from_slice(&bytes)).transpose();
    contents.map_err(|error| directory.create_invalid_file_error(name, error))
}

/// Every method blocks on the disk.
pub(crate) struct SourceFile {
    directory: RobotDirectory,
    clock_id: Option<String>,
    contents: Contents,
    /// Whether both copies have `contents`.
    is_stored: bool,
}

impl SourceFile {
    /// If no copy is readable, the state has a missing relay with the file's name, which stands for the unknown ones.
    pub fn open(directory: RobotDirectory, clock_id: Option<String>) -> Self {
        let copies = [FILE_NAME, COPY_FILE_NAME].map(|name| {
            read_contents(&directory, name).inspect_err(|error| tracing::error!(%error, "cannot read the sources"))
        });
        let is_stored = matches!(&copies, [Ok(original), Ok(copy)] if original == copy);
        let contents = match copies {
            [Ok(Some(contents)), _] | [_, Ok(Some(contents))] => contents,
            copies => {
                let table = match copies {
                    [Ok(None), Ok(None)] => StoredTable::with_unknown_locators(),
                    _ => StoredTable::with_missing_relay(FILE_NAME),
                };
                Contents { clock_id: None, state: SourceState { table, ..SourceState::default() } }
            }
        };
        Self { directory, clock_id, contents, is_stored }
    }

    /// Returns the state that was last read or written.
    pub fn get_state(&self) -> &SourceState {
        &self.contents.state
    }

    /// Whether both copies have that state.
    pub fn is_stored(&self) -> bool {
        self.is_stored
    }

    /// Whether the stored watermarks are known to be on this run's monotonic clock.
    pub fn has_same_clock(&self) -> bool {
        self.clock_id.is_some() && self.contents.clock_id == self.clock_id
    }

    /// Durably replaces the state. [`SourceFile::is_stored`] then returns whether that has succeeded.
    pub fn write_state(&mut self, state: SourceState) {
        let clock_id = self.clock_id.clone().filter(|_| state.table != StoredTable::default());
        let contents = Contents { clock_id, state };
        if self.is_stored && self.contents == contents {
            return;
        }
        let bytes = serde_json::to_vec(&contents).expect("all keys are strings");
        // The copy is written first, so that it is never the older one.
        let result = [COPY_FILE_NAME, FILE_NAME].iter().try_for_each(|name| self.directory.write_file(name, &bytes));
        if let (Err(error), true) = (&result, self.is_stored) {
            tracing::error!(%error, "cannot store the sources; until that succeeds, a stop is an unclean restart");
        }
        (self.contents, self.is_stored) = (contents, result.is_ok());
    }
}
