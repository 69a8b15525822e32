//! `cbb explain`: what led to one event, or how two events are ordered.

use std::path::{Path, PathBuf};

use cbb_api::Request;
use cbb_api::query::{AncestorsResponse, EXPLAIN_PATH, ExplainRequest, RelationResponse};
use cbb_server::http::explain::convert_question;

use super::query::offline::{self, BundleArguments};
use super::query::table::EventTable;
use crate::context::Context;
use crate::destination::Destination;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters};

/// Show what led to an event, or whether one event happened before another
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb explain cart-0412:81723
  cbb explain forklift-07:5521 cart-0412:81723 --format json
  cbb explain forklift-07:5521 cart-0412:81723 --proof path.cbb
  cbb explain cart-0412:81723@3fa9 --bundle incident.cbb --trust-root trust-root.json")]
pub struct Arguments {
    /// The event. The hash, or a prefix of it, picks one of several with the same number
    #[arg(value_name = "ROBOT:SEQUENCE[@HASH]")]
    event: String,
    /// The event to compare it with
    #[arg(value_name = "ROBOT:SEQUENCE[@HASH]")]
    other_event: Option<String>,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    /// For one event: list at most this many of its latest ancestors [default: 50]
    #[arg(long, conflicts_with = "other_event")]
    limit: Option<usize>,
    /// For two events: also write their hash path as a small bundle, which `cbb verify` checks
    #[arg(long, value_name = "FILE", requires = "other_event", conflicts_with = "bundle")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    bundle: BundleArguments,
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &Context) -> CommandResult {
    let Arguments { event, other_event, limit, .. } = arguments;
    let request = ExplainRequest { event, other_event, limit, proof: false };
    let question = convert_question(&request).map_err(BadInput::new)?;
    let json = match arguments.bundle.open_answer()? {
        Some(answer) => {
            let list = question.answer_from(&answer, false).map_err(BadInput::new)?;
            offline::encode_event_list(answer, list).await?
        }
        None => context.create_client()?.fetch_bytes(&Request::post(EXPLAIN_PATH, &request)).await?,
    };
    let output = match (arguments.format, &request.other_event) {
        (ListFormat::Json, _) => json.to_vec(),
        (ListFormat::Table, None) => describe_ancestors(&serde_json::from_slice(&json)?)?.into_bytes(),
        (ListFormat::Table, Some(other)) => {
            describe_relation(&request.event, other, &serde_json::from_slice(&json)?)?.into_bytes()
        }
    };
    let mut stdout = Destination::Stdout;
    stdout.write_bytes(&output)?;
    stdout.commit()?;
    if let Some(path) = &arguments.proof {
        return write_proof(context, ExplainRequest { proof: true, ..request }, path).await;
    }
    Ok(ExitStatus::Success)
}

async fn write_proof(context: &Context, request: ExplainRequest, path: &Path) -> CommandResult {
    let mut destination = Destination::open(Some(path))?;
    let mut response = context.create_client()?.send_request(&Request::post(EXPLAIN_PATH, &request)).await?;
    while let Some(chunk) = response.read_chunk().await? {
        destination.write_bytes(&chunk)?;
    }
    destination.commit()?;
    eprintln!("wrote {}", path.display());
    Ok(if super::export::print_log_warning(&response) { ExitStatus::Incomplete } else { ExitStatus::Success })
}

fn describe_ancestors(response: &AncestorsResponse) -> anyhow::Result<String> {
    let event = format!("{}:{}", escape_control_characters(&response.robot), response.sequence);
    let table = EventTable::new(&response.time_zone)?.format_events(&response.events);
    let note = match (response.truncated, response.search_complete) {
        (true, _) => "\nEarlier ancestors are omitted; raise --limit to see more.\n",
        (false, false) => "\nNot every earlier entry was searched, so there can be further ancestors.\n",
        (false, true) => "",
    };
    Ok(format!("What led to {event}, in causal order:\n\n{table}{note}"))
}

fn describe_relation(first: &str, second: &str, response: &RelationResponse) -> anyhow::Result<String> {
    let basis = response.time_basis.as_deref().unwrap_or_default().replace('_', " ");
    let path_basis = match response.proven_by_hashes {
        true => "along this hash path",
        false => "by signed sequence numbers only; hashes do not prove it",
    };
    let sentence = match response.relation.as_str() {
        "happened_before" => format!("{first} happened before {second}, {path_basis}:"),
        "happened_after" => format!("{first} happened after {second}, {path_basis}:"),
        "earlier_by_time" => {
            format!("{first} is earlier than {second} by {basis} time bounds; no hash path was found.")
        }
        "later_by_time" => format!("{first} is later than {second} by {basis} time bounds; no hash path was found."),
        _ => format!(
            "The order of {first} and {second} is unknown: neither a hash path nor their time bounds decide it."
        ),
    };
    let mut text = format!("{}\n", escape_control_characters(&sentence));
    if !response.path.is_empty() {
        text += &format!("\n{}", EventTable::new(&response.time_zone)?.format_events(&response.path));
    }
    if response.edges.iter().any(|edge| edge == "chain_with_omissions") {
        text += "\nSome entries between two steps of one chain are missing or were not read, and could hide a fork.\n";
    }
    if !response.search_complete {
        text += "A path may exist through entries that were not searched.\n";
    }
    Ok(text)
}
