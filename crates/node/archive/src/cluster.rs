//! What the archive needs to know of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use cbb_expiry::{ExpiryChange, ExpirySet};
use cbb_format::{Hash, RobotId, SequenceRange, SequenceSet, ShardId, StreamKey, Summary, TimeInterval, Timestamp};
use cbb_storage::DamageReport;

use crate::{ArchiveError, ExpiryCounts, RetentionPlan};

/// A leaf of the transparency log.
#[derive(Debug, Clone, Copy)]
pub struct LogLeaf {
    pub sequences: SequenceRange,
    pub last_hash: Hash,
    /// The latest receipt of its records.
    pub received_at: Timestamp,
}

/// A shard of which this node is a replica.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ShardView {
    pub id: ShardId,
    /// In ascending order.
    pub robots: Vec<RobotId>,
    /// The shards that it was split from, whose catalogues have the earlier history of its robots.
    pub ancestors: Vec<ShardId>,
    /// Every shard with the same first ancestor, this one included. They can share objects.
    pub relatives: Vec<ShardId>,
    /// Whether this node writes the shard's objects. Two nodes may believe that at the same time.
    pub is_primary: bool,
}

/// A catalogue entry that deletes data.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExpiryBatch {
    pub shard: ShardId,
    /// The plan that was applied.
    pub plan: Arc<RetentionPlan>,
    pub counts: ExpiryCounts,
    /// The SHA-256 of the catalogue entry, which names every rewritten range.
    pub catalog_digest: Hash,
}

/// The node's view of the control plane.
#[async_trait]
pub trait Cluster: Send + Sync {
    /// Returns the shards of which this node is a replica.
    fn list_shards(&self) -> Vec<ShardView>;

    /// Returns the id of the shared archive, once the cluster has adopted one.
    fn get_archive_id(&self) -> Option<u64>;

    /// Returns once this node knows every change that the cluster has committed before the call.
    async fn confirm_state(&self) -> Result<(), ArchiveError> {
        Ok(())
    }

    /// Adopts the archive with the marker `id` if the nodes confirm it, unless another call has come first.
    async fn adopt_archive(&self, id: u64) -> Result<(), ArchiveError>;

    /// Returns every shard that the cluster knows, if it has ever been restored from a backup or may be rolled back.
    fn list_restored_shards(&self) -> Option<Vec<ShardId>> {
        None
    }

    /// Returns the id of the latest restore from a backup, if there was one.
    fn get_restoration_id(&self) -> Option<u64> {
        None
    }

    /// Returns once the archive has a control state with every robot that `list_shards` has returned.
    async fn archive_registry(&self) -> Result<(), ArchiveError> {
        Ok(())
    }

    /// Returns those of the objects `ids` that a replica of `shard` refers to. It must fail without a quorum.
    async fn select_indexed_objects(&self, shard: ShardId, ids: &BTreeSet<u64>) -> Result<BTreeSet<u64>, String>;

    /// Returns an interval that contains the present time, if two nodes' clocks agree.
    fn get_confirmed_time(&self) -> Option<TimeInterval>;

    /// Returns the confirmed rules and what the holds protect, or nothing if there is no rule.
    async fn plan_retention(&self) -> Result<Option<RetentionPlan>, String>;

    /// Returns a plan with the holds and without a rule, or nothing if nothing has expired or this node must not rewrite now.
    async fn plan_rewrite(&self) -> Result<Option<RetentionPlan>, String>;

    /// Returns `plan` with what the cases and triggers need that it lacks, unless it lacks nothing.
    async fn update_plan(&self, _plan: &Arc<RetentionPlan>) -> Result<Option<Arc<RetentionPlan>>, String> {
        Ok(None)
    }

    /// Precedes the primary's decision of what has expired in `shard`. It returns once the store has every saved record.
    async fn prepare_decision(&self, _shard: &ShardView) -> Result<(), String> {
        Ok(())
    }

    /// Returns the committed expiry set.
    fn get_expiry_set(&self) -> ExpirySet;

    /// Whether the registry gives the chain of `stream` to another robot, as after the reuse of an id.
    fn has_other_owner(&self, _stream: &StreamKey) -> bool {
        false
    }

    /// Commits `changes` to the expiry set. It must fail if a rule, a hold or `case_version` has changed since `plan`.
    async fn extend_expiry_set(&self, plan: &RetentionPlan, changes: Vec<ExpiryChange>) -> Result<(), String>;

    /// Returns the leaves of the transparency log that overlap `sequences`. The search starts at `time`.
    async fn list_leaves(
        &self,
        stream: StreamKey,
        sequences: SequenceRange,
        time: Timestamp,
    ) -> Result<Vec<LogLeaf>, String>;

    /// Returns the entries of the leaves that a proof of `record` needs, if a witness reads the leaves. Such a witness
    /// accepts only its first leaves, which the log can have lost. It must fail while those are unknown.
    async fn find_first_leaves(&self, _record: &Summary) -> Result<Option<SequenceSet>, String> {
        Ok(None)
    }

    /// Logs `batch` before it takes effect. It must fail if a rule or hold has changed since the plan.
    async fn record_expiry(&self, batch: ExpiryBatch) -> Result<(), String>;

    /// Returns the entries of this node's shards of which the loss has been reported.
    fn list_losses(&self) -> StreamSequences;

    /// Reports that every copy of `sequences` is destroyed, and returns once `list_losses` has all that it admits.
    async fn report_losses(&self, sequences: StreamSequences) -> Result<(), ArchiveError>;

    /// Reports damage in the shared archive.
    fn report_damage(&self, report: DamageReport);

    /// Like `report_damage`, but waits for the finding's writes. It must precede a repair, which removes the evidence.
    async fn record_damage(&self, report: DamageReport);
}

/// Sequences by stream.
pub type StreamSequences = BTreeMap<StreamKey, SequenceSet>;
