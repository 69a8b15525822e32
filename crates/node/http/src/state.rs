//! What every handler can reach.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cbb_api::degradation::Degradation;
use cbb_api::gaps::{UNARCHIVED_HEADER, UnarchivedChange};
use cbb_control_state::{
    AccessCommand, CaseCommand, Command, ConditionalCommand, ControlState, Outcome, TriggerCommand,
};
use cbb_query::RECEIPT_MARGIN_NS;
use cbb_server::Node;
use cbb_server::audit::AuditedAction;
use cbb_server::operations::lineage::record_changes;
use cbb_warning::Warning;
use governor::{DefaultKeyedRateLimiter, Quota};
use serde::Serialize;
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::oidc::OidcVerifier;
use crate::request_counters::RequestMetrics;
use crate::{HttpError, Principal};

/// How long a read waits for the leader before it uses the cached state.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest delay of the response to a revocation. Only a wrong wall clock reaches it.
const MAX_REVOCATION_DELAY: Duration = Duration::from_secs(2);

tokio::task_local! {
    /// The version of the cached state that the handler of this `GET` has used.
    static UNCONFIRMED_VERSION: Cell<Option<u64>>;
    /// The most important change of this request that has no marker in the archive.
    static UNARCHIVED_CHANGE: Cell<Option<UnarchivedChange>>;
}

/// Marks the response to a `GET` that rests on a cached state, so that the client asks another node.
/// Also marks the response to a change that the archive does not show yet.
pub(crate) async fn mark_cached_response(request: Request, next: Next) -> Response {
    let is_read = request.method() == Method::GET;
    let respond = async {
        let response = next.run(request).await;
        let version = UNCONFIRMED_VERSION.with(Cell::get).filter(|_| is_read);
        let degradation = version.map(|registry_version| Degradation { has_quorum: true, registry_version });
        let change = UNARCHIVED_CHANGE.with(Cell::get).map(|change| [(UNARCHIVED_HEADER, change.as_str())]);
        (degradation.map(Degradation::to_headers), change, response).into_response()
    };
    UNCONFIRMED_VERSION.scope(Cell::new(None), UNARCHIVED_CHANGE.scope(Cell::new(None), respond)).await
}

/// Returns how much depends on the marker of `command`, if it needs one.
fn classify_change(command: &Command) -> Option<UnarchivedChange> {
    match command {
        Command::Atomic(commands) => commands.iter().filter_map(classify_change).max(),
        Command::Retention(cbb_control_state::RetentionCommand::RecordSalvage(_)) => None,
        Command::Hold(_)
        | Command::Case(CaseCommand::Open(_))
        | Command::Trigger(TriggerCommand::Create(_))
        | Command::Retention(_)
        | Command::RevokeRobotKey { .. }
        | Command::Access(AccessCommand::RevokeToken { .. }) => Some(UnarchivedChange::Protection),
        _ => command.is_witnessed().then_some(UnarchivedChange::Registry),
    }
}

/// The state of the router, extracted with `State<AppState>`.
#[derive(Clone)]
pub struct AppState {
    /// The node's components.
    pub node: Arc<Node>,
    /// Request rates by user name. Only authenticated names enter it.
    pub(crate) rate_limiter: Arc<DefaultKeyedRateLimiter<String>>,
    pub(crate) request_metrics: Arc<RequestMetrics>,
    pub(crate) oidc: Option<Arc<OidcVerifier>>,
    /// A verification collects its bundle before it can reserve query memory, so one runs at a time.
    pub(crate) verification_slots: Arc<Semaphore>,
}

