//! `cbb tail`: prints matching events as they are saved.

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use cbb_api::stream::{ReceivedBatch, StreamReader, StreamRequest};
use serde::Deserialize;
use tokio::time::Instant;

use super::query::table::{EventTable, Rows};
use super::search::describe_event;
use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::escape_control_characters;

/// A cursor that has passed no event is written at this interval.
const CURSOR_INTERVAL: Duration = Duration::from_secs(5);
/// A delay is reported once it has lasted this long.
const DELAY_WARNING_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the operating system's limit, at which the cursor cannot be read.
const MAX_LINK_COUNT: usize = 64;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum Format {
    /// Aligned columns for people
    #[default]
    Table,
    /// One JSON object per event
    Jsonl,
}

/// Print matching events as they are saved, late backlog included
///
/// Each event arrives at least once, also across failures of nodes. The stream starts at the cursor
/// of --cursor-file if that file exists, otherwise at --from, and otherwise now. What it cannot
/// deliver is reported on stderr, and makes the exit status 3.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb tail --site plant --urgent
  cbb tail --type collision --field 'speed>0.5' --format jsonl --cursor-file collisions.cursor
  cbb tail --robot cart-0412 --from 2027-01-08T14:00:00Z --exit-when-idle 5")]
pub struct Arguments {
    /// Only this site [default: every site that you may read]
    #[arg(long)]
    site: Option<String>,
    /// Only this robot; may repeat
    #[arg(long = "robot", value_name = "NAME")]
    robots: Vec<String>,
    /// Only events of this type; may repeat
    #[arg(long = "type", value_name = "TYPE")]
    types: Vec<String>,
    /// The event is flagged as urgent
    #[arg(long)]
    urgent: bool,
    /// The JSON or ROS payload has this field: PATH, or PATH then =, !=, <, <=, >, >= or ~ and a value; may repeat
    #[arg(long = "field", value_name = "CONDITION")]
    fields: Vec<String>,
    /// Show this field of the JSON or ROS payload with each event; may repeat
    #[arg(long, value_name = "PATH")]
    select: Vec<String>,
    /// Start with the events that were saved at this time, whenever they happened
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, value_parser = crate::relative_time::resolve_time)]
    from: Option<String>,
    /// Continue from the cursor in this file, and update it after the events are printed
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Exit once the stream has caught up and no event has matched for this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    exit_when_idle: Option<Duration>,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds.ok_or_else(|| "expected a number of seconds, 0 or more".to_owned())
}

