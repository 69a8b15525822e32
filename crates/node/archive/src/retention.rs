//! Rewrites records without what the expiry set covers.
//!
//! An expired payload is replaced by its salted digest, so every hash, seal and proof stays valid.
//! Once every rule has expired for a record, only a tombstone with its range and times is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_causality::{ClockPolicy, Window};
use cbb_expiry::{ChainExpiry, TypeSelection, Verdict, redact_payload, rewrite_payloads};
use cbb_format::codec::compute_checksum;
use cbb_format::{
    ChainId, ChainRange, FormatError, RobotId, SequenceRange, SequenceSet, ShardId, StoredRecord, Summary,
    SummaryFlags, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::boundary::split_last_entry;
use crate::receipts::{DATE_SHIFT, get_receipt};
use crate::salts::CONCEALED_SEEDS_TAG;

/// Set in the tag of an extent that the expiry set overlaps, unless [`KEPT_HEADERS_TAG`] is set.
const PAYLOADS_TAG: u64 = 1 << 32;
/// Set in the tag of an extent that keeps headers for which every rule has expired.
const KEPT_HEADERS_TAG: u64 = 1 << 33;

/// The rules and holds for one pass. An event expires if it was received before its type's cutoff.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RetentionPlan {
    /// Changes with every change of a rule or a hold.
    pub policy_version: u64,
    /// Changes whenever a case or a trigger needs something that an earlier plan can delete.
    pub case_version: u64,
    /// In these shards, nothing expires that was received from this time on, because a trigger can still need it.
    pub shard_limits: BTreeMap<ShardId, Timestamp>,
    pub type_cutoffs: BTreeMap<String, Timestamp>,
    /// The cutoff of all other types.
    pub default_cutoff: Option<Timestamp>,
    /// The rules that replace those cutoffs for each robot that has been in a site with rules of its own.
    pub site_rules: BTreeMap<RobotId, Arc<[SiteRule]>>,
    /// The holds and cases that the plan protects.
    pub holds: Vec<PlannedHold>,
    /// Robots of which nothing expires.
    pub exempt_robots: BTreeSet<RobotId>,
    /// Windows that holds keep, each with what its site assumes of the robot's clocks.
    pub held_windows: BTreeMap<RobotId, Vec<(Window, ClockPolicy)>>,
    /// The entries that the answers of holds list or cite.
    pub held_sequences: BTreeMap<ChainId, SequenceSet>,
    /// The entries that the evaluations of holds have requested, and those whose headers show that a cited entry was
    /// lost in a restart.
    pub kept_headers: BTreeMap<ChainId, SequenceSet>,
    /// Every entry that can precede this time is held, because a hold lacks entries that can cite any of them.
    pub held_until: Option<Timestamp>,
    /// The entries that were reported as lost, and may return.
    pub losses: BTreeMap<ChainId, SequenceSet>,
    /// The chains that follow another of their robot, and whose start no enrolment dates.
    pub restarted_chains: std::collections::BTreeSet<ChainId>,
    /// The robots that have been suspended. The start of their last boot shows that no boot has followed a suspension.
    pub suspended_robots: BTreeSet<RobotId>,
    /// The pass moves all hot records of the chains of these erasures. A replica frees only whole blocks, and its block
    /// with an erased payload can have later records.
    pub purged_erasures: BTreeSet<u64>,
}

/// Cutoffs for the events that a robot has recorded in some of its sites.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SiteRule {
    pub type_cutoffs: BTreeMap<String, Timestamp>,
    pub default_cutoff: Option<Timestamp>,
    /// The robot's time in the other sites. The rule applies to no record that can have an event of that time.
    pub excluded_windows: Vec<(Window, ClockPolicy)>,
}

/// What a report says of one hold.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PlannedHold {
    pub name: String,
    /// The hold keeps no event from before this time.
    pub earliest: Timestamp,
    /// If the hold has set [`RetentionPlan::held_until`]: why the entries that it needs are unknown.
    pub unknown_cause: Option<String>,
}

/// What retention deleted, or in a dry run would delete.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryCounts {
    /// Events of which the header and the payload's digest remain.
    pub redacted_events: u64,
    /// Entries of which nothing remains.
    pub deleted_entries: u64,
    /// The uncompressed size of the payloads of both.
    pub payload_bytes: u64,
    /// Entries that are old enough for a rule, and that a hold keeps.
    pub held_entries: u64,
}

impl ExpiryCounts {
    /// Whether anything was deleted.
    pub fn has_deletion(&self) -> bool {
        self.redacted_events + self.deleted_entries > 0
    }
}

