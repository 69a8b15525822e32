//! The query engine of one node: its limits, and the attempts of each query.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_causality::Window;
use cbb_control::Control;
use cbb_evidence::Selection;
use cbb_format::{RobotId, TimeInterval};
use cbb_platform::Platform;
use cbb_protocol::Mesh;
use cbb_replica::Replica;
use cbb_storage::Store;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::memory::{MemoryBudget, Reservation};
use crate::plan::Session;
use crate::render::MAX_ENCODING_BYTES;
use crate::response::Responder;
use crate::service::Service;
use crate::{QueryError, QueryResult};

/// A query starts again when a replica set changes or a replica fails under it.
const MAX_ATTEMPTS: usize = 3;
/// How long a query waits for the Raft leader before it uses the cached state and says so.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a query waits for its turn to gather evidence.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// The limits of a node's queries.
#[derive(Clone, Debug)]
pub struct QueryOptions {
    /// Where the responses of slow readers are spilled.
    pub spill_directory: PathBuf,
    /// The memory of all answers together, and so the largest answer.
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
            spill_bytes: 16 << 30,
            max_running_queries: 8,
            max_open_queries: 128,
        }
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
    pub(crate) responder: Arc<Responder>,
    running_slots: Semaphore,
    open_slots: Arc<Semaphore>,
}

impl Engine {
    pub(crate) fn prioritize(&self, robots: Vec<RobotId>, window: Window) {
        self.replica.prioritize(
            &robots,
            TimeInterval {
                earliest: window.from,
                latest: window.to,
            },
        );
    }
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
        options: QueryOptions,
    ) -> Self {
        Service::register(
            platform.clone(),
            &mesh,
            control.clone(),
            store,
            replica.clone(),
        );
        let responder = Arc::new(Responder {
            platform: platform.clone(),
            budget: MemoryBudget::new(options.memory_bytes),
            spill_directory: options.spill_directory.clone(),
            spill_limit_bytes: options.spill_bytes,
            spilled_bytes: AtomicU64::new(0),
        });
        Self(Arc::new(Engine {
            platform,
            mesh,
            control,
            replica,
            stats: QueryStats::default(),
            responder,
            running_slots: Semaphore::new(options.max_running_queries),
            open_slots: Arc::new(Semaphore::new(options.max_open_queries)),
            options,
        }))
    }

    /// Answers `selection`. Dropping the future or the result cancels the work.
    pub async fn run_query(&self, selection: Selection) -> Result<QueryResult, QueryError> {
        let gather = |session, selection| gather_result(session, selection).boxed();
        let (answer, reservation, slot) = self.run_attempts(&selection, gather).await?;
        Ok(QueryResult::new(self.0.clone(), answer, reservation, slot))
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &QueryStats {
        &self.0.stats
    }

    /// Returns the memory that queries hold.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.0.responder.budget.get_reserved_bytes()
    }

    /// Returns the size of the spill files.
    pub fn get_spilled_bytes(&self) -> u64 {
        self.0.responder.spilled_bytes.load(Ordering::Relaxed)
    }

    /// Admits a query and runs `attempt` until it is not interrupted. The result comes with the
    /// query's memory and its slot among the open queries.
    pub(crate) async fn run_attempts<R: Clone, T>(
        &self,
        request: &R,
        attempt: impl Fn(Session, R) -> BoxFuture<'static, Result<(T, Session), QueryError>>,
    ) -> Result<(T, Reservation, OwnedSemaphorePermit), QueryError> {
        let engine = &self.0;
        let result = async {
            let slot = engine.open_slots.clone().try_acquire_owned().map_err(|_| {
                let limit = engine.options.max_open_queries;
                QueryError::Unavailable(format!(
                    "this node has {limit} open queries, which is its limit; retry"
                ))
            })?;
            let _running = tokio::time::timeout(QUEUE_TIMEOUT, engine.running_slots.acquire())
                .await
                .map_err(|_| {
                    let limit = engine.options.max_running_queries;
                    QueryError::Unavailable(format!(
                        "{limit} other queries ran on this node for {QUEUE_TIMEOUT:?}; retry"
                    ))
                })?;
            let mut remaining_attempts = MAX_ATTEMPTS;
            loop {
                remaining_attempts -= 1;
                match attempt(
                    self.start_session(remaining_attempts == 0).await,
                    request.clone(),
                )
                .await
                {
                    Err(QueryError::Interrupted(cause)) if remaining_attempts > 0 => {
                        tracing::debug!(cause, "starting a query again");
                        engine.stats.retried_count.fetch_add(1, Ordering::Relaxed);
                    }
                    result => {
                        return result.map(|(output, session)| (output, session.reservation, slot));
                    }
                }
            }
        }
        .await;
        match &result {
            Ok(_) => engine.stats.answered_count.fetch_add(1, Ordering::Relaxed),
            Err(QueryError::Unavailable(_)) => {
                engine.stats.refused_count.fetch_add(1, Ordering::Relaxed)
            }
            Err(_) => 0,
        };
        result
    }

    async fn start_session(&self, is_last_attempt: bool) -> Session {
        let engine = self.0.clone();
        let confirmation =
            tokio::time::timeout(CONFIRMATION_TIMEOUT, engine.control.confirm_version()).await;
        Session {
            is_state_confirmed: matches!(confirmation, Ok(Ok(_))),
            state: engine.control.get_state(),
            reservation: Reservation::new(engine.responder.budget.clone()),
            is_last_attempt,
            engine,
        }
    }
}

async fn gather_result(
    session: Session,
    selection: Selection,
) -> Result<(cbb_evidence::Answer, Session), QueryError> {
    let answer = session.gather_answer(&selection).await?;
    let encoding_bytes = (answer.len() as u64 * 1024).min(MAX_ENCODING_BYTES);
    session.reservation.reserve(0, encoding_bytes).await?;
    Ok((answer, session))
}
