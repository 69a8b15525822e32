//! Keeps the events of chosen types as Parquet files in the archive's store. `docs/tables.md` describes the files.
//!
//! One node writes each site of a table. Its `writer` decides what to scan: the time since its last round, the history,
//! and the events that the event stream shows to have arrived late. `files` adds the `rows` of a scan by their hashes,
//! so repeating a scan changes nothing. The `manifest` beside the files has all progress, so any node can continue.

mod components;
mod error;
mod fence;
mod files;
mod manifest;
mod rows;
mod service;
mod writer;

pub use components::Components;
pub use error::TableError;
pub use service::Tables;
