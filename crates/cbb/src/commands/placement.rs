//! `cbb placement`.

use cbb_api::operations::{PLACEMENT_PATH, Placement, PlacementChange, ShardInfo};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::input::parse_duration_seconds;
use crate::output::{ListFormat, print_json, print_line, print_table};

/// Show which nodes store which shards, and change the given settings of placement
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  cbb placement\n  cbb placement --replacement-grace 15m")]
pub struct Arguments {
    /// How long a node may be down before its shards get a new third replica; a new cluster has 5m
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
    replacement_grace: Option<u64>,
    /// The lower bound of a shard's load limit; a new cluster has 7200
    #[arg(long, value_name = "EVENTS_PER_SECOND")]
    min_shard_load: Option<u64>,
    /// The upper bound of a shard's load limit; a new cluster has 38400
    #[arg(long, value_name = "EVENTS_PER_SECOND")]
    max_shard_load: Option<u64>,
    /// How many shards one node copies at a time for draining and rebalancing; a new cluster has 2
    #[arg(long, value_name = "COUNT")]
    max_copies_per_node: Option<u32>,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let change = PlacementChange {
        replacement_grace_seconds: arguments.replacement_grace,
        min_shard_load: arguments.min_shard_load,
        max_shard_load: arguments.max_shard_load,
        max_copies_per_node: arguments.max_copies_per_node,
    };
    let placement: Placement = match change == PlacementChange::default() {
        true => client.get_json(PLACEMENT_PATH).await?,
        false => client.post_json(PLACEMENT_PATH, &change).await?,
    };
    match arguments.format {
        ListFormat::Json => print_json(&placement)?,
        ListFormat::Table => print_placement(&placement)?,
    }
    Ok(ExitStatus::Success)
}

fn print_placement(Placement { settings, shards }: &Placement) -> std::io::Result<()> {
    print_line(format!(
        "Replacement grace {} s, shard load limit {} to {} events/s, {} copies per node.",
        settings.replacement_grace_seconds.unwrap_or_default(),
        settings.min_shard_load.unwrap_or_default(),
        settings.max_shard_load.unwrap_or_default(),
        settings.max_copies_per_node.unwrap_or_default(),
    ))?;
    let format_row = |shard: &ShardInfo| {
        [
            shard.id.to_string(),
            shard.site.clone(),
            shard.robot_count.to_string(),
            shard.load.to_string(),
            shard.epoch.to_string(),
            shard.replicas.join(", "),
            shard.copying.join(", "),
        ]
    };
    print_table(["SHARD", "SITE", "ROBOTS", "EVENTS/S", "EPOCH", "REPLICAS", "COPYING"], shards.iter().map(format_row))
}
