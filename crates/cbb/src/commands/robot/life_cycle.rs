//! `cbb robot list`, `move`, `locate`, `suspend`, `resume`, `revoke` and `retire`.

use std::collections::{BTreeMap, BTreeSet};

use cbb_api::Request;
use cbb_api::access::RobotPlacement;
use cbb_api::robots::{
    ChangeService, LOCATE_ROBOT_PATH, LocateRobot, MOVE_ROBOT_PATH, RESUME_ROBOT_PATH, RETIRE_ROBOT_PATH,
    REVOKE_ROBOT_PATH, ROBOTS_PATH, RetireRobot, RevokeRobot, RobotInfo, RobotList, SUSPEND_ROBOT_PATH,
};
use cbb_api::workbench::{ROBOT_STATUS_PATH, RobotStatusList};
use cbb_format::KeyId;
use cbb_warning::WarningKind;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{DecimalBytes, HumanCount};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_table, shorten_time};
use crate::warnings::print_warnings;

const MAX_CONCURRENT_SITES: usize = 8;

/// List the enrolled robots, with the connection and the backlog of each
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

/// Register where a fixed machine is from now on, so that questions about other areas leave it out
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot locate door-3 --zone dock-7 --at 12.5,40")]
#[command(group = clap::ArgGroup::new("location").required(true).multiple(true))]
pub struct LocateArguments {
    /// The machine's name
    name: String,
    /// Its zone
    #[arg(long, group = "location")]
    zone: Option<String>,
    /// Its position in metres
    #[arg(long, group = "location", value_name = "X,Y", allow_hyphen_values = true, value_parser = parse_position)]
    at: Option<[f64; 2]>,
    /// End its registered location
    #[arg(long, group = "location", conflicts_with_all = ["zone", "at"])]
    clear: bool,
}

fn parse_position(text: &str) -> Result<[f64; 2], &'static str> {
    let parse_number = |part: &str| part.trim().parse().ok().filter(|number: &f64| number.is_finite());
    let position = text.split_once(',').and_then(|(x, y)| Some([parse_number(x)?, parse_number(y)?]));
    position.ok_or("expected two finite numbers X,Y")
}

/// Take a switched-off robot out of service, so that answers list it as suspended instead of incomplete
///
/// That holds from now on, if the robot never ran or its chain ends in a shutdown. It ends when the robot is resumed or starts again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot suspend cart-0301")]
pub struct SuspendArguments {
    /// The robots' names
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
}

