//! Tables and JSON on stdout.

use std::borrow::Cow;
use std::io::{self, Write};

/// The `--format` of commands that print a list.
#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ListFormat {
    /// Aligned columns
    #[default]
    Table,
    /// One JSON document
    Json,
}

/// Replaces control and bidirectional formatting characters by escapes, so that
/// recorded text cannot move the cursor or reorder a line in a terminal.
pub fn escape_control_characters(text: &str) -> Cow<'_, str> {
    let needs_escape = |character: char| {
        character.is_control() || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if !text.contains(needs_escape) {
        return text.into();
    }
    let mut escaped = String::new();
    for character in text.chars() {
        if needs_escape(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

/// Prints `value` as indented JSON.
pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string_pretty(value)?)
}

/// Prints `rows` in aligned columns under `headings`, with control characters escaped.
pub fn print_table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> io::Result<()> {
    print_rows(headings.map(str::to_owned).into(), rows.into_iter().map(Vec::from))
}

/// As [`print_table`], for any number of columns.
pub fn print_rows(headings: Vec<String>, rows: impl IntoIterator<Item = Vec<String>>) -> io::Result<()> {
    let escape_row = |row: Vec<String>| row.iter().map(|cell| escape_control_characters(cell).into_owned()).collect();
    let mut lines = vec![headings];
    lines.extend(rows.into_iter().map(escape_row));
    let widths = Vec::from_iter((0..lines[0].len()).map(|column| {
        let cell_widths = lines.iter().map(|line| line[column].chars().count());
        cell_widths.max().unwrap_or(0).min(usize::from(u8::MAX))
    }));
    let mut stdout = io::BufWriter::new(io::stdout().lock());
    for line in &lines {
        let cells = line.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}"));
        writeln!(stdout, "{}", cells.collect::<Vec<_>>().join("  ").trim_end())?;
    }
    stdout.flush()
}

/// Returns `text` as one word of a POSIX shell command.
pub fn quote_for_shell(text: &str) -> Cow<'_, str> {
    let is_plain = |character: char| character.is_ascii_alphanumeric() || "/._-:,+@".contains(character);
    if !text.is_empty() && text.chars().all(is_plain) {
        return text.into();
    }
    format!("'{}'", text.replace('\'', r"'\''")).into()
}

/// Drops the fraction of a second from an RFC 3339 time in UTC, for tables.
pub fn shorten_time(time: &str) -> String {
    time.split_once('.').map_or(time.to_owned(), |(seconds, _)| format!("{seconds}Z"))
}

/// Prints one line. Unlike `println!`, it returns an error when stdout is closed.
pub fn print_line(text: impl std::fmt::Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}
