//! A member imports its own disk after a restore, after a divergence, and after it was declared lost.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Weak;
use std::time::Duration;

use cbb_consensus::read_superseded_state;
use cbb_control_state::{ControlState, NodeStatus};
use cbb_format::{Finding, FindingKind, NodeId};
use cbb_platform::WorkClass;
use cbb_storage::StreamStatus;

use super::directory::list_paths;
use super::disk_owner::read_disk_owner;
use super::protocol::{ImportChannel, ImportError, ImportRequest, ImportResponse};
use super::receiver::handle_batch;
use super::sender::{ImportReport, Sender, list_robot_streams};
use crate::Node;

/// Names the import of a node that has returned after it was declared lost.
const RETURN_PURPOSE: &str = "returned";
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

struct LocalChannel<'a> {
    node: &'a Node,
    name: String,
}

impl ImportChannel for LocalChannel<'_> {
    async fn send_request(&self, request: ImportRequest) -> Result<ImportResponse, ImportError> {
        Ok(handle_batch(self.node, &self.name, vec![request]).await?.remove(0))
    }
}

fn format_import_name(purpose: &str, node: NodeId) -> String {
    format!("{purpose}-{node}")
}

fn is_declared_lost(state: &ControlState, node: NodeId) -> bool {
    state.nodes.get(node).is_some_and(|node| node.status == NodeStatus::Lost)
}

fn count_loss_declarations(state: &ControlState, node: NodeId) -> usize {
    let changes = state.nodes.get(node).into_iter().flat_map(|node| &node.status_history);
    changes.filter(|change| change.status == NodeStatus::Lost).count()
}

/// Repeats an import of the own disk until it ends. Returns whether it omitted nothing.
async fn repeat_import(
    node: &Weak<Node>,
    purpose: &str,
    states: &[ControlState],
    on_merged: &(impl Fn(&Node) + Sync),
) -> Option<bool> {
    let mut retry_interval = MIN_RETRY_INTERVAL;
    loop {
        let node = node.upgrade()?;
        let channel = LocalChannel { node: &node, name: format_import_name(purpose, node.id) };
        match import_own_disk(&channel, states, on_merged).await {
            Ok(report) if report.omissions.is_empty() => return Some(true),
            Ok(ImportReport { omissions, .. }) => {
                omissions.iter().for_each(|omission| tracing::error!(omission, "cannot import a part of the own disk"));
                let (name, count, first) = (&channel.name, omissions.len(), &omissions[0]);
                let detail =
                    format!("import {name} omitted {count} range(s) or change(s) of the node's disk, such as {first}");
                let finding = Finding {
                    discriminator: cbb_format::codec::compute_checksum(detail.as_bytes()).into(),
                    ..Finding::new(FindingKind::RecorderLoss, node.id, node.get_wall_time(), detail)
                };
                if node.control.report_finding(finding).await.is_ok() {
                    return Some(false);
                }
            }
            Err(error) => tracing::info!(%error, "cannot import the own disk yet"),
        }
        // Without a leader, the first steps fail at once, and a start waits for them.
        let has_leader =
            node.control.get_status().leader.is_some() && !is_declared_lost(&node.control.get_state(), node.id);
        retry_interval = if has_leader { (retry_interval * 2).min(MAX_RETRY_INTERVAL) } else { MIN_RETRY_INTERVAL };
        drop(node);
        tokio::time::sleep(retry_interval).await;
    }
}

async fn import_own_disk(
    channel: &LocalChannel<'_>,
    states: &[ControlState],
    on_merged: &(impl Fn(&Node) + Sync),
) -> Result<ImportReport, ImportError> {
    let node = channel.node;
    node.control.confirm_version().await?;
    let current_state = node.control.get_state();
    // The replicas do not copy from a lost node. The leader reactivates a node that it hears from.
    if is_declared_lost(&current_state, node.id) {
        return Err(ImportError::Unavailable(format!("node {} is still declared lost", node.id)));
    }
    let states = Vec::from_iter(states);
    let mut streams = list_robot_streams(&node.store, &[&states[..], &[&current_state]].concat());
    let mut sender = Sender::new(channel, &node.store);
    if states.is_empty() && !current_state.is_being_restored() {
        sender.add_log_streams(&current_state, &[&current_state]);
    }
    sender.send_states(&states, Some(node.id), &streams).await?;

    // No replica recovers before the end of a restoration, and each one then copies from this node.
    let state = node.control.get_state();
    let is_copied = |stream: &StreamStatus| {
        let shard = state.get_robot_shard(stream.key.robot).filter(|_| !state.robots.is_misfiled(&stream.key));
        state.is_being_restored() && shard.is_some_and(|shard| shard.list_nodes().contains(&node.id))
    };
    streams.retain(|stream| !is_copied(stream));
    if !streams.is_empty() {
        on_merged(node);
    }
    sender.send_streams(&streams, |_| ()).await?;
    sender.finish(read_disk_owner(&node.platform, &node.config.data_directory).await).await
}

