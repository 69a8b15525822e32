//! The event stream, as Server-Sent Events.

use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use cbb_api::access::Permission;
use cbb_api::stream::{CURSOR_MESSAGE, FAILURE_MESSAGE, GAP_MESSAGE, StreamPosition, StreamRequest};
use cbb_api::window::parse_instant;
use cbb_query::{ScopedEngine, StreamBatch, StreamCursor, StreamFilter};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::authentication::repeat_authentication;
use crate::server_sent_events::{HEADERS, encode_message, encode_unnamed_message, join_parts};
use crate::{AppState, HttpError, Principal, Query};

/// An idle stream sends its cursor and checks its credential at this interval.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A stream starts without its check of the types after this long, since a shard can be unreachable.
const TYPE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(stream_events))
}

/// Streams each saved event that meets every condition at least once, late backlog included.
///
/// A message without a name is an event, with the fields of a query's event and `site`. A `gap` names what the stream
/// cannot deliver. A `cursor` ends each batch, and its id resumes the stream on any node. A `failure` ends the stream.
#[utoipa::path(get, path = "/v1/stream", tag = "investigation", params(StreamRequest, ("Last-Event-ID" = Option<String>, Header, description = "Continue after this cursor")), responses((status = 200, description = "Server-Sent Events", content_type = "text/event-stream", body = String)))]
async fn stream_events(
    State(state): State<AppState>,
    principal: Principal,
    headers: HeaderMap,
    shutdown: Option<Extension<CancellationToken>>,
    Query(parameters): Query<Vec<(String, String)>>,
) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    let mut request = StreamRequest::from_parameters(parameters).map_err(HttpError::invalid_input)?;
    request.site.as_deref().map(|site| principal.authorize_site(Permission::Investigate, site)).transpose()?;
    let last_event_id = headers.get("last-event-id").filter(|value| !value.is_empty());
    request.cursor = last_event_id.map(|value| String::from_utf8_lossy(value.as_bytes()).into()).or(request.cursor);
    let StreamRequest { site, robots, types, fields, urgent, .. } = request.clone();
    let mut filter = StreamFilter::new(site, robots, types, &fields, urgent)?;
    filter.select_fields(&request.select)?;

    let queries = principal.open_queries(&state);
    let slot = queries.acquire_stream_slot()?;
    let registry = state.get_confirmed_state().await?;
    let site = request.site.as_deref().and_then(|name| registry.sites.get_by_name(name));
    let time_zone = site.map_or("UTC", |site| &site.time_zone).to_owned();
    let cursor = match &request.cursor {
        Some(text) => text.parse()?,
        None => {
            let from_ns = request.from.as_deref().map(|text| parse_instant("from", text, None, &time_zone));
            let from_ns = from_ns.transpose().map_err(HttpError::invalid_input)?;
            queries.create_stream_cursor(&state.node.transparency, from_ns).await?
        }
    };
    queries.check_stream(&state.node.transparency, &filter, &cursor).await?;
    let mut unknown_types = Vec::new();
    if request.cursor.is_none() && !request.types.is_empty() {
        let types =
            tokio::time::timeout(TYPE_CHECK_TIMEOUT, queries.list_unrecorded_types(request.types.clone())).await;
        unknown_types = types.ok().and_then(Result::ok).unwrap_or_default();
    }

    let mut session = StreamSession {
        state,
        principal,
        headers,
        request,
        queries,
        filter,
        cursor,
        time_zone,
        audited_sites: Vec::new(),
        authenticated_at: Instant::now(),
        has_more: true,
    };
    session.audit_new_sites().await?;
    let first_message = session.encode_position(0, unknown_types);
    // The next batch is read only once the client has taken this one, so a slow client holds one batch and causes no work.
    let batches = stream::unfold(Some(session), |session| async move {
        let mut session = session?;
        Some(match session.read_messages().await {
            Ok(chunks) => (stream::iter(chunks).left_stream(), Some(session)),
            Err(error) => (stream::iter([encode_message(FAILURE_MESSAGE, &error.0, None)]).right_stream(), None),
        })
    });
    let batches = batches.take_until(shutdown.unwrap_or_default().0.cancelled_owned());
    let chunks = stream::iter([first_message]).chain(batches.flatten());
    Ok((HEADERS, Body::from_stream(slot.into_body(chunks))).into_response())
}

/// One open stream.
struct StreamSession {
    state: AppState,
    principal: Principal,
    /// Hold the credential.
    headers: HeaderMap,
    request: StreamRequest,
    queries: ScopedEngine,
    filter: StreamFilter,
    cursor: StreamCursor,
    time_zone: String,
    audited_sites: Vec<String>,
    authenticated_at: Instant,
    has_more: bool,
}

impl StreamSession {
    /// Audits the stream at each selected site that has no entry for it, such as a site that was created meanwhile.
    async fn audit_new_sites(&mut self) -> Result<(), HttpError> {
        let registry = self.state.node.control.get_state();
        let sites = Vec::from_iter(registry.sites.iter().map(|site| site.name.clone()).filter(|name| {
            self.principal.can_access_site(name)
                && self.request.site.as_ref().is_none_or(|selected| selected == name)
                && !self.audited_sites.contains(name)
        }));
        let audit_site = |site| self.state.record_audit(&self.principal, "tail", Some(site), &self.request);
        try_join_all(sites.iter().map(String::as_str).map(audit_site)).await?;
        self.audited_sites.extend(sites);
        Ok(())
    }

    fn encode_position(&self, delayed_count: usize, unknown_types: Vec<String>) -> Bytes {
        let (cursor, time_zone) = (self.cursor.to_string(), self.time_zone.clone());
        let position = StreamPosition { cursor, has_more: self.has_more, delayed_count, time_zone, unknown_types };
        encode_message(CURSOR_MESSAGE, &position, Some(&position.cursor))
    }

    /// Returns the messages of the next batch, in chunks.
    async fn read_messages(&mut self) -> Result<impl Iterator<Item = Bytes> + use<>, HttpError> {
        if !self.has_more {
            self.queries.wait_for_stream(&self.cursor, IDLE_INTERVAL).await;
        }
        let StreamBatch { events, gaps, cursor, has_more, delayed_count } =
            self.queries.read_stream(&self.state.node.transparency, &self.filter, &self.cursor).await?;
        // The check follows the read, so a revoked token gets no event that was saved after its revocation.
        if !events.is_empty() || !gaps.is_empty() || self.authenticated_at.elapsed() >= IDLE_INTERVAL {
            repeat_authentication(&self.state, &self.headers).await?;
            self.audit_new_sites().await?;
            self.authenticated_at = Instant::now();
        }
        (self.cursor, self.has_more) = (cursor, has_more);
        let gaps = gaps.into_iter().map(|gap| encode_message(GAP_MESSAGE, &gap, None));
        let lines = Vec::from_iter(events.iter().map(|event| event.json.clone()));
        let events = lines.into_iter().flat_map(encode_unnamed_message);
        Ok(join_parts(gaps.chain(events).chain([self.encode_position(delayed_count, Vec::new())])))
    }
}
