//! `cbb search`: finds single events by type, robot, zone, text or JSON field.

use cbb_api::Request;
use cbb_api::query::{SEARCH_PATH, SearchRequest, SearchResponse, SelectionRequest};
use cbb_server::http::explain::convert_search;
use jiff::{SignedDuration, Timestamp};

use super::query::offline::{self, BundleArguments};
use super::query::table::EventTable;
use crate::context::Context;
use crate::destination::Destination;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters};
use crate::selection::{SelectionArguments, warn_of_unknown_types};

/// The range that is searched when `--from` is omitted.
const DEFAULT_RANGE: SignedDuration = SignedDuration::from_hours(24);
const MAX_NAMED_ROBOTS: usize = 5;

/// Find events by type, robot, zone, text or JSON field, in a range of any length
///
/// Without --from and --to, the last 24 hours are searched. Here --zone and --near apply to each
/// event, not to its robot.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb search --site plant --urgent --newest-first
  cbb search --site plant --robot cart-0412 --type motor_fault --from 2026-01-01T00:00:00Z
  cbb search --site plant --field 'motor.current>12' --field state=blocked --format json
  cbb search --bundle incident.cbb --trust-root trust-root.json --text obstacle")]
pub struct Arguments {
    /// The payload contains this text; case matters
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// The payload is JSON with this field: PATH, or PATH then =, !=, <, <=, >, >= or ~ and a value; may repeat
    #[arg(long = "field", value_name = "CONDITION")]
    fields: Vec<String>,
    /// The event is flagged as urgent
    #[arg(long)]
    urgent: bool,
    /// Return the latest matches, latest first
    #[arg(long)]
    newest_first: bool,
    /// Return at most this many events [default: 100]
    #[arg(long)]
    limit: Option<usize>,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    #[command(flatten)]
    bundle: BundleArguments,
    #[command(flatten)]
    selection: SelectionArguments,
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &Context) -> CommandResult {
    let Arguments { text, fields, urgent, newest_first, limit, .. } = arguments;
    let mut request =
        SearchRequest { selection: SelectionRequest::default(), text, fields, urgent, newest_first, limit };
    let mut stdout = Destination::Stdout;
    let progress = crate::destination::start_spinner("searching");
    let json = match arguments.bundle.open_answer()? {
        Some(answer) => {
            let mut selection = offline::resolve_selection(&answer, &arguments.selection)?;
            // The bundle's own area is no default here, since it would filter single events.
            selection.zones.clone_from(&arguments.selection.zones);
            selection.near = selection.near.filter(|_| arguments.selection.near.is_some());
            let search = convert_search(&request, selection).map_err(BadInput::new)?;
            let list = search.answer_from(&answer).map_err(BadInput::new)?;
            offline::encode_event_list(answer, list).await?
        }
        None => {
            request.selection = add_default_range(arguments.selection).to_request()?;
            context.create_client()?.fetch_bytes(&Request::post(SEARCH_PATH, &request)).await?
        }
    };
    progress.finish_and_clear();
    let response: SearchResponse = serde_json::from_slice(&json)?;
    warn_of_unknown_types(response.unknown_types.clone());
    match arguments.format {
        ListFormat::Json => stdout.write_bytes(&json)?,
        ListFormat::Table => stdout.write_bytes(describe_matches(&response)?.as_bytes())?,
    }
    stdout.commit()?;
    Ok(if response.timed_out { ExitStatus::Incomplete } else { ExitStatus::Success })
}

fn add_default_range(mut selection: SelectionArguments) -> SelectionArguments {
    let now = Timestamp::now();
    if selection.to.is_none() {
        selection.from.get_or_insert_with(|| (now - DEFAULT_RANGE).to_string());
        selection.to = Some(now.to_string());
    }
    selection
}

fn describe_matches(response: &SearchResponse) -> anyhow::Result<String> {
    let mut text = EventTable::new(&response.time_zone)?.format_events(&response.events);
    let separator = if text.is_empty() { "" } else { "\n" };
    let more = if response.truncated { "; there are more, so raise --limit or narrow the range" } else { "" };
    text += &format!("{separator}matches: {}{more}\n", response.events.len());
    if response.timed_out {
        text += "INCOMPLETE: the search timed out; narrow the range, or name a robot or a type\n";
    }
    let robots = &response.possibly_incomplete;
    if !robots.is_empty() {
        let names: Vec<_> =
            robots.iter().take(MAX_NAMED_ROBOTS).map(|row| format!("{} ({})", row.robot, row.reason)).collect();
        let ellipsis = if robots.len() > MAX_NAMED_ROBOTS { ", …" } else { "" };
        let names = escape_control_characters(&names.join(", ")).into_owned();
        text += &format!("robots that may have further matches: {}: {names}{ellipsis}\n", robots.len());
    }
    Ok(text)
}
