//! Assembles a bundle from its plan and its parts.

use bytes::Bytes;
use cbb_api::parts::EXPORT_PLAN_PATH;
use cbb_api::query::{BUNDLE_VERSION_HEADER, ExportRequest};
use cbb_api::{ApiError, Client, Response};
use cbb_evidence::{BundleVersion, get_preamble};
use futures::{StreamExt, stream};
use tokio::sync::Notify;

use crate::plan::{Plan, build_plan_request, read_watched_plan};

/// Returns the same response as `POST /v1/export`, with a body that comes from all replicas at once.
pub async fn start_export(client: &Client, request: &ExportRequest) -> Result<Response, ApiError> {
    let stall = &Notify::new();
    let hedge = async {
        stall.notified().await;
        client.skip_endpoint();
        try_export(client, request, None).await
    };
    // A failure that follows the first frame has no status. Without prefetching, the client handles it as any other.
    let result = tokio::select! {
        biased;
        result = try_export(client, request, Some(stall)) => result,
        Ok(Some(response)) = hedge, if client.endpoint_count() > 1 => return Ok(response),
    };
    match result {
        Ok(Some(response)) => return Ok(response),
        Ok(None) => {}
        Err(ApiError::Interrupted { .. }) => client.skip_endpoint(),
        Err(error) => return Err(error),
    }
    let response = client.retry_if_interrupted(|| try_export(client, request, None)).await?;
    response.ok_or_else(|| crate::create_error(EXPORT_PLAN_PATH, "the plan ends before its list of parts"))
}

/// Prefetches parts if there is a `stall` to notify.
async fn try_export(
    client: &Client,
    request: &ExportRequest,
    stall: Option<&Notify>,
) -> Result<Option<Response>, ApiError> {
    let request = build_plan_request(EXPORT_PLAN_PATH, request).with_parameter("prefetch", Some(stall.is_some()));
    let response = client.send_request(&request).await?;
    let create_response = response.prepare_replacement();
    let plan = read_watched_plan(client, response, stall.unwrap_or(&Notify::new())).await?;
    let Some(Plan { headers, part_sections, own_sections }) = plan else {
        return Ok(None);
    };
    let version = match headers.get(BUNDLE_VERSION_HEADER) {
        Some(value) => {
            serde_json::from_slice(value.as_bytes()).map_err(|error| crate::create_error(EXPORT_PLAN_PATH, error))?
        }
        None => BundleVersion::V2,
    };
    Ok(Some(create_response(
        headers,
        stream::iter([Ok(get_preamble(version))]).chain(part_sections).chain(own_sections),
    )))
}

/// Returns the whole bundle, and starts again if the node that plans it fails.
pub async fn fetch_bundle(client: &Client, request: &ExportRequest) -> Result<Bytes, ApiError> {
    client.retry_if_interrupted(|| async { start_export(client, request).await?.read_to_end().await }).await
}
