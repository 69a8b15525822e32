//! Serves one connection of a robot.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use cbb_control_state::Robot;
use cbb_format::{Finding, FindingKind, PublicKey, SiteId};
use cbb_platform::{EventLoopKind, Permit, WorkClass, get_event_loop_index};
use cbb_protocol::robot::{self, IDLE_TIMEOUT, Lane, LiveCredit, NodeMessage, Reader, RobotMessage, Writer};
use cbb_protocol::{Frame, FrameReader, RobotConnection};
use futures::FutureExt;
use tokio::io::AsyncRead;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::captures::Captures;
use super::live_loops::spawn_live_connection;
use super::named_robots::select_named_robot;
use super::pipeline::{Upload, UploadClass, UploadProcessor};
use super::positions::{PresentedPosition, read_unknown_position};
use super::redirection::{is_removed_replica, redirect_robot};
use super::session_table::{RobotSession, SessionTable};
use super::socket_turns::SocketTurns;
use super::unserved_backlog::{BacklogMonitor, HoleChecker};
use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::scheduler::{AccountId, AdmissionListener, SiteBudgets, SiteQueue, get_cost, get_flow};
use crate::stats;
use crate::time::TimeSource;

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection waits for its key to reach this node's copy of the registry.
const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection is not read while this many of its bytes are unanswered.
const MAX_UNANSWERED_BYTES: usize = MAX_WINDOW_BYTES;
/// A frame up to this size is read without reserving memory first.
const MAX_UNRESERVED_FRAME_BYTES: usize = 16 << 10;
/// How long a backlog connection keeps its credit while others wait.
const TURN_DURATION: Duration = Duration::from_secs(5);
const CREDIT_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A connection loses its credit when its site is this far ahead of its backlog budget.
const MAX_SITE_DEBT: Duration = Duration::from_secs(1);
/// A silent connection is closed at most one such check after [`IDLE_TIMEOUT`].
const CHECKS_PER_IDLE_TIMEOUT: u32 = 6;
const MIN_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;

/// What the connections of all robots share.
pub(super) struct RobotServer {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    reporter: Arc<Reporter>,
    sessions: Arc<SessionTable>,
    captures: Arc<Captures>,
    uploads: Arc<UploadProcessor>,
    backlog_monitor: Arc<BacklogMonitor>,
    pub site_budgets: Arc<SiteBudgets>,
    socket_turns: SocketTurns,
    /// The live connections since the start.
    live_connection_count: AtomicUsize,
}

impl RobotServer {
    pub fn new(
        node: &Arc<LocalNode>,
        time: &Arc<TimeSource>,
        reporter: &Arc<Reporter>,
        sessions: &Arc<SessionTable>,
        captures: &Arc<Captures>,
        uploads: &Arc<UploadProcessor>,
        backlog_monitor: &Arc<BacklogMonitor>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            time: time.clone(),
            reporter: reporter.clone(),
            sessions: sessions.clone(),
            captures: captures.clone(),
            uploads: uploads.clone(),
            backlog_monitor: backlog_monitor.clone(),
            site_budgets: Default::default(),
            socket_turns: SocketTurns::new(node.platform.executor.count_event_loops()),
            live_connection_count: Default::default(),
        })
    }
}

impl AdmissionListener for RobotServer {
    fn submit_admitted_uploads(&self) {
        self.uploads.submit_admitted_uploads();
    }

    fn announce_credit(&self) {
        self.sessions.announce_credit();
    }
}

