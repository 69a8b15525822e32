//! `cbb bridge`: records the traffic of machines that do not run the robot library.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context as _;
use cbb_agent::AgentError;
use cbb_agent::vda5050::{Bridge, BridgeOptions};

use super::agent::{classify_client_error, listen_for_termination, parse_seconds};
use crate::exit::{BadInput, CommandResult, ExitStatus};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Record the traffic of machines that do not run the robot library
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    protocol: Protocol,
}

#[derive(clap::Subcommand)]
enum Protocol {
    /// Observe VDA 5050 vehicles on an MQTT broker, until SIGTERM or SIGINT
    #[command(after_help = "\
Examples:
  cbb robot enroll vda-bridge --site plant --robot-dir /var/lib/cbb-bridge
  cbb bridge vda5050 --robot-dir /var/lib/cbb-bridge --host broker.plant.example")]
    Vda5050(Vda5050Arguments),
}

#[derive(clap::Args)]
struct Vda5050Arguments {
    /// The directory of the bridge, which is enrolled like a robot
    #[arg(long = "robot-dir", value_name = "DIR")]
    robot_directory: PathBuf,
    /// The broker's host name or address
    #[arg(long)]
    host: String,
    /// The broker's port [default: 1883, or 8883 with --ca-file]
    #[arg(long)]
    port: Option<u16>,
    /// Use TLS, and trust the PEM certificates in this file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// The MQTT user; the password is read from CBB_MQTT_PASSWORD, and needs TLS or a loopback broker
    #[arg(long)]
    user: Option<String>,
    /// The first level of the topics; may repeat
    #[arg(long = "interface", value_name = "NAME", default_values = ["uagv", "vda5050"])]
    interfaces: Vec<String>,
    /// A vehicle whose states must arrive even if the broker delivers nothing else about it; may repeat
    #[arg(long = "vehicle", value_name = "MANUFACTURER/SERIAL_NUMBER")]
    vehicles: Vec<String>,
    /// How far the senders' clocks may differ from true time, or `none`; a delay of that length leaves a span covered
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_clock_error)]
    max_clock_error: ClockError,
}

/// `None` is no bound.
#[derive(Clone)]
struct ClockError(Option<Duration>);

fn parse_clock_error(text: &str) -> anyhow::Result<ClockError> {
    let bound = (text != "none").then(|| parse_seconds(text)).transpose();
    Ok(ClockError(bound.context("expected a number of seconds, or `none`")?))
}

pub async fn run(arguments: Arguments) -> CommandResult {
    let Protocol::Vda5050(arguments) = arguments.protocol;
    let ca_certificates = (arguments.ca_file.as_ref())
        .map(|path| std::fs::read(path).with_context(|| format!("cannot read --ca-file {path:?}")))
        .transpose()
        .map_err(BadInput::new)?;
    let password = std::env::var("CBB_MQTT_PASSWORD").unwrap_or_default();
    let is_loopback =
        arguments.host == "localhost" || arguments.host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
    if arguments.user.is_some() && !password.is_empty() && ca_certificates.is_none() && !is_loopback {
        let message = format!(
            "CBB_MQTT_PASSWORD would be sent to {} without TLS; pass --ca-file, or use a broker or a tunnel on 127.0.0.1",
            arguments.host
        );
        return Err(BadInput::new(anyhow::anyhow!(message)).into());
    }
    let options = BridgeOptions {
        host: arguments.host,
        port: arguments.port.unwrap_or(if ca_certificates.is_some() { 8883 } else { 1883 }),
        client_id: format!("cbb-{:016x}", cbb_platform::Platform::system().generate_random::<u64>()),
        credentials: arguments.user.map(|user| (user, password)),
        ca_certificates,
        interfaces: arguments.interfaces,
        vehicles: arguments.vehicles,
        robot_directory: arguments.robot_directory,
        max_clock_error: arguments.max_clock_error.0,
    };
    let stop = listen_for_termination()?;
    let (bridge, robot) = Bridge::open(options).map_err(|error| match error {
        AgentError::Client(error) => classify_client_error(error),
        error => error.into(),
    })?;
    let result = tokio::select! {
        error = bridge.run() => Err(error),
        () = stop => Ok(()),
    };
    let is_saved = robot.shutdown(DRAIN_TIMEOUT).await?;
    result?;
    Ok(if is_saved { ExitStatus::Success } else { ExitStatus::Incomplete })
}
