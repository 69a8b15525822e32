//! The encodings of a query's response. Nodes and the offline commands share them.

use std::sync::Arc;

use axum::http::HeaderName;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use cbb_api::query::QueryFormat;
use cbb_convert::{CsvEncoder, McapEncoder, ParquetEncoder, PerfettoEncoder, RawMcapEncoder};
use cbb_evidence::{Answer, AnswerSummary};
use cbb_platform::Platform;
use cbb_query::{Body, JsonLayout, encode_file, encode_json};
use futures::{StreamExt, stream};

/// Encodes `answer` as the response to a request with `format` and `summary_line`.
pub fn encode_answer<A>(platform: Platform, answer: Arc<A>, format: QueryFormat, summary_line: bool) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let encode = match format {
        QueryFormat::Json => return encode_json(platform, answer, JsonLayout::Document),
        QueryFormat::Jsonl => return encode_json(platform, answer, JsonLayout::Lines),
        QueryFormat::Csv => encode_file::<CsvEncoder, A>,
        QueryFormat::Parquet => encode_file::<ParquetEncoder, A>,
        QueryFormat::Mcap => encode_file::<McapEncoder, A>,
        QueryFormat::McapRaw => encode_file::<RawMcapEncoder, A>,
        QueryFormat::Perfetto => encode_file::<PerfettoEncoder, A>,
    };
    encode_summary_line((*answer).as_ref().get_summary(), summary_line).chain(encode(platform, answer)).boxed()
}

fn encode_summary_line(summary: &AnswerSummary, is_requested: bool) -> Body {
    let line = is_requested.then(|| serde_json::json!({"summary": summary}));
    stream::iter(line.map(|line| Ok(format!("{line}\n").into()))).boxed()
}

/// Returns the media type and the file name of the body that [`encode_answer`] produces.
pub fn describe_encoding(
    summary: &AnswerSummary,
    format: QueryFormat,
    summary_line: bool,
) -> [(HeaderName, String); 2] {
    let (media_type, extension) = match format {
        QueryFormat::Json => ("application/json", "json"),
        QueryFormat::Jsonl => ("application/jsonl", "jsonl"),
        _ if summary_line => ("application/octet-stream", "bin"),
        QueryFormat::Csv => ("text/csv; charset=utf-8", "csv"),
        QueryFormat::Parquet => ("application/vnd.apache.parquet", "parquet"),
        QueryFormat::Mcap | QueryFormat::McapRaw => ("application/octet-stream", "mcap"),
        QueryFormat::Perfetto => ("application/json", "trace.json"),
    };
    let suffix = if cbb_warning::is_complete(&summary.warnings) { "" } else { "-incomplete" };
    let disposition = format!("attachment; filename=\"events{suffix}.{extension}\"");
    [(CONTENT_TYPE, media_type.to_owned()), (CONTENT_DISPOSITION, disposition)]
}
