//! Runs the scenario's queries and incidents during the load, and audits every answer.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::incident::investigate_incident;
use super::query_generator::{choose_question, choose_selection};
use crate::audit::question::Question;
use crate::audit::selection::SavedSnapshot;
use crate::audit::violation::Check;
use crate::measurements::{Measurements, QueryRecord};
use crate::random::{Stream, create_rng};
use crate::run::replies::{audit_response, fetch_reply};
use crate::scenario::seconds_to_ns;
use crate::world::World;

/// Queries that may be unanswered or unaudited at once. A further one starts late, and its latency
/// still counts from its scheduled time.
const MAX_OUTSTANDING_QUERIES: usize = 256;

/// Runs query number `query_index`, which is scheduled for `run_time_ns`.
async fn run_query(world: Arc<World>, query_index: usize, run_time_ns: i64) -> Measurements {
    let mut measurements = Measurements::default();
    let mut rng = create_rng(world.plan.get_seed(), Stream::Query, query_index);
    let settings = world.plan.scenario.queries.as_ref().expect("queries are scheduled only if the scenario has them");
    let (classes, endpoint_index) = (&settings.classes, settings.select_endpoint(query_index));
    let class_index = classes.choose_index(&mut rng);
    let class = &classes.as_slice()[class_index];
    let Some(selection) = choose_selection(&world, class, world.clock.get_time_ns(), &mut rng) else {
        return measurements;
    };
    let saved = SavedSnapshot::new(&world.plan, &world.truth, selection.site_index);
    let Some(question) = choose_question(&world, class, &selection, &saved, &mut rng) else {
        return measurements;
    };
    let cancel_after_ns = class.cancel_after_ms.as_ref().map(|ms| ms.sample_ms_as_ns(&mut rng).max(0) as u64);
    let timeout = cancel_after_ns.map_or(Duration::MAX, Duration::from_nanos);
    match tokio::time::timeout(timeout, fetch_reply(&world, question, &selection, endpoint_index, class.read_mbit_s))
        .await
    {
        Err(_) => measurements.cancelled_query_count += 1,
        Ok(Err(_)) if world.plan.scenario.run.allow_unavailable => measurements.cancelled_query_count += 1,
        Ok(Err(error)) if error.get_retry_delay().is_some() => measurements.refused_query_count += 1,
        Ok(Err(error)) => {
            measurements.audit.add_violation(Check::FailedQuery, format_args!("{question:?} of {selection:?}: {error}"))
        }
        Ok(Ok(reply)) => {
            let latency_ns = world.get_run_time_ns() - run_time_ns;
            measurements.query_by_class.get_histogram(class_index).record_latency(latency_ns);
            measurements.query_bytes += reply.chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
            measurements.audit = audit_response(world.clone(), question, selection, saved, reply.chunks).await;
            // The headers count the events of a selection, which a search or an explanation does not list.
            measurements.query_event_count = match question {
                Question::Export | Question::Query => reply.event_count,
                _ => measurements.audit.listed_event_count,
            };
            let details = reply.details.into_iter().chain([("events".into(), measurements.query_event_count as f64)]);
            measurements.queries.push(QueryRecord {
                class: class.name.clone(),
                start_seconds: run_time_ns as f64 / 1e9,
                latency_ms: latency_ns as f64 / 1e6,
                details: details.collect(),
            });
        }
    }
    measurements
}

/// Runs this partition's share of the investigations until `load_end`, and waits for their audits.
pub async fn run_investigations(world: Arc<World>, load_end: CancellationToken) -> Measurements {
    let scenario = &world.plan.scenario;
    let (mut tasks, mut measurements) = (JoinSet::new(), Measurements::default());
    for (_, incident) in scenario.incidents.iter().enumerate().filter(|(index, _)| world.partition.owns(*index)) {
        tasks.spawn(investigate_incident(world.clone(), incident.clone(), load_end.clone()));
    }
    if let Some(queries) = &scenario.queries {
        let start_ns = queries.start_s.map_or(world.plan.warm_up_end_ns, seconds_to_ns).max(0);
        for query_index in (world.partition.index..).step_by(world.partition.count) {
            let run_time_ns = start_ns + seconds_to_ns((query_index as f64 + 0.5) / queries.rate_hz);
            if load_end.run_until_cancelled(world.sleep_until(run_time_ns)).await.is_none() {
                break;
            }
            if tasks.len() >= MAX_OUTSTANDING_QUERIES + scenario.incidents.len() {
                measurements.merge(tasks.join_next().await.and_then(Result::ok).expect("a query task panicked"));
            }
            tasks.spawn(run_query(world.clone(), query_index, run_time_ns));
        }
    }
    tasks.join_all().await.into_iter().for_each(|result| measurements.merge(result));
    measurements
}