impl AppState {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        let limits = &node.config.http.limits;
        let quota = Quota::per_second(limits.requests_per_second).allow_burst(limits.request_burst);
        Self {
            rate_limiter: Arc::new(DefaultKeyedRateLimiter::keyed(quota)),
            oidc: node.config.oidc.clone().map(|config| Arc::new(OidcVerifier::new(config))),
            request_metrics: Arc::default(),
            verification_slots: Arc::new(Semaphore::new(1)),
            node,
        }
    }

    /// Returns 503 on a node that has learned of its removal, so that a client asks a member. The node's state stays outdated.
    pub(crate) fn check_membership(&self) -> Result<(), HttpError> {
        match self.node.mesh.is_removed() {
            true => Err(HttpError::unavailable(format!("node {} was removed from the cluster", self.node.id))),
            false => Ok(()),
        }
    }

    /// Returns a control state that includes every change committed before the call, or 503.
    pub async fn get_confirmed_state(&self) -> Result<Arc<ControlState>, HttpError> {
        self.node.control.confirm_version_across_election().await?;
        Ok(self.node.control.get_state())
    }

    /// Returns the confirmed control state or, without a Raft majority or after a possible rollback, the cached one. That
    /// marks a `GET` as degraded. The heads of its logs can be old.
    pub async fn get_recent_state(&self) -> Arc<ControlState> {
        self.get_recent_state_with_warning().await.0
    }

    /// Returns the latest committed state with the heads of its logs, or the cached one. It describes this cluster as it
    /// runs, which a rollback does not put in doubt.
    pub(crate) async fn get_recent_log_state(&self) -> Arc<ControlState> {
        self.get_state_with_warning(self.confirm_version().await).0
    }

    /// Like [`Self::get_recent_state`], and also returns a warning if the state is the cached one.
    pub(crate) async fn get_recent_state_with_warning(&self) -> (Arc<ControlState>, Option<Warning>) {
        let is_latest = self.node.control.confirm_for_answers(self.confirm_version()).await;
        self.get_state_with_warning(self.node.control.confirm_history(is_latest).await)
    }

    async fn confirm_version(&self) -> bool {
        let confirmation = self.node.control.confirm_version_across_election();
        matches!(tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await, Ok(Ok(_)))
    }

    fn get_state_with_warning(&self, is_confirmed: bool) -> (Arc<ControlState>, Option<Warning>) {
        let state = self.node.control.get_state();
        if !is_confirmed {
            let _ = UNCONFIRMED_VERSION.try_with(|version| version.set(Some(state.version)));
        }
        (state, (!is_confirmed).then(Warning::from_unconfirmed_registry))
    }

    /// Returns the time for a change that takes effect from then on, or 503 if no two clocks agree.
    pub async fn get_confirmed_time(&self) -> Result<i64, HttpError> {
        let time = self.node.wait_for_confirmed_time().await;
        time.ok_or_else(|| {
            HttpError::unavailable("no other node confirms this node's clock, so it cannot date a change")
        })
    }

    /// Fails if this node has learned of a revocation of the credential of `principal`.
    pub(crate) fn check_known_revocation(&self, principal: &Principal) -> Result<(), HttpError> {
        let revocation =
            principal.credential.and_then(|credential| self.node.revocations.find_known_revocation(credential));
        revocation.map_or(Ok(()), |revocation| Err(HttpError::new(cbb_api::ErrorCode::Unauthenticated, revocation)))
    }

    /// Durably appends an act of `principal` to the audit log. Call it after
    /// authorization and before the act, and refuse the act if it fails.
    pub async fn record_audit(
        &self,
        principal: &Principal,
        action: &str,
        site: Option<&str>,
        details: &(impl Serialize + Sync),
    ) -> Result<(), HttpError> {
        // The request's body, or the confirmation of the state, may have come after a revocation.
        self.check_known_revocation(principal)?;
        let act = AuditedAction {
            user: principal.name.clone(),
            role: principal.role.as_str().to_owned(),
            action: action.to_owned(),
            site: site.map(str::to_owned),
            details: serde_json::to_value(details).map_err(HttpError::internal)?,
        };
        self.node.audit.record_action(act).await.map_err(HttpError::unavailable)
    }

    /// Audits that `principal` was refused on `route`, which is a method and a path.
    pub(crate) async fn record_denial(&self, principal: &Principal, route: &str) -> Result<(), HttpError> {
        self.record_audit(principal, "access.denied", None, &serde_json::json!({ "route": route })).await
    }

    /// Audits and then proposes `command`. A command that the current state refuses is not audited as an act.
    ///
    /// A check of the caller that a concurrent command can invalidate must be a precondition of `command`.
    pub async fn propose_audited(
        &self,
        principal: &Principal,
        action: &str,
        site: Option<&str>,
        details: &(impl Serialize + Sync),
        command: impl Into<ConditionalCommand>,
    ) -> Result<Outcome, HttpError> {
        self.propose_audited_actions(principal, action, repeat_at_sites(site, details)?, command).await
    }

    /// Like [`Self::record_audit`], for an act that can concern several sites.
    pub(crate) async fn record_actions(
        &self,
        principal: &Principal,
        action: &str,
        actions: SiteActions,
    ) -> Result<(), HttpError> {
        for (site, details) in actions {
            self.record_audit(principal, action, site.as_deref(), &details).await?;
        }
        Ok(())
    }

    /// Like [`Self::propose_audited`], for a command that can concern several sites.
    pub(crate) async fn propose_audited_actions(
        &self,
        principal: &Principal,
        action: &str,
        actions: SiteActions,
        command: impl Into<ConditionalCommand>,
    ) -> Result<Outcome, HttpError> {
        let ConditionalCommand { command, preconditions } = command.into();
        self.node
            .check_id_assignment(&command)
            .await
            .map_err(|cause| HttpError::new(cbb_api::ErrorCode::Unavailable, cause))?;
        let mut state = ControlState::clone(&*self.get_confirmed_state().await?);
        // The lost history can have the same name, with another key or other settings.
        if let Some(gap) = state.find_open_gap().filter(|_| command.assigns_id()) {
            return Err(HttpError::new(cbb_api::ErrorCode::Conflict, gap.describe()));
        }
        state.check_preconditions(&preconditions)?;
        state.apply(command.clone())?;
        self.record_actions(principal, action, actions).await?;
        let (revocations, change) = (command.list_revocations(), classify_change(&command));
        for head_command in self.node.queries.list_revocation_head_commands(&revocations).await {
            self.node.control.propose(head_command).await?;
        }
        let outcome = self.node.control.propose_conditional(command.require(preconditions)).await?;
        if change.is_some()
            && let Err(cause) = record_changes(&self.node).await
        {
            tracing::warn!(action, cause, "cannot write the marker of a change to the archive");
            let _ = UNARCHIVED_CHANGE.try_with(|previous| previous.set(previous.get().max(change)));
        }
        if let Some(time) = revocations.iter().map(|(_, time)| *time).max() {
            self.wait_for_receipt_margin(time).await;
        }
        Ok(outcome)
    }

    /// Waits until every new receipt counts as later than `revocation_time`. A node that has not applied
    /// the revocation saves segments as sealed, and queries can then recognize them only by their receipts.
    async fn wait_for_receipt_margin(&self, revocation_time: i64) {
        let now = self.node.replica.get_time_interval().map_or_else(|| self.node.get_wall_time(), |now| now.earliest);
        let remaining_ns = revocation_time.saturating_add(RECEIPT_MARGIN_NS).saturating_sub(now);
        tokio::time::sleep(Duration::from_nanos(remaining_ns.try_into().unwrap_or(0)).min(MAX_REVOCATION_DELAY)).await;
    }
}

