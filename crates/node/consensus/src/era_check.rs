//! What this process knows about the checks of eras.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cbb_control_state::ControlState;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::member::Member;
use crate::raft::LogId;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// For how long after a start or an election a caller waits for the check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// Tracks whether the current era is checked, and whether this process has run without a stop since such a check.
pub(crate) struct EraCheck {
    member: Arc<Member>,
    has_archive: bool,
    /// Whether this process has been a voter since it confirmed a checked era. Only a stopped node is rolled back.
    has_run_since_check: AtomicBool,
    /// The last applied entry at the latest confirmation of the version.
    confirmed_log_id: Mutex<Option<LogId>>,
    /// When this process started, or last saw an era end or become checked.
    changed_at: Mutex<Instant>,
}

impl EraCheck {
    pub fn new(member: &Arc<Member>, has_archive: bool) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            has_archive,
            has_run_since_check: false.into(),
            confirmed_log_id: None.into(),
            changed_at: Instant::now().into(),
        })
    }

    /// Returns for how long the era has been checked, if it is.
    pub fn get_duration(&self) -> Duration {
        self.changed_at.lock().elapsed()
    }

    pub fn has_run_since_check(&self) -> bool {
        self.has_run_since_check.load(Ordering::Relaxed)
    }

    /// Whether an archive can have a later position than `state`. An old state does not show the archive's adoption.
    pub fn needs_archive(&self, state: &ControlState) -> bool {
        self.has_archive || state.archive_id.is_some()
    }

    /// Whether this node is a voter that has not yet confirmed a checked era.
    pub fn lacks_continuity(&self) -> bool {
        !self.has_run_since_check() && self.member.is_voter()
    }

    /// Records that the version is confirmed. The continuity starts before the caller learns of the confirmation,
    /// because an operator who sees a confirmed registry may stop the next voter.
    pub fn record_confirmation(&self) {
        *self.confirmed_log_id.lock() = self.member.store.get_log_id();
        self.update_continuity();
    }

    /// Starts the continuity if the era is checked, and its leader is that of the latest confirmation.
    fn update_continuity(&self) {
        let is_checked = self.member.get_state().lineage.is_checked();
        let log_ids = (*self.confirmed_log_id.lock()).zip(self.member.store.get_log_id());
        let has_same_leader = log_ids.is_some_and(|(confirmed, applied)| confirmed.leader_id == applied.leader_id);
        if is_checked && has_same_leader && self.lacks_continuity() {
            self.has_run_since_check.store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether the era is checked, after a short wait if it has just started.
    pub async fn wait_for_checked_era(&self) -> bool {
        let mut states = self.member.store.published.subscribe();
        let mut checked = std::pin::pin!(async { states.wait_for(|state| state.lineage.is_checked()).await.is_ok() });
        // The end of an era can be published before `run_eras` has seen it.
        let mut deadline = Instant::now() + POLL_INTERVAL / 10;
        while deadline > Instant::now() {
            if let Ok(is_checked) = timeout_at(deadline, &mut checked).await {
                self.update_continuity();
                return is_checked;
            }
            deadline = *self.changed_at.lock() + CHECK_TIMEOUT;
        }
        false
    }

    /// Records that an era has ended or has become checked.
    pub fn record_era_change(&self) {
        *self.changed_at.lock() = Instant::now();
    }

    /// Ends the continuity, because this node is no longer a voter.
    pub fn end_continuity(&self) {
        *self.confirmed_log_id.lock() = None;
        self.has_run_since_check.store(false, Ordering::Relaxed);
    }
}
