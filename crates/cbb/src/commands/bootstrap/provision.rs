//! `cbb provision`: what an orchestrator runs before each start of a node, in place of `cbb init` and `cbb join`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, bail};
use cbb_api::{ApiError, Client, ClientConfig, ErrorCode, Request};
use cbb_server::bootstrap::{self, BootstrapError, CLIENT_CONFIG_FILE_NAME, NewNode};
use cbb_server::founding_secret::FoundingSecret;

use super::{NodeArguments, format_address, parse_host};
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::read_text_file;

const JOIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// In the configuration directory while the first node's files are incomplete. That node has never started.
const INITIALIZING_FILE_NAME: &str = "initializing";

/// Create a node or update its node.toml; the same command works before every start on every founding host
#[derive(clap::Args)]
#[command(after_help = "Example:
  cbb founding-secret --output founding.json
  cbb provision --secret-file founding.json --founding-hosts a.example,b.example,c.example --host b.example --failure-domain b --config-dir /etc/cbb --data-dir /var/lib/cbb")]
pub struct Arguments {
    /// The file from `cbb founding-secret`; it is read only until the node exists
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// The hosts of the first nodes, which all use --api-port; the first creates the cluster, and the others wait for it
    #[arg(long, value_name = "HOSTS", required = true, value_delimiter = ',', value_parser = parse_host)]
    founding_hosts: Vec<String>,
    /// A TOML file to merge into node.toml
    #[arg(long, value_name = "FILE")]
    node_settings: Option<PathBuf>,
    /// The fleet's name
    #[arg(long, default_value = "fleet")]
    fleet: String,
    #[command(flatten)]
    node: NodeArguments,
}

/// Generate the secret with which `cbb provision` founds one cluster
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb founding-secret --output founding.json")]
pub struct SecretArguments {
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn write_secret(SecretArguments { output }: SecretArguments) -> CommandResult {
    cbb_api::write_secret_file(&output, &serde_json::to_vec(&FoundingSecret::generate()?)?)
        .with_context(|| format!("cannot write {}", output.display()))?;
    Ok(ExitStatus::Success)
}

pub async fn run(arguments: Arguments) -> CommandResult {
    let Arguments { secret_file, founding_hosts, node_settings, fleet, node: options } = arguments;
    let settings = node_settings.as_deref().map(read_text_file).transpose()?.unwrap_or_default();
    let settings = settings.parse().map_err(|error: toml::de::Error| {
        let line_number = cbb_api::find_line_number(&settings, &error);
        BadInput::new(format!("--node-settings, line {line_number}: {}", error.message()))
    })?;
    let (node, text) = options.describe_node(&settings)?;
    options.replace_config(&text)?;
    let marker_path = options.config_dir.join(INITIALIZING_FILE_NAME);
    if marker_path.exists() {
        remove_incomplete_files(&node)?;
    }
    if node.config.identity_file.exists() {
        println!("The node exists.");
        return Ok(ExitStatus::Success);
    }
    bootstrap::check_uninitialized(&node.config).map_err(BadInput::new)?;
    if !founding_hosts.contains(&options.host) {
        let message =
            format!("--host {} is not one of --founding-hosts; add a later node with `cbb join`", options.host);
        return Err(BadInput::new(message).into());
    }
    let describe = |cause: String| BadInput::new(format!("--secret-file {}: {cause}", secret_file.display()));
    let text = cbb_api::read_secret_file(&secret_file).map_err(|error| describe(error.to_string()))?;
    let secret: FoundingSecret =
        serde_json::from_str(&text).map_err(|_| describe("expected the output of `cbb founding-secret`".into()))?;
    let other_hosts = Vec::from_iter(founding_hosts.iter().filter(|host| **host != options.host).cloned());
    let endpoints = other_hosts.iter().map(|host| format!("https://{}", format_address(host, options.api_port)));
    let invitation = secret.create_invitation(&options.host, endpoints.collect());
    if founding_hosts[0] != options.host {
        return join_with_retries(&invitation, &node).await;
    }
    if Client::new(&invitation)?.fetch_bytes(&Request::get("/health")).await.is_ok() {
        bail!(
            "the cluster exists, and this node has lost its identity; remove the node, and add it again with `cbb join`"
        );
    }
    let file_system = cbb_platform::Platform::system().file_system;
    file_system.replace_file(&marker_path, b"")?;
    secret.initialize_cluster(&fleet, node, &other_hosts, &options.config_dir).await?;
    // A marker that returned after a power loss would delete a node that has run.
    std::fs::remove_file(&marker_path)?;
    file_system.sync_directory(&options.config_dir)?;
    let path = options.config_dir.join(CLIENT_CONFIG_FILE_NAME);
    println!("Created the cluster. The administrator's credential is {}.", path.display());
    Ok(ExitStatus::Success)
}

fn remove_incomplete_files(node: &NewNode) -> std::io::Result<()> {
    let results = [
        std::fs::remove_dir_all(node.config.get_control_directory()),
        std::fs::remove_file(&node.config.identity_file),
    ];
    results
        .into_iter()
        .find(|result| result.as_ref().is_err_and(|error| error.kind() != std::io::ErrorKind::NotFound))
        .unwrap_or(Ok(()))
}

async fn join_with_retries(invitation: &ClientConfig, node: &NewNode) -> CommandResult {
    loop {
        match bootstrap::join_cluster(invitation, node).await {
            Err(BootstrapError::Api(error))
                if matches!(error, ApiError::Unreachable { .. })
                    || error.get_code() == Some(ErrorCode::Unavailable) =>
            {
                tracing::warn!(%error, "waiting for the cluster");
                tokio::time::sleep(JOIN_RETRY_INTERVAL).await;
            }
            result => break result?,
        }
    }
    println!("Joined the cluster.");
    Ok(ExitStatus::Success)
}
