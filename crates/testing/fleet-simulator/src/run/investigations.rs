//! Runs the scenario's queries and incidents during the load, and audits every answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::ApiError;
use cbb_api::query::ResultCounts;
use cbb_platform::{Platform, WorkClass};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::incident::investigate_incident;
use super::query_generator::{choose_question, choose_selection};
use crate::audit::answer::AuditContext;
use crate::audit::question::Question;
use crate::audit::selection::{SavedSnapshot, Selection};
use crate::audit::violation::{AuditResult, Check};
use crate::measurements::Measurements;
use crate::random::{Stream, create_rng};
use crate::scenario::seconds_to_ns;
use crate::world::World;

/// Queries that may be unanswered or unaudited at once. A further one starts late, and its latency
/// still counts from its scheduled time.
const MAX_OUTSTANDING_QUERIES: usize = 256;
/// Times that a query whose answer was cut off, as by a node's death, is sent.
const QUERY_ATTEMPT_COUNT: usize = 3;

/// The body of a response, and what its headers say.
pub(super) struct Reply {
    pub chunks: Vec<Bytes>,
    /// The size, and the milliseconds of each phase, by the names that the report gives them.
    details: Vec<(String, f64)>,
    pub event_count: u64,
    pub incomplete_count: u64,
}

/// Asks `question` about `selection` through endpoint `endpoint_index`, reading at most `read_mbit_s`.
pub(super) async fn fetch_reply(
    world: &World,
    question: Question,
    selection: &Selection,
    endpoint_index: usize,
    read_mbit_s: Option<f64>,
) -> Result<Reply, ApiError> {
    let fetch_once = async |attempt: usize| {
        let client = world.client.with_preferred_endpoint(endpoint_index + attempt);
        let mut response = question.send_request(&client, &world.plan, selection).await?;
        let (start_ns, mut chunks, mut byte_count) = (world.clock.get_time_ns(), Vec::new(), 0.0);
        while let Some(chunk) = response.read_chunk().await? {
            byte_count += chunk.len() as f64;
            chunks.push(chunk);
            if let Some(read_mbit_s) = read_mbit_s {
                world.clock.sleep_until(start_ns + seconds_to_ns(byte_count * 8.0 / (read_mbit_s * 1e6))).await;
            }
        }
        let ResultCounts { event_count, incomplete_count, .. } = ResultCounts::from_response(&response)?;
        let body_ms = (world.clock.get_time_ns() - start_ns) as f64 / 1e6;
        let totals = [("bytes", byte_count), ("body_ms", body_ms)];
        let timing = response.headers().get("server-timing").and_then(|value| value.to_str().ok());
        let phases = timing.unwrap_or_default().split(", ").filter_map(|phase| {
            let (name, duration) = phase.split_once(";dur=")?;
            Some((format!("{name}_ms"), duration.parse().ok()?))
        });
        let details = phases.chain(totals.map(|(name, value)| (name.to_owned(), value))).collect();
        Ok(Reply { chunks, details, event_count, incomplete_count })
    };
    let mut attempt = 0;
    loop {
        match fetch_once(attempt).await {
            Err(ApiError::Interrupted { .. }) if attempt + 1 < QUERY_ATTEMPT_COUNT => attempt += 1,
            result => return result,
        }
    }
}

/// Audits a response on a low-priority thread, so that the robots keep their schedule.
pub(super) async fn audit_response(
    world: Arc<World>,
    question: Question,
    selection: Selection,
    saved: SavedSnapshot,
    chunks: Vec<Bytes>,
) -> AuditResult {
    let audit = move || {
        let context = AuditContext { plan: &world.plan, truth: &world.truth, selection: &selection, saved: &saved };
        let mut trust_root = world.trust_root.clone();
        if world.plan.scenario.run.allow_unwitnessed {
            trust_root.log.witness_threshold = 0;
        }
        // `audited_event_count` counts each event once, in the final audit.
        AuditResult { audited_event_count: 0, ..question.audit_response(context, chunks.concat().into(), &trust_root) }
    };
    Platform::system().run_blocking(WorkClass::Background, audit).await
}

/// Runs query number `query_index`, which is scheduled for `run_time_ns`.
async fn run_query(world: Arc<World>, query_index: usize, run_time_ns: i64) -> Measurements {
    let mut measurements = Measurements::default();
    let mut rng = create_rng(world.plan.get_seed(), Stream::Query, query_index);
    let classes =
        &world.plan.scenario.queries.as_ref().expect("queries are scheduled only if the scenario has them").classes;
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
    match tokio::time::timeout(timeout, fetch_reply(&world, question, &selection, query_index, class.read_mbit_s)).await
    {
        Err(_) => measurements.cancelled_query_count += 1,
        Ok(Err(_)) if world.plan.scenario.run.allow_unavailable => measurements.cancelled_query_count += 1,
        Ok(Err(error)) if error.get_retry_delay().is_some() => measurements.refused_query_count += 1,
        Ok(Err(error)) => {
            measurements.audit.add_violation(Check::FailedQuery, format_args!("{question:?} of {selection:?}: {error}"))
        }
        Ok(Ok(reply)) => {
            measurements
                .query_by_class
                .get_histogram(class_index)
                .record_latency(world.get_run_time_ns() - run_time_ns);
            measurements.query_bytes += reply.chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
            measurements.audit = audit_response(world.clone(), question, selection, saved, reply.chunks).await;
            // The headers count the events of a selection, which a search or an explanation does not list.
            measurements.query_event_count = match question {
                Question::Export | Question::Query => reply.event_count,
                _ => measurements.audit.listed_event_count,
            };
            let details = reply.details.into_iter().chain([("events".into(), measurements.query_event_count as f64)]);
            measurements.query_detail_sums = details.map(|(name, value)| ((class_index, name), value)).collect();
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
