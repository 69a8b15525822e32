//! Encodes what a pass reads of a shard, uploads it as objects, and commits them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cbb_crypto::sha256;
use cbb_format::{ShardId, StreamClass, Summary, Timestamp};
use cbb_platform::WorkClass;
use cbb_storage::cold::{ColdBlock, ObjectBuilder};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::catalog::{Catalog, CatalogEntry};
use crate::decision::ExpiryDecider;
use crate::envelope::encode_envelope;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::objects::get_object_path;
use crate::orphans::{COMMIT_TIMEOUT_NS, UploadMarker, UploadMarkers};
use crate::pass::{Page, Pass};
use crate::pass_planner::PassPlanner;
use crate::receipts::{encode_date, list_receipts};
use crate::repair::ObjectRepairer;
use crate::salts::{CONCEALED_SEEDS_TAG, conceal_seeds};
use crate::unit_reader::{UnitReader, count_run_ends};
use crate::{ArchiveError, ExpiryBatch, ExpiryCounts, PassReport, ShardView};

const MAX_CONCURRENT_JOBS: usize = 4;
/// A crash wastes at most this many uploads.
const MAX_OBJECTS_PER_ENTRY: usize = 64;
/// A slow pass commits fewer objects at a time, well within [`COMMIT_TIMEOUT_NS`].
const COMMIT_INTERVAL_NS: i64 = COMMIT_TIMEOUT_NS / 12;

/// A page whose records have been replaced by their blocks.
struct EncodedPage {
    page: Page,
    blocks: Vec<ColdBlock>,
    /// The latest time from which one of the records ages.
    latest_receipt: Option<Timestamp>,
}

impl EncodedPage {
    fn get_length(&self) -> usize {
        self.blocks.iter().map(ColdBlock::get_length).sum()
    }
}

/// Runs a pass over one shard.
pub(crate) struct ObjectWriter {
    node: Arc<LocalNode>,
    object_repairer: Arc<ObjectRepairer>,
    catalog: Arc<Catalog>,
    upload_markers: Arc<UploadMarkers>,
    importer: Arc<Importer>,
    planner: Arc<PassPlanner>,
    unit_reader: Arc<UnitReader>,
    expiry_decider: Arc<ExpiryDecider>,
    /// Shared from logging an expiry until its catalogue entry is written.
    pub expiry_lock: tokio::sync::RwLock<()>,
    /// The digest of the last expiry of each shard that this process has committed.
    pub committed_expiries: Mutex<BTreeMap<ShardId, cbb_format::Hash>>,
}

