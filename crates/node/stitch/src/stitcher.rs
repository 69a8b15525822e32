//! The stitcher's handle, its shared state, and its checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cbb_consensus::Control;
use cbb_format::{SequenceSet, ShardId, StreamKey};
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Mesh;
use cbb_replica::Replica;
use cbb_storage::Store;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::messages::{CheckCitations, ExchangeCheckpoints, InspectTarget};
use crate::shared::{Counters, StitcherOptions, StitcherState, is_stitched};
use crate::worker::run_worker;

/// One node's share of the stitching. Totals count from the node's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StitcherStatus {
    /// Citations that matched their target.
    pub resolved_count: u64,
    /// Citations that contradict their target.
    pub mismatch_count: u64,
    /// Citations of entries that were lost in a restart.
    pub lost_tail_count: u64,
    /// Citations whose target has not been examined.
    pub pending_count: u64,
    /// The part of `pending_count` that is on disk.
    pub spilled_count: u64,
    /// Held entries of this primary's shards whose citations have not had their first check.
    pub unstitched_entry_count: u64,
}

/// A node's stitcher. It stops when it is dropped.
pub struct Stitcher {
    shared: Arc<StitcherState>,
    tasks: TaskGroup,
}

/// Tells which citations a node's stitcher has found to match.
#[derive(Clone)]
pub struct Verdicts(std::sync::Weak<StitcherState>);

impl Verdicts {
    /// Returns the entries of `stream`, as this node holds it, each of whose citations matched a stored entry.
    /// The caller must then check that the stream has not forked.
    pub fn list_confirmed_entries(&self, stream: &StreamKey) -> SequenceSet {
        let list = |shared: Arc<StitcherState>| shared.progress.lock().get(stream).map(|source| source.get_confirmed());
        self.0.upgrade().and_then(list).unwrap_or_default()
    }
}

impl Stitcher {
    /// Returns a handle on the verdicts.
    pub fn get_verdicts(&self) -> Verdicts {
        Verdicts(Arc::downgrade(&self.shared))
    }

    /// Starts stitching the shards that this node is the primary of.
    pub fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        store: Store,
        replica: Replica,
        options: StitcherOptions,
    ) -> Self {
        let shared = Arc::new(StitcherState {
            digest_secret: control.get_state().fleet.get_digest_secret(),
            platform,
            mesh,
            control,
            store,
            replica,
            options,
            progress: Mutex::default(),
            digest_file: Default::default(),
            counters: Counters::default(),
            recent_lost_tokens: Mutex::default(),
        });
        register_handlers(&shared);
        let tasks = TaskGroup::default();
        tasks.spawn(run_worker(shared.clone()));
        Self { shared, tasks }
    }

    /// Stops the stitcher and saves its checkpoint.
    pub async fn shutdown(&self) {
        self.tasks.stop();
        let _ = self.shared.save_checkpoint().await;
    }

    /// Returns the number of pending citations of each shard's robots. Two nodes without a link can both be a shard's primary.
    pub fn count_pending_by_shard(&self) -> BTreeMap<ShardId, u64> {
        let (state, mut counts) = (self.shared.control.get_state(), BTreeMap::new());
        for source in self.shared.progress.lock().sources.iter().filter(|source| source.has_pending()) {
            if let Some(robot) = state.robots.get(source.stream.robot) {
                *counts.entry(robot.shard).or_default() += source.count_pending();
            }
        }
        counts
    }

    /// Returns the counters and the work that is left.
    pub fn get_status(&self) -> StitcherStatus {
        let shared = &self.shared;
        let (state, counters) = (shared.control.get_state(), &shared.counters);
        let shards = shared.list_primary_shards(&state);
        let mut streams = shared.store.list_all_streams();
        streams.retain(|status| is_stitched(&state, &shards, &status.key));
        let unexamined_count: u64 = streams.iter().map(|status| shared.find_unexamined(status).get_count()).sum();
        StitcherStatus {
            resolved_count: counters.resolved_count.load(Ordering::Relaxed),
            mismatch_count: counters.mismatch_count.load(Ordering::Relaxed),
            lost_tail_count: counters.lost_tail_count.load(Ordering::Relaxed),
            pending_count: counters.pending_count.load(Ordering::Relaxed),
            spilled_count: counters.spilled_count.load(Ordering::Relaxed),
            unstitched_entry_count: unexamined_count + counters.round_entry_count.load(Ordering::Relaxed),
        }
    }
}

fn register_handlers(shared: &Arc<StitcherState>) {
    let this = shared.clone();
    shared.mesh.register(move |_, request: CheckCitations| {
        let this = this.clone();
        async move { this.check_citations(request).await }
    });
    let this = shared.clone();
    shared.mesh.register(move |_, InspectTarget { stream, token }| {
        let this = this.clone();
        async move { this.inspect_target(stream, token).await.map_err(|error| error.to_string()) }
    });
    let this = shared.clone();
    shared.mesh.register(move |caller, ExchangeCheckpoints(checkpoint)| {
        this.progress.lock().merge_checkpoint(checkpoint);
        std::future::ready(this.create_checkpoint_for(caller))
    });
}
