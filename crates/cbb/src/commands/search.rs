//! `cbb search`: finds or counts single events by type, robot, zone, text or payload field.

use cbb_api::Request;
use cbb_api::query::{SEARCH_PATH, SearchRequest, SearchResponse, SelectionRequest};
use cbb_http::search::convert_search;
use cbb_warning::{WarningKind, is_complete};
use jiff::{SignedDuration, Timestamp};

use super::event_list::{EventListReader, Header};
use super::query::offline::{self, BundleArguments};
use super::query::table::EventTable;
use crate::context::CommandContext;
use crate::destination::{Destination, set_progress_template, start_spinner};
use crate::exit::{BadInput, CommandResult};
use crate::output::{ListFormat, print_rows};
use crate::selection::SelectionArguments;
use crate::warnings::{choose_exit_status, print_warnings, write_warnings};

/// The range that is searched when `--from` is omitted.
const DEFAULT_RANGE: SignedDuration = SignedDuration::from_hours(24);

/// Find or count events by type, robot, zone, text or payload field, in a range of any length
///
/// Without --site, every site that you may read is searched, and without --from and --to, all of --date or
/// the last 24 hours. Here --zone and --near apply to each event, not to its robot.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb search --site plant --urgent --newest-first
  cbb search --type emergency_stop --from 2026-01-01T00:00:00Z --count-by site,day
  cbb search --site plant --robot cart-0412 --type motor_fault --from 2026-01-01T00:00:00Z
  cbb search --site plant --field 'motor.current>12' --field state=blocked --format json
  cbb search --bundle incident.cbb --trust-root trust-root.json --text obstacle")]
pub struct Arguments {
    /// The payload contains this text; case matters
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// The JSON or ROS payload has this field: PATH, or PATH then =, !=, <, <=, >, >= or ~ and a value; may repeat
    #[arg(long = "field", value_name = "CONDITION")]
    fields: Vec<String>,
    /// Show this field of the JSON or ROS payload with each event; may repeat
    #[arg(long, value_name = "PATH", conflicts_with_all = ["count", "count_by"])]
    select: Vec<String>,
    /// The event is flagged as urgent
    #[arg(long)]
    urgent: bool,
    /// Return the latest matches, latest first
    #[arg(long)]
    newest_first: bool,
    /// Return at most this many events [default: 100]
    #[arg(long)]
    limit: Option<usize>,
    /// Count all matches instead of listing them
    #[arg(long, conflicts_with_all = ["limit", "newest_first"])]
    count: bool,
    /// Count all matches by these fields, separated by commas
    #[arg(long, value_name = "FIELD", value_delimiter = ',', conflicts_with_all = ["limit", "newest_first"],
        value_parser = ["site", "robot", "zone", "type", "hour", "day", "week"])]
    count_by: Vec<String>,
    /// Return what has been found after this long, and exit 3 [default: 60]
    #[arg(long = "timeout", value_name = "SECONDS")]
    timeout_seconds: Option<u64>,
    /// Exit with status 3 unless the answer is known to be complete
    #[arg(long)]
    require_complete: bool,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    #[command(flatten)]
    bundle: BundleArguments,
    #[command(flatten)]
    selection: SelectionArguments,
}

