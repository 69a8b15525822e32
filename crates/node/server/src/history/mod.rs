//! Connects the cold tier to the control plane: shards, retention, holds and operators' jobs.

mod adoption;
mod case_holds;
mod decided_shards;
mod deferred_expiries;
pub mod erasure;
mod erasure_step;
mod hold_check;
mod hold_waits;
mod holds;
mod indexed_objects;
pub mod jobs;
mod losses;
mod pause;
mod replica_calls;
mod salvaged_copies;
mod site_rules;
mod sliced_query;
mod unlinked_ends;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use cbb_api::history::ChangeRetention;
use cbb_archive::{
    Archive, ArchiveError, Cluster, EncryptedObjects, ExpiryBatch, LogLeaf, PlainObjects, RetentionPlan, ShardView,
    StreamSequences,
};
use cbb_consensus::Control;
use cbb_control_state::{
    CaseCommand, Command, ControlState, Expiry, GapState, RetentionCommand, create_expiry_commands,
};
use cbb_expiry::{ExpiryChange, ExpirySet};
use cbb_format::codec::compute_checksum;
use cbb_format::{
    ChainId, Citation, Finding, FindingKind, SequenceRange, SequenceSet, ShardId, StreamKey, Summary, TimeInterval,
    Timestamp,
};
use cbb_platform::{Clock, Platform};
use cbb_storage::{DamageReport, Store};
use cbb_transparency::{ProofRequest, RangeRequest};

use self::pause::{is_retention_paused, may_delete_unattended};
use crate::Node;
use crate::config::NodeConfig;
use crate::node_state::archiver::StateArchiver;
use crate::operations::archived_state::archive_state;
use crate::operations::lineage::check_deletion;

pub use crate::node_state::history::History;
pub use hold_check::list_expired_robots;
pub(crate) use hold_waits::list_hold_problems;
pub use pause::find_retention_pause;
pub use salvaged_copies::{CopyStatus, find_salvaged_copies};
pub use site_rules::create_rule_command;
pub use unlinked_ends::find_unlinked_starts;

/// Attaches the cold tier to `store`. This must precede recovery, which imports the catalogue.
/// The caller passes the [`NodeCluster`] to [`connect_node`].
pub(crate) fn start_history(
    platform: &Platform,
    config: &NodeConfig,
    control: &Control,
    store: &Store,
) -> Result<(History, Arc<NodeCluster>), ArchiveError> {
    let fleet = control.get_state().fleet.clone();
    let cluster = Arc::new(NodeCluster {
        control: control.clone(),
        clock: platform.clock.clone(),
        node: OnceLock::new(),
        plan_updater: Default::default(),
    });
    let (backend, states) = (config.archive.create_backend(&config.data_directory, fleet.id)?, control.subscribe());
    let get_archive_id = move || states.borrow().archive_id;
    let plain_objects = PlainObjects::new(backend.clone(), get_archive_id.clone()).map(Arc::new);
    let objects = EncryptedObjects::new(platform.clone(), backend.clone(), &fleet.secret_seed, get_archive_id);
    let archive = Archive::start(
        platform.clone(),
        store.clone(),
        cluster.clone(),
        backend,
        fleet.get_digest_secret(),
        config.archive.to_options(),
    )?;
    let history = History {
        archive,
        jobs: Default::default(),
        erasures: Default::default(),
        hold_waits: Default::default(),
        decision_times: Default::default(),
        state_archiver: StateArchiver::new(objects),
        plain_objects,
    };
    Ok((history, cluster))
}

/// Lets the cold tier use the components that started after it.
pub(crate) fn connect_node(node: &Arc<Node>, cluster: &NodeCluster) {
    let _ = cluster.node.set(Arc::downgrade(node));
    node.tasks.spawn(deferred_expiries::decide_deferred_expiries(Arc::downgrade(node)));
    node.tasks.spawn(hold_waits::update_hold_waits(Arc::downgrade(node)));
    jobs::register_handler(node);
    erasure::start_following(node);
    hold_check::register_handler(node);
    salvaged_copies::register_handler(node);
    unlinked_ends::register_handler(node);
    adoption::register_handler(node);
    indexed_objects::register_handler(node);
}

/// What the cold tier sees of the cluster.
pub(crate) struct NodeCluster {
    control: Control,
    clock: Arc<dyn Clock>,
    node: OnceLock<Weak<Node>>,
    plan_updater: case_holds::PlanUpdater,
}

