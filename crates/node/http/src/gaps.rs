//! The gaps in the history of the control state.

use axum::extract::State;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::gaps::{AcceptGap, GapInfo, GapList, GapState};
use cbb_api::window::format_time;
use cbb_control_state::{self as control_state, Command, CommandError, GapAcceptance, GapSummary, LineageCommand};
use cbb_server::operations::lineage::has_recoverable_copy;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_gaps)).routes(routes!(accept_gap))
}

/// Without `shows_names`, it leaves out the robot and the free text, which can concern another site.
fn describe_gap(gap: GapSummary, shows_names: bool) -> GapInfo {
    let acceptance = gap.acceptance.as_ref().filter(|_| shows_names);
    GapInfo {
        id: gap.id,
        state: match gap.state {
            control_state::GapState::Open => GapState::Open,
            control_state::GapState::Accepted => GapState::Accepted,
            control_state::GapState::Closed => GapState::Closed,
        },
        from: (gap.from != i64::MIN).then(|| format_time(gap.from)),
        to: gap.to.map(format_time),
        affects_registry: gap.affects_registry,
        cause: gap.describe_cause(shows_names),
        detected_at: format_time(gap.detected_at),
        accepted_by: acceptance.map(|acceptance| acceptance.actor.clone()),
        reason: acceptance.map(|acceptance| acceptance.reason.clone()),
    }
}

/// Lists the periods of which the cluster has lost control state.
#[utoipa::path(get, path = "/v1/gaps", tag = "operation", responses((status = 200, body = GapList)))]
async fn list_gaps(State(state): State<AppState>, principal: Principal) -> Result<Json<GapList>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let gaps = state.get_recent_state().await.list_gaps().into_iter();
    Ok(Json(GapList { gaps: gaps.map(|gap| describe_gap(gap, principal.sites.is_empty())).collect() }))
}

/// Continues without the changes of an open gap. Answers for its period keep an unconfirmed registry.
#[utoipa::path(post, path = "/v1/gaps/accept", tag = "operation", request_body = AcceptGap, responses((status = 200, body = GapInfo)))]
async fn accept_gap(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<AcceptGap>,
) -> Result<Json<GapInfo>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    if request.reason.trim().is_empty() {
        return Err(HttpError::invalid_input("reason is empty; say why the lost control state cannot be recovered"));
    }
    let find_gap = || {
        let gaps = state.node.control.get_state().list_gaps();
        gaps.into_iter().find(|gap| gap.id == request.id).ok_or_else(|| CommandError::not_found("gap", request.id))
    };
    state.get_confirmed_state().await?;
    if find_gap()?.state == control_state::GapState::Open {
        if has_recoverable_copy(&state.node).await.map_err(HttpError::unavailable)? {
            let message = "the archive has the lost control state, which later copies would replace; \
                           import the later disks, or run `cbb backup` and restore it";
            return Err(HttpError::new(ErrorCode::Conflict, message));
        }
        let (actor, reason, time) = (principal.name.clone(), request.reason.clone(), state.get_confirmed_time().await?);
        let command = LineageCommand::AcceptGap { id: request.id, acceptance: GapAcceptance { actor, reason, time } };
        state.propose_audited(&principal, "gap.accept", None, &request, Command::Lineage(command)).await?;
    }
    Ok(Json(describe_gap(find_gap()?, true)))
}
