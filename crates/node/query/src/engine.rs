//! The query engine of one node: its limits, and the attempts of each query.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_causality::Window;
use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_evidence::{Answer, EvidenceError, Selection, SiteScope};
use cbb_format::{ChainId, NodeId, RobotId, TimeInterval};
use cbb_platform::{Permit, Platform, WorkClass};
use cbb_protocol::Mesh;
use cbb_replica::Replica;
use cbb_storage::Store;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::holders::HolderClient;
use crate::service::Service;
use crate::session::Session;
use crate::timing::PhaseTimer;
use crate::{EventList, QueryError, QueryResult, Question, Search};

/// A client reads three parts at a time from each replica, and some from two.
const PARTS_PER_OPEN_QUERY: usize = 6;
/// A query starts again when a replica set changes or a replica fails under it.
const MAX_ATTEMPTS: usize = 3;
/// How long a query waits for the Raft leader before it uses the cached state and says so, if no
/// majority of the voters is live.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(50);
/// How long a query waits for the registration of a saved chain. It covers an election.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout of a call to a live node. It allows for reads from the archive.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a call to a node that the failure detector reports as down.
const SUSPECT_CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a query waits for its turn to gather evidence.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// The memory of one evaluated entry, without its compressed bytes and its citations.
const MIN_ENTRY_BYTES: u64 = 250;

/// The limits of a node's queries.
#[derive(Clone, Debug)]
pub struct QueryOptions {
    /// Where answers continue that do not fit in `memory_bytes`.
    pub spill_directory: PathBuf,
    /// The memory of all answers together.
    pub memory_bytes: u64,
    /// The size of all spill files together.
    pub spill_bytes: u64,
    /// The most queries that gather evidence at once.
    pub max_running_queries: usize,
    /// The most queries that wait, run or send their response.
    pub max_open_queries: usize,
}

impl QueryOptions {
    /// The default of `memory_bytes`.
    pub const DEFAULT_MEMORY_BYTES: u64 = 1 << 30;

    /// Returns the default limits.
    pub fn new(spill_directory: impl Into<PathBuf>) -> Self {
        Self {
            spill_directory: spill_directory.into(),
            memory_bytes: Self::DEFAULT_MEMORY_BYTES,
            spill_bytes: 64 << 30,
            max_running_queries: 8,
            max_open_queries: 128,
        }
    }

    /// Returns the limits that the node's process must apply with [`cbb_spill::set_limits`].
    pub fn get_spill_limits(&self) -> cbb_spill::Limits {
        let directory = self.spill_directory.clone();
        cbb_spill::Limits { heap_bytes: self.memory_bytes, file_bytes: self.spill_bytes, directory }
    }

    /// Returns the number of entries that could fit in memory. It scales the optional parts of an answer.
    pub(crate) fn count_memory_entries(&self) -> u64 {
        self.memory_bytes / MIN_ENTRY_BYTES
    }

    /// Returns the number of entries beyond which a query cannot fit in memory and spill files together.
    pub(crate) fn get_max_entry_count(&self) -> u64 {
        (self.memory_bytes.saturating_add(self.spill_bytes) / MIN_ENTRY_BYTES).min(u32::MAX.into())
    }

    pub(crate) fn refuse_entry_count(&self, entry_count: u64) -> QueryError {
        let limit = self.get_max_entry_count();
        QueryError::TooLarge(format!("it reads at least {entry_count} entries, and the limit is {limit}"))
    }
}

/// Counters since the node started.
#[derive(Debug, Default)]
pub struct QueryStats {
    /// Queries, exports, explanations and searches that were answered.
    pub answered_count: AtomicU64,
    /// Those that were refused for overload.
    pub refused_count: AtomicU64,
    /// Attempts that started again.
    pub retried_count: AtomicU64,
    /// Bytes of records read from replicas.
    pub read_bytes: AtomicU64,
    /// Records that a query found on one replica and wrote to a quorum.
    pub repaired_record_count: AtomicU64,
}

pub(crate) struct Engine {
    pub(crate) platform: Platform,
    pub(crate) mesh: Mesh,
    pub(crate) control: Control,
    pub(crate) replica: Replica,
    pub(crate) options: QueryOptions,
    pub(crate) stats: QueryStats,
    open_slots: Arc<Semaphore>,
    /// One for each part that is being sent.
    pub(crate) part_slots: Arc<Semaphore>,
    /// For each robot name, the last chain that was not registered in time. While it is still
    /// unregistered, no query waits for that robot.
    overdue_chains: Mutex<BTreeMap<String, ChainId>>,
}

impl Engine {
    /// Returns whether the leader or a majority of the voters confirms that this node's state is the latest.
    async fn confirm_state(&self) -> bool {
        if self.control.get_state().state_archive.is_rolled_back {
            return false;
        }
        let ask_voters = async {
            loop {
                tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
                let confirmation = self.control.confirm_version_without_leader();
                if tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await == Ok(true) {
                    return true;
                }
            }
        };
        tokio::select! {
            biased;
            is_confirmed = self.confirm_state_with_leader() => is_confirmed,
            is_confirmed = ask_voters => is_confirmed,
        }
    }