impl NodeCluster {
    /// Logs `report`, and returns its finding.
    fn create_damage_finding(&self, report: &DamageReport) -> Finding {
        let detail = format!("{} in the archive is damaged: {}", report.path, report.reason);
        tracing::error!(detail, "the archive is damaged");
        Finding {
            discriminator: (report.kind as u64) << 32 | u64::from(compute_checksum(report.path.as_bytes())),
            ..Finding::new(FindingKind::StorageDamage, self.control.get_node_id(), self.clock.get_wall_time(), detail)
        }
    }

    /// Fails if this cluster's state can lack a hold.
    async fn check_deletion(&self) -> Result<(), String> {
        check_deletion(&*self.get_node()?, false).await
    }

    fn get_node(&self) -> Result<Arc<Node>, String> {
        (self.node.get().and_then(Weak::upgrade)).ok_or_else(|| "the node is starting or stopping".into())
    }
}

#[async_trait::async_trait]
impl Cluster for NodeCluster {
    fn list_shards(&self) -> Vec<ShardView> {
        let (state, node_id, node) = (self.control.get_state(), self.control.get_node_id(), self.get_node());
        let get_root = |id| state.list_shard_ancestors(id).pop().unwrap_or(id);
        let create_view = |shard: &Arc<cbb_control_state::Shard>| {
            let mut robots: Vec<_> = state.robots.iter_shard(shard.id).map(|robot| robot.id).collect();
            robots.sort_unstable();
            let site_shards = state.shards.iter_site(shard.site).map(|other| other.id);
            ShardView {
                id: shard.id,
                robots,
                ancestors: state.list_shard_ancestors(shard.id),
                relatives: site_shards.filter(|other| get_root(*other) == get_root(shard.id)).collect(),
                is_primary: node.as_ref().is_ok_and(|node| node.replica.is_primary(shard.id)),
            }
        };
        state.shards.iter_node(node_id).map(create_view).collect()
    }

    fn get_archive_id(&self) -> Option<u64> {
        self.control.get_state().archive_id
    }

    async fn confirm_state(&self) -> Result<(), ArchiveError> {
        self.control
            .confirm_version_across_election()
            .await
            .map(drop)
            .map_err(|error| ArchiveError::Unconfirmed(error.to_string()))
    }

    async fn adopt_archive(&self, id: u64) -> Result<(), ArchiveError> {
        adoption::adopt_archive(&*self.get_node().map_err(ArchiveError::Unconfirmed)?, id).await
    }

    fn list_restored_shards(&self) -> Option<Vec<ShardId>> {
        let state = self.control.get_state();
        let has_compared = self.get_node().is_ok_and(|node| node.history.state_archiver.markers.has_compared());
        let may_lack_shards = !state.restorations.is_empty()
            || !state.list_gaps().is_empty()
            || state.archive_id.is_some() && !has_compared;
        may_lack_shards.then(|| state.shards.iter().map(|shard| shard.id).collect())
    }

    fn get_restoration_id(&self) -> Option<u64> {
        // The history that closes a gap brings robots whose archived records the catalogue's import has skipped.
        let state = self.control.get_state();
        let closed_count = state.list_gaps().iter().filter(|gap| gap.state == GapState::Closed).count() as u64;
        let id = state.restorations.last().map(|restoration| restoration.id);
        (id.is_some() || closed_count > 0).then(|| id.unwrap_or(0).wrapping_add(closed_count))
    }

    async fn archive_registry(&self) -> Result<(), ArchiveError> {
        let node = self.get_node().map_err(ArchiveError::ControlState)?;
        archive_state(&node, self.control.get_state().registry_version).await.map(drop)
    }

    async fn select_indexed_objects(&self, shard: ShardId, ids: &BTreeSet<u64>) -> Result<BTreeSet<u64>, String> {
        indexed_objects::select_indexed_objects(&*self.get_node()?, shard, ids).await
    }

    fn get_confirmed_time(&self) -> Option<TimeInterval> {
        self.get_node().ok()?.replica.get_time_interval()
    }

    async fn plan_retention(&self) -> Result<Option<RetentionPlan>, String> {
        let state = self.control.get_state();
        if !state.has_retention_rule() {
            return Ok(None);
        }
        let node = self.get_node()?;
        if is_retention_paused(&node) {
            return Ok(None);
        }
        check_deletion(&node, true).await?;
        let plan = plan_retention(&node, RuleChoice::Scheduled).await?;
        // Unlike a pause, an error repeats the pass soon.
        let is_permitted = plan.is_some() && may_delete_unattended(&node).await?;
        Ok(plan.filter(|_| is_permitted))
    }

