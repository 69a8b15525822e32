//! Reads the time and the location of a match from its robot's record.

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
    if planner.needs_location(&event) { add_location(&queries, event).await } else { Ok(event) }
}

/// Adds the location that the robot of `event` has last recorded before the event's time.
async fn add_location(queries: &ScopedEngine, mut event: Match) -> Result<Match, QueryError> {
    let (estimate, CaseEvent { robot, sequence, .. }) = (event.estimate_time(), &event.event);
    let to = if event.is_late() { estimate.time } else { estimate.interval.latest };
    let selection = select_robot(&event, estimate.interval.earliest, to);
    let Some(result) = ignore_permanent_error(queries.run_query(selection).await)? else { return Ok(event) };
    // An entry with a subject can be that of a bridge's vehicle.
    let is_own =
        |event: &Event<'_>| event.robot() == robot && event.sequence() <= *sequence && event.subjects().len() == 0;
    let pose = result.get_answer().events().rev().filter(is_own).find_map(|event| event.pose());
    let mut last_poses = result.get_answer().get_summary().last_poses.iter();
    let last_pose = last_poses.find(|pose| pose.robot == *robot && pose.vehicle.is_none()).map(|pose| pose.pose);
    event.position = event.position.or(pose.or(last_pose).map(convert_pose));
    if event.is_late() && !event.zones.is_empty() {
        let entries = result.get_answer().loaded_events().filter(is_own);
        let earlier_entry = entries.filter(|entry| entry.entry_interval().earliest <= to).max_by_key(Event::sequence);
        match earlier_entry.and_then(|entry| entry.zone()) {
            Some(zone) if event.zones.iter().all(|known| known != zone) => event.zones.push(zone.to_owned()),
            Some(_) => {}
            // The case gets the whole site.
            None => event.zones.clear(),
        }
    }
    Ok(event)
}
