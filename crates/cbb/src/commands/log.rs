//! `cbb log`.

use std::path::PathBuf;

use cbb_api::log::{LOG_ENTRIES_PATH, LOG_PATH, LogChange, LogEntryList, LogStatus, MAX_LOG_ENTRY_COUNT, WitnessInfo};
use cbb_api::{Client, Request};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::input::{parse_duration_seconds, read_text_file};
use crate::output::{ListFormat, escape_control_characters, print_json, print_line};

/// Show and configure the transparency log
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb log status
  cbb log add-witness \"$(cat witness.key)\" --url https://witness.insurer.example
  cbb log set-threshold 1
  cbb log remove-witness insurer.example/witness
  cbb log enable-timestamps --url https://tsa.example --certificate tsa.pem
  cbb log disable-timestamps
  cbb log rotate-key
  cbb log retire-keys
  cbb log entries --start 0 > log.jsonl")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the latest checkpoint, the keys and the witnesses
    Status {
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
    /// Print the log's entries as JSON Lines
    Entries {
        /// The index of the first entry
        #[arg(long, default_value_t = 0)]
        start: u64,
        /// How many entries; by default, up to the present end
        #[arg(long)]
        count: Option<u64>,
    },
    /// Add a witness, or change its URL; the first one raises the threshold to 1
    AddWitness {
        /// The key that `cbb witness init` prints
        key: String,
        /// Where the witness listens
        #[arg(long)]
        url: String,
    },
    /// Remove a witness, and lower the threshold if too few remain
    RemoveWitness {
        /// The part of its key before the first +
        name: String,
    },
    /// Set how many witnesses must cosign a checkpoint
    SetThreshold {
        /// At most the number of witnesses
        threshold: usize,
    },
    /// Create new keys for checkpoints and bundles; the old ones keep signing until `retire-keys`
    RotateKey,
    /// Erase all keys for checkpoints and bundles but the newest, once witnesses and verifiers have the new trust root
    RetireKeys,
    /// Have checkpoints timestamped by an RFC 3161 authority
    EnableTimestamps {
        /// The authority's endpoint
        #[arg(long)]
        url: String,
        /// The PEM certificate with which the authority signs, not that of its issuer
        #[arg(long, value_name = "FILE")]
        certificate: PathBuf,
        /// The time between requests
        #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = parse_duration_seconds)]
        interval: u64,
    },
    /// Stop requesting timestamps
    DisableTimestamps,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let get_status = || client.get_json::<LogStatus>(LOG_PATH);
    let change = match arguments.command {
        Command::Status { format } => {
            match format {
                ListFormat::Json => print_json(&get_status().await?)?,
                ListFormat::Table => print_status(&get_status().await?)?,
            }
            return Ok(ExitStatus::Success);
        }
        Command::Entries { start, count } => {
            let end = get_status().await?.size.min(start.saturating_add(count.unwrap_or(u64::MAX)));
            return print_entries(&client, start, end).await;
        }
        Command::AddWitness { key, url } => LogChange::AddWitness(WitnessInfo { key, url }),
        Command::RemoveWitness { name } => LogChange::RemoveWitness { name },
        Command::SetThreshold { threshold } => LogChange::SetThreshold { threshold },
        Command::RotateKey => {
            LogChange::RotateKey { current_key: get_status().await?.active_keys.pop().unwrap_or_default() }
        }
        Command::RetireKeys => LogChange::RetireOldKeys,
        Command::EnableTimestamps { url, certificate, interval } => LogChange::EnableTimestamps {
            url,
            certificate: read_text_file(&certificate)?,
            interval_seconds: interval.try_into().unwrap_or(u32::MAX),
        },
        Command::DisableTimestamps => LogChange::DisableTimestamps,
    };
    print_status(&client.post_json(LOG_PATH, &change).await?)?;
    if !matches!(change, LogChange::RetireOldKeys | LogChange::DisableTimestamps) {
        print_line("\nGive verifiers and witnesses the new trust root: cbb trust-root > trust-root.json")?;
    }
    Ok(ExitStatus::Success)
}

fn print_status(status: &LogStatus) -> std::io::Result<()> {
    let mut rows = vec![("Origin", status.origin.clone()), ("Entries", status.size.to_string())];
    rows.extend(status.active_keys.iter().map(|key| ("Key", key.clone())));
    rows.extend(status.witnesses.iter().map(|witness| ("Witness", format!("{} at {}", witness.key, witness.url))));
    rows.push(match status.witnesses.len() {
        0 => ("Witnessed", "nothing: no witness is configured".to_owned()),
        count => (
            "Witnessed",
            format!("{} entries; {} of {count} witnesses required", status.witnessed_size, status.witness_threshold),
        ),
    });
    rows.extend(
        status
            .timestamp_authority
            .iter()
            .map(|subject| ("Timestamped", format!("{} entries, by {subject}", status.timestamped_size))),
    );
    rows.iter().try_for_each(|(label, value)| print_line(format!("{label:<12} {}", escape_control_characters(value))))
}

async fn print_entries(client: &Client, mut start: u64, end: u64) -> CommandResult {
    while start < end {
        let request = Request::get(LOG_ENTRIES_PATH)
            .with_parameter("start", Some(start))
            .with_parameter("count", Some(MAX_LOG_ENTRY_COUNT.min(end - start)));
        let list: LogEntryList = client.fetch_json(&request).await?;
        anyhow::ensure!(!list.entries.is_empty(), "the node that answered does not have entry {start} yet");
        for entry in &list.entries {
            print_line(serde_json::to_string(entry)?)?;
        }
        start += list.entries.len() as u64;
    }
    Ok(ExitStatus::Success)
}
