//! Keeps the control state and the audit log in the shared archive, for a restore, and detects
//! that the nodes have been rolled back behind it.

mod catch_up;
mod peer_check;
mod probe;
mod progress;
mod successors;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_control_state::{Command, ControlState, StateArchive, Version2State};
use cbb_format::{Finding, FindingKind};
use cbb_platform::WorkClass;
use cbb_storage::{DamageKind, DamageReport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::progress::Position;
pub(super) use self::progress::read_latest_position;
use crate::Node;
use crate::audit::ArchivedLengths;

/// A copy is `control/NUMBER-VERSION-NODE`. Nodes write concurrently, and no two may write one path.
const PREFIX: &str = "control";
/// The format version of a copy, which is that of its control state.
const FORMAT_VERSION: u8 = 3;
/// The earlier copies that stay, in case the latest is damaged.
const KEPT_COPY_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// A failed write may leave a damaged copy, so the pause grows with each one, up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The leader pauses after a large copy, so that it uploads no more than this on average.
const MAX_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;

/// One copy of the control state.
#[derive(Serialize, Deserialize)]
pub(super) struct ArchivedState {
    /// `state` has every change that was committed before this time.
    pub time: i64,
    audit_lengths: ArchivedLengths,
    pub state: ControlState,
}

impl ArchivedState {
    /// Returns nothing if `bytes` are malformed, and fails if `version` is that of a later release.
    fn decode(path: &str, version: u8, bytes: &[u8]) -> Result<Option<Self>, ArchiveError> {
        let convert =
            |(time, audit_lengths, state): (_, _, Version2State)| Self { time, audit_lengths, state: state.0 };
        match version {
            2 => Ok(postcard::from_bytes(bytes).ok().map(convert)),
            FORMAT_VERSION => Ok(postcard::from_bytes(bytes).ok()),
            _ => Err(ArchiveError::Config(format!(
                "{path} has format version {version}; this release reads up to {FORMAT_VERSION}"
            ))),
        }
    }
}

/// Returns the field at `index` of a copy's file name.
fn parse_path_field(path: &str, index: usize) -> Option<u64> {
    path.rsplit_once('/')?.1.split('-').nth(index)?.parse().ok()
}

/// Returns the number and the path of each copy, oldest first.
pub(super) async fn list_copies(objects: &EncryptedObjects) -> Result<Vec<(u64, String)>, ArchiveError> {
    let paths = objects.list_series(PREFIX, KEPT_COPY_COUNT + 1).await?;
    Ok(paths.into_iter().filter_map(|path| Some((parse_path_field(&path, 0)?, path))).collect())
}

/// Returns the latest intact one of `copies`, and the paths of the later ones.
pub(super) async fn read_latest_copy(
    objects: &EncryptedObjects,
    copies: &[(u64, String)],
) -> Result<(Option<ArchivedState>, Vec<String>), ArchiveError> {
    let mut damaged_paths = Vec::new();
    for (_, path) in copies.iter().rev() {
        let object = objects.read_with_version(path).await?;
        match object.map(|(version, bytes)| ArchivedState::decode(path, version, &bytes)).transpose()?.flatten() {
            Some(copy) => return Ok((Some(copy), damaged_paths)),
            None => damaged_paths.push(path.clone()),
        }
    }
    Ok((None, damaged_paths))
}

/// A node's writer of copies.
#[derive(Default)]
pub(crate) struct StateArchiver {
    /// `None` without a shared archive.
    pub objects: Option<Arc<EncryptedObjects>>,
    write_lock: tokio::sync::Mutex<()>,
    /// Why this node, as the leader, could not write the latest copy.
    last_error: Mutex<Option<String>>,
    /// Whether this node has found, since its start, that the archive has no later state.
    has_excluded_rollback: AtomicBool,
    /// Whether a peer has excluded a rollback, or the cluster is known to have archived nothing since this node's start.
    /// Once an archive is adopted, it applies only to queries.
    needs_no_rollback_check: AtomicBool,
    /// Set once the check at the node's start has ended, with any result.
    pub rollback_check: Arc<tokio::sync::SetOnce<()>>,
    /// Whether this node has finished with the states that its disk had before a restore.
    pub has_recovered_superseded_states: AtomicBool,
}

impl StateArchiver {
    pub fn new(objects: Option<EncryptedObjects>) -> Self {
        Self { objects: objects.map(Arc::new), ..Self::default() }
    }

    pub fn has_excluded_rollback(&self) -> bool {
        self.has_excluded_rollback.load(Ordering::Relaxed)
    }

    pub fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }
}

/// Answers the peers' probes, and catches up with a restore or a rollback.
pub(super) fn start(node: &Arc<Node>) {
    probe::register_handler(node);
    peer_check::start(node);
    if node.history.state_archiver.objects.is_none() {
        node.control.exclude_rollback();
    }
    node.tasks.spawn(progress::record_progress(Arc::downgrade(node)));
    node.tasks.spawn(catch_up::catch_up(Arc::downgrade(node)));
    node.tasks.spawn(catch_up::run_rollback_check(Arc::downgrade(node)));
}

