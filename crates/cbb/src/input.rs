//! Values and files that people supply.

use std::path::{Path, PathBuf};

use cbb_api::ClientConfig;

use crate::exit::BadInput;

/// The largest text file that a command reads.
const MAX_TEXT_FILE_BYTES: u64 = 64 << 20;

/// Reads UTF-8, or the UTF-16 that a byte order mark announces. `-` is standard input.
pub fn read_text_file(path: &Path) -> Result<String, BadInput> {
    use std::io::Read;
    let build_error = |cause: &dyn std::fmt::Display| BadInput::new(format!("cannot read {}: {cause}", path.display()));
    let reader: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(std::io::stdin()),
        _ => Box::new(std::fs::File::open(path).map_err(|error| build_error(&error))?),
    };
    let mut bytes = Vec::new();
    reader.take(MAX_TEXT_FILE_BYTES + 1).read_to_end(&mut bytes).map_err(|error| build_error(&error))?;
    if bytes.len() as u64 > MAX_TEXT_FILE_BYTES {
        return Err(build_error(&format!("it exceeds the limit of {MAX_TEXT_FILE_BYTES} bytes")));
    }
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) if !text.contains('\0') => Ok(text.into_owned()),
        _ => Err(build_error(&"it is not UTF-8 text; save it as UTF-8 (in a spreadsheet, \"CSV UTF-8\")")),
    }
}

/// Parses a duration such as `90s`, `12h`, `30d`, `13mo` or `7y` into seconds. A day has 24 hours, and
/// months and years are at least as long as in any calendar.
pub fn parse_duration_seconds(text: &str) -> Result<u64, String> {
    let parse = || {
        let span = text.parse::<jiff::Span>().ok()?;
        let month_count = u64::try_from(i32::from(span.get_years()) * 12 + span.get_months()).ok()?;
        let day_count = month_count / 12 * 365 + (month_count / 12).div_ceil(4) + month_count % 12 * 31;
        let remainder = span.years(0).months(0).to_duration(jiff::SpanRelativeTo::days_are_24_hours()).ok()?;
        Some(day_count * 86_400 + u64::try_from(remainder.as_secs()).ok()?)
    };
    (parse().filter(|&seconds| seconds > 0))
        .ok_or_else(|| "expected a positive duration such as 90s, 15min, 12h, 30d, 13mo or 7y".to_owned())
}

/// Like [`parse_duration_seconds`], for an age after which data is deleted. It refuses the unit `m`.
pub fn parse_max_age_seconds(text: &str) -> Result<u64, String> {
    // In ISO 8601, the position of an `M` says what it means.
    let is_iso_format = text.trim_start_matches('+').starts_with(['P', 'p']);
    let mut units = text.split(|character: char| !character.is_alphabetic());
    if !is_iso_format && units.any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err("the unit m is ambiguous; write mo for months, or min for minutes".to_owned());
    }
    parse_duration_seconds(text)
}

/// Parses `KEY=VALUE`.
pub fn parse_label(text: &str) -> Result<(String, String), String> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

/// A one-use token, which also says where the cluster is.
#[derive(clap::Args)]
#[group(id = "one_use_token", multiple = false)]
pub struct InvitationArguments {
    /// The one-use token; other users of this machine can see it in the process list
    #[arg(long)]
    token: Option<String>,
    /// A file with the one-use token, or - for standard input
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl InvitationArguments {
    /// Returns the configuration that the token encodes, if one was given.
    pub fn load(&self) -> anyhow::Result<Option<ClientConfig>> {
        let file_text = self.token_file.as_deref().map(read_text_file).transpose()?;
        let text = file_text.as_ref().or(self.token.as_ref());
        Ok(text.map(|text| ClientConfig::from_invitation(text)).transpose()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn max_age_accepts_months_and_years_and_refuses_the_ambiguous_unit() {
        for (text, day_count) in [("30d", 30), ("1mo", 31), ("13 months", 397), ("P13M", 397), ("10y", 3653)] {
            assert_eq!(parse_max_age_seconds(text), Ok(day_count * 86_400), "{text}");
        }
        assert_eq!((parse_max_age_seconds("13min"), parse_duration_seconds("13m")), (Ok(780), Ok(780)));
        for text in ["13m", "13M", "13 m", "1y6m", "1y 6m"] {
            assert!(parse_max_age_seconds(text).unwrap_err().contains("ambiguous"), "{text}");
        }
        for text in ["", "13", "0d", "-1y", "1y ago"] {
            assert!(parse_max_age_seconds(text).is_err(), "{text}");
        }
    }
}
