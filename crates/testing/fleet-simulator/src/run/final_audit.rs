//! The audit after the load: every acknowledged event is exported and compared with the truth, one
//! bounded window of one site at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::ApiError;
use cbb_api::query::ExportRequest;
use cbb_evidence::Threads;
use cbb_retrieval::fetch_bundle;
use futures::{StreamExt, stream};

use crate::SimError;
use crate::audit::bundle::audit_bundle;
use crate::audit::context::AuditContext;
use crate::audit::coverage::LIFETIME_MARGIN_NS;
use crate::audit::selection::{SavedSnapshot, Selection};
use crate::audit::violation::{AuditResult, Check};
use crate::partition::PartitionGroup;
use crate::plan::Plan;
use crate::truth::RobotTruth;
use crate::world::World;

/// Events per window. It bounds the memory of one audit, and is below the servers' limit on a result.
const WINDOW_EVENT_COUNT: u64 = 600_000;
/// Payload bytes per window.
const WINDOW_PAYLOAD_BYTES: u64 = 256 << 20;
/// Cores per window that is audited at the same time as others.
const CORES_PER_WINDOW: usize = 4;
/// Most partitions that receive the truth of one site.
const MAX_AUDITORS_PER_SITE: usize = 8;
/// How long the export of one window is repeated while the cluster refuses it for overload.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the partitions that audit a site, in proportion to its size.
fn list_auditors(plan: &Plan, site_index: usize, partition_count: usize) -> Vec<usize> {
    let robot_indexes = &plan.sites[site_index].robot_indexes;
    let first = robot_indexes.start * partition_count / plan.robots.len();
    let count = (robot_indexes.len() * partition_count).div_ceil(plan.robots.len()).clamp(1, MAX_AUDITORS_PER_SITE);
    (first..first + count).map(|index| index % partition_count).collect()
}

/// Sends each robot's truth to the partitions that audit its sites.
async fn distribute_truth(world: &World, group: &mut PartitionGroup) -> Result<(), SimError> {
    let (plan, partition) = (&world.plan, world.partition);
    let encode_truth =
        |index| (index, postcard::to_stdvec(&*world.truth.lock_robot(index)).expect("a Vec has no size limit").into());
    let own_robots: Vec<(usize, Bytes)> =
        (0..plan.robots.len()).filter(|&index| partition.owns(index)).map(encode_truth).collect();
    let route_truth = async |partitions: Vec<Vec<(usize, Bytes)>>| {
        let mut auditors = vec![BTreeSet::new(); plan.robots.len()];
        for (site_index, site) in plan.sites.iter().enumerate() {
            let site_auditors = list_auditors(plan, site_index, partition.count);
            site.iter_robot_indexes().for_each(|index| auditors[index].extend(site_auditors.iter().copied()));
        }
        let mut replies = vec![Vec::new(); partition.count];
        for (robot_index, bytes) in partitions.into_iter().flatten() {
            auditors[robot_index].iter().for_each(|&auditor| replies[auditor].push((robot_index, bytes.clone())));
        }
        Ok(replies)
    };
    for (robot_index, bytes) in group.exchange(own_robots, route_truth).await? {
        let create_error =
            |error| SimError::from_io(format!("decode the truth of robot {robot_index}"))(std::io::Error::other(error));
        *world.truth.lock_robot(robot_index) = postcard::from_bytes::<RobotTruth>(&bytes).map_err(create_error)?;
    }
    Ok(())
}

/// Divides the time in which a site's robots recorded into windows of bounded size.
fn list_site_selections(world: &World, site_index: usize) -> Vec<Selection> {
    let (mut blocks, mut selections) = (Vec::new(), Vec::new());
    for robot_index in world.plan.sites[site_index].iter_robot_indexes() {
        let robot = world.truth.lock_robot(robot_index);
        let first_block_index = blocks.len();
        blocks.extend(
            robot.boots.iter().flat_map(|boot| boot.events.iter_blocks()).map(|(times_ns, count)| (times_ns, count, 0)),
        );
        let robot_blocks = &mut blocks[first_block_index..];
        let event_count: u64 = robot_blocks.iter().map(|(_, count, _)| count).sum();
        robot_blocks.iter_mut().for_each(|(_, count, bytes)| *bytes = robot.payload_bytes / event_count * *count);
        if let (true, Some((first, ..)), Some((last, ..))) =
            (robot.has_unreliable_time, robot_blocks.first(), robot_blocks.last())
        {
            let window_ns = first.start() - LIFETIME_MARGIN_NS..=last.end() + LIFETIME_MARGIN_NS;
            selections.push(Selection { robot_indexes: vec![robot_index], ..Selection::new(site_index, window_ns) });
        }
    }
    let Some(end_ns) = blocks.iter().map(|(times_ns, ..)| *times_ns.end()).max() else {
        return selections;
    };
    let mut from_ns = blocks.iter().map(|(times_ns, ..)| *times_ns.start()).min().unwrap_or(end_ns);
    blocks.sort_unstable_by_key(|(times_ns, ..)| times_ns.start().midpoint(*times_ns.end()));
    let (mut event_count, mut payload_bytes) = (0, 0);
    for (times_ns, block_event_count, block_payload_bytes) in blocks {
        (event_count, payload_bytes) = (event_count + block_event_count, payload_bytes + block_payload_bytes);
        let to_ns = times_ns.start().midpoint(*times_ns.end());
        if (event_count >= WINDOW_EVENT_COUNT || payload_bytes >= WINDOW_PAYLOAD_BYTES)
            && (from_ns..end_ns).contains(&to_ns)
        {
            selections.push(Selection::new(site_index, from_ns..=to_ns));
            (from_ns, event_count, payload_bytes) = (to_ns + 1, 0, 0);
        }
    }
    selections.push(Selection::new(site_index, from_ns..=end_ns));
    selections
}

