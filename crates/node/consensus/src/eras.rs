//! Starts each leader's era, and checks it if the archive need not be asked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cbb_control_state::{Command, ControlState, LineageCommand};
use cbb_format::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::member::Member;
use crate::messages::ReadContinuity;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long after a start or an election a caller waits for the check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// What this process knows about the checks of eras.
pub(crate) struct EraCheck {
    /// Whether this node is configured with a shared archive.
    has_archive: bool,
    /// Whether this process has been a voter since it confirmed a checked era. Only a stopped node is rolled back.
    has_run_since_check: AtomicBool,
    /// When this process started, or last saw an era end or become checked.
    changed_at: Mutex<Instant>,
}

impl EraCheck {
    pub fn new(has_archive: bool) -> Self {
        Self { has_archive, has_run_since_check: false.into(), changed_at: Instant::now().into() }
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
}

impl Member {
    /// Returns whether the era is checked, after a short wait if it has just started.
    pub async fn wait_for_checked_era(&self) -> bool {
        let mut states = self.store.published.subscribe();
        let mut checked = std::pin::pin!(async { states.wait_for(|state| state.lineage.is_checked()).await.is_ok() });
        // The end of an era can be published before `run_eras` has seen it.
        let mut deadline = Instant::now() + POLL_INTERVAL / 10;
        while deadline > Instant::now() {
            if let Ok(is_checked) = timeout_at(deadline, &mut checked).await {
                return is_checked;
            }
            deadline = *self.era_check.changed_at.lock() + CHECK_TIMEOUT;
        }
        false
    }

    /// While this node is the leader, starts its era, and checks it unless that needs the archive.
    pub async fn run_eras(self: Arc<Self>) {
        let mut states = self.store.published.subscribe();
        loop {
            let state = states.borrow_and_update().clone();
            if state.lineage.is_checked() {
                *self.era_check.changed_at.lock() = Instant::now();
                let _ = states.wait_for(|state| !state.lineage.is_checked()).await.map(drop);
                *self.era_check.changed_at.lock() = Instant::now();
                continue;
            }
            let command = match (self.get_leader() == Some(self.id), state.lineage.get_current_era()) {
                (false, _) => None,
                (true, None) => Some(LineageCommand::StartEra { nonce: self.platform.generate_random() }),
                (true, Some(era)) => {
                    let is_inherited = self.has_continuous_majority().await;
                    let needs_archive = !is_inherited && self.era_check.needs_archive(&state);
                    (!needs_archive).then_some(LineageCommand::CheckEra { era, is_inherited })
                }
            };
            match command.filter(|_| self.is_leader()) {
                Some(command) => drop(self.proposals.submit(&Command::Lineage(command)).await),
                None => drop(timeout(POLL_INTERVAL, states.changed()).await),
            }
        }
    }

    /// Whether a majority of the voters has run since a checked era. One of them has each entry that was committed since.
    async fn has_continuous_majority(&self) -> bool {
        let membership = self.get_membership();
        let ask_voter = |voter| async move { (voter, self.call(voter, ReadContinuity, CALL_TIMEOUT).await) };
        let mut replies: FuturesUnordered<_> = membership.voter_ids().map(ask_voter).collect();
        let (mut continuous_voters, mut other_voters) = (BTreeSet::new(), BTreeSet::new());
        while let Some((voter, reply)) = replies.next().await {
            match reply.ok().flatten().is_some_and(|position| !self.contradicts_position(&position, true)) {
                true => continuous_voters.insert(voter),
                false => other_voters.insert(voter),
            };
            let has_majority = |voters: &BTreeSet<NodeId>| 2 * (voters & &continuous_voters).len() > voters.len();
            let lacks_majority = |voters: &BTreeSet<NodeId>| 2 * (voters & &other_voters).len() >= voters.len();
            if membership.get_joint_config().iter().all(has_majority) {
                return !continuous_voters.is_empty();
            } else if membership.get_joint_config().iter().any(lacks_majority) {
                break;
            }
        }
        false
    }

    /// Confirms each checked era while this node is a voter. That also compares its history with the leader's.
    pub async fn track_continuity(self: Arc<Self>) {
        let (mut states, mut confirmed_era) = (self.store.published.subscribe(), None);
        loop {
            let state = states.borrow_and_update().clone();
            let era = state.lineage.get_current_era().filter(|_| state.lineage.is_checked());
            if !self.get_membership().voter_ids().any(|voter| voter == self.id) {
                self.era_check.has_run_since_check.store(false, Ordering::Relaxed);
                confirmed_era = None;
            } else if era.is_some() && era != confirmed_era {
                // The state of an old disk has a checked era too, until the next leader ends it.
                if self.confirm_version().await.is_ok() && self.get_state().lineage.get_current_era() == era {
                    self.era_check.has_run_since_check.store(true, Ordering::Relaxed);
                    confirmed_era = era;
                } else {
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
            }
            if states.changed().await.is_err() {
                return;
            }
        }
    }
}
