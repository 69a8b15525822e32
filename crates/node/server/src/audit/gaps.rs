//! Records the period for which a lost disk may have had the only copy of audit entries.
//!
//! A node that reaches no peer still serves requests. Its peers cannot see that, but they can see the opposite:
//! that it answered them, or that no process listened at its address. A node with a new disk asks them for that
//! evidence, and records a gap without it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::AuditHead;
use cbb_format::NodeId;
use cbb_platform::{OpenMode, Platform, WorkClass};
use cbb_protocol::{Rpc, RpcError, TrafficClass};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::copies::{CALL_TIMEOUT, COPY_COUNT, Copies, rank_holders};
use super::{Act, QueuedAct, queue_act};

/// The action of the two entries that bound a gap. A listing shows them as a problem.
pub(super) const GAP_ACTION: &str = "audit.gap";
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Exists from the first start on a disk until that start has been checked.
const MARKER_FILE_NAME: &str = "new-disk";

/// The details of an entry with [`GAP_ACTION`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Gap {
    pub(super) from: i64,
    pub(super) to: i64,
}

/// Asks a node for the heads of its own chains that may have no second copy.
#[derive(Serialize, Deserialize)]
struct ListSingleCopyHeads;

impl Rpc for ListSingleCopyHeads {
    const METHOD: &'static str = "audit.list_single_copy_heads";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// `None` until the node has checked its disk.
    type Response = Option<Vec<AuditHead>>;
}

/// Asks what a node observed of the caller before its start, which was `uptime` ago.
#[derive(Serialize, Deserialize)]
struct AssessCaller {
    uptime: Duration,
}

#[derive(Default, Serialize, Deserialize)]
struct Assessment {
    /// Whether the caller was silent, or had an entry with one copy.
    is_suspect: bool,
    /// Whether the caller has listed its heads to this process at all.
    has_answered: bool,
    /// How long ago the caller last stated that every entry had two copies.
    replication_age: Option<Duration>,
}

