//! `cbb discover`.

use cbb_api::robots::{FLEET_PATH, FleetInfo};
use cbb_api::{Client, ClientConfig};

use super::token::write_client_config;
use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};

/// Update the endpoints and the certificate authority in client.toml after nodes have joined or left
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb discover --config /etc/cbb/client.toml")]
pub struct Arguments {
    /// Write a copy without the credential instead, for someone who will use `cbb login`
    #[arg(long, value_name = "FILE")]
    output: Option<std::path::PathBuf>,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let config = context.load_config()?;
    let FleetInfo { endpoints, ca_certificate, .. } = Client::new(&config)?.get_json(FLEET_PATH).await?;
    let config = ClientConfig { endpoints, ca_certificate, ..config };
    match &arguments.output {
        Some(path) => write_client_config(path, &ClientConfig { token: None, ..config.clone() })?,
        None => write_client_config(context.get_config_path()?, &config)?,
    }
    println!("{}", config.endpoints.join("\n"));
    Ok(ExitStatus::Success)
}
