//! `cbb scrub`.

use cbb_api::history::JobKind;
use indicatif::DecimalBytes;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_line, print_table};
use crate::storage_job::{report_errors, run_job, sum_counter};

/// Verify all stored history again, and repair damage from other replicas or from parity
#[derive(clap::Args)]
#[command(after_help = "Exits 0 if everything is intact or was repaired, otherwise 1.

Examples:
  cbb scrub
  cbb scrub --format json")]
pub struct Arguments {
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let status = run_job(&context.create_client()?, JobKind::Scrub, "Verifying").await?;
    let damage: Vec<_> =
        (status.nodes.iter()).flat_map(|node| node.damage.iter().map(move |damage| (&node.node, damage))).collect();
    let repaired_count = damage.iter().filter(|(_, damage)| damage.repaired).count();
    if matches!(arguments.format, ListFormat::Json) {
        print_json(&status)?;
    } else {
        if !damage.is_empty() {
            let rows = damage.iter().map(|(node, damage)| {
                let state = if damage.repaired { "repaired" } else { "NOT REPAIRED" };
                [node.to_string(), state.into(), damage.path.clone(), damage.reason.clone()]
            });
            print_table(["NODE", "STATE", "PATH", "DAMAGE"], rows)?;
        }
        let checked = DecimalBytes(sum_counter(&status, |node| node.checked_bytes));
        print_line(format!("Verified {checked}: {} damaged, {repaired_count} repaired.", damage.len()))?;
    }
    let exit_status = report_errors(&status);
    Ok(if repaired_count < damage.len() { ExitStatus::Failure } else { exit_status })
}
