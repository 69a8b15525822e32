//! Reads the fields of a message, each by itself.

use std::collections::BTreeMap;

use cbb_format::json::{decode_json_text, quote_non_finite_numbers};
use serde_json::Value;
use serde_json::value::RawValue;

/// Each level parses its text again, so this bounds the time for one message.
const MAX_RECOVERY_DEPTH: usize = 6;

/// Parses a JSON object. A value that [`Value`] cannot hold, such as `1e+9999` or a string with
/// a lone surrogate, becomes the string of its source text.
pub(super) fn parse_document(payload: &[u8]) -> serde_json::Result<Value> {
    let text = &*decode_json_text(payload);
    serde_json::from_str(text).map(Value::Object).or_else(|_| parse_object(&quote_non_finite_numbers(text), 0))
}

fn parse_object(text: &str, depth: usize) -> serde_json::Result<Value> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
    Ok(fields.into_iter().map(|(name, value)| (name, parse_value(value.get(), depth + 1))).collect())
}

fn parse_array(text: &str, depth: usize) -> serde_json::Result<Value> {
    let elements: Vec<&RawValue> = serde_json::from_str(text)?;
    Ok(elements.into_iter().map(|element| parse_value(element.get(), depth + 1)).collect())
}

fn parse_value(text: &str, depth: usize) -> Value {
    let result = match serde_json::from_str(text) {
        Err(_) if depth < MAX_RECOVERY_DEPTH => parse_object(text, depth).or_else(|_| parse_array(text, depth)),
        result => result,
    };
    result.unwrap_or_else(|_| text.trim_matches('"').into())
}

/// Returns a `uint32` of the standard. For its JSON Schema, `2.0` and `2e0` are integers too.
pub(super) fn read_integer(value: &Value) -> Option<u32> {
    let number = value.as_f64().or_else(|| value.as_str()?.parse().ok())?;
    Some(number as u32).filter(|&integer| f64::from(integer) == number)
}
