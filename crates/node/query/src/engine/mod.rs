//! The query engine of one node: its shared state, and the attempts of each query.

mod admission;
mod starvation;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_evidence::{Answer, EvidenceError, Selection, SiteScope};
use cbb_format::ChainId;
use cbb_platform::FairPool;
use cbb_replica::Replica;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::admission::{Admission, SiteSlots, register_arbiter};
use crate::evaluation::session::QuerySession;
use crate::evaluation::timing::PhaseTimer;
use crate::reading::fetch::Fetcher;
use crate::reading::planner::Planner;
use crate::response::body::BodyLease;
use crate::response::slots::SlotPool;
use crate::rpc::cluster::Cluster;
use crate::rpc::replica_client::ReplicaClient;
use crate::rpc::shard_client::ShardClient;
use crate::{QueryError, QueryOptions, QueryResult, QueryStats, SizeExcess};

/// A query starts again when a replica set changes or a replica fails under it.
const MAX_ATTEMPTS: usize = 3;
/// For this long, an attempt during which the shard map changed does not count. A drain changes it many times in a row.
const SHARD_MOVE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a query waits for the registration of a saved chain. It covers an election.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(8);
/// A query that finds no space is too large only if others hold at most one part in this many of that space.
const NEGLIGIBLE_SPACE_DIVISOR: u64 = 16;
/// The open streams of one node, above which only a user with less than an equal share gets another.
pub(crate) const MAX_OPEN_STREAMS: usize = 128;
/// The segments that streams decode at once have one part in this many of `memory_bytes`. Each takes about four times its size.
const STREAM_LOAD_DIVISOR: u64 = 4;
/// The most scans whose rows one node sends at once.
pub(crate) const MAX_OPEN_SCANS: usize = 4;

pub(crate) struct Engine {
    pub(crate) cluster: Arc<Cluster>,
    replica: Replica,
    pub(crate) options: Arc<QueryOptions>,
    pub(crate) stats: Arc<QueryStats>,
    /// One for each query or part, until its response ends.
    pub(crate) open_slots: SlotPool,
    pub(crate) site_slots: SiteSlots,
    /// One for each open event stream.
    pub(crate) stream_slots: SlotPool,
    /// The bytes of the segments that event streams are loading.
    pub(crate) stream_load_pool: FairPool,
    /// One for each scan whose rows are being sent.
    pub(crate) scan_slots: SlotPool,
    pub(crate) memory_shortage: watch::Sender<()>,
    /// For each robot name, the last chain that was not registered in time. While it is still
    /// unregistered, no query waits for that robot.
    overdue_chains: Mutex<BTreeMap<String, ChainId>>,
}

fn count_used_bytes() -> u64 {
    cbb_spill::get_heap_bytes() + cbb_spill::get_file_bytes()
}

impl Engine {
    /// Makes the `error` of an ended query retryable if other queries held the space that it lacked.
    /// `initial_bytes` were in use at its start.
    fn account_for_other_queries(&self, error: QueryError, initial_bytes: u64) -> QueryError {
        let QueryError::TooLarge(SizeExcess::OutOfSpace(cause)) = &error else { return error };
        // The query's own jobs can still hold memory, and the query holds one slot.
        let has_other_queries = self.open_slots.count_held() > 1;
        let other_bytes = initial_bytes.max(if has_other_queries { count_used_bytes() } else { 0 });
        if other_bytes <= cause.used_bytes / NEGLIGIBLE_SPACE_DIVISOR {
            return error;
        }
        self.memory_shortage.send_replace(());
        QueryError::Overloaded(format!("other queries hold {} MiB on this node, and {cause}; retry", other_bytes >> 20))
    }

    /// Like [`Cluster::confirm_state`], for a state that also has the chains and keys of the acknowledged segments.
    /// The voters can confirm a state during an election, while such a registration still awaits the new leader.
    async fn confirm_state(&self) -> bool {
        self.replica.wait_for_registrations().await;
        self.cluster.confirm_state().await
    }

