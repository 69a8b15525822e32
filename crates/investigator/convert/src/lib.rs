//! Converts an answer to the formats of other tools. `docs/exports.md` describes each format.

mod causal_time;
mod csv_file;
mod encoder;
mod mcap_container;
mod mcap_file;
mod parquet_file;
mod perfetto_file;
mod ros1_message;
mod ros2_idl;
mod ros2_profile;
mod ros2_types;
mod table;

pub use csv_file::{CsvEncoder, escape_formulas};
pub use encoder::{ExportError, FileEncoder, split_into_parts};
pub use mcap_file::{McapEncoder, RawMcapEncoder};
pub use parquet_file::ParquetEncoder;
pub use perfetto_file::PerfettoEncoder;
pub use table::build_event_batches;
