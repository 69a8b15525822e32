//! One pass over a shard: reads old records, applies retention, and commits them as objects.

use std::sync::Arc;

use cbb_crypto::sha256;
use cbb_format::{SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary, Timestamp};
use cbb_platform::WorkClass;
use cbb_storage::cold::{ColdBlock, Extent, ObjectBuilder};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::archive::Context;
use crate::catalog::{CatalogEntry, ExtentId, get_extent_id};
use crate::objects::get_shard_prefix;
use crate::retention::{StreamPlan, create_tombstone};
use crate::{ArchiveError, ExpiryBatch, ExpiryCounts, PassReport, RetentionPlan, ShardView};

/// The stored bytes that one job encodes.
const PAGE_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_JOBS: usize = 4;
/// A crash wastes at most this many uploads.
const MAX_OBJECTS_PER_ENTRY: usize = 64;

/// What a pass does.
#[derive(Debug, Clone)]
pub(crate) struct Pass {
    /// Hot records that were received before this time are moved.
    pub received_before: Timestamp,
    pub retention: Option<Arc<RetentionPlan>>,
    /// Only counts what retention would delete.
    pub is_dry_run: bool,
    /// Whether a last, small object waits for the next pass if there was a full one. It must be
    /// false with `retention`, whose entries declare extents as replaced.
    pub defers_remainder: bool,
}

/// A range of one branch that is written with one generation.
struct Unit {
    stream: StreamKey,
    branch: u32,
    sequences: SequenceRange,
    generation: u32,
    replaced: Vec<ExtentId>,
    plan: Option<Arc<StreamPlan>>,
    /// The summary of the replaced extent, if all of it has expired, so that it need not be read.
    deleted: Option<Summary>,
}

/// Records of one unit.
struct Page {
    unit: Arc<Unit>,
    records: Vec<StoredRecord>,
    counts: ExpiryCounts,
    is_last: bool,
}

impl Context {
    async fn create_stream_plan(
        &self,
        plan: &Arc<RetentionPlan>,
        stream: StreamKey,
    ) -> Result<Arc<StreamPlan>, ArchiveError> {
        let mut held: SequenceSet = plan.held_sequences.get(&stream.chain).cloned().unwrap_or_default();
        for window in plan.held_windows.get(&stream.robot).into_iter().flatten() {
            let blocks = self.store.locate(vec![stream], window.earliest, window.latest).await?;
            blocks.iter().flatten().for_each(|block| held.insert(block.range.sequences));
        }
        Ok(Arc::new(StreamPlan { plan: plan.clone(), held }))
    }

    /// Returns a unit for each group of overlapping extents of which one is due.
    async fn list_due_extents(&self, stream: StreamKey, plan: &Arc<StreamPlan>) -> Result<Vec<Unit>, ArchiveError> {
        let mut extents = self.store.list_extents(&stream).await?;
        extents.sort_by_key(|(branch, extent)| (*branch, extent.summary.range.sequences));
        let mut units: Vec<(Unit, bool)> = Vec::new();
        for (branch, extent) in extents {
            let (id, Extent { summary, generation, policy_tag, .. }) = (get_extent_id(&extent), extent);
            let (sequences, is_due) = (summary.range.sequences, plan.is_due(&summary, policy_tag));
            match units.last_mut() {
                Some((unit, is_any_due)) if unit.branch == branch && sequences.first <= unit.sequences.last => {
                    unit.sequences.last = unit.sequences.last.max(sequences.last);
                    unit.generation = unit.generation.max(generation + 1);
                    unit.replaced.push(id);
                    unit.deleted = None;
                    *is_any_due |= is_due;
                }
                _ => {
                    let unit = Unit {
                        stream,
                        branch,
                        sequences,
                        generation: generation + 1,
                        replaced: vec![id],
                        plan: Some(plan.clone()),
                        deleted: plan.can_delete(&summary, summary.received_at).then_some(summary),
                    };
                    units.push((unit, is_due));
                }
            }
        }
        Ok(units.into_iter().filter_map(|(unit, is_due)| is_due.then_some(unit)).collect())
    }

