//! Decides when only an operator's command may delete anything, because a rollback or a restore can have lost a hold.

use cbb_control_state::ControlState;
use cbb_format::{FindingKind, NANOSECONDS_PER_SECOND};

use crate::Node;

/// Scheduled retention waits this long after a restore or a rollback, which can have lost holds.
const RESTORE_GRACE_NS: i64 = 7 * 86_400 * NANOSECONDS_PER_SECOND;

/// Returns false during a pause, and fails while a witness can yet reveal a rollback.
pub(super) async fn may_delete_unattended(node: &Node) -> Result<bool, String> {
    if node.transparency.awaits_witnesses().await {
        return Err("too few witnesses have cosigned since the start, so this node cannot rule out a rollback".into());
    }
    // A refusal can still be in an outbox, or in the state that this node has only now confirmed.
    let pending_findings = node.control.list_findings(None).await.pending;
    let has_refusal = pending_findings.iter().any(|finding| finding.kind == FindingKind::WitnessRefusal);
    Ok(!has_refusal && !is_retention_paused(node))
}

/// Whether only an operator's command may delete anything, because of a recent restore or rollback.
pub(super) fn is_retention_paused(node: &Node) -> bool {
    let pause_end = get_retention_pause_end(&node.control.get_state());
    pause_end.is_some_and(|end| node.get_confirmed_time().is_none_or(|now| now < end))
}

/// Returns the earliest end of the pause of scheduled retention, if there is one at `time`.
pub fn find_retention_pause(state: &ControlState, time: i64) -> Option<i64> {
    let end = get_retention_pause_end(state).filter(|end| time < *end)?;
    Some(if state.is_being_restored() { time.saturating_add(RESTORE_GRACE_NS) } else { end })
}

fn get_retention_pause_end(state: &ControlState) -> Option<i64> {
    state.find_last_loss_time().map(|time| time.saturating_add(RESTORE_GRACE_NS))
}
