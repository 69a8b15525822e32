//! `cbb scan`: writes every matching event of a range as a table, for other tools.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use cbb_api::scan::{SCAN_PATH, ScanCoverage, ScanRequest};
use cbb_api::{ApiError, Request, Response};
use cbb_convert::{
    CellSplitter, FieldType, ScanEncoder, ScanError, ScanFormat, ScanReader, estimate_batch_bytes, split_field_type,
};
use cbb_warning::{format_count, is_complete};
use futures::{FutureExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::task::spawn_blocking;

use super::query::write_coverage_file;
use crate::context::CommandContext;
use crate::destination::{Destination, set_progress_template};
use crate::exit::{BadInput, CommandResult};
use crate::selection::SelectionArguments;
use crate::warnings::{choose_exit_status, print_warnings};

const MAX_CONCURRENT_PARTS: usize = 8;
const COPY_CHUNK_BYTES: u64 = 1 << 20;

/// Write every matching event of a range as a table, unordered and unlimited, for DuckDB, Polars or pandas
///
/// All replicas work at once. Without --site, every site that you may read is scanned. Here --zone and
/// --near apply to each event, not to its robot. The coverage goes to stderr, and into a Parquet file's
/// metadata or to FILE.coverage.json.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb scan --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z --type stop --field 'speed>1.5' \\
      --select speed --format parquet --output stops.parquet
  cbb scan --site plant --date 2027-01-08 --from 14:00:00 --to 15:00:00 --type /odom \\
      --select twist.twist.linear.x --format csv")]
pub struct Arguments {
    /// The payload contains this text; case matters
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// The JSON or ROS payload has this field: PATH, or PATH then =, !=, <, <=, >, >= or ~ and a value; may repeat
    #[arg(long = "field", value_name = "CONDITION")]
    fields: Vec<String>,
    /// The event is flagged as urgent
    #[arg(long)]
    urgent: bool,
    /// Add a column PATH from the JSON or ROS payload; PATH:float, :int, :bool, :text or :json sets its type; may repeat
    #[arg(long, value_name = "PATH")]
    select: Vec<String>,
    /// Keep the whole payload beside the selected fields
    #[arg(long)]
    with_payload: bool,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Write to this file in place of standard output
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Exit with status 3 unless the result is known to be complete
    #[arg(long)]
    require_complete: bool,
    #[command(flatten)]
    selection: SelectionArguments,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum Format {
    /// Apache Parquet
    Parquet,
    /// An Arrow IPC stream
    Arrow,
    /// One JSON object per line
    #[default]
    Jsonl,
    /// One row per event, for spreadsheets
    Csv,
}

/// Runs the command.
pub async fn run(mut arguments: Arguments, context: &CommandContext) -> CommandResult {
    let format = match arguments.format {
        Format::Parquet => ScanFormat::Parquet,
        Format::Arrow => ScanFormat::Arrow,
        Format::Jsonl => ScanFormat::Jsonl,
        Format::Csv => ScanFormat::Csv,
    };
    let is_binary = matches!(format, ScanFormat::Parquet | ScanFormat::Arrow);
    arguments.selection.site.get_or_insert_default();
    let (paths, types): (Vec<_>, Vec<_>) = arguments.select.iter().map(|text| split_field_type(text)).unzip();
    let types = if is_binary { types } else { vec![Some(FieldType::Json); types.len()] };
    let request = ScanRequest {
        selection: arguments.selection.to_request()?,
        text: arguments.text,
        fields: arguments.fields,
        urgent: arguments.urgent,
        select: paths.into_iter().map(str::to_owned).collect(),
        payload: arguments.with_payload.then_some(true),
    };
    let (client, mut destination) = (context.create_client()?, Destination::open(arguments.output.as_deref())?);
    if is_binary && destination.is_terminal() {
        return Err(BadInput::new("this format is binary; give --output FILE, or redirect standard output").into());
    }
    let progress = destination.start_progress("scanning");
    set_progress_template(&progress, "{spinner} {msg}: {human_pos} rows at {per_sec}");
    let download = async |destination: &mut Destination| {
        let response = client.send_request(&Request::post(SCAN_PATH, &request)).await?;
        write_rows(response, types.clone(), format, destination, &progress).await
    };
    let coverage = destination.write_with_failover(&client, download).await?;
    if format != ScanFormat::Parquet {
        write_coverage_file(&destination, &serde_json::from_str(&coverage)?)?;
    }
    destination.commit()?;
    progress.finish_and_clear();
    let ScanCoverage { total_count, warnings } = serde_json::from_str(&coverage)?;
    let verdict = if is_complete(&warnings) { "complete" } else { "INCOMPLETE: there may be further matches" };
    eprintln!("{}; {verdict}", format_count(total_count, "row"));
    print_warnings(&warnings);
    Ok(choose_exit_status(&warnings, arguments.require_complete))
}

/// Keeps the type of a failed response, which decides whether another node is asked.
fn convert_error(error: ScanError) -> anyhow::Error {
    match error {
        ScanError::Source(error) => error.downcast::<ApiError>().map_or_else(Into::into, Into::into),
        ScanError::TypeMismatch { .. } => BadInput::new(error).into(),
        ScanError::InvalidResponse(_) => error.into(),
    }
}

/// Writes the rows of `response` to `destination`, and returns the JSON of its coverage.
async fn write_rows(
    mut response: Response,
    types: Vec<Option<FieldType>>,
    format: ScanFormat,
    destination: &mut Destination,
    progress: &ProgressBar,
) -> anyhow::Result<String> {
    let runtime = tokio::runtime::Handle::current();
    let read_chunk = Box::new(move || runtime.block_on(response.read_chunk()).map_err(io::Error::other));
    let mut reader = spawn_blocking(move || ScanReader::new(read_chunk, &types)).await?.map_err(convert_error)?;
    let (encoder, mut writer) = ScanEncoder::start_file(format, reader.get_schema())?;
    let (encoder, (sender, mut receiver), progress) =
        (Arc::new(encoder), tokio::sync::mpsc::channel(1), progress.clone());
    progress.set_position(0);
    let read_parts = spawn_blocking(move || {
        while reader.get_coverage().is_none() {
            let (mut batches, mut byte_count) = (Vec::new(), 0);
            while byte_count < format.get_part_bytes()
                && let Some(batch) = reader.read_batch().map_err(convert_error)?
            {
                progress.inc(batch.num_rows() as u64);
                byte_count += estimate_batch_bytes(&batch);
                batches.push(batch);
            }
            if !batches.is_empty() && sender.blocking_send(anyhow::Ok(batches)).is_err() {
                break;
            }
        }
        anyhow::Ok(reader.get_coverage().unwrap_or_default().to_owned())
    });
    let encode_part = |batches: Vec<_>| {
        let encoder = encoder.clone();
        spawn_blocking(move || encoder.encode_part(&batches)).map(|result| Ok(result??))
    };
    let mut parts =
        stream::poll_fn(|context| receiver.poll_recv(context)).map_ok(encode_part).try_buffered(MAX_CONCURRENT_PARTS);
    let mut staged_csv = (format == ScanFormat::Csv).then(|| StagedCsv::create(destination)).transpose()?;
    let mut write_bytes = |bytes: &[u8], has_long_row: bool| match &mut staged_csv {
        Some(staged_csv) => staged_csv.write_rows(bytes, has_long_row),
        None => destination.write_bytes(bytes),
    };
    while let Some(part) = parts.try_next().await? {
        let has_long_row = part.has_long_row;
        write_bytes(&writer.append_part(part)?, has_long_row)?;
    }
    let coverage = read_parts.await??;
    write_bytes(&writer.finish_file(Some(&coverage))?, false)?;
    staged_csv.map_or(Ok(()), |staged_csv| staged_csv.copy_rows(destination)).map(|()| coverage)
}

/// The rows of a CSV file, in a temporary file until the longest value, which decides the header, is known.
struct StagedCsv {
    file: File,
    directory: PathBuf,
    has_long_row: bool,
}

impl StagedCsv {
    fn create(destination: &Destination) -> anyhow::Result<Self> {
        let output_directory = destination.get_regular_path().and_then(Path::parent);
        let directory = output_directory.map_or_else(std::env::temp_dir, |directory| Path::new(".").join(directory));
        let file = tempfile::tempfile_in(&directory)
            .with_context(|| format!("cannot create a temporary file in {}", directory.display()))?;
        Ok(Self { file, directory, has_long_row: false })
    }

    fn write_rows(&mut self, bytes: &[u8], has_long_row: bool) -> anyhow::Result<()> {
        self.has_long_row |= has_long_row;
        self.file
            .write_all(bytes)
            .with_context(|| format!("cannot write a temporary file in {}", self.directory.display()))
    }

    fn copy_rows(self, destination: &mut Destination) -> anyhow::Result<()> {
        let mut file = &self.file;
        file.rewind()?;
        let mut splitter = self.has_long_row.then(|| CellSplitter::new(file)).transpose()?;
        loop {
            let mut chunk = Vec::new();
            match &mut splitter {
                Some(splitter) => chunk = splitter.read_chunk()?,
                None => _ = file.take(COPY_CHUNK_BYTES).read_to_end(&mut chunk)?,
            }
            if chunk.is_empty() {
                return Ok(());
            }
            destination.write_bytes(&chunk)?;
        }
    }
}
