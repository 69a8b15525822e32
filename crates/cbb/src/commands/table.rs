//! `cbb table`.

use cbb_api::tables::{CreateTable, DELETE_TABLE_PATH, DeleteTable, TABLES_PATH, TableInfo, TableList};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_table};

/// Keep the events of chosen types as Parquet files in the archive, for DuckDB, Polars or Spark
///
/// Existing history is filled in, and new events appear within a minute. Whoever can read the archive's
/// store can read a table, without an audit entry.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb table create stops --type stop --type near_miss --select speed --with-retained firmware
  cbb table list
  cbb table delete stops")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The output format
    #[arg(long, value_enum, default_value_t, global = true)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a table of all sites
    Create {
        /// The name of its directory: letters, digits, - and _
        name: String,
        /// Events of this type; may repeat
        #[arg(long = "type", value_name = "TYPE", required = true)]
        types: Vec<String>,
        /// Add a column PATH from the JSON or ROS payload; PATH:float, :int, :bool, :text or :json sets its type; may repeat
        #[arg(long, value_name = "PATH")]
        select: Vec<String>,
        /// Add a column TYPE with the robot's last retained payload of this type; may repeat
        #[arg(long, value_name = "TYPE")]
        with_retained: Vec<String>,
    },
    /// List the tables and their progress
    List,
    /// Delete a table and its files
    Delete {
        /// The table's name
        name: String,
    },
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let list: TableList = match arguments.command {
        Command::List => client.get_json(TABLES_PATH).await?,
        Command::Delete { name } => client.post_json(DELETE_TABLE_PATH, &DeleteTable { name }).await?,
        Command::Create { name, types, select, with_retained } => TableList {
            tables: vec![client.post_json(TABLES_PATH, &CreateTable { name, types, select, with_retained }).await?],
        },
    };
    if arguments.format == ListFormat::Json {
        print_json(&list)?;
        return Ok(ExitStatus::Success);
    }
    print_table(
        ["NAME", "TYPES", "COLUMNS", "ROWS", "HISTORY", "SCANNED UNTIL", "PATH"],
        list.tables.iter().map(format_row),
    )?;
    for table in &list.tables {
        for (site, error) in table.sites.iter().filter_map(|site| Some((&site.site, site.error.as_ref()?))) {
            eprintln!(
                "warning: {}",
                escape_control_characters(&format!("table {} is behind in {site}: {error}", table.name))
            );
        }
    }
    Ok(ExitStatus::Success)
}

fn format_row(table: &TableInfo) -> [String; 7] {
    let is_filled = !table.sites.is_empty() && table.sites.iter().all(|site| site.history_filled);
    [
        table.name.clone(),
        table.types.join(","),
        [&table.select[..], &table.with_retained].concat().join(","),
        table.sites.iter().map(|site| site.row_count).sum::<u64>().to_string(),
        if is_filled { "filled" } else { "filling" }.to_owned(),
        table.sites.iter().map(|site| site.scanned_until.clone()).min().flatten().unwrap_or_default(),
        table.path.clone(),
    ]
}
