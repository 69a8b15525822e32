//! Recognizes the copies of expired entries in a chain with branches.
//!
//! Two replicas can have different receipts for one entry. A sequence and a receipt then cannot tell the later copy from an
//! entry of another branch, so whatever serves that branch serves the copy too. Only hashes can tell them apart.

use cbb_format::{ChainRange, Entry, FormatError, Hash, StoredRecord, Summary, Timestamp};

use crate::chain::DueRun;
use crate::filter::list_deferred_digests;
use crate::{ChainExpiry, Verdict, redact_payload, rewrite_payloads};

/// A run matters only until each copy has expired by its own receipt, so the oldest ones are dropped.
const MAX_RUNS_PER_CHAIN: usize = 64;

impl ChainExpiry {
    /// Returns the runs of those `records` that have expired by their receipts. Each record has its receipt.
    pub fn list_due_runs(&self, mut records: Vec<(ChainRange, Timestamp)>) -> Vec<DueRun> {
        records.sort_unstable();
        records.dedup();
        let mut cutoffs = Vec::from_iter(self.ranges.iter().map(|ranges| ranges.received_before));
        cutoffs.sort_unstable();
        cutoffs.dedup();
        let mut all_runs = Vec::new();
        for cutoff in cutoffs {
            let mut runs = Vec::<DueRun>::new();
            for &(range, received_by) in records.iter().filter(|(_, receipt)| *receipt < cutoff) {
                match runs.iter_mut().rfind(|run| run.range.is_continued_by(&range)) {
                    Some(run) => {
                        (run.range.sequences.last, run.range.last_hash) = (range.sequences.last, range.last_hash);
                        run.received_by = run.received_by.max(received_by);
                    }
                    None => runs.push(DueRun { received_by, range }),
                }
            }
            all_runs.extend(runs);
        }
        all_runs.sort_unstable();
        all_runs.dedup();
        all_runs.split_off(all_runs.len().saturating_sub(MAX_RUNS_PER_CHAIN))
    }

    pub(crate) fn add_run(&mut self, added: DueRun) {
        if !self.runs.iter().any(|known| known.range == added.range && known.received_by <= added.received_by) {
            self.runs.retain(|known| known.range != added.range);
            self.runs.insert(self.runs.partition_point(|known| *known < added), added);
            self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS_PER_CHAIN));
        }
    }

    /// Returns the runs of which the record of `summary` can be a copy that has not expired by its own receipt.
    pub fn list_possible_originals(&self, summary: &Summary) -> Vec<DueRun> {
        let is_possible = |run: &&DueRun| {
            run.range.sequences.intersect(&summary.range.sequences).is_some_and(|common| {
                self.ranges.iter().any(|ranges| {
                    (run.received_by < ranges.received_before && ranges.received_before <= summary.received_at)
                        && ranges.sequences.overlaps(common)
                })
            })
        };
        self.runs.iter().filter(is_possible).copied().collect()
    }

    /// Returns `record` without the payloads that have expired in `originals`. Each of those runs has the number of the first
    /// entries of `record` that lead to its last entry by hashes. Also returns the digests of the expired deferred payloads.
    /// It blocks.
    pub fn redact_copies(
        &self,
        record: StoredRecord,
        originals: &[(DueRun, usize)],
        digest_secret: u64,
    ) -> Result<(StoredRecord, Vec<Hash>), FormatError> {
        let Summary { stream, range, .. } = *record.get_summary();
        let has_expired = |entry: &Entry<'_>| {
            originals.iter().any(|(run, count)| {
                entry.header.sequence - range.sequences.first < *count as u64
                    && run.range.sequences.contains(entry.header.sequence)
                    && self.judge_entry(entry, stream.class, run.received_by) == Verdict::Expired
            })
        };
        let redacted =
            rewrite_payloads(&record, digest_secret, |entry| has_expired(entry) && redact_payload(entry).is_some())?;
        let deferred_digests = list_deferred_digests(&record, has_expired)?;
        Ok((redacted.unwrap_or(record), deferred_digests))
    }
}
