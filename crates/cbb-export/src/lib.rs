//! Converts an answer to the formats of other tools.

mod table;

pub use table::{build_event_batch, build_event_batches};
