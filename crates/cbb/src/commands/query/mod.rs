//! `cbb query`: prints the causally ordered events of a selection, and its coverage.

pub mod offline;
pub mod table;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context as _;
use bytes::Bytes;
use cbb_api::query::{QueryFormat, ResultCounts, ResultSummary};
use cbb_api::warnings::read_warnings;
use cbb_evidence::Answer;
use cbb_http::query::count_result;
use cbb_http::query_encoding::encode_answer;
use cbb_platform::Platform;
use cbb_retrieval::{QueryReply, WATERMARK_TIMEOUT, start_query_after_watermark};
use cbb_warning::Warning;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;

use self::offline::BundleArguments;
use self::table::{ALIGNED_ROW_COUNT, EventTable, Rows};
use crate::context::CommandContext;
use crate::destination::{Destination, set_progress_template};
use crate::exit::{BadInput, CommandResult};
use crate::selection::SelectionArguments;
use crate::warnings::{choose_exit_status, print_warnings, write_warnings};

/// The JSON that is turned into table rows at once.
const TABLE_BATCH_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_TABLE_BATCHES: usize = 8;

/// Print the events of a selection in causal order, and name the robots that are incomplete
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb query --site plant --zone dock-7 --date 2027-01-08 --from 14:02:10 --to 14:02:40
  cbb query --site plant --from 2027-01-08T13:02:10Z --to 2027-01-08T13:02:40Z \\
      --robot cart-0412 --type brake --format json --require-complete
  cbb query --bundle incident.cbb --trust-root trust-root.json --type brake
  cbb query --bundle incident.cbb --trust-root trust-root.json --format mcap --output incident.mcap")]
pub struct Arguments {
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Write to this file in place of standard output
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Exit with status 3 unless the answer is known to be complete
    #[arg(long)]
    require_complete: bool,
    #[command(flatten)]
    bundle: BundleArguments,
    #[command(flatten)]
    selection: SelectionArguments,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Aligned columns, then the coverage
    #[default]
    Table,
    /// One document with the coverage and the events
    Json,
    /// One event per line; the coverage goes to stderr, and to FILE.coverage.json with --output
    Jsonl,
    /// One row per event, for spreadsheets; the coverage goes where that of jsonl does
    Csv,
    /// Apache Parquet, for DuckDB and pandas
    Parquet,
    /// MCAP of ROS 2 messages, for rosbag2, rosbags and Foxglove
    Mcap,
    /// MCAP with every payload and schema as recorded
    McapRaw,
    /// A JSON trace with citations as flows, for Perfetto
    Perfetto,
}

impl Format {
    fn get_encoding(self) -> QueryFormat {
        match self {
            Self::Json => QueryFormat::Json,
            Self::Table | Self::Jsonl => QueryFormat::Jsonl,
            Self::Csv => QueryFormat::Csv,
            Self::Parquet => QueryFormat::Parquet,
            Self::Mcap => QueryFormat::Mcap,
            Self::McapRaw => QueryFormat::McapRaw,
            Self::Perfetto => QueryFormat::Perfetto,
        }
    }
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let mut destination = Destination::open(arguments.output.as_deref())?;
    if matches!(arguments.format, Format::Parquet | Format::Mcap | Format::McapRaw) && destination.is_terminal() {
        return Err(BadInput::new("this format is binary; give --output FILE, or redirect standard output").into());
    }
    let progress = destination.start_progress("gathering evidence");
    let format = arguments.format.get_encoding();
    let write = async |reply, destination: &mut _| write_reply(reply, arguments.format, destination, &progress).await;
    let (warnings, note) = match arguments.bundle.open_answer()? {
        Some(answer) => {
            let answer = offline::select_answer(answer, &arguments.selection)?;
            write(QueryReply::Evaluated(answer.into()), &mut destination).await?
        }
        None => {
            let (selection, client) = (arguments.selection.to_request()?, context.create_client()?);
            let download = async |destination: &mut _| {
                let reply = start_query_after_watermark(&client, selection.clone(), format, WATERMARK_TIMEOUT).await?;
                write(reply, destination).await
            };
            destination.write_with_failover(&client, download).await?
        }
    };
    destination.commit()?;
    progress.finish_and_clear();
    eprint!("{note}");
    if arguments.format != Format::Table {
        print_warnings(&warnings);
    }
    Ok(choose_exit_status(&warnings, arguments.require_complete))
}

