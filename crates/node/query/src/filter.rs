//! Conditions on single events, for searches.

use cbb_causality::EventRegion;
use cbb_format::json::{can_have_fields, decode_json_text, replace_non_finite_numbers};
use cbb_format::system::is_system_type;
use cbb_format::{NameHash, Pose, Summary, SummaryFlags};
use memchr::memmem;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::field_condition::{FieldCondition, FieldState};
use crate::field_tally::FieldTally;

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

    /// Whether the conditions on the payload hold for an event of `event_type`. `tally` counts a `payload` that
    /// reaches the field conditions.
    pub fn matches_payload(&self, event_type: &str, payload: &[u8], tally: &mut FieldTally) -> bool {
        if self.text.as_deref().is_some_and(|text| memmem::find(payload, text.as_bytes()).is_none()) {
            return false;
        }
        if self.fields.is_empty() {
            return true;
        }
        tally.add_payload();
        let is_match = self.evaluate_fields(payload, tally);
        if is_match.is_none() {
            tally.mark_as_undecodable(event_type);
        }
        is_match == Some(true)
    }

    /// Returns whether `payload` meets every field condition, or `None` if it cannot be decoded.
    fn evaluate_fields(&self, payload: &[u8], tally: &mut FieldTally) -> Option<bool> {
        if !can_have_fields(payload) || !has_closing_bracket(payload) {
            return is_json_scalar(payload).then_some(false);
        }
        // Without an escape in the payload, a key appears literally, so most payloads need no parse.
        let can_have_field = |condition: &FieldCondition| condition.has_keys_in(payload) || payload.contains(&b'\\');
        let can_match = self.fields.iter().all(can_have_field);
        let can_raise_state =
            |(index, condition)| tally.get_state(index) < FieldState::Comparable && can_have_field(condition);
        if !can_match && !self.fields.iter().enumerate().any(can_raise_state) {
            return Some(false);
        }
        let text = decode_json_text(payload);
        let mut check_fields = |json: &str| {
            // A `Value` cannot hold all valid JSON: any number, unpaired surrogates and any depth.
            let document = serde_json::from_str::<&RawValue>(json).ok()?;
            let get_original = |field: &str| &text[field.as_ptr().addr() - json.as_ptr().addr()..][..field.len()];
            let mut is_match = true;
            for (index, condition) in self.fields.iter().enumerate() {
                if is_match || tally.get_state(index) < FieldState::Comparable {
                    let field = condition.find_field(document).map(get_original);
                    let (is_met, state) = field.map(|field| condition.evaluate_field(field)).unwrap_or_default();
                    tally.raise_state(index, state);
                    is_match &= is_met;
                }
            }
            Some(is_match)
        };
        // Placeholders of equal length keep each field at its offset in `text`.
        let format_placeholder = |word: &str| format!("[{}]", " ".repeat(word.len() - 2));
        let is_match =
            check_fields(&text).or_else(|| check_fields(&replace_non_finite_numbers(&text, format_placeholder)));
        is_match.or((!can_match).then_some(false))
    }
}

/// Returns whether `payload` ends like a JSON object or array. A binary or truncated one can start like them.
fn has_closing_bracket(payload: &[u8]) -> bool {
    matches!(payload.iter().rfind(|byte| **byte != 0 && !byte.is_ascii_whitespace()), Some(b'}' | b']'))
}

/// Returns whether `payload` is empty, or is JSON that is neither an object nor an array. It then has no field.
fn is_json_scalar(payload: &[u8]) -> bool {
    payload.trim_ascii().is_empty() || serde_json::from_slice::<serde::de::IgnoredAny>(payload).is_ok()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn matches_field(condition: &str, payload: &str) -> bool {
        let filter = EventFilter { fields: vec![condition.parse().unwrap()], ..EventFilter::default() };
        filter.matches_payload("", payload.as_bytes(), &mut FieldTally::default())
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
        let payload = b"{\"name\": \"M\xfcller\", \"state\": 1}\0";
        assert!(filter.matches_payload("", payload, &mut FieldTally::default()));
    }

    /// Returns the response's counts and the kinds of its warnings, after a search of `payloads`.
    fn describe_search(conditions: &[&str], payloads: &[&[u8]]) -> Value {
        let fields = conditions.iter().map(|condition| condition.parse().unwrap()).collect();
        let (filter, mut tally) = (EventFilter { fields, ..EventFilter::default() }, FieldTally::default());
        payloads.iter().for_each(|payload| _ = filter.matches_payload("lidar", payload, &mut tally));
        let (counts, warnings) = tally.describe_conditions(&filter.fields);
        let counts = json!(counts);
        let kinds = Vec::from_iter(warnings.iter().map(|warning| warning.kind));
        json!([counts["undecodable_payload_count"], counts["unknown_fields"], kinds])
    }

    #[test]
    fn counts_payloads_that_are_not_json() {
        let decodable: [&[u8]; 5] = [b"", b"42", b"\"text\"", br#"{"speed": NaN}"#, br#"{"speed": 2}"#];
        let undecodable: [&[u8]; 5] = [b"\0\x01\0\0", b"speed=2", br#"{"speed": 2"#, b"{'speed': 2}", b"\n{\x12\x03"];
        assert_eq!(describe_search(&["speed>1"], &decodable), json!([0, [], []]));
        let payloads = [decodable, undecodable].concat();
        assert_eq!(describe_search(&["speed>1"], &payloads), json!([5, [], ["payloads_undecodable"]]));
    }

    #[test]
    fn names_a_field_that_no_payload_has_or_that_is_never_comparable() {
        let payloads: [&[u8]; 2] = [br#"{"speed": 2, "ok": true}"#, br#"{"speed": null, "state": "spede"}"#];
        for (conditions, expected) in [
            (&["speed>9", "state=stop", "ok=false", "speed=null", "speed=3"][..], json!([0, [], []])),
            (&["spede>1", "speed>1"], json!([0, ["spede"], ["unknown_field"]])),
            (&["speed.x"], json!([0, ["speed.x"], ["unknown_field"]])),
            (&["speed=2m/s"], json!([0, [], ["incomparable_field"]])),
            (&["ok=True"], json!([0, [], ["incomparable_field"]])),
            (&["speed~2"], json!([0, [], ["incomparable_field"]])),
        ] {
            assert_eq!(describe_search(conditions, &payloads), expected, "{conditions:?}");
        }
        assert_eq!(describe_search(&["spede>1"], &[]), json!([0, [], []]));
    }
}