    /// Returns whether the registry has `chain` within [`REGISTRATION_TIMEOUT`]. This node's state can
    /// lag, and a chain that was saved during an outage is registered after it.
    async fn wait_for_registration(&self, robot: &str, chain: ChainId) -> bool {
        let is_unregistered = |chain: &ChainId| self.cluster.control.get_state().robots.get_by_chain(chain).is_none();
        if self.overdue_chains.lock().get(robot).is_some_and(is_unregistered) {
            return false;
        }
        let mut states = self.cluster.control.subscribe();
        let registration =
            states.wait_for(|state| state.robots.get_by_chain(&chain).is_some_and(|owner| owner.name == robot));
        let is_registered =
            tokio::time::timeout(REGISTRATION_TIMEOUT, registration).await.is_ok_and(|result| result.is_ok());
        if !is_registered {
            self.overdue_chains.lock().insert(robot.to_owned(), chain);
        }
        is_registered
    }
}

/// Answers queries, and serves this node's data to the queries of others. Clones share one engine.
#[derive(Clone)]
pub struct QueryEngine(pub(crate) Arc<Engine>);

impl QueryEngine {
    /// Creates the engine, and registers the arbiter of running slots with the mesh of `cluster`.
    pub(crate) fn new(cluster: Cluster, replica: Replica, options: QueryOptions) -> Self {
        cluster.platform.scheduler.queries.set_capacity(options.max_running_queries, usize::MAX);
        let cluster = Arc::new(cluster);
        register_arbiter(&cluster, options.max_running_queries);
        Self(Arc::new(Engine {
            cluster,
            site_slots: SiteSlots::default(),
            replica,
            stats: Arc::default(),
            open_slots: SlotPool::new(options.max_open_queries),
            stream_slots: SlotPool::new(MAX_OPEN_STREAMS),
            stream_load_pool: FairPool::new((options.memory_bytes / STREAM_LOAD_DIVISOR).max(1) as usize),
            scan_slots: SlotPool::new(MAX_OPEN_SCANS),
            memory_shortage: watch::Sender::new(()),
            overdue_chains: Mutex::default(),
            options: Arc::new(options),
        }))
    }

    /// Returns the interface that answers a caller who may read `sites`.
    pub fn with_scope(&self, sites: SiteScope) -> ScopedEngine {
        ScopedEngine(self.0.clone(), Arc::new(sites), 0, PayloadAccess::Served, None)
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &QueryStats {
        &self.0.stats
    }
}

/// Which payloads a query reads.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PayloadAccess {
    /// All that a user may read.
    Served,
    /// Those, except the payloads that robots have deferred.
    InChains,
    /// Like `InChains`, and also the payloads whose expiry an import has deferred.
    ForHolds,
}

/// The only source of answers. Each has no more than its [`SiteScope`] permits, in every encoding.
#[derive(Clone)]
pub struct ScopedEngine(
    pub(crate) Arc<Engine>,
    pub(crate) Arc<SiteScope>,
    pub(crate) u64,
    PayloadAccess,
    Option<Arc<Admission>>,
);

impl ScopedEngine {
    /// Charges the queries to `user`, who gets an equal share of a busy node.
    pub fn with_user(self, user: &str) -> Self {
        Self(self.0, self.1, cbb_format::codec::compute_checksum(user.as_bytes()).into(), self.3, self.4)
    }

    /// Also reads the payloads whose expiry is deferred, and what a selection of any area needs. Only the evaluation of a
    /// hold may do that.
    pub fn with_deferred_expiries(mut self) -> Self {
        self.3 = PayloadAccess::ForHolds;
        self
    }

    /// Leaves out the payloads that robots have deferred, also the saved ones. For a caller that uses no payload.
    pub fn without_deferred_payloads(mut self) -> Self {
        self.3 = PayloadAccess::InChains;
        self
    }

