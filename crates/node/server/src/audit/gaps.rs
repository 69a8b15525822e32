//! Records the period for which a lost disk may have had the only copy of audit entries.
//!
//! A node that reaches no peer still serves requests. Its peers cannot see that, but they can see the opposite:
//! that it answered them, or that no process listened at its address. A node with a new or old disk asks them for that
//! evidence, and records a gap without it. So does a node that removes another or declares it lost.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{AuditHead, ControlState};
use cbb_format::NodeId;
use cbb_platform::{OpenMode, Platform, WorkClass};
use cbb_protocol::{Rpc, RpcError, TrafficClass};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::copies::{CALL_TIMEOUT, COPY_COUNT, Copies, is_head_committed, rank_holders};
use super::generation::DiskGeneration;
use super::single_copies::SingleCopySpan;
use super::{Act, AuditError, QueuedAct, queue_act};

/// The action of the two entries that bound a gap. A listing shows them as a problem.
pub(super) const GAP_ACTION: &str = "audit.gap";
const OBSERVER_COUNT: usize = COPY_COUNT - 1;
/// During this many probes, a new observer of a stopped node asks the other one for its evidence.
const INHERITANCE_PROBE_COUNT: u64 = 50;
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Exists from the first start on a disk until that start has been checked.
const MARKER_FILE_NAME: &str = "new-disk";

/// The details of an entry with [`GAP_ACTION`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Gap {
    pub(super) from: i64,
    pub(super) to: i64,
    /// The node whose entries may be missing, unless that is the writer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) departed_node: Option<NodeId>,
    /// For how long after `to` that node can serve, if it is only cut off.
    #[serde(default)]
    pub(super) extension_ns: i64,
}

/// Asks a node for the heads of its own chains that may have no second copy.
#[derive(Serialize, Deserialize)]
struct ListSingleCopyHeads;

impl Rpc for ListSingleCopyHeads {
    const METHOD: &'static str = "audit.list_single_copy_heads";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// The heads and the [`DiskGeneration`], or `None` until the node has checked its disk.
    type Response = Option<(Vec<AuditHead>, u64)>;
}

/// Asks what the receiver observed of `node` before its start, which was `uptime` ago.
#[derive(Serialize, Deserialize)]
struct AssessNode {
    node: NodeId,
    uptime: Duration,
}

#[derive(Default, Serialize, Deserialize)]
struct Assessment {
    /// Whether the node was silent, or had an entry with one copy.
    is_suspect: bool,
    /// Whether the node has listed its heads to this process at all.
    has_answered: bool,
    /// How long ago the node last stated that every entry had two copies.
    replication_age: Option<Duration>,
    /// The node's last stated [`DiskGeneration`].
    generation: u64,
}

impl Rpc for AssessNode {
    const METHOD: &'static str = "audit.assess_node";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Assessment;
}

/// What this node has observed of another one.
struct Observation {
    replicated_at: Option<Instant>,
    /// The last answer.
    single_copy_heads: Option<Vec<AuditHead>>,
    /// Until then the node answered or did not listen, without a pause in which it could accept a single copy.
    accounted_until: Instant,
}

type Observations = Mutex<BTreeMap<NodeId, Observation>>;

/// Marks the disk of a node that has no `control_directory` yet, and returns the path of any unchecked marker.
pub(crate) async fn mark_new_disk(
    platform: &Platform,
    control_directory: PathBuf,
    directory: &Path,
) -> Option<PathBuf> {
    let (file_system, directory) = (platform.file_system.clone(), directory.to_owned());
    let mark = move || {
        let path = directory.join(MARKER_FILE_NAME);
        let is_new = file_system.list_directory(&control_directory).map_or(true, |names| names.is_empty());
        if is_new
            && let Err(error) =
                file_system.create_directories(&directory).and_then(|()| file_system.replace_file(&path, b""))
        {
            tracing::warn!(%error, path = %path.display(), "cannot mark the disk as new");
        }
        (is_new || file_system.open(&path, OpenMode::Read).is_ok()).then_some(path)
    };
    platform.run_blocking(WorkClass::Disk, mark).await
}

