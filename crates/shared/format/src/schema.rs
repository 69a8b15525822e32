//! The retained entries that describe the payloads of an event type.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::FormatError;

/// The JSON payload of a retained `cbb.schema:TYPE` entry. It applies to the chain's later events
/// of `TYPE`, up to the next such entry. The encodings have MCAP's names.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelSchema {
    pub message_encoding: String,
    #[serde(default)]
    pub metadata: BTreeMap<String, String>,
    pub schema: Option<SchemaDefinition>,
}

/// A message definition.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaDefinition {
    pub name: String,
    pub encoding: String,
    #[serde(rename = "data_base64", serialize_with = "serialize_base64", deserialize_with = "deserialize_base64")]
    pub data: Vec<u8>,
}

fn serialize_base64<S: Serializer>(data: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(data))
}

fn deserialize_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

impl ChannelSchema {
    /// Precedes the described event type in the entry's type.
    pub const TYPE_PREFIX: &str = "cbb.schema:";

    /// Returns the type of the entries that describe `event_type`.
    pub fn get_entry_type(event_type: &str) -> String {
        format!("{}{event_type}", Self::TYPE_PREFIX)
    }

    /// Returns the entry's payload.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("all keys are strings")
    }

    /// Parses an entry's payload.
    pub fn decode(payload: &[u8]) -> Result<Self, FormatError> {
        serde_json::from_slice(payload).map_err(|error| FormatError::malformed("schema entry", error))
    }
}