/// Calls `fetch`, and waits out refusals for overload, which the other partitions' audits can cause.
async fn fetch_admitted_bundle<F>(fetch: impl Fn() -> F) -> Result<Bytes, ApiError>
where
    F: Future<Output = Result<Bytes, ApiError>>,
{
    let deadline = tokio::time::Instant::now() + OVERLOAD_TIMEOUT;
    loop {
        let result = fetch().await;
        match result.as_ref().err().and_then(ApiError::get_retry_delay) {
            Some(delay) if tokio::time::Instant::now() < deadline => tokio::time::sleep(delay).await,
            _ => return result,
        }
    }
}

async fn audit_selection(world: Arc<World>, selection: Selection, endpoint_index: usize) -> AuditResult {
    let saved = SavedSnapshot::new(&world.plan, &world.truth, selection.site_index);
    let client = world.client.with_preferred_endpoint(endpoint_index);
    let request = ExportRequest::new(selection.to_request(&world.plan));
    match fetch_admitted_bundle(|| fetch_bundle(&client, &request)).await {
        Ok(bundle) => {
            let audit = move || {
                let context =
                    AuditContext { plan: &world.plan, truth: &world.truth, selection: &selection, saved: &saved };
                audit_bundle(context, bundle, &world.trust_root, &Threads)
            };
            tokio::task::spawn_blocking(audit).await.expect("an audit panicked")
        }
        Err(error) => {
            let mut result = AuditResult::default();
            result.add_violation(Check::FailedQuery, format_args!("{selection:?}: {error}"));
            result
        }
    }
}

/// Audits this partition's share of the run. Coordinated partitions share out the windows of whole
/// sites; one that runs alone audits its own robots in every site.
pub async fn audit_all_events(world: &Arc<World>, group: Option<&mut PartitionGroup>) -> Result<AuditResult, SimError> {
    let is_shared = group.is_some();
    if let Some(group) = group {
        distribute_truth(world, group).await?;
    }
    let mut selections = Vec::new();
    for (site_index, site) in world.plan.sites.iter().enumerate() {
        let auditors = if is_shared {
            list_auditors(&world.plan, site_index, world.partition.count)
        } else {
            vec![world.partition.index]
        };
        let Some(offset) = auditors.iter().position(|&index| index == world.partition.index) else {
            continue;
        };
        for mut selection in list_site_selections(world, site_index).into_iter().skip(offset).step_by(auditors.len()) {
            if !is_shared && world.partition.count > 1 && selection.robot_indexes.is_empty() {
                selection.robot_indexes = site.iter_robot_indexes().filter(|&index| world.is_enrolled(index)).collect();
            }
            selections.push(selection);
        }
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    // With many nodes an audit mostly waits for the network, and their query memory is no limit.
    let concurrent_count = (core_count / CORES_PER_WINDOW).max(core_count.min(world.client.endpoint_count() / 6));
    let audits = stream::iter(selections.into_iter().enumerate())
        .map(|(index, selection)| {
            tokio::spawn(audit_selection(world.clone(), selection, world.partition.index + index))
        })
        .buffer_unordered(concurrent_count.max(2));
    let merge_result = async |mut total: AuditResult, result: Result<_, _>| {
        total.merge(result.expect("an audit task panicked"));
        total
    };
    Ok(audits.fold(AuditResult::default(), merge_result).await)
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Returns whether an export succeeds that is refused with `retry_after_s` for `refusal_seconds`, and after how many seconds.
    async fn fetch_during_refusals(retry_after_s: Option<u32>, refusal_seconds: u64) -> (bool, u64) {
        let body = serde_json::json!({"code": "unavailable", "message": "refused", "retry_after_s": retry_after_s});
        let start = Instant::now();
        let fetch = || {
            let refusal = ApiError::Refused(serde_json::from_value(body.clone()).unwrap());
            std::future::ready((start.elapsed().as_secs() >= refusal_seconds).then(Bytes::new).ok_or(refusal))
        };
        (fetch_admitted_bundle(fetch).await.is_ok(), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn repeats_an_export_only_while_it_is_refused_for_overload_and_until_the_timeout() {
        assert_eq!(fetch_during_refusals(Some(2), 99).await, (true, 100));
        assert_eq!(fetch_during_refusals(None, 99).await, (false, 0));
        assert_eq!(fetch_during_refusals(Some(2), u64::MAX).await, (false, OVERLOAD_TIMEOUT.as_secs()));
    }
}