fn describe_outage(error: cbb_consensus::ControlError) -> ArchiveError {
    ArchiveError::ControlState(error.to_string())
}

/// Fails if the archive's `position` has a number that the cluster has not reserved.
async fn check_rollback(node: &Node, position: Position) -> Result<(), ArchiveError> {
    let Position { number, version } = position;
    let get_progress = || node.control.get_state().state_archive;
    if !get_progress().is_rolled_back && get_progress().reserved_number < number {
        node.control.note_later_archived_state(number, version);
        node.control.confirm_version().await.map_err(describe_outage)?;
        if get_progress().reserved_number < number {
            let detail = StateArchive::ROLLBACK_MESSAGE.to_owned();
            let finding = Finding::new(FindingKind::RecorderLoss, node.id, node.get_wall_time(), detail);
            let report = Command::ReportFinding(Box::new(Finding { discriminator: number, ..finding }));
            node.control
                .propose(Command::Atomic(vec![Command::RecordRollback, report]))
                .await
                .map_err(describe_outage)?;
        }
    }
    if get_progress().is_rolled_back {
        return Err(ArchiveError::ControlState(StateArchive::ROLLBACK_MESSAGE.to_owned()));
    }
    node.history.state_archiver.has_excluded_rollback.store(true, Ordering::Relaxed);
    node.control.exclude_rollback();
    Ok(())
}

/// As [`list_copies`], but fails if the cluster has been rolled back behind the archive.
async fn list_checked_copies(node: &Node, objects: &EncryptedObjects) -> Result<Vec<(u64, String)>, ArchiveError> {
    let copies = list_copies(objects).await?;
    let mut position = Position::from_copies(&copies);
    if !node.history.state_archiver.has_excluded_rollback() {
        // With a slow archive, the marker can arrive after the node has begun to accept writes.
        if node.control.get_state().state_archive.reserved_number < position.number {
            node.control.note_later_archived_state(position.number, position.version);
        }
        position = read_latest_position(objects, &copies).await?;
    }
    check_rollback(node, position).await.map(|()| copies)
}

/// Returns whether the configured archive has a copy, if it answers in time. The cluster need not have adopted it.
async fn find_any_copy(objects: &EncryptedObjects) -> Option<bool> {
    Some(!tokio::time::timeout(LISTING_TIMEOUT, list_copies(objects)).await.ok()?.ok()?.is_empty())
}

/// Fails unless the archive has been found without a later state since the start, or is not adopted and shows no state.
/// Only a stopped node is rolled back.
pub(super) async fn confirm_no_rollback(node: &Node) -> Result<(), ArchiveError> {
    let archiver = &node.history.state_archiver;
    if let Some(objects) = archiver.objects.as_ref().filter(|_| !archiver.has_excluded_rollback.load(Ordering::Relaxed))
    {
        // The rollback can have undone the adoption.
        if node.control.get_state().archive_id.is_none() && find_any_copy(objects).await == Some(true) {
            return list_checked_copies(node, objects).await.map(drop);
        }
        let identity = node.history.archive.check_identity().await;
        // A cluster records also if the archive that it is configured with has never worked.
        if node.control.get_state().archive_id.is_none() {
            return Ok(());
        }
        identity?;
        list_checked_copies(node, objects).await?;
    }
    Ok(())
}

/// Returns once an archive that this node shares with its peers has an intact copy of at least `min_version`.
pub(crate) async fn archive_state(node: &Node, min_version: u64) -> Result<usize, ArchiveError> {
    if let Some(objects) = &node.history.state_archiver.objects {
        probe::check_same_archive(node, objects).await?;
    }
    write_copy(node, min_version).await
}

/// Returns once the archive has an intact copy of at least `min_version`, with the bytes that this call wrote for it.
async fn write_copy(node: &Node, min_version: u64) -> Result<usize, ArchiveError> {
    let archiver = &node.history.state_archiver;
    let Some(objects) = &archiver.objects else { return Ok(0) };
    let _write_lock = archiver.write_lock.lock().await;
    node.history.archive.check_identity().await?;
    let copies = list_checked_copies(node, objects).await?;
    let mut audit_lengths = match read_latest_copy(objects, &copies).await?.0 {
        Some(latest) if latest.state.version >= min_version => return Ok(0),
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
        let marker_path = progress::format_marker_path(*number);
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
    let is_due = node.control.is_leader() && !state.state_archive.is_rolled_back;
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
        // Enrolments then continue during a later outage of the archive. The status names any cause of a failure.
        if !node.control.is_leader() {
            let _ = confirm_no_rollback(&node).await;
        }
        let last_error = &node.history.state_archiver.last_error;
        let state = node.control.get_state();
        // This also bounds the versions of one progress marker.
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