    async fn confirm_state_with_leader(&self) -> bool {
        let start = tokio::time::Instant::now();
        loop {
            let timeout = CONFIRMATION_TIMEOUT + start.elapsed() / 2;
            if matches!(tokio::time::timeout(timeout, self.control.confirm_version()).await, Ok(Ok(_))) {
                return true;
            }
            if !self.control.can_expect_leader(start) {
                return false;
            }
            tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
        }
    }

    /// Returns whether the registry has `chain` within [`REGISTRATION_TIMEOUT`]. This node's state can
    /// lag, and a chain that was saved during an outage is registered after it.
    async fn wait_for_registration(&self, robot: &str, chain: ChainId) -> bool {
        let is_unregistered = |chain: &ChainId| self.control.get_state().robots.get_by_chain(chain).is_none();
        if self.overdue_chains.lock().get(robot).is_some_and(is_unregistered) {
            return false;
        }
        let mut states = self.control.subscribe();
        let registration =
            states.wait_for(|state| state.robots.get_by_chain(&chain).is_some_and(|it| it.name == robot));
        let is_registered = tokio::time::timeout(REGISTRATION_TIMEOUT, registration).await.is_ok_and(|it| it.is_ok());
        if !is_registered {
            self.overdue_chains.lock().insert(robot.to_owned(), chain);
        }
        is_registered
    }

    /// Sorts `nodes` so that this node comes first, and nodes that are down come last.
    pub(crate) fn sort_by_preference(&self, nodes: &mut [NodeId]) {
        let (local_node, control) = (self.mesh.get_node_id(), &self.control);
        nodes.sort_by_cached_key(|&node| (node != local_node, !control.is_node_live(node)));
    }

    pub(crate) fn get_call_timeout(&self, node: NodeId) -> Duration {
        let is_live = node == self.mesh.get_node_id() || self.control.is_node_live(node);
        if is_live { CALL_TIMEOUT } else { SUSPECT_CALL_TIMEOUT }
    }

    pub(crate) fn prioritize(&self, robots: Vec<RobotId>, window: Window) {
        self.replica.prioritize(&robots, TimeInterval { earliest: window.from, latest: window.to });
    }
}

/// Returns whether two versions of the state agree in all that an answer depends on. Most differ only in the log's head.
fn has_same_registry(left: &ControlState, right: &ControlState) -> bool {
    (left.registry_version, left.findings.len()) == (right.registry_version, right.findings.len())
        && Arc::ptr_eq(&left.transparency.settings, &right.transparency.settings)
        && left.shards.iter().map(Arc::as_ptr).eq(right.shards.iter().map(Arc::as_ptr))
}

/// Answers queries, and serves this node's data to the queries of others. Clones share one engine.
#[derive(Clone)]
pub struct QueryEngine(pub(crate) Arc<Engine>);

impl QueryEngine {
    /// Creates the engine and registers its handlers with `mesh`.
    pub fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        store: Store,
        replica: Replica,
        verdicts: cbb_stitch::Verdicts,
        options: QueryOptions,
    ) -> Self {
        Service::register(platform.clone(), &mesh, control.clone(), store, replica.clone(), verdicts);
        platform.scheduler.queries.set_capacity(options.max_running_queries, usize::MAX);
        Self(Arc::new(Engine {
            platform,
            mesh,
            control,
            replica,
            stats: QueryStats::default(),
            open_slots: Arc::new(Semaphore::new(options.max_open_queries)),
            part_slots: Arc::new(Semaphore::new(PARTS_PER_OPEN_QUERY * options.max_open_queries)),
            overdue_chains: Mutex::default(),
            options,
        }))
    }

    /// Returns the interface that answers a caller who may read `sites`.
    pub fn with_scope(&self, sites: SiteScope) -> ScopedEngine {
        ScopedEngine(self.0.clone(), Arc::new(sites), 0)
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &QueryStats {
        &self.0.stats
    }
}

/// The only source of answers. Each has no more than its [`SiteScope`] permits, in every encoding.
#[derive(Clone)]
pub struct ScopedEngine(pub(crate) Arc<Engine>, pub(crate) Arc<SiteScope>, pub(crate) u64);

impl ScopedEngine {
    /// Charges the queries to `user`, who gets an equal share of a busy node.
    pub fn with_user(self, user: &str) -> Self {
        Self(self.0, self.1, cbb_format::codec::compute_checksum(user.as_bytes()).into())
    }

    /// Answers `selection`. Dropping the future or the result cancels the work.
    pub async fn run_query(&self, selection: Selection) -> Result<QueryResult, QueryError> {
        self.answer_selection(&selection, false).await
    }

    /// Like [`Self::run_query`], for a caller that needs only the listed events and the summary. With a type
    /// filter, the answer may lack the entries between those, so it relates fewer events.
    pub async fn list_events(&self, selection: Selection) -> Result<QueryResult, QueryError> {
        self.answer_selection(&selection, true).await
    }

