//! `cbb token`.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use cbb_api::access::{
    CreateApiToken, CreateJoinToken, CreatedToken, CreatedTokens, JOIN_TOKENS_PATH, REVOKE_TOKEN_PATH, RevokeToken,
    Role, TOKENS_PATH, TokenInfo, TokenList,
};
use cbb_api::{Client, ClientConfig};
use cbb_platform::Platform;
use cbb_server::config::NodeConfig;
use cbb_server::{NodeIdentity, create_node_credential};
use clap::builder::{PossibleValuesParser, TypedValueParser};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::input::parse_duration_seconds;
use crate::output::{ListFormat, print_json, print_table, shorten_time};

/// Create, list and revoke credentials
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb token create alice --role investigator --site plant --expires-in 30d --output alice.toml
  cbb token create prometheus --role monitor --expires-in 365d > token
  cbb token create-join > join.token
  cbb token list
  cbb token revoke 3fa9c2d17b0e4a55")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create an API token
    Create {
        /// The person or program that will use it, as the audit log names them
        name: String,
        /// What the token may do
        #[arg(long, value_parser = build_role_parser())]
        role: Role,
        /// Restrict the role to this site; may repeat
        #[arg(long = "site", value_name = "SITE")]
        sites: Vec<String>,
        /// The token's lifetime, at most 366d
        #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = parse_duration_seconds)]
        expires_in: u64,
        /// Write a complete client.toml, instead of printing the token
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Authenticate with the key of the node whose node.toml this is, when no administrator's token is left
        #[arg(long, value_name = "FILE")]
        as_node: Option<PathBuf>,
    },
    /// Print a token with which one machine can run `cbb join`
    CreateJoin {
        /// The token's lifetime
        #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration_seconds)]
        expires_in: u64,
    },
    /// List the tokens, without their secrets
    List {
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
    /// Revoke a token
    Revoke {
        /// The id that `cbb token list` shows
        id: String,
    },
}

fn build_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::ALL.map(Role::as_str)).try_map(|name| serde_json::from_value(name.into()))
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    match arguments.command {
        Command::Create { name, role, sites, expires_in, output, as_node } => {
            let config = match as_node {
                Some(path) => build_node_client_config(&path)?,
                None => context.load_config()?,
            };
            let request =
                CreateApiToken { name, role, sites: sites.into_iter().collect(), lifetime_seconds: expires_in };
            let (created, config) = create_token(config, TOKENS_PATH, &request).await?;
            match output {
                Some(path) => write_client_config(&path, &config)?,
                None => println!("{}", created.token.expose_text()),
            }
        }
        Command::CreateJoin { expires_in } => {
            let request = CreateJoinToken { lifetime_seconds: expires_in };
            let (_, config) = create_token(context.load_config()?, JOIN_TOKENS_PATH, &request).await?;
            println!("{}", config.to_invitation().expose_text());
        }
        Command::List { format } => {
            let list: TokenList = context.create_client()?.get_json(TOKENS_PATH).await?;
            match format {
                ListFormat::Json => print_json(&list)?,
                ListFormat::Table => print_table(
                    ["ID", "NAME", "GRANT", "SITES", "STATE", "EXPIRES", "CREATED BY"],
                    list.tokens.into_iter().map(format_row),
                )?,
            }
        }
        Command::Revoke { id } => {
            let token: TokenInfo = context.create_client()?.post_json(REVOKE_TOKEN_PATH, &RevokeToken { id }).await?;
            println!("Revoked token {} of {:?}.", token.id, token.name);
        }
    }
    Ok(ExitStatus::Success)
}

/// Writes `config` to a file that only its owner can read.
pub fn write_client_config(path: &Path, config: &ClientConfig) -> anyhow::Result<()> {
    cbb_api::write_secret_file(path, config.to_toml().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Creates one token, and returns it with a configuration that uses it.
async fn create_token(
    config: ClientConfig,
    path: &str,
    request: &impl serde::Serialize,
) -> anyhow::Result<(CreatedToken, ClientConfig)> {
    let CreatedTokens { tokens, endpoints } = Client::new(&config)?.post_json(path, request).await?;
    let created = tokens.into_iter().next().context("the response has no token")?;
    eprintln!("Created token {}, which expires at {}.", created.id, shorten_time(&created.expires_at));
    let config = ClientConfig { endpoints, token: Some(created.token.clone()), ..config };
    Ok((created, config))
}

pub fn build_node_client_config(node_config_path: &Path) -> anyhow::Result<ClientConfig> {
    let identity = NodeIdentity::load(&NodeConfig::load(node_config_path)?.identity_file)?;
    Ok(ClientConfig {
        endpoints: vec![format!("https://{}", identity.membership.api_address)],
        token: Some(create_node_credential(&identity, Platform::system().clock.get_wall_time())),
        ca_certificate: identity.membership.get_current_authority().certificate.clone(),
    })
}

fn format_row(token: TokenInfo) -> [String; 7] {
    let sites = if token.sites.is_empty() { "all".to_owned() } else { Vec::from_iter(token.sites).join(",") };
    [token.id, token.name, token.grant, sites, token.state, shorten_time(&token.expires_at), token.created_by]
}
