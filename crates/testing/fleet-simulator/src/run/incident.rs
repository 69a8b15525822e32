//! Times an incident: until its window is acknowledged, and until an export of it is complete.

use std::sync::Arc;
use std::time::Duration;

use cbb_api::ApiError;
use cbb_format::SequenceRange;
use tokio_util::sync::CancellationToken;

use crate::audit::question::Question;
use crate::audit::selection::{SavedSnapshot, Selection};
use crate::audit::violation::Check;
use crate::measurements::{IncidentResult, Measurements};
use crate::run::replies::{Reply, audit_response, fetch_reply};
use crate::scenario::queries::IncidentSpec;
use crate::scenario::seconds_to_ns;
use crate::truth::BootTruth;
use crate::world::World;

/// Time between attempts to get a complete answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Time between checks of the acknowledged ranges.
const SAVED_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the index of each boot of a robot that has events in the window, their range and their number.
fn list_window_ranges(world: &World, selection: &Selection, robot_index: usize) -> Vec<(usize, SequenceRange, u64)> {
    let find_range = |(boot_index, boot): (usize, &BootTruth)| {
        let sequences: Vec<_> =
            boot.events.iter_times(selection.window_ns.clone()).map(|event| event.sequence).collect();
        Some((boot_index, SequenceRange::new(*sequences.first()?, *sequences.last()?), sequences.len() as u64))
    };
    world.truth.lock_robot(robot_index).boots.iter().enumerate().filter_map(find_range).collect()
}

/// Waits until the events that this partition's robots have in `selection` are acknowledged.
async fn wait_until_saved(world: &World, selection: &Selection) {
    world.clock.sleep_until(*selection.window_ns.end()).await;
    for &robot_index in &selection.robot_indexes {
        for (boot_index, sequences, _) in list_window_ranges(world, selection, robot_index) {
            while !world.truth.lock_robot(robot_index).boots[boot_index].saved.covers(sequences) {
                tokio::time::sleep(SAVED_CHECK_INTERVAL).await;
            }
        }
    }
}

/// Repeats the export of `selection` until no robot is incomplete, or until `load_end`.
async fn fetch_complete_export(
    world: &World,
    selection: &Selection,
    load_end: &CancellationToken,
) -> Result<Option<(Reply, SavedSnapshot)>, ApiError> {
    loop {
        let is_last_attempt = load_end.is_cancelled();
        let saved = SavedSnapshot::new(&world.plan, &world.truth, selection.site_index);
        match fetch_reply(world, Question::Export, selection, 0, None).await? {
            export if export.incomplete_count == 0 => return Ok(Some((export, saved))),
            _ if is_last_attempt => return Ok(None),
            _ => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Investigates `incident` from its start, and audits the first complete answer.
pub async fn investigate_incident(
    world: Arc<World>,
    incident: IncidentSpec,
    load_end: CancellationToken,
) -> Measurements {
    let mut measurements = Measurements::default();
    let plan = &world.plan;
    let robot_indexes: Vec<usize> =
        plan.groups[&incident.group].iter().copied().filter(|&index| world.is_enrolled(index)).collect();
    let (centre_ns, half_window_ns) =
        (world.get_true_time_ns(plan.marks[&incident.around]), seconds_to_ns(incident.window_s / 2.0));
    let Some(site_index) = robot_indexes.first().map(|&index| plan.robots[index].site_index) else {
        return measurements;
    };
    let selection = Selection {
        robot_indexes,
        ..Selection::new(site_index, centre_ns - half_window_ns..=centre_ns + half_window_ns)
    };
    let start_ns = plan.marks[&incident.start];
    let to_seconds = |run_time_ns: i64| (run_time_ns - start_ns).max(0) as f64 / 1e9;
    load_end.run_until_cancelled(world.sleep_until(start_ns)).await;
    let (saved_seconds, (result, complete_seconds)) = tokio::join!(
        load_end.run_until_cancelled(async {
            wait_until_saved(&world, &selection).await;
            to_seconds(world.get_run_time_ns())
        }),
        async { (fetch_complete_export(&world, &selection, &load_end).await, to_seconds(world.get_run_time_ns())) },
    );
    match result {
        Ok(Some((export, saved))) => {
            let describe_reconnect = |&index: &usize| {
                let event_count = list_window_ranges(&world, &selection, index).iter().map(|range| range.2).sum();
                (plan.robots[index].get_release_time_ns().map_or(0.0, to_seconds), event_count)
            };
            let reconnects = selection.robot_indexes.iter().map(describe_reconnect).collect();
            let result =
                IncidentResult { saved_seconds, complete_seconds, event_count: export.event_count, reconnects };
            measurements.incidents.insert(incident.name, result);
            measurements.audit = audit_response(world.clone(), Question::Export, selection, saved, export.chunks).await;
        }
        Ok(None) => {}
        Err(error) => {
            measurements.audit.add_violation(Check::FailedQuery, format_args!("incident {:?}: {error}", incident.name));
        }
    }
    measurements
}
