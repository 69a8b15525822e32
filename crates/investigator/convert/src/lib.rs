//! Converts an answer to the formats of other tools, and reads fields of payloads. `docs/exports.md` describes each format.

mod causal_time;
mod csv_file;
mod encoder;
mod mcap_container;
mod mcap_file;
mod parquet_file;
mod payload;
mod perfetto_file;
mod ros1_message;
mod ros2_idl;
mod ros2_profile;
mod ros2_types;
mod scan_csv;
mod scan_file;
mod scan_reader;
mod scan_table;
mod table;

pub use csv_file::{CsvEncoder, escape_formulas};
pub use encoder::{ExportError, FileEncoder, split_into_parts};
pub use mcap_file::{McapEncoder, RawMcapEncoder};
pub use parquet_file::ParquetEncoder;
pub use payload::{
    FieldPath, FieldValues, PayloadFormat, RosDefinition, detect_image_format, is_json_container, normalize_field,
};
pub use perfetto_file::PerfettoEncoder;
pub use scan_csv::CellSplitter;
pub use scan_file::{ScanEncoder, ScanFormat, ScanPart, ScanWriter};
pub use scan_reader::{
    ChunkSource, FieldMismatch, FieldType, FieldTypes, ScanError, ScanReader, convert_fields, decode_field_text,
    estimate_batch_bytes, split_field_type,
};
pub use scan_table::{END_OF_BATCHES, ScanBatch, ScanColumns};
pub use table::build_event_batches;
