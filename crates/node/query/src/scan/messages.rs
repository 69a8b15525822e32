//! One step of a scan, as the coordinator requests it and a replica answers it.

use cbb_causality::Window;
use cbb_convert::ScanColumns;
use cbb_evidence::Reason;
use cbb_format::{Hash, SequenceRange, SequenceSet, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::matching::count::{CountField, MatchCounts};
use crate::matching::field_statistics::FieldStatistics;
use crate::matching::filter::SiteFilter;

/// Consecutive entries of one stream that are still to be scanned.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ScanTask {
    pub(super) stream: StreamKey,
    pub(super) sequences: SequenceRange,
    /// The last entry of each range that the quorum holds among `sequences`. A replica that lacks one of these
    /// can lack a branch of a fork, so its index can miss a match.
    pub(super) heads: Vec<(u64, Hash)>,
    /// What the quorum holds before `sequences`. A replica that lacks a part can lack a schema or a retained value.
    pub(super) earlier_sequences: SequenceSet,
    /// As [`super::ranges::StreamRanges::late_records`].
    pub(super) late_records: SequenceSet,
    /// Whether an earlier step has stated [`TaskResult::has_unlocated_event`], so that no further one is looked for.
    pub(super) has_unlocated_event: bool,
}

/// What a replica makes of the matches.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Reduction {
    /// Their number for each combination of values of these fields.
    Count(Vec<CountField>),
    /// Each [`Match`]. No entry needs a scan if its rank is worse than `max_rank`.
    Rank { is_newest_first: bool, max_rank: Option<i64> },
    /// A record batch, which is the reply's attachment.
    Rows(ScanColumns),
}

/// Asks a replica to scan the next entries of each task. It keeps no state, so any replica can repeat a step.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ScanStep {
    /// The replica's control state must not be older, because it decides which payloads have expired.
    pub(super) state_version: u64,
    pub(super) is_state_confirmed: bool,
    /// The user under whom the replicas' fair queues schedule the reads.
    pub(super) user: u64,
    pub(super) sites: Vec<SiteFilter>,
    /// The periods that the robots of `tasks` spent in the searched range, each with an index of `sites`.
    pub(super) periods: Vec<(usize, Window)>,
    pub(super) reduction: Reduction,
    pub(super) tasks: Vec<ScanTask>,
    /// Each task ends with the record that exceeds this estimated size.
    pub(super) max_task_bytes: u64,
    /// If false, every entry is evaluated, whichever replica holds it.
    pub(super) uses_index: bool,
}

impl ScanStep {
    pub(super) fn is_descending(&self) -> bool {
        matches!(self.reduction, Reduction::Rank { is_newest_first: true, .. })
    }

    /// Returns the columns of the rows, if those are of a table.
    pub(super) fn get_table_columns(&self) -> Option<&ScanColumns> {
        if let Reduction::Rows(columns) = &self.reduction { columns.is_table.then_some(columns) } else { None }
    }

    /// Returns whether a pose can put an event in the area of one of the sites.
    pub(super) fn has_shape(&self) -> bool {
        self.sites.iter().any(|site| site.filter.has_shape())
    }

    /// Returns whether the result depends on schemas, retained values or poses, which a replica reads from its own store.
    pub(super) fn needs_earlier_entries(&self) -> bool {
        self.sites[0].filter.reads_fields()
            || self.has_shape()
            || self.get_table_columns().is_some_and(|columns| !columns.retained_types.is_empty())
    }

    /// Returns whether the result depends on the payloads of the matches.
    pub(super) fn needs_payloads(&self) -> bool {
        self.sites[0].filter.needs_payload()
            || matches!(&self.reduction, Reduction::Rows(columns) if columns.has_payload)
    }
}

impl Rpc for ScanStep {
    const METHOD: &'static str = "query.scan_step";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::QueryData;
    /// One element for each task.
    type Response = Result<Vec<TaskResult>, String>;
}

/// What one step has found for a [`ScanTask`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TaskResult {
    /// The replica lacks a part of the task or cannot read its index, and has scanned nothing.
    pub(super) is_refused: bool,
    /// The sequences that a further step must scan.
    pub(super) remainder: Option<SequenceRange>,
    /// Why a match among the scanned sequences can be missing.
    pub(super) reason: Option<Reason>,
    /// Whether retention has deleted some of the scanned sequences, possibly since their coverage was decided.
    pub(super) has_tombstones: bool,
    /// The smallest `hlc` of the entries that were skipped for their rank, in an ascending scan.
    pub(super) min_skipped_hlc: Option<u64>,
    /// Whether an upload can still change a field, a citation or a retained value of a table's row.
    pub(super) is_provisional: bool,
    /// Whether an event meets all other conditions, and its presence in the area is unknown.
    pub(super) has_unlocated_event: bool,
    pub(super) matches: Vec<Match>,
    /// One element for each of [`ScanStep::sites`]. Rows are counted too.
    pub(super) partial_counts: Vec<MatchCounts>,
    pub(super) field_statistics: FieldStatistics,
}

/// An event that meets the conditions of a search with a limit.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Match {
    /// The result of [`compute_rank`]. The list starts with the smallest.
    pub(crate) rank: i64,
    pub(crate) stream: StreamKey,
    pub(crate) sequence: u64,
    pub(crate) hash: Hash,
    pub(crate) hlc: u64,
    /// Whether the sequences of the stream are out of the order of time.
    pub(crate) is_forked: bool,
    /// As [`SiteFilter::index`].
    pub(crate) site_index: usize,
    /// The result of [`crate::EventFilter::encode_fields`].
    pub(crate) fields: Option<String>,
}

/// Returns the best position in a list that an entry within `interval` can have. The bitwise complement reverses the order.
pub(super) fn compute_rank(interval: cbb_causality::Interval, is_newest_first: bool) -> i64 {
    if is_newest_first { !interval.latest } else { interval.earliest }
}
