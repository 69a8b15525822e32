//! Notes, beside the identity file, which entries this node has accepted with one copy.
//!
//! The file outlives the data directory, so it shows their loss without any observation by a peer.

mod machine_mark;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{AuditHead, ControlState};
use cbb_format::{FleetId, Hash};
use cbb_platform::{Platform, WorkClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use machine_mark::MachineMark;

pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The entries of one chain from the time `from` up to `head`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SingleCopySpan {
    pub(super) from: i64,
    pub(super) head: AuditHead,
}

type Spans = BTreeMap<Hash, SingleCopySpan>;

/// The spans that are not known to be committed, and their file.
pub(crate) struct SingleCopyFile {
    platform: Platform,
    path: PathBuf,
    fleet: FleetId,
    spans: Mutex<Spans>,
    /// Held during a write, also after its timeout.
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Shows whether the file has been rolled back.
    pub(super) machine_mark: MachineMark,
}

impl SingleCopyFile {
    /// Reads the file at `path`, unless another fleet's node has left it.
    pub(crate) async fn open(platform: Platform, path: PathBuf, fleet: FleetId) -> Self {
        let (file_system, job_path) = (platform.file_system.clone(), path.clone());
        let read = move || -> std::io::Result<(FleetId, Vec<SingleCopySpan>)> {
            Ok(serde_json::from_slice(&file_system.read_file(&job_path)?)?)
        };
        let spans = match platform.run_blocking(WorkClass::Disk, read).await {
            Ok((owner, spans)) if owner == fleet => spans,
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                tracing::warn!(%error, path = %path.display(), "cannot read which audit entries had one copy");
                Vec::new()
            }
            _ => Vec::new(),
        };
        let spans = Mutex::new(spans.into_iter().map(|span| (span.head.chain, span)).collect());
        let machine_mark = MachineMark::open(platform.clone(), path.with_extension("attested"), fleet).await;
        Self { platform, path, fleet, spans, write_lock: Arc::default(), machine_mark }
    }

    pub(super) fn list_spans(&self) -> Vec<SingleCopySpan> {
        self.spans.lock().values().cloned().collect()
    }

    pub(super) async fn add_span(&self, SingleCopySpan { from, head }: SingleCopySpan) {
        {
            let mut spans = self.spans.lock();
            let from = spans.get(&head.chain).map_or(from, |span| span.from.min(from));
            spans.insert(head.chain, SingleCopySpan { from, head });
        }
        self.write_file().await;
    }

    pub(super) async fn remove_committed_spans(&self, state: &ControlState) {
        self.remove_spans(|head| is_head_committed(state, head)).await;
    }

    pub(super) async fn remove_spans(&self, is_match: impl Fn(&AuditHead) -> bool) {
        if self.spans.lock().extract_if(.., |_, span| is_match(&span.head)).count() > 0 {
            self.write_file().await;
        }
    }

    /// A failure is only logged, because a faulty disk must stop no investigation.
    async fn write_file(&self) {
        let write = async {
            let guard = self.write_lock.clone().lock_owned().await;
            let bytes = serde_json::to_vec(&(self.fleet, self.list_spans()))?;
            let (file_system, path) = (self.platform.file_system.clone(), self.path.clone());
            let job = move || {
                let _guard = guard;
                file_system.replace_file(&path, &bytes)
            };
            self.platform.run_blocking(WorkClass::Disk, job).await
        };
        if let Err(error) = tokio::time::timeout(CALL_TIMEOUT, write).await.unwrap_or_else(|error| Err(error.into())) {
            tracing::warn!(%error, path = %self.path.display(), "cannot note which audit entries have one copy");
        }
    }
}

pub(super) fn is_head_committed(state: &ControlState, head: &AuditHead) -> bool {
    state.access.audit_heads.get(&head.chain).is_some_and(|committed| committed.entry_count >= head.entry_count)
}