/// Imports the states that were taken out of force on this disk, with the records that they know. Calls `on_merged`
/// at least once, when the registry has everything of those states.
pub(crate) async fn import_superseded_states(node: Weak<Node>, on_merged: impl Fn(&Node) + Sync) -> Option<()> {
    let (paths, states): (Vec<_>, Vec<_>) = read_own_states(&*node.upgrade()?).await.into_iter().unzip();
    let is_complete = !states.is_empty() && repeat_import(&node, "superseded", &states, &on_merged).await?;
    let node = node.upgrade()?;
    on_merged(&node);
    // Otherwise the next start tries again.
    if is_complete && let Err(error) = remove_originals(&node, &states, paths).await {
        tracing::warn!(%error, "cannot remove what has been imported from the own disk");
    }
    Some(())
}

async fn read_own_states(node: &Node) -> Vec<(PathBuf, ControlState)> {
    let paths = list_paths(&node.platform, &node.config.get_superseded_directory()).await;
    let mut states = Vec::new();
    for path in
        paths.inspect_err(|error| tracing::error!(%error, "cannot list the superseded states")).unwrap_or_default()
    {
        match read_superseded_state(&node.platform, &path).await {
            Ok(state) if state.fleet.id == node.control.get_state().fleet.id => states.push((path, state)),
            Ok(_) => tracing::error!(path = %path.display(), "a superseded control state is of another cluster"),
            Err(error) => tracing::error!(%error, "cannot read a superseded control state"),
        }
    }
    states
}

/// Removes the files of `states`, and the records under the robot ids that only they know. Retention would not reach those.
async fn remove_originals(
    node: &Node,
    states: &[ControlState],
    paths: Vec<PathBuf>,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    for stream in list_robot_streams(&node.store, &Vec::from_iter(states)) {
        if node.control.get_state().robots.get(stream.key.robot).is_none() {
            node.store.remove_robot(stream.key.robot).await?;
        }
    }
    let file_system = node.platform.file_system.clone();
    let remove_files = move || paths.iter().try_for_each(|path| file_system.remove_file(path));
    Ok(node.platform.run_blocking(WorkClass::Disk, remove_files).await?)
}

/// Imports the own disk once for each import of lost replicas that awaits it.
///
/// A restart can interrupt that import after another disk has ended the wait. It is then repeated, since nothing else ends it.
/// It is also repeated after each further declaration of the loss, which can restart an import with its earlier name and time.
pub(crate) async fn watch_lost_replicas(node: Weak<Node>) -> Option<()> {
    let (id, mut states) = node.upgrade().map(|node| (node.id, node.control.subscribe()))?;
    let (mut handled_imports, own_name) = (BTreeSet::new(), format_import_name(RETURN_PURPOSE, id));
    loop {
        let list_imports = |state: &ControlState| {
            let imports = state.imports.iter().filter(|(name, import)| import.awaits_node(id) || *name == own_name);
            let loss_count = count_loss_declarations(state, id);
            BTreeSet::from_iter(imports.map(|(name, import)| (name.to_owned(), import.started_at, loss_count)))
        };
        let state = states.wait_for(|state| !list_imports(state).is_subset(&handled_imports)).await.ok()?.clone();
        handled_imports = list_imports(&state);
        repeat_import(&node, RETURN_PURPOSE, &[], &|_| ()).await?;
        // A copy of the state that lacks the end of this import would start the next one.
        let _ = node.upgrade()?.control.confirm_version().await;
    }
}