impl ObjectWriter {
    #[expect(clippy::too_many_arguments, reason = "each argument is a component that it calls")]
    pub fn new(
        node: &Arc<LocalNode>,
        object_repairer: &Arc<ObjectRepairer>,
        catalog: &Arc<Catalog>,
        upload_markers: &Arc<UploadMarkers>,
        importer: &Arc<Importer>,
        planner: &Arc<PassPlanner>,
        unit_reader: &Arc<UnitReader>,
        expiry_decider: &Arc<ExpiryDecider>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            object_repairer: object_repairer.clone(),
            catalog: catalog.clone(),
            upload_markers: upload_markers.clone(),
            importer: importer.clone(),
            planner: planner.clone(),
            unit_reader: unit_reader.clone(),
            expiry_decider: expiry_decider.clone(),
            expiry_lock: Default::default(),
            committed_expiries: Default::default(),
        })
    }

    /// Commits the expiries of `pass` and calls [`Self::write_shard`]. It plans again once if entries have left the index since the plan. That happens when a
    /// read finds that another primary has replaced and deleted an extent of a fork.
    pub async fn write_shard_with_retry(
        &self,
        shard: &ShardView,
        pass: &Pass,
        add_progress: &(dyn Fn(PassReport) + Sync),
    ) -> Result<(), ArchiveError> {
        let write_shard = async || {
            let (pass, held_entries) = self.expiry_decider.commit_expiry(shard, pass).await?;
            self.write_shard(shard, &pass, add_progress).await?;
            let expiry = ExpiryCounts { held_entries, ..ExpiryCounts::default() };
            add_progress(PassReport {
                expiry: if shard.is_primary { expiry } else { Default::default() },
                ..Default::default()
            });
            Ok(())
        };
        match write_shard().await {
            Err(ArchiveError::Store(cbb_storage::StoreError::Corrupt { .. })) => {
                self.importer.import_entries(&[]).await?;
                write_shard().await
            }
            result => result,
        }
    }

    /// Runs `pass` over `shard`, and passes what each commit did to `add_progress`.
    pub async fn write_shard(
        &self,
        shard: &ShardView,
        pass: &Pass,
        add_progress: &(dyn Fn(PassReport) + Sync),
    ) -> Result<(), ArchiveError> {
        let (codec, is_dry_run) = (self.node.codec, pass.is_dry_run);
        let payload_copies = pass.payload_copies.clone();
        let encode = move |mut page: Page| {
            let mut records = std::mem::take(&mut page.records);
            if let Some(copies) = &payload_copies {
                let result = copies.fill_records(&mut records, codec.digest_secret);
                result.map_err(|error| cbb_storage::StoreError::Corrupt { reason: error.to_string() })?;
            }
            let (unit, mut latest_receipt) = (&page.unit, None);
            let run_ends = count_run_ends(records.iter().map(|record| record.get_summary().range));
            if let Some(plan) = &unit.plan {
                let receipts = list_receipts(&records, unit.sequences, unit.receipt);
                latest_receipt = receipts.iter().copied().max();
                if unit.deleted.is_none() {
                    (records, page.counts) =
                        plan.expire_records(records, receipts, &page.proof_sequences, codec.digest_secret);
                }
            }
            if unit.stream.class == StreamClass::Payloads {
                // The chain's own stream counts these entries.
                page.counts.deleted_entries = 0;
            }
            if is_dry_run {
                return Ok(EncodedPage { page, latest_receipt, blocks: Vec::new() });
            }
            conceal_seeds(&mut records, codec.digest_secret);
            let blocks = codec.encode_records(records);
            if count_run_ends(blocks.iter().map(|block| block.get_summary().range)) != run_ends {
                let reason = format!("the rewrite of sequences {} of {:?} lacks entries", unit.sequences, unit.stream);
                return Err(cbb_storage::StoreError::Corrupt { reason }.into());
            }
            Ok(EncodedPage { page, latest_receipt, blocks })
        };
        let rewrites = self.planner.plan_rewrites(shard, pass).await?;
        let mut pages = (self.unit_reader.read_pages(shard, pass, &rewrites))
            .map_ok(|page| {
                let encode = encode.clone();
                self.node.platform.run_blocking(WorkClass::Background, move || encode(page))
            })
            .try_buffered(MAX_CONCURRENT_JOBS.min(self.node.platform.executor.get_parallelism()))
            .boxed();
        let mut writer = ShardWriter {
            parent: self,
            shard,
            pass,
            add_progress,
            object: ObjectBuilder::new(self.node.platform.generate_random()),
            entry: CatalogEntry::default(),
            report: PassReport::default(),
            markers: Vec::new(),
            first_upload_time: 0,
            unsent_object: None,
            queue: VecDeque::new(),
            queued_bytes: 0,
            extent_receipt: None,
        };
        let result = async {
            while let Some(page) = pages.try_next().await? {
                writer.queue_page(page).await?;
            }
            writer.finish().await
        };
        let result = result.await;
        // No catalogue entry names these objects.
        for marker in writer.markers {
            let result = match writer.unsent_object == Some(marker.object_id) {
                true => self.upload_markers.delete_upload(marker).await,
                // The store may complete a request after its failure, so the marker stays until it is old.
                false => self.node.delete_object(&get_object_path(marker.shard, marker.object_id)).await,
            };
            if result.is_err() {
                break;
            }
        }
        result
    }
}

/// Fills objects, and commits them in catalogue entries.
struct ShardWriter<'a> {
    parent: &'a ObjectWriter,
    shard: &'a ShardView,
    pass: &'a Pass,
    add_progress: &'a (dyn Fn(PassReport) + Sync),
    object: ObjectBuilder,
    /// The uploaded extents that are not committed, and what they and `object` replace.
    entry: CatalogEntry,
    /// What `entry` and `object` contain.
    report: PassReport,
    /// The uploads that are not committed, and the monotonic time at which the first began.
    markers: Vec<UploadMarker>,
    first_upload_time: u64,
    /// The object of the last marker, until its own upload starts.
    unsent_object: Option<u64>,
    /// The pages that follow `object`. They fill another one, so that the last object is not small.
    queue: VecDeque<EncodedPage>,
    queued_bytes: usize,
    /// The latest of the open extent's [`EncodedPage::latest_receipt`].
    extent_receipt: Option<Timestamp>,
}

