//! `cbb case`.

use std::path::{Path, PathBuf};

use cbb_api::cases::{
    AddCaseNote, CASE_NOTES_PATH, CASE_PINS_PATH, CASES_PATH, CLOSE_CASE_PATH, CaseEventInfo, CaseInfo, CaseList,
    CreateCase, CreatedCase, EXPORT_CASE_PATH, ExportCase, NameRequest, SAVED_AT_HEADER, SHOW_CASE_PATH, SetCasePin,
};
use cbb_api::query::ResultCounts;
use cbb_api::warnings::read_warnings;
use cbb_api::{Client, Request};
use indicatif::HumanBytes;

use super::hold::{format_filters, warn_of_expired_robots};
use crate::context::CommandContext;
use crate::destination::Destination;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_line, print_table, shorten_time};
use crate::selection::SelectionArguments;

/// Preserve an incident: its hold, its notes and its saved bundle
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb case create claim-2291 --site plant --zone dock-7 --date 2027-01-08 --from 14:02:10 --to 14:02:40
  cbb case list
  cbb case show claim-2291
  cbb case pin claim-2291 cart-0412:81723
  cbb case note claim-2291 'braked late' --event cart-0412:81723
  cbb case export claim-2291 --output incident.cbb
  cbb case close claim-2291")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[arg(long, value_enum, default_value_t, global = true)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Open a case, which holds its selection and saves its bundle
    Create {
        /// A name that no listed case has
        name: String,
        #[command(flatten)]
        selection: Box<SelectionArguments>,
    },
    /// List the open cases
    List {
        /// Only this site
        #[arg(long)]
        site: Option<String>,
        /// Also list closed cases
        #[arg(long)]
        all: bool,
    },
    /// Show a case with its events, pins and notes
    Show {
        /// The case's name
        name: String,
    },
    /// Add a note, which everyone who may read the case's site sees
    Note {
        /// The case's name
        name: String,
        /// The note
        #[arg(allow_hyphen_values = true)]
        text: String,
        /// The event that the note is about
        #[arg(long, value_name = "ROBOT:SEQUENCE")]
        event: Option<String>,
    },
    /// Mark an event as important to the case
    Pin {
        /// The case's name
        name: String,
        #[arg(value_name = "ROBOT:SEQUENCE")]
        event: String,
        /// Remove the pin
        #[arg(long)]
        remove: bool,
    },
    /// Write the case's bundle: a new export, or the saved bundle if the cluster has lost a part of it
    Export {
        /// The case's name
        name: String,
        /// The bundle file to write
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        /// Write the saved bundle in any case
        #[arg(long)]
        saved: bool,
        /// Exit with status 3 unless the bundle is known to be complete; it is still written
        #[arg(long)]
        require_complete: bool,
    },
    /// Close a case, which releases its hold and deletes its saved bundle
    Close {
        /// The case's name
        name: String,
    },
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let case: CaseInfo = match arguments.command {
        Command::List { site, all } => {
            let request = Request::get(CASES_PATH).with_parameter("site", site).with_parameter("all", Some(all));
            let list: CaseList = client.fetch_json(&request).await?;
            match arguments.format {
                ListFormat::Json => print_json(&list)?,
                ListFormat::Table => print_table(
                    ["NAME", "SITE", "FROM", "TO", "FILTERS", "MATCHES", "COVERAGE", "BUNDLE"],
                    list.cases.iter().map(format_row),
                )?,
            }
            return Ok(ExitStatus::Success);
        }
        Command::Export { name, output, saved, require_complete } => {
            return export_case(&client, &ExportCase { name, saved }, &output, require_complete).await;
        }
        Command::Create { name, selection } => {
            let request = CreateCase { name, selection: selection.to_request()? };
            let created: CreatedCase = client.post_json(CASES_PATH, &request).await?;
            warn_of_expired_robots(&created.expired_robots);
            created.case
        }
        Command::Show { name } => {
            client.fetch_json(&Request::get(SHOW_CASE_PATH).with_parameter("name", Some(name))).await?
        }
        Command::Note { name, text, event } => {
            client.post_json(CASE_NOTES_PATH, &AddCaseNote { name, text, event }).await?
        }
        Command::Pin { name, event, remove } => {
            client.post_json(CASE_PINS_PATH, &SetCasePin { name, event, pinned: !remove }).await?
        }
        Command::Close { name } => client.post_json(CLOSE_CASE_PATH, &NameRequest { name }).await?,
    };
    match arguments.format {
        ListFormat::Json => print_json(&case)?,
        ListFormat::Table => print_case(&case)?,
    }
    Ok(ExitStatus::Success)
}