impl std::ops::AddAssign for ExpiryCounts {
    fn add_assign(&mut self, other: Self) {
        self.redacted_events += other.redacted_events;
        self.deleted_entries += other.deleted_entries;
        self.payload_bytes += other.payload_bytes;
        self.held_entries += other.held_entries;
    }
}

/// The expiry set and the holds, applied to one stream.
#[derive(Debug)]
pub(crate) struct StreamPlan {
    pub expiry: Arc<ChainExpiry>,
    /// Every type of some sequences has expired in the records that were received before this time.
    pub deletion_cutoff: Timestamp,
    pub held: HeldEntries,
    /// Whether headers are deleted although their block or extent has later records that have not expired.
    pub deletes_by_record: bool,
    /// The extents and hot blocks for which every rule has expired, or with `deletes_by_record` the records.
    pub expired: SequenceSet,
    /// The last entry of each run of those; see [`crate::boundary`].
    pub boundaries: SequenceSet,
    /// The salt runs in which a payload has expired or may expire in this pass.
    pub expiring_runs: SequenceSet,
    /// The records that repeat expired payloads and that no hold needs.
    pub copies: BTreeMap<ChainRange, ProvenCopy>,
    /// Whether a rewrite gives a date to an extent that has none, which needs a confirmed time.
    pub can_date: bool,
}

impl RetentionPlan {
    /// Returns the time before which some rule of the fleet applies.
    pub(crate) fn get_latest_cutoff(&self) -> Timestamp {
        (self.type_cutoffs.values().copied().chain(self.default_cutoff).max()).unwrap_or(Timestamp::MIN)
    }

    /// Whether the plan can add to the expiry set.
    pub(crate) fn has_rule(&self) -> bool {
        self.get_latest_cutoff() > Timestamp::MIN || !self.site_rules.is_empty()
    }

    /// Returns the holds that can keep an entry which is old enough for a rule.
    pub fn list_blocking_holds(&self) -> Vec<PlannedHold> {
        let site_rules = self.site_rules.values().flat_map(|rules| rules.iter());
        let site_cutoffs = site_rules.flat_map(|rule| rule.type_cutoffs.values().copied().chain(rule.default_cutoff));
        let latest_cutoff = site_cutoffs.fold(self.get_latest_cutoff(), Timestamp::max);
        self.holds
            .iter()
            .filter(|hold| hold.unknown_cause.is_some() || hold.earliest < latest_cutoff)
            .cloned()
            .collect()
    }
}

/// Returns the encoding of what `expiry` says of an extent with `summary` that ages from `received_at`.
fn encode_payload_policy(expiry: &ChainExpiry, summary: &Summary, received_at: Timestamp) -> Vec<u8> {
    let (sequences, mut bytes) = (summary.range.sequences, Vec::new());
    for ranges in
        expiry.get_ranges().iter().filter(|range| range.sequences.overlaps(sequences) && range.types.may_match(summary))
    {
        let kept = SequenceSet::from_iter([sequences]).subtract(&ranges.sequences);
        bytes = postcard::to_extend(&(&*ranges.types, kept), bytes).expect("serialization to a Vec cannot fail");
        // The extent is rewritten again once its latest record has expired.
        bytes.extend((received_at >= ranges.received_before).then_some(0));
    }
    for ranges in expiry.get_erased_ranges().iter().filter(|ranges| ranges.may_match(summary)) {
        let policy = (&*ranges.types, SequenceSet::from_iter([sequences]).intersect(&ranges.sequences));
        bytes = postcard::to_extend(&(policy, ranges.boot, ranges.wall_times), bytes)
            .expect("serialization to a Vec cannot fail");
    }
    bytes
}

/// Returns the bits of `policy_tag` that [`StreamPlan::compute_tag`] has given.
pub(crate) fn get_applied_tag(policy_tag: u64) -> u64 {
    (policy_tag % (1 << DATE_SHIFT)) & !CONCEALED_SEEDS_TAG
}

/// Whether `policy_tag` shows that an extent with `summary` lacks exactly the payloads that `expiry` covers.
pub(crate) fn has_payload_tag(expiry: &ChainExpiry, summary: &Summary, policy_tag: u64) -> bool {
    let policy = encode_payload_policy(expiry, summary, get_receipt(summary, policy_tag));
    get_applied_tag(policy_tag) == PAYLOADS_TAG | u64::from(compute_checksum(&policy))
}

/// Removes from `summary` what a tombstone must not keep or claim, and returns the tombstone.
pub(crate) fn create_tombstone(mut summary: Summary) -> StoredRecord {
    if summary.anchors.len() > 2 {
        summary.anchors.drain(1..summary.anchors.len() - 1);
    }
    summary.subjects.clear();
    (summary.citation_count, summary.max_unmerged_hlc, summary.payload_bytes) = (0, 0, 0);
    summary.bounds = None;
    StoredRecord::new_tombstone(summary)
}

