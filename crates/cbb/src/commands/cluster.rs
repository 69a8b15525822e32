//! `cbb cluster`: node processes on this machine.

use std::path::PathBuf;

use cbb_cluster::{ClusterError, ClusterOptions, Lifetime, LocalCluster};

use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_table};

/// Start, inspect and stop a cluster on this machine
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb cluster start --data-dir /tmp/cbb
  export CBB_CONFIG=/tmp/cbb/client.toml
  cbb cluster status --data-dir /tmp/cbb --format json
  cbb cluster stop --data-dir /tmp/cbb")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct Location {
    /// The directory of the cluster's configuration, logs and data
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the cluster if needed, start the nodes that are not running, and wait until all are ready
    Start {
        #[command(flatten)]
        location: Location,
        /// The number of nodes; more than the cluster has adds nodes [default: 3, or those that exist]
        #[arg(long, value_name = "N")]
        nodes: Option<usize>,
        /// A TOML file to merge into the node.toml of each new node
        #[arg(long, value_name = "FILE")]
        node_settings: Option<PathBuf>,
    },
    /// List the nodes and their state
    Status {
        #[command(flatten)]
        location: Location,
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
    /// Stop the nodes gracefully; their data stays
    Stop(Location),
}

impl Location {
    fn to_options(&self) -> std::io::Result<ClusterOptions> {
        Ok(ClusterOptions {
            lifetime: Lifetime::Detached,
            ..ClusterOptions::new(std::env::current_exe()?, &self.data_dir)
        })
    }
}

pub async fn run(arguments: Arguments, _: &CommandContext) -> CommandResult {
    match run_command(arguments.command).await {
        Err(error)
            if matches!(
                error.downcast_ref(),
                Some(ClusterError::NotFound(_) | ClusterError::NodeCount { .. } | ClusterError::NodeConfig(_))
            ) =>
        {
            Err(BadInput::new(error).into())
        }
        result => result.map(|()| ExitStatus::Success),
    }
}

async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Start { location, nodes, node_settings } => {
            let mut options = ClusterOptions { node_count: nodes, ..location.to_options()? };
            if let Some(path) = node_settings {
                options.node_settings = crate::input::read_text_file(&path)?.parse().map_err(BadInput::new)?;
            }
            let cluster = LocalCluster::start(options).await?;
            println!("{} nodes are ready. To use them:", cluster.node_count());
            let config_path = cluster.get_client_config_path();
            println!("  export CBB_CONFIG={}", crate::output::quote_for_shell(&config_path.to_string_lossy()));
        }
        Command::Status { location, format } => {
            let status = LocalCluster::open(location.to_options()?)?.get_status().await?;
            if format == ListFormat::Json {
                return Ok(print_json(&status)?);
            }
            let rows = status.nodes.iter().map(|node| {
                [
                    node.name.clone(),
                    node.state.as_str().to_owned(),
                    node.pid.map_or("-".to_owned(), |pid| pid.to_string()),
                    node.address.to_string(),
                    format!("https://{}", node.api_address),
                    node.data_dir.display().to_string(),
                ]
            });
            print_table(["NODE", "STATE", "PID", "ADDRESS", "API", "DATA"], rows)?;
            println!("Under-replicated segments: {}", status.under_replicated_segments);
        }
        Command::Stop(location) => {
            let cluster = LocalCluster::open(location.to_options()?)?;
            cluster.stop().await?;
            println!("{} nodes are stopped.", cluster.node_count());
        }
    }
    Ok(())
}
