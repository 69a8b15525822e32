//! `cbb export`: writes the evidence bundle of a selection.

use std::path::PathBuf;

use cbb_api::query::{ExportRequest, ResultCounts};
use cbb_api::warnings::read_warnings;
use cbb_retrieval::{WATERMARK_TIMEOUT, check_unknown_type, repeat_until_watermark, start_export};
use cbb_warning::{Warning, WarningKind};
use indicatif::HumanBytes;

use crate::context::CommandContext;
use crate::destination::{Destination, set_progress_template};
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::selection::SelectionArguments;
use crate::warnings::{choose_exit_status, print_warnings};

/// Write the evidence bundle of a selection, which `cbb verify` checks offline
#[derive(clap::Args)]
#[command(after_help = "Exits 3 if the written bundle does not verify, as when a required witness is unreachable.

Examples:
  cbb export --site plant --zone dock-7 --date 2027-01-08 --from 14:02:10 --to 14:02:40 \\
      --output incident.cbb
  cbb verify incident.cbb --trust-root trust-root.json")]
pub struct Arguments {
    /// The bundle file to write
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Exit with status 3 unless the answer is known to be complete; the bundle is still written
    #[arg(long)]
    require_complete: bool,
    /// Withhold the payloads of this event type; the bundle still verifies. May repeat
    #[arg(long = "redact-type", value_name = "TYPE")]
    redacted_types: Vec<String>,
    /// Withhold the payloads of this robot. May repeat
    #[arg(long = "redact-robot", value_name = "NAME")]
    redacted_robots: Vec<String>,
    #[command(flatten)]
    selection: SelectionArguments,
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let request = ExportRequest {
        selection: arguments.selection.to_request()?,
        redacted_types: arguments.redacted_types,
        redacted_robots: arguments.redacted_robots,
    };
    let client = context.create_client()?;
    let mut destination = Destination::open(Some(&arguments.output))?;
    let progress = destination.start_progress("gathering evidence");
    let download = async |destination: &mut Destination| {
        let mut response = repeat_until_watermark(WATERMARK_TIMEOUT, || start_export(&client, &request)).await?;
        let counts = ResultCounts::from_response(&response)?;
        let warnings = read_warnings(&response);
        check_unknown_type(&warnings, &arguments.output).map_err(|cause| BadInput::new(format!("--output {cause}")))?;
        set_progress_template(&progress, "{spinner} downloading {bytes} at {bytes_per_sec}");
        progress.set_position(0);
        while let Some(chunk) = response.read_chunk().await? {
            destination.write_bytes(&chunk)?;
            progress.inc(chunk.len() as u64);
        }
        Ok((warnings, counts))
    };
    let (warnings, counts) = destination.write_with_failover(&client, download).await?;
    destination.commit()?;
    progress.finish_and_clear();
    eprintln!("wrote {} ({}): {counts}", arguments.output.display(), HumanBytes(progress.position()));
    Ok(report_bundle_warnings(&warnings, arguments.require_complete))
}

/// Prints the `warnings` of a written bundle, and returns the exit status. A bundle that does not verify is never a success.
pub fn report_bundle_warnings(warnings: &[Warning], require_complete: bool) -> ExitStatus {
    print_warnings(warnings);
    let is_unverifiable = warnings.iter().any(|warning| warning.kind == WarningKind::BundleUnverifiable);
    choose_exit_status(warnings, require_complete || is_unverifiable)
}