/// Writes `reply`, and returns its warnings and the text for stderr.
async fn write_reply(
    reply: QueryReply,
    output_format: Format,
    destination: &mut Destination,
    progress: &ProgressBar,
) -> anyhow::Result<(Vec<Warning>, String)> {
    let format = output_format.get_encoding();
    progress.set_position(0);
    let (counts, warnings) = match &reply {
        QueryReply::Evaluated(answer) => (count_result(answer), answer.get_summary().warnings.clone()),
        QueryReply::Rendered(response) => (ResultCounts::from_response(response)?, read_warnings(response)),
    };
    let has_line_per_event = matches!(format, QueryFormat::Json | QueryFormat::Jsonl);
    if has_line_per_event {
        progress.set_length(counts.event_count);
        set_progress_template(progress, "{wide_bar} {human_pos}/{human_len} events");
    } else {
        set_progress_template(progress, "{spinner} wrote {bytes} at {bytes_per_sec}");
    }
    let report_progress = |chunk: &Bytes| {
        if progress.is_hidden() {
            return;
        }
        progress.inc(if has_line_per_event { memchr::memchr_iter(b'\n', chunk).count() } else { chunk.len() } as u64);
    };
    let note = match output_format {
        Format::Json => copy_chunks(encode_reply(reply, format).inspect_ok(report_progress).boxed(), destination)
            .await
            .map(|()| String::new())?,
        Format::Jsonl | Format::Csv | Format::Parquet | Format::Mcap | Format::McapRaw | Format::Perfetto => {
            let mut chunks = encode_reply(reply, format).inspect_ok(report_progress).boxed();
            let (summary, rest) = read_summary(&mut chunks).await?;
            destination.write_bytes(&rest)?;
            copy_chunks(chunks, destination).await?;
            if matches!(output_format, Format::Jsonl | Format::Csv) {
                write_coverage_file(destination, &summary)?;
            }
            let summary: ResultSummary = serde_json::from_value(summary)?;
            EventTable::new(&summary.time_zone)?.format_coverage(&summary)
        }
        Format::Table => {
            write_table(reply, destination, progress, counts).await?;
            progress.suspend(|| write_warnings(&warnings, destination))?;
            String::new()
        }
    };
    Ok((warnings, note))
}

type Chunks<'a> = BoxStream<'a, anyhow::Result<Bytes>>;

/// Returns the body that a node sends for a request with `summary_line`.
fn encode_reply(reply: QueryReply, format: QueryFormat) -> Chunks<'static> {
    match reply {
        QueryReply::Evaluated(answer) => {
            let answer = Arc::new(answer);
            // The process ends after the output, which is faster than freeing the answer.
            std::mem::forget(answer.clone());
            encode_answer(Platform::system(), answer, format, true).err_into().boxed()
        }
        QueryReply::Rendered(response) => response.into_stream().err_into().boxed(),
    }
}

async fn copy_chunks(mut chunks: Chunks<'_>, destination: &mut Destination) -> anyhow::Result<()> {
    while let Some(chunk) = chunks.try_next().await? {
        destination.write_bytes(&chunk)?;
    }
    Ok(())
}

/// Returns the summary on the first line of JSON Lines, and the bytes that were read beyond it.
async fn read_summary(chunks: &mut Chunks<'_>) -> anyhow::Result<(serde_json::Value, Vec<u8>)> {
    let mut buffer = Vec::new();
    loop {
        let chunk = chunks.try_next().await?.context("the result has no summary")?;
        let line_end = memchr::memchr(b'\n', &chunk).map(|index| buffer.len() + index + 1);
        buffer.extend_from_slice(&chunk);
        if let Some(line_end) = line_end {
            let mut line: serde_json::Value = serde_json::from_slice(&buffer[..line_end])?;
            return Ok((line["summary"].take(), buffer.split_off(line_end)));
        }
    }
}