    async fn list_units(&self, stream: StreamKey, pass: &Pass) -> Result<Vec<Unit>, ArchiveError> {
        let retention = (pass.retention.as_ref()).filter(|plan| !plan.exempt_robots.contains(&stream.robot));
        let (mut units, mut plan) = (Vec::new(), None);
        if let Some(retention) = retention {
            units =
                self.list_due_extents(stream, plan.insert(self.create_stream_plan(retention, stream).await?)).await?;
        }
        for (branch, sequences) in self.store.list_hot_ranges(&stream, pass.received_before).await? {
            let (plan, replaced) = (plan.clone(), Vec::new());
            units.push(Unit { stream, branch, sequences, generation: 1, replaced, plan, deleted: None });
        }
        Ok(units)
    }

    /// Returns the tombstone of a whole extent, with the first and the last anchor from its index.
    async fn delete_extent(&self, unit: Arc<Unit>, mut summary: Summary) -> Result<Page, ArchiveError> {
        let first = self.store.find_first_anchor_block(&unit.stream, unit.sequences, Timestamp::MIN).await?;
        let last = self.store.find_last_anchor_block(&unit.stream, unit.sequences).await?;
        summary.anchors = first.into_iter().chain(last).flat_map(|block| block.anchors).collect();
        summary.anchors.sort_by_key(|anchor| anchor.sequence);
        summary.anchors.retain(|anchor| unit.sequences.contains(anchor.sequence));
        summary.anchors.dedup();
        let counts = ExpiryCounts {
            deleted_entries: unit.sequences.get_count(),
            payload_bytes: summary.payload_bytes,
            ..ExpiryCounts::default()
        };
        Ok(Page { unit, records: vec![create_tombstone(summary)], counts, is_last: true })
    }

    /// Reads the page of `unit` from `first` on, and returns where the next one starts.
    async fn read_page(&self, unit: Arc<Unit>, first: u64) -> Result<(Page, Option<u64>), ArchiveError> {
        if let Some(summary) = unit.deleted.clone() {
            return Ok((self.delete_extent(unit, summary).await?, None));
        }
        let sequences = SequenceRange { first, ..unit.sequences };
        let mut records = (self.store.read_branch(&unit.stream, unit.branch, sequences, PAGE_BYTES).await?).records;
        let mut next = first;
        records.retain(|record| {
            let range = record.get_summary().range.sequences;
            let is_needed = range.contains(next);
            next = if is_needed { range.last + 1 } else { next };
            is_needed
        });
        if records.is_empty() {
            let reason = format!("sequence={first} of {:?} was lost during the pass", unit.stream);
            return Err(cbb_storage::StoreError::Corrupt { reason }.into());
        }
        let next = (next <= sequences.last).then_some(next);
        Ok((Page { unit, records, counts: ExpiryCounts::default(), is_last: next.is_none() }, next))
    }

    fn read_pages<'a>(
        &'a self,
        shard: &'a ShardView,
        pass: &'a Pass,
    ) -> impl Stream<Item = Result<Page, ArchiveError>> + Send + 'a {
        let streams: Vec<StreamKey> =
            shard.robots.iter().flat_map(|robot| self.store.list_streams(*robot)).map(|status| status.key).collect();
        let read_unit = move |unit: Unit| {
            let unit = Arc::new(unit);
            stream::try_unfold(Some(unit.sequences.first), move |first| {
                let unit = unit.clone();
                async move {
                    match first {
                        Some(first) => self.read_page(unit, first).await.map(Some),
                        None => Ok(None),
                    }
                }
            })
        };
        stream::iter(streams)
            .then(move |stream| self.list_units(stream, pass))
            .map_ok(move |units| stream::iter(units).flat_map(read_unit))
            .try_flatten()
    }

    /// Runs `pass` over `shard`, and passes what each commit did to `add_progress`.
    pub async fn write_shard(
        &self,
        shard: &ShardView,
        pass: &Pass,
        add_progress: &(dyn Fn(PassReport) + Sync),
    ) -> Result<(), ArchiveError> {
        let (codec, is_dry_run) = (self.codec, pass.is_dry_run);
        let encode = move |mut page: Page| {
            let mut records = std::mem::take(&mut page.records);
            if let Some(plan) = page.unit.plan.as_ref().filter(|_| page.unit.deleted.is_none()) {
                (records, page.counts) = plan.expire_records(records, codec.digest_secret);
            }
            Ok((page, if is_dry_run { Vec::new() } else { codec.encode_records(records) }))
        };
        let mut pages = (self.read_pages(shard, pass))
            .map_ok(|page| self.platform.run_blocking(WorkClass::Background, move || encode(page)))
            .try_buffered(MAX_CONCURRENT_JOBS.min(self.platform.executor.get_parallelism()))
            .boxed();
        let mut writer = ShardWriter {
            context: self,
            shard,
            pass,
            add_progress,
            object: ObjectBuilder::new(self.platform.generate_random()),
            entry: CatalogEntry::default(),
            report: PassReport::default(),
            uploaded_paths: Vec::new(),
            has_full_object: false,
        };
        let result = async {
            while let Some((page, blocks)) = pages.try_next().await? {
                writer.add_page(page, blocks).await?;
            }
            writer.finish().await
        };
        let result = result.await;
        // No catalogue entry names these objects.
        for path in writer.uploaded_paths {
            if self.objects.delete(&path).await.is_err() {
                break;
            }
        }
        result
    }
}

