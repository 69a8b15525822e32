//! Notes, beside the identity file, up to when this machine has attested its audit entries.
//!
//! The control state has those attestations too. A machine whose note is older has been rolled back, together with the
//! file that names its entries with one copy. A machine without a note is new.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::AttestedPeriod;
use cbb_format::FleetId;
use cbb_platform::{Platform, WorkClass};
use parking_lot::Mutex;

const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// The last attestation of a process does not wait for a write. It ends at most this long after the note.
const MAX_LAST_PERIOD_NS: i64 = 120 * cbb_format::NANOSECONDS_PER_SECOND;

pub(crate) struct MachineMark {
    platform: Platform,
    path: PathBuf,
    fleet: FleetId,
    /// The noted time at the start of this process, until it has been compared with the control state.
    unchecked_time: Mutex<Option<i64>>,
    /// The latest noted time. It is held during a write.
    latest_time: Arc<tokio::sync::Mutex<i64>>,
}

impl MachineMark {
    /// Reads the file at `path`, unless another fleet's node has left it.
    pub(crate) async fn open(platform: Platform, path: PathBuf, fleet: FleetId) -> Self {
        let (file_system, job_path) = (platform.file_system.clone(), path.clone());
        let read = move || serde_json::from_slice::<(FleetId, i64)>(&file_system.read_file(&job_path).ok()?).ok();
        let note = platform.run_blocking(WorkClass::Disk, read).await;
        let time = note.filter(|(owner, _)| *owner == fleet).map(|(_, time)| time);
        let latest_time = Arc::new(time.unwrap_or(i64::MIN).into());
        Self { platform, path, fleet, unchecked_time: time.into(), latest_time }
    }

    /// Whether this process may attest, which would hide a rollback that has not been recorded yet.
    pub(crate) fn is_checked(&self) -> bool {
        self.unchecked_time.lock().is_none()
    }

    pub(crate) fn finish_check(&self) {
        *self.unchecked_time.lock() = None;
    }

    /// Whether this machine has no note of `period`, which is the latest that its node has attested.
    pub(crate) fn precedes(&self, period: &AttestedPeriod) -> bool {
        let allowance_ns = if period.is_last { MAX_LAST_PERIOD_NS } else { 0 };
        self.unchecked_time.lock().is_some_and(|time| time < period.from.max(period.to.saturating_sub(allowance_ns)))
    }

    /// Notes `time` before an attestation that ends then. If that fails, it deletes the note, which would pass for a rollback.
    pub(crate) async fn advance(&self, time: i64) {
        let write = async {
            let mut latest_time = self.latest_time.clone().lock_owned().await;
            *latest_time = time.max(*latest_time);
            let bytes = serde_json::to_vec(&(self.fleet, *latest_time))?;
            let (file_system, path) = (self.platform.file_system.clone(), self.path.clone());
            let job = move || -> io::Result<()> {
                let _guard = latest_time;
                file_system.replace_file(&path, &bytes).inspect_err(|_| _ = file_system.remove_file(&path))
            };
            self.platform.run_blocking(WorkClass::Disk, job).await
        };
        if let Err(error) = tokio::time::timeout(WRITE_TIMEOUT, write).await.unwrap_or_else(|error| Err(error.into())) {
            tracing::debug!(%error, path = %self.path.display(), "cannot note the time of an attestation");
        }
    }
}
