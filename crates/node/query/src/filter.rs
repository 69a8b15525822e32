//! Conditions on single events, for searches.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use bytes::Bytes;
use cbb_causality::EventRegion;
use cbb_format::json::{can_have_fields, decode_json_text, replace_non_finite_numbers};
use cbb_format::system::is_system_type;
use cbb_format::{NameHash, Pose, Summary, SummaryFlags};
use memchr::memmem;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::QueryError;

/// The conditions of a search. An event must meet all that are set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventFilter {
    /// The event has one of these types.
    pub types: Vec<String>,
    /// The event's own zone or pose is in each of these.
    pub regions: Vec<EventRegion>,
    /// The event is flagged as urgent.
    pub is_urgent: bool,
    /// Without it, `cbb.*` entries match only when `types` names them.
    pub include_system: bool,
    /// The payload contains these bytes.
    pub text: Option<String>,
    /// The payload is JSON that meets all of these.
    pub fields: Vec<FieldCondition>,
}

impl EventFilter {
    /// Whether the block that `summary` describes can hold a match.
    pub(crate) fn can_match_block(&self, summary: &Summary) -> bool {
        let has_any = |names: &[String], hashes: &[NameHash]| {
            names.is_empty() || names.iter().any(|name| hashes.contains(&NameHash::new(name)))
        };
        (!self.is_urgent || summary.flags.intersects(SummaryFlags::URGENT))
            && has_any(&self.types, &summary.types)
            && self.regions.iter().all(|region| region.can_contain_events(summary))
    }

    /// Whether the conditions on the header hold.
    pub fn matches_header(&self, event_type: &str, zone: &str, pose: Option<Pose>, is_urgent: bool) -> bool {
        let lists = |names: &[String], name: &str| names.iter().any(|listed| listed == name);
        let has_type = if self.types.is_empty() {
            self.include_system || !is_system_type(event_type)
        } else {
            lists(&self.types, event_type)
        };
        has_type
            && (is_urgent || !self.is_urgent)
            && self.regions.iter().all(|region| region.contains_event(zone, pose))
    }

    /// Whether there is a condition on the payload.
    pub fn needs_payload(&self) -> bool {
        self.text.is_some() || !self.fields.is_empty()
    }

    /// Whether the conditions on the payload hold.
    pub fn matches_payload(&self, payload: &[u8]) -> bool {
        let contains = |text: &str| memmem::find(payload, text.as_bytes()).is_some();
        if !self.text.as_deref().is_none_or(contains) {
            return false;
        }
        if self.fields.is_empty() {
            return true;
        }
        if !can_have_fields(payload) {
            return false;
        }
        // Without an escape in the payload, a key appears literally, so most payloads need no parse.
        let is_present = |key: &String| key.parse::<usize>().is_ok() || contains(key);
        if !self.fields.iter().flat_map(|field| &field.path).all(is_present) && !payload.contains(&b'\\') {
            return false;
        }
        let text = decode_json_text(payload);
        let check_fields = |json: &str| {
            // A `Value` cannot hold all valid JSON: any number, unpaired surrogates and any depth.
            let document = serde_json::from_str::<&RawValue>(json).ok()?;
            let get_original = |field: &str| &text[field.as_ptr().addr() - json.as_ptr().addr()..][..field.len()];
            Some(
                self.fields
                    .iter()
                    .all(|it| it.find_field(document).is_some_and(|field| it.is_met_by(get_original(field)))),
            )
        };
        // Placeholders of equal length keep each field at its offset in `text`.
        let format_placeholder = |word: &str| format!("[{}]", " ".repeat(word.len() - 2));
        check_fields(&text).or_else(|| check_fields(&replace_non_finite_numbers(&text, format_placeholder)))
            == Some(true)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Operator {
    Exists,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    Contains,
}

/// Longer symbols come before their prefixes.
const OPERATORS: [(&str, Operator); 8] = [
    ("==", Operator::Equal),
    ("!=", Operator::NotEqual),
    ("<=", Operator::LessOrEqual),
    (">=", Operator::GreaterOrEqual),
    ("=", Operator::Equal),
    ("<", Operator::Less),
    (">", Operator::Greater),
    ("~", Operator::Contains),
];

/// A condition on one field of a JSON payload: `PATH`, or `PATH` followed by one of
/// `=`, `!=`, `<`, `<=`, `>`, `>=`, `~` and a value. `PATH` is keys and array indexes joined by dots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FieldCondition {
    path: Vec<String>,
    operator: Operator,
    operand: String,
}

impl std::str::FromStr for FieldCondition {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let invalid = |cause: &str| QueryError::InvalidInput(format!("field condition {text:?} {cause}"));
        let (path, rest) = text.split_at(text.find(['=', '!', '<', '>', '~']).unwrap_or(text.len()));
        let path: Vec<String> = path.trim().split('.').map(str::to_owned).collect();
        if path.iter().any(String::is_empty) {
            return Err(invalid("has an empty key; expected a form such as motor.current>12"));
        }
        let split = OPERATORS.iter().find_map(|(symbol, operator)| Some((*operator, rest.strip_prefix(symbol)?)));
        let (operator, operand) = match split {
            Some((operator, operand)) => (operator, operand.trim()),
            None if rest.is_empty() => (Operator::Exists, ""),
            None => {
                return Err(invalid("has an unknown operator; expected =, !=, <, <=, >, >= or ~"));
            }
        };
        let operand = serde_json::from_str(operand).unwrap_or_else(|_| operand.to_owned());
        Ok(Self { path, operator, operand })
    }
}

