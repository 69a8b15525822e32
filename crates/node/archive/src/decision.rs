//! Decides what has expired, and commits that to the expiry set before a pass rewrites anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_expiry::{ChainExpiry, ClockBound, ExpiredRanges, ExpiryChange, ExpirySet, Release, TypeSelection};
use cbb_format::{
    ChainId, ChainRange, DecodedSegment, Hash, RobotId, Segment, SequenceRange, SequenceSet, ShardId, StoredRecord,
    StreamClass, StreamKey, Summary, Timestamp,
};
use cbb_platform::WorkClass;
use cbb_storage::{StoreError, StreamStatus};
use parking_lot::Mutex;

use crate::holds::HoldFinder;
use crate::local_node::LocalNode;
use crate::pass::Pass;
use crate::receipts::get_receipt;
use crate::seeds::SeedFinder;
use crate::withheld::WithheldChecker;
use crate::{ArchiveError, RetentionPlan, ShardView, SiteRule};

/// The metadata of hot records is read in pages of this size.
const METADATA_PAGE_BYTES: usize = 1 << 20;

/// The changes of one pass over one shard.
struct Decision {
    /// The committed set with `changes` applied.
    set: ExpirySet,
    changes: Vec<ExpiryChange>,
    /// The entries that are old enough for a rule, and that a hold keeps.
    held_entry_count: u64,
}

impl Decision {
    fn add_change(&mut self, change: ExpiryChange) {
        if self.set.apply_change(change.clone()) {
            self.changes.push(change);
        }
    }
}

/// The entries of one chain that were received before one cutoff.
struct DueEntries {
    /// All of those entries.
    ranges: ExpiredRanges,
    /// The part of them that the expiry set lacks.
    added: SequenceSet,
}

/// Collects the [`DueEntries`] of each cutoff, from the longest rule to the shortest.
struct DueTable<'a> {
    expiry: &'a ChainExpiry,
    levels: Vec<DueEntries>,
    /// The ranges that can have an event of an expired type.
    matching: SequenceSet,
    /// For a chain with branches: each record or extent, with its receipt.
    records: Option<Vec<(ChainRange, Timestamp)>>,
}

impl DueTable<'_> {
    /// Adds the record or extent of `summary`, which ages from `receipt`.
    fn add_summary(&mut self, summary: &Summary, receipt: Timestamp) {
        let (sequences, clocks) = (summary.range.sequences, ClockBound::from_summary(summary));
        self.records.iter_mut().for_each(|records| records.push((summary.range, receipt)));
        for DueEntries { ranges, added } in
            self.levels.iter_mut().filter(|level| receipt < level.ranges.received_before)
        {
            ranges.sequences.insert(sequences);
            ranges.clocks = ranges.clocks.merge(clocks);
            if !self.expiry.has_expired(&ranges.types, sequences, receipt) {
                added.insert(sequences);
            }
            if ranges.types.may_match(summary) {
                self.matching.insert(sequences);
            }
        }
    }
}

/// Whether `summary` can have records from both sides of one of `cutoffs`. It has only the latest receipt, but no
/// record was received before its `hlc`.
fn spans_cutoff(summary: &Summary, cutoffs: &[Timestamp]) -> bool {
    let first_time = Timestamp::try_from(summary.first.hlc).unwrap_or(Timestamp::MAX);
    cutoffs.iter().any(|&cutoff| first_time < cutoff && cutoff <= summary.received_at)
}

/// Whether a sequence can name several entries in the chain that has `streams`.
fn has_branches(streams: &[StreamStatus]) -> bool {
    streams.len() > 1 || streams[0].is_forked
}

/// Returns each cutoff of `rule` with the types that have expired before it, in ascending order. None is after `limit`.
fn list_levels(rule: &SiteRule, limit: Timestamp) -> Vec<(Timestamp, Arc<TypeSelection>)> {
    let select_types = |time: Timestamp| TypeSelection {
        named_types: rule.type_cutoffs.iter().map(|(name, cutoff)| (name.clone(), time <= *cutoff)).collect(),
        other_types: rule.default_cutoff.map(|cutoff| time <= cutoff),
    };
    let cutoffs = BTreeSet::from_iter(
        rule.type_cutoffs.values().copied().chain(rule.default_cutoff).map(|cutoff| cutoff.min(limit)),
    );
    cutoffs.into_iter().map(|cutoff| (cutoff, Arc::new(select_types(cutoff)))).collect()
}

