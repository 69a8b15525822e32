//! `cbb robot salvage`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::Client;
use cbb_api::salvage::{MAX_SALVAGED_SEGMENTS, SALVAGE_PATH, SalvageRequest, SalvageResponse, SpoolEnd, UnanchoredEnd};
use cbb_client::{RobotDirectory, SalvagedPayloads, SalvagedSegment, SalvagedSpool, UnanchoredBoots};
use cbb_format::{ChainId, KeyId, Segment, SequenceRange};
use cbb_platform::Platform;
use indicatif::DecimalBytes;

use crate::commands::agent::classify_client_error;
use crate::context::CommandContext;
use crate::destination::{set_progress_template, start_spinner};
use crate::exit::{CommandResult, ExitStatus};
use crate::output::escape_control_characters;

const MAX_BATCH_BYTES: usize = 2 << 20;

/// Upload the spool of a wrecked robot, without its private key and without changing DIR
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  cbb robot salvage /mnt/wreck/var/lib/cbb-robot")]
pub struct Arguments {
    /// The robot's directory, or a copy of it
    #[arg(value_name = "DIR")]
    robot_directory: PathBuf,
    /// The robot's name, if robot.toml is lost
    #[arg(long, value_name = "NAME")]
    robot: Option<String>,
    /// Also upload what appears to be a copy of entries that retention has deleted
    #[arg(long)]
    include_expired: bool,
}

/// Sends segments in batches. A batch has one chain and key, so that a node has registered those
/// before it verifies the batch in parallel.
struct Uploader {
    client: Client,
    request: SalvageRequest,
    batch_ranges: Vec<SequenceRange>,
    batch_signer: Option<(ChainId, Option<KeyId>)>,
    batch_bytes: usize,
    saved_count: u64,
    /// The part of `saved_count` whose seals the node has removed.
    unlinked_count: u64,
    lost_count: u64,
    /// The last sequence of each chain of the spool.
    last_sequences: BTreeMap<ChainId, u64>,
}

impl Uploader {
    async fn add_segment(&mut self, segment: SalvagedSegment) -> anyhow::Result<()> {
        let Some(Ok(parsed)) = segment.bytes.map(Segment::parse) else {
            self.report_loss(segment.sequences, "the stored segment is damaged");
            return Ok(());
        };
        let last_sequence = self.last_sequences.entry(parsed.chain).or_default();
        *last_sequence = segment.sequences.last.max(*last_sequence);
        let signer = Some((parsed.chain, parsed.get_final_seal().map(|seal| seal.key_id)));
        let is_full = self.batch_bytes >= MAX_BATCH_BYTES || self.batch_ranges.len() >= MAX_SALVAGED_SEGMENTS;
        if std::mem::replace(&mut self.batch_signer, signer) != signer || is_full {
            self.send_batch().await?;
        }
        self.batch_bytes += parsed.get_bytes().len();
        self.batch_ranges.push(segment.sequences);
        self.request.segments_base64.push(BASE64_STANDARD.encode(parsed.get_bytes()));
        Ok(())
    }

    async fn send_batch(&mut self) -> anyhow::Result<()> {
        if self.batch_ranges.is_empty() {
            return Ok(());
        }
        let response: SalvageResponse = self.client.post_json(SALVAGE_PATH, &self.request).await?;
        for (index, range) in std::mem::take(&mut self.batch_ranges).into_iter().enumerate() {
            match response.refused.iter().find(|refused| refused.index == index) {
                Some(refused) => self.report_loss(range, &refused.cause),
                None => {
                    self.saved_count += range.get_count();
                    self.unlinked_count += if response.unlinked.contains(&index) { range.get_count() } else { 0 };
                }
            }
        }
        self.request.segments_base64.clear();
        self.batch_bytes = 0;
        Ok(())
    }

    /// Tells the cluster that the whole spool is saved.
    async fn report_completion(&mut self) -> anyhow::Result<()> {
        let ends = self.last_sequences.iter().map(|(&chain, &last_sequence)| SpoolEnd { chain, last_sequence });
        self.request.spool_ends = ends.collect();
        let _: SalvageResponse = self.client.post_json(SALVAGE_PATH, &self.request).await?;
        Ok(())
    }

