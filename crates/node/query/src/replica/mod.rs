//! The replica's side of queries: `Service` answers the reads of other nodes from the local store.

mod index_lookup;
mod presence;
mod schema_cache;
pub(crate) mod schemas;
pub(crate) mod section_service;
pub(crate) mod service;
pub(crate) mod stream_service;
