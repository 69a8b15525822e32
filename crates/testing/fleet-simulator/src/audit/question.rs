//! What an investigator asks about a selection: its request, and the audit of its response.

use bytes::Bytes;
use cbb_api::query::{
    EXPLAIN_PATH, ExplainRequest, ExportRequest, QUERY_PATH, QueryFormat, QueryRequest, SEARCH_PATH, SearchRequest,
};
use cbb_api::{ApiError, Client, Request, Response};
use cbb_evidence::{Serial, TrustRoot};

use super::bundle::audit_bundle;
use super::explain::{audit_ancestors, audit_relation};
use super::json::audit_query;
use super::search::audit_search;
use super::selection::Selection;
use super::violation::{AuditResult, Check};
use crate::audit::context::AuditContext;
use crate::plan::Plan;
use crate::truth::event_log::EventId;

/// One command of the command line, with its arguments other than the selection.
#[derive(Clone, Copy, Debug)]
pub enum Question {
    /// `cbb export`.
    Export,
    /// `POST /v1/query`, as JSON Lines.
    Query,
    /// `cbb search`, with its limit.
    Search(usize),
    /// `cbb explain` of one event, with its limit.
    Ancestors(EventId, usize),
    /// `cbb explain` of two events.
    Relation([EventId; 2]),
}

impl Question {
    /// Sends the request through `client`.
    pub async fn send_request(self, client: &Client, plan: &Plan, selection: &Selection) -> Result<Response, ApiError> {
        let selection = selection.to_request(plan);
        let format_event = |id: EventId| format!("{}:{}", plan.robots[id.robot_index as usize].name, id.sequence);
        let explain = |event, other_event: Option<EventId>, limit| {
            let (event, other_event) = (format_event(event), other_event.map(format_event));
            Request::post(EXPLAIN_PATH, &ExplainRequest { event, other_event, limit, ..ExplainRequest::default() })
        };
        let request = match self {
            Self::Export => return cbb_retrieval::start_export(client, &ExportRequest::new(selection)).await,
            Self::Query => {
                Request::post(QUERY_PATH, &QueryRequest { selection, format: QueryFormat::Jsonl, summary_line: true })
            }
            Self::Search(limit) => {
                Request::post(SEARCH_PATH, &SearchRequest { selection, limit: Some(limit), ..SearchRequest::default() })
            }
            Self::Ancestors(event, limit) => explain(event, None, Some(limit)),
            Self::Relation([first, second]) => explain(first, Some(second), None),
        };
        client.send_request(&request).await
    }

    /// Compares the response's `body` with the truth.
    pub fn audit_response(self, context: AuditContext, body: Bytes, trust_root: &TrustRoot) -> AuditResult {
        let audit = || match self {
            Self::Export => Ok(audit_bundle(context, body, trust_root, &Serial)),
            Self::Query => audit_query(context, &body),
            Self::Search(limit) => audit_search(context, limit, &serde_json::from_slice(&body)?),
            Self::Ancestors(event, limit) => audit_ancestors(context, event, limit, &serde_json::from_slice(&body)?),
            Self::Relation(events) => audit_relation(context, events, &serde_json::from_slice(&body)?),
        };
        audit().unwrap_or_else(|error| {
            let (mut result, selection) = (AuditResult::default(), context.selection);
            result.add_violation(Check::FailedQuery, format_args!("{self:?} of {selection:?} is malformed: {error}"));
            result
        })
    }
}