/// Put a suspended robot back in service, so that later windows expect it again
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb robot resume cart-0301")]
pub struct ResumeArguments {
    /// The robots' names
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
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

/// A robot with the fields of its [`cbb_api::workbench::RobotStatus`], which a retired robot lacks.
#[derive(serde::Serialize)]
struct ListedRobot {
    #[serde(flatten)]
    robot: RobotInfo,
    connection: Option<String>,
    backlog_events: Option<u64>,
    backlog_bytes: Option<u64>,
}

impl ListedRobot {
    fn format_row(self) -> [String; 7] {
        let backlog = self.backlog_events.zip(self.backlog_bytes).map(|(event_count, byte_count)| match event_count {
            0 => "none".to_owned(),
            _ => format!("{} events, {}", HumanCount(event_count), DecimalBytes(byte_count)),
        });
        let [connection, backlog] = [self.connection, backlog].map(|cell| cell.unwrap_or_else(|| "-".to_owned()));
        let [name, site, state, enrolled_at, key_id] = format_robot(self.robot);
        [name, site, state, enrolled_at, key_id, connection, backlog]
    }
}

pub async fn run_list(arguments: ListArguments, context: &CommandContext) -> CommandResult {
    let client = &context.create_client()?;
    let list: RobotList = client.fetch_json(&Request::get(ROBOTS_PATH).with_parameter("site", arguments.site)).await?;
    let fetch_statuses = move |site: String| async move {
        client.fetch_json::<RobotStatusList>(&Request::get(ROBOT_STATUS_PATH).with_parameter("site", Some(site))).await
    };
    let sites: BTreeSet<_> = list.robots.iter().map(|robot| robot.site.clone()).collect();
    let lists: Vec<_> = stream::iter(sites).map(fetch_statuses).buffered(MAX_CONCURRENT_SITES).try_collect().await?;
    // The client has already warned of an unconfirmed registry.
    let warnings = lists.iter().flat_map(|list| &list.warnings);
    let warnings = warnings.filter(|warning| warning.kind != WarningKind::RegistryUnconfirmed);
    print_warnings(BTreeMap::from_iter(warnings.map(|warning| (&warning.message, warning))).into_values());
    let statuses: BTreeMap<_, _> =
        lists.iter().flat_map(|list| &list.robots).map(|robot| (&robot.name, robot)).collect();
    let robots = list.robots.into_iter().map(|robot| {
        let status = statuses.get(&robot.name);
        ListedRobot {
            connection: status.map(|status| status.connection.clone()),
            backlog_events: status.and_then(|status| status.backlog_events),
            backlog_bytes: status.and_then(|status| status.backlog_bytes),
            robot,
        }
    });
    match arguments.format {
        ListFormat::Json => print_json(&serde_json::json!({ "robots": Vec::from_iter(robots) }))?,
        ListFormat::Table => print_table(
            ["ROBOT", "SITE", "STATE", "ENROLLED", "KEY", "CONNECTION", "BACKLOG"],
            robots.map(ListedRobot::format_row),
        )?,
    }
    Ok(ExitStatus::Success)
}

pub async fn run_move(MoveArguments { name, site }: MoveArguments, context: &CommandContext) -> CommandResult {
    change_robots(context, MOVE_ROBOT_PATH, &[RobotPlacement { name, site }]).await
}

pub async fn run_locate(
    LocateArguments { name, zone, at, .. }: LocateArguments,
    context: &CommandContext,
) -> CommandResult {
    change_robots(context, LOCATE_ROBOT_PATH, &[LocateRobot { name, zone, position: at }]).await
}

pub async fn run_revoke(
    RevokeArguments { name, key, reason }: RevokeArguments,
    context: &CommandContext,
) -> CommandResult {
    change_robots(context, REVOKE_ROBOT_PATH, &[RevokeRobot { name, key, reason }]).await
}

pub async fn run_retire(RetireArguments { name }: RetireArguments, context: &CommandContext) -> CommandResult {
    change_robots(context, RETIRE_ROBOT_PATH, &[RetireRobot { name }]).await
}

pub async fn run_suspend(SuspendArguments { names }: SuspendArguments, context: &CommandContext) -> CommandResult {
    change_robots(context, SUSPEND_ROBOT_PATH, &Vec::from_iter(names.into_iter().map(|name| ChangeService { name })))
        .await
}

pub async fn run_resume(ResumeArguments { names }: ResumeArguments, context: &CommandContext) -> CommandResult {
    change_robots(context, RESUME_ROBOT_PATH, &Vec::from_iter(names.into_iter().map(|name| ChangeService { name })))
        .await
}

/// Posts `requests` in turn until one fails, and prints the robots that have changed.
async fn change_robots(context: &CommandContext, path: &str, requests: &[impl serde::Serialize]) -> CommandResult {
    let (client, mut rows, mut result) = (context.create_client()?, Vec::new(), Ok(()));
    for request in requests {
        result = client.post_json(path, request).await.map(|robot| rows.push(format_robot(robot)));
        if result.is_err() {
            break;
        }
    }
    if !rows.is_empty() {
        print_table(["ROBOT", "SITE", "STATE", "ENROLLED", "KEY"], rows)?;
    }
    result?;
    Ok(ExitStatus::Success)
}

fn format_robot(robot: RobotInfo) -> [String; 5] {
    let key_id = robot.keys.last().map(|key| key.id.to_string()).unwrap_or_default();
    [robot.name, robot.site, robot.state, shorten_time(&robot.enrolled_at), key_id]
}
