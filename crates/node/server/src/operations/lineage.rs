//! Compares the cluster's history with the archive's markers, and decides what an unverified history may do.
//!
//! A marker is the immutable object `positions/VERSION-ERA-NODE`. Each history writes its own, so none can hide another's.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_consensus::{ControlError, open_position, seal_position};
use cbb_control_state::{Command, ControlState, EraMark, GapCause, LineageCommand, Position};
use tokio::time::{Instant, sleep, timeout};

use super::state_copies::{list_copies, read_latest_copy};
use crate::Node;

const PREFIX: &str = "positions";
/// How many markers behind a bucket's delete markers are read.
const DELETED_MARKER_COUNT: usize = 4;
/// Keeps this node's proposals far below the limit of its queue.
const COMMANDS_PER_BATCH: usize = 1024;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A follower leaves the check of an era to the leader for this long.
const FOLLOWER_DELAY: Duration = Duration::from_secs(2);
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
/// The same, while the archive has never worked.
const FIRST_LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the response to a change waits for its marker.
pub(super) const MARKER_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between two markers that only show recording.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// For how long scheduled retention waits for the robots to reconnect after a start without an archive.
const ROBOT_REPORT_PERIOD: Duration = Duration::from_secs(10);

pub(super) fn describe_outage(error: ControlError) -> ArchiveError {
    ArchiveError::ControlState(error.to_string())
}

pub(super) fn start(node: &Arc<Node>) {
    if node.history.state_archiver.objects.is_some() {
        node.tasks.spawn(check_eras(Arc::downgrade(node)));
        node.tasks.spawn(record_progress(Arc::downgrade(node)));
    }
}

fn parse_marker_path(path: &str) -> Option<EraMark> {
    let mut fields = path.rsplit_once('/')?.1.split('-');
    let (version, era) = (fields.next()?, fields.next()?);
    Some(Position::from_head(u64::from_str_radix(era, 16).ok()?, version.parse().ok()?).head)
}

/// Reports each marker and the latest copy of the state, unless the state has them. Returns the markers, oldest first.
async fn compare_archive(node: &Node, objects: &EncryptedObjects) -> Result<Vec<(EraMark, String)>, ArchiveError> {
    let control = &node.control;
    let (paths, copies) =
        tokio::try_join!(biased; objects.list_series(PREFIX, DELETED_MARKER_COUNT), list_copies(objects))?;
    let markers = Vec::from_iter(paths.into_iter().filter_map(|path| Some((parse_marker_path(&path)?, path))));
    for (head, path) in markers.iter().rev() {
        let named_position = Position::from_head(head.era, head.version);
        if !control.get_state().accounts_for(&named_position) {
            let position = objects.read(path).await?.and_then(|bytes| open_position(&control.get_state(), &bytes));
            let report = control.report_position(position.unwrap_or(named_position), GapCause::Archive);
            report.await.map_err(describe_outage)?;
        }
    }
    // A copy's number is committed before it is written. Earlier releases wrote no markers.
    let has_later_copy = || copies.last().is_some_and(|(number, _)| is_unreserved(&control.get_state(), *number));
    if has_later_copy() {
        control.confirm_version().await.map_err(describe_outage)?;
    }
    if has_later_copy() || control.get_state().find_open_gap().is_some() {
        if let (Some(copy), _) = read_latest_copy(objects, &copies).await?
            && (has_later_copy() || !control.get_state().contains_mark(&copy.state.get_head()))
        {
            node.revocations.add_revocations(&copy.state);
            control.report_position(copy.state.get_position(), GapCause::Archive).await.map_err(describe_outage)?;
            apply_lost_protections(node, &copy.state).await?;
            withhold_lost_expiries(node, &copy.state).await?;
        }
        if control.get_state().find_open_gap().is_none() && has_later_copy() {
            control.propose(Command::RecordRollback).await.map_err(describe_outage)?;
        }
    }
    node.history.state_archiver.markers.has_compared.store(true, Ordering::Relaxed);
    Ok(markers)
}

/// Commits the revocations and holds that only the history of `lost` has.
async fn apply_lost_protections(node: &Node, lost: &ControlState) -> Result<(), ArchiveError> {
    let state = node.control.get_state();
    if state.contains_history(lost) {
        return Ok(());
    }
    for commands in state.list_protection_commands(lost).chunks(COMMANDS_PER_BATCH) {
        for result in node.control.propose_all(commands.to_vec()).await {
            match result {
                Err(ControlError::Refused(error)) => tracing::debug!(%error, "an archived change awaits an import"),
                result => drop(result.map_err(describe_outage)?),
            }
        }
    }
    Ok(())
}

