//! The comparison of zone names.

use std::borrow::Cow;

use icu_normalizer::ComposingNormalizerBorrowed;

/// Returns whether `character` is white space or has no width. The list is that of `docs/bundle-format.md`.
fn is_space(character: char) -> bool {
    matches!(character, '\t'..='\r' | ' ' | '\u{85}' | '\u{a0}' | '\u{ad}' | '\u{1680}' | '\u{2000}'..='\u{200f}')
        || matches!(character, '\u{2028}' | '\u{2029}' | '\u{202f}' | '\u{205f}' | '\u{2060}' | '\u{3000}' | '\u{feff}')
}

/// Returns the NFKC form of `name` without its spaces. Names with one normalized form mean one zone,
/// so a robot that reports `"dock 7 "` is in the zone `dock 7`.
pub fn normalize_zone_name(name: &str) -> Cow<'_, str> {
    if name.bytes().all(|byte| byte.is_ascii_graphic()) {
        return name.into();
    }
    let visible_characters = name.chars().filter(|&character| !is_space(character));
    ComposingNormalizerBorrowed::new_nfkc().normalize_iter(visible_characters).collect::<String>().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_spaces_and_unicode_form_only() {
        let expected = "K\u{fc}hlhaus2";
        for name in [
            "K\u{fc}hlhaus 2",
            " K\u{fc}hlhaus  2\r\n",
            "K\u{fc}hlhaus\u{a0}2",
            "Ku\u{308}hlhaus 2",
            "\u{feff}Ku\u{200b}\u{308}hl\u{ad}haus\u{3000}\u{ff12}",
        ] {
            assert_eq!(normalize_zone_name(name), expected, "{name:?}");
        }
        for name in ["Kuhlhaus 2", "k\u{fc}hlhaus 2", "K\u{fc}hlhaus-2"] {
            assert_ne!(normalize_zone_name(name), expected, "{name:?}");
        }
    }
}
