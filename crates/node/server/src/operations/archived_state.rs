//! Keeps the control state and the audit log in the shared archive, for a restore.

mod catch_up;
mod probe;

use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_archive::ArchiveError;
use cbb_control_state::{Command, ControlState};
use cbb_platform::WorkClass;
use cbb_storage::{DamageKind, DamageReport};

use super::lineage::{MARKER_TIMEOUT, check_archive, describe_outage};
use super::state_copies::{ArchivedState, FORMAT_VERSION, KEPT_COPY_COUNT, PREFIX};
use crate::Node;

pub(super) use super::state_copies::{list_copies, read_latest_copy};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A failed write may leave a damaged copy, so the pause grows with each one, up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The leader pauses after a large copy, so that it uploads no more than this on average.
const MAX_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;

/// Answers the peers' probes, and catches up with a restore.
pub(super) fn start(node: &Arc<Node>) {
    probe::register_handler(node);
    node.tasks.spawn(catch_up::catch_up(Arc::downgrade(node)));
}

/// Returns once an archive that this node shares with its peers has an intact copy of at least `min_version`.
pub(crate) async fn archive_state(node: &Node, min_version: u64) -> Result<usize, ArchiveError> {
    if let Some(objects) = &node.history.state_archiver.objects {
        probe::check_same_archive(node, objects).await?;
    }
    write_copy(node, min_version).await
}

impl Node {
    /// Waits briefly until the archive has a copy of this node's state, which has revoked an administrator's credential.
    /// An open gap does not refuse those credentials, and a marker does not name them.
    pub async fn archive_revocation(self: &Arc<Self>) {
        let (node, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        // A cancelled write could leave a damaged copy.
        self.tasks.spawn(async move { drop(sender.send(write_copy(&node, node.control.get_state().version).await)) });
        match tokio::time::timeout(MARKER_TIMEOUT, receiver).await {
            Ok(Ok(Ok(_))) => {}
            result => tracing::info!(?result, "the archive has no copy of a revocation yet"),
        }
    }
}

/// Returns once the archive has an intact copy of at least `min_version`, with the bytes that this call wrote for it.
async fn write_copy(node: &Node, min_version: u64) -> Result<usize, ArchiveError> {
    let archiver = &node.history.state_archiver;
    let Some(objects) = &archiver.objects else { return Ok(0) };
    let _write_lock = archiver.write_lock.lock().await;
    node.history.archive.check_identity().await?;
    check_archive(node).await?;
    // While a gap is open, a copy of this state would replace the archived copies of the lost state.
    if let Some(gap) = node.control.get_state().find_open_gap() {
        return Err(ArchiveError::ControlState(gap.describe()));
    }
    let copies = list_copies(objects).await?;
    let is_current =
        |copy: &ControlState| copy.version >= min_version && node.control.get_state().descends_from(&copy.get_head());
    let mut audit_lengths = match read_latest_copy(objects, &copies).await?.0 {
        Some(latest) if is_current(&latest.state) => return Ok(0),
        latest => latest.map(|latest| latest.audit_lengths).unwrap_or_default(),
    };

    let time = node.get_wall_time();
    node.control.propose(Command::ReserveArchiveNumber).await.map_err(describe_outage)?;
    let state = ControlState::clone(&node.control.get_state());
    node.audit.archive_chains(&state, &mut audit_lengths).await?;
    let path = format!("{PREFIX}/{:012}-{:020}-{}", state.state_archive.reserved_number, state.version, node.id);
    let copy = ArchivedState { time, audit_lengths, state };
    let encode = move || postcard::to_stdvec(&copy).expect("serialization to a Vec cannot fail");
    let contents = node.platform.run_blocking(WorkClass::Repair, encode).await;
    let byte_count = objects.write_with_version(path, FORMAT_VERSION, contents).await?;
    for (number, path) in copies.iter().rev().skip(KEPT_COPY_COUNT) {
        // Earlier releases wrote this marker for each copy.
        let marker_path = format!("progress/{number:012}");
        if let Err(error) = tokio::try_join!(biased; objects.delete(&marker_path), objects.delete(path)) {
            tracing::warn!(%error, "cannot delete an old copy of the control state");
            break;
        }
    }
    Ok(byte_count)
}

/// On the leader, reads the archived state and audit log, and writes again what is damaged or missing.
pub(crate) async fn scrub_copies(node: &Node) -> Result<Vec<DamageReport>, ArchiveError> {
    let state = node.control.get_state();
    let is_due = node.control.is_leader() && state.find_open_gap().is_none();
    let Some(objects) = node.history.state_archiver.objects.as_ref().filter(|_| is_due) else {
        return Ok(Vec::new());
    };
    let (latest, damaged_paths) = read_latest_copy(objects, &list_copies(objects).await?).await?;
    let mut damage = match latest {
        Some(latest) => {
            let _write_lock = node.history.state_archiver.write_lock.lock().await;
            node.audit.scrub_chains(&node.control.get_state(), latest.audit_lengths).await?
        }
        None => Vec::new(),
    };
    // No copy has the version after the current one, so that forces a new copy.
    let min_version = if damaged_paths.is_empty() { state.state_archive.changed_version } else { state.version + 1 };
    write_copy(node, min_version).await?;
    damage.extend(damaged_paths.into_iter().map(|path| (path, true)));
    let describe = |(path, is_repaired)| DamageReport {
        kind: if is_repaired { DamageKind::RepairedArchive } else { DamageKind::Archive },
        path,
        reason: "it is incomplete or not authentic".to_owned(),
        ranges: Vec::new(),
    };
    Ok(damage.into_iter().map(describe).collect())
}

/// Archives each change while this node is the leader, and the log's growth once in each interval of the passes.
pub(super) async fn archive_changes(node: Weak<Node>) {
    let (mut archived_version, mut delay) = (None, POLL_INTERVAL);
    let (mut log_size, mut log_version, mut log_checked_at) = (0, 0, tokio::time::Instant::now());
    loop {
        tokio::time::sleep(delay).await;
        let previous_delay = std::mem::replace(&mut delay, POLL_INTERVAL);
        let Some(node) = node.upgrade() else { return };
        let last_error = &node.history.state_archiver.last_error;
        let state = node.control.get_state();
        if log_checked_at.elapsed() >= node.config.archive.to_options().interval {
            log_checked_at = tokio::time::Instant::now();
            if log_size != state.transparency.frontier.get_size() {
                (log_size, log_version) = (state.transparency.frontier.get_size(), state.version);
            }
        }
        let changed_version = state.state_archive.changed_version.max(log_version);
        if !node.control.is_leader() {
            (archived_version, *last_error.lock()) = (None, None);
        } else if archived_version < Some(changed_version) {
            let result = write_copy(&node, changed_version).await;
            match result {
                Ok(byte_count) => {
                    archived_version = Some(changed_version);
                    delay = delay.max(Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND));
                }
                Err(_) => delay = (previous_delay + POLL_INTERVAL).min(MAX_RETRY_DELAY),
            }
            let error = result.err().map(|error| error.to_string());
            if std::mem::replace(&mut *last_error.lock(), error.clone()).is_none()
                && let Some(error) = error
            {
                tracing::warn!(error, "archiving failed for the control state and the audit log");
            }
        }
    }
}