/// While a gap is open, makes reads withhold the payloads that the history of `lost` has expired.
///
/// The changes are only deferred, because another lost history can have a hold on them.
async fn withhold_lost_expiries(node: &Node, lost: &ControlState) -> Result<(), ArchiveError> {
    let state = node.control.get_state();
    if state.find_open_gap().is_some() {
        for command in state.list_withholding_commands(lost) {
            node.control.propose(command).await.map_err(describe_outage)?;
        }
    }
    Ok(())
}

fn is_unreserved(state: &ControlState, copy_number: u64) -> bool {
    copy_number > state.state_archive.reserved_number
}

/// Returns once the state has every position in the archive, or a gap for it. An empty mount must not pass for the archive.
pub(super) async fn check_archive(node: &Node) -> Result<Vec<(EraMark, String)>, ArchiveError> {
    let Some(objects) = &node.history.state_archiver.objects else { return Ok(Vec::new()) };
    let check = async {
        // A rollback can have undone the adoption, so the archive is read also without one.
        if node.control.get_state().archive_id.is_some() {
            node.history.archive.check_identity().await?;
        }
        compare_archive(node, objects).await
    };
    let limit = if node.control.get_state().archive_id.is_some() { LISTING_TIMEOUT } else { FIRST_LISTING_TIMEOUT };
    let result = timeout(limit, check).await;
    result.map_err(|_| ArchiveError::ControlState(format!("the archive has not answered within {limit:?}")))?
}

/// Compares `era` with the archive, and marks it as checked.
async fn check_era(node: &Node, era: u64) -> Result<(), ArchiveError> {
    let result = check_archive(node).await;
    let state = node.control.get_state();
    // A new cluster records also if its archive has never worked.
    let is_new_cluster = state.archive_id.is_none() && state.robots.iter().next().is_none();
    if !state.lineage.is_checked() && (result.is_ok() || is_new_cluster) {
        let command = Command::Lineage(LineageCommand::CheckEra { era, is_inherited: false });
        node.control.propose(command).await.map_err(describe_outage)?;
    }
    result.map(drop)
}

/// Reads the archive once after the start, in each era of which this node is the leader, and while an era is unchecked.
async fn check_eras(node: Weak<Node>) {
    let Some(mut states) = node.upgrade().map(|node| node.control.subscribe()) else { return };
    let (mut seen_era, mut has_compared) = (None, false);
    loop {
        let is_new_era =
            |state: &Arc<ControlState>| state.lineage.get_current_era().is_some_and(|era| Some(era) != seen_era);
        let Ok(Some(era)) = states.wait_for(is_new_era).await.map(|state| state.lineage.get_current_era()) else {
            return;
        };
        let Some(node) = node.upgrade() else { return };
        let is_settled =
            |state: &Arc<ControlState>| state.lineage.is_checked() || state.lineage.get_current_era() != Some(era);
        let is_skipped = has_compared
            && !node.control.is_leader()
            && timeout(FOLLOWER_DELAY, async { states.wait_for(is_settled).await.is_ok() }).await.is_ok();
        // The adoption of the archive, and the status of an outage, need no other work to be due.
        let check = async { check_era(&node, era).await.and(node.history.archive.check_identity().await) };
        if is_skipped || check.await.inspect_err(|error| tracing::debug!(%error, "cannot check the era")).is_ok() {
            (seen_era, has_compared) = (Some(era), true);
            continue;
        }
        drop(node);
        let has_other_era = states.wait_for(|state| state.lineage.get_current_era() != Some(era));
        let _ = timeout(RETRY_INTERVAL, async { has_other_era.await.is_ok() }).await;
    }
}

/// Returns once the archive has a marker of at least `min_version`, which this node's state must have.
async fn write_marker(node: &Node, objects: &EncryptedObjects, min_version: u64) -> Result<(), ArchiveError> {
    let writer = &node.history.state_archiver.markers;
    let _write_lock = writer.write_lock.lock().await;
    if writer.written_version.load(Ordering::Relaxed) >= min_version {
        return Ok(());
    }
    node.history.archive.check_identity().await?;
    let mut states = node.control.subscribe();
    let state = states.wait_for(|state| state.lineage.get_current_era().is_some()).await.map(|state| state.clone());
    let state = state.map_err(|_| ArchiveError::ControlState("the node is stopping".to_owned()))?;
    let EraMark { era, version, .. } = state.get_head();
    let path = format!("{PREFIX}/{version:020}-{era:016x}-{}", node.id);
    objects.write(path, seal_position(&state)).await?;
    writer.written_version.store(version, Ordering::Relaxed);
    Ok(())
}

