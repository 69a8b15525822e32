//! Sites and their maps.

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::sites::{SiteInfo, SiteList, SiteSettings};
use cbb_control_state::{Command, ControlState, NewSite, Site, SiteMap, SiteUpdate};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::find_site;
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_sites, create_site)).routes(routes!(update_site))
}

fn describe_site(state: &ControlState, site: &Site) -> SiteInfo {
    let robots = state.robots.iter_site(site.id);
    SiteInfo {
        name: site.name.clone(),
        time_zone: site.time_zone.clone(),
        zones: site.zones.iter().cloned().collect(),
        robot_count: robots.filter(|robot| robot.get_site() == Some(site.id) && robot.retired_at.is_none()).count(),
    }
}

/// Lists the sites.
#[utoipa::path(get, path = "/v1/sites", tag = "registry", responses((status = 200, body = SiteList)))]
async fn list_sites(State(state): State<AppState>, principal: Principal) -> Result<Json<SiteList>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let registry = state.get_recent_state().await;
    let sites = registry.sites.iter().filter(|site| principal.can_access_site(&site.name));
    Ok(Json(SiteList { sites: sites.map(|site| describe_site(&registry, site)).collect() }))
}

/// Registers a site.
#[utoipa::path(post, path = "/v1/sites", tag = "registry", request_body = SiteSettings, responses((status = 200, body = SiteInfo)))]
async fn create_site(
    State(state): State<AppState>,
    principal: Principal,
    Json(settings): Json<SiteSettings>,
) -> Result<Json<SiteInfo>, HttpError> {
    principal.authorize_site(Permission::ManageRobots, &settings.name)?;
    let update = parse_settings(&settings, state.get_confirmed_time().await?)?;
    let defaults = NewSite::new(&settings.name);
    let command = Command::CreateSite(NewSite {
        time_zone: update.time_zone.unwrap_or(defaults.time_zone),
        map: update.map,
        clock_error_bound_ns: update.clock_error_bound_ns.unwrap_or(defaults.clock_error_bound_ns),
        backlog_bytes_per_second: update.backlog_bytes_per_second.flatten(),
        placement_labels: update.placement_labels.unwrap_or_default(),
        name: defaults.name,
    });
    apply_settings(&state, &principal, "site.create", settings, command).await
}

/// Changes the given settings of a site. Earlier versions of its map are kept.
#[utoipa::path(post, path = "/v1/sites/update", tag = "registry", request_body = SiteSettings, responses((status = 200, body = SiteInfo)))]
async fn update_site(
    State(state): State<AppState>,
    principal: Principal,
    Json(settings): Json<SiteSettings>,
) -> Result<Json<SiteInfo>, HttpError> {
    principal.authorize_site(Permission::ManageRobots, &settings.name)?;
    let update = parse_settings(&settings, state.get_confirmed_time().await?)?;
    let site = find_site(&*state.get_confirmed_state().await?, &settings.name)?.id;
    apply_settings(&state, &principal, "site.update", settings, Command::UpdateSite(SiteUpdate { site, ..update }))
        .await
}

async fn apply_settings(
    state: &AppState,
    principal: &Principal,
    action: &str,
    mut settings: SiteSettings,
    command: Command,
) -> Result<Json<SiteInfo>, HttpError> {
    settings.map = settings.map.map(|text| format!("sha256:{}", cbb_crypto::sha256(&[text.as_bytes()])));
    state.propose_audited(principal, action, Some(&settings.name), &settings, command).await?;
    let registry = state.node.control.get_state();
    Ok(Json(describe_site(&registry, find_site(&registry, &settings.name)?)))
}

/// Validates `settings`. The `site` of the result is a placeholder.
fn parse_settings(settings: &SiteSettings, time: i64) -> Result<SiteUpdate, HttpError> {
    Ok(SiteUpdate {
        site: Default::default(),
        time_zone: settings.time_zone.as_deref().map(parse_time_zone).transpose()?,
        map: settings
            .map
            .as_deref()
            .map(|text| SiteMap::parse(text, time).map_err(HttpError::invalid_input))
            .transpose()?,
        clock_error_bound_ns: settings.clock_error_bound_ms.map(|bound_ms| i64::from(bound_ms) * 1_000_000),
        backlog_bytes_per_second: settings.backlog_bytes_per_second.map(|limit| (limit > 0).then_some(limit)),
        placement_labels: settings.placement_labels.clone(),
    })
}

fn parse_time_zone(name: &str) -> Result<String, HttpError> {
    let time_zone = jiff::tz::TimeZone::get(name).ok();
    let canonical_name = time_zone.as_ref().and_then(|time_zone| time_zone.iana_name());
    canonical_name.map(str::to_owned).ok_or_else(|| {
        HttpError::invalid_input(format!("unknown time zone {name:?}; expected an IANA name such as \"Europe/Berlin\""))
    })
}