    /// Returns an engine whose calls use `admission`. With `None`, each call takes its own slots of this node.
    pub(crate) fn with_admission(&self, admission: Option<Arc<Admission>>) -> Self {
        Self(self.0.clone(), self.1.clone(), self.2, self.3, admission)
    }

    /// Answers `selection`. Dropping the future or the result cancels the work.
    pub async fn run_query(&self, selection: Selection) -> Result<QueryResult, QueryError> {
        self.answer_selection(&selection, |session| session).await
    }

    /// Like [`Self::run_query`], but at once refuses more entries than fit in memory. For a caller that can divide its window.
    pub async fn run_query_in_memory(&self, selection: Selection) -> Result<QueryResult, QueryError> {
        let options = Arc::new(QueryOptions { spill_bytes: 0, ..(*self.0.options).clone() });
        self.answer_selection(&selection, |session| QuerySession { options: options.clone(), ..session }).await
    }

    /// Like [`Self::run_query`], for a caller that needs only the listed events and the summary. With a type
    /// filter, the answer may lack the entries between those, so it relates fewer events.
    pub async fn list_events(&self, selection: Selection) -> Result<QueryResult, QueryError> {
        self.answer_selection(&selection, |session| QuerySession { is_listing: true, ..session }).await
    }

    async fn answer_selection(
        &self,
        selection: &Selection,
        configure: impl Fn(QuerySession) -> QuerySession,
    ) -> Result<QueryResult, QueryError> {
        let configure = &configure;
        let gather = |session: QuerySession| async move {
            let session = configure(session);
            (session.gather_answer(selection).await.map(|answer| (answer, ())), session)
        };
        Ok(self.run_attempts(gather).await?.0)
    }

    /// Returns those of `types` that no robot of any site has ever recorded, as far as quorums confirm.
    pub async fn list_unrecorded_types(&self, mut types: Vec<String>) -> Result<Vec<String>, QueryError> {
        let session = self.start_lookup_session().await;
        for site in session.state.sites.iter() {
            types = session.list_unknown_names(site, crate::lookup::messages::NameField::Type, types).await?;
        }
        Ok(types)
    }

    /// Runs the attempts of a query within its admission, and counts its outcome.
    pub(crate) async fn run_attempts<T, F>(
        &self,
        attempt: impl Fn(QuerySession) -> F,
    ) -> Result<(QueryResult, T), QueryError>
    where
        F: Future<Output = (Result<(Answer, T), QueryError>, QuerySession)>,
    {
        let admission = match &self.4 {
            Some(admission) => admission.clone(),
            None => self.acquire_slots(None, self.2).await?,
        };
        let initial_bytes = count_used_bytes();
        let result = tokio::select! {
            biased;
            result = self.retry_if_interrupted(attempt, admission.lease.clone()) => result,
            never = self.stall_when_starved(&admission) => match never {},
        };
        let result = result.map_err(|error| self.0.account_for_other_queries(error, initial_bytes));
        let stats = &self.0.stats;
        match &result {
            Ok(_) => stats.answered_count.fetch_add(1, Ordering::Relaxed),
            Err(QueryError::Unavailable(_) | QueryError::Overloaded(_)) => {
                stats.refused_count.fetch_add(1, Ordering::Relaxed)
            }
            Err(_) => 0,
        };
        result
    }

