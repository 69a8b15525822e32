//! `cbb archive`.

use cbb_api::history::JobKind;
use indicatif::{DecimalBytes, HumanCount};

use crate::context::CommandContext;
use crate::exit::CommandResult;
use crate::input::parse_duration_seconds;
use crate::output::{ListFormat, print_json, print_line};
use crate::storage_job::{report_errors, run_rewrite, sum_counter};

/// Move recorded data to the archive ahead of the schedule
#[derive(clap::Args)]
#[command(after_help = "Without an archive, each node recompresses the data on its own disk.

Examples:
  cbb archive run --older-than 10m
  cbb archive run --all")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Archive now, and wait until the replicas have freed their copies
    Run {
        /// Archive what was received at least this long ago, such as 10m
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds, required_unless_present = "all")]
        older_than: Option<u64>,
        /// Archive everything that is saved
        #[arg(long, conflicts_with = "older_than")]
        all: bool,
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let Command::Run { older_than, format, .. } = arguments.command;
    let kind = JobKind::Archive { min_age_seconds: older_than.unwrap_or(0) };
    let status = run_rewrite(&context.create_client()?, kind, "Archiving").await?;
    match format {
        ListFormat::Json => print_json(&status)?,
        ListFormat::Table => print_line(format!(
            "Wrote {} entries to {} objects of {} in total, {}.",
            HumanCount(sum_counter(&status, |node| node.written_entries)),
            HumanCount(sum_counter(&status, |node| node.written_objects)),
            DecimalBytes(sum_counter(&status, |node| node.written_bytes)),
            match status.shared_archive {
                true => "in the archive",
                false => "counting the copy on each node's own disk",
            },
        ))?,
    }
    Ok(report_errors(&status))
}
