//! Fetches the response to one investigation, and audits it.

use std::sync::Arc;

use bytes::Bytes;
use cbb_api::ApiError;
use cbb_api::query::ResultCounts;
use cbb_platform::{Platform, WorkClass};

use crate::audit::context::AuditContext;
use crate::audit::question::Question;
use crate::audit::selection::{SavedSnapshot, Selection};
use crate::audit::violation::AuditResult;
use crate::scenario::seconds_to_ns;
use crate::world::World;

/// Times that a query whose answer was cut off, as by a node's death, is sent.
pub(crate) const QUERY_ATTEMPT_COUNT: usize = 3;

/// The body of a response, and what its headers say.
pub(super) struct Reply {
    pub chunks: Vec<Bytes>,
    /// The size, and the milliseconds of each phase, by the names that the report gives them.
    pub(crate) details: Vec<(String, f64)>,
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
