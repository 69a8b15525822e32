//! What a caller's sites permit of recorded data. `docs/access.md` states the rules.
//!
//! Events leave a node only through [`Principal::open_queries`], whose answers are reduced to the
//! caller's sites before a handler sees them. Findings pass [`cbb_server::finding_scope::contains_finding`].

use cbb_evidence::SiteScope;
use cbb_query::ScopedEngine;

use crate::{AppState, HttpError, Principal};

impl Principal {
    /// Returns the sites that the caller may read.
    pub fn get_scope(&self) -> SiteScope {
        if self.sites.is_empty() { SiteScope::All } else { SiteScope::Sites(self.sites.clone()) }
    }

    /// Returns the node's query engine, restricted to the caller's sites.
    pub(crate) fn open_queries(&self, state: &AppState) -> ScopedEngine {
        state.node.queries.with_scope(self.get_scope()).with_user(&self.name)
    }

    /// Like [`Self::open_queries`], with the slots of one query of `site`. Call it before the query's audit entry is written.
    pub(crate) async fn admit_query(&self, state: &AppState, site: &str) -> Result<ScopedEngine, HttpError> {
        Ok(self.open_queries(state).admit_query(site).await?)
    }
}
