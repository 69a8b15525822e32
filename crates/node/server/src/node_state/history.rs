//! A node's cold tier, and the tables of its jobs, its erasures and the holds that it waits for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;

use cbb_api::erasure::ErasureReport;
use cbb_api::history::NodeJobStatus;
use cbb_archive::{Archive, PlainObjects};
use cbb_control_state::HoldSelection;
use cbb_format::{RobotId, ShardId};
use cbb_warning::format_names;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::node_state::archiver::StateArchiver;

/// One node's part of a job.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LocalJob {
    pub status: NodeJobStatus,
    /// If only primaries do the job, and it has succeeded: the shards for which this node has done it.
    pub decided_shards: Option<BTreeSet<ShardId>>,
}

pub(crate) type SharedStatus = Arc<Mutex<LocalJob>>;

/// The node's latest jobs by id, oldest first.
#[derive(Default)]
pub(crate) struct JobTable(pub(crate) Mutex<VecDeque<(u64, SharedStatus)>>);

impl JobTable {
    pub fn count_running(&self) -> usize {
        self.0.lock().iter().filter(|(_, job)| !job.lock().status.finished).count()
    }
}

/// The result of a run, once it has ended.
pub(crate) type RunResult = Option<Result<ErasureReport, String>>;

/// This node's latest runs, oldest first, each by a key that identifies its caller and its request.
#[derive(Default)]
pub(crate) struct RunTable(pub(crate) Mutex<VecDeque<(String, watch::Receiver<RunResult>)>>);

/// Why the entries that a hold needs are not known yet.
#[derive(Clone)]
pub(crate) enum WaitCause {
    /// These robots can still upload entries of its window.
    PendingRobots(BTreeSet<String>),
    /// A query has failed with this error.
    FailedEvaluation(String),
}

impl fmt::Display for WaitCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::PendingRobots(robots) => {
                let names = format_names(&Vec::from_iter(robots));
                write!(formatter, "{names} can still upload events of its window, which can cite any of them")
            }
            Self::FailedEvaluation(error) => write!(formatter, "it cannot be evaluated: {error}"),
        }
    }
}

/// A hold that keeps every entry before its end for now.
#[derive(Clone)]
pub(crate) struct HoldWait {
    pub selection: HoldSelection,
    pub cause: WaitCause,
}

/// The waits that this node's latest evaluation of each hold has found, by the name of the hold.
#[derive(Default)]
pub(crate) struct HoldWaitTable(Mutex<BTreeMap<String, HoldWait>>);

impl HoldWaitTable {
    pub fn set_wait(&self, name: &str, wait: Option<HoldWait>) {
        match wait {
            Some(wait) => self.0.lock().insert(name.to_owned(), wait),
            None => self.0.lock().remove(name),
        };
    }

    pub fn has_wait(&self, name: &str) -> bool {
        self.0.lock().contains_key(name)
    }

    pub fn list_waits(&self) -> Vec<(String, HoldWait)> {
        Vec::from_iter(self.0.lock().clone())
    }
}

/// A node's cold tier, and its jobs.
pub struct History {
    /// The cold tier.
    pub archive: Archive,
    pub(crate) jobs: JobTable,
    pub(crate) erasures: RunTable,
    pub(crate) hold_waits: HoldWaitTable,
    /// When this node last began to decide what has expired of each robot.
    pub(crate) decision_times: Mutex<BTreeMap<RobotId, Instant>>,
    pub(crate) state_archiver: StateArchiver,
    /// The files of tables, if the nodes share an archive.
    pub(crate) plain_objects: Option<Arc<PlainObjects>>,
}
