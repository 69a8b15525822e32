//! `cbb gap`.

use cbb_api::gaps::{ACCEPT_GAP_PATH, AcceptGap, GAPS_PATH, GapInfo, GapList, GapState};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_table, shorten_time};

/// List the periods of which a rollback or a restore has lost control state, or accept such a loss
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb gap list
  cbb gap accept 1 --reason 'The later disks were overwritten'")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[arg(long, value_enum, default_value_t, global = true)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the gaps, closed ones included
    List,
    /// Continue without the lost changes. Repeat the lost revocations and holds first
    Accept {
        /// The gap's number
        id: u32,
        /// Why the lost control state cannot be recovered
        #[arg(long)]
        reason: String,
    },
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let gaps: Vec<GapInfo> = match arguments.command {
        Command::List => client.get_json::<GapList>(GAPS_PATH).await?.gaps,
        Command::Accept { id, reason } => vec![client.post_json(ACCEPT_GAP_PATH, &AcceptGap { id, reason }).await?],
    };
    match arguments.format {
        ListFormat::Json => print_json(&GapList { gaps })?,
        ListFormat::Table => {
            print_table(["ID", "STATE", "FROM", "TO", "ACCEPTED BY", "CAUSE"], gaps.into_iter().map(format_row))?
        }
    }
    Ok(ExitStatus::Success)
}

fn format_row(gap: GapInfo) -> [String; 6] {
    let state = match gap.state {
        GapState::Open => "open",
        GapState::Accepted => "accepted",
        GapState::Closed => "closed",
    };
    [
        gap.id.to_string(),
        state.to_owned(),
        gap.from.map_or_else(|| "unknown".to_owned(), |time| shorten_time(&time)),
        gap.to.map(|time| shorten_time(&time)).unwrap_or_default(),
        gap.accepted_by.unwrap_or_default(),
        gap.cause,
    ]
}