/// Applies a retention plan to the records of a shard.
pub(crate) struct ExpiryDecider {
    node: Arc<LocalNode>,
    hold_finder: Arc<HoldFinder>,
    withheld_checker: Arc<WithheldChecker>,
    seed_finder: Arc<SeedFinder>,
    /// For each shard, the robots with a withheld payload that the log could not decide in the latest retention pass.
    pub withheld_robots: Mutex<BTreeMap<ShardId, BTreeSet<RobotId>>>,
}

impl ExpiryDecider {
    pub fn new(
        node: &Arc<LocalNode>,
        hold_finder: &Arc<HoldFinder>,
        withheld_checker: &Arc<WithheldChecker>,
        seed_finder: &Arc<SeedFinder>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            hold_finder: hold_finder.clone(),
            withheld_checker: withheld_checker.clone(),
            seed_finder: seed_finder.clone(),
            withheld_robots: Default::default(),
        })
    }

    /// Commits what the retention of `pass` adds to the expiry set for `shard`, unless `pass` is a dry run. Returns the pass
    /// that rewrites the shard from the resulting set, and the number of entries that holds keep.
    pub async fn commit_expiry(&self, shard: &ShardView, pass: &Pass) -> Result<(Pass, u64), ArchiveError> {
        let Some(plan) = &pass.retention else { return Ok((pass.clone(), 0)) };
        // Without an archive each replica decides, and together they have every record.
        if self.node.is_shared && shard.is_primary && plan.has_rule() && !pass.is_dry_run {
            self.node.cluster.prepare_decision(shard).await.map_err(ArchiveError::Retention)?;
            self.node.store.flush().await?;
        }
        let update_plan = async || self.node.cluster.update_plan(plan).await.map_err(ArchiveError::Retention);
        let mut update = update_plan().await?;
        // A case that opens during the decision fails its commit. The quota of cases ends such a series.
        loop {
            let result = self.commit_plan(shard, pass, update.as_ref().unwrap_or(plan)).await;
            let get_version = |update: &Option<Arc<RetentionPlan>>| update.as_ref().unwrap_or(plan).case_version;
            let Err(ArchiveError::Retention(_)) = result else { return result };
            let previous_update = std::mem::replace(&mut update, update_plan().await?);
            if get_version(&update) == get_version(&previous_update) {
                return result;
            }
        }
    }

    /// As [`Self::commit_expiry`], with `plan` in place of that of `pass`.
    async fn commit_plan(
        &self,
        shard: &ShardView,
        pass: &Pass,
        plan: &Arc<RetentionPlan>,
    ) -> Result<(Pass, u64), ArchiveError> {
        let (mut decision, mut copies) = (self.decide_expiry(shard, plan).await?, BTreeMap::new());
        let mut streams = if self.node.writes_shard(shard) { self.node.list_shard_streams(shard) } else { Vec::new() };
        streams.retain(|stream| stream.class != StreamClass::Payloads);
        let mut withheld_robots = BTreeSet::new();
        // In an unforked sealed stream, the store has recognized each copy by its hashes.
        for stream in
            streams.into_iter().filter(|stream| stream.class != StreamClass::Sealed || self.node.is_forked(*stream))
        {
            let logged = self
                .withheld_checker
                .decide_withheld_records(stream, &decision.set.get_chain(&stream.chain).clone())
                .await?;
            for release in logged.forks {
                decision.add_change(ExpiryChange::Release { chain: stream.chain, release });
            }
            withheld_robots.extend(logged.has_undecided_payload.then_some(stream.robot));
            copies.insert(stream, logged.copies);
        }
        self.withheld_robots.lock().insert(shard.id, withheld_robots);
        if !pass.is_dry_run && !decision.changes.is_empty() {
            self.node
                .cluster
                .extend_expiry_set(plan, decision.changes.clone())
                .await
                .map_err(ArchiveError::Retention)?;
            // Another replica can have extended the set meanwhile.
            decision.set = self.node.cluster.get_expiry_set();
            decision.changes.into_iter().for_each(|change| _ = decision.set.apply_change(change));
        }
        Ok((
            Pass { retention: Some(plan.clone()), expiry: decision.set, copies, ..pass.clone() },
            decision.held_entry_count,
        ))
    }

    /// Returns what `plan` adds to the expiry set for `shard`.
    async fn decide_expiry(&self, shard: &ShardView, plan: &RetentionPlan) -> Result<Decision, ArchiveError> {
        let mut decision =
            Decision { set: self.node.cluster.get_expiry_set(), changes: Vec::new(), held_entry_count: 0 };
        // A shard that was split from another shard since the plan was made has the limit of its ancestor.
        let limits = shard.ancestors.iter().chain([&shard.id]).filter_map(|id| plan.shard_limits.get(id).copied());
        let (limit, type_cutoffs) = (limits.min().unwrap_or(Timestamp::MAX), plan.type_cutoffs.clone());
        let fleet_rules = [SiteRule { type_cutoffs, default_cutoff: plan.default_cutoff, ..SiteRule::default() }];
        for &robot in shard.robots.iter().filter(|robot| !plan.exempt_robots.contains(robot)) {
            let mut chains = BTreeMap::<ChainId, Vec<StreamStatus>>::new();
            self.node
                .store
                .list_streams(robot)
                .into_iter()
                .for_each(|stream| chains.entry(stream.key.chain).or_default().push(stream));
            // The set is keyed by chain, and only the holds of the chain's owner protect its entries.
            for streams in chains.into_values().filter(|streams| !self.node.cluster.has_other_owner(&streams[0].key)) {
                // Another replica than the writer can have a branch that the writer's extents do not replace.
                if self.node.writes_shard(shard) || streams.iter().any(|status| status.is_forked) {
                    self.node.record_progress();
                    let rules = plan.site_rules.get(&robot).map_or(&fleet_rules[..], |rules| rules);
                    self.decide_chain(&streams, plan, rules, limit, &mut decision).await?;
                }
            }
        }
        Ok(decision)
    }

    /// Adds to `decision` what `rule` expires of the chain that has `streams`. Nothing expires that was received from
    /// `limit` on. Returns the number of held entries, and [`DueTable::records`].
    async fn decide_rule(
        &self,
        streams: &[StreamStatus],
        plan: &RetentionPlan,
        rule: &SiteRule,
        limit: Timestamp,
        decision: &mut Decision,
    ) -> Result<(u64, Vec<(ChainRange, Timestamp)>), ArchiveError> {
        let (chain, has_branches) = (streams[0].key.chain, has_branches(streams));
        let expiry = decision.set.get_chain(&chain).clone();
        let create_level = |(received_before, types)| DueEntries {
            ranges: ExpiredRanges {
                types,
                sequences: SequenceSet::default(),
                received_before,
                clocks: ClockBound::default(),
            },
            added: SequenceSet::default(),
        };
        let levels = list_levels(rule, limit).into_iter().map(create_level).collect();
        let records = has_branches.then(Vec::new);
        let mut table = DueTable { expiry: &expiry, levels, matching: SequenceSet::default(), records };
        for status in streams {
            self.collect_due_entries(&status.key, &mut table).await?;
        }
        let (mut held, mut excluded) = (SequenceSet::default(), SequenceSet::default());
        if let Some(due) = table.levels.last().map(|level| &level.ranges.sequences).filter(|due| !due.is_empty()) {
            held = self.find_held_records(plan, streams, due).await?;
            let held_windows = [(streams[0].key.robot, rule.excluded_windows.clone())].into();
            let other_sites = RetentionPlan { held_windows, ..RetentionPlan::default() };
            excluded = self.find_held_records(&other_sites, streams, due).await?;
        }
        let held_count = held.intersect(&table.matching).subtract(&excluded).get_count();
        for DueEntries { ranges, added } in table.levels {
            let added = added.subtract(&held).subtract(&excluded);
            if !added.is_empty() {
                // With branches, the new ranges replace the ranges of the last pass, whose bounds are different.
                let sequences = if has_branches { ranges.sequences.subtract(&held).subtract(&excluded) } else { added };
                let ranges = ExpiredRanges { sequences, ..ranges };
                decision.add_change(ExpiryChange::Expire { chain, ranges, has_branches });
            }
        }
        Ok((held_count, table.records.unwrap_or_default()))
    }

    /// Adds the changes of the chain that has `streams` to `decision`.
    async fn decide_chain(
        &self,
        streams: &[StreamStatus],
        plan: &RetentionPlan,
        rules: &[SiteRule],
        limit: Timestamp,
        decision: &mut Decision,
    ) -> Result<(), ArchiveError> {
        let (chain, has_branches) = (streams[0].key.chain, has_branches(streams));
        let (committed, mut held_count, mut records) = (decision.set.get_chain(&chain).clone(), 0, Vec::new());
        for rule in rules {
            let (count, rule_records) = self.decide_rule(streams, plan, rule, limit, decision).await?;
            // Several rules can concern one entry.
            held_count = held_count.max(count);
            records.extend(rule_records);
        }
        decision.held_entry_count += held_count;
        for status in streams {
            let (all, decided) = (SequenceSet::from_iter([SequenceRange::ALL]), decision.set.get_chain(&chain));
            let find_held = self.find_held_records(plan, streams, &all);
            for ranges in self.seed_finder.list_seeds(&status.key, &committed, decided, Box::pin(find_held)).await? {
                decision.add_change(ExpiryChange::Expire { chain, ranges, has_branches });
            }
        }
        let decided = decision.set.get_chain(&chain).clone();
        if has_branches {
            for status in streams {
                records.extend(self.list_records_of_later_blocks(&status.key, &decided).await?);
            }
            decision.add_change(ExpiryChange::AddDueRuns { chain, runs: decided.list_due_runs(records) });
        }
        for status in streams.iter().filter(|_| has_branches && decided != committed) {
            let mut blocks = self.withheld_checker.list_withheld_blocks(&status.key, decided.clone()).await?;
            blocks.retain(|block| !committed.may_withhold(block));
            let release = self.find_stored_branches(status, streams, blocks, &committed).await?;
            decision.add_change(ExpiryChange::Release { chain, release });
        }
        Ok(())
    }

    /// Returns the sequences of the records of `streams` in which the holds of `plan` keep a payload among `due`.
    pub async fn find_held_records(
        &self,
        plan: &RetentionPlan,
        streams: &[StreamStatus],
        due: &SequenceSet,
    ) -> Result<SequenceSet, ArchiveError> {
        let mut held = SequenceSet::default();
        for status in streams {
            for &range in self.hold_finder.find_held_entries(plan, status).await?.payloads.intersect(due).get_ranges() {
                held.insert(self.widen_to_records(&status.key, range).await?);
            }
        }
        Ok(held)
    }

    /// Adds each extent of `stream` to `table`, and each hot record that is old enough for a rule.
    async fn collect_due_entries(&self, stream: &StreamKey, table: &mut DueTable<'_>) -> Result<(), ArchiveError> {
        let cutoffs = Vec::from_iter(table.levels.iter().map(|level| level.ranges.received_before));
        let Some(&latest_cutoff) = cutoffs.last() else { return Ok(()) };
        let mut ranges = self.node.list_due_hot_ranges(stream, latest_cutoff).await?;
        for (_, extent) in self.node.store.list_extents(stream).await? {
            match get_receipt(&extent.summary, extent.policy_tag) {
                // The pass rewrites the extent to date it, and one record without a receipt must not keep the others.
                Timestamp::MAX if self.node.cluster.get_confirmed_time().is_some() => {
                    ranges.push(extent.summary.range.sequences)
                }
                // The date of an extent concerns only its records without a receipt.
                receipt if spans_cutoff(&Summary { received_at: receipt, ..extent.summary.clone() }, &cutoffs) => {
                    match self.list_parts(&extent.summary, &cutoffs).await {
                        Ok(parts) => {
                            parts.iter().for_each(|part| table.add_summary(part, part.received_at.min(receipt)))
                        }
                        // A damaged extent must not stop the pass.
                        Err(StoreError::Corrupt { .. }) => table.add_summary(&extent.summary, receipt),
                        Err(error) => return Err(error.into()),
                    }
                }
                receipt => table.add_summary(&extent.summary, receipt),
            }
        }
        // A block has the receipt of its last record, and an earlier record can be late backlog.
        for range in ranges {
            let mut next_sequence = Some(range.first);
            while let Some(first) = next_sequence {
                self.node.record_progress();
                let page = self
                    .node
                    .store
                    .read_metadata(stream, SequenceRange { first, ..range }, METADATA_PAGE_BYTES)
                    .await?;
                page.records.iter().for_each(|record| table.add_summary(&record.summary, record.summary.received_at));
                next_sequence = page.next_sequence;
            }
        }
        Ok(())
    }

    /// Returns the summaries of the blocks of `extent`, with those of its records in place of a block that spans one of `cutoffs`.
    async fn list_parts(&self, extent: &Summary, cutoffs: &[Timestamp]) -> Result<Vec<Summary>, StoreError> {
        let mut parts = Vec::new();
        for block in self.node.store.find_blocks(&extent.stream, extent.range.sequences, |_| true).await? {
            self.node.record_progress();
            match spans_cutoff(&block, cutoffs) {
                true => parts.extend(self.node.store.read_summaries(&extent.stream, block.range.sequences).await?),
                false => parts.push(block),
            }
        }
        Ok(parts)
    }

    /// Returns the records, with their receipts, of the blocks of `stream` that arrived after the cutoff of their sequences.
    /// A block has the receipt of its last record, so an earlier record can have expired with another branch's sequences.
    async fn list_records_of_later_blocks(
        &self,
        stream: &StreamKey,
        expiry: &ChainExpiry,
    ) -> Result<Vec<(ChainRange, Timestamp)>, ArchiveError> {
        let ranges = expiry.get_ranges().to_vec();
        let is_later = move |block: &Summary| {
            ranges.iter().any(|ranges| {
                block.received_at >= ranges.received_before && ranges.sequences.overlaps(block.range.sequences)
            })
        };
        let (blocks, mut records) =
            (self.node.store.find_blocks(stream, SequenceRange::ALL, is_later).await?, Vec::new());
        for block in blocks.iter().filter(|block| !block.flags.intersects(cbb_format::SummaryFlags::EXPIRED)) {
            self.node.record_progress();
            match self.node.store.read_summaries(stream, block.range.sequences).await {
                Err(StoreError::Corrupt { .. }) => {}
                summaries => records.extend(summaries?.iter().map(|record| (record.range, record.received_at))),
            }
        }
        Ok(records)
    }

    /// Returns `range` with the rest of the records at its ends, because a hold keeps whole records.
    async fn widen_to_records(&self, stream: &StreamKey, range: SequenceRange) -> Result<SequenceRange, ArchiveError> {
        let mut widened = range;
        for sequence in [range.first, range.last] {
            let summaries = match self.node.store.read_summaries(stream, SequenceRange::new(sequence, sequence)).await {
                // A destroyed record has no payload that a hold could keep.
                Err(StoreError::Corrupt { .. }) => continue,
                result => result?,
            };
            for summary in
                summaries.iter().filter(|summary| !summary.flags.intersects(cbb_format::SummaryFlags::EXPIRED))
            {
                let SequenceRange { first, last } = summary.range.sequences;
                widened = SequenceRange::new(widened.first.min(first), widened.last.max(last));
            }
        }
        Ok(widened)
    }

    /// Returns the release of those entries of `blocks` that are no copies. The `blocks` of the stream with `status` were
    /// stored before `committed` had their sequences, so hashes can compare them with the chain's `streams`, except with
    /// its tombstones.
    async fn find_stored_branches(
        &self,
        status: &StreamStatus,
        streams: &[StreamStatus],
        blocks: Vec<Summary>,
        committed: &ChainExpiry,
    ) -> Result<Release, ArchiveError> {
        let (class, sequences) = (status.key.class, SequenceSet::default());
        let mut release = Release { class, sequences, received_until: Timestamp::MIN };
        for block in blocks {
            // Within one stream, the store has dropped each duplicate. The due runs identify the later copies of other replicas.
            let (mut is_other_branch, mut released) = (status.is_forked, block.range.sequences);
            for other in streams.iter().filter(|other| other.key != status.key) {
                let held = SequenceSet::from_iter(other.ranges.iter().map(|range| range.sequences));
                if held.overlaps(block.range.sequences) {
                    is_other_branch = true;
                    released.first = released.first.max(self.find_copy_end(&block, &other.key, &held).await?);
                }
            }
            if is_other_branch && released.first <= released.last {
                let mut released = SequenceSet::from_iter([released]);
                if !committed.is_released(block.range.sequences, class, block.received_at) {
                    released = released.subtract(&self.list_uncompared_sequences(&block, streams).await?);
                }
                if released.is_empty() {
                    continue;
                }
                released.get_ranges().iter().for_each(|range| release.sequences.insert(*range));
                let receipt = Some(block.received_at).filter(|time| *time != Timestamp::MAX);
                release.received_until = release.received_until.max(receipt.unwrap_or(Timestamp::MIN));
            }
        }
        Ok(release)
    }

    /// Returns the sequences of the tombstones in `streams` whose entries `block` can repeat. Only the log decides about those.
    async fn list_uncompared_sequences(
        &self,
        block: &Summary,
        streams: &[StreamStatus],
    ) -> Result<SequenceSet, ArchiveError> {
        let is_expired = |summary: &Summary| summary.flags.intersects(cbb_format::SummaryFlags::EXPIRED);
        let mut sequences = SequenceSet::default();
        for status in streams.iter().filter(|status| status.key.class != StreamClass::Payloads) {
            let tombstones = self.node.store.find_blocks(&status.key, block.range.sequences, is_expired).await?;
            for tombstone in tombstones.iter().filter(|other| ClockBound::from_summary(other).contains(&block.first)) {
                sequences.insert(tombstone.range.sequences);
            }
        }
        Ok(sequences)
    }

    /// Returns the sequence after the last entry of `block` that the stream `other`, which holds `held`, has too.
    async fn find_copy_end(&self, block: &Summary, other: &StreamKey, held: &SequenceSet) -> Result<u64, ArchiveError> {
        let (sequences, mut copy_end) = (block.range.sequences, 0);
        for record in self.node.store.read_records(&block.stream, sequences, usize::MAX).await?.records {
            let first = record.get_summary().range.sequences.first;
            let hashes = self.node.platform.run_blocking(WorkClass::Background, move || compute_hashes(&record)).await;
            let entries = Vec::from_iter((first..).zip(hashes).filter(|(sequence, _)| held.contains(*sequence)));
            // An entry's hash covers all earlier entries, so the common entries are a prefix.
            let mut candidates = &entries[..];
            while let Some((sequence, hash)) = candidates.get(candidates.len() / 2) {
                let (earlier, later) = candidates.split_at(candidates.len() / 2);
                if self.node.store.contains(other, *sequence, hash).await? {
                    (copy_end, candidates) = (copy_end.max(sequence + 1), &later[1..]);
                } else {
                    candidates = earlier;
                }
            }
        }
        Ok(copy_end)
    }
}

/// Returns the hash of each entry of `record`, or nothing if `record` cannot be decoded. It blocks.
fn compute_hashes(record: &StoredRecord) -> Vec<Hash> {
    let mut decoded = DecodedSegment::default();
    let result = Segment::parse(record.segment.clone()).and_then(|segment| decoded.decode(&segment));
    result.map_or(Vec::new(), |()| decoded.get_hashes().to_vec())
}
