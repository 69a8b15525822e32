//! `cbb export`: writes the evidence bundle of a selection.

use std::path::PathBuf;

use cbb_api::Response;
use cbb_api::query::{ATTESTED_CAUSES_HEADER, ExportRequest, ResultCounts};
use cbb_retrieval::{check_unknown_type, read_log_warning, read_unknown_type};
use indicatif::HumanBytes;

use crate::context::Context;
use crate::destination::{Destination, set_progress_template};
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::selection::{SelectionArguments, warn_of_unknown_types};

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
    /// Exit with status 3 if any robot is incomplete; the bundle is still written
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
pub async fn run(arguments: Arguments, context: &Context) -> CommandResult {
    let request = ExportRequest {
        selection: arguments.selection.to_request()?,
        redacted_types: arguments.redacted_types,
        redacted_robots: arguments.redacted_robots,
    };
    let client = context.create_client()?;
    let mut destination = Destination::open(Some(&arguments.output))?;
    let progress = destination.start_progress("gathering evidence");
    let download = async |destination: &mut Destination| {
        let mut response = cbb_retrieval::start_export(&client, &request).await?;
        let counts = ResultCounts::from_response(&response)?;
        progress.suspend(|| warn_of_unknown_types(read_unknown_type(&response)));
        check_unknown_type(&response, &arguments.output).map_err(|cause| BadInput::new(format!("--output {cause}")))?;
        set_progress_template(&progress, "{spinner} downloading {bytes} at {bytes_per_sec}");
        progress.set_position(0);
        while let Some(chunk) = response.read_chunk().await? {
            destination.write_bytes(&chunk)?;
            progress.inc(chunk.len() as u64);
        }
        Ok((response, counts))
    };
    let (response, counts) = destination.write_with_failover(&client, download).await?;
    destination.commit()?;
    progress.finish_and_clear();
    eprintln!("wrote {} ({}): {counts}", arguments.output.display(), HumanBytes(progress.position()));
    let attested_count = response.headers().get(ATTESTED_CAUSES_HEADER).and_then(|value| value.to_str().ok());
    if let Some(count) = attested_count.filter(|count| *count != "0") {
        eprintln!(
            "{count} citations are of causes that the bundle leaves out, so only the recorder attests them; \
             export with --all-context to include them"
        );
    }
    let is_refused = print_log_warning(&response) || (arguments.require_complete && counts.incomplete_count > 0);
    Ok(if is_refused { ExitStatus::Incomplete } else { ExitStatus::Success })
}

/// Prints why the bundle in `response` does not verify. Returns false if it does.
pub fn print_log_warning(response: &Response) -> bool {
    read_log_warning(response).inspect(|warning| eprintln!("warning: {warning}")).is_some()
}