async fn export_case(client: &Client, request: &ExportCase, path: &Path, require_complete: bool) -> CommandResult {
    let mut destination = Destination::open(Some(path))?;
    let progress = destination.start_progress("gathering evidence");
    let download = async |destination: &mut Destination| {
        let mut response = client.send_request(&Request::post(EXPORT_CASE_PATH, request)).await?;
        let saved_at =
            response.headers().get(SAVED_AT_HEADER).and_then(|header| header.to_str().ok()).map(shorten_time);
        let description = (read_warnings(&response), ResultCounts::from_response(&response)?, saved_at);
        progress.set_position(0);
        while let Some(chunk) = response.read_chunk().await? {
            destination.write_bytes(&chunk)?;
            progress.inc(chunk.len() as u64);
        }
        Ok(description)
    };
    let (warnings, counts, saved_at) = destination.write_with_failover(client, download).await?;
    destination.commit()?;
    progress.finish_and_clear();
    let origin = saved_at.map_or(String::new(), |time| format!(", the bundle that was saved at {time}"));
    eprintln!("wrote {} ({}){origin}: {counts}", path.display(), HumanBytes(progress.position()));
    Ok(super::export::report_bundle_warnings(&warnings, require_complete))
}

fn describe_coverage(case: &CaseInfo) -> String {
    match &case.coverage {
        None => "pending".to_owned(),
        Some(_) if case.complete => "complete".to_owned(),
        Some(coverage) if coverage.incomplete_count == 0 => "unconfirmed".to_owned(),
        Some(coverage) => format!("{} incomplete", cbb_warning::format_count(coverage.incomplete_count, "robot")),
    }
}

fn describe_bundle(case: &CaseInfo) -> &'static str {
    match case {
        CaseInfo { closed_at: Some(_), .. } => "closed",
        CaseInfo { bundle_saved: true, .. } => "saved",
        CaseInfo { error: Some(_), .. } => "failed",
        _ => "not saved",
    }
}

fn format_row(case: &CaseInfo) -> [String; 8] {
    [
        case.name.clone(),
        case.site.clone(),
        shorten_time(&case.from),
        shorten_time(&case.to),
        format_filters(&case.selection),
        case.match_count.to_string(),
        describe_coverage(case),
        describe_bundle(case).to_owned(),
    ]
}

fn print_case(case: &CaseInfo) -> std::io::Result<()> {
    let format_event = |event: &CaseEventInfo| format!("{}:{}", event.robot, event.sequence);
    let cause = case.trigger.as_ref().map_or(String::new(), |trigger| format!(" through trigger {trigger}"));
    let robots = case
        .coverage
        .as_ref()
        .filter(|coverage| coverage.incomplete_count > 0)
        .map(|coverage| coverage.incomplete_robots.join(", "));
    let mut lines = vec![
        ("Case", case.name.clone()),
        ("Opened", format!("{} by {}{cause}", shorten_time(&case.opened_at), case.owner)),
        ("Window", format!("{} to {}", case.from, case.to)),
        ("Site", format!("{} {}", case.site, format_filters(&case.selection))),
        ("Coverage", describe_coverage(case) + &robots.map_or(String::new(), |names| format!(": {names}"))),
        ("Bundle", describe_bundle(case).to_owned()),
    ];
    lines.extend(case.bundle.iter().map(|bundle| {
        let (time, size) = (shorten_time(&bundle.saved_at), HumanBytes(bundle.byte_count));
        ("Saved", format!("{time}, {size}, in: {}", bundle.stores.join(", ")))
    }));
    let payloads =
        case.coverage.iter().map(|coverage| (coverage.captured_payload_count, coverage.absent_payload_count));
    lines.extend(payloads.filter(|counts| *counts != (0, 0)).map(|(saved_count, absent_count)| {
        ("Deferred", format!("{saved_count} payloads saved, {absent_count} on their robots or gone"))
    }));
    lines.extend(case.closed_at.iter().map(|time| ("Closed", shorten_time(time))));
    lines.extend(case.error.iter().map(|error| ("Error", error.clone())));
    lines.extend(case.webhook_pending.then(|| ("Webhook", "pending".to_owned())));
    lines.extend(case.events.iter().map(|event| {
        let estimate = if event.time_uncertain { " (estimated)" } else { "" };
        let remark = if event.held { "" } else { ", outside the window and not held" };
        ("Match", format!("{} at {}{estimate}{remark}", format_event(&event.event), event.time))
    }));
    let unlisted_count = case.match_count - case.events.len() as u64;
    lines.extend((unlisted_count > 0).then(|| ("Match", format!("and {unlisted_count} more"))));
    lines.extend(case.pins.iter().map(|event| ("Pin", format_event(event))));
    for note in &case.notes {
        let subject = note.event.as_ref().map_or(String::new(), |event| format!(" on {}", format_event(event)));
        lines.push(("Note", format!("{} by {}{subject}", shorten_time(&note.time), note.author)));
        lines.extend(note.text.lines().map(|line| ("", format!("  {line}"))));
    }
    lines
        .iter()
        .try_for_each(|(label, text)| print_line(format!("{label:10}{}", escape_control_characters(text.trim_end()))))
}