impl Rpc for AssessCaller {
    const METHOD: &'static str = "audit.assess_caller";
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

/// Answers the calls of this module, and probes the nodes for which this one is an observer.
pub(super) fn observe_peers(copies: Arc<Copies>) -> impl Future<Output = ()> {
    let observations = Arc::<Observations>::default();
    let handler_copies = copies.clone();
    copies.mesh.register(move |_, ListSingleCopyHeads| std::future::ready(handler_copies.list_single_copy_heads()));
    let (control, handler_observations) = (copies.control.clone(), observations.clone());
    copies.mesh.register(move |caller, AssessCaller { uptime }| {
        let committed = &control.get_state().access.audit_heads;
        let is_committed =
            |it: &AuditHead| committed.get(&it.chain).is_some_and(|head| head.entry_count >= it.entry_count);
        let assess = |observation: &Observation| Assessment {
            is_suspect: observation.accounted_until.elapsed() >= uptime + CALL_TIMEOUT
                || !observation.single_copy_heads.iter().flatten().all(is_committed),
            has_answered: observation.single_copy_heads.is_some(),
            replication_age: observation.replicated_at.map(|time| time.elapsed()),
        };
        std::future::ready(handler_observations.lock().get(&caller).map(assess).unwrap_or_default())
    });
    async move {
        loop {
            let (state, own_id) = (copies.control.get_state(), copies.control.get_node_id());
            let is_observed = |id: &NodeId| {
                let holders = rank_holders(&state, cbb_crypto::sha256(&[&id.0.to_le_bytes()]), *id);
                holders.iter().filter(|holder| *holder != id).take(COPY_COUNT - 1).any(|holder| *holder == own_id)
            };
            let nodes = Vec::from_iter(state.nodes.iter_members().map(|node| node.id).filter(is_observed));
            observations.lock().retain(|node, _| nodes.contains(node));
            let mut states = copies.control.subscribe();
            tokio::select! {
                biased;
                _ = async { states.wait_for(|next| !next.nodes.ptr_eq(&state.nodes)).await.is_ok() } => {}
                _ = join_all(nodes.iter().map(|node| probe_node(&copies, &observations, *node))), if !nodes.is_empty() => {}
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn probe_node(copies: &Copies, observations: &Observations, node: NodeId) {
    let first = Observation { replicated_at: None, single_copy_heads: None, accounted_until: Instant::now() };
    observations.lock().entry(node).or_insert(first);
    loop {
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
            if let Some(heads) = heads {
                observation.replicated_at = heads.is_empty().then_some(start).or(observation.replicated_at);
                observation.single_copy_heads = Some(heads);
            }
        }
        sleep(if is_stopped { RETRY_INTERVAL } else { PROBE_INTERVAL }).await;
    }
}

async fn is_port_closed(copies: &Copies, node: NodeId) -> bool {
    let state = copies.control.get_state();
    let Some(node) = state.nodes.get(node) else { return false };
    let connection = timeout(CALL_TIMEOUT, copies.platform.network.connect(&node.address)).await;
    matches!(connection, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Records a gap unless a peer excludes one, and then removes the marker at `path`.
pub(super) async fn check_new_disk(copies: &Copies, queue: &mpsc::Sender<QueuedAct>, path: PathBuf, start: Instant) {
    if let Some(gap) = find_gap(copies, start).await {
        let act = Act {
            user: format!(
                "node:{}",
                super::listing::get_node_name(&copies.control.get_state(), copies.control.get_node_id())
            ),
            role: cbb_control_state::Role::Administrator.as_str().to_owned(),
            action: GAP_ACTION.to_owned(),
            site: None,
            details: serde_json::to_value(gap).expect("a gap has two integers"),
        };
        // An entry at each end makes the chain's head span the gap.
        let record_ends = || [gap.from, gap.to].map(|time| queue_act(queue, act.clone(), Some(time)));
        while join_all(record_ends()).await.iter().any(Result::is_err) {
            sleep(CALL_TIMEOUT).await;
        }
    }
    let file_system = copies.platform.file_system.clone();
    if let Err(error) = copies.platform.run_blocking(WorkClass::Disk, move || file_system.remove_file(&path)).await {
        tracing::warn!(%error, "cannot remove the marker of a new disk");
    }
}

async fn find_gap(copies: &Copies, start: Instant) -> Option<Gap> {
    let (control, own_id) = (&copies.control, copies.control.get_node_id());
    let state = control.subscribe().wait_for(|state| state.nodes.get(own_id).is_some()).await.ok()?.clone();
    // The leader clears `down_since` once the node serves, and a restoration names its own lost period.
    let has_never_served = state.nodes.get(own_id).is_some_and(|it| it.down_since == Some(it.key.since));
    if has_never_served || state.is_being_restored() {
        return None;
    }
    let assessments = loop {
        let (state, request) = (control.get_state(), AssessCaller { uptime: start.elapsed() });
        let peers = state.nodes.iter_members().filter(|node| node.id != own_id && control.is_node_live(node.id));
        let responses =
            join_all(Vec::from_iter(peers.map(|peer| copies.mesh.call(peer.id, &request, CALL_TIMEOUT)))).await;
        let is_complete = responses.iter().all(Result::is_ok) && control.has_caught_up();
        let assessments = Vec::from_iter(responses.into_iter().flatten());
        if assessments.iter().any(|it| it.has_answered && !it.is_suspect) {
            return None;
        } else if is_complete {
            break assessments;
        }
        sleep(RETRY_INTERVAL).await;
    };
    let (state, now) = (control.get_state(), copies.platform.clock.get_wall_time());
    let convert_age = |age: Duration| now - age.as_nanos() as i64;
    let own_heads = state.access.audit_heads.values().filter(|head| head.node == own_id);
    let last_entry_time = own_heads.map(|head| head.max_time).max();
    let replication_time = assessments.iter().filter_map(|it| it.replication_age).min().map(convert_age);
    let join_time = state.nodes.get(own_id)?.iter_keys().next()?.since;
    let to = convert_age(start.elapsed());
    Some(Gap { from: replication_time.max(last_entry_time).unwrap_or(join_time).min(to), to })
}