impl ShardWriter<'_> {
    async fn queue_page(&mut self, page: EncodedPage) -> Result<(), ArchiveError> {
        let object_bytes = self.parent.node.options.object_bytes;
        self.queued_bytes += page.get_length();
        self.queue.push_back(page);
        while let Some(page) = (self.queue)
            .pop_front_if(|page| page.blocks.is_empty() || self.queued_bytes - page.get_length() >= object_bytes)
        {
            self.queued_bytes -= page.get_length();
            self.add_page(page, object_bytes).await?;
        }
        Ok(())
    }

    /// Appends a page to the object, and uploads that if it reaches `object_bytes`.
    async fn add_page(
        &mut self,
        EncodedPage { page, blocks, latest_receipt }: EncodedPage,
        object_bytes: usize,
    ) -> Result<(), ArchiveError> {
        let unit = &page.unit;
        self.report.expiry += page.counts;
        self.extent_receipt = self.extent_receipt.max(latest_receipt);
        for block in blocks {
            self.report.written_entries += block.get_summary().range.sequences.get_count();
            self.object.push_block(block);
        }
        let is_full = self.object.get_length() >= object_bytes;
        if page.is_last || is_full {
            let receipt = self.extent_receipt.take().unwrap_or(Timestamp::MAX);
            let now = self.parent.node.cluster.get_confirmed_time().map_or(Timestamp::MAX, |time| time.latest);
            let compute_tag = |summary: &Summary| {
                let date = if summary.received_at == Timestamp::MAX { encode_date(receipt.min(now)) } else { 0 };
                date | CONCEALED_SEEDS_TAG | unit.plan.as_ref().map_or(0, |plan| plan.compute_tag(summary, receipt))
            };
            self.object.finish_extent(unit.generation, compute_tag);
        }
        if page.is_last {
            self.entry.replaced.extend(&unit.replaced);
        }
        if is_full {
            self.upload_object().await?;
            if self.markers.len() >= MAX_OBJECTS_PER_ENTRY || self.get_upload_age_ns() >= COMMIT_INTERVAL_NS {
                self.commit().await?;
            }
        }
        Ok(())
    }

    fn get_upload_age_ns(&self) -> i64 {
        (self.parent.node.platform.clock.get_monotonic_time() - self.first_upload_time) as i64
    }

    async fn upload_object(&mut self) -> Result<(), ArchiveError> {
        let next_object = ObjectBuilder::new(self.parent.node.platform.generate_random());
        let object = std::mem::replace(&mut self.object, next_object);
        let (shard, object_id, clock) = (self.shard.id, object.get_id(), &self.parent.node.platform.clock);
        let marker = UploadMarker { shard, object_id, started_at: clock.get_wall_time() };
        if self.markers.is_empty() {
            self.first_upload_time = clock.get_monotonic_time();
        }
        self.markers.push(marker);
        self.unsent_object = Some(object_id);
        self.parent.upload_markers.write_marker(marker).await?;
        let (bytes, extents) = object.finish();
        self.report.written_objects += 1;
        let path = get_object_path(shard, object_id);
        // Peers refill a damaged private object.
        let parity_length = if self.parent.node.is_shared {
            self.parent.object_repairer.write_parity(&path, bytes.clone()).await?
        } else {
            0
        };
        let object_length = bytes.get_length() as u64;
        self.unsent_object = None;
        let name = Arc::new(self.parent.node.objects.write_verified(path, bytes).await?);
        for mut extent in extents {
            extent.object = name.clone();
            extent.byte_count += extent.byte_count * parity_length / object_length;
            self.report.written_bytes += extent.byte_count;
            self.entry.extents.push(extent);
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<(), ArchiveError> {
        let (entry, report) = (std::mem::take(&mut self.entry), std::mem::take(&mut self.report));
        if !entry.extents.is_empty() {
            let bytes = encode_envelope(&entry);
            let expiry_guard = self.parent.expiry_lock.read().await;
            let (plan, catalog_digest) =
                (self.pass.retention.as_ref().filter(|_| report.expiry.has_deletion()), sha256(&[&bytes]));
            if let Some(plan) = plan {
                let batch =
                    ExpiryBatch { shard: self.shard.id, plan: plan.clone(), counts: report.expiry, catalog_digest };
                self.parent.node.cluster.record_expiry(batch).await.map_err(ArchiveError::Retention)?;
            }
            if self.get_upload_age_ns() >= COMMIT_TIMEOUT_NS {
                let reason = "the first upload is so old that it may be deleted as an orphan".into();
                let path = get_object_path(self.shard.id, self.markers[0].object_id);
                return Err(ArchiveError::Request { operation: "commit", path, reason });
            }
            // Even a request that fails may have created the entry.
            let markers = std::mem::take(&mut self.markers);
            self.parent.catalog.commit_entry(self.shard.id, bytes).await?;
            self.parent.committed_expiries.lock().extend(plan.map(|_| (self.shard.id, catalog_digest)));
            drop(expiry_guard);
            for marker in markers {
                self.parent.upload_markers.delete_marker(marker).await?;
            }
        }
        // Without a shared archive every replica deletes the same events, and one counts them.
        let expiry = if self.shard.is_primary { report.expiry } else { ExpiryCounts::default() };
        (self.add_progress)(PassReport { expiry, ..report });
        Ok(())
    }

    async fn finish(&mut self) -> Result<(), ArchiveError> {
        while let Some(page) = self.queue.pop_front() {
            self.add_page(page, usize::MAX).await?;
        }
        if self.object.get_length() > 0 {
            self.upload_object().await?;
        }
        self.commit().await
    }
}