/// Writes `summary` beside an output file whose format has no room for it.
pub(super) fn write_coverage_file(output: &Destination, summary: &serde_json::Value) -> anyhow::Result<()> {
    let Some(path) = output.get_regular_path() else {
        return Ok(());
    };
    let mut destination = Destination::open(Some(&path.with_added_extension("coverage.json")))?;
    destination.write_bytes(format!("{summary:#}\n").as_bytes())?;
    destination.commit()
}

type RowsJob = Box<dyn FnOnce(&EventTable) -> anyhow::Result<Rows> + Send>;

fn split_answer(answer: Answer) -> impl Iterator<Item = anyhow::Result<RowsJob>> {
    let (starts, answer) = ((0..answer.len()).step_by(ALIGNED_ROW_COUNT), Arc::new(answer));
    std::mem::forget(answer.clone());
    starts.map(move |start| {
        let (positions, answer) = (start..answer.len().min(start + ALIGNED_ROW_COUNT), answer.clone());
        Ok(Box::new(move |table: &EventTable| table.build_rows(&answer, positions)) as RowsJob)
    })
}

async fn write_table(
    reply: QueryReply,
    destination: &mut Destination,
    progress: &ProgressBar,
    counts: ResultCounts,
) -> anyhow::Result<()> {
    let (summary, jobs) = match reply {
        QueryReply::Evaluated(answer) => {
            (serde_json::to_value(answer.get_summary())?, stream::iter(split_answer(*answer)).boxed())
        }
        reply => {
            let mut chunks = encode_reply(reply, QueryFormat::Jsonl);
            let (summary, rest) = read_summary(&mut chunks).await?;
            let create_job = |lines: Vec<u8>| -> RowsJob {
                let mut rows = Rows::default();
                Box::new(move |table| table.add_json_rows(&lines, None, &mut rows).map(|()| rows))
            };
            (
                summary,
                join_lines(stream::iter([Ok(rest.into())]).chain(chunks).fuse().boxed()).map_ok(create_job).boxed(),
            )
        }
    };
    let summary: ResultSummary = serde_json::from_value(summary)?;
    let mut table = EventTable::new(&summary.time_zone)?;
    let row_builder = table.clone();
    let build_rows = |job: RowsJob| {
        let row_builder = row_builder.clone();
        tokio::task::spawn_blocking(move || job(&row_builder)).map(|result| result?)
    };
    let mut batches = jobs.map_ok(build_rows).try_buffered(MAX_CONCURRENT_TABLE_BATCHES);
    while let Some(rows) = batches.try_next().await? {
        destination.write_bytes(table.format_rows(&rows).as_bytes())?;
        progress.inc(rows.get_count() as u64);
    }
    let separator = if counts.event_count > 0 { "\n" } else { "" };
    let footer = format!("{separator}events: {}\n{}", counts.event_count, table.format_coverage(&summary));
    destination.write_bytes(footer.as_bytes())
}

/// Regroups the fused stream `chunks` into batches of whole lines.
fn join_lines(chunks: Chunks<'_>) -> impl futures::Stream<Item = anyhow::Result<Vec<u8>>> {
    stream::try_unfold((chunks, Bytes::new()), |(mut chunks, rest)| async move {
        let mut batch = Vec::with_capacity(2 * TABLE_BATCH_BYTES);
        batch.extend_from_slice(&rest);
        while let Some(mut chunk) = chunks.try_next().await? {
            let line_end = memchr::memchr(b'\n', &chunk).filter(|_| batch.len() >= TABLE_BATCH_BYTES);
            batch.extend_from_slice(&chunk.split_to(line_end.map_or(chunk.len(), |index| index + 1)));
            if line_end.is_some() {
                return Ok(Some((batch, (chunks, chunk))));
            }
        }
        Ok((!batch.is_empty()).then_some((batch, (chunks, Bytes::new()))))
    })
}
