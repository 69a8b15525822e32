//! Finds what a node has deleted and the expiry set lacks: the work of a release without that set, or of a history
//! that a restore has forgotten.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_expiry::{ChainExpiry, ClockBound, ExpiredRanges, TypeSelection};
use cbb_format::{
    DecodedSegment, FormatError, Payload, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary,
    SummaryFlags, Timestamp,
};
use cbb_platform::WorkClass;
use cbb_storage::StoreError;
use cbb_storage::cold::Extent;

use crate::ArchiveError;
use crate::local_node::LocalNode;
use crate::receipts::get_receipt;
use crate::retention::{get_applied_tag, has_payload_tag};

const PAGE_BYTES: usize = 4 << 20;

/// What the headers of one record show.
struct RecordTypes {
    summary: Summary,
    /// Whether the payloads of each type are redacted. Retained and deferred entries do not count.
    types: BTreeMap<String, bool>,
}

fn inspect_record(record: &StoredRecord) -> Result<RecordTypes, FormatError> {
    let (mut decoded, mut types) = (DecodedSegment::default(), BTreeMap::new());
    if !record.is_tombstone() {
        decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
    }
    for entry in decoded.iter_entries().filter(|entry| !entry.header.flags.retained && !entry.header.flags.deferred) {
        *types.entry(entry.event_type.to_owned()).or_insert(true) &= matches!(entry.payload, Payload::Redacted { .. });
    }
    Ok(RecordTypes { summary: record.get_summary().clone(), types })
}

/// The seeds of one stream, by their types.
#[derive(Default)]
struct SeedTable(BTreeMap<Arc<TypeSelection>, ExpiredRanges>);

impl SeedTable {
    /// Adds a record that ages from `receipt`.
    fn add_record(&mut self, types: &Arc<TypeSelection>, summary: &Summary, receipt: Timestamp) {
        let ranges = self.0.entry(types.clone()).or_insert_with(|| ExpiredRanges {
            types: types.clone(),
            sequences: SequenceSet::default(),
            received_before: Timestamp::MIN,
            clocks: ClockBound::default(),
        });
        ranges.sequences.insert(summary.range.sequences);
        ranges.clocks = ranges.clocks.merge(ClockBound::from_summary(summary));
        ranges.received_before = ranges.received_before.max(receipt.checked_add(1).unwrap_or(Timestamp::MIN));
    }

    /// Adds the `records` of one extent, which ages from `extent_receipt`.
    fn add_extent(&mut self, records: &[RecordTypes], extent_receipt: Timestamp) {
        let get_receipt = |record: &RecordTypes| record.summary.received_at.min(extent_receipt);
        let all_types = Arc::new(TypeSelection::all());
        for record in records.iter().filter(|record| record.summary.flags.intersects(SummaryFlags::EXPIRED)) {
            self.add_record(&all_types, &record.summary, get_receipt(record));
        }
        let list_redacted =
            |record: &RecordTypes| Vec::from_iter(record.types.clone().into_iter().filter(|other_type| other_type.1));
        let named_types = records.iter().flat_map(list_redacted).collect();
        let types = Arc::new(TypeSelection { named_types, other_types: None });
        let redacted = records.iter().filter(|record| !list_redacted(record).is_empty());
        let Some(latest_receipt) = redacted.map(get_receipt).max() else { return };
        // A record without those types joins its neighbours to one range.
        for record in records.iter().filter(|record| get_receipt(record) <= latest_receipt) {
            if record.types.iter().all(|(name, is_redacted)| *is_redacted || !types.contains(name)) {
                self.add_record(&types, &record.summary, get_receipt(record));
            }
        }
    }
}

/// Searches the extents of a stream for deletions.
pub(crate) struct SeedFinder {
    node: Arc<LocalNode>,
}

impl SeedFinder {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone() })
    }

    /// Returns the ranges that the extents of `stream` show to have expired. `committed` is the chain's part of the
    /// expiry set before this pass, and `decided` also has what the present rules add. While the rules are those of
    /// the earlier passes, the extents' tags agree with `decided`, and nothing is read.
    ///
    /// `find_held` yields the sequences that holds keep. It runs only if an import has brought redacted records.
    pub async fn list_seeds(
        &self,
        stream: &StreamKey,
        committed: &ChainExpiry,
        decided: &ChainExpiry,
        find_held: impl Future<Output = Result<SequenceSet, ArchiveError>>,
    ) -> Result<Vec<ExpiredRanges>, ArchiveError> {
        let (mut seeds, mut known) = (SeedTable::default(), committed.list_sequences());
        let erased = committed.get_erased_ranges().iter().flat_map(|ranges| ranges.sequences.get_ranges());
        erased.for_each(|range| known.insert(*range));
        let flags = SummaryFlags(SummaryFlags::EXPIRED.0 | SummaryFlags::REDACTED.0);
        let mut extents = self.node.store.list_extents(stream).await?;
        extents.retain(|(_, extent)| {
            extent.summary.flags.intersects(flags) && !known.overlaps(extent.summary.range.sequences)
        });
        // No pass of this cluster has redacted those, and another disk can still return what a hold keeps of them.
        let is_imported = |extent: &Extent| get_applied_tag(extent.policy_tag) == 0;
        let has_import = extents.iter().any(|(_, extent)| is_imported(extent));
        let held = if has_import { find_held.await? } else { SequenceSet::default() };
        for (branch, extent) in extents {
            let (sequences, receipt) =
                (extent.summary.range.sequences, get_receipt(&extent.summary, extent.policy_tag));
            if decided.has_expired(&TypeSelection::all(), sequences, receipt)
                || has_payload_tag(decided, &extent.summary, extent.policy_tag)
            {
                continue;
            }
            match self.inspect_extent(stream, branch, sequences).await {
                Ok(mut records) => {
                    records.retain(|record| !is_imported(&extent) || !held.overlaps(record.summary.range.sequences));
                    seeds.add_extent(&records, receipt);
                }
                Err(StoreError::Corrupt { reason }) => {
                    tracing::warn!(?stream, %sequences, reason, "cannot read which entries of an extent have expired");
                }
                Err(error) => return Err(error.into()),
            }
        }
        // A redacted copy of deleted entries has a late receipt, which must not expire a fork beside that copy.
        let deleted = seeds.0.get(&TypeSelection::all()).map(|ranges| ranges.sequences.clone()).unwrap_or_default();
        let deleted = [deleted, decided.list_expired_sequences(&TypeSelection::all(), Timestamp::MIN)];
        for ranges in seeds.0.values_mut().filter(|ranges| !ranges.types.is_all()) {
            ranges.sequences = ranges.sequences.subtract(&deleted[0]).subtract(&deleted[1]);
        }
        Ok(seeds.0.into_values().collect())
    }

    async fn inspect_extent(
        &self,
        stream: &StreamKey,
        branch: u32,
        sequences: SequenceRange,
    ) -> Result<Vec<RecordTypes>, StoreError> {
        let (mut records, mut next_sequence) = (Vec::new(), Some(sequences.first));
        while let Some(first) = next_sequence {
            self.node.record_progress();
            let page =
                self.node.store.read_branch(stream, branch, SequenceRange { first, ..sequences }, PAGE_BYTES).await?;
            next_sequence = page.next_sequence;
            let inspect = move || page.records.iter().map(inspect_record).collect::<Result<Vec<_>, _>>();
            let inspected = self.node.platform.run_blocking(WorkClass::Background, inspect).await;
            records.extend(inspected.map_err(|error| StoreError::Corrupt { reason: error.to_string() })?);
        }
        Ok(records)
    }
}