/// Fills objects, and commits them in catalogue entries.
struct ShardWriter<'a> {
    context: &'a Context,
    shard: &'a ShardView,
    pass: &'a Pass,
    add_progress: &'a (dyn Fn(PassReport) + Sync),
    object: ObjectBuilder,
    /// The uploaded extents that are not committed, and what they and `object` replace.
    entry: CatalogEntry,
    /// What `entry` and `object` contain.
    report: PassReport,
    uploaded_paths: Vec<String>,
    has_full_object: bool,
}

impl ShardWriter<'_> {
    async fn add_page(&mut self, page: Page, blocks: Vec<ColdBlock>) -> Result<(), ArchiveError> {
        let unit = &page.unit;
        self.report.expiry += page.counts;
        for block in blocks {
            self.report.written_entries += block.get_summary().range.sequences.get_count();
            self.object.push_block(block);
        }
        let is_full = self.object.get_length() >= self.context.options.object_bytes;
        if page.is_last || is_full {
            let compute_tag = |summary: &Summary| unit.plan.as_ref().map_or(0, |plan| plan.compute_tag(summary));
            self.object.finish_extent(unit.generation, compute_tag);
        }
        if page.is_last {
            self.entry.replaced.extend(&unit.replaced);
        }
        if is_full {
            self.has_full_object = true;
            self.upload_object().await?;
        }
        if self.uploaded_paths.len() >= MAX_OBJECTS_PER_ENTRY {
            self.commit().await?;
        }
        Ok(())
    }

    async fn upload_object(&mut self) -> Result<(), ArchiveError> {
        let next_object = ObjectBuilder::new(self.context.platform.generate_random());
        let object = std::mem::replace(&mut self.object, next_object);
        let path = format!("{}/{:016x}", get_shard_prefix(self.shard.id), object.get_id());
        let (bytes, extents) = object.finish();
        self.report.written_objects += 1;
        self.report.written_bytes += bytes.len() as u64;
        self.uploaded_paths.push(path.clone());
        let name = Arc::new(self.context.objects.write_verified(path, bytes).await?);
        for mut extent in extents {
            extent.object = name.clone();
            self.entry.extents.push(extent);
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<(), ArchiveError> {
        let (entry, report) = (std::mem::take(&mut self.entry), std::mem::take(&mut self.report));
        if !entry.extents.is_empty() {
            let bytes = entry.encode();
            if let Some(plan) = self.pass.retention.as_ref().filter(|_| report.expiry.has_deletion()) {
                let batch = ExpiryBatch {
                    shard: self.shard.id,
                    policy_version: plan.policy_version,
                    counts: report.expiry,
                    catalog_digest: sha256(&[&bytes]),
                };
                self.context.cluster.record_expiry(batch).await.map_err(ArchiveError::Retention)?;
            }
            // Even a request that fails may have created the entry.
            self.uploaded_paths.clear();
            self.context.commit_entry(self.shard.id, bytes).await?;
        }
        // Without a shared archive every replica deletes the same events, and one counts them.
        let expiry = if self.shard.is_steward { report.expiry } else { ExpiryCounts::default() };
        (self.add_progress)(PassReport { expiry, ..report });
        Ok(())
    }

    async fn finish(&mut self) -> Result<(), ArchiveError> {
        let is_small = self.object.get_length() < self.context.options.object_bytes * 2 / 3;
        if self.pass.defers_remainder && self.has_full_object && is_small {
            let (_, extents) = std::mem::replace(&mut self.object, ObjectBuilder::new(0)).finish();
            let counts = extents.iter().map(|extent| extent.summary.range.sequences.get_count());
            self.report.written_entries = self.report.written_entries.saturating_sub(counts.sum());
        } else if self.object.get_length() > 0 {
            self.upload_object().await?;
        }
        self.commit().await
    }
}
