//! The handle through which the rest of a node uses the log.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_format::{ChainId, RobotId, Seal, ShardId};
use cbb_merkle::{LogEntry, LogProofs};
use cbb_platform::Platform;
use cbb_protocol::Mesh;
use cbb_replica::Replica;
use cbb_storage::Store;

use crate::log_reader::LogReader;
use crate::log_service::LogService;
use crate::{HttpClient, LogError, ProofRequest, Stats, attestation, records, sequencer, tree_builder};

/// A node's part in the transparency log. Clones share it.
#[derive(Clone)]
pub struct Transparency(pub(crate) Arc<LogService>);

impl Transparency {
    /// Starts the tasks of the log. `http` is used only if witnesses or timestamps are configured.
    pub fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        store: Store,
        replica: Replica,
        http: Arc<dyn HttpClient>,
    ) -> Self {
        let log_service = Arc::new(LogService {
            platform,
            mesh,
            control,
            store,
            replica,
            http,
            cache: crate::record_format::RecordCache::new(records::CACHE_BYTES),
            inbox: Default::default(),
            unlogged_counts: Default::default(),
            relog_requests: Default::default(),
            witness_outage_start: Default::default(),
            consistent_witnesses: Default::default(),
            refusing_witnesses: Default::default(),
            is_history_witnessed: Default::default(),
            outages: Default::default(),
            stats: Default::default(),
            tasks: Default::default(),
        });
        records::start(&log_service);
        crate::prover::start(&log_service);
        crate::relog::start(&log_service);
        crate::resumption::start(&log_service);
        crate::cosignatures::start(&log_service);
        sequencer::start(&log_service);
        attestation::start(&log_service);
        log_service.tasks.spawn(tree_builder::supervise_shards(log_service.clone()));
        Self(log_service)
    }

    /// Stops the tasks. Other nodes take over their work.
    pub fn shutdown(&self) {
        self.0.tasks.stop();
    }

    /// Returns the proofs for a bundle.
    pub async fn prove(&self, request: &ProofRequest) -> Result<LogProofs, LogError> {
        self.0.prove(request).await
    }

    /// Has `ranges` logged again, because their leaves cannot prove them. If a request fails, the next export repeats it.
    pub async fn request_leaves(&self, ranges: BTreeMap<cbb_format::StreamKey, cbb_format::SequenceSet>) {
        self.0.request_leaves(&self.0.control.get_state(), ranges).await;
    }

    /// Has the rosters logged at or after `time_ns`. Returns false if that takes longer than `timeout`.
    pub async fn wait_for_rosters(&self, time_ns: i64, timeout: Duration) -> bool {
        let request = ProofRequest { site: Default::default(), window_end_ns: time_ns, ranges: Vec::new(), timeout };
        let state = self.0.wait_until_logged(&request, tokio::time::Instant::now() + timeout).await;
        state.is_ok_and(|state| state.transparency.roster_round.is_some_and(|round| round.time_ns >= time_ns))
    }

    /// Returns the time of the latest rosters that the witnesses have cosigned.
    pub async fn find_witnessed_roster_time(&self) -> Result<Option<i64>, LogError> {
        self.0.find_witnessed_roster_time().await
    }

    /// Returns the leaves that overlap `ranges`. The search starts with the trees of `time_ns`.
    pub async fn list_leaves(
        &self,
        ranges: &[crate::RangeRequest],
        time_ns: i64,
    ) -> Result<Vec<cbb_merkle::RangeLeaf>, LogError> {
        self.0.list_leaves(ranges, time_ns).await
    }

    /// Returns the seals that end the leaves which overlap `ranges`, as far as the trees from about `time_ns` have them.
    pub async fn list_leaf_seals(
        &self,
        ranges: &[crate::RangeRequest],
        time_ns: i64,
    ) -> Result<Vec<(RobotId, Seal)>, LogError> {
        self.0.list_leaf_seals(ranges, time_ns).await
    }

    /// Returns the last sealed entry of each chain that `shard` had logged in its first tree from `time_ns` on.
    pub async fn list_logged_heads(&self, shard: ShardId, time_ns: i64) -> Result<BTreeMap<ChainId, u64>, LogError> {
        self.0.list_logged_heads(shard, time_ns).await
    }

    /// Reads what [`Self::prove`] will need for a window of the site `site_name` that ends at `time_ns`.
    pub async fn prefetch_records(&self, site_name: &str, time_ns: i64) {
        if let Some(site) = self.0.control.get_state().sites.get_by_name(site_name) {
            self.0.prefetch_records(site.id, time_ns).await;
        }
    }

    /// Returns the latest checkpoint of `state` that enough witnesses have cosigned, as a signed note.
    pub async fn read_witnessed_checkpoint(&self, state: &ControlState) -> Result<Option<String>, LogError> {
        Ok(self.0.read_latest_cosigned(state).await?.map(|(_, record)| record.note.clone()))
    }

    /// Returns the entries from `indexes` that the log of `state` has.
    pub async fn read_entries(&self, state: Arc<ControlState>, indexes: Range<u64>) -> Result<Vec<LogEntry>, LogError> {
        LogReader::new(&self.0, state).read_entries(indexes).await
    }

    /// Returns how many saved entries this node has found unlogged and has not logged since.
    pub fn count_unlogged_entries(&self) -> u64 {
        self.0.unlogged_counts.lock().values().sum()
    }

    /// Describes each witness or timestamp authority that fails, if this node is the leader.
    pub fn list_attestation_failures(&self) -> Vec<String> {
        let control = &self.0.control;
        let settings = &control.get_state().transparency.settings;
        if control.is_leader() { self.0.outages.list_failures(settings) } else { Vec::new() }
    }

    /// Returns whether a witness can yet reveal that the cluster was rolled back before this node's start.
    pub async fn awaits_witnesses(&self) -> bool {
        self.0.awaits_witnesses().await
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &Stats {
        &self.0.stats
    }
}
