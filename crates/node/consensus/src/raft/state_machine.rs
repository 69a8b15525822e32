//! Applies committed entries to the control state, publishes it, and keeps its snapshot.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cbb_control_state::{ControlState, Fleet, Outcome, Version1State, Version2State, Version3State};
use cbb_format::FleetId;
use cbb_platform::{Platform, WorkClass};
use futures::{Stream, TryStreamExt};
use imbl::{OrdMap, Vector};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::log_store::{Log, LogRecord};
use super::{CommandResults, Entry, LogId, Proposal, StoredMembership, Types};
use crate::ControlError;
use crate::encoding::{Frame, append_frame, decode, read_optional_file, replace_file};
use crate::journal::{Journal, WRITE_RETRY_INTERVAL};

/// The name of the snapshot's file in the control directory.
pub(crate) const SNAPSHOT_FILE_NAME: &str = "snapshot";
/// How many outcomes are remembered to answer retried proposals.
const MAX_REMEMBERED_OUTCOMES: usize = 65_536;
/// A snapshot is due after this many bytes of commands, or an eighth of its size if that is more.
const MIN_BYTES_BETWEEN_SNAPSHOTS: usize = 2 << 20;

/// A snapshot whose data is the contents of the snapshot file.
pub(crate) type Snapshot = SnapshotOf<Types, Bytes>;

/// The results of the latest proposals, which make a retry harmless.
#[derive(Clone, Default, Serialize, Deserialize)]
struct RecentProposals {
    results: OrdMap<u128, CommandResults>,
    order: Vector<u128>,
    outcome_count: usize,
}

impl RecentProposals {
    fn insert(&mut self, id: u128, results: CommandResults) {
        let count_outcomes = |results: &CommandResults| -> usize {
            let count = |result: &Result<_, _>| {
                if let Ok(Outcome::Atomic(parts)) = result { parts.len() } else { 0 }
            };
            results.len() + results.iter().map(count).sum::<usize>()
        };
        while self.outcome_count > MAX_REMEMBERED_OUTCOMES
            && let Some(oldest) = self.order.pop_front()
        {
            self.outcome_count -= self.results.remove(&oldest).as_ref().map_or(0, count_outcomes);
        }
        self.outcome_count += count_outcomes(&results);
        self.order.push_back(id);
        self.results.insert(id, results);
    }
}

/// The result of applying the log up to `log_id`. A snapshot is its encoding.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    pub log_id: Option<LogId>,
    pub membership: StoredMembership,
    pub state: ControlState,
    recent: RecentProposals,
}

impl AppliedState {
    pub fn new(log_id: Option<LogId>, membership: StoredMembership, state: ControlState) -> Self {
        Self { log_id, membership, state, recent: RecentProposals::default() }
    }

    /// Returns the state of a node with an empty disk. It has version 0, and callers never see it.
    fn create_empty() -> Self {
        let fleet = Fleet { name: String::new(), id: FleetId([0; 16]), secret_seed: [0; 32] };
        Self::new(None, StoredMembership::default(), ControlState::new(fleet))
    }

    /// Decodes a snapshot, or returns `None` if its checksum does not match.
    pub fn decode_snapshot(bytes: &[u8], path: &Path) -> Result<Option<Self>, ControlError> {
        let decode_frame = |frame: Frame<'_>| match frame.version {
            1 => frame.decode(path).map(|fields: (_, _, Version1State, _)| Self::from_earlier_version(fields)),
            2 => frame.decode(path).map(|fields: (_, _, Version2State, _)| Self::from_earlier_version(fields)),
            3 => frame.decode(path).map(|fields: (_, _, Version3State, _)| Self::from_earlier_version(fields)),
            _ => frame.decode(path),
        };
        Frame::parse(bytes).map(decode_frame).transpose()
    }

    fn from_earlier_version(
        (log_id, membership, state, recent): (
            Option<LogId>,
            StoredMembership,
            impl Into<ControlState>,
            RecentProposals,
        ),
    ) -> Self {
        Self { log_id, membership, state: state.into(), recent }
    }

    pub fn encode_snapshot(&self) -> Snapshot {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, self);
        Snapshot { meta: self.get_meta(), snapshot: bytes.into() }
    }

    fn get_meta(&self) -> SnapshotMetaOf<Types> {
        SnapshotMetaOf::<Types> { last_log_id: self.log_id, last_membership: self.membership.clone() }
    }

    fn apply_entry(&mut self, entry: Entry) -> io::Result<CommandResults> {
        if matches!(entry.payload, EntryPayload::Blank) {
            self.state.end_era();
        }
        self.log_id = Some(entry.log_id);
        self.state.version = entry.log_id.index;
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => self.membership = StoredMembership::new(self.log_id, membership),
            EntryPayload::Normal(proposal) => return self.apply_proposal(proposal),
        }
        Ok(CommandResults::default())
    }

    /// Fails on a command of a later release: skipping it would make this node's state diverge.
    fn apply_proposal(&mut self, proposal: Proposal) -> io::Result<CommandResults> {
        if let Some(results) = self.recent.results.get(&proposal.id) {
            return Ok(results.clone());
        }
        let version = self.state.version;
        let results = proposal.commands.iter().map(|bytes| Ok(self.state.apply_at(version, decode(bytes)?)));
        let results = Arc::new(results.collect::<io::Result<Vec<_>>>()?);
        self.recent.insert(proposal.id, results.clone());
        Ok(results)
    }
}

