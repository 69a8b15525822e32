//! Attests the periods in which this process ran and wrote only entries that are now committed.
//!
//! A node that reaches no peer still serves requests, and its peers cannot observe that. Only the process that ran
//! throughout a period knows all entries of that period, so nothing else makes a period verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{AccessCommand, AttestedPeriod, AuditHead, Command, NodeStatus};
use cbb_format::{Hash, NodeId};
use cbb_protocol::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::copies::Copies;
use super::repair::replicate_head;
use crate::audit::single_copies::{CALL_TIMEOUT, is_head_committed};

const ATTESTATION_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the delay of a shutdown, for example when all nodes stop at once.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);
/// How far the wall clock may run ahead of the monotonic clock, beside their drift, without a break in the run.
const CLOCK_STEP_TOLERANCE: Duration = Duration::from_secs(1);
/// The reciprocal of the greatest drift between the two clocks.
const DRIFT_DIVISOR: u32 = 1000;

/// The time since this process last attested, or since its start.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OpenPeriod {
    /// The end of the attested period that this one continues.
    previous_end: Option<i64>,
    duration: Duration,
}

impl OpenPeriod {
    /// Returns the period as one that ends at `to`.
    pub(super) fn close(self, to: i64) -> AttestedPeriod {
        let from = self.previous_end.unwrap_or(to.saturating_sub(self.duration.as_nanos() as i64));
        AttestedPeriod { from, to, is_last: false }
    }
}

/// What a running process states to a listing.
#[derive(Serialize, Deserialize)]
pub(super) struct Statement {
    /// The heads of the node's copies and of the process's own chains that the control state does not have yet.
    pub(super) uncommitted_heads: Vec<AuditHead>,
    pub(super) open_period: OpenPeriod,
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetStatement;

impl Rpc for GetStatement {
    const METHOD: &'static str = "audit.get_statement";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// `None` if the node has not read its files yet.
    type Response = Option<Statement>;
}

/// Asks a node that is about to be removed for its last attestation.
#[derive(Serialize, Deserialize)]
struct AttestLastPeriod;

impl Rpc for AttestLastPeriod {
    const METHOD: &'static str = "audit.attest_last_period";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = bool;
}

struct Progress {
    /// The start of the process, or the end of its last attested period.
    start: Instant,
    /// The time of `start`, once it ends an attested period.
    start_time: Option<i64>,
    /// Whether the node was draining at its last attestation.
    was_draining: bool,
    /// When the batch that is being stored got its time. Its acts can still be performed.
    batch_start: Option<Instant>,
    /// The last stored head of each chain of this process, until the head is committed.
    heads: BTreeMap<Hash, AuditHead>,
}

/// This process's knowledge of its own entries.
pub(super) struct Attester {
    copies: Arc<Copies>,
    requires_two_copies: bool,
    is_clock_confirmed: Box<dyn Fn() -> bool + Send + Sync>,
    progress: Mutex<Progress>,
}

impl Attester {
    pub(super) fn start(
        copies: Arc<Copies>,
        started_at: Instant,
        requires_two_copies: bool,
        is_clock_confirmed: Box<dyn Fn() -> bool + Send + Sync>,
    ) -> Arc<Self> {
        let progress = Progress {
            start: started_at,
            start_time: None,
            was_draining: false,
            batch_start: None,
            heads: BTreeMap::new(),
        };
        let attester = Arc::new(Self { copies, requires_two_copies, is_clock_confirmed, progress: progress.into() });
        let (statement_attester, last_attester) = (attester.clone(), attester.clone());
        attester.copies.mesh.register(move |_, GetStatement| {
            let attester = statement_attester.clone();
            async move { attester.get_statement().await }
        });
        attester.copies.mesh.register(move |_, AttestLastPeriod| {
            let attester = last_attester.clone();
            async move { attester.commit_period(true).await }
        });
        attester
    }

    fn is_draining(&self) -> bool {
        let control = &self.copies.control;
        control.get_state().nodes.get(control.get_node_id()).is_some_and(|node| node.status == NodeStatus::Draining)
    }

    /// Whether an act may be performed when its entry has one copy. A draining node's disk is about to leave.
    pub(super) fn allows_single_copy(&self) -> bool {
        !self.requires_two_copies && !self.is_draining()
    }

    /// Whether the node is draining, and has not attested that yet.
    pub(super) fn is_drain_unattested(&self) -> bool {
        self.is_draining() && !self.progress.lock().was_draining
    }

