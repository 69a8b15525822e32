//! Saves the spool of a wrecked robot.

use axum::extract::State;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::access::Permission;
use cbb_api::salvage::{MAX_SALVAGED_SEGMENTS, RefusedSegment, SalvageRequest, SalvageResponse};
use cbb_replica::SubmitError;
use futures::{StreamExt, stream};
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::{find_robot, get_site_name};
use crate::{AppState, HttpError, Json, Principal};

const MAX_CONCURRENT_SEGMENTS: usize = 64;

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
    let segment_count = request.segments_base64.len();
    if segment_count > MAX_SALVAGED_SEGMENTS {
        return Err(HttpError::invalid_input(format!(
            "segment_count={segment_count} is above the limit of {MAX_SALVAGED_SEGMENTS}"
        )));
    }
    let segments = (request.segments_base64.iter().map(|text| BASE64_STANDARD.decode(text)))
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| HttpError::invalid_input(format!("invalid segments_base64: {error}")))?;
    let details = json!({ "robot": request.robot, "segment_count": segment_count });
    state.record_audit(&principal, "robot.salvage", Some(site), &details).await?;

    let submit = |segment: Vec<u8>| state.node.replica.submit_segment(robot.id, segment.into(), &principal.name);
    let mut segments = segments.into_iter();
    let first_result = stream::iter(segments.next()).then(submit);
    let results = first_result.chain(stream::iter(segments).map(submit).buffered(MAX_CONCURRENT_SEGMENTS));
    let mut results = std::pin::pin!(results.enumerate());
    let mut refused = Vec::new();
    while let Some((index, result)) = results.next().await {
        match result {
            Ok(_) => {}
            Err(SubmitError::Invalid(cause)) => refused.push(RefusedSegment { index, cause }),
            Err(SubmitError::Unavailable(cause)) => return Err(HttpError::unavailable(cause)),
        }
    }
    Ok(Json(SalvageResponse { refused }))
}
