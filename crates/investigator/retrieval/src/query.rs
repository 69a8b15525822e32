//! Evaluates a query from its sections.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::parts::{FRAMES_MEDIA_TYPE, QUERY_PLAN_PATH, QueryPlanRequest};
use cbb_api::query::{QueryFormat, SelectionRequest};
use cbb_api::warnings::read_warnings;
use cbb_api::{ApiError, Client, Response};
use cbb_evidence::{Answer, DecodeOptions, SectionEvaluator, Threads};
use cbb_spill::retain_bytes;
use cbb_warning::WarningKind;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use zstd::stream::raw::{Decoder, InBuffer, Operation, OutBuffer};

use crate::plan::{build_plan_request, read_plan};
use crate::{create_error, repeat_until_watermark};

const DECOMPRESSED_CHUNK_BYTES: usize = 256 << 10;

/// The outcome of [`start_query`].
pub enum QueryReply {
    /// The client has evaluated the evidence.
    Evaluated(Box<Answer>),
    /// The response of `POST /v1/query` with `summary_line`. A node renders a result that is
    /// much smaller than its evidence.
    Rendered(Box<Response>),
}

/// Answers `selection`, for output in `format`. Like a node, it recomputes hashes but checks no seal again.
pub async fn start_query(
    client: &Client,
    selection: SelectionRequest,
    format: QueryFormat,
) -> Result<QueryReply, ApiError> {
    start_query_after_watermark(client, selection, format, Duration::ZERO).await
}

/// Like [`start_query`], but repeats the request for up to `watermark_timeout` while a watermark is imminent.
pub async fn start_query_after_watermark(
    client: &Client,
    selection: SelectionRequest,
    format: QueryFormat,
    watermark_timeout: Duration,
) -> Result<QueryReply, ApiError> {
    let request = QueryPlanRequest { selection, format: Some(format) };
    let request = &build_plan_request(QUERY_PLAN_PATH, &request).with_accepted_encoding("zstd");
    let fetch = || async {
        let response = repeat_until_watermark(watermark_timeout, || client.send_request(request)).await?;
        let has_header = |name: &str, value: &str| response.headers().get(name).is_some_and(|actual| actual == value);
        if has_header("content-type", FRAMES_MEDIA_TYPE) {
            return Ok(QueryReply::Evaluated(evaluate_plan(client, response, false).await?.into()));
        }
        let response = if has_header("content-encoding", "zstd") { decompress_body(response) } else { response };
        Ok(QueryReply::Rendered(response.into()))
    };
    client.retry_if_interrupted(fetch).await
}

/// Evaluates `selection` locally whatever its size, and checks the signature of every seal.
pub async fn fetch_answer(client: &Client, selection: SelectionRequest) -> Result<Answer, ApiError> {
    let request = &build_plan_request(QUERY_PLAN_PATH, &QueryPlanRequest { selection, format: None });
    client
        .retry_if_interrupted(|| async { evaluate_plan(client, client.send_request(request).await?, true).await })
        .await
}

fn decompress_body(response: Response) -> Response {
    let endpoint = response.endpoint().to_owned();
    response.map_body(|response| decompress_chunks(response.into_stream().boxed(), endpoint))
}

/// Returns chunks of at most [`DECOMPRESSED_CHUNK_BYTES`], since one of `chunks` can expand to gigabytes.
fn decompress_chunks(
    chunks: BoxStream<'static, Result<Bytes, ApiError>>,
    endpoint: String,
) -> impl Stream<Item = Result<Bytes, ApiError>> {
    let decoder = Decoder::new().expect("a decoder has no parameter to reject");
    let state = (chunks, Bytes::new(), decoder, endpoint);
    stream::try_unfold(state, |(mut chunks, mut input, mut decoder, endpoint)| async move {
        let mut output = Vec::with_capacity(DECOMPRESSED_CHUNK_BYTES);
        loop {
            // The decoder can have output left when its input is empty.
            let mut source = InBuffer::around(&input);
            let result = decoder.run(&mut source, &mut OutBuffer::around(&mut output));
            result.map_err(|error| create_error(&endpoint, error))?;
            input = input.slice(source.pos()..);
            if !output.is_empty() {
                return Ok(Some((output.into(), (chunks, input, decoder, endpoint))));
            }
            if input.is_empty() {
                let Some(chunk) = chunks.try_next().await? else {
                    return Ok(None);
                };
                input = chunk;
            }
        }
    })
}

async fn run_blocking<T: Send + 'static, E: ToString + Send + 'static>(
    endpoint: &str,
    job: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, ApiError> {
    let result = tokio::task::spawn_blocking(job).await.map_err(|error| create_error(endpoint, error))?;
    result.map_err(|error| create_error(endpoint, error))
}

async fn evaluate_plan(client: &Client, plan: Response, verify_seals: bool) -> Result<Answer, ApiError> {
    let endpoint = &plan.endpoint().to_owned();
    let mut warnings = read_warnings(&plan);
    warnings.retain(|warning| warning.kind != WarningKind::WarningsUnavailable);
    let create_truncation_error = || create_error(endpoint, "the plan ends early");
    let mut plan = read_plan(client, plan).await?.ok_or_else(create_truncation_error)?;
    let registry = plan.own_sections.try_next().await?.ok_or_else(create_truncation_error)?;
    let options = DecodeOptions { keep_payloads: true, verify_seals };
    let evaluator = Arc::new(run_blocking(endpoint, move || SectionEvaluator::new(&registry, options)).await?);
    // The last element of the plan is its claims, so each is held back until the next arrives.
    let mut claims = plan.own_sections.try_next().await?.ok_or_else(create_truncation_error)?;
    let own_sections = plan.own_sections.map_ok(|next| std::mem::replace(&mut claims, next));
    let jobs = stream::select(own_sections, plan.part_sections).map_ok(|section| {
        let evaluator = evaluator.clone();
        run_blocking(endpoint, move || evaluator.decode_section(&retain_bytes(section)))
    });
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let sections: Vec<_> = jobs.try_buffer_unordered(thread_count).try_collect().await?;
    let claims = serde_json::from_slice(&claims).map_err(|error| create_error(endpoint, error))?;
    let mut answer = run_blocking(endpoint, move || evaluator.finish(sections, &claims, &Threads)).await?;
    answer.add_warnings(warnings);
    Ok(answer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn decompresses_frames_in_bounded_chunks_however_they_are_divided() {
        let parts = [vec![7; 8 * DECOMPRESSED_CHUNK_BYTES], b"middle".to_vec(), vec![9; 3_000_001]];
        let frames = Vec::from_iter(parts.iter().flat_map(|part| zstd::bulk::compress(part, 1).unwrap()));
        for input_bytes in [1, 10, frames.len()] {
            let inputs = Vec::from_iter(frames.chunks(input_bytes).map(|chunk| Ok(Bytes::copy_from_slice(chunk))));
            let chunks = decompress_chunks(stream::iter(inputs).boxed(), String::new());
            let chunks: Vec<_> = chunks.try_collect().await.unwrap();
            assert!(chunks.iter().all(|chunk| chunk.len() <= DECOMPRESSED_CHUNK_BYTES));
            assert!(chunks.concat() == parts.concat());
        }
    }
}