    async fn plan_rewrite(&self) -> Result<Option<RetentionPlan>, String> {
        let (state, Ok(node)) = (self.control.get_state(), self.get_node()) else { return Ok(None) };
        let has_expiry = !state.expiry_set.is_empty() || !state.retention.expiries.is_empty();
        // A running job may be this node's part of the command that has extended the set.
        let is_idle = node.is_ready() && node.get_confirmed_time().is_some() && node.history.jobs.count_running() == 0;
        if !has_expiry || !is_idle || is_retention_paused(&node) || state.check_deletion().is_err() {
            return Ok(None);
        }
        self.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
        Ok(Some(plan_holds(&node, &self.control.get_state()).await))
    }

    async fn update_plan(&self, plan: &Arc<RetentionPlan>) -> Result<Option<Arc<RetentionPlan>>, String> {
        Ok(self.plan_updater.update_plan(&*self.get_node()?, plan).await)
    }

    async fn prepare_decision(&self, shard: &ShardView) -> Result<(), String> {
        decided_shards::prepare_decision(&*self.get_node()?, shard).await
    }

    fn get_expiry_set(&self) -> ExpirySet {
        self.control.get_state().expiry_set.clone()
    }

    fn has_other_owner(&self, stream: &StreamKey) -> bool {
        self.control.get_state().robots.get_by_chain(&stream.chain).is_some_and(|owner| owner.id != stream.robot)
    }

