//! A JSON document that lists chosen events of an answer, as explanations and searches return.

use cbb_evidence::EventId;
use serde::Serialize;

/// Some events of an answer, with the other fields of their document.
#[derive(Clone, Debug)]
pub struct EventList {
    /// A JSON object with at least one field.
    pub(crate) fields: String,
    /// The name of the field that lists `ids`.
    pub(crate) key: &'static str,
    pub(crate) ids: Vec<EventId>,
    /// Whether a search lacked replicas, which another node may reach.
    pub lacks_replicas: bool,
}

impl EventList {
    pub(crate) fn new(fields: &impl Serialize, key: &'static str, ids: Vec<EventId>) -> Self {
        Self {
            fields: serde_json::to_string(fields).expect("the fields have string keys"),
            key,
            ids,
            lacks_replicas: false,
        }
    }

    /// Returns the document up to its first event.
    pub(crate) fn encode_prefix(&self) -> String {
        let open_object = self.fields.strip_suffix('}').expect("the fields are an object");
        format!("{open_object},\"{}\":[", self.key)
    }

    /// Returns the listed events.
    pub fn get_ids(&self) -> &[EventId] {
        &self.ids
    }
}
