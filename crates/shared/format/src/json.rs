//! Reads the JSON that programs really write.

use std::borrow::Cow;

fn strip_byte_order_mark(payload: &[u8]) -> &[u8] {
    payload.strip_prefix("\u{feff}".as_bytes()).unwrap_or(payload)
}

/// Returns whether `payload` starts like a JSON object or array, without decoding it.
pub fn can_have_fields(payload: &[u8]) -> bool {
    matches!(strip_byte_order_mark(payload).trim_ascii_start(), [b'{' | b'[', ..])
}

/// Returns the text of a JSON `payload`, without a byte order mark or a C string's terminator.
pub fn decode_json_text(payload: &[u8]) -> Cow<'_, str> {
    let payload = strip_byte_order_mark(payload);
    let payload = &payload[..payload.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)];
    str::from_utf8(payload).map_or_else(|_| String::from_utf8_lossy(payload), Cow::from)
}

/// Replaces `NaN` and `Infinity`, which Python writes and JSON lacks, by strings. Only the fields
/// that hold them are then invalid.
pub fn quote_non_finite_numbers(text: &str) -> Cow<'_, str> {
    replace_non_finite_numbers(text, |word| format!("\"{word}\""))
}

/// Replaces each `NaN`, `Infinity` and `-Infinity` outside the strings of `text` by the result of `format_word`.
pub fn replace_non_finite_numbers(text: &str, format_word: impl Fn(&str) -> String) -> Cow<'_, str> {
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
            output.extend([&text[copied_bytes..index], &format_word(word)]);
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
