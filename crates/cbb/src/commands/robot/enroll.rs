//! `cbb robot enroll`. The key is durable before it is registered, so an interrupted enrolment can be repeated.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use cbb_api::access::RobotPlacement;
use cbb_api::robots::{
    ENROLLMENT_PATH, EnrollRobots, EnrolledRobot, EnrolledRobots, EnrollmentOffer, FLEET_PATH, FleetInfo, NewRobot,
    ROBOTS_PATH, RobotKeys,
};
use cbb_api::{Client, Request};
use cbb_client::{ClientError, Enrollment, RobotDirectory, RobotOptions};
use cbb_format::FleetId;
use cbb_platform::Platform;

use crate::commands::agent::classify_client_error;
use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::InvitationArguments;

/// Create a robot's key and spool in a directory, and register the public key
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb robot enroll cart-0412 --site plant --robot-dir /var/lib/cbb-robot
  cbb robot enroll --token-file cart-0412.token --robot-dir /var/lib/cbb-robot

The first form needs an operator's client.toml. The second needs only a token from `cbb robot invite`.")]
pub struct Arguments {
    /// The robot's name
    #[arg(required_unless_present = "one_use_token")]
    name: Option<String>,
    /// The robot's site
    #[arg(long, required_unless_present = "one_use_token")]
    site: Option<String>,
    /// The directory that the robot's agent will use
    #[arg(long, value_name = "DIR")]
    robot_dir: PathBuf,
    /// Give an enrolled robot this new key and chain, and revoke its old keys
    #[arg(long, conflicts_with = "one_use_token")]
    replace: bool,
    #[command(flatten)]
    invitation: InvitationArguments,
}

fn prepare_directory(
    directory: &Path,
    fleet: FleetId,
    name: &str,
    replace: bool,
) -> anyhow::Result<(Enrollment, RobotKeys)> {
    if replace && RobotDirectory::new(&Platform::system(), directory).read_config().is_ok() {
        let message = format!(
            "{} is enrolled already and would keep its key; replace the robot's key in a new directory",
            directory.display()
        );
        return Err(BadInput::new(message).into());
    }
    let enrollment = Enrollment::prepare(&Platform::system(), directory, fleet, name).map_err(|error| match error {
        ClientError::Record(error) => BadInput::new(error).into(),
        error => classify_client_error(error),
    })?;
    let keys = RobotKeys { public_key: enrollment.public_key, chain: enrollment.chain };
    Ok((enrollment, keys))
}

async fn enroll_with_token(
    client: &Client,
    arguments: &Arguments,
) -> anyhow::Result<(RobotPlacement, Enrollment, EnrolledRobot)> {
    let EnrollmentOffer { fleet, robot, replace } = client.get_json(ENROLLMENT_PATH).await?;
    if [(&arguments.name, &robot.name), (&arguments.site, &robot.site)]
        .iter()
        .any(|(given, expected)| given.as_ref().is_some_and(|given| given != *expected))
    {
        return Err(BadInput::new(format!("the token is for robot {:?} at site {:?}", robot.name, robot.site)).into());
    }
    let (enrollment, keys) = prepare_directory(&arguments.robot_dir, fleet, &robot.name, replace)?;
    let directory = RobotDirectory::new(&Platform::system(), &arguments.robot_dir);
    let signature =
        directory.read_identity_key().map_err(classify_client_error)?.sign(&keys.build_enrollment_message());
    let request = Request::post(ENROLLMENT_PATH, &keys).with_parameter("signature", Some(signature));
    Ok((robot, enrollment, client.fetch_json(&request).await?))
}

async fn enroll_as_operator(
    client: &Client,
    arguments: &Arguments,
) -> anyhow::Result<(RobotPlacement, Enrollment, EnrolledRobot)> {
    let (name, site) = arguments.name.clone().zip(arguments.site.clone()).context("NAME and --site are required")?;
    let fleet: FleetInfo = client.get_json(FLEET_PATH).await?;
    let (enrollment, keys) = prepare_directory(&arguments.robot_dir, fleet.id, &name, arguments.replace)?;
    let robot =
        NewRobot { name: name.clone(), site: site.clone(), keys, in_service_from_ns: None, events_per_second: None };
    let request = EnrollRobots { robots: vec![robot], replace: arguments.replace };
    let mut enrolled: EnrolledRobots = client.post_json(ROBOTS_PATH, &request).await?;
    Ok((RobotPlacement { name, site }, enrollment, enrolled.robots.pop().context("the response has no robot")?))
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let (robot, enrollment, enrolled) = match arguments.invitation.load()? {
        Some(invitation) => enroll_with_token(&Client::new(&invitation)?, &arguments).await?,
        None => enroll_as_operator(&context.create_client()?, &arguments).await?,
    };
    RobotDirectory::new(&Platform::system(), &arguments.robot_dir)
        .initialize_position(&enrolled.decode_position())
        .map_err(classify_client_error)?;
    enrollment.complete(enrolled.nodes, RobotOptions::default()).map_err(classify_client_error)?;
    println!("Enrolled {:?} at site {:?} with key {}.", robot.name, robot.site, enrollment.public_key.get_id());
    Ok(ExitStatus::Success)
}
