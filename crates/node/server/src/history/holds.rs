//! Determines what a hold keeps. It is evaluated anew for each pass, so it covers late uploads.

use cbb_archive::RetentionPlan;
use cbb_control_state::{ControlState, HoldSelection};
use cbb_evidence::{Answer, Circle, Selection};
use cbb_format::{ChainId, NANOSECONDS_PER_SECOND, SequenceRange, TimeInterval};
use cbb_platform::WorkClass;
use cbb_query::QueryError;

use crate::Node;

/// A proof runs to the end of a leaf of the transparency log, a few seconds past the window.
const WINDOW_MARGIN_NS: i64 = 5 * NANOSECONDS_PER_SECOND;
/// A window whose query is too large is halved, down to this length.
const MIN_SLICE_NS: u64 = 100_000_000;

/// Returns the query of `hold`.
pub(crate) fn convert_hold(state: &ControlState, hold: &HoldSelection) -> Selection {
    let site = state.sites.get(hold.site).map(|site| site.name.clone());
    Selection {
        zones: hold.zones.clone(),
        near: hold.near.map(|[x, y, radius]| Circle { x, y, radius }),
        robots: hold.robots.clone(),
        types: hold.types.clone(),
        ..Selection::new(site.unwrap_or_default(), hold.from, hold.to)
    }
}

/// Returns every entry that the query read: also brackets, anchors, retained and cited entries.
fn list_loaded_ranges(answer: &Answer) -> Vec<(ChainId, SequenceRange)> {
    let mut entries: Vec<_> = answer.loaded_events().map(|event| (event.chain(), event.sequence())).collect();
    entries.sort_unstable();
    entries
        .chunk_by(|left, right| left.0 == right.0 && right.1 <= left.1 + 1)
        .map(|run| (run[0].0, SequenceRange::new(run[0].1, run[run.len() - 1].1)))
        .collect()
}

/// Adds what `hold` needs to `plan`, or fails if that is not certain.
pub(super) async fn protect_hold(
    node: &Node,
    state: &ControlState,
    hold: &HoldSelection,
    plan: &mut RetentionPlan,
) -> Result<(), String> {
    let selection = convert_hold(state, hold);
    // A bundle also has the seals of the robots that were elsewhere.
    let robots = (state.robots.iter_site(hold.site))
        .filter(|robot| robot.was_in_site(hold.site, hold.from, hold.to) && selection.accepts_robot(&robot.name));
    for robot in robots {
        plan.held_windows.entry(robot.id).or_default().push(TimeInterval {
            earliest: hold.from.saturating_sub(WINDOW_MARGIN_NS),
            latest: hold.to.saturating_add(WINDOW_MARGIN_NS),
        });
    }
    let mut slices = vec![(hold.from, hold.to)];
    while let Some((from, to)) = slices.pop() {
        let result = match node.queries.run_query(Selection { from, to, ..selection.clone() }).await {
            Err(QueryError::TooLarge { .. }) if from.abs_diff(to) > MIN_SLICE_NS => {
                slices.extend([(from, from.midpoint(to)), (from.midpoint(to), to)]);
                continue;
            }
            result => result.map_err(|error| error.to_string())?,
        };
        if !result.get_answer().get_header().is_fork_absence_confirmed {
            return Err("too few replicas answered".into());
        }
        let list = move || list_loaded_ranges(result.get_answer());
        for (chain, sequences) in node.platform.run_blocking(WorkClass::Background, list).await {
            plan.held_sequences.entry(chain).or_default().insert(sequences);
        }
    }
    Ok(())
}
