//! The citing robot's side: sends runs of citations to their targets' primaries, and records the comparisons.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::{NodeId, StreamKey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::messages::{CheckCitations, CitedEntry, Comparison};
use crate::pending::{Arrival, Row, Target};
use crate::shared::StitcherState;

/// The most exceptions of one citing stream that one round decodes. The rest stay pending.
const MAX_EXCEPTIONS_PER_SOURCE_AND_ROUND: usize = 64;
const MAX_CONCURRENT_EXCEPTIONS: usize = 16;

/// A chain with pending citations.
#[derive(Clone, Copy)]
pub(crate) struct CitedChain {
    pub(crate) target: Target,
    pub(crate) stream: StreamKey,
    pub(crate) primary: NodeId,
}

/// A chain, and the entries of it that its primary has examined.
pub(crate) type Candidate = (CitedChain, Arrival);

/// Citations of one chain, sorted by the cited sequence.
pub(crate) struct Run {
    chain: CitedChain,
    rows: Vec<Row>,
}

impl Run {
    pub(crate) fn new(chain: CitedChain, mut rows: Vec<Row>) -> Self {
        rows.sort_unstable_by_key(|row| row.target_sequence);
        Self { chain, rows }
    }

    fn list_cited_entries(&self) -> Vec<CitedEntry> {
        let convert_row =
            |row: &Row| CitedEntry { sequence: row.target_sequence, boot: row.target_boot, digest: row.token_digest };
        self.rows.iter().map(convert_row).collect()
    }
}

/// The checks of one round.
pub(crate) struct CitationChecker<'a> {
    shared: &'a StitcherState,
    /// The exceptions of this round, by the index of the citing stream.
    exception_counts: BTreeMap<u32, usize>,
}

impl<'a> CitationChecker<'a> {
    pub(crate) fn new(shared: &'a StitcherState) -> Self {
        Self { shared, exception_counts: BTreeMap::new() }
    }

    /// Sends one request to each primary of `runs`, all at once. Returns the chains whose primary has
    /// responded within `timeout`, and the citations that remain undecided.
    pub(crate) async fn check_runs(&mut self, mut runs: Vec<Run>, timeout: Duration) -> (Vec<Candidate>, Vec<Row>) {
        runs.sort_by_key(|run| run.chain.primary);
        let mut calls = FuturesUnordered::new();
        for runs in runs.chunk_by(|left, right| left.chain.primary == right.chain.primary) {
            let request = CheckCitations(runs.iter().map(|run| (run.chain.stream, run.list_cited_entries())).collect());
            let call = self.shared.mesh.call(runs[0].chain.primary, &request, timeout);
            calls.push(async move { (runs, call.await.unwrap_or_default()) });
        }
        let (mut candidates, mut undecided) = (Vec::new(), Vec::new());
        while let Some((runs, response)) = calls.next().await {
            let (mut response, mut exceptions) = (response.into_iter(), Vec::new());
            for run in runs {
                let (arrival, comparisons) = response.next().unzip();
                candidates.extend(arrival.map(|arrival| (run.chain, arrival)));
                self.record_comparisons(run, comparisons.unwrap_or_default(), &mut exceptions, &mut undecided);
            }
            self.report_exceptions(exceptions, &mut undecided).await;
        }
        (candidates, undecided)
    }

    /// Resolves each row of `run`, or appends it to `exceptions` with its citing stream, or to `undecided`.
    fn record_comparisons(
        &mut self,
        run: &Run,
        comparisons: Vec<Comparison>,
        exceptions: &mut Vec<(Row, StreamKey, CitedChain)>,
        undecided: &mut Vec<Row>,
    ) {
        let comparisons = comparisons.into_iter().chain(std::iter::repeat(Comparison::Unknown));
        let mut progress = self.shared.progress.lock();
        let mut resolved_count = 0;
        for (row, comparison) in run.rows.iter().zip(comparisons) {
            let source = &mut progress.sources[row.source_index as usize];
            match comparison {
                Comparison::Equal => source.remove_pending(row.source_sequence),
                Comparison::Expired => source.remove_exception(row.source_sequence),
                Comparison::Different if self.admit_exception(row) => exceptions.push((*row, source.stream, run.chain)),
                Comparison::Different | Comparison::Unknown => undecided.push(*row),
            }
            resolved_count += u64::from(matches!(comparison, Comparison::Equal | Comparison::Expired));
        }
        progress.revision += u64::from(!run.rows.is_empty());
        self.shared.counters.resolved_count.fetch_add(resolved_count, Ordering::Relaxed);
    }

    /// Counts an exception of the stream that has `row`, and returns whether this round may decode it.
    fn admit_exception(&mut self, row: &Row) -> bool {
        let exception_count = self.exception_counts.entry(row.source_index).or_default();
        *exception_count += 1;
        *exception_count <= MAX_EXCEPTIONS_PER_SOURCE_AND_ROUND
    }

    /// Reports the findings of `exceptions`, and appends the rows that cannot be classified now to `undecided`.
    async fn report_exceptions(&self, exceptions: Vec<(Row, StreamKey, CitedChain)>, undecided: &mut Vec<Row>) {
        let shared = self.shared;
        let report = |(row, source, chain): (Row, StreamKey, CitedChain)| async move {
            (row, chain.primary, shared.report_exception(row, source, chain.stream, chain.primary).await)
        };
        let mut reports = futures::stream::iter(exceptions).map(report).buffered(MAX_CONCURRENT_EXCEPTIONS);
        while let Some((row, node, result)) = reports.next().await {
            match result {
                Ok(()) => {
                    shared.progress.lock().sources[row.source_index as usize].remove_exception(row.source_sequence)
                }
                Err(error) => {
                    tracing::debug!(%node, %error, "cannot classify a citation");
                    undecided.push(row);
                }
            }
        }
    }
}
