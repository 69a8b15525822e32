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

/// Parses a duration such as `90s`, `12h` or `30d` into seconds. A day has 24 hours.
pub fn parse_duration_seconds(text: &str) -> Result<u64, String> {
    let duration =
        text.parse::<jiff::Span>().and_then(|span| span.to_duration(jiff::SpanRelativeTo::days_are_24_hours()));
    let seconds = duration.ok().and_then(|duration| u64::try_from(duration.as_secs()).ok());
    seconds
        .filter(|&seconds| seconds > 0)
        .ok_or_else(|| "expected a positive duration such as 90s, 15m, 12h or 30d".to_owned())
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
