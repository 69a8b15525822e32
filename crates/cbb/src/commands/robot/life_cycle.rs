//! `cbb robot list`, `move`, `revoke` and `retire`.

use cbb_api::Request;
use cbb_api::access::RobotPlacement;
use cbb_api::robots::{
    MOVE_ROBOT_PATH, RETIRE_ROBOT_PATH, REVOKE_ROBOT_PATH, ROBOTS_PATH, RetireRobot, RevokeRobot, RobotInfo, RobotList,
};
use cbb_format::KeyId;

use crate::context::Context;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_table, shorten_time};

/// List the enrolled robots
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot list --site plant --format json")]
pub struct ListArguments {
    /// Only this site's robots
    #[arg(long)]
    site: Option<String>,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
}

/// Place a robot in another site from now on; earlier windows still find it in the old one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot move cart-0412 --site plant-2")]
pub struct MoveArguments {
    /// The robot's name
    name: String,
    /// Its new site
    #[arg(long)]
    site: String,
}

/// Revoke a robot's keys; what it uploads afterwards is saved and marked, and gives no coverage
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot revoke cart-0412 --reason 'compute module stolen'")]
pub struct RevokeArguments {
    /// The robot's name
    name: String,
    /// Revoke only the key with this id
    #[arg(long, value_name = "ID")]
    key: Option<KeyId>,
    /// Why, for the registry and the audit log
    #[arg(long, default_value = "")]
    reason: String,
}

/// End a robot's service, so that later windows no longer expect it; its data stays
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot retire cart-0412")]
pub struct RetireArguments {
    /// The robot's name
    name: String,
}

pub async fn run_list(arguments: ListArguments, context: &Context) -> CommandResult {
    let request = Request::get(ROBOTS_PATH).with_parameter("site", arguments.site);
    let list: RobotList = context.create_client()?.fetch_json(&request).await?;
    match arguments.format {
        ListFormat::Json => print_json(&list)?,
        ListFormat::Table => print_robots(list.robots)?,
    }
    Ok(ExitStatus::Success)
}

pub async fn run_move(MoveArguments { name, site }: MoveArguments, context: &Context) -> CommandResult {
    change_robot(context, MOVE_ROBOT_PATH, &RobotPlacement { name, site }).await
}

pub async fn run_revoke(RevokeArguments { name, key, reason }: RevokeArguments, context: &Context) -> CommandResult {
    change_robot(context, REVOKE_ROBOT_PATH, &RevokeRobot { name, key, reason }).await
}

pub async fn run_retire(RetireArguments { name }: RetireArguments, context: &Context) -> CommandResult {
    change_robot(context, RETIRE_ROBOT_PATH, &RetireRobot { name }).await
}

async fn change_robot(context: &Context, path: &str, request: &impl serde::Serialize) -> CommandResult {
    print_robots(vec![context.create_client()?.post_json(path, request).await?])?;
    Ok(ExitStatus::Success)
}

fn print_robots(robots: Vec<RobotInfo>) -> std::io::Result<()> {
    let format_row = |robot: RobotInfo| {
        let key_id = robot.keys.last().map(|key| key.id.to_string()).unwrap_or_default();
        [robot.name, robot.site, robot.state, shorten_time(&robot.enrolled_at), key_id]
    };
    print_table(["ROBOT", "SITE", "STATE", "ENROLLED", "KEY"], robots.into_iter().map(format_row))
}