/// Iterates over the other members, starting with the observers of `node`.
fn rank_observers(state: &ControlState, node: NodeId) -> impl Iterator<Item = NodeId> {
    rank_holders(state, cbb_crypto::sha256(&[&node.0.to_le_bytes()]), node).into_iter().filter(move |it| *it != node)
}

/// Answers the calls of this module, and probes the nodes for which this one is an observer.
pub(super) fn observe_peers(copies: Arc<Copies>, generation: Arc<DiskGeneration>) -> impl Future<Output = ()> {
    let observations = Arc::<Observations>::default();
    let (handler_copies, own_generation, observer_generation) =
        (copies.clone(), generation.clone(), generation.clone());
    copies.mesh.register(move |_, ListSingleCopyHeads| {
        std::future::ready(handler_copies.list_single_copy_heads().map(|heads| (heads, own_generation.get_value())))
    });
    let (handler_copies, handler_observations) = (copies.clone(), observations.clone());
    copies.mesh.register(move |_, AssessNode { node, uptime }| {
        let generation = observer_generation.get_peer_value(node);
        let is_replicated = |head: &AuditHead| handler_copies.is_head_stored_or_committed(head);
        let assess = |observation: &Observation| Assessment {
            is_suspect: observation.accounted_until.elapsed() >= uptime + CALL_TIMEOUT
                || !observation.single_copy_heads.iter().flatten().all(is_replicated),
            has_answered: observation.single_copy_heads.is_some(),
            replication_age: observation.replicated_at.map(|time| time.elapsed()),
            generation,
        };
        std::future::ready(
            handler_observations.lock().get(&node).map_or(Assessment { generation, ..Default::default() }, assess),
        )
    });
    async move {
        loop {
            let (state, own_id) = (copies.control.get_state(), copies.control.get_node_id());
            let is_observed = |id: &NodeId| rank_observers(&state, *id).take(OBSERVER_COUNT).any(|it| it == own_id);
            let nodes = Vec::from_iter(state.nodes.iter_members().map(|node| node.id).filter(is_observed));
            observations.lock().retain(|node, _| nodes.contains(node));
            let mut states = copies.control.subscribe();
            tokio::select! {
                biased;
                _ = async { states.wait_for(|next| !next.nodes.ptr_eq(&state.nodes)).await.is_ok() } => {}
                _ = join_all(nodes.iter().map(|node| probe_node(&copies, &observations, &generation, *node))), if !nodes.is_empty() => {}
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn probe_node(copies: &Copies, observations: &Observations, own_generation: &DiskGeneration, node: NodeId) {
    let first = Observation { replicated_at: None, single_copy_heads: None, accounted_until: Instant::now() };
    observations.lock().entry(node).or_insert(first);
    for probe_index in 0u64.. {
        let start = Instant::now();
        let (heads, is_accounted) = match copies.mesh.call(node, &ListSingleCopyHeads, CALL_TIMEOUT).await {
            Ok(heads) => (heads, true),
            // The process is starting or stopping.
            Err(RpcError::Rejected { .. }) => (None, true),
            Err(_) => (None, is_port_closed(copies, node).await),
        };
        let is_stopped = heads.is_none() && is_accounted;
        if let Some(observation) = observations.lock().get_mut(&node) {
            if heads.is_some() || (is_accounted && observation.accounted_until.elapsed() < CALL_TIMEOUT) {
                observation.accounted_until = start;
            }
            if let Some((heads, generation)) = heads {
                own_generation.note_peer_value(node, generation);
                observation.replicated_at = heads.is_empty().then_some(start).or(observation.replicated_at);
                observation.single_copy_heads = Some(heads);
            }
        }
        if is_stopped && probe_index < INHERITANCE_PROBE_COUNT {
            let _ = timeout(PROBE_INTERVAL, inherit_observation(copies, observations, node)).await;
        }
        sleep(if is_stopped { RETRY_INTERVAL } else { PROBE_INTERVAL }).await;
    }
}

/// Continues another observer's evidence about a `node` that stopped before this process could ask it.
async fn inherit_observation(copies: &Copies, observations: &Observations, node: NodeId) {
    if observations.lock().get(&node).is_none_or(|observation| observation.single_copy_heads.is_some()) {
        return;
    }
    let request = AssessNode { node, uptime: Duration::ZERO };
    let mut responses = request_assessments(copies, &request, OBSERVER_COUNT);
    while let Some(response) = responses.next().await {
        if let Ok(Assessment { has_answered: true, is_suspect: false, replication_age, .. }) = response
            && let Some(observation) = observations.lock().get_mut(&node)
        {
            observation.single_copy_heads = Some(Vec::new());
            observation.replicated_at = replication_age.and_then(|age| Instant::now().checked_sub(age));
        }
    }
}

async fn is_port_closed(copies: &Copies, node: NodeId) -> bool {
    let state = copies.control.get_state();
    let Some(node) = state.nodes.get(node) else { return false };
    let connection = timeout(CALL_TIMEOUT, copies.platform.network.connect(&node.address)).await;
    matches!(connection, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
}

/// What a starting node knows about its earlier processes.
pub(super) struct StartCheck {
    /// The result of [`mark_new_disk`].
    pub(super) new_disk_marker: Option<PathBuf>,
    pub(super) generation: u64,
    pub(super) spans: Vec<SingleCopySpan>,
    pub(super) opened_at: Instant,
}

impl StartCheck {
    /// Records the gaps that a new or old disk has caused, and then removes their evidence.
    pub(super) async fn record_gaps(self, copies: &Copies, queue: &mpsc::Sender<QueuedAct>) {
        let mut gaps = Vec::new();
        if self.new_disk_marker.is_some() || timeout(CALL_TIMEOUT, self.is_disk_old(copies)).await == Ok(true) {
            gaps.extend(find_own_gap(copies, self.opened_at).await);
        }
        let lost_spans = select_lost_spans(copies, self.spans).await;
        for SingleCopySpan { from, head } in &lost_spans {
            if !gaps.iter().any(|gap| gap.from <= *from && head.max_time <= gap.to) {
                gaps.push(Gap { from: *from, to: head.max_time, departed_node: None, extension_ns: 0 });
            }
        }
        for gap in gaps {
            while record_gap(copies, queue, gap).await.is_err() {
                sleep(CALL_TIMEOUT).await;
            }
        }
        copies.single_copy_file.remove_spans(|head| lost_spans.iter().any(|span| span.head == *head)).await;
        let (Some(path), file_system) = (self.new_disk_marker, copies.platform.file_system.clone()) else { return };
        if let Err(error) = copies.platform.run_blocking(WorkClass::Disk, move || file_system.remove_file(&path)).await
        {
            tracing::warn!(%error, "cannot remove the marker of a new disk");
        }
    }

    /// Returns whether a live peer has observed a later generation than the disk has.
    async fn is_disk_old(&self, copies: &Copies) -> bool {
        loop {
            let request = AssessNode { node: copies.control.get_node_id(), uptime: self.opened_at.elapsed() };
            let (mut responses, mut is_complete) = (request_assessments(copies, &request, OBSERVER_COUNT), true);
            while let Some(response) = responses.next().await {
                is_complete &= response.is_ok();
                if response.is_ok_and(|assessment| assessment.generation > self.generation) {
                    return true;
                }
            }
            if is_complete {
                return false;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns those of `spans` that are not committed, and that no reachable node has.
async fn select_lost_spans(copies: &Copies, spans: Vec<SingleCopySpan>) -> Vec<SingleCopySpan> {
    let mut lost_spans = Vec::new();
    for span in spans {
        loop {
            let has_caught_up = copies.control.has_caught_up();
            if is_head_committed(&copies.control.get_state(), &span.head)
                || copies.fetch_best_copy(&span.head, WorkClass::Reserved).await.0.contains_head(&span.head)
            {
                break;
            } else if has_caught_up {
                lost_spans.push(span);
                break;
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
    lost_spans
}

async fn record_gap(copies: &Copies, queue: &mpsc::Sender<QueuedAct>, gap: Gap) -> Result<(), AuditError> {
    let name = super::listing::get_node_name(&copies.control.get_state(), copies.control.get_node_id());
    let act = Act {
        user: format!("node:{name}"),
        role: cbb_control_state::Role::Administrator.as_str().to_owned(),
        action: GAP_ACTION.to_owned(),
        site: None,
        details: serde_json::to_value(gap).expect("a gap has only integers"),
    };
    // An entry at each end makes the chain's head span the gap.
    join_all([gap.from, gap.to].map(|time| queue_act(queue, act.clone(), Some(time)))).await.into_iter().collect()
}

/// As [`super::AuditLog::record_departure`].
pub(super) async fn record_departure(
    copies: &Copies,
    queue: &mpsc::Sender<QueuedAct>,
    node: NodeId,
    isolation_limit: Duration,
) -> Result<(), AuditError> {
    if copies.control.is_declared_lost(node) || is_exempt(&copies.control.get_state(), node) {
        return Ok(());
    }
    if copies.control.is_node_live(node)
        && let Ok(Some((heads, _))) = copies.mesh.call(node, &ListSingleCopyHeads, CALL_TIMEOUT).await
        && heads.is_empty()
    {
        return Ok(());
    }
    let request = AssessNode { node, uptime: Duration::ZERO };
    let responses: Vec<_> = request_assessments(copies, &request, usize::MAX).collect().await;
    match compute_gap(copies, &request, &Vec::from_iter(responses.into_iter().flatten())) {
        Some(gap) => {
            let extension = if is_port_closed(copies, node).await { Duration::ZERO } else { isolation_limit };
            let extension_ns = extension.as_nanos().try_into().unwrap_or(i64::MAX);
            record_gap(copies, queue, Gap { departed_node: Some(node), extension_ns, ..gap }).await
        }
        None => Ok(()),
    }
}

/// Whether `node` needs no gap, whatever its peers have observed.
fn is_exempt(state: &ControlState, node: NodeId) -> bool {
    // The leader clears `down_since` once the node serves, and a restoration names its own lost period.
    state.nodes.get(node).is_some_and(|it| it.down_since == Some(it.key.since)) || state.is_being_restored()
}

/// Sends `request` to the live ones of the first `peer_count` of [`rank_observers`].
fn request_assessments(
    Copies { control, mesh, .. }: &Copies,
    request: &AssessNode,
    peer_count: usize,
) -> FuturesUnordered<impl Future<Output = Result<Assessment, RpcError>>> {
    let state = control.get_state();
    let peers = rank_observers(&state, request.node).take(peer_count).filter(|peer| control.is_node_live(*peer));
    peers.map(|peer| mesh.call(peer, request, CALL_TIMEOUT)).collect()
}

async fn find_own_gap(copies: &Copies, start: Instant) -> Option<Gap> {
    let (control, node) = (&copies.control, copies.control.get_node_id());
    let state = control.subscribe().wait_for(|state| state.nodes.get(node).is_some()).await.ok()?.clone();
    if is_exempt(&state, node) {
        return None;
    }
    let build_request = || AssessNode { node, uptime: start.elapsed() };
    loop {
        let responses: Vec<_> = request_assessments(copies, &build_request(), usize::MAX).collect().await;
        let is_complete = responses.iter().all(Result::is_ok) && control.has_caught_up();
        let gap = compute_gap(copies, &build_request(), &Vec::from_iter(responses.into_iter().flatten()));
        if gap.is_none() || is_complete {
            return gap;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the period in which the assessed node may have accepted single copies, unless an observer excludes that.
fn compute_gap(copies: &Copies, request: &AssessNode, assessments: &[Assessment]) -> Option<Gap> {
    if assessments.iter().any(|it| it.has_answered && !it.is_suspect) {
        return None;
    }
    let (state, now) = (copies.control.get_state(), copies.platform.clock.get_wall_time());
    let convert_age = |age: Duration| now - age.as_nanos() as i64;
    let heads = state.access.audit_heads.values().filter(|head| head.node == request.node);
    let last_entry_time = heads.map(|head| head.max_time).max();
    let replication_time = assessments.iter().filter_map(|it| it.replication_age).min().map(convert_age);
    let join_time = state.nodes.get(request.node)?.iter_keys().map(|key| key.since).min()?;
    let to = convert_age(request.uptime);
    Some(Gap {
        from: replication_time.max(last_entry_time).unwrap_or(join_time).min(to),
        to,
        departed_node: None,
        extension_ns: 0,
    })
}
