//! Finds fields in JSON text. A `serde_json::Value` cannot hold all valid JSON: any number, unpaired surrogates and any depth.

use std::borrow::Cow;
use std::ops::Range;

use cbb_format::json::{can_have_fields, decode_json_text, replace_non_finite_numbers};
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::{FieldPath, FieldValues};

/// Returns whether `payload` starts and ends like a JSON object or array. A binary or truncated one can start like them.
pub fn is_json_container(payload: &[u8]) -> bool {
    let last_byte = payload.iter().rfind(|byte| **byte != 0 && !byte.is_ascii_whitespace());
    can_have_fields(payload) && matches!(last_byte, Some(b'}' | b']'))
}

pub(super) fn read_fields<'a>(payload: &'a [u8], paths: &[&FieldPath]) -> Option<FieldValues<'a>> {
    if !is_json_container(payload) {
        let is_scalar = payload.trim_ascii().is_empty() || serde_json::from_slice::<IgnoredAny>(payload).is_ok();
        return is_scalar.then(|| vec![None; paths.len()]);
    }
    let text = decode_json_text(payload);
    // Placeholders of equal length keep each field at its offset in `text`.
    let format_placeholder = |word: &str| format!("[{}]", " ".repeat(word.len() - 2));
    let ranges = find_fields(&text, paths)
        .or_else(|| find_fields(&replace_non_finite_numbers(&text, format_placeholder), paths))?;
    let get_field = |range: Range<usize>| match text {
        Cow::Borrowed(text) => Cow::Borrowed(&text[range]),
        Cow::Owned(ref text) => Cow::Owned(text[range].to_owned()),
    };
    Some(ranges.into_iter().map(|range| range.map(get_field)).collect())
}

/// Returns the range of each field in `document`, unless that is invalid. One pass validates it and finds the first keys.
fn find_fields(document: &str, paths: &[&FieldPath]) -> Option<Vec<Option<Range<usize>>>> {
    let mut fields = vec![None; paths.len()];
    visit_children(document, |name, child| {
        let matching = fields.iter_mut().zip(paths).filter(|(_, path)| name.matches_key(&path.get_keys()[0]));
        matching.for_each(|(field, _)| *field = Some(child));
    })?;
    let find_range = |(field, path): (Option<&str>, &&FieldPath)| {
        let keys = path.get_keys();
        let field = field.and_then(|field| keys[1..].iter().try_fold(field, |parent, key| find_child(parent, key)));
        let can_have_dotted_key = || keys.windows(2).any(|pair| document.contains(&pair.join(".")));
        let field =
            field.or_else(|| can_have_dotted_key().then(|| find_by_dotted_keys(document.trim_start(), keys))?)?;
        let start = field.as_ptr().addr() - document.as_ptr().addr();
        Some(start..start + field.len())
    };
    Some(fields.into_iter().zip(paths).map(find_range).collect())
}

/// Finds the field at `keys` below `parent`, where several keys can be one with dots, as in `{"motor.current": 3}`.
fn find_by_dotted_keys<'a>(parent: &'a str, keys: &[String]) -> Option<&'a str> {
    if keys.is_empty() {
        return Some(parent);
    }
    (1..=keys.len())
        .find_map(|count| find_by_dotted_keys(find_child(parent, &keys[..count].join("."))?, &keys[count..]))
}

fn find_child<'a>(parent: &'a str, key: &str) -> Option<&'a str> {
    let mut found = None;
    if parent.starts_with(['{', '[']) {
        visit_children(parent, |name, child| found = name.matches_key(key).then_some(child).or(found))?;
    }
    found
}

/// Calls `visit` with each member or element of the object or array `text`. Returns `None` if `text` is invalid.
fn visit_children<'a>(text: &'a str, visit: impl FnMut(ChildName<'_>, &'a str)) -> Option<()> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    deserializer.deserialize_any(ChildVisitor(visit)).ok()?;
    deserializer.end().ok()
}

enum ChildName<'a> {
    Key(&'a [u8]),
    Index(usize),
}

impl ChildName<'_> {
    fn matches_key(&self, key: &str) -> bool {
        match *self {
            Self::Key(name) => name == key.as_bytes(),
            Self::Index(index) => key.parse() == Ok(index),
        }
    }
}

struct ChildVisitor<F>(F);

impl<'de, F: FnMut(ChildName<'_>, &'de str)> Visitor<'de> for ChildVisitor<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object or an array")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        while let Some(key) = members.next_key_seed(KeyVisitor)? {
            self.0(ChildName::Key(&key), members.next_value::<&RawValue>()?.get());
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        let mut index = 0;
        while let Some(element) = elements.next_element::<&RawValue>()? {
            self.0(ChildName::Index(index), element.get());
            index += 1;
        }
        Ok(())
    }
}

/// Reads a key as bytes, which can hold an unpaired surrogate.
struct KeyVisitor;

impl<'de> DeserializeSeed<'de> for KeyVisitor {
    type Value = Cow<'de, [u8]>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_bytes(self)
    }
}

impl<'de> Visitor<'de> for KeyVisitor {
    type Value = Cow<'de, [u8]>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a key")
    }

    fn visit_borrowed_bytes<E>(self, key: &'de [u8]) -> Result<Self::Value, E> {
        Ok(Cow::Borrowed(key))
    }

    fn visit_bytes<E>(self, key: &[u8]) -> Result<Self::Value, E> {
        Ok(Cow::Owned(key.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_several_fields_and_takes_the_last_of_equal_keys() {
        let payload = br#" {"a": 1, "b": {"c": [5, {"d": NaN}], "c\u0301": "x"}, "a": 1e999} "#;
        let paths = ["a", "b.c.1.d", "b.c.0", "b.c\u{301}", "a.0", "e"].map(|text| FieldPath::parse(text).unwrap());
        let values = read_fields(payload, &paths.each_ref()).unwrap();
        let expected = [Some("1e999"), Some("NaN"), Some("5"), Some("\"x\""), None, None];
        assert_eq!(Vec::from_iter(values.iter().map(Option::as_deref)), expected);
        assert_eq!(read_fields(br#"{"a": 1} {}"#, &[&paths[0]]), None);
    }

    #[test]
    fn reads_a_key_with_dots_unless_nested_keys_have_the_path() {
        let payload = br#" {"a.b": 1, "a": {"b": 2, "c.d": [3]}, "e.f.g": {"h": 4}, "text": "i.j"}"#;
        let paths = ["a.b", "a.c.d.0", "e.f.g.h", "e.f", "i.j"].map(|text| FieldPath::parse(text).unwrap());
        let values = read_fields(payload, &paths.each_ref()).unwrap();
        assert_eq!(Vec::from_iter(values.iter().map(Option::as_deref)), [Some("2"), Some("3"), Some("4"), None, None]);
    }
}