    /// Returns the time of the next batch's entries. No attestation passes that time before [`Self::finish_batch`].
    pub(super) fn start_batch(&self) -> i64 {
        self.progress.lock().batch_start = Some(Instant::now());
        self.copies.platform.clock.get_wall_time()
    }

    /// Ends the batch. `stored_head` is `None` if its acts are refused.
    pub(super) fn finish_batch(&self, stored_head: Option<AuditHead>) {
        let mut progress = self.progress.lock();
        progress.batch_start = None;
        progress.heads.extend(stored_head.map(|head| (head.chain, head)));
    }

    /// Returns the period since the last attestation, its end on both clocks, and its uncommitted heads.
    fn read_progress(&self) -> (OpenPeriod, (Instant, i64), Vec<AuditHead>) {
        let (state, mut progress) = (self.copies.control.get_state(), self.progress.lock());
        progress.heads.retain(|_, head| !is_head_committed(&state, head));
        let end = progress.batch_start.unwrap_or_else(Instant::now);
        let end_time = self.copies.platform.clock.get_wall_time() - end.elapsed().as_nanos() as i64;
        let duration = end.saturating_duration_since(progress.start);
        // A machine that resumes from a snapshot of its memory did not run in the time that its monotonic clock lacks.
        let max_duration_ns = (duration + duration / DRIFT_DIVISOR + CLOCK_STEP_TOLERANCE).as_nanos() as i64;
        let previous_end = progress.start_time.filter(|time| end_time.saturating_sub(*time) <= max_duration_ns);
        let period = OpenPeriod { previous_end, duration };
        (period, (end, end_time), progress.heads.values().cloned().collect())
    }

    pub(super) async fn get_statement(&self) -> Option<Statement> {
        let mut uncommitted_heads = self.copies.list_loaded_heads().await?;
        let (open_period, _, own_heads) = self.read_progress();
        uncommitted_heads.extend(own_heads);
        Some(Statement { uncommitted_heads, open_period })
    }

    /// Commits the period up to now together with its heads, and returns whether that succeeded.
    async fn commit_period(&self, is_last: bool) -> bool {
        let machine_mark = &self.copies.single_copy_file.machine_mark;
        if !(self.is_clock_confirmed)() || !machine_mark.is_checked() {
            return false;
        }
        let is_draining = self.is_draining();
        let (open_period, (end, end_time), heads) = self.read_progress();
        let mut commands = Vec::new();
        for head in heads {
            if !replicate_head(&self.copies, &head).await {
                return false;
            }
            commands.push(Command::Access(AccessCommand::AdvanceAuditHead(head)));
        }
        if !is_last || open_period.previous_end.is_none() {
            machine_mark.advance(end_time).await;
        }
        let (node, period) = (self.copies.control.get_node_id(), open_period.close(end_time));
        commands
            .push(Command::AttestAudit { node, period: AttestedPeriod { is_last: is_last || is_draining, ..period } });
        let is_committed = self.copies.control.propose(Command::Atomic(commands)).await.is_ok();
        let mut progress = self.progress.lock();
        if is_committed && end >= progress.start {
            (progress.start, progress.start_time, progress.was_draining) = (end, Some(end_time), is_draining);
        }
        is_committed
    }

    pub(super) async fn attest_periodically(self: Arc<Self>) {
        loop {
            if self.is_attestation_due() && self.copies.control.has_caught_up() {
                self.commit_period(false).await;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn is_attestation_due(&self) -> bool {
        let progress = self.progress.lock();
        progress.start_time.is_none()
            || progress.start.elapsed() >= ATTESTATION_INTERVAL
            || progress.was_draining != self.is_draining()
    }

    /// Attests the end of the process, whose writer has stopped. Without a leader the end stays unverified.
    pub(super) async fn attest_shutdown(&self) {
        if self.copies.control.get_status().leader.is_some() {
            let _ = timeout(SHUTDOWN_TIMEOUT, self.commit_period(true)).await;
        }
    }

    /// Asks `node` for its last attestation. If the node does not answer, its end stays unverified.
    pub(super) async fn request_last_period(&self, node: NodeId) {
        if self.copies.control.is_node_live(node) {
            let _ = self.copies.mesh.call(node, &AttestLastPeriod, 3 * CALL_TIMEOUT).await;
        }
    }
}
