//! Reads the JSON that programs really write.

use std::borrow::Cow;

/// Replaces `NaN` and `Infinity`, which Python writes and JSON lacks, by strings. Only the fields
/// that hold them are then invalid.
pub(crate) fn quote_non_finite_numbers(text: &str) -> Cow<'_, str> {
    let (mut output, mut copied_bytes) = (String::new(), 0);
    let (mut is_in_string, mut is_escaped) = (false, false);
    for (index, byte) in text.bytes().enumerate() {
        if is_in_string {
            (is_in_string, is_escaped) = (is_escaped || byte != b'"', !is_escaped && byte == b'\\');
        } else if byte == b'"' {
            is_in_string = true;
        } else if index >= copied_bytes
            && let Some(word) = ["NaN", "Infinity", "-Infinity"]
                .iter()
                .find(|word| text.as_bytes()[index..].starts_with(word.as_bytes()))
        {
            output.extend([&text[copied_bytes..index], "\"", word, "\""]);
            copied_bytes = index + word.len();
        }
    }
    if output.is_empty() { text.into() } else { (output + &text[copied_bytes..]).into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_non_finite_numbers_outside_strings_only() {
        let text = r#"{"é\"NaN\\": [NaN, -Infinity, Infinity, -1]}"#;
        assert_eq!(quote_non_finite_numbers(text), r#"{"é\"NaN\\": ["NaN", "-Infinity", "Infinity", -1]}"#);
    }
}
