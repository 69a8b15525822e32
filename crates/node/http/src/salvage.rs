//! Saves the spool of a wrecked robot.

use std::collections::BTreeMap;

use axum::extract::State;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use cbb_api::access::Permission;
use cbb_api::salvage::{MAX_SALVAGED_SEGMENTS, RefusedSegment, SalvageRequest, SalvageResponse};
use cbb_control_state::{Command, Precondition, RetentionCommand, SalvagedEnd};
use cbb_format::{ChainId, Segment, SequenceSet};
use cbb_replica::SubmitError;
use cbb_server::history::{CopyStatus, find_salvaged_copies, find_unlinked_starts};
use futures::{StreamExt, stream};
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::history::release_ranges;
use crate::lookup::{find_robot, get_site_name};
use crate::{AppState, HttpError, Json, Principal};

const MAX_CONCURRENT_SEGMENTS: usize = 64;
const EXPIRED_CAUSE: &str = "retention has deleted the entries at these sequences; \
    if the spool has other events there, or to store them again, let an administrator let an administrator add --include-expired";
const UNKNOWN_CAUSE: &str = "the entries at these sequences are in the archive, which is unavailable; \
    repeat the command later, or add --include-expired to store a possible copy";

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(salvage_segments))
}

/// Verifies and saves segments that a user took from a robot's spool.
#[utoipa::path(post, path = "/v1/robots/salvage", tag = "robots", request_body = SalvageRequest, responses((status = 200, body = SalvageResponse)))]
async fn salvage_segments(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SalvageRequest>,
) -> Result<Json<SalvageResponse>, HttpError> {
    principal.authorize_any_site(Permission::ManageRobots)?;
    let registry = state.get_recent_state().await;
    let robot = find_robot(&registry, &request.robot)?;
    let site = get_site_name(&registry, robot.site_history.last().map(|site_interval| site_interval.site));
    principal.authorize_owner(Permission::ManageRobots, site, &format!("robot {:?}", request.robot))?;
    if request.include_expired {
        // It also serves the withheld uploads at these sequences, as `cbb retention release` does.
        principal.authorize_all_sites(Permission::Administer)?;
    }
    let segment_count = request.segments_base64.len();
    if segment_count.max(request.unanchored_ends.len()) > MAX_SALVAGED_SEGMENTS {
        return Err(HttpError::invalid_input(format!(
            "segment_count={segment_count} or the length of unanchored_ends is above the limit of {MAX_SALVAGED_SEGMENTS}"
        )));
    }
    if !request.spool_ends.is_empty() {
        if segment_count > 0 {
            return Err(HttpError::invalid_input("a request with spool_ends must have no segments_base64"));
        }
        let (time, ends) = (state.node.get_wall_time(), request.spool_ends.iter().take(MAX_SALVAGED_SEGMENTS));
        let ends = ends.map(|end| (end.chain, SalvagedEnd { last_sequence: end.last_sequence, time }));
        let ends = ends.filter(|(chain, _)| robot.has_chain(*chain)).collect();
        let command = Command::Retention(RetentionCommand::RecordSalvage(ends))
            .require([Precondition::RobotIsAtSite { robot: robot.id, site: robot.get_site() }]);
        state.propose_audited(&principal, "robot.salvage", Some(site), &request, command).await?;
        return Ok(Json(SalvageResponse { refused: Vec::new(), unlinked: Vec::new() }));
    }
    let mut segments = (request.segments_base64.iter().map(|text| BASE64_STANDARD.decode(text).map(Bytes::from)))
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| HttpError::invalid_input(format!("invalid segments_base64: {error}")))?;
    let details =
        json!({ "robot": request.robot, "segment_count": segment_count, "include_expired": request.include_expired });
    state.record_audit(&principal, "robot.salvage", Some(site), &details).await?;

    let unlinked_starts = find_unlinked_starts(&state.node, robot.id, &request.unanchored_ends).await;
    let unlinked_starts =
        unlinked_starts.map_err(|cause| HttpError::unavailable(format!("cannot list the saved entries: {cause}")))?;
    let mut unlinked = Vec::new();
    for (index, bytes) in segments.iter_mut().enumerate() {
        if let Ok(segment) = Segment::parse(bytes.clone())
            && !segment.seals.is_empty()
            && unlinked_starts.get(&segment.chain).is_some_and(|start| *start <= segment.sequences.first)
        {
            *bytes = segment.replace_seals(&[]);
            unlinked.push(index);
        }
    }
    let matches = (find_salvaged_copies(&state.node, robot.id, segments.clone()).await).map_err(|cause| {
        HttpError::unavailable(format!("cannot check which entries are saved or have expired: {cause}"))
    })?;
    let (replica, user, include_expired) = (&state.node.replica, &principal.name, request.include_expired);
    let submit = |(segment, status): (Bytes, CopyStatus)| async move {
        match status {
            CopyStatus::Saved => Ok(()),
            CopyStatus::Deleted if !include_expired => Err(SubmitError::Invalid(EXPIRED_CAUSE.into())),
            CopyStatus::Unknown if !include_expired => Err(SubmitError::Invalid(UNKNOWN_CAUSE.into())),
            _ => replica.submit_segment(robot.id, segment, user).await.map(drop),
        }
    };
    let mut released = BTreeMap::<ChainId, SequenceSet>::new();
    for segment in
        segments.iter().filter(|_| include_expired).filter_map(|segment| Segment::parse(segment.clone()).ok())
    {
        released.entry(segment.chain).or_default().insert(segment.sequences);
    }
    let mut segments = segments.into_iter().zip(matches);
    let first_result = stream::iter(segments.next()).then(submit);
    let results = first_result.chain(stream::iter(segments).map(submit).buffered(MAX_CONCURRENT_SEGMENTS));
    let mut results = std::pin::pin!(results.enumerate());
    let mut refused = Vec::new();
    while let Some((index, result)) = results.next().await {
        match result {
            Ok(()) => {}
            Err(SubmitError::Invalid(cause)) => refused.push(RefusedSegment { index, cause }),
            Err(SubmitError::Unavailable(cause)) => return Err(HttpError::unavailable(cause)),
        }
    }
    released.retain(|chain, _| {
        robot.chains.iter().any(|other_chain| other_chain.id == *chain)
            && !registry.expiry_set.get_chain(chain).get_ranges().is_empty()
    });
    if !released.is_empty() {
        release_ranges(&state, released).await?;
    }
    Ok(Json(SalvageResponse { refused, unlinked }))
}