    async fn retry_if_interrupted<T, F>(
        &self,
        attempt: impl Fn(QuerySession) -> F,
        slot: BodyLease,
    ) -> Result<(QueryResult, T), QueryError>
    where
        F: Future<Output = (Result<(Answer, T), QueryError>, QuerySession)>,
    {
        let mut remaining_attempts = MAX_ATTEMPTS;
        let start = tokio::time::Instant::now();
        loop {
            remaining_attempts -= 1;
            let (mut result, session) = self.run_attempt(&attempt, remaining_attempts == 0).await;
            if let Ok((answer, _)) = &mut result
                && self.3 == PayloadAccess::Served
                && let Err(error) =
                    Box::pin(session.attach_deferred_payloads(answer, Answer::list_deferred_entries)).await
            {
                result = Err(error);
            }
            if let Err(QueryError::Evidence(EvidenceError::UnregisteredChain { robot, chain })) = &result
                && self.0.wait_for_registration(robot, *chain).await
                && start.elapsed() < REGISTRATION_TIMEOUT
            {
                remaining_attempts += 1;
            }
            let result = result.map_err(|error| error.account_for_registry(session.is_state_confirmed));
            if let Err(QueryError::Interrupted(cause)) = &result
                && remaining_attempts > 0
            {
                let has_moved = !session.state.shards.ptr_eq(&self.0.cluster.control.get_state().shards);
                remaining_attempts += usize::from(has_moved && start.elapsed() < SHARD_MOVE_TIMEOUT);
                tracing::debug!(cause, "starting a query again");
                continue;
            }
            let (answer, output) = result?;
            return Ok((
                QueryResult::new(session.platform, answer, slot, session.timer.format_server_timing()),
                output,
            ));
        }
    }

    /// Starts a session that reads only indexes, and takes whatever replicas answer.
    pub(crate) async fn start_lookup_session(&self) -> QuerySession {
        self.create_session(self.0.confirm_state().await, true)
    }

    /// Runs `attempt` while the state that it uses is being confirmed, and again if that state was outdated.
    async fn run_attempt<T, F>(&self, attempt: impl Fn(QuerySession) -> F, is_last_attempt: bool) -> (T, QuerySession)
    where
        F: Future<Output = (T, QuerySession)>,
    {
        // The session's state can have deferred expiries in its set, and is not older than `state`.
        let state = self.0.cluster.control.get_state();
        let session = self.create_session(true, is_last_attempt);
        let timer = session.timer.clone();
        let confirmation = async {
            let is_confirmed = self.0.confirm_state().await;
            let is_current = is_confirmed && self.0.cluster.control.is_current_for_answers(&state);
            is_current.then_some(()).ok_or(is_confirmed)
        };
        let result = tokio::try_join!(biased; confirmation, async { Ok(attempt(session).await) });
        timer.end_phase("registry");
        match result {
            Ok(((), output)) => output,
            Err(is_confirmed) => {
                attempt(QuerySession { timer, ..self.create_session(is_confirmed, is_last_attempt) }).await
            }
        }
    }

    pub(crate) fn create_session(&self, is_state_confirmed: bool, is_last_attempt: bool) -> QuerySession {
        let Engine { cluster, replica, options, stats, .. } = &*self.0;
        let (platform, sites) = (cluster.platform.with_flow(self.2), self.1.clone());
        let state = if is_state_confirmed { cluster.control.get_state() } else { replica.get_provisional_state() };
        let state = match self.3 {
            PayloadAccess::Served | PayloadAccess::InChains => state.include_deferred_expiries(),
            PayloadAccess::ForHolds => state,
        };
        let shards = ShardClient { cluster: cluster.clone(), state: state.clone(), user: self.2, is_last_attempt };
        let fetcher = Arc::new(Fetcher {
            platform: platform.clone(),
            replica_client: Arc::new(ReplicaClient::new(cluster.clone())),
            checks: Default::default(),
            shards: shards.clone(),
            replica: replica.clone(),
            stats: stats.clone(),
            expiry_set: state.expiry_set.clone(),
            expired_digests: Default::default(),
            digest_secret: state.fleet.get_digest_secret(),
            is_last_attempt,
        });
        QuerySession {
            planner: Planner { shards: shards.clone(), fetcher: fetcher.clone(), sites: sites.clone() },
            options: options.clone(),
            timer: Arc::new(PhaseTimer::new()),
            is_listing: false,
            needs_any_location: matches!(self.3, PayloadAccess::ForHolds),
            platform,
            state,
            sites,
            is_state_confirmed,
            shards,
            fetcher,
        }
    }
}
