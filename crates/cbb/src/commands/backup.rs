//! `cbb backup` and `cbb restore`.

use std::path::PathBuf;

use anyhow::Context as _;
use cbb_api::operations::BACKUP_PATH;
use cbb_api::window::format_time;
use cbb_api::{Client, Request};
use cbb_platform::Platform;
use cbb_server::operations::backup::{Backup, BackupError, save_superseded_state};

use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{print_line, shorten_time};

/// Save the control state and the cluster's private keys; exits 3 if a node or the majority did not answer
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb backup --output /backup/fleet.cbb-backup")]
pub struct BackupArguments {
    /// The file to write; only its owner can read it
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Authenticate with the key of the node whose node.toml this is; needed without a majority
    #[arg(long, value_name = "FILE")]
    as_node: Option<PathBuf>,
}

/// Recreate one node of a destroyed cluster from a backup and the archive; --config names its node.toml
#[derive(clap::Args)]
#[command(after_help = "Example, with all nodes stopped:
  cbb restore fleet.cbb-backup --config /etc/cbb/node.toml --node node-1 --control-state   # on one machine
  cbb restore fleet.cbb-backup --config /etc/cbb/node.toml --node node-2                   # on each other one
Then start the nodes.")]
pub struct RestoreArguments {
    /// The file that `cbb backup` wrote
    file: PathBuf,
    /// The name of the node that this machine is to be
    #[arg(long, value_name = "NAME")]
    node: String,
    /// Also restore the control state, which the other nodes fetch from this one
    #[arg(long)]
    control_state: bool,
}

fn describe_backup(backup: &Backup) -> String {
    format!(
        "fleet {:?} as of {}: {} sites, {} robots, {} nodes",
        backup.state.fleet.name,
        shorten_time(&format_time(backup.time)),
        backup.state.sites.iter().len(),
        backup.state.robots.count_enrolled(),
        backup.state.nodes.count_members(),
    )
}

pub async fn run_backup(arguments: BackupArguments, context: &CommandContext) -> CommandResult {
    let client = match &arguments.as_node {
        Some(path) => Client::new(&super::token::build_node_client_config(path)?)?,
        None => context.create_client()?,
    };
    let bytes = client.fetch_bytes(&Request::get(BACKUP_PATH)).await?;
    let backup = Backup::decode(&bytes)?;
    let path = &arguments.output;
    cbb_api::write_secret_file(path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
    print_line(format!("Saved {}. The file holds private keys.", describe_backup(&backup)))?;
    if !backup.is_confirmed {
        eprintln!(
            "The control plane has no majority or cannot read its archive, so the latest changes may be missing."
        );
    }
    for name in &backup.unreachable_nodes {
        eprintln!("Node {name:?} did not answer, so a restore would give it a new key.");
    }
    let is_complete = backup.is_confirmed && backup.unreachable_nodes.is_empty();
    Ok(if is_complete { ExitStatus::Success } else { ExitStatus::Incomplete })
}

pub async fn run_restore(arguments: RestoreArguments, context: &CommandContext) -> CommandResult {
    match restore_node(&arguments, context).await.map_err(anyhow::Error::downcast::<BackupError>) {
        Ok(()) => Ok(ExitStatus::Success),
        Err(Ok(error @ (BackupError::Io { .. } | BackupError::Control(_) | BackupError::Archive(_)))) => {
            Err(error.into())
        }
        Err(Ok(error)) => Err(BadInput::new(error).into()),
        Err(Err(error)) => Err(error),
    }
}

/// The other nodes fetch the control state from their seeds, which in a large cluster are only some of the members.
fn check_seed(backup: &Backup, name: &str) -> Result<(), BadInput> {
    let seeds = cbb_server::identity::list_seeds(&backup.state);
    match backup.state.nodes.get_by_name(name) {
        Some(node) if seeds.iter().all(|seed| seed.id != node.id) => Err(BadInput::new(format!(
            "--control-state needs one of the first {} nodes of `cbb node list`, and {name} is not among them",
            seeds.len()
        ))),
        _ => Ok(()),
    }
}

async fn restore_node(arguments: &RestoreArguments, context: &CommandContext) -> anyhow::Result<()> {
    let (config, platform) = (super::node::load_config(context)?, Platform::system());
    let bytes = std::fs::read(&arguments.file)
        .map_err(|error| BadInput::new(format!("cannot read {}: {error}", arguments.file.display())))?;
    let mut backup = Backup::decode(&bytes)?;
    crate::file_owner::switch_to_owner([&*config.data_directory].into_iter().chain(config.identity_file.parent()))?;
    for path in backup.update_from_archive(&platform, &config).await? {
        eprintln!("The control state {path} in the archive is damaged, so an earlier one is used.");
    }
    if arguments.control_state {
        backup.check_cluster_stopped(&platform).await?;
        check_seed(&backup, &arguments.node)?;
    }
    let verb = if backup.restore_identity(&platform, &arguments.node, &config).await? { "Restored" } else { "Kept" };
    print_line(format!("{verb} the identity of {}.", arguments.node))?;
    let (control_directory, superseded_directory) = (config.get_control_directory(), config.get_superseded_directory());
    if let Some(error) = save_superseded_state(&platform, &control_directory, &superseded_directory).await? {
        eprintln!("The changes that only this disk has cannot be recovered: {error}");
    }
    if arguments.control_state {
        backup.restore_control_state(&platform, &config).await?;
        print_line(format!("Restored {}.", describe_backup(&backup)))?;
        print_line(
            "Later sites, robots, findings and holds return only from a disk that survived: repeat the enrolments, \
             revocations, tokens, holds and changes of retention rules since then.",
        )?;
    }
    Ok(())
}
