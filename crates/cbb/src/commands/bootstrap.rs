//! `cbb init` and `cbb join`: the files of a node on a real machine.

pub mod provision;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;

use anyhow::Context as _;
use cbb_api::nodes::NodeDescription;
use cbb_platform::Platform;
use cbb_server::bootstrap::{self, BootstrapError, CLIENT_CONFIG_FILE_NAME, NewNode, TRUST_ROOT_FILE_NAME};
use cbb_server::config::NodeConfig;

use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::{InvitationArguments, parse_label};
use crate::output::quote_for_shell;

#[derive(clap::Args)]
struct NodeArguments {
    /// The directory for node.toml and the node's identity; keep it off the data disk
    #[arg(long, value_name = "DIR")]
    config_dir: PathBuf,
    /// The directory for recorded data
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The DNS name or IP address at which robots, clients and other nodes reach this machine
    #[arg(long, value_parser = parse_host)]
    host: String,
    /// The node's rack, room or zone; the three copies of data are kept in three different ones
    #[arg(long, value_name = "NAME")]
    failure_domain: String,
    /// The node's name [default: the host]
    #[arg(long)]
    name: Option<String>,
    /// The port for robots and other nodes
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// The port of the HTTPS API
    #[arg(long, default_value_t = 7443)]
    api_port: u16,
    /// A label that sites can require of their nodes; may repeat
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
}

/// Create a new cluster whose first node is this machine
#[derive(clap::Args)]
#[command(after_help = "Example:
  cbb init --config-dir /etc/cbb --data-dir /var/lib/cbb --host 10.0.0.1 --failure-domain rack-1
  cbb node --config /etc/cbb/node.toml")]
pub struct InitArguments {
    /// The fleet's name
    #[arg(long, default_value = "fleet")]
    fleet: String,
    #[command(flatten)]
    node: NodeArguments,
}

/// Add this machine to a cluster, with a token from `cbb token create-join`
#[derive(clap::Args)]
#[command(after_help = "Example:
  cbb join --token-file join.token --config-dir /etc/cbb --data-dir /var/lib/cbb --host 10.0.0.2 --failure-domain rack-2
  cbb node --config /etc/cbb/node.toml")]
pub struct JoinArguments {
    #[command(flatten)]
    invitation: InvitationArguments,
    #[command(flatten)]
    node: NodeArguments,
}

fn format_address(host: &str, port: u16) -> String {
    match host.parse::<IpAddr>() {
        Ok(address) => SocketAddr::new(address, port).to_string(),
        Err(_) => format!("{host}:{port}"),
    }
}

fn parse_host(text: &str) -> anyhow::Result<String> {
    Ok(text.trim_matches(['[', ']']).to_owned())
}

impl NodeArguments {
    fn get_config_path(&self) -> PathBuf {
        self.config_dir.join("node.toml")
    }

    /// Returns `[::]`, which also accepts IPv4, unless the host has only IPv4 addresses or the machine has no IPv6.
    fn choose_listen_ip(&self) -> IpAddr {
        if let Some(address) = self.host.parse().ok().filter(IpAddr::is_loopback) {
            return address;
        }
        let is_ipv4_only =
            (&*self.host, 0).to_socket_addrs().is_ok_and(|mut addresses| addresses.all(|address| address.is_ipv4()));
        if is_ipv4_only || UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_err() {
            return Ipv4Addr::UNSPECIFIED.into();
        }
        Ipv6Addr::UNSPECIFIED.into()
    }

    /// Returns the node and the text of its `node.toml`, into which `settings` are merged.
    fn describe_node(&self, settings: &toml::Table) -> anyhow::Result<(NewNode, String)> {
        let listen_ip = self.choose_listen_ip();
        let [listen_address, api_listen_address] =
            [self.port, self.api_port].map(|port| SocketAddr::new(listen_ip, port).to_string());
        let data_directory = std::path::absolute(&self.data_dir)?.to_string_lossy().into_owned();
        let mut table = toml::toml! {
            identity_file = "identity.json"
            data_directory = data_directory
            listen_address = listen_address

            [http]
            listen_address = api_listen_address
        };
        cbb_cluster::merge_tables(&mut table, settings);
        let text = table.to_string();
        let config = NodeConfig::parse(&text, &std::path::absolute(&self.config_dir)?)?;
        let description = NodeDescription {
            name: self.name.clone().unwrap_or_else(|| self.host.clone()),
            address: format_address(&self.host, self.port),
            api_address: format_address(&self.host, self.api_port),
            failure_domain: self.failure_domain.clone(),
            labels: self.labels.iter().cloned().collect(),
        };
        Ok((NewNode { description, config }, text))
    }

    fn replace_config(&self, text: &str) -> anyhow::Result<()> {
        let (file_system, directory) = (Platform::system().file_system, std::path::absolute(&self.config_dir)?);
        let path = directory.join("node.toml");
        let written =
            file_system.create_directories(&directory).and_then(|()| file_system.replace_file(&path, text.as_bytes()));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes `node.toml`, unless the directory already belongs to a node.
    fn write_config(&self) -> anyhow::Result<NewNode> {
        let (node, text) = self.describe_node(&toml::Table::new())?;
        bootstrap::check_uninitialized(&node.config).map_err(BadInput::new)?;
        self.replace_config(&text).map(|()| node)
    }

    fn print_start_command(&self) {
        println!(
            "Start the node with:\n  cbb node --config {}",
            quote_for_shell(&self.get_config_path().to_string_lossy())
        );
    }
}

pub async fn run_init(arguments: InitArguments, _: &CommandContext) -> CommandResult {
    let (node, directory) = (arguments.node.write_config()?, &arguments.node.config_dir);
    match bootstrap::initialize_cluster(&arguments.fleet, &[node], directory).await {
        Err(BootstrapError::Command(error)) => return Err(BadInput::new(error).into()),
        result => result?,
    }
    println!("Created the cluster.");
    println!("  {}: the administrator's credential", directory.join(CLIENT_CONFIG_FILE_NAME).display());
    println!("  {}: public keys for whoever verifies bundles", directory.join(TRUST_ROOT_FILE_NAME).display());
    arguments.node.print_start_command();
    println!("Then add nodes in two more failure domains with `cbb token create-join` and `cbb join`.");
    Ok(ExitStatus::Success)
}

pub async fn run_join(arguments: JoinArguments, _: &CommandContext) -> CommandResult {
    let invitation = arguments
        .invitation
        .load()?
        .ok_or_else(|| BadInput::new("pass --token-file FILE or --token TOKEN, from `cbb token create-join`"))?;
    bootstrap::join_cluster(&invitation, &arguments.node.write_config()?).await?;
    println!("Joined the cluster.");
    arguments.node.print_start_command();
    Ok(ExitStatus::Success)
}