impl StreamPlan {
    /// Returns the entries of `summary` that keep their headers when every rule has expired.
    fn list_kept_headers(&self, summary: &Summary) -> SequenceSet {
        let sequences = SequenceSet::from_iter([summary.range.sequences]);
        let deleted = self.expired.subtract(&self.held.headers).subtract(&self.boundaries);
        sequences.subtract(&deleted)
    }

    /// Returns a digest of the part of the expiry set and of the holds that applies to an extent that was received by
    /// `received_at`, or 0 if the set has none of its events. An extent with that tag need not be read again.
    pub fn compute_tag(&self, summary: &Summary, received_at: Timestamp) -> u64 {
        let (policy, kept_headers) =
            (encode_payload_policy(&self.expiry, summary, received_at), self.list_kept_headers(summary));
        let has_deletion = received_at < self.deletion_cutoff
            || (self.deletes_by_record && self.expired.overlaps(summary.range.sequences));
        if policy.is_empty() {
            0
        } else if has_deletion && !kept_headers.is_empty() {
            let bytes = postcard::to_extend(&kept_headers, policy).expect("serialization to a Vec cannot fail");
            KEPT_HEADERS_TAG | u64::from(compute_checksum(&bytes))
        } else {
            PAYLOADS_TAG | u64::from(compute_checksum(&policy))
        }
    }

    /// Whether an extent with `summary` and `policy_tag` must be rewritten.
    pub fn is_due(&self, summary: &Summary, policy_tag: u64) -> bool {
        let is_deleted = summary.flags.intersects(SummaryFlags::EXPIRED)
            && summary.payload_bytes == 0
            && policy_tag & KEPT_HEADERS_TAG == 0;
        let has_exposed_seed =
            policy_tag & CONCEALED_SEEDS_TAG == 0 && self.expiring_runs.overlaps(summary.range.sequences);
        let receipt = get_receipt(summary, policy_tag);
        let is_outdated = ![0, get_applied_tag(policy_tag)].contains(&self.compute_tag(summary, receipt));
        !is_deleted && (has_exposed_seed || is_outdated || (receipt == Timestamp::MAX && self.can_date))
    }

    /// Whether a payload of an extent with `summary` has expired.
    pub fn is_expiring(&self, summary: &Summary) -> bool {
        let mut ranges = self.expiry.get_ranges().iter();
        summary.flags.intersects(SummaryFlags::REDACTED)
            || self.expiry.get_erased_ranges().iter().any(|ranges| ranges.may_match(summary))
            || ranges.any(|range| range.sequences.overlaps(summary.range.sequences) && range.types.may_match(summary))
    }

    /// Whether a tombstone can replace the range of `summary`, whatever its records are.
    pub fn can_delete(&self, summary: &Summary, received_at: Timestamp) -> bool {
        self.is_unneeded(summary, received_at) && !self.boundaries.overlaps(summary.range.sequences)
    }

    /// Whether one of [`Self::copies`] lies within `sequences` of `branch`.
    pub fn has_copy(&self, branch: u32, sequences: SequenceRange) -> bool {
        self.copies.iter().any(|(range, copy)| copy.branch == branch && sequences.contains(range.sequences.last))
    }

    /// Whether every rule has expired for the range of `summary`, and it has nothing that is held or retained.
    fn is_unneeded(&self, summary: &Summary, received_at: Timestamp) -> bool {
        let sequences = summary.range.sequences;
        self.expired.covers(sequences)
            && self.expiry.has_expired(&TypeSelection::all(), sequences, received_at)
            && !summary.flags.intersects(SummaryFlags::RETAINED)
            && !summary.flags.intersects(SummaryFlags::EXPIRED)
            && !self.held.payloads.overlaps(sequences)
            && !self.held.headers.overlaps(sequences)
    }

    /// Returns `record`, or its two parts if only its last entry must stay.
    fn split_at_boundary(&self, record: StoredRecord, received_at: Timestamp, digest_secret: u64) -> Vec<StoredRecord> {
        let sequences = record.get_summary().range.sequences;
        let is_split = sequences.get_count() > 1
            && self.boundaries.contains(sequences.last)
            && !self.boundaries.overlaps(SequenceRange::new(sequences.first, sequences.last - 1))
            && self.is_unneeded(record.get_summary(), received_at);
        // `redact_record` reports a record that cannot be decoded.
        let parts = is_split.then(|| split_last_entry(&record, digest_secret).ok()).flatten();
        parts.map_or_else(|| vec![record], Vec::from)
    }

