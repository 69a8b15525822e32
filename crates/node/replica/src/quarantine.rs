//! Keeps refused segments as evidence. Retention does not reach these files, so they hold no payloads.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::system::is_redactable_type;
use cbb_format::{Compression, DecodedSegment, Entry, FormatError, Payload, RobotId, Segment, SegmentBuilder};
use cbb_platform::{OpenMode, WorkClass};

use crate::local_node::LocalNode;

const MAX_QUARANTINE_BYTES: u64 = 1 << 30;
const MAX_QUARANTINE_FILES_PER_ROBOT: usize = 16;
const FILE_SUFFIX: &str = ".redacted";
/// The suffix of version 1 files, which hold a segment as it arrived.
const UNREDACTED_FILE_SUFFIX: &str = ".segment";

/// Returns the segment with digests in place of its events' payloads, and without salt seeds. Its hashes
/// are unchanged, so it still shows the defect. Of a segment that cannot be decoded, only the envelope remains.
fn redact_segment(bytes: &Bytes) -> Bytes {
    let redact = || -> Result<Bytes, FormatError> {
        let (segment, mut decoded) = (Segment::parse(bytes.clone())?, DecodedSegment::default());
        decoded.decode_unverified(&segment)?;
        let mut builder = SegmentBuilder::new(segment.chain, segment.sequences.first, segment.previous_hash);
        for entry in decoded.iter_entries() {
            let payload = match is_redactable_type(entry.event_type) {
                true => Payload::Redacted { digest: entry.payload.compute_digest(entry.header.sequence) },
                false => entry.payload.conceal_seed(entry.header.sequence),
            };
            builder.push_entry(&Entry { payload, ..entry });
        }
        segment.seals.iter().for_each(|seal| builder.push_seal(seal));
        Ok(builder.finish(Compression::Fast))
    };
    redact().unwrap_or_else(|_| bytes.slice_ref(Segment::get_envelope_bytes(bytes)))
}

/// The directory of refused segments.
pub(crate) struct Quarantine {
    node: Arc<LocalNode>,
    /// Serializes the changes of the directory, so that its quotas hold.
    directory_lock: tokio::sync::Mutex<()>,
}

/// Redacts the version 1 files in the background.
pub(crate) fn start(quarantine: &Arc<Quarantine>) {
    let (file_system, directory) =
        (quarantine.node.platform.file_system.clone(), quarantine.node.options.quarantine_directory.clone());
    let redact_files = move || -> io::Result<()> {
        for name in file_system.list_directory(&directory)? {
            if let Some(stem) = name.strip_suffix(UNREDACTED_FILE_SUFFIX) {
                let (bytes, _) = file_system.salvage_file(&directory.join(&name))?;
                let path = directory.join(format!("{stem}{FILE_SUFFIX}"));
                file_system.replace_file(&path, &redact_segment(&bytes.into()))?;
                file_system.remove_file(&directory.join(name))?;
            }
        }
        Ok(())
    };
    let task_quarantine = quarantine.clone();
    quarantine.node.tasks.spawn(async move {
        let _exclusive = task_quarantine.directory_lock.lock().await;
        if let Err(error) = task_quarantine.node.platform.run_blocking(WorkClass::Repair, redact_files).await
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot redact the quarantined segments");
        }
    });
}

impl Quarantine {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), directory_lock: Default::default() })
    }

    /// Keeps a refused segment without its payloads, within the quotas. Returns the file's name if it was kept.
    pub async fn quarantine_segment(self: &Arc<Self>, robot: RobotId, bytes: Bytes) -> Option<String> {
        let _exclusive = self.directory_lock.lock().await;
        let (file_system, directory) =
            (self.node.platform.file_system.clone(), self.node.options.quarantine_directory.clone());
        let write_file = move || -> io::Result<Option<String>> {
            let prefix = format!("robot-{robot}-");
            let name = format!("{prefix}{}{FILE_SUFFIX}", cbb_crypto::sha256(&[&bytes]));
            file_system.create_directories(&directory)?;
            let names = file_system.list_directory(&directory)?;
            if names.contains(&name) {
                return Ok(Some(name));
            }
            if names.iter().filter(|name| name.starts_with(&prefix)).count() >= MAX_QUARANTINE_FILES_PER_ROBOT {
                return Ok(None);
            }
            let bytes = redact_segment(&bytes);
            let get_length = |name: &String| file_system.open(&directory.join(name), OpenMode::Read)?.get_length();
            if names.iter().map(get_length).sum::<io::Result<u64>>()? + bytes.len() as u64 > MAX_QUARANTINE_BYTES {
                return Ok(None);
            }
            file_system.replace_file(&directory.join(&name), &bytes)?;
            Ok(Some(name))
        };
        let result = self.node.platform.run_blocking(WorkClass::Disk, write_file).await;
        result.inspect_err(|error| tracing::warn!(%error, %robot, "cannot quarantine a segment")).ok().flatten()
    }
}