    fn report_loss(&mut self, range: SequenceRange, cause: &str) {
        eprintln!("error: cannot salvage sequences={range}: {}", escape_control_characters(cause));
        self.lost_count += range.get_count();
    }
}

/// Uploads the deferred payloads of `spool`, and returns whether any are damaged or were refused.
async fn salvage_payloads(spool: &SalvagedSpool, uploader: &mut Uploader) -> anyhow::Result<bool> {
    let (lost_entry_count, mut has_damage, mut byte_count) = (uploader.lost_count, false, 0);
    let progress = start_spinner("uploading deferred payloads");
    for file in spool.iter_payloads()? {
        let SalvagedPayloads { first_sequence, bytes } = file?;
        let Some(Ok(segment)) = bytes.map(Segment::parse) else {
            eprintln!(
                "error: cannot salvage the deferred payloads from sequence={first_sequence}: their file is damaged"
            );
            has_damage = true;
            continue;
        };
        byte_count += segment.get_bytes().len() as u64;
        let (chain, sequences, bytes) = (segment.chain, segment.sequences, Some(segment.get_bytes().clone()));
        uploader.add_segment(SalvagedSegment { chain, sequences, bytes }).await?;
    }
    uploader.send_batch().await?;
    progress.finish_and_clear();
    if byte_count > 0 {
        println!("sent {} of deferred payloads", DecimalBytes(byte_count));
    }
    Ok(has_damage || uploader.lost_count > lost_entry_count)
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let (platform, path) = (Platform::system(), &arguments.robot_directory);
    let spool = SalvagedSpool::open(&platform, path).map_err(classify_client_error)?;
    let robot = match arguments.robot {
        Some(name) => name,
        None => RobotDirectory::new(&platform, path).read_config().map_err(classify_client_error)?.name.into(),
    };
    let describe_end = |(chain, UnanchoredBoots { first_sequences, last_sequence, last_hash })| UnanchoredEnd {
        chain,
        first_sequences,
        last_sequence,
        last_hash,
    };
    let unanchored_ends = spool.list_unanchored_boots()?.into_iter().map(describe_end).collect();
    let mut uploader = Uploader {
        client: context.create_client()?,
        request: SalvageRequest {
            robot,
            segments_base64: Vec::new(),
            include_expired: arguments.include_expired,
            unanchored_ends,
            spool_ends: Vec::new(),
        },
        batch_ranges: Vec::new(),
        batch_signer: None,
        batch_bytes: 0,
        saved_count: 0,
        unlinked_count: 0,
        lost_count: 0,
        last_sequences: BTreeMap::new(),
    };
    let progress = start_spinner("uploading");
    set_progress_template(&progress, "{spinner} saved {human_pos} entries");
    for segment in spool.iter_sealed_segments() {
        uploader.add_segment(segment?).await?;
        progress.set_position(uploader.saved_count);
    }
    progress.finish_and_clear();
    uploader.send_batch().await?;
    let sealed_count = uploader.saved_count - uploader.unlinked_count;
    if let Some(tail) = spool.get_unsealed_tail() {
        uploader.add_segment(tail).await?;
        uploader.send_batch().await?;
    }
    println!(
        "saved {sealed_count} sealed and {} unsealed entries; {} are damaged or were refused",
        uploader.saved_count - sealed_count,
        uploader.lost_count
    );
    let has_lost_payloads = salvage_payloads(&spool, &mut uploader).await?;
    if uploader.unlinked_count > 0 {
        eprintln!(
            "note: the cluster has later entries to which this spool does not link, so {} entries are saved without their \
             seals; keep the spool, which still has them",
            uploader.unlinked_count
        );
    }
    eprintln!(
        "note: only the robot can sign for the time after its last entry, so that time stays not_sealed unless its agent \
         runs again"
    );
    if spool.is_end_lost() {
        eprintln!("error: the newest journal is missing or unreadable, so an unknown number of later entries is lost");
    }
    let is_complete = uploader.lost_count == 0 && !spool.is_end_lost() && !has_lost_payloads;
    if is_complete && let Err(error) = uploader.report_completion().await {
        eprintln!("warning: holds keep waiting for this robot until you repeat the command: {error}");
    }
    Ok(if is_complete { ExitStatus::Success } else { ExitStatus::Incomplete })
}