    /// Applies the plan to `records`, which are of one branch and in ascending order, and age from
    /// `receipts`. It keeps the headers of `proof_sequences`. It blocks.
    pub fn expire_records(
        &self,
        records: Vec<StoredRecord>,
        receipts: Vec<Timestamp>,
        proof_sequences: &SequenceSet,
        digest_secret: u64,
    ) -> (Vec<StoredRecord>, ExpiryCounts) {
        let (mut output, mut counts) = (Vec::new(), ExpiryCounts::default());
        let mut deleted: Option<Summary> = None;
        let records = records.into_iter().zip(receipts).flat_map(|(record, received_at)| {
            // The first part has no seal, so it must not stay.
            let parts = match proof_sequences.overlaps(record.get_summary().range.sequences) {
                true => vec![record],
                false => self.split_at_boundary(record, received_at, digest_secret),
            };
            parts.into_iter().map(move |part| (part, received_at))
        });
        for (record, received_at) in records {
            let summary = record.get_summary();
            let can_delete = self.can_delete(summary, received_at)
                && SequenceSet::from_iter([summary.range.sequences]).intersect(proof_sequences).is_empty();
            let is_finished = |run: &mut Summary| !(can_delete && run.range.is_continued_by(&summary.range));
            output.extend(deleted.take_if(is_finished).map(create_tombstone));
            if can_delete {
                counts.deleted_entries += summary.range.sequences.get_count();
                counts.payload_bytes += summary.payload_bytes;
                match &mut deleted {
                    Some(run) => run.merge(summary),
                    None => deleted = Some(summary.clone()),
                }
            } else if record.is_tombstone() || !self.is_expiring(summary) {
                output.push(record);
            } else {
                let redacted = self.redact_record(&record, received_at, digest_secret, &mut counts);
                let redacted = redacted.unwrap_or_else(|error| {
                    let (stream, sequences) = (summary.stream, summary.range.sequences);
                    tracing::error!(?stream, %sequences, %error, "cannot redact a record, so it is kept whole");
                    None
                });
                output.push(redacted.unwrap_or(record));
            }
        }
        output.extend(deleted.map(create_tombstone));
        (output, counts)
    }

    /// Returns `record` without its expired payloads, if it has any.
    fn redact_record(
        &self,
        record: &StoredRecord,
        received_at: Timestamp,
        digest_secret: u64,
        counts: &mut ExpiryCounts,
    ) -> Result<Option<StoredRecord>, FormatError> {
        let mut removed = ExpiryCounts::default();
        let (class, copy) = (record.get_summary().stream.class, self.copies.get(&record.get_summary().range));
        let redacted = rewrite_payloads(record, digest_secret, |entry| {
            // A copy keeps its headers, whose anchors date the end of its expired span.
            let original = copy.filter(|copy| entry.header.sequence <= copy.last_sequence);
            let received_at = original.map_or(received_at, |copy| copy.received_at);
            let is_expired = self.expiry.judge_entry(entry, class, received_at) == Verdict::Expired;
            let Some(length) = is_expired.then(|| redact_payload(entry)).flatten() else { return false };
            removed.redacted_events += 1;
            removed.payload_bytes += length as u64;
            true
        })?;
        *counts += removed;
        Ok(redacted)
    }
}

/// What holds keep of one stream.
#[derive(Debug, Default)]
pub(crate) struct HeldEntries {
    /// Each record that contains one of these sequences keeps its payloads.
    pub payloads: SequenceSet,
    /// The records that date or locate those keep their headers.
    pub headers: SequenceSet,
}

/// A withheld record whose first entries are in an earlier leaf of the log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ProvenCopy {
    pub branch: u32,
    /// The last entry that the leaf commits to.
    pub last_sequence: u64,
    /// The receipt of the leaf, from which the entries up to `last_sequence` age.
    pub received_at: Timestamp,
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;

    #[test]
    fn unexpired_extent_is_due_only_if_it_may_have_the_seed_of_an_expiring_run() {
        let plan = StreamPlan {
            expiry: Default::default(),
            deletion_cutoff: Timestamp::MIN,
            held: Default::default(),
            deletes_by_record: false,
            expired: SequenceSet::default(),
            boundaries: SequenceSet::default(),
            expiring_runs: SequenceSet::from_iter([SequenceRange::new(0, 255)]),
            copies: BTreeMap::new(),
            can_date: false,
        };
        let chain = TestChain::generate(1, 300);
        let is_due = |first, policy_tag| plan.is_due(chain.build_record(first, 299).get_summary(), policy_tag);
        assert_eq!([is_due(255, 0), is_due(255, CONCEALED_SEEDS_TAG), is_due(256, 0)], [true, false, false]);
    }
}
