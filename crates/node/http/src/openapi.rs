//! The OpenAPI document, generated from the routes.

use cbb_api::ErrorBody;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{ContentBuilder, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, Json};

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "cbb", description = "A replicated, verifying flight recorder for robot fleets."),
    components(schemas(ErrorBody)),
    security(("bearer" = []))
)]
struct Document;

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_openapi_document))
}

/// Returns the description of every route.
pub fn build_openapi_document() -> OpenApi {
    let mut document = OpenApiRouter::with_openapi(<Document as utoipa::OpenApi>::openapi())
        .merge(crate::build_public_routes())
        .merge(crate::build_one_use_token_routes())
        .merge(crate::build_authenticated_routes())
        .into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorBody"))).build();
    let refusal = ResponseBuilder::new().description("A refusal").content("application/json", content).build();
    for item in document.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".to_owned(), refusal.clone().into());
        }
    }
    document
}

/// Returns this document.
#[utoipa::path(get, path = "/v1/openapi.json", tag = "operation", responses((status = 200, body = Object)))]
async fn get_openapi_document() -> Json<OpenApi> {
    Json(build_openapi_document())
}
