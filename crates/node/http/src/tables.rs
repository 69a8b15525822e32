//! Creates, lists and deletes tables.

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::tables::{CreateTable, DeleteTable, TableInfo, TableList};
use cbb_control_state::{Command, Table, TableCommand, TableField};
use cbb_convert::{FieldType, ScanColumns, split_field_type};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::state::repeat_at_sites;
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_tables, create_table)).routes(routes!(delete_table))
}

async fn describe_tables(state: &AppState, principal: &Principal) -> Result<TableList, HttpError> {
    let (registry, mut tables) = (state.get_recent_state().await, Vec::new());
    let sites = Vec::from_iter(registry.sites.iter().filter(|site| principal.can_access_site(&site.name)).cloned());
    for table in registry.tables.iter() {
        let description = state.node.tables.describe_table(table, &sites).await;
        tables.push(description.map_err(|error| HttpError::unavailable(error.to_string()))?);
    }
    Ok(TableList { tables })
}

/// Lists the tables, with their progress in the caller's sites.
#[utoipa::path(get, path = "/v1/tables", tag = "tables", responses((status = 200, body = TableList)))]
async fn list_tables(State(state): State<AppState>, principal: Principal) -> Result<Json<TableList>, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    state.record_actions(&principal, "table.list", repeat_at_sites(&principal.sites, &serde_json::json!({}))?).await?;
    describe_tables(&state, &principal).await.map(Json)
}

/// Keeps the events of some types, of all sites, as Parquet files in the archive's store.
#[utoipa::path(post, path = "/v1/tables", tag = "tables", request_body = CreateTable, responses((status = 200, body = TableInfo)))]
async fn create_table(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateTable>,
) -> Result<Json<TableInfo>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    if !state.node.history.archive.is_shared() {
        return Err(HttpError::invalid_input("a table needs an archive; set `archive.directory` or `[archive.s3]`"));
    }
    let (paths, types): (Vec<_>, Vec<_>) = request.select.iter().map(|text| split_field_type(text)).unzip();
    let paths = cbb_query::parse_selected_paths(&Vec::from_iter(paths.into_iter().map(str::to_owned)))?;
    let create_field = |(path, field_type): (String, Option<FieldType>)| TableField {
        path,
        type_name: field_type.unwrap_or(FieldType::Float).get_name().to_owned(),
        is_inferred: field_type.is_none(),
    };
    let fields = Vec::from_iter(paths.iter().map(ToString::to_string).zip(types).map(create_field));
    let columns = ScanColumns::for_table(fields.iter().map(|field| field.path.as_str()), &request.with_retained);
    if let Some(name) = columns.find_repeated_name() {
        return Err(HttpError::invalid_input(format!("the table would have two columns named {name:?}")));
    }
    let id = u64::from_le_bytes(state.node.platform.generate_random());
    let table = Table {
        name: request.name.clone(),
        id,
        types: request.types.clone(),
        fields,
        retained_types: request.with_retained.clone(),
    };
    let command = Command::Table(TableCommand::Create(Box::new(table.clone())));
    state.propose_audited(&principal, "table.create", None, &request, command).await?;
    let description = state.node.tables.describe_table(&table, &[]).await;
    description.map(Json).map_err(|error| HttpError::unavailable(error.to_string()))
}

/// Deletes a table and its files.
#[utoipa::path(post, path = "/v1/tables/delete", tag = "tables", request_body = DeleteTable, responses((status = 200, body = TableList)))]
async fn delete_table(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<DeleteTable>,
) -> Result<Json<TableList>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let command = Command::Table(TableCommand::Delete { name: request.name.clone() });
    state.propose_audited(&principal, "table.delete", None, &request, command).await?;
    state.node.tables.delete_files(&request.name).await.map_err(|error| HttpError::unavailable(error.to_string()))?;
    describe_tables(&state, &principal).await.map(Json)
}
