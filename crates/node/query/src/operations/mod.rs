//! Requests that are one call of the engine: client-side queries, payload captures, checks of entries and revocation heads.

pub(crate) mod capture;
mod client_query;
mod entry_check;
pub(crate) mod revocation_heads;