    async fn answer_selection(&self, selection: &Selection, is_listing: bool) -> Result<QueryResult, QueryError> {
        let gather = |session: Session| async move {
            let session = Session { is_listing, ..session };
            (session.gather_answer(selection).await.map(|answer| (answer, ())), session)
        };
        Ok(self.run_attempts(gather).await?.0)
    }

    /// Answers `question`. The list refers to the events of the result.
    pub async fn explain(&self, question: Question) -> Result<(QueryResult, EventList), QueryError> {
        let question = &question;
        self.run_attempts(|session| async move { (session.explain(question).await, session) }).await
    }

    /// Returns those of `types` that no robot of any site has ever recorded, as far as quorums confirm.
    pub async fn list_unrecorded_types(&self, mut types: Vec<String>) -> Result<Vec<String>, QueryError> {
        let session = self.start_lookup_session().await;
        for site in session.state.sites.iter() {
            types = session.list_unknown_names(site, crate::messages::NameField::Type, types).await?;
        }
        Ok(types)
    }

    /// Runs `search`. The list refers to the events of the result.
    pub async fn search(&self, search: Search) -> Result<(QueryResult, EventList), QueryError> {
        let search = &search;
        self.run_attempts(|session| async move { (session.search(search).await, session) }).await
    }

    /// Admits a query, and counts its outcome.
    pub(crate) async fn run_attempts<T, F>(
        &self,
        attempt: impl Fn(Session) -> F,
    ) -> Result<(QueryResult, T), QueryError>
    where
        F: Future<Output = (Result<(Answer, T), QueryError>, Session)>,
    {
        let result = async {
            let (open_slot, _running_slot) = self.acquire_slots().await?;
            self.retry_if_interrupted(attempt, open_slot).await
        };
        let result = result.await;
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

    /// Returns a slot among the open queries.
    pub(crate) fn acquire_open_slot(&self) -> Result<OwnedSemaphorePermit, QueryError> {
        self.0.open_slots.clone().try_acquire_owned().map_err(|_| {
            let limit = self.0.options.max_open_queries;
            QueryError::Overloaded(format!("this node has {limit} open queries, which is its limit; retry"))
        })
    }

    /// Returns a slot among the open queries and one among the running queries.
    async fn acquire_slots(&self) -> Result<(OwnedSemaphorePermit, Permit), QueryError> {
        let (open_slot, running_slots) = (self.acquire_open_slot()?, &self.0.platform.scheduler.queries);
        let running_slot =
            running_slots.acquire_within((WorkClass::Query, self.2), 1, QUEUE_TIMEOUT).await.ok_or_else(|| {
                let count = running_slots.get_held();
                QueryError::Overloaded(format!(
                    "this node runs {count} other queries, which is all that its load allows; retry"
                ))
            })?;
        Ok((open_slot, running_slot))
    }

    async fn retry_if_interrupted<T, F>(
        &self,
        attempt: impl Fn(Session) -> F,
        slot: OwnedSemaphorePermit,
    ) -> Result<(QueryResult, T), QueryError>
    where
        F: Future<Output = (Result<(Answer, T), QueryError>, Session)>,
    {
        let mut remaining_attempts = MAX_ATTEMPTS;
        let start = tokio::time::Instant::now();
        loop {
            remaining_attempts -= 1;
            let (result, session) = self.run_attempt(&attempt, remaining_attempts == 0).await;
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
                tracing::debug!(cause, "starting a query again");
                self.0.stats.retried_count.fetch_add(1, Ordering::Relaxed);
                continue;
            }
            let (answer, output) = result?;
            return Ok((QueryResult::new(session, answer, slot), output));
        }
    }

    /// Starts a session that reads only indexes, and takes whatever replicas answer.
    pub(crate) async fn start_lookup_session(&self) -> Session {
        self.create_session(self.0.confirm_state().await, true)
    }

    /// Runs `attempt` while the state that it uses is being confirmed, and again if that state was outdated.
    async fn run_attempt<T, F>(&self, attempt: impl Fn(Session) -> F, is_last_attempt: bool) -> (T, Session)
    where
        F: Future<Output = (T, Session)>,
    {
        let session = self.create_session(true, is_last_attempt);
        let (state, timer) = (session.state.clone(), session.timer.clone());
        let confirmation = async {
            let is_confirmed = self.0.confirm_state().await;
            let is_current = is_confirmed && has_same_registry(&state, &self.0.control.get_state());
            is_current.then_some(()).ok_or(is_confirmed)
        };
        let result = tokio::try_join!(biased; confirmation, async { Ok(attempt(session).await) });
        timer.end_phase("registry");
        match result {
            Ok(((), output)) => output,
            Err(is_confirmed) => attempt(Session { timer, ..self.create_session(is_confirmed, is_last_attempt) }).await,
        }
    }

    fn create_session(&self, is_state_confirmed: bool, is_last_attempt: bool) -> Session {
        let engine = self.0.clone();
        Session {
            timer: Arc::new(PhaseTimer::new()),
            sites: self.1.clone(),
            user: self.2,
            holders: Arc::new(HolderClient::new(engine.clone())),
            is_state_confirmed,
            state: engine.control.get_state(),
            is_last_attempt,
            is_listing: false,
            engine,
        }
    }
}