pub(super) async fn serve_robot(server: Arc<RobotServer>, connection: RobotConnection) {
    let RobotConnection { stream, public_key, remote_address } = connection;
    let (mut reader, mut writer) = robot::split_connection(stream);
    let Greeting { robot, lane, position, has_name } =
        match authenticate(&server, &mut reader, public_key, &remote_address).await {
            Ok(identity) => identity,
            Err(error) => return close_connection(writer, &error, &remote_address).await,
        };
    if is_removed_replica(&server.node, robot.id) {
        return redirect_robot(&server.node, public_key, reader, writer).await;
    }
    let description = format!("robot {} at {remote_address}", robot.name);
    let session = RobotSession::new(robot.id, lane, public_key.get_id(), has_name && lane == Lane::Live, description);
    let position = position.and_then(|bytes| PresentedPosition::new(&server.node.control, &public_key, bytes));
    let connection = Connection::new(server.clone(), session, robot.get_site());
    let task = async move {
        let Connection { server, session, .. } = &connection;
        server.sessions.insert(session.clone());
        // The epoch of the placement counts only once the robot knows which history this is.
        connection.offer_position(position.as_ref());
        session.update_placement(&server.node.control.get_state());
        server.captures.table.repeat_requests(session);
        let serving = async {
            tokio::select! {
                biased;
                result = connection.write_messages(&mut writer) => result,
                result = connection.read_messages(&mut reader, public_key, position) => result,
                result = connection.detect_silence() => result,
                result = connection.grant_backlog_credit(), if lane == Lane::Backlog => result,
            }
        };
        let Err(error) = {
            // A future that is passed by value would take its size twice in this task.
            let serving = std::pin::pin!(serving);
            match lane {
                Lane::Backlog => serving.await,
                Lane::Live => {
                    let (admission, turns) = (&server.uploads.live_admission, &server.socket_turns);
                    admission.add_connection();
                    // Answers need no turn, because the window bounds their number.
                    let needs_turn = || detect_overload(&server.node) && session.outbound.lock().is_empty();
                    let result = turns.run_connection(serving, needs_turn).await;
                    admission.remove_connection(|upload| Arc::ptr_eq(&upload.session, session));
                    result
                }
            }
        };
        server.sessions.remove(session);
        close_connection(writer, &error, &remote_address).await;
    };
    let LocalNode { platform, tasks, .. } = &*server.node;
    match lane {
        Lane::Backlog => tasks.spawn_on(&platform.executor.select_event_loop(EventLoopKind::BacklogUploads), task),
        Lane::Live => {
            let connection_index = server.live_connection_count.fetch_add(1, Ordering::Relaxed);
            spawn_live_connection(tasks.clone(), platform.executor.clone(), connection_index, Box::pin(task));
        }
    }
}

/// Returns whether `node` is overloaded. Call it before each poll of a live connection.
fn detect_overload(node: &LocalNode) -> bool {
    if get_event_loop_index() == Some(0) && node.overload.detect_starved_tick() {
        node.mesh.set_overloaded(true);
    }
    node.overload.is_overloaded()
}

async fn close_connection(mut writer: Writer, error: &io::Error, remote_address: &str) {
    tracing::debug!(%error, remote_address, "robot connection ended");
    if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied) {
        writer.queue_frame(&NodeMessage::Rejected { cause: error.to_string() }, None);
        let _ = tokio::time::timeout(HELLO_TIMEOUT, writer.flush()).await;
    }
}

fn create_error(kind: io::ErrorKind, message: String) -> io::Error {
    io::Error::new(kind, message)
}

/// The first messages of an authenticated connection.
struct Greeting {
    robot: Arc<Robot>,
    lane: Lane,
    position: Option<Vec<u8>>,
    /// Whether the robot has sent [`RobotMessage::Name`], as it does from version 3 of the protocol.
    has_name: bool,
}

