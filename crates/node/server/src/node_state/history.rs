//! A node's cold tier, and the tables of the jobs and the erasures that run on it.

use std::collections::VecDeque;
use std::sync::Arc;

use cbb_api::erasure::ErasureReport;
use cbb_api::history::NodeJobStatus;
use cbb_archive::{Archive, PlainObjects};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::node_state::archiver::StateArchiver;

pub(crate) type SharedStatus = Arc<Mutex<NodeJobStatus>>;

/// The node's latest jobs by id, oldest first.
#[derive(Default)]
pub(crate) struct JobTable(pub(crate) Mutex<VecDeque<(u64, SharedStatus)>>);

impl JobTable {
    pub fn count_running(&self) -> usize {
        self.0.lock().iter().filter(|(_, status)| !status.lock().finished).count()
    }
}

/// The result of a run, once it has ended.
pub(crate) type RunResult = Option<Result<ErasureReport, String>>;

/// This node's latest runs, oldest first, each by a key that identifies its caller and its request.
#[derive(Default)]
pub(crate) struct RunTable(pub(crate) Mutex<VecDeque<(String, watch::Receiver<RunResult>)>>);

/// A node's cold tier, and its jobs.
pub struct History {
    /// The cold tier.
    pub archive: Archive,
    pub(crate) jobs: JobTable,
    pub(crate) erasures: RunTable,
    pub(crate) state_archiver: StateArchiver,
    /// The files of tables, if the nodes share an archive.
    pub(crate) plain_objects: Option<Arc<PlainObjects>>,
}