/// The audit entries of one act: the details for each site's auditor. `None` is the whole cluster.
pub(crate) type SiteActions = BTreeMap<Option<String>, Value>;

/// Returns an entry with `details` for each of `sites` or, if there are none, for the cluster.
pub(crate) fn repeat_at_sites(
    sites: impl IntoIterator<Item: ToString>,
    details: &impl Serialize,
) -> Result<SiteActions, HttpError> {
    let sites = sites.into_iter().map(|site| site.to_string()).collect();
    let details = serde_json::to_value(details).map_err(HttpError::internal)?;
    Ok(split_by_site([(sites, ())], |_| details.clone()))
}

/// Returns an entry for each site of `items`, which `describe` makes of that site's items alone.
pub(crate) fn split_by_site<T: Clone>(
    items: impl IntoIterator<Item = (BTreeSet<String>, T)>,
    describe: impl Fn(Vec<T>) -> Value,
) -> SiteActions {
    let mut groups = BTreeMap::<_, Vec<T>>::new();
    for (sites, item) in items {
        let cluster = sites.is_empty().then_some(None);
        for site in sites.into_iter().map(Some).chain(cluster) {
            groups.entry(site).or_default().push(item.clone());
        }
    }
    groups.into_iter().map(|(site, items)| (site, describe(items))).collect()
}