async fn authenticate(
    server: &Arc<RobotServer>,
    reader: &mut Reader,
    public_key: PublicKey,
    remote_address: &str,
) -> io::Result<Greeting> {
    let mut states = server.node.control.subscribe();
    let _ = tokio::time::timeout(
        ENROLMENT_TIMEOUT,
        states.wait_for(|state| state.robots.get_by_public_key(&public_key).is_some()),
    )
    .await;
    let state = server.node.control.get_state();
    let Some(mut robot) = state.robots.get_by_public_key(&public_key).cloned() else {
        stats::add(&server.node.stats.unknown_key_connections, 1);
        let detail = format!("a connection used public_key={public_key}, which is not enrolled");
        let finding = Finding {
            discriminator: u64::from_le_bytes(public_key.get_id().0),
            submitted_by: remote_address.to_owned(),
            evidence: public_key.0.to_vec().into(),
            ..server.reporter.create_finding(FindingKind::UnknownKey, detail.clone())
        };
        server.reporter.report_unless_enrolled(public_key, finding);
        read_unknown_position(&server.node.control, reader, &public_key).await;
        return Err(create_error(io::ErrorKind::PermissionDenied, detail));
    };
    let mut read_message = async || tokio::time::timeout(HELLO_TIMEOUT, reader.read_frame()).await??.decode();
    let (position, mut hello) = match read_message().await? {
        RobotMessage::Position(bytes) => (Some(bytes), read_message().await?),
        message => (None, message),
    };
    let has_name = matches!(hello, RobotMessage::Name(_));
    if let RobotMessage::Name(name) = &hello {
        robot = select_named_robot(&server.node, robot, &public_key, name, position.as_deref()).await?;
        hello = read_message().await?;
    }
    match hello {
        RobotMessage::Hello { fleet, lane } if fleet == state.fleet.id => {
            Ok(Greeting { robot, lane, position, has_name })
        }
        RobotMessage::Hello { fleet, .. } => Err(create_error(
            io::ErrorKind::PermissionDenied,
            format!("the robot belongs to fleet {fleet}, not {}", state.fleet.id),
        )),
        _ => Err(create_error(io::ErrorKind::InvalidData, "the first message must be Hello".to_owned())),
    }
}

/// Reads a frame that can take longer than [`IDLE_TIMEOUT`], and sets `has_received` while its bytes arrive.
async fn read_large_frame(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    has_received: &AtomicBool,
) -> io::Result<Frame> {
    loop {
        let received_length = reader.get_received_length();
        if let Ok(result) = tokio::time::timeout(IDLE_TIMEOUT / 4, reader.read_frame()).await {
            return result;
        }
        has_received.fetch_or(reader.get_received_length() > received_length, Ordering::Relaxed);
    }
}

/// The state that a connection's reading and writing halves share. Both run in one task.
struct Connection {
    server: Arc<RobotServer>,
    session: Arc<RobotSession>,
    /// The robot's site when it connected.
    site: Option<SiteId>,
    /// `None` on the live lane.
    site_queue: Option<SiteQueue>,
    unanswered_bytes: AtomicUsize,
    has_answered: Notify,
    /// Whether bytes have arrived since `detect_silence` last looked.
    has_received: AtomicBool,
    /// Whether the node, and not the robot, is the reason that no frame is being read.
    is_blocked: AtomicBool,
    /// Whether a segment of the current turn has exceeded the site's budget.
    is_over_budget: AtomicBool,
    /// The backlog that has arrived since the last segment within that budget.
    excess_bytes: AtomicUsize,
    has_backlog_segment: Notify,
}

impl Connection {
    fn new(server: Arc<RobotServer>, session: Arc<RobotSession>, site: Option<SiteId>) -> Self {
        Self {
            site,
            site_queue: site
                .filter(|_| session.lane == Lane::Backlog)
                .map(|site| server.site_budgets.add_connection(site)),
            server,
            session,
            unanswered_bytes: 0.into(),
            has_answered: Notify::new(),
            has_received: false.into(),
            is_blocked: false.into(),
            is_over_budget: false.into(),
            excess_bytes: 0.into(),
            has_backlog_segment: Notify::new(),
        }
    }