/// Returns whether `response` lacks replicas or a confirmed registry.
fn is_degraded(response: &SearchResponse) -> bool {
    let robots = &response.possibly_incomplete;
    robots.iter().any(|robot| robot.reason == cbb_evidence::Reason::ReplicasUnavailable.as_str())
        || response.warnings.iter().any(|warning| warning.kind == WarningKind::RegistryUnconfirmed)
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let Arguments { text, fields, select, urgent, newest_first, limit, count, count_by, timeout_seconds, .. } =
        arguments;
    let count_by = (count || !count_by.is_empty()).then_some(count_by);
    let progress = start_spinner("searching");
    let mut request = SearchRequest {
        selection: SelectionRequest::default(),
        text,
        fields,
        select,
        urgent,
        newest_first,
        limit,
        count_by,
        timeout_seconds,
        progress: !progress.is_hidden(),
    };
    let show_progress = |percent: u64| {
        set_progress_template(&progress, "{spinner} {msg} {wide_bar} {percent}%");
        progress.set_length(100);
        progress.set_position(percent);
    };
    let count_by = request.count_by.clone().unwrap_or_default();
    let read_header = async |mut reader: EventListReader| {
        let header = reader.read_header(show_progress).await?;
        anyhow::Ok((reader, header))
    };
    let write_list = async |(reader, header): (EventListReader, Header), stdout: &mut Destination| {
        progress.finish_and_clear();
        let response: SearchResponse = header.parse_fields()?;
        if arguments.format == ListFormat::Json {
            reader.copy_json(&header, stdout).await?;
            print_warnings(&response.warnings);
        } else {
            let mut table = EventTable::new(&response.time_zone)?;
            let describe_match = |(index, site): (usize, &String)| {
                let site = Some(site.as_str()).filter(|_| response.sites.len() > 1);
                describe_event(site, response.event_fields.get(index).map(|fields| fields.get()))
            };
            let notes = Vec::from_iter(response.event_sites.iter().enumerate().filter_map(describe_match));
            let rows = reader.read_rows(&table, &notes).await?;
            let has_counts = print_counts(count_by.clone(), &response)?;
            let separator = if has_counts || rows.get_count() > 0 { "\n" } else { "" };
            stdout.write_bytes(
                format!("{}{separator}{}", table.format_rows(&rows), describe_matches(&response)).as_bytes(),
            )?;
            write_warnings(&response.warnings, stdout)?;
        }
        anyhow::Ok(response)
    };
    let mut stdout = Destination::stdout();
    let response = match arguments.bundle.open_answer()? {
        Some(answer) => {
            let mut selection = offline::resolve_selection(&answer, &arguments.selection)?;
            // The bundle's own area is no default here, since it would filter single events.
            selection.zones.clone_from(&arguments.selection.zones);
            selection.near = selection.near.filter(|_| arguments.selection.near.is_some());
            let search = convert_search(&request, vec![selection]).map_err(BadInput::new)?;
            let list = search.answer_from(&answer).map_err(BadInput::new)?;
            write_list(read_header(EventListReader::from_answer(answer, list)).await?, &mut stdout).await?
        }
        None => {
            request.selection = add_defaults(arguments.selection).to_request()?;
            let client = context.create_client()?;
            let fetch_list = async |request: &SearchRequest| {
                read_header(EventListReader::fetch(&client, &Request::post(SEARCH_PATH, request)).await?).await
            };
            let download = async |stdout: &mut _| {
                let mut list = fetch_list(&request).await?;
                // Progress lines precede the answer, so their response lacks the header that makes a client fail over.
                if request.progress && is_degraded(&list.1.parse_fields()?) {
                    list = fetch_list(&SearchRequest { progress: false, ..request.clone() }).await?;
                }
                write_list(list, stdout).await
            };
            stdout.write_with_failover(&client, download).await?
        }
    };
    stdout.commit()?;
    Ok(choose_exit_status(&response.warnings, arguments.require_complete || response.timed_out))
}

/// Returns the start of an event's notes in a table: its site, and the JSON of its selected fields.
pub(super) fn describe_event(site: Option<&str>, fields: Option<&str>) -> Option<String> {
    let notes = site.map(|site| format!("site {site}")).into_iter().chain(fields.map(str::to_owned));
    notes.reduce(|left, right| format!("{left}, {right}"))
}

fn add_defaults(mut selection: SelectionArguments) -> SelectionArguments {
    selection.site.get_or_insert_default();
    let now = Timestamp::now();
    if let Some(date) = &selection.date {
        selection.from.get_or_insert_with(|| date.clone());
        selection.to.get_or_insert_with(|| date.clone());
    } else if selection.to.is_none() {
        selection.from.get_or_insert_with(|| (now - DEFAULT_RANGE).to_string());
        selection.to = Some(now.to_string());
    }
    selection
}

/// Prints the counts by `fields`, and returns whether there were any.
fn print_counts(mut fields: Vec<String>, response: &SearchResponse) -> std::io::Result<bool> {
    if fields.is_empty() || response.counts.is_empty() {
        return Ok(false);
    }
    fields.push("count".into());
    let format_cell = |value: &serde_json::Value| match value {
        serde_json::Value::Null => "-".into(),
        serde_json::Value::String(text) => text.clone(),
        count => count.to_string(),
    };
    let rows = response.counts.iter().map(|row| fields.iter().map(|field| format_cell(&row[field])).collect());
    print_rows(fields.iter().map(|field| field.to_uppercase()).collect(), rows).map(|()| true)
}

fn describe_matches(response: &SearchResponse) -> String {
    let count = response.total_count.unwrap_or(response.event_sites.len() as u64);
    let more =
        if response.truncated { "; there are more, so raise --limit, narrow the range or use --count" } else { "" };
    let sites = if response.sites.len() > 1 { format!(" in {} sites", response.sites.len()) } else { String::new() };
    let verdict = if is_complete(&response.warnings) { "" } else { "INCOMPLETE: there may be further matches\n" };
    format!("matches: {count}{sites}{more}\n{verdict}")
}
