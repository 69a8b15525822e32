//! The gaps for acknowledged events that the log can lack, and that only a `recorder_loss` finding names.

use cbb_api::stream::{GapReason, StreamGap};
use cbb_control_state::ControlState;
use cbb_format::{Finding, FindingKind};

use super::CLOCK_MARGIN_NS;
use super::cursor::StreamCursor;
use super::selection::StreamSelection;

/// Returns a gap for each loss of a selected robot that was recorded after `cursor`.
///
/// A robot submits such a finding when no replica holds its acknowledged entries, and an operator by abandoning an
/// import. A node's own findings concern logged entries or a gap of the control state, which have their own gaps.
pub(super) fn list_reported_losses(
    state: &ControlState,
    selection: &StreamSelection,
    cursor: &StreamCursor,
) -> Vec<StreamGap> {
    // Another history numbers its findings differently.
    let (first_index, min_time_ns) = match cursor.is_in_history(state) {
        true => (cursor.finding_count, cursor.min_receipt_ns),
        false => (0, cursor.min_receipt_ns.max(cursor.head.time)),
    };
    let is_new_loss = |finding: &&Finding| {
        finding.kind == FindingKind::RecorderLoss
            && !finding.is_submitted_by_reporter()
            && finding.reported_at >= min_time_ns.saturating_sub(CLOCK_MARGIN_NS)
    };
    let describe_loss = |finding: &Finding| {
        let robot = match finding.robot {
            Some(id) => Some(&state.robots.get(id).filter(|robot| selection.contains_robot(robot))?.name),
            None => None,
        };
        let message = format!(
            "the recorder can have lost acknowledged events before it logged them{}{}",
            robot.map(|name| format!(": robot {name}")).unwrap_or_default(),
            finding.sequences.map(|range| format!(", sequences {} to {}", range.first, range.last)).unwrap_or_default()
        );
        Some(StreamGap {
            robot: robot.cloned(),
            chain: finding.chain.map(|chain| chain.to_string()),
            first_sequence: finding.sequences.map(|range| range.first),
            last_sequence: finding.sequences.map(|range| range.last),
            ..StreamGap::new(GapReason::RecorderLoss, message)
        })
    };
    let records = (first_index..state.findings.len()).filter_map(|index| state.findings.get_by_index(index));
    records.map(|record| &record.finding).filter(is_new_loss).filter_map(describe_loss).collect()
}