/// Writes a marker of the present state, and deletes the earlier ones of this history.
async fn replace_markers(node: &Node, objects: &EncryptedObjects) -> Result<(), ArchiveError> {
    let (markers, state) = (check_archive(node).await?, node.control.get_state());
    write_marker(node, objects, state.version).await?;
    for (_, path) in markers.iter().filter(|(head, _)| head.version < state.version && state.descends_from(head)) {
        if let Err(error) = objects.delete(path).await {
            tracing::debug!(%error, path, "cannot delete an old marker");
            break;
        }
    }
    Ok(())
}

/// While this node is the leader, writes a marker after each change and while robots record.
async fn record_progress(node: Weak<Node>) {
    let (mut marked_progress, mut marked_at) = (None, None::<Instant>);
    let register =
        |node: Arc<Node>| node.platform.jobs.register("lineage", "writing markers to the archive has failed");
    let Some(job) = node.upgrade().map(register) else { return };
    loop {
        sleep(2 * RETRY_INTERVAL).await;
        let Some(node) = node.upgrade() else { return };
        let Some(objects) = &node.history.state_archiver.objects else { return };
        let state = node.control.get_state();
        if !node.control.is_leader() || state.archive_id.is_none() {
            job.clear_failure();
            continue;
        }
        let (change_version, segment_time) = (state.lineage.get_change_version(), state.get_position().segment_time);
        let is_due = marked_progress.is_none_or(|(version, time)| {
            version != change_version
                || (time != segment_time && marked_at.is_none_or(|at| at.elapsed() >= PROGRESS_INTERVAL))
        });
        if is_due {
            match job.run(replace_markers(&node, objects)).await {
                Ok(()) => (marked_progress, marked_at) = (Some((change_version, segment_time)), Some(Instant::now())),
                Err(error) => tracing::debug!(%error, "cannot write a marker"),
            }
        }
    }
}

/// Returns once a rollback of the changes in this node's state would show in the archive, if the cluster has one.
pub async fn record_changes(node: &Node) -> Result<(), String> {
    let state = node.control.get_state();
    let result = match &node.history.state_archiver.objects {
        Some(objects) => {
            let result = timeout(MARKER_TIMEOUT, write_marker(node, objects, state.lineage.get_change_version())).await;
            let result = result.map_err(|_| format!("the archive has not answered within {MARKER_TIMEOUT:?}"));
            result.and_then(|result| result.map_err(|error| error.to_string()))
        }
        None => Err("this node is configured with no archive".to_owned()),
    };
    result.or_else(|cause| node.control.get_state().archive_id.map_or(Ok(()), |_| Err(cause)))
}

/// Fails unless the confirmed state has every position that the archive has.
pub async fn check_lineage(node: &Node) -> Result<(), String> {
    node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
    if !node.control.wait_for_checked_era().await {
        let cause =
            check_archive(node).await.err().map_or_else(|| "the check has not ended".into(), |error| error.to_string());
        return Err(format!(
            "no node has read the archive since a majority started, so the cluster cannot rule out a rollback: {cause}"
        ));
    }
    Ok(())
}

/// Fails if the state may lack a hold or a longer retention rule. Call it before each deletion.
pub async fn check_deletion(node: &Node, is_scheduled: bool) -> Result<(), String> {
    check_lineage(node).await?;
    check_archive(node).await.map_err(|error| error.to_string())?;
    let state = node.control.get_state();
    state.check_deletion().map_err(|error| error.to_string())?;
    // Without an archive, only a robot or a witness can show a rollback.
    if is_scheduled && state.archive_id.is_none() && state.lineage.has_cold_start() {
        sleep(ROBOT_REPORT_PERIOD.saturating_sub(node.control.get_checked_duration())).await;
        node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
    }
    node.control.get_state().check_deletion().map_err(|error| error.to_string())
}

/// Returns whether the archive has a copy of a control state that this history lacks, and that a restore recovers.
pub async fn has_recoverable_copy(node: &Node) -> Result<bool, String> {
    let Some(objects) = &node.history.state_archiver.objects else { return Ok(false) };
    check_archive(node).await.map_err(|error| error.to_string())?;
    let copies = list_copies(objects).await.map_err(|error| error.to_string())?;
    Ok(copies.last().is_some_and(|(number, _)| is_unreserved(&node.control.get_state(), *number)))
}
