//! `cbb erase`.

use cbb_api::erasure::{EraseRequest, ErasureReport, KeepingHold, NoncurrentVersions};
use cbb_warning::format_count;

use crate::context::CommandContext;
use crate::destination::start_spinner;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_line, print_table};
use crate::selection::SelectionArguments;

/// The table format lists this many of the robots that can still upload.
const MAX_LISTED_ROBOTS: usize = 20;

/// Erase the payloads of the selected events for good, also if they are uploaded later
#[derive(clap::Args)]
#[command(
    after_help = "The events are the results of `cbb query` with the same selection. Their headers stay, so proofs still verify.
The command names what it must keep. It exits 1 if a node or a table can still have a copy; repeat it then.

Examples:
  cbb erase --site plant --robot cart-7 --type camera --date 2027-01-08 --from 14:00 --to 15:00 --reason DSR-17 --dry-run
  cbb erase --site plant --robot cart-7 --type camera --date 2027-01-08 --from 14:00 --to 15:00 --reason DSR-17"
)]
pub struct Arguments {
    /// Why the payloads are erased. It is logged for good, so give a reference and no personal data
    #[arg(long, value_name = "TEXT")]
    reason: String,
    /// Change nothing, and report what would be erased and kept
    #[arg(long)]
    dry_run: bool,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    #[command(flatten)]
    selection: SelectionArguments,
}

/// Returns one line for each thing that the erasure of `report` must keep.
fn list_kept_lines(report: &ErasureReport) -> Vec<String> {
    let format_name =
        |name: &Option<String>| name.as_ref().map_or("of another site".into(), |name| format!("{name:?}"));
    let holds = report.holds.iter().map(|KeepingHold { name, event_count }| {
        format!("{}, until hold {} ends", format_count(*event_count, "held event"), format_name(name))
    });
    let retained = report.retained_events.iter().map(|(name, count)| {
        format!("{} of type {name:?}, because retained events never expire", format_count(*count, "retained event"))
    });
    let bundles =
        report.case_bundles.iter().map(|name| format!("the bundle of case {}, until it is closed", format_name(name)));
    let versions = report.noncurrent_versions.iter().map(|NoncurrentVersions { prefix, count }| {
        let count = count.map_or("the store refuses to list them".into(), |count| format!("{count} now"));
        format!("the noncurrent versions below {prefix} ({count}), until you or a lifecycle rule deletes them")
    });
    let undecided = (report.undecided_events > 0).then(|| {
        let count = format_count(report.undecided_events, "undecided event");
        format!("{count}, until a robot's backlog shows whether the selection includes them")
    });
    holds.chain(undecided).chain(retained).chain(bundles).chain(versions).collect()
}

fn print_report(report: &ErasureReport, is_dry_run: bool) -> std::io::Result<()> {
    if !report.robots.is_empty() {
        print_table(
            ["ROBOT", "PAYLOADS"],
            report.robots.iter().map(|(name, count)| [name.clone(), count.to_string()]),
        )?;
    }
    let [erased, kept] = if is_dry_run { ["Would erase", "Would keep"] } else { ["Erased", "Kept"] };
    print_line(format!("{erased} {}.", format_count(report.erased_events, "payload")))?;
    if report.previously_expired_events > 0 {
        print_line(format!("{} had expired before.", format_count(report.previously_expired_events, "other payload")))?;
    }
    list_kept_lines(report).iter().try_for_each(|line| print_line(format!("{kept} {line}.")))?;
    if let robots @ [_, ..] = &report.pending_robots[..] {
        print_line(format!(
            "The erasure also applies to what {} can still upload, such as {:?}.",
            format_count(robots.len() as u64, "robot"),
            &robots[..robots.len().min(MAX_LISTED_ROBOTS)]
        ))?;
    }
    Ok(())
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let Arguments { reason, dry_run, format, selection } = arguments;
    let id: u32 = u32::from_le_bytes(cbb_platform::Platform::system().generate_random());
    let request = EraseRequest { id: id.into(), selection: selection.to_request()?, reason, dry_run };
    let progress = start_spinner(if dry_run { "Counting" } else { "Erasing" });
    let report = context.create_client()?.erase_payloads(&request).await?;
    progress.finish_and_clear();
    match format {
        ListFormat::Json => print_json(&report)?,
        ListFormat::Table => print_report(&report, dry_run)?,
    }
    if !report.unrecorded_types.is_empty() {
        eprintln!("warning: no robot of the site has recorded {:?}; check the spelling", report.unrecorded_types);
    }
    report.errors.iter().for_each(|error| eprintln!("error: {}", escape_control_characters(error)));
    if !report.errors.is_empty() && !dry_run {
        eprintln!("error: no read serves the payloads any more, but a copy can still be stored; repeat the command");
    }
    Ok(if report.errors.is_empty() { ExitStatus::Success } else { ExitStatus::Failure })
}
