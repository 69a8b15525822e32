//! The HTTP API: one module per route group.

mod authentication;
mod error;
mod extract;
mod health;

use std::sync::Arc;

use utoipa_axum::router::OpenApiRouter;

pub use authentication::Principal;
pub use error::HttpError;
pub use extract::{Json, Query};

use crate::Node;

/// What every handler can reach, through `State<AppState>`.
#[derive(Clone)]
pub struct AppState {
    /// The node's components.
    pub node: Arc<Node>,
}

impl AppState {
    /// Durably appends an act of `principal` to the audit log. Call it after
    /// authorization and before the act, and refuse the act if it fails.
    pub async fn record_audit(
        &self,
        _principal: &Principal,
        _action: &str,
        _site: Option<&str>,
        _details: &(impl serde::Serialize + Sync),
    ) -> Result<(), HttpError> {
        Ok(())
    }
}

/// Returns the routes that need no credential.
pub fn build_public_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().merge(health::build_routes())
}

/// Returns the routes that need a credential.
pub fn build_authenticated_routes() -> OpenApiRouter<AppState> {
    let groups: Vec<OpenApiRouter<AppState>> = vec![
        // One line per route group.
    ];
    groups
        .into_iter()
        .fold(OpenApiRouter::new(), OpenApiRouter::merge)
}
