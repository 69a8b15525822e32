//! This node's files of audit chains, and the calls by which nodes exchange them.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cbb_archive::EncryptedObjects;
use cbb_consensus::Control;
use cbb_control_state::{AuditHead, ControlState, NodeStatus};
use cbb_crypto::sha256;
use cbb_format::{Hash, NodeId};
use cbb_platform::{FileSystem, OpenMode, Platform, WorkClass};
use cbb_protocol::{Mesh, Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use super::chain::VerifiedChain;
use super::single_copies::SingleCopyFile;
use crate::audit::single_copies::{CALL_TIMEOUT, is_head_committed};

/// The number of nodes that keep each chain.
pub(super) const COPY_COUNT: usize = 3;
/// Bounds the disk threads that appends occupy if the disk hangs.
const MAX_CONCURRENT_APPENDS: usize = 8;
const FILE_EXTENSION: &str = ".log";

/// Asks a node to durably store `bytes` at `offset` of a chain. The response is its copy's length.
#[derive(Serialize, Deserialize)]
pub(super) struct AppendToChain {
    pub(super) head: AuditHead,
    pub(super) offset: u64,
    pub(super) bytes: Bytes,
}

impl Rpc for AppendToChain {
    const METHOD: &'static str = "audit.append";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<u64, String>;
}

/// Asks for a node's copy of a chain, which is empty if it has none.
#[derive(Serialize, Deserialize)]
struct ReadChain(Hash);

impl Rpc for ReadChain {
    const METHOD: &'static str = "audit.read";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Bytes;
}

/// Returns all members, ordered so that the first [`COPY_COUNT`] keep `chain`:
/// its writer, then nodes of other failure domains by rendezvous hashing. Among those, nodes with the
/// writer's labels come first, which keeps the copies reachable in a warehouse that is cut off. Draining nodes follow, and lost ones come last.
pub(super) fn rank_holders(state: &ControlState, chain: Hash, writer: NodeId) -> Vec<NodeId> {
    let mut members = rank_members(state, chain, writer);
    members.sort_by_key(|node| state.nodes.is_gone(*node));
    members
}

/// As [`rank_holders`], but a lost node keeps its rank, as it did in release 0.1.0.
pub(crate) fn rank_members(state: &ControlState, chain: Hash, writer: NodeId) -> Vec<NodeId> {
    let writer_domain = state.nodes.get(writer).map(|node| &node.failure_domain);
    let writer_labels = state.nodes.get(writer).map(|node| &node.labels);
    let mut members: Vec<_> = state.nodes.iter_members().collect();
    members.sort_by_cached_key(|node| {
        let rank = sha256(&[&chain.0, &node.id.0.to_le_bytes()]);
        let is_in_writer_domain = Some(&node.failure_domain) == writer_domain;
        let is_draining = node.status == NodeStatus::Draining;
        (is_draining, node.id != writer, is_in_writer_domain, Some(&node.labels) != writer_labels, rank)
    });
    members.iter().map(|node| node.id).collect()
}

/// Returns the nodes that keep the chain of `head`.
pub(super) fn list_holders(state: &ControlState, head: &AuditHead) -> Vec<NodeId> {
    rank_holders(state, head.chain, head.node).into_iter().take(COPY_COUNT).collect()
}

/// Returns the chain of the file called `name`, if that is a copy of one.
pub(crate) fn parse_chain_file_name(name: &str) -> Option<Hash> {
    name.strip_suffix(FILE_EXTENSION)?.parse().ok()
}

pub(super) fn get_node_name(state: &ControlState, node: NodeId) -> String {
    state.nodes.get(node).map_or_else(|| node.to_string(), |node| node.name.clone())
}

/// Appends the part of `bytes` that the file lacks, unless that leaves a hole, and returns the length.
fn append_to_file(
    file_system: &dyn FileSystem,
    directory: &Path,
    path: &Path,
    offset: u64,
    bytes: &[u8],
) -> io::Result<u64> {
    if offset == 0 {
        file_system.create_directories(directory)?;
    }
    let file = file_system.open(path, OpenMode::Write)?;
    let length = file.get_length()?;
    let missing = length.checked_sub(offset).and_then(|start| bytes.get(start as usize..)).unwrap_or_default();
    file.write_all_at(missing, length)?;
    file.sync()?;
    if length == 0 {
        file_system.sync_directory(directory)?;
    }
    Ok(length + missing.len() as u64)
}

/// What the last check of a local copy found.
#[derive(PartialEq)]
pub(super) enum CopyState {
    /// It reaches the committed head with this `byte_count`.
    Complete(u64),
    /// It is short or damaged, and has not been replaced yet.
    Incomplete,
}

/// The copies on this node.
pub(super) struct Copies {
    pub(super) platform: Platform,
    pub(super) mesh: Mesh,
    pub(super) control: Control,
    /// The shared archive, if there is one.
    pub(super) archive: Option<Arc<EncryptedObjects>>,
    directory: PathBuf,
    /// The heads of durable copies, until the control state has caught up with them.
    uncommitted_heads: Mutex<BTreeMap<Hash, AuditHead>>,
    /// This process's chains that only one peer has stored, until they are committed. They stand in for the local copy.
    unstored_chains: Mutex<BTreeMap<Hash, (AuditHead, Bytes)>>,
    pub(super) single_copy_file: SingleCopyFile,
    /// Whether `uncommitted_heads` includes the files that earlier processes left.
    pub(super) are_heads_loaded: watch::Sender<bool>,
    /// Keeps a repair from replacing a file while it is appended to.
    replacement_lock: Arc<tokio::sync::RwLock<()>>,
    append_slots: Arc<Semaphore>,
    pub(super) copy_states: Mutex<BTreeMap<Hash, CopyState>>,
    /// How many committed chains this node has yet to fetch, once it has checked them after its start.
    pub(super) missing_chain_count: Mutex<Option<usize>>,
}

impl Copies {
    pub(super) fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        directory: PathBuf,
        single_copy_file: SingleCopyFile,
        archive: Option<Arc<EncryptedObjects>>,
    ) -> Arc<Self> {
        let copies = Arc::new(Self {
            platform,
            mesh,
            control,
            archive,
            directory,
            uncommitted_heads: Mutex::default(),
            unstored_chains: Mutex::default(),
            single_copy_file,
            are_heads_loaded: watch::Sender::new(false),
            replacement_lock: Default::default(),
            append_slots: Arc::new(Semaphore::new(MAX_CONCURRENT_APPENDS)),
            copy_states: Mutex::default(),
            missing_chain_count: Mutex::default(),
        });
        let handler_copies = copies.clone();
        copies.mesh.register(move |_, request: AppendToChain| {
            let copies = handler_copies.clone();
            async move { copies.append_locally(request).await.map_err(|error| error.to_string()) }
        });
        let handler_copies = copies.clone();
        copies.mesh.register(move |_, ReadChain(chain)| {
            let copies = handler_copies.clone();
            async move { copies.read_own_bytes(chain).await }
        });
        copies
    }

    pub(super) fn get_path(&self, chain: Hash) -> PathBuf {
        self.directory.join(format!("{chain}{FILE_EXTENSION}"))
    }

    fn run_on_disk<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn FileSystem) -> T + Send + 'static,
    ) -> impl Future<Output = T> {
        let file_system = self.platform.file_system.clone();
        self.platform.run_blocking(WorkClass::Disk, move || job(&*file_system))
    }

    pub(super) async fn append_locally(&self, AppendToChain { head, offset, bytes }: AppendToChain) -> io::Result<u64> {
        let _guard = self.replacement_lock.read().await;
        let (directory, path) = (self.directory.clone(), self.get_path(head.chain));
        let slot = self.append_slots.clone().acquire_owned().await;
        let append = move |file_system: &dyn FileSystem| {
            let _slot = slot;
            append_to_file(file_system, &directory, &path, offset, &bytes)
        };
        let length = self.run_on_disk(append).await?;
        if length >= head.byte_count {
            self.record_durable_head(head);
        }
        Ok(length)
    }

    /// Replaces the start of the local copy by `prefix`. Later entries stay, because they may have no other copy.
    pub(super) async fn replace_local_prefix(&self, chain: Hash, prefix: Bytes) -> io::Result<()> {
        let guard = self.replacement_lock.clone().write_owned().await;
        let local_bytes = self.read_local_copy(chain).await;
        let bytes = [&prefix, local_bytes.get(prefix.len()..).unwrap_or_default()].concat();
        let (directory, path) = (self.directory.clone(), self.get_path(chain));
        self.run_on_disk(move |file_system| {
            // The job can outlast a caller that times out.
            let _guard = guard;
            file_system.create_directories(&directory)?;
            file_system.replace_file(&path, &bytes)
        })
        .await
    }

    /// Like [`Self::append_locally`] at offset 0, for a file whose contents are unknown after a failed write.
    pub(super) async fn rewrite_locally(&self, AppendToChain { head, bytes, .. }: AppendToChain) -> io::Result<u64> {
        let length = bytes.len() as u64;
        self.replace_local_prefix(head.chain, bytes).await?;
        self.record_durable_head(head);
        Ok(length)
    }

    /// Returns 0 for a missing or unreadable copy, which repair then fetches.
    pub(super) async fn get_local_length(&self, chain: Hash) -> u64 {
        let path = self.get_path(chain);
        let length = self.run_on_disk(move |file_system| file_system.open(&path, OpenMode::Read)?.get_length());
        length.await.unwrap_or(0)
    }

    /// Returns the bytes before the first bad sector, and none of a missing copy. They fail verification
    /// against the head.
    pub(super) async fn read_local_copy(&self, chain: Hash) -> Bytes {
        let path = self.get_path(chain);
        let (mut bytes, lost_offset) =
            self.run_on_disk(move |file_system| file_system.salvage_file(&path)).await.unwrap_or_default();
        bytes.truncate(lost_offset.map_or(usize::MAX, |offset| offset as usize));
        bytes.into()
    }

    /// Keeps the `bytes` of a chain up to `head` in memory, because the local disk has not stored them.
    pub(super) fn keep_unstored_chain(&self, head: AuditHead, bytes: Bytes) {
        self.record_durable_head(head.clone());
        self.unstored_chains.lock().insert(head.chain, (head, bytes));
    }

    /// Like [`Self::read_local_copy`], but prefers the bytes of [`Self::keep_unstored_chain`].
    pub(super) async fn read_own_bytes(&self, chain: Hash) -> Bytes {
        let known_length = self.uncommitted_heads.lock().get(&chain).map(|head| head.byte_count);
        let unstored_chain = self.unstored_chains.lock().get(&chain).cloned();
        match unstored_chain.filter(|(head, _)| Some(head.byte_count) >= known_length) {
            Some((_, bytes)) => bytes,
            None => self.read_local_copy(chain).await,
        }
    }

    pub(super) async fn list_local_chains(&self) -> Vec<Hash> {
        let directory = self.directory.clone();
        let names = self.run_on_disk(move |file_system| file_system.list_directory(&directory)).await;
        names.unwrap_or_default().iter().filter_map(|name| parse_chain_file_name(name)).collect()
    }

    pub(super) fn record_durable_head(&self, head: AuditHead) {
        let mut heads = self.uncommitted_heads.lock();
        if heads.get(&head.chain).map_or(0, |known| known.entry_count) < head.entry_count {
            heads.insert(head.chain, head);
        }
    }

    /// Like [`Self::list_uncommitted_heads`], but waits briefly until that list is complete.
    pub(super) async fn list_loaded_heads(&self) -> Option<Vec<AuditHead>> {
        let mut states = self.are_heads_loaded.subscribe();
        tokio::time::timeout(CALL_TIMEOUT, states.wait_for(|are_loaded| *are_loaded)).await.ok()?.ok()?;
        Some(self.list_uncommitted_heads())
    }

    pub(super) fn list_uncommitted_heads(&self) -> Vec<AuditHead> {
        let (state, mut heads) = (self.control.get_state(), self.uncommitted_heads.lock());
        heads.retain(|_, head| !is_head_committed(&state, head));
        self.unstored_chains.lock().retain(|chain, _| heads.contains_key(chain));
        heads.values().cloned().collect()
    }

    pub(super) async fn verify_copy(&self, chain: Hash, bytes: Bytes, class: WorkClass) -> VerifiedChain {
        let state = self.control.get_state();
        self.platform.run_blocking(class, move || VerifiedChain::verify(chain, &bytes, &state)).await
    }

    /// Returns a copy that reaches `head`, with its authentic bytes, or else the longest authentic prefix that any node has.
    pub(super) async fn fetch_best_copy(&self, head: &AuditHead, class: WorkClass) -> (VerifiedChain, Bytes) {
        let mut nodes = rank_holders(&self.control.get_state(), head.chain, head.node);
        nodes.sort_by_cached_key(|node| !self.control.is_node_live(*node));
        let mut best = (self.verify_copy(head.chain, Bytes::new(), class).await, Bytes::new());
        for node in nodes {
            let Ok(bytes) = self.mesh.call(node, &ReadChain(head.chain), CALL_TIMEOUT).await else {
                continue;
            };
            best = self.choose_copy(head, best, bytes, class).await;
            if best.0.contains_head(head) {
                break;
            }
        }
        best
    }

    /// Returns the authentic part of `bytes` if it comes closer to `head` than `best` does, and otherwise `best`.
    pub(super) async fn choose_copy(
        &self,
        head: &AuditHead,
        best: (VerifiedChain, Bytes),
        bytes: Bytes,
        class: WorkClass,
    ) -> (VerifiedChain, Bytes) {
        let verified = self.verify_copy(head.chain, bytes.clone(), class).await;
        let bytes = bytes.slice(..verified.head.byte_count as usize);
        // A copy as long as `head` that does not contain it was rewritten with a node's key.
        let is_longer_prefix = (best.0.head.entry_count..head.entry_count).contains(&verified.head.entry_count);
        if is_longer_prefix || verified.contains_head(head) { (verified, bytes) } else { best }
    }
}

#[cfg(test)]
mod tests {
    use cbb_control_state::{Command, Fleet, NewNode};
    use cbb_format::{FleetId, SigningKey};

    use super::*;

    #[test]
    fn lost_members_hold_no_chain_while_enough_others_remain() {
        let mut state = ControlState::new(Fleet { name: "fleet".into(), id: FleetId([0; _]), secret_seed: [0; 32] });
        for index in 1..=5 {
            let (name, public_key) = (format!("node-{index}"), SigningKey::from_seed([index; 32]).get_public_key());
            let (address, api_address, failure_domain) = (name.clone(), name.clone(), name.clone());
            let node =
                NewNode { name, address, api_address, public_key, failure_domain, labels: Default::default(), time: 0 };
            state.apply(Command::AddNode(node)).unwrap();
        }
        let (chain, writer) = (Hash::ZERO, NodeId(1));
        let mut expected = rank_holders(&state, chain, writer);
        for &node in &expected[..2] {
            state.apply(Command::SetNodeStatus { node, status: NodeStatus::Lost, time: 0, actor: "a".into() }).unwrap();
        }
        expected.rotate_left(2);
        assert_eq!(rank_holders(&state, chain, writer), expected);
    }
}
