//! Reads single fields of JSON, ROS 1 and ROS 2 payloads.
//!
//! Every format gives a field as JSON text, so conditions and columns do not depend on the format. As in the output
//! of Python's `json`, a number can also be `NaN`, `Infinity` or `-Infinity`.

mod image;
mod json;
mod ros;

use std::borrow::Cow;
use std::sync::Arc;

use cbb_format::ChannelSchema;
use serde::{Deserialize, Serialize};

pub use self::image::detect_image_format;
pub use self::json::is_json_container;
pub use self::ros::RosDefinition;

/// Keys and array indexes, written with dots between them: `ranges.0` or `twist.linear.x`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldPath(Vec<String>);

impl FieldPath {
    /// Returns `None` if `text` has an empty key.
    pub fn parse(text: &str) -> Option<Self> {
        let keys = Vec::from_iter(text.trim().split('.').map(str::to_owned));
        (!keys.iter().any(String::is_empty)).then_some(Self(keys))
    }

    /// Returns the keys. There is at least one.
    pub fn get_keys(&self) -> &[String] {
        &self.0
    }
}

impl std::fmt::Display for FieldPath {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0.join("."))
    }
}

/// The JSON text of each requested field, or `None` if the payload lacks that field.
pub type FieldValues<'a> = Vec<Option<Cow<'a, str>>>;

/// Returns a field's `text` as valid JSON on one line. A non-finite number becomes a string.
pub fn normalize_field(text: &str) -> Cow<'_, str> {
    let text = cbb_format::json::quote_non_finite_numbers(text);
    // A line break inside a string is escaped, so each literal one is whitespace.
    if text.contains(['\r', '\n']) { text.replace(['\r', '\n'], " ").into() } else { text }
}

/// How the payloads of an event type are encoded.
#[derive(Clone, Debug, Default)]
pub enum PayloadFormat {
    /// No schema names a ROS encoding, so a payload is JSON or is undecodable.
    #[default]
    Json,
    /// ROS 1 or ROS 2 messages.
    Ros(Arc<RosDefinition>),
    /// The schema is missing or invalid, so every payload is undecodable.
    Unknown,
}

impl PayloadFormat {
    /// Returns the format that the payload of a `cbb.schema:TYPE` entry declares.
    pub fn from_schema_entry(payload: &[u8]) -> Self {
        match ChannelSchema::decode(payload) {
            Ok(channel) if matches!(&*channel.message_encoding, "ros1" | "cdr") => {
                RosDefinition::parse(&channel).map_or(Self::Unknown, |definition| Self::Ros(definition.into()))
            }
            _ => Self::Json,
        }
    }

    /// Returns the fields of `payload` at `paths`, or `None` if `payload` is not valid in this format.
    pub fn read_fields<'a>(&self, payload: &'a [u8], paths: &[&FieldPath]) -> Option<FieldValues<'a>> {
        match self {
            Self::Json => json::read_fields(payload, paths),
            Self::Ros(definition) => definition.read_fields(payload, paths),
            Self::Unknown => None,
        }
    }
}