/// The node's applied state and snapshot, shared between openraft and the rest of the crate.
pub(crate) struct StateStore {
    platform: Platform,
    snapshot_path: PathBuf,
    log: Arc<Journal<Log>>,
    applied: Mutex<AppliedState>,
    snapshot: Mutex<Option<Snapshot>>,
    /// Orders the writes of a snapshot that was built here and one that a peer sent.
    snapshot_writer: tokio::sync::Mutex<()>,
    bytes_since_snapshot: AtomicUsize,
    pub published: watch::Sender<Arc<ControlState>>,
    /// Whether the snapshot was damaged or missing when the store was opened.
    pub was_damaged: bool,
}

impl StateStore {
    /// Loads the snapshot in `directory`, and discards the entries of `log` unless they continue it.
    pub async fn open(
        platform: &Platform,
        directory: &Path,
        log: Arc<Journal<Log>>,
    ) -> Result<Arc<Self>, ControlError> {
        let path = directory.join(SNAPSHOT_FILE_NAME);
        let bytes = read_optional_file(platform, &path).await?.map(|(contents, _)| Bytes::from(contents));
        let decoded = bytes.as_ref().map(|bytes| AppliedState::decode_snapshot(bytes, &path)).transpose()?.flatten();
        let was_damaged = decoded.is_none() && (bytes.is_some() || log.lock().applied.is_some());
        if was_damaged {
            tracing::error!(path = %path.display(), "the control snapshot is damaged or missing; fetching a peer's");
        }
        let snapshot =
            decoded.as_ref().zip(bytes).map(|(state, snapshot)| Snapshot { meta: state.get_meta(), snapshot });
        let applied = decoded.unwrap_or_else(AppliedState::create_empty);
        if !log.lock().continues_from(applied.log_id) {
            log.append(LogRecord::Reset(applied.log_id));
        }
        Ok(Arc::new(Self {
            platform: platform.clone(),
            snapshot_path: path,
            log,
            published: watch::Sender::new(Arc::new(applied.state.clone())),
            applied: Mutex::new(applied),
            snapshot: Mutex::new(snapshot),
            snapshot_writer: tokio::sync::Mutex::new(()),
            bytes_since_snapshot: AtomicUsize::new(0),
            was_damaged,
        }))
    }

    pub fn get_state(&self) -> Arc<ControlState> {
        self.published.borrow().clone()
    }

    /// Returns the state that the node last published, without starting Raft.
    pub fn replay_log(&self) -> io::Result<AppliedState> {
        let (mut applied, log) = (self.applied.lock().clone(), self.log.lock());
        while let entries @ [_, ..] = &log.read_message(applied.log_id.next_index(), log.applied.next_index())[..] {
            entries.iter().try_for_each(|entry| applied.apply_entry(entry.clone()).map(drop))?;
        }
        Ok(applied)
    }

    pub fn get_log_id(&self) -> Option<LogId> {
        self.applied.lock().log_id
    }

    /// Returns the log id, the membership and the era of one applied state, if that state has an era.
    pub fn get_applied_era(&self) -> Option<(LogId, StoredMembership, u64)> {
        let applied = self.applied.lock();
        Some((applied.log_id?, applied.membership.clone(), applied.state.lineage.get_current_era()?))
    }

