//! `cbb hold`.

use cbb_api::history::{CreateHold, CreatedHold, HOLDS_PATH, HoldInfo, HoldList, RELEASE_HOLD_PATH, ReleaseHold};
use cbb_api::query::SelectionRequest;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_table, shorten_time};
use crate::selection::SelectionArguments;

/// Keep a selection, and everything that its bundle needs, whatever the retention rules
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb hold create claim-2291 --site plant --zone dock-7 --date 2027-01-08 --from 14:02:10 --to 14:02:40
  cbb hold list
  cbb hold release claim-2291")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[arg(long, value_enum, default_value_t, global = true)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a hold. It also keeps what robots upload later for its window
    Create {
        /// A name that no other hold has had
        name: String,
        /// Why the data is kept
        #[arg(long, default_value = "")]
        reason: String,
        #[command(flatten)]
        selection: Box<SelectionArguments>,
    },
    /// List the holds, released ones included
    List,
    /// End a hold, so that the retention rules apply to its data again. Only its creator or an administrator may
    Release {
        /// The hold's name
        name: String,
    },
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let holds: Vec<HoldInfo> = match arguments.command {
        Command::List => client.get_json::<HoldList>(HOLDS_PATH).await?.holds,
        Command::Release { name } => vec![client.post_json(RELEASE_HOLD_PATH, &ReleaseHold { name }).await?],
        Command::Create { name, reason, selection } => {
            let request = CreateHold { name, selection: selection.to_request()?, reason };
            let created: CreatedHold = client.post_json(HOLDS_PATH, &request).await?;
            warn_of_expired_robots(&created.expired_robots);
            vec![created.hold]
        }
    };
    match arguments.format {
        ListFormat::Json => print_json(&HoldList { holds })?,
        ListFormat::Table => print_table(
            ["NAME", "STATE", "SITE", "FROM", "TO", "FILTERS", "CREATED BY", "REASON"],
            holds.into_iter().map(format_row),
        )?,
    }
    Ok(ExitStatus::Success)
}

/// Warns that the selection of a new hold has already expired in part for `robots`, if there are any.
pub fn warn_of_expired_robots(robots: &[String]) {
    if !robots.is_empty() {
        eprintln!("warning: a part of the selection has already expired, for robots {robots:?}");
    }
}

/// Returns the filters of `selection` in one line.
pub fn format_filters(selection: &SelectionRequest) -> String {
    let lists = [("zone", &selection.zones), ("robot", &selection.robots), ("type", &selection.types)];
    let filters: Vec<String> = (lists.into_iter())
        .flat_map(|(name, values)| values.iter().map(move |value| format!("{name}={value}")))
        .chain(selection.near.map(|near| format!("near={},{},{}", near.x, near.y, near.radius)))
        .collect();
    filters.join(" ")
}

fn format_row(hold: HoldInfo) -> [String; 8] {
    let (filters, selection) = (format_filters(&hold.selection), hold.selection);
    [
        hold.name,
        if hold.released_at.is_some() { "released" } else { "active" }.into(),
        selection.site,
        shorten_time(&selection.from),
        shorten_time(&selection.to),
        filters,
        hold.created_by,
        hold.reason,
    ]
}