    async fn extend_expiry_set(&self, plan: &RetentionPlan, changes: Vec<ExpiryChange>) -> Result<(), String> {
        self.check_deletion().await?;
        for command in create_expiry_commands(Some(plan.policy_version), &changes) {
            let check = Command::Case(CaseCommand::CheckHoldVersion(plan.case_version));
            self.control.propose(Command::Atomic(vec![check, command])).await.map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    async fn list_leaves(
        &self,
        stream: StreamKey,
        sequences: SequenceRange,
        time: Timestamp,
    ) -> Result<Vec<LogLeaf>, String> {
        let range = RangeRequest { robot: stream.robot, chain: stream.chain, sequences };
        let leaves =
            self.get_node()?.transparency.list_leaves(&[range], time).await.map_err(|error| error.to_string())?;
        Ok(Vec::from_iter(leaves.into_iter().map(|leaf| LogLeaf {
            sequences: SequenceRange::new(leaf.first_sequence, leaf.last_sequence),
            last_hash: cbb_format::Hash(leaf.last_hash),
            received_at: leaf.last_received_ns,
        })))
    }

    async fn find_first_leaves(&self, record: &Summary) -> Result<Option<SequenceSet>, String> {
        let (node, state) = (self.get_node()?, self.control.get_state());
        let policy = state.transparency.settings.build_policy();
        if !policy.witnesses.iter().any(|key| key.reads_leaves()) {
            return Ok(None);
        }
        let (stream, sequences) = (record.stream, record.range.sequences);
        let ranges = vec![RangeRequest { robot: stream.robot, chain: stream.chain, sequences }];
        let request = ProofRequest { site: None, window_end_ns: record.received_at, ranges, timeout: Duration::ZERO };
        let proofs = node.transparency.prove(&request).await.map_err(|error| error.to_string())?;
        let leaves = cbb_evidence::find_first_leaf_sequences(&proofs, &policy, state.fleet.id, stream, sequences);
        leaves.map(Some).ok_or_else(|| format!("a witness has stated no first leaf for sequences {sequences}"))
    }

    async fn record_expiry(&self, batch: ExpiryBatch) -> Result<(), String> {
        let node = self.get_node()?;
        self.check_deletion().await?;
        let expiry = Expiry {
            shard: batch.shard,
            node: node.id,
            time: node.get_wall_time(),
            policy_version: batch.plan.policy_version,
            redacted_events: batch.counts.redacted_events,
            deleted_entries: batch.counts.deleted_entries,
            catalog_digest: batch.catalog_digest,
        };
        let command = Command::Retention(RetentionCommand::RecordExpiry(expiry));
        self.control.propose(command).await.map(drop).map_err(|error| error.to_string())
    }

    fn list_losses(&self) -> StreamSequences {
        losses::list_losses(&self.control)
    }

    async fn report_losses(&self, sequences: StreamSequences) -> Result<(), ArchiveError> {
        losses::report_losses(&*self.get_node().map_err(ArchiveError::Loss)?, sequences).await
    }

    fn report_damage(&self, report: DamageReport) {
        let (finding, control) = (self.create_damage_finding(&report), self.control.clone());
        let Ok(node) = self.get_node() else { return };
        node.tasks.spawn(async move { drop(control.report_finding(finding).await) });
    }

    async fn record_damage(&self, report: DamageReport) {
        // Reads need the repair also on a node without a peer.
        if let Err(error) = self.control.report_finding(self.create_damage_finding(&report)).await {
            tracing::warn!(%error, path = report.path, "repairing damage whose finding is not durable on two nodes");
        }
    }
}

/// Which rules a pass applies.
pub(crate) enum RuleChoice {
    /// Those whose grace period has ended.
    Scheduled,
    /// The latest, after an optional change.
    Latest(Option<ChangeRetention>),
}

/// Returns the plan for the confirmed rules, unless there is no rule.
pub(crate) async fn plan_retention(node: &Node, choice: RuleChoice) -> Result<Option<RetentionPlan>, String> {
    node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
    let state = node.control.get_state();
    let mut rules = ControlState::clone(&state);
    if let RuleChoice::Latest(Some(change)) = &choice {
        let result = create_rule_command(&rules, change, 0).and_then(|command| rules.apply(command));
        result.map_err(|error| error.to_string())?;
    }
    if !rules.has_retention_rule() {
        return Ok(None);
    }
    // One wrong clock must not expire anything early.
    let now = node.replica.get_time_interval().ok_or("no two nodes agree on the time")?.earliest;
    let compute_cutoffs = |site| match choice {
        RuleChoice::Scheduled => rules.resolve_scheduled_rules(site, now).compute_cutoffs(now),
        RuleChoice::Latest(_) => rules.resolve_rules(site).compute_cutoffs(now),
    };
    let cutoffs = compute_cutoffs(None);
    let site_cutoffs = BTreeMap::from_iter(rules.site_retention.keys().map(|id| (*id, compute_cutoffs(Some(*id)))));
    if site_cutoffs.values().chain([&cutoffs]).all(|cutoffs| *cutoffs == Default::default()) {
        return Ok(None);
    }
    let site_rules = site_rules::list_site_rules(&state, &cutoffs, &site_cutoffs, now);
    let (type_cutoffs, default_cutoff) = (cutoffs.type_cutoffs, cutoffs.default_cutoff);
    Ok(Some(RetentionPlan { type_cutoffs, default_cutoff, site_rules, ..plan_holds(node, &state).await }))
}

/// Returns the sequences at which a later boot has replaced a cited entry. Their headers prove the status `lost_tail`.
fn list_lost_tail_targets(state: &ControlState) -> BTreeMap<ChainId, SequenceSet> {
    let mut targets = BTreeMap::<ChainId, SequenceSet>::new();
    let findings =
        state.findings.iter().map(|record| &record.finding).filter(|finding| finding.kind == FindingKind::LostTail);
    for Citation { token, .. } in findings.filter_map(|finding| Citation::from_bytes(&finding.evidence).ok()) {
        targets.entry(token.chain).or_default().insert(SequenceRange::new(token.sequence, token.sequence));
    }
    targets
}

/// As [`RetentionPlan::restarted_chains`]. An enrolment adds the key and the chain in one command.
fn iter_restarted_chains(robot: &cbb_control_state::Robot) -> impl Iterator<Item = ChainId> {
    let later_chains = robot.chains.iter().skip(1);
    later_chains.filter(|chain| robot.keys.iter().all(|key| key.added_at != chain.registered_at)).map(|chain| chain.id)
}

/// Returns a plan without a rule, with what retention must keep according to the confirmed `state`.
async fn plan_holds(node: &Node, state: &Arc<ControlState>) -> RetentionPlan {
    let mut plan = RetentionPlan {
        policy_version: state.retention.get_policy_version(&state.holds),
        kept_headers: list_lost_tail_targets(state),
        // Their chains hold the transparency log, which later proofs need.
        exempt_robots: state.robots.iter().filter(|robot| robot.is_recorder).map(|robot| robot.id).collect(),
        losses: losses::list_chain_losses(state),
        restarted_chains: state.robots.iter().flat_map(|robot| iter_restarted_chains(robot)).collect(),
        suspended_robots: (state.robots.iter().map(|robot| robot.id))
            .filter(|robot| state.was_suspended(*robot, i64::MIN, i64::MAX))
            .collect(),
        ..RetentionPlan::default()
    };
    for hold in state.holds.iter().filter(|hold| hold.released_at.is_none()) {
        holds::protect_hold(node, state, &hold.name, &hold.selection, &mut plan).await;
    }
    case_holds::protect_cases(node, state, 0, &mut plan).await;
    plan
}