/// Returns the cursor in `path`, unless the file is absent or empty.
fn read_cursor(path: &Path) -> Result<Option<String>, BadInput> {
    match std::fs::read_to_string(path) {
        Ok(text) => Ok(Some(text.trim().to_owned()).filter(|cursor| !cursor.is_empty())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(BadInput::new(format!("cannot read --cursor-file {}: {error}", path.display()))),
    }
}

/// Returns the file to which `path` leads, also if that does not exist yet.
fn resolve_links(path: &Path) -> PathBuf {
    let follow_link = |path: &PathBuf| Some(path.parent()?.join(std::fs::read_link(path).ok()?));
    std::iter::successors(Some(path.to_owned()), follow_link).take(MAX_LINK_COUNT).last().unwrap_or_default()
}

/// Replaces the file at `path` atomically, and keeps a symbolic link to it. If stdout is a file, a power loss must not keep the cursor and lose the lines before it.
fn write_cursor(path: &Path, cursor: &str) -> anyhow::Result<()> {
    let output = std::fs::File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() {
        output.sync_data().context("cannot sync standard output")?;
    }
    cbb_api::write_secret_file(&resolve_links(path), format!("{cursor}\n").as_bytes())
        .map_err(|error| BadInput::new(format!("cannot write --cursor-file {}: {error}", path.display())).into())
}

/// Returns the last byte of stdout, if stdout is a readable regular file with content.
fn read_last_output_byte() -> Option<u8> {
    // The shell opens the descriptor for writing only, so the file is opened again.
    const STDOUT_PATH: &str = "/dev/stdout";
    let offset = std::fs::metadata(STDOUT_PATH).ok().filter(std::fs::Metadata::is_file)?.len().checked_sub(1)?;
    let mut bytes = [0];
    std::fs::File::open(STDOUT_PATH).ok()?.read_exact_at(&mut bytes, offset).ok()?;
    Some(bytes[0])
}

/// Ends a partial last line of stdout, which SIGKILL or a full disk leaves in a file. Otherwise the first event of
/// this process would continue that line, and no parser could read the event.
fn terminate_partial_line() -> io::Result<()> {
    match read_last_output_byte() {
        None | Some(b'\n') => Ok(()),
        Some(_) => writeln!(io::stdout()),
    }
}

/// Writes batches to stdout.
struct Printer {
    format: Format,
    shows_site: bool,
    table: Option<EventTable>,
}

impl Printer {
    fn print_batch(&mut self, batch: &ReceivedBatch) -> anyhow::Result<()> {
        if let types @ [_, ..] = &batch.position.unknown_types[..] {
            eprintln!("warning: no robot has recorded {types:?} yet; check the spelling");
        }
        for gap in &batch.gaps {
            eprintln!("gap: {}", escape_control_characters(&gap.message));
        }
        let text = match self.format {
            Format::Jsonl => Vec::from_iter(batch.events.iter().flat_map(|event| [&event[..], b"\n"])).concat(),
            Format::Table => self.format_table(batch)?.into_bytes(),
        };
        let mut stdout = io::stdout().lock();
        stdout.write_all(&text)?;
        Ok(stdout.flush()?)
    }

    fn format_table(&mut self, batch: &ReceivedBatch) -> anyhow::Result<String> {
        #[derive(Deserialize)]
        struct EventNotes {
            site: String,
            fields: Option<Box<serde_json::value::RawValue>>,
        }
        let table = match &mut self.table {
            Some(table) => table,
            None => self.table.insert(EventTable::new(&batch.position.time_zone)?),
        };
        let mut rows = Rows::default();
        for event in &batch.events {
            let EventNotes { site, fields } = serde_json::from_slice(event)?;
            let note = describe_event(self.shows_site.then_some(&site), fields.as_ref().map(|fields| fields.get()));
            table.add_json_rows(event, note.as_deref(), &mut rows)?;
        }
        Ok(table.format_rows(&rows))
    }
}

fn warn_of_delay(delayed_count: usize) {
    eprintln!(
        "warning: the events of {delayed_count} shards or ranges are delayed until their replicas answer or their schemas arrive"
    );
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let Arguments { site, robots, types, urgent, fields, select, from, cursor_file, exit_when_idle, format } =
        arguments;
    let cursor = cursor_file.as_deref().map(read_cursor).transpose()?.flatten();
    let mut printer = Printer { format, shows_site: site.is_none(), table: None };
    let request = StreamRequest { site, robots, types, fields, select, urgent, from, cursor };
    let mut reader = StreamReader::new(context.create_client()?, request, exit_when_idle);
    terminate_partial_line()?;

    let (mut status, mut cursor_time, mut delay_warning_time) = (ExitStatus::Success, None::<Instant>, None);
    loop {
        let batch = reader.read_batch().await?;
        printer.print_batch(&batch)?;
        let (now, ReceivedBatch { events, gaps, position, is_idle }) = (Instant::now(), batch);
        let is_cursor_due = is_idle || cursor_time.is_none_or(|time| now - time >= CURSOR_INTERVAL);
        if let Some(path) = cursor_file.as_ref().filter(|_| !events.is_empty() || !gaps.is_empty() || is_cursor_due) {
            write_cursor(path, &position.cursor)?;
            cursor_time = Some(now);
        }
        if position.delayed_count == 0 {
            delay_warning_time = Some(now + DELAY_WARNING_TIMEOUT);
        } else if is_idle || delay_warning_time.take_if(|time| now >= *time).is_some() {
            warn_of_delay(position.delayed_count);
        }
        if !gaps.is_empty() || (is_idle && position.delayed_count > 0) {
            status = ExitStatus::Incomplete;
        }
        if is_idle {
            return Ok(status);
        }
    }
}
