//! `cbb explain`: what led to one event, or how two events are ordered.

use std::path::{Path, PathBuf};

use cbb_api::Request;
use cbb_api::query::{AncestorsResponse, EXPLAIN_PATH, ExplainRequest, RelationResponse};
use cbb_api::warnings::read_warnings;
use cbb_http::explain::convert_question;

use super::event_list::EventListReader;
use super::query::offline::BundleArguments;
use super::query::table::EventTable;
use crate::context::CommandContext;
use crate::destination::Destination;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters};
use crate::warnings::{print_warnings, write_warnings};

/// Show what led to an event, or whether one event happened before another
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb explain cart-0412:81723
  cbb explain cart-0412 --at 14:02:31 --date 2027-01-08 --since 2min --type brake
  cbb explain forklift-07:5521 cart-0412:81723 --format json
  cbb explain forklift-07:5521 cart-0412:81723 --proof path.cbb
  cbb explain cart-0412:81723@3fa9 --bundle incident.cbb --trust-root trust-root.json")]
pub struct Arguments {
    /// The event. The hash, or a prefix of it, picks one of several with the same number. With --at, a robot
    #[arg(value_name = "ROBOT:SEQUENCE[@HASH]")]
    event: String,
    /// The event to compare it with
    #[arg(value_name = "ROBOT:SEQUENCE[@HASH]")]
    other_event: Option<String>,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    /// For one event: list at most this many ancestors [default: 50]
    #[arg(long, conflicts_with = "other_event")]
    limit: Option<usize>,
    /// Explain the robot's last event that can be at or before this time
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, value_parser = crate::relative_time::resolve_time, conflicts_with = "other_event")]
    at: Option<String>,
    /// For one event: go back to this time, or by a duration such as 30s
    #[arg(long, value_name = "TIME|DURATION", allow_hyphen_values = true, value_parser = crate::relative_time::resolve_time, conflicts_with = "other_event")]
    since: Option<String>,
    /// The date of --at and --since when they are times of day
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<String>,
    /// For one event: list only ancestors of this type; may repeat
    #[arg(long = "type", value_name = "TYPE", conflicts_with = "other_event")]
    types: Vec<String>,
    /// For one event: list its latest ancestors, however routine they are
    #[arg(long, conflicts_with = "other_event")]
    no_fold: bool,
    /// For two events: also write their hash path as a small bundle, which `cbb verify` checks
    #[arg(long, value_name = "FILE", requires = "other_event", conflicts_with = "bundle")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    bundle: BundleArguments,
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let Arguments { event, other_event, limit, at, since, date, types, no_fold, format, .. } = arguments;
    let request = ExplainRequest { event, other_event, limit, at, since, date, types, no_fold, proof: false };
    let write_list = async |mut reader: EventListReader, stdout: &mut Destination| {
        let header = reader.read_header(|_| ()).await?;
        let warnings = header.get_warnings()?;
        if format == ListFormat::Json {
            print_warnings(&warnings);
            return reader.copy_json(&header, stdout).await;
        }
        let mut table = EventTable::new(&header.get_time_zone()?)?;
        let rows = reader.read_rows(&table, &[]).await?;
        let events = table.format_rows(&rows);
        let text = match &request.other_event {
            None => describe_ancestors(&header.parse_fields()?, &table, &events),
            Some(other) => {
                describe_relation(&request.event, other, &header.parse_fields()?, &events, rows.has_observed_event)
            }
        };
        let separator = if warnings.is_empty() { "" } else { "\n" };
        stdout.write_bytes(format!("{text}{separator}").as_bytes())?;
        write_warnings(&warnings, stdout)
    };
    let mut stdout = Destination::stdout();
    match arguments.bundle.open_answer()? {
        Some(answer) => {
            let question = convert_question(&request, &answer.get_header().site.time_zone).map_err(BadInput::new)?;
            let list = question.answer_from(&answer, false).map_err(BadInput::new)?;
            write_list(EventListReader::from_answer(answer, list), &mut stdout).await?;
        }
        None => {
            // Only the node knows the time zone, but bad input is refused without it.
            convert_question(&request, "UTC").map_err(BadInput::new)?;
            let (client, request) = (context.create_client()?, Request::post(EXPLAIN_PATH, &request));
            let download =
                async |stdout: &mut _| write_list(EventListReader::fetch(&client, &request).await?, stdout).await;
            stdout.write_with_failover(&client, download).await?;
        }
    }
    stdout.commit()?;
    if let Some(path) = &arguments.proof {
        return write_proof(context, ExplainRequest { proof: true, ..request }, path).await;
    }
    Ok(ExitStatus::Success)
}

async fn write_proof(context: &CommandContext, request: ExplainRequest, path: &Path) -> CommandResult {
    let mut destination = Destination::open(Some(path))?;
    let client = context.create_client()?;
    let download = async |destination: &mut Destination| {
        let mut response = client.send_request(&Request::post(EXPLAIN_PATH, &request)).await?;
        while let Some(chunk) = response.read_chunk().await? {
            destination.write_bytes(&chunk)?;
        }
        Ok(response)
    };
    let response = destination.write_with_failover(&client, download).await?;
    destination.commit()?;
    eprintln!("wrote {}", path.display());
    Ok(super::export::report_bundle_warnings(&read_warnings(&response), false))
}

fn describe_ancestors(response: &AncestorsResponse, table: &EventTable, events: &str) -> String {
    let event = format!("{}:{}", escape_control_characters(&response.robot), response.sequence);
    let mut notes = Vec::from_iter(response.folded.iter().map(|fold| {
        let [from, to] = [&fold.earliest, &fold.latest].map(|time| table.format_time_text(time));
        format!("folded: {} more {} events of {}, from {from} to {to}", fold.count, fold.event_type, fold.robot)
    }));
    for (is_set, note) in [
        (!response.folded.is_empty(), "--type or --no-fold lists folded events."),
        (response.truncated, "Other ancestors are omitted; raise --limit or give an earlier --since."),
    ] {
        notes.extend(is_set.then(|| note.to_owned()));
    }
    let separator = if notes.is_empty() { "" } else { "\n" };
    let notes: String = notes.iter().map(|note| format!("{}\n", escape_control_characters(note))).collect();
    format!("What led to {event}, in causal order:\n\n{events}{separator}{notes}")
}

fn describe_relation(first: &str, second: &str, response: &RelationResponse, path: &str, is_observed: bool) -> String {
    let verb = if is_observed || response.possibly_delayed { "was recorded" } else { "happened" };
    let basis = response.time_basis.as_deref().unwrap_or_default().replace('_', " ");
    let path_basis = match response.proven_by_hashes {
        true => "along this hash path",
        false => "by signed sequence numbers only; hashes do not prove it",
    };
    let sentence = match response.relation.as_str() {
        "happened_before" => format!("{first} {verb} before {second}, {path_basis}:"),
        "happened_after" => format!("{first} {verb} after {second}, {path_basis}:"),
        "earlier_by_time" => {
            format!("{first} is earlier than {second} by {basis} time bounds; no hash path was found.")
        }
        "later_by_time" => format!("{first} is later than {second} by {basis} time bounds; no hash path was found."),
        _ => format!(
            "The order of {first} and {second} is unknown: neither a hash path nor their time bounds decide it."
        ),
    };
    let mut text = format!("{}\n", escape_control_characters(&sentence));
    if !path.is_empty() {
        text += &format!("\n{path}");
    }
    text
}
