//! One condition on a field of a payload.

use std::cmp::Ordering;

use bytes::Bytes;
use cbb_convert::FieldPath;
use memchr::memmem;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::QueryError;

/// The characters of which operators consist.
const OPERATOR_CHARACTERS: [char; 5] = ['=', '!', '<', '>', '~'];

/// What a condition finds in one payload, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum FieldState {
    #[default]
    Absent,
    /// The operand is no value of the field's type, as in `speed=fast` for a number.
    Incomparable,
    Comparable,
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

/// A condition on one field of a payload: `PATH`, or `PATH` followed by one of
/// `=`, `!=`, `<`, `<=`, `>`, `>=`, `~` and a value. `PATH` is keys and array indexes joined by dots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FieldCondition {
    pub(crate) path: FieldPath,
    operator: Operator,
    operand: String,
}

impl std::str::FromStr for FieldCondition {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let invalid = |cause: &str| QueryError::InvalidInput(format!("field condition {text:?} {cause}"));
        let (path, rest) = text.split_at(text.find(OPERATOR_CHARACTERS).unwrap_or(text.len()));
        let path = FieldPath::parse(path)
            .ok_or_else(|| invalid("has an empty key; expected a form such as motor.current>12"))?;
        let split = OPERATORS.iter().find_map(|(symbol, operator)| Some((*operator, rest.strip_prefix(symbol)?)));
        let (operator, operand) = match split {
            None if rest.is_empty() => return Ok(Self { path, operator: Operator::Exists, operand: String::new() }),
            Some((operator, operand)) if !operand.trim().starts_with(OPERATOR_CHARACTERS) => (operator, operand.trim()),
            _ => {
                return Err(invalid(&format!(
                    "has an unknown operator; expected =, !=, <, <=, >, >= or ~. {QUOTE_HINT}"
                )));
            }
        };
        let operand = parse_operand(operator, operand).map_err(|cause| invalid(&format!("{cause}. {QUOTE_HINT}")))?;
        Ok(Self { path, operator, operand })
    }
}

const QUOTE_HINT: &str = r#"To compare with any text, put it in double quotes, as in --field 'name="TEXT"'"#;

/// Returns the value that `text` stands for. Unquoted text that looks like a mistake is an error, because no
/// field would ever match it.
fn parse_operand(operator: Operator, text: &str) -> Result<String, &'static str> {
    if let Ok(quoted_text) = serde_json::from_str(text) {
        return Ok(quoted_text);
    }
    let is_ordering =
        matches!(operator, Operator::Less | Operator::LessOrEqual | Operator::Greater | Operator::GreaterOrEqual);
    let is_separator = |character: char| character.is_whitespace() || matches!(character, ',' | ';' | '&' | '|');
    // An exclamation mark alone is no operator.
    let has_operator = |text: &str| text.contains(['=', '<', '>', '~']);
    let is_number = text.parse::<f64>().is_ok_and(|number| !number.is_nan());
    let is_word = text.starts_with(char::is_alphabetic) && text != "NaN";
    let is_date = text.get(..10).is_some_and(|date| date.contains('-') && date.parse::<jiff::civil::Date>().is_ok());
    if text.is_empty() {
        Err("has no value")
    } else if text.starts_with(['"', '\'']) {
        Err("has a single or unbalanced quotation mark")
    } else if text.split_once(is_separator).is_some_and(|(_, rest)| has_operator(rest))
        || (is_ordering && has_operator(text))
    {
        Err("looks like several conditions; give each one its own --field")
    } else if is_ordering && !(is_number || is_date || (is_word && !text.contains(is_separator))) {
        Err("has a value that is not a number; write one such as 1.5, with a point and without a unit")
    } else {
        Ok(text.to_owned())
    }
}

impl FieldCondition {
    /// Returns whether the JSON text `field` meets the condition, and whether it could be compared.
    pub(crate) fn evaluate_field(&self, field: &str) -> (bool, FieldState) {
        let compare = |accepts: fn(Ordering) -> bool| self.compare_to_operand(field).map(accepts);
        let is_met = match self.operator {
            Operator::Exists => Some(true),
            Operator::Equal => self.check_equality(field),
            Operator::NotEqual => self.check_equality(field).map(|is_equal| !is_equal),
            Operator::Less => compare(Ordering::is_lt),
            Operator::LessOrEqual => compare(Ordering::is_le),
            Operator::Greater => compare(Ordering::is_gt),
            Operator::GreaterOrEqual => compare(Ordering::is_ge),
            Operator::Contains => {
                decode_string(field).map(|text| memmem::find(&text, self.operand.as_bytes()).is_some())
            }
        };
        let state = if is_met.is_some() { FieldState::Comparable } else { FieldState::Incomparable };
        (is_met.unwrap_or(self.operator == Operator::NotEqual), state)
    }

    /// Returns `None` if `field` and the operand are of different types. Any field can be compared with `null`.
    fn check_equality(&self, field: &str) -> Option<bool> {
        let get_type = |text: &str| match text {
            "true" | "false" => Some('b'),
            _ if text.parse::<f64>().is_ok() => Some('n'),
            _ => text.chars().next().filter(|first| matches!(first, '[' | '{')),
        };
        let is_same_type = || {
            self.operand == "null"
                || get_type(field).is_some_and(|field_type| get_type(&self.operand) == Some(field_type))
        };
        self.compare_to_operand(field).map(Ordering::is_eq).or_else(|| is_same_type().then_some(false))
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

    #[test]
    fn rejects_malformed_conditions() {
        let conditions = [
            ("", "empty key"),
            ("=1", "empty key"),
            ("a..b=1", "empty key"),
            ("a!1", "unknown operator"),
            ("speed=>1.5", "unknown operator"),
            ("speed<>1.5", "unknown operator"),
            ("speed> =1.5", "unknown operator"),
            ("state=~stop", "unknown operator"),
            ("speed>", "no value"),
            ("state=", "no value"),
            ("speed>1,5", "not a number"),
            ("speed>1.5m/s", "not a number"),
            ("speed<=1.5 m", "not a number"),
            ("speed>NaN", "not a number"),
            ("speed>1.5 and battery>1", "several conditions"),
            ("state=blocked,speed>1", "several conditions"),
            ("state~stop||state~halt", "several conditions"),
            ("1<speed<2", "several conditions"),
            ("state='blocked'", "quotation"),
            ("state=\"blocked", "quotation"),
        ];
        for (condition, expected) in conditions {
            let error = condition.parse::<FieldCondition>().unwrap_err().to_string();
            assert!(error.contains(expected), "{condition}: {error}");
        }
    }

    #[test]
    fn accepts_unusual_values() {
        for condition in [
            "message~stop and go",
            "message~stop, now!",
            "state=over=heat",
            "state=\"\"",
            "url~\"a=1&b=2\"",
            "version>\"1.2.3\"",
            "stamp>2027-01-08T13:02:10Z",
            "name>=m",
            "range<Infinity",
            "offset>-1e-3",
            "position=[1, 2]",
            "motor current>1",
        ] {
            assert!(condition.parse::<FieldCondition>().is_ok(), "{condition}");
        }
    }
}
