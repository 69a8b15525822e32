//! The transparency log: its checkpoints, entries and settings.

use axum::extract::State;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::access::Permission;
use cbb_api::external::Url;
use cbb_api::log::{LogChange, LogEntryInfo, LogEntryList, LogEntryRange, LogStatus, MAX_LOG_ENTRY_COUNT, WitnessInfo};
use cbb_api::window::format_time;
use cbb_control_state::{
    AttestationKind, Command, LogKeySeed, LogSettingsChange, TimestampService, TransparencyCommand, Witness,
};
use cbb_merkle::{LogEntry, TimestampAuthority};
use cbb_transparency::LogError;
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_log_status, change_log_settings)).routes(routes!(list_log_entries))
}

impl From<LogError> for HttpError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Unavailable { .. } | LogError::Suspended(_) | LogError::Save(_) | LogError::Control(_) => {
                Self::unavailable(error)
            }
            LogError::Lost { .. } | LogError::Corrupt(_) | LogError::Position(_) => Self::internal(error),
        }
    }
}

async fn describe_log(state: &AppState) -> Result<Json<LogStatus>, HttpError> {
    let control_state = state.get_recent_log_state().await;
    let (log, settings) = (&control_state.transparency, &control_state.transparency.settings);
    let witnesses =
        settings.witnesses.iter().map(|witness| WitnessInfo { key: witness.key.to_string(), url: witness.url.clone() });
    Ok(Json(LogStatus {
        origin: settings.get_origin().to_owned(),
        size: log.frontier.get_size(),
        checkpoint: cbb_transparency::sign_head(&control_state).to_string(),
        witnessed_size: log.get_attestations(AttestationKind::Cosignatures).get_log_position(),
        witnessed_checkpoint: state.node.transparency.read_witnessed_checkpoint(&control_state).await?,
        timestamped_size: log.get_attestations(AttestationKind::Timestamp).get_log_position(),
        active_keys: settings
            .keys
            .iter()
            .filter(|key| key.is_active())
            .map(|key| key.verifier_key.to_string())
            .collect(),
        witnesses: witnesses.collect(),
        witness_threshold: settings.witness_threshold,
        timestamp_authority: settings.timestamp_service.as_ref().map(|service| service.authority.get_subject()),
    }))
}

/// Returns the log's latest checkpoints and its settings.
#[utoipa::path(get, path = "/v1/log", tag = "transparency", responses((status = 200, body = LogStatus)))]
async fn get_log_status(State(state): State<AppState>, principal: Principal) -> Result<Json<LogStatus>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    describe_log(&state).await
}

/// Plain HTTP is accepted: checkpoints carry no credential, and every answer is signed. Leaves always travel over TLS.
fn validate_url(text: &str) -> Result<String, HttpError> {
    match Url::parse(text) {
        Ok(url)
            if matches!(url.scheme(), "http" | "https") && url.username().is_empty() && url.password().is_none() =>
        {
            Ok(url.into())
        }
        _ => {
            Err(HttpError::invalid_input("url must start with https:// or http://, and have no user name or password"))
        }
    }
}

/// Changes the log's witnesses, keys or timestamp authority. Verifiers then need the new trust root.
#[utoipa::path(post, path = "/v1/log", tag = "transparency", request_body = LogChange, responses((status = 200, body = LogStatus)))]
async fn change_log_settings(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<LogChange>,
) -> Result<Json<LogStatus>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let change = match &request {
        LogChange::AddWitness(WitnessInfo { key, url }) => LogSettingsChange::SetWitness(Witness {
            key: key.parse().map_err(HttpError::invalid_input)?,
            url: validate_url(url)?,
        }),
        LogChange::RemoveWitness { name } => LogSettingsChange::RemoveWitness { name: name.clone() },
        LogChange::SetThreshold { threshold } => LogSettingsChange::SetWitnessThreshold(*threshold),
        LogChange::RotateKey { current_key } => LogSettingsChange::AddKey {
            current_key: current_key.parse().map_err(HttpError::invalid_input)?,
            seed: LogKeySeed(state.node.platform.generate_random()),
        },
        LogChange::RetireOldKeys => LogSettingsChange::RetireOldKeys,
        LogChange::EnableTimestamps { interval_seconds: 0, .. } => {
            return Err(HttpError::invalid_input("interval_seconds must be at least 1"));
        }
        LogChange::EnableTimestamps { url, certificate, interval_seconds } => {
            let authority = TimestampAuthority::from_pem(certificate).map_err(HttpError::invalid_input)?;
            let time_s = state.node.platform.clock.get_wall_time() / cbb_format::NANOSECONDS_PER_SECOND;
            authority.check_validity(time_s.max(0) as u64).map_err(HttpError::invalid_input)?;
            LogSettingsChange::SetTimestampService(Some(TimestampService {
                url: validate_url(url)?,
                authority,
                interval_seconds: *interval_seconds,
            }))
        }
        LogChange::DisableTimestamps => LogSettingsChange::SetTimestampService(None),
    };
    let command = Command::Transparency(TransparencyCommand::Configure(change));
    state.propose_audited(&principal, "log.configure", None, &request, command).await?;
    describe_log(&state).await
}

fn describe_entry((index, entry): (u64, LogEntry)) -> LogEntryInfo {
    let parse_description =
        |description: &str| serde_json::from_str(description).unwrap_or_else(|_| description.into());
    let (kind, content) = match &entry {
        LogEntry::ShardRoot(root) => (
            "shard_root",
            json!({"shard": root.shard, "time": format_time(root.time_ns), "leaf_count": root.leaf_count, "root": hex::encode(root.root)}),
        ),
        LogEntry::Roster(roster) => (
            "roster",
            json!({"site": roster.site, "time": format_time(roster.time_ns), "registry_version": roster.registry_version, "digest": hex::encode(roster.digest)}),
        ),
        LogEntry::Finding { description } => ("finding", parse_description(description)),
        LogEntry::RegistryChange { description } => ("registry_change", parse_description(description)),
    };
    LogEntryInfo { index, kind: kind.to_owned(), content, leaf_base64: BASE64_STANDARD.encode(entry.encode_leaf()) }
}

/// Lists entries of the log, from which an auditor can recompute any checkpoint.
#[utoipa::path(get, path = "/v1/log/entries", tag = "transparency", params(LogEntryRange), responses((status = 200, body = LogEntryList)))]
async fn list_log_entries(
    State(state): State<AppState>,
    principal: Principal,
    Query(range): Query<LogEntryRange>,
) -> Result<Json<LogEntryList>, HttpError> {
    principal.authorize_all_sites(Permission::ReadAudit)?;
    if range.count > MAX_LOG_ENTRY_COUNT {
        return Err(HttpError::invalid_input(format!(
            "count is {}, above the limit of {MAX_LOG_ENTRY_COUNT}",
            range.count
        )));
    }
    let indexes = range.start..range.start.saturating_add(range.count);
    let entries = state.node.transparency.read_entries(state.get_recent_log_state().await, indexes.clone()).await?;
    Ok(Json(LogEntryList { entries: indexes.zip(entries).map(describe_entry).collect() }))
}