    pub fn get_snapshot(&self) -> Option<Snapshot> {
        self.snapshot.lock().clone()
    }

    /// Whether replaying the log would slow a restart noticeably.
    pub fn is_snapshot_due(&self) -> bool {
        let snapshot_size = self.snapshot.lock().as_ref().map_or(0, |snapshot| snapshot.snapshot.len());
        self.bytes_since_snapshot.load(Ordering::Relaxed) > MIN_BYTES_BETWEEN_SNAPSHOTS.max(snapshot_size / 8)
    }

    /// Waits until the published state has at least `version`.
    pub async fn wait_for_version(&self, version: u64) {
        // The sender is a field of `self`, so the channel cannot close.
        let _ = self.published.subscribe().wait_for(|state| state.version >= version).await;
    }

    /// Publishes `applied`, which must be durable: peers treat a published version as a fence.
    fn publish(&self, applied: AppliedState) {
        let state = Arc::new(applied.state.clone());
        *self.applied.lock() = applied;
        self.published.send_replace(state);
    }

    /// Writes `snapshot` unless a later one is on disk, retrying for as long as the disk fails.
    async fn save_snapshot(&self, snapshot: Snapshot) {
        let _writer = self.snapshot_writer.lock().await;
        if self.get_snapshot().is_some_and(|current| current.meta.last_log_id >= snapshot.meta.last_log_id) {
            return;
        }
        while let Err(error) = replace_file(&self.platform, &self.snapshot_path, snapshot.snapshot.clone()).await {
            tracing::error!(path = %self.snapshot_path.display(), %error, "cannot write the snapshot; retrying");
            tokio::time::sleep(10 * WRITE_RETRY_INTERVAL).await;
        }
        *self.snapshot.lock() = Some(snapshot);
    }
}

/// Adapts the [`StateStore`] to openraft.
#[derive(Clone)]
pub(crate) struct StateMachine(pub Arc<StateStore>);

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.0.applied.lock();
        Ok((applied.log_id, applied.membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let store = &self.0;
        let (entries, responders): (Vec<Entry>, Vec<_>) = entries.try_collect().await?;
        for entry in &entries {
            if let EntryPayload::Normal(proposal) = &entry.payload {
                store.bytes_since_snapshot.fetch_add(proposal.get_size(), Ordering::Relaxed);
            }
        }
        let Some(last_id) = entries.last().map(|entry| entry.log_id) else {
            return Ok(());
        };
        // At a restart the entries are replayed from the journal, which must not have to be
        // writable for that: a node with a full disk still serves what it holds.
        let is_replay = store.log.lock().applied >= Some(last_id);
        if !is_replay {
            store.log.append(LogRecord::Applied(last_id));
        }
        let mut applied = store.applied.lock().clone();
        let job = move || {
            let results: io::Result<Vec<_>> = entries.into_iter().map(|entry| applied.apply_entry(entry)).collect();
            results.map(|results| (applied, results))
        };
        let (applied, results) = store.platform.run_blocking(WorkClass::Live, job).await?;
        if !is_replay {
            store.log.sync().await;
        }
        store.publish(applied);
        for (responder, results) in responders.into_iter().zip(results) {
            if let Some(responder) = responder {
                responder.send(results);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, bytes: Bytes) -> io::Result<()> {
        let (path, encoded) = (self.0.snapshot_path.clone(), bytes.clone());
        let job = move || AppliedState::decode_snapshot(&encoded, &path);
        let applied = self.0.platform.run_blocking(WorkClass::Reserved, job).await.map_err(io::Error::other)?;
        let applied = applied.ok_or_else(|| io::Error::other("checksum mismatch in a received snapshot"))?;
        self.0.save_snapshot(Snapshot { meta: meta.clone(), snapshot: bytes }).await;
        self.0.bytes_since_snapshot.store(0, Ordering::Relaxed);
        self.0.publish(applied);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.get_snapshot())
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let applied = self.0.applied.lock().clone();
        self.0.bytes_since_snapshot.store(0, Ordering::Relaxed);
        let snapshot = self.0.platform.run_blocking(WorkClass::Reserved, move || applied.encode_snapshot()).await;
        self.0.save_snapshot(snapshot.clone()).await;
        Ok(snapshot)
    }
}
