//! Requests that are one call of the engine: client-side queries, payload captures and revocation heads.

pub(crate) mod capture;
mod client_query;
pub(crate) mod revocation_heads;
