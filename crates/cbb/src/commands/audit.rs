//! `cbb audit`.

use cbb_api::Request;
use cbb_api::audit::{AUDIT_PATH, AuditEntryInfo, AuditList, DEFAULT_AUDIT_LIMIT, UnverifiedPeriodInfo};
use futures::future::join_all;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_table, shorten_time};

/// How much of an entry's details the table shows.
const DETAILS_CHARACTER_COUNT: usize = 160;
/// How many of the newest unverified periods are printed.
const MAX_PRINTED_PERIODS: usize = 5;

/// Verify and list the audit log of queries, exports, holds and administrative acts
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb audit --action export
  cbb audit --user alice --from 2027-01-01T00:00:00Z --format json

Exits with status 3 if entries were changed or removed, cannot be reached, or left with a lost node.
Periods that no running node has attested, as around a restart, are listed as unverified.")]
pub struct Arguments {
    /// Only entries from this time on: RFC 3339, a date in UTC, or a time before now such as -5min
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, value_parser = crate::relative_time::resolve_time)]
    from: Option<String>,
    /// Only entries up to this time
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, value_parser = crate::relative_time::resolve_time)]
    to: Option<String>,
    /// Only this user's entries
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Only this action, such as export, robot or robot.revoke
    #[arg(long)]
    action: Option<String>,
    /// Only entries that concern this site
    #[arg(long)]
    site: Option<String>,
    /// How many of the newest matching entries to list
    #[arg(long, value_name = "N", default_value_t = DEFAULT_AUDIT_LIMIT)]
    limit: usize,
    /// Also exit with status 3 if any period is unverified
    #[arg(long)]
    strict: bool,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let request = Request::get(AUDIT_PATH)
        .with_parameter("from", arguments.from)
        .with_parameter("to", arguments.to)
        .with_parameter("user", arguments.user)
        .with_parameter("action", arguments.action)
        .with_parameter("site", arguments.site)
        .with_parameter("limit", Some(arguments.limit));
    // The listing names its own gaps.
    let client = context.create_client()?.with_cached_response_handler(|| {});
    let mut list: AuditList = client.fetch_json(&request).await?;
    if !list.unreachable_nodes.is_empty() {
        // This client may reach a node that is cut off from its peers.
        let request = request.with_parameter("local", Some(true));
        let fetch_list = async |index| client.with_single_endpoint(index).fetch_json(&request).await;
        for local_list in join_all((0..client.endpoint_count()).map(fetch_list)).await.into_iter().flatten() {
            list.merge_local_list(local_list, arguments.limit);
        }
    }
    match arguments.format {
        ListFormat::Json => print_json(&list)?,
        ListFormat::Table => print_table(
            ["TIME", "USER", "ACTION", "SITE", "NODE", "DETAILS"],
            list.entries.into_iter().map(format_row),
        )?,
    }
    if list.truncated {
        eprintln!("These are the newest {} entries; use --limit or --to for older ones.", arguments.limit);
    }
    for problem in &list.problems {
        eprintln!("incomplete: {}", escape_control_characters(problem));
    }
    if arguments.strict || matches!(arguments.format, ListFormat::Table) {
        print_unverified_periods(list.unverified.clone());
    }
    let is_complete = list.problems.is_empty() && (list.unverified.is_empty() || !arguments.strict);
    Ok(if is_complete { ExitStatus::Success } else { ExitStatus::Incomplete })
}

fn print_unverified_periods(mut periods: Vec<UnverifiedPeriodInfo>) {
    periods.sort_by_cached_key(|period| period.to.parse::<jiff::Timestamp>().ok());
    let omitted_count = periods.len().saturating_sub(MAX_PRINTED_PERIODS);
    for UnverifiedPeriodInfo { node, from, to } in &periods[omitted_count..] {
        let (node, from, to) = (escape_control_characters(node), shorten_time(from), shorten_time(to));
        eprintln!("unverified: no process of {node} has attested its entries from {from} to {to}");
    }
    if omitted_count > 0 {
        eprintln!("unverified: {omitted_count} earlier period(s); --format json lists all of them");
    }
}

fn format_row(entry: AuditEntryInfo) -> [String; 6] {
    let mut details = entry.details.to_string();
    if let Some((index, _)) = details.char_indices().nth(DETAILS_CHARACTER_COUNT) {
        details.replace_range(index.., "...");
    }
    [shorten_time(&entry.time), entry.user, entry.action, entry.site.unwrap_or("-".to_owned()), entry.node, details]
}