impl FieldCondition {
    fn find_field<'a>(&self, document: &'a RawValue) -> Option<&'a str> {
        self.path.iter().try_fold(document.get(), |text, key| {
            let child = match text.starts_with('[') {
                true => *serde_json::from_str::<Vec<&RawValue>>(text).ok()?.get(key.parse::<usize>().ok()?)?,
                false => *serde_json::from_str::<BTreeMap<Bytes, &RawValue>>(text).ok()?.get(key.as_bytes())?,
            };
            Some(child.get())
        })
    }

    fn is_met_by(&self, field: &str) -> bool {
        let ordering = self.compare_to_operand(field);
        match self.operator {
            Operator::Exists => true,
            Operator::Equal => ordering.is_some_and(Ordering::is_eq),
            Operator::NotEqual => !ordering.is_some_and(Ordering::is_eq),
            Operator::Less => ordering.is_some_and(Ordering::is_lt),
            Operator::LessOrEqual => ordering.is_some_and(Ordering::is_le),
            Operator::Greater => ordering.is_some_and(Ordering::is_gt),
            Operator::GreaterOrEqual => ordering.is_some_and(Ordering::is_ge),
            Operator::Contains => {
                decode_string(field).is_some_and(|text| memmem::find(&text, self.operand.as_bytes()).is_some())
            }
        }
    }

    /// Reads the operand as a value of the field's type, and compares the two.
    fn compare_to_operand(&self, field: &str) -> Option<Ordering> {
        if let Some(text) = decode_string(field) {
            return Some(text[..].cmp(self.operand.as_bytes()));
        }
        if field == "NaN" {
            return (self.operand == field).then_some(Ordering::Equal);
        }
        if field.starts_with(|first| matches!(first, '-' | 'I' | '0'..='9')) {
            return compare_numbers(field, &self.operand);
        }
        let [field, operand] = [field, &self.operand].map(|text| serde_json::from_str::<Value>(text).ok());
        (field? == operand?).then_some(Ordering::Equal)
    }
}

/// Returns the contents of the JSON value `text`, if it is a string.
fn decode_string(text: &str) -> Option<Bytes> {
    text.starts_with('"').then(|| serde_json::from_str(text).ok())?
}

/// Compares integers exactly, since nanosecond times exceed the precision of `f64`.
fn compare_numbers(number: &str, operand: &str) -> Option<Ordering> {
    match (number.parse::<i128>(), operand.parse::<i128>()) {
        (Ok(left), Ok(right)) => Some(left.cmp(&right)),
        _ => number.parse::<f64>().ok()?.partial_cmp(&operand.parse().ok()?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches_field(condition: &str, payload: &str) -> bool {
        let filter = EventFilter { fields: vec![condition.parse().unwrap()], ..EventFilter::default() };
        filter.matches_payload(payload.as_bytes())
    }

    #[test]
    fn compares_fields_by_their_type() {
        let payload = r#"{"motor": {"current": 12.5, "ok": false}, "state": "over=heat", "id": "7",
            "wheels": [3, 4], "time": 1800000000000000001}"#;
        for (condition, expected) in [
            ("motor.current>12", true),
            ("motor.current > 100", false),
            ("motor.current<=12.5", true),
            ("motor.ok=false", true),
            ("motor.ok!=false", false),
            ("state=over=heat", true),
            ("state==\"over=heat\"", true),
            ("state~heat", true),
            ("id=7", true),
            ("wheels.1=4", true),
            ("wheels.2", false),
            ("motor", true),
            ("missing!=1", false),
            ("time=1800000000000000000", false),
            ("time>1800000000000000000", true),
        ] {
            assert_eq!(matches_field(condition, payload), expected, "{condition}");
        }
    }

    #[test]
    fn reads_escaped_keys_and_byte_order_mark() {
        assert!(matches_field("état=1", r#"{"\u00e9tat": 1}"#));
        assert!(matches_field("state=1", "\u{feff}{\"state\": 1}\r\n"));
        assert!(!matches_field("state=1", "state=1"));
    }

    #[test]
    fn reads_valid_json_that_exceeds_the_limits_of_a_parsed_value() {
        for other in ["1e999", r#""\ud83d""#, r#"{"\ud83d": 1}"#, &("[".repeat(130) + &"]".repeat(130))] {
            let payload = format!(r#" {{"\udc00": 0, "state": "blocked", "other": {other}}} "#);
            assert!(matches_field("state=blocked", &payload) && matches_field("other", &payload), "{payload}");
            assert!(!matches_field("state=free", &payload), "{payload}");
        }
        assert!(matches_field("range>1e300", r#"{"range": 1e999}"#));
        assert!(matches_field("label~cut", r#"{"label": "cut \ud83d"}"#));
        assert!(!matches_field("state=blocked", r#"{"state": "blocked", "other": }"#));
    }

    #[test]
    fn reads_the_invalid_json_that_the_connectors_accept() {
        let payload = r#" {"état": "NaN", "ranges": [Infinity, -Infinity, NaN], "state": "collision"}"#;
        for condition in
            ["state=collision", "état=NaN", "ranges.0>1e300", "ranges.0=Infinity", "ranges.1<0", "ranges.2=NaN"]
        {
            assert!(matches_field(condition, payload), "{condition}");
        }
        for condition in ["state=free", "ranges.0<5", "ranges.1>0", "ranges.2>0", "ranges.2<=0", "ranges.2.0"] {
            assert!(!matches_field(condition, payload), "{condition}");
        }
        let filter = EventFilter { fields: vec!["state=1".parse().unwrap()], ..EventFilter::default() };
        assert!(filter.matches_payload(b"{\"name\": \"M\xfcller\", \"state\": 1}\0"));
    }

    #[test]
    fn rejects_malformed_conditions() {
        for condition in ["", "=1", "a..b=1", "a!1"] {
            assert!(condition.parse::<FieldCondition>().is_err(), "{condition}");
        }
    }
}
