//! Reads the time and the location of a match from its robot's record.

use std::cmp::Reverse;

use cbb_control_state::CaseEvent;
use cbb_evidence::{Event, Interval, Reason, Selection};
use cbb_format::{Pose, TimeInterval};
use cbb_query::{
    AncestorOptions, EventReference, QueryError, QueryResult, Question, ScopedEngine, StreamEvent, Subject,
};

use crate::policy::{BatchPlanner, Match};

fn convert_pose(pose: Pose) -> [f64; 2] {
    let (x, y, _) = pose.to_metres();
    [x, y]
}

fn convert_interval(Interval { earliest, latest }: Interval) -> TimeInterval {
    TimeInterval { earliest, latest }
}

pub(super) fn convert_stream_event(event: StreamEvent) -> Match {
    let StreamEvent { site, robot, sequence, hash, zone, pose, interval, entry_interval, wall_time, .. } = event;
    Match {
        event: CaseEvent { robot, sequence, hash },
        site,
        zones: Vec::from_iter(zone),
        position: pose.map(convert_pose),
        interval: convert_interval(interval),
        entry_interval: convert_interval(entry_interval),
        wall_time,
        loss_start: None,
    }
}

/// Returns the match `event` of `site`, with the bounds that the anchors which are saved by now give it.
pub(super) async fn read_match(queries: &ScopedEngine, site: &str, event: &CaseEvent) -> Result<Match, QueryError> {
    let reference: EventReference = format!("{}:{}@{}", event.robot, event.sequence, event.hash).parse()?;
    let options = AncestorOptions { limit: 1, since: None, types: Vec::new(), is_folded: false };
    let (result, _) = queries.explain(Question::from_subject(Subject::Event(reference.clone()), options)?).await?;
    let found = reference.resolve(result.get_answer())?;
    Ok(Match {
        event: event.clone(),
        site: site.to_owned(),
        zones: Vec::from_iter(found.zone().map(str::to_owned)),
        position: found.pose().map(convert_pose),
        interval: convert_interval(found.interval()),
        entry_interval: convert_interval(found.entry_interval()),
        wall_time: found.wall_time(),
        loss_start: None,
    })
}

/// Returns `None` for an error that a repetition would have too, since that would stall the trigger.
fn ignore_permanent_error(result: Result<QueryResult, QueryError>) -> Result<Option<QueryResult>, QueryError> {
    match result {
        Err(error @ (QueryError::Unavailable(_) | QueryError::Overloaded(_) | QueryError::Interrupted(_))) => {
            Err(error)
        }
        result => Ok(result.ok()),
    }
}

fn select_robot(event: &Match, from: i64, to: i64) -> Selection {
    Selection { robots: vec![event.event.robot.clone()], ..Selection::new(&event.site, from, to) }
}

/// Adds what `planner` needs and only the earlier record of the robot of `event` has.
pub(super) async fn locate_match(
    queries: &ScopedEngine,
    planner: &BatchPlanner<'_>,
    mut event: Match,
) -> Result<Match, QueryError> {
    if !planner.can_open_case(&event) {
        return Ok(event);
    }
    let queries = queries.clone().without_deferred_payloads();
    if let Some(TimeInterval { earliest, latest }) = event.get_loss_window() {
        let result = ignore_permanent_error(queries.run_query(select_robot(&event, earliest, latest)).await)?;
        let spans = result.iter().flat_map(|result| &result.get_answer().get_summary().incomplete);
        event.loss_start = spans.filter(|span| span.reason == Reason::Overflow).map(|span| span.from).min();
    }
    if planner.needs_location(&event) {
        event = add_location(&queries, event).await?;
    }
    if let Some(arrival) = planner.find_zone_arrival(&event) {
        remove_inherited_zone(&queries, &mut event, arrival).await?;
    }
    Ok(event)
}

/// Whether `entry` locates the robot of `event`, and not a vehicle that it observes, and is not after `event`.
fn is_own_entry(entry: &Event<'_>, event: &CaseEvent) -> bool {
    entry.robot() == event.robot && entry.sequence() <= event.sequence && entry.get_vehicle().is_none()
}

/// Adds the location that was in force for the robot of `event` at the event's time.
async fn add_location(queries: &ScopedEngine, mut event: Match) -> Result<Match, QueryError> {
    let estimate = event.estimate_time();
    let to = if event.is_late() { estimate.time } else { estimate.interval.latest };
    let selection = select_robot(&event, estimate.interval.earliest, to);
    let Some(result) = ignore_permanent_error(queries.run_query(selection).await)? else { return Ok(event) };
    let answer = result.get_answer();
    let is_earlier = |entry: &Event<'_>| is_own_entry(entry, &event.event) && entry.entry_interval().earliest <= to;
    let mut entries = Vec::from_iter(answer.loaded_events().filter(is_earlier));
    entries.sort_by_key(|entry| Reverse(entry.sequence()));
    let zone = entries.first().and_then(|entry| entry.zone());
    // Any other loaded pose, such as that of a retained event, can precede a loss or a move to this site.
    let last_poses = &answer.get_summary().last_poses;
    let is_current = |entry: &&Event<'_>| {
        (entry.is_listed() && !entry.is_context())
            || last_poses.iter().any(|pose| (pose.chain, pose.sequence) == (entry.chain(), entry.sequence()))
    };
    // A change of the zone ends a pose.
    let zone_entries = entries.iter().take_while(|entry| entry.zone() == zone);
    event.position =
        event.position.or(zone_entries.filter(is_current).find_map(|entry| entry.pose()).map(convert_pose));
    if event.is_late() && !event.zones.is_empty() {
        match zone {
            Some(zone) if event.zones.iter().all(|known| known != zone) => event.zones.push(zone.to_owned()),
            Some(_) => {}
            // The case gets the whole site.
            None => event.zones.clear(),
        }
    }
    Ok(event)
}

/// Gives `event` the whole site if its robot had one of its zones at `arrival`. A robot repeats its last zone after a
/// move, so that name can be of the earlier site.
async fn remove_inherited_zone(queries: &ScopedEngine, event: &mut Match, arrival: i64) -> Result<(), QueryError> {
    let result = ignore_permanent_error(queries.run_query(select_robot(event, arrival, arrival)).await)?;
    let entries = result.iter().flat_map(|result| result.get_answer().loaded_events());
    let later_entries =
        entries.filter(|entry| is_own_entry(entry, &event.event) && entry.entry_interval().latest >= arrival);
    let zone = later_entries.min_by_key(Event::sequence).and_then(|entry| entry.zone());
    if event.zones.iter().any(|known| Some(&**known) == zone) {
        event.zones.clear();
    }
    Ok(())
}