    /// One periodic timer is cheaper than a timeout for each frame.
    async fn detect_silence(&self) -> io::Result<Infallible> {
        let mut silent_check_count = 0;
        while silent_check_count < CHECKS_PER_IDLE_TIMEOUT {
            tokio::time::sleep(IDLE_TIMEOUT / CHECKS_PER_IDLE_TIMEOUT).await;
            let is_active = self.has_received.swap(false, Ordering::Relaxed) || self.is_blocked.load(Ordering::Relaxed);
            silent_check_count = if is_active { 0 } else { silent_check_count + 1 };
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Gives the robot credit while the robot has an upload slot. A slow uploader makes more round-trip probes per
    /// byte. So a node that is short of CPU lets a few robots upload fast, instead of letting all robots upload slowly.
    async fn grant_backlog_credit(&self) -> io::Result<Infallible> {
        let (site_budgets, LocalNode { control, options, platform, .. }) =
            (&self.server.site_budgets, &*self.server.node);
        let turns = &platform.scheduler.uploaders;
        let get_site_rate = || site_budgets.get_rate(&control.get_state(), self.site?);
        loop {
            // Under a budget, one robot starts at a time, so the debt does not grow with their number.
            let mut site_turn = None;
            if let Some(queue) = self.site_queue.as_ref().filter(|_| get_site_rate().is_some()) {
                site_turn = Some(queue.lock().await);
                self.wait_for_site_budget().await;
            }
            let _turn = turns.acquire(get_flow(WorkClass::Backlog, self.site), 1).await;
            let end = Instant::now() + TURN_DURATION;
            self.is_over_budget.store(false, Ordering::Relaxed);
            while !self.is_over_budget.load(Ordering::Relaxed)
                && !turns.is_over_limit()
                && (Instant::now() < end || !turns.has_waiter())
            {
                // Powers of two keep the credit from changing with every connection.
                let equal_share = options.backlog_budget_bytes / turns.get_held();
                let window_bytes = equal_share.next_power_of_two().clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
                self.set_window(window_bytes.min(get_site_rate().map_or(usize::MAX, |rate| rate.ceil() as usize)));
                match site_turn.take() {
                    Some(_site_turn) => {
                        drop(tokio::time::timeout(CREDIT_CHECK_INTERVAL, self.has_backlog_segment.notified()).await)
                    }
                    None => tokio::time::sleep(CREDIT_CHECK_INTERVAL).await,
                }
            }
            self.set_window(0);
        }
    }

    fn set_window(&self, window_bytes: usize) {
        if self.session.window_bytes.swap(window_bytes, Ordering::Relaxed) != window_bytes {
            self.session.send(NodeMessage::Credit { window_bytes: window_bytes as u32 }, 0);
        }
    }

    async fn write_messages(&self, writer: &mut Writer) -> io::Result<Infallible> {
        let mut announced_credit: Option<LiveCredit> = None;
        loop {
            self.session.has_outbound.notified().await;
            let (mut released_bytes, mut has_time) = (0, false);
            for item in self.session.outbound.lock().drain(..) {
                if let NodeMessage::Rejected { cause } = item.message {
                    return Err(create_error(io::ErrorKind::PermissionDenied, cause));
                }
                writer.queue_frame(&item.message, None);
                released_bytes += item.released_bytes;
                has_time |= matches!(item.message, NodeMessage::Time { .. });
            }
            let is_live = self.session.lane == Lane::Live;
            let credit = is_live.then(|| self.server.uploads.live_admission.get_credit(self.session.robot)).flatten();
            // A change of its values waits for the next answer.
            let has_changed_state = announced_credit.is_some() != credit.is_some();
            if has_time || has_changed_state || (announced_credit != credit && released_bytes > 0) {
                announced_credit = credit;
                writer.queue_frame(&NodeMessage::LiveCredit(credit), None);
            }
            writer.flush().await?;
            if self.unanswered_bytes.fetch_sub(released_bytes, Ordering::Relaxed) >= MAX_UNANSWERED_BYTES {
                self.has_answered.notify_one();
            }
        }
    }

    fn classify_upload(&self, is_expedited: bool) -> UploadClass {
        match self.session.lane {
            Lane::Live => UploadClass::Live,
            Lane::Backlog if is_expedited => UploadClass::Prioritized,
            Lane::Backlog => UploadClass::Backlog,
        }
    }

    /// Waits until the node has memory for a frame of `length` bytes.
    async fn reserve_frame(&self, length: usize, is_prioritized: bool) -> Vec<Permit> {
        let get_unanswered_bytes = || self.unanswered_bytes.load(Ordering::Relaxed) + length;
        while self.session.lane == Lane::Live
            && !self.server.uploads.live_admission.has_memory_for(get_unanswered_bytes())
        {
            self.has_received.store(true, Ordering::Relaxed);
            tokio::time::sleep(CREDIT_CHECK_INTERVAL).await;
        }
        if length <= MAX_UNRESERVED_FRAME_BYTES {
            return Vec::new();
        }
        self.is_blocked.store(true, Ordering::Relaxed);
        let flow = get_flow(self.classify_upload(is_prioritized).get_work_class(), self.site);
        let permit = self.server.node.platform.scheduler.frames.acquire(flow, length).await;
        self.is_blocked.store(false, Ordering::Relaxed);
        vec![permit]
    }

    /// Charges a segment to its site's budget. Credit enforces that budget, unless the robot ignores it.
    async fn charge_backlog(&self, length: usize, is_prioritized: bool) {
        self.has_backlog_segment.notify_waiters();
        if self.charge_site(length) <= MAX_SITE_DEBT {
            return self.excess_bytes.store(0, Ordering::Relaxed);
        }
        self.is_over_budget.store(true, Ordering::Relaxed);
        self.set_window(0);
        if !is_prioritized && self.excess_bytes.fetch_add(length, Ordering::Relaxed) > MAX_WINDOW_BYTES {
            self.is_blocked.store(true, Ordering::Relaxed);
            self.wait_for_site_budget().await;
        }
    }

    /// Charges `length` bytes to the site's budget, and returns the time until its debt is paid.
    fn charge_site(&self, length: usize) -> Duration {
        let (site_budgets, control) = (&self.server.site_budgets, &self.server.node.control);
        self.site.and_then(|site| site_budgets.charge_site(&control.get_state(), site, length)).unwrap_or_default()
    }

    async fn wait_for_site_budget(&self) {
        while self.charge_site(0) > MAX_SITE_DEBT / 2 {
            tokio::time::sleep(CREDIT_CHECK_INTERVAL).await;
        }
    }

    fn offer_position(&self, position: Option<&PresentedPosition>) {
        if let Some(offer) = position.and_then(|position| position.create_offer(&self.server.node.control)) {
            self.session.send(offer, 0);
        }
    }

    async fn read_messages(
        &self,
        reader: &mut Reader,
        public_key: PublicKey,
        mut position: Option<PresentedPosition>,
    ) -> io::Result<Infallible> {
        let Self { server, session, .. } = self;
        let mut hole_checker = HoleChecker::default();
        let (mut segment_count, mut is_prioritized, mut has_declared) = (0, false, false);
        loop {
            while self.unanswered_bytes.load(Ordering::Relaxed) >= MAX_UNANSWERED_BYTES {
                self.has_answered.notified().await;
            }
            let permits = self.reserve_frame(reader.peek_length().await?, is_prioritized).await;
            self.has_received.store(true, Ordering::Relaxed);
            let frame = match reader.read_frame().now_or_never() {
                Some(frame) => frame?,
                None => read_large_frame(reader, &self.has_received).await?,
            };
            self.has_received.store(true, Ordering::Relaxed);
            if is_removed_replica(&server.node, session.robot) {
                return Err(io::Error::other("this node has been removed from the cluster"));
            }
            match frame.decode()? {
                RobotMessage::Segment { is_expedited } => {
                    let bytes = frame.attachment;
                    is_prioritized = is_expedited;
                    let arrived_at = Instant::now();
                    match session.lane {
                        Lane::Live => {
                            hole_checker.check_undeclared_chains(&server.backlog_monitor, session, arrived_at)
                        }
                        Lane::Backlog => {
                            *session.backlog_received_at.lock() = Some(arrived_at);
                            self.charge_backlog(bytes.len(), is_prioritized).await
                        }
                    }
                    let (session, index) = (session.clone(), segment_count);
                    let event_loop_index = get_event_loop_index().unwrap_or(0);
                    self.submit_upload(Upload {
                        session,
                        index,
                        bytes,
                        is_expedited,
                        arrived_at,
                        event_loop_index,
                        permits,
                    })
                    .await;
                    segment_count += 1;
                }
                // No message asks for a declaration, but a robot sends one whenever its primary connection changes.
                RobotMessage::TimeRequest { .. }
                    if has_declared && server.backlog_monitor.holes.needs_declaration(session.robot) =>
                {
                    return Err(io::Error::other("a pending import needs the robot's current holdings"));
                }
                RobotMessage::TimeRequest { monotonic_time } => {
                    self.unanswered_bytes.fetch_add(get_cost(0), Ordering::Relaxed);
                    session.send(
                        NodeMessage::Time { request_monotonic_time: monotonic_time, time: server.time.issue_time() },
                        get_cost(0),
                    );
                    self.offer_position(position.as_ref());
                }
                RobotMessage::Position(bytes) => {
                    position = PresentedPosition::new(&server.node.control, &public_key, bytes)
                }
                RobotMessage::Holdings(holdings) => {
                    has_declared |= hole_checker.check_holdings(&server.backlog_monitor, session, holdings);
                }
                RobotMessage::Report(report) => *session.report.lock() = Some((report, Instant::now())),
                RobotMessage::HeldPayloads { id, held } => {
                    server.captures.table.complete_request(session.robot, id, held)
                }
                RobotMessage::Hello { .. } | RobotMessage::Name(_) => {
                    return Err(create_error(io::ErrorKind::InvalidData, "Hello was sent twice".to_owned()));
                }
            }
        }
    }

    /// A live upload waits beside the connection, so that urgent segments and time requests can pass it.
    async fn submit_upload(&self, mut upload: Upload) {
        let (UploadProcessor { pipelines, live_admission, .. }, platform) =
            (&*self.server.uploads, &self.server.node.platform);
        let (length, class) = (upload.bytes.len(), self.classify_upload(upload.is_expedited));
        self.unanswered_bytes.fetch_add(get_cost(length), Ordering::Relaxed);
        if class != UploadClass::Live {
            self.is_blocked.store(true, Ordering::Relaxed);
            let flow = get_flow(class.get_work_class(), self.site);
            upload.permits.push(platform.scheduler.transfers.acquire(flow, get_cost(length)).await);
            self.is_blocked.store(false, Ordering::Relaxed);
            return pipelines.submit(class, upload);
        }
        // The queue bounds the memory of waiting segments. A site's memory for frames would limit a large site more.
        let permits = std::mem::take(&mut upload.permits);
        let (account, now) =
            (AccountId { robot: self.session.robot, is_urgent: upload.is_expedited }, upload.arrived_at);
        match live_admission.admit_upload(account, length, upload, now) {
            Some(upload) => pipelines.submit(class, Upload { permits, ..upload }),
            // The robot must learn of its credit before its answer.
            None => self.session.has_outbound.notify_one(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_frame_counts_as_activity_until_it_stalls() {
        let (input, mut output) = tokio::io::duplex(64);
        let (mut reader, has_received) = (FrameReader::new(input, 100), AtomicBool::new(false));
        output.write_all(&100_u64.to_le_bytes()).await.unwrap();
        let write_slowly = async {
            for bytes in [&b"a"[..], b"b", b""] {
                output.write_all(bytes).await.unwrap();
                tokio::time::sleep(IDLE_TIMEOUT).await;
                assert_eq!(has_received.swap(false, Ordering::Relaxed), !bytes.is_empty());
            }
        };
        tokio::select! {
            biased;
            result = read_large_frame(&mut reader, &has_received) => panic!("unexpected {result:?}"),
            () = write_slowly => {}
        }
    }
}
