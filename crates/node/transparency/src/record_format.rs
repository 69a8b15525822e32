//! The types that every record of the log shares.

use std::any::Any;
use std::ops::Deref;
use std::sync::Arc;

use cbb_control_state::{History, RecordAddress};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The content of one kind of record.
pub(crate) trait RecordBody: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The entry's type, which also names the version of the encoding.
    const EVENT_TYPE: &'static str;
    /// The types of earlier encodings, which lack up to three last fields. Each is a map, a list or a number.
    const PREVIOUS_EVENT_TYPES: &'static [&'static str] = &[];
}

/// A record, with the history that precedes it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record<T> {
    pub history: History,
    pub body: T,
}

impl<T> Deref for Record<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.body
    }
}

/// Decoded records. A record never changes.
pub(crate) type RecordCache = cbb_storage::WeightedCache<RecordAddress, Arc<dyn Any + Send + Sync>>;
