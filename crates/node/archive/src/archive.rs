//! The archive's handle, which assembles the components.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use cbb_format::{RobotId, SequenceRange, ShardId, Timestamp};
use cbb_platform::{Platform, TaskGroup};
use cbb_storage::{ScrubProgress, Store};
use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::catalog_repair::CatalogRepairer;
use crate::cold_tier::ArchiveTier;
use crate::decision::ExpiryDecider;
use crate::follower::ExpiryFollower;
use crate::full_store::SpaceReclaimer;
use crate::garbage::GarbageCollector;
use crate::holds::HoldFinder;
use crate::identity::IdentityChecker;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::loss_detection::LossDetector;
use crate::losses::LossReporter;
use crate::missing_payloads::{PayloadCopies, find_missing_payloads};
use crate::objects::Objects;
use crate::options::ArchiveOptions;
use crate::orphans::UploadMarkers;
use crate::partial_losses::BlockCopier;
use crate::pass::Pass;
use crate::pass_executor::PassExecutor;
use crate::pass_planner::PassPlanner;
use crate::pass_runner::PassRunner;
use crate::proof_sequences::ProofFinder;
use crate::repair::ObjectRepairer;
use crate::schedule::Scheduler;
use crate::scrub::Scrubber;
use crate::seeds::SeedFinder;
use crate::stats::{ArchiveStats, PassReport};
use crate::unit_reader::UnitReader;
use crate::withheld::WithheldChecker;
use crate::writer::ObjectWriter;
use crate::{ArchiveError, Backend, BlockCodec, Cluster, RetentionPlan};

/// The components that [`Archive`] calls. They and the tasks own the others.
struct Components {
    node: Arc<LocalNode>,
    identity_checker: Arc<IdentityChecker>,
    catalog: Arc<Catalog>,
    importer: Arc<Importer>,
    expiry_decider: Arc<ExpiryDecider>,
    writer: Arc<ObjectWriter>,
    scrubber: Arc<Scrubber>,
    runner: Arc<PassRunner>,
    /// The store holds it only weakly.
    _tier: Arc<ArchiveTier>,
}

/// A node's cold tier. Clones share it.
#[derive(Clone)]
pub struct Archive {
    components: Arc<Components>,
    tasks: Arc<TaskGroup>,
}

impl Archive {
    /// Attaches the cold tier to `store` and starts its schedule. `digest_secret` keys the token digests.
    pub fn start(
        platform: Platform,
        store: Store,
        cluster: Arc<dyn Cluster>,
        backend: Backend,
        digest_secret: u64,
        options: ArchiveOptions,
    ) -> Result<Self, ArchiveError> {
        let id_source = cluster.clone();
        let node = Arc::new(LocalNode {
            platform,
            store,
            is_shared: backend.is_shared(),
            objects: Objects::new(backend, move || id_source.get_archive_id(), options.injected_read_delay)
                .with_links(options.link_directory.clone()),
            cluster,
            codec: BlockCodec { level: options.compression_level, ..BlockCodec::new(digest_secret) },
            options,
            stats: Mutex::default(),
        });
        let object_repairer = ObjectRepairer::new(&node);
        let identity_checker = IdentityChecker::new(&node);
        let catalog = Catalog::new(&node);
        let upload_markers = UploadMarkers::new(&node);
        let catalog_repairer = CatalogRepairer::new(&node, &catalog, &upload_markers);
        let loss_detector = LossDetector::new(&node, &object_repairer, &catalog);
        let importer = Importer::new(&node, &catalog, &catalog_repairer, &loss_detector);
        let garbage_collector =
            GarbageCollector::new(&node, &catalog, &upload_markers, &catalog_repairer, &loss_detector, &importer);
        let hold_finder = HoldFinder::new(&node);
        let withheld_checker = WithheldChecker::new(&node);
        let seed_finder = SeedFinder::new(&node);
        let proof_finder = ProofFinder::new(&node);
        let planner = PassPlanner::new(&node, &catalog, &garbage_collector, &hold_finder, &proof_finder);
        let unit_reader = UnitReader::new(&node, &proof_finder, &planner);
        let expiry_decider = ExpiryDecider::new(&node, &hold_finder, &withheld_checker, &seed_finder);
        let writer = ObjectWriter::new(
            &node,
            &object_repairer,
            &catalog,
            &upload_markers,
            &importer,
            &planner,
            &unit_reader,
            &expiry_decider,
        );
        let block_copier = BlockCopier::new(&node, &loss_detector, &writer);
        let loss_reporter = LossReporter::new(&node, &loss_detector, &importer, &block_copier);
        let scrubber = Scrubber::new(
            &node,
            &object_repairer,
            &identity_checker,
            &catalog,
            &catalog_repairer,
            &loss_detector,
            &importer,
            &loss_reporter,
        );
        let executor = PassExecutor::new(&node, &identity_checker, &importer, &garbage_collector, &writer);
        let space_reclaimer = SpaceReclaimer::new(&node, &planner, &expiry_decider, &executor);
        let runner = PassRunner::new(&node, &executor, &space_reclaimer);
        let scheduler = Scheduler::new(&node, &catalog, &importer, &garbage_collector, &scrubber, &runner);
        let expiry_follower = ExpiryFollower::new(&node, &runner);
        let tier = ArchiveTier::new(
            &node,
            &object_repairer,
            &identity_checker,
            &catalog,
            &loss_detector,
            &importer,
            &loss_reporter,
        );
        if let Some(was_shared) = catalog.get_position().is_shared.filter(|was_shared| *was_shared != node.is_shared) {
            return Err(ArchiveError::Config(match was_shared {
                true => "this node's history is in an archive, and none is configured; restore `archive.directory` or `[archive.s3]`".into(),
                false => "this node has compacted its history on its own disk; to use an archive, empty the \
                          data directory of one node at a time and let its peers refill it"
                    .into(),
            }));
        }
        let weak_tier: Weak<ArchiveTier> = Arc::downgrade(&tier);
        node.store.attach_cold_tier(weak_tier);
        let tasks = Arc::new(TaskGroup::default());
        tasks.spawn(scheduler.clone().run_schedule());
        tasks.spawn(identity_checker.clone().monitor_identity());
        if node.is_shared {
            tasks.spawn(identity_checker.clone().update_links_periodically());
            tasks.spawn(loss_reporter.clone().follow_losses());
            node.store.update_destroyed_extents(|summaries| *summaries = None);
            tasks.spawn(loss_reporter.clone().poll_lost_objects());
        } else {
            tasks.spawn(expiry_follower.clone().follow_expiry_set());
        }
        let components = Components {
            node,
            identity_checker,
            catalog,
            importer,
            expiry_decider,
            writer,
            scrubber,
            runner,
            _tier: tier,
        };
        Ok(Self { components: Arc::new(components), tasks })
    }

    /// Stops the schedule. An interrupted pass loses nothing.
    pub fn shutdown(&self) {
        self.tasks.stop();
    }

    /// Whether all nodes use the same objects.
    pub fn is_shared(&self) -> bool {
        self.components.node.is_shared
    }

    /// Reads `range` of an object of records in the shared archive, for the import of a disk whose index names it.
    pub async fn read_shared_object(
        &self,
        object: &cbb_storage::cold::ObjectName,
        range: std::ops::Range<u64>,
    ) -> Result<bytes::Bytes, String> {
        let is_record_object = object.path.split('/').next() == Some(crate::objects::OBJECTS_PREFIX)
            && object.path.split('/').all(|part| !part.is_empty() && !part.starts_with('.'));
        if !self.is_shared() || !is_record_object || range.is_empty() {
            return Err(format!("this node has no shared archive with the bytes {range:?} of such an object"));
        }
        self.components.node.objects.read_range(object, range).await.map_err(|error| error.to_string())
    }

    /// Fails unless this node may write to its backend: the cluster's archive, or its own disk if there is none.
    pub async fn check_identity(&self) -> Result<(), ArchiveError> {
        self.components.identity_checker.check_identity().await
    }

    /// Fails unless this node agrees to adopt the archive with the marker `id`.
    pub async fn confirm_candidate(&self, id: u64) -> Result<(), ArchiveError> {
        self.components.identity_checker.confirm_candidate(id).await
    }

    /// Whether old records are moved on a schedule.
    pub fn is_scheduled(&self) -> bool {
        self.components.node.options.hot_period.is_some()
    }

    /// Moves the records that were received before `received_before` to the cold tier now.
    pub async fn archive_records(
        &self,
        received_before: Timestamp,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        let pass = Pass { received_before, ..Pass::default() };
        self.components.node.cancel_if_stalled(self.components.runner.run_pass(pass, report_progress)).await
    }

    /// Applies `plan` now, or with `is_dry_run` only counts what it would delete.
    pub async fn apply_retention(
        &self,
        plan: RetentionPlan,
        is_dry_run: bool,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        self.components
            .node
            .cancel_if_stalled(self.components.runner.apply_retention(plan, is_dry_run, report_progress))
            .await
    }

    /// Returns the sequences of `chain` whose payloads the holds of `plan` keep, by the records that this node has of `robot`.
    pub async fn find_held_sequences(
        &self,
        plan: &RetentionPlan,
        robot: RobotId,
        chain: cbb_format::ChainId,
    ) -> Result<cbb_format::SequenceSet, ArchiveError> {
        let mut streams = self.components.node.store.list_streams(robot);
        streams.retain(|status| status.key.chain == chain);
        self.components
            .expiry_decider
            .find_held_records(plan, &streams, &[SequenceRange::ALL].into_iter().collect())
            .await
    }

    /// Searches one page of `sequences` for entries that lack an unexpired payload. Also returns the start of the next page.
    pub async fn find_missing_payloads(
        &self,
        stream: &cbb_format::StreamKey,
        sequences: SequenceRange,
    ) -> Result<(cbb_format::SequenceSet, Option<u64>), ArchiveError> {
        let (missing, next_sequence) = find_missing_payloads(&self.components.node, stream, sequences).await?;
        Ok((missing.iter().map(|&(sequence, _)| SequenceRange::new(sequence, sequence)).collect(), next_sequence))
    }

    /// Puts back the missing payloads of `stream` that `records` have. Returns whether none of those is missing afterwards.
    /// In a shared archive only the primary writes them.
    pub async fn restore_payloads(
        &self,
        stream: cbb_format::StreamKey,
        records: Vec<cbb_format::StoredRecord>,
    ) -> Result<bool, ArchiveError> {
        let Components { node, runner, importer, .. } = &*self.components;
        let collect = move || PayloadCopies::new(stream, &records);
        let copies = node.platform.run_blocking(cbb_platform::WorkClass::Repair, collect).await;
        let mut copies = copies.map_err(|error| cbb_storage::StoreError::Corrupt { reason: error.to_string() })?;
        importer.import_entries(&[]).await?;
        copies.retain_missing(node).await?;
        if !copies.list_sequences().is_empty() {
            let pass = Pass { payload_copies: Some(Arc::new(copies.clone())), ..Pass::default() };
            node.cancel_if_stalled(runner.run_pass(pass, |_| ())).await?;
            copies.retain_missing(node).await?;
        }
        Ok(copies.list_sequences().is_empty())
    }

    /// Returns the robots with a withheld payload that the log could not decide in the latest retention pass.
    pub fn list_withheld_robots(&self) -> Vec<RobotId> {
        let (shards, robots) =
            (self.components.node.list_written_shards(), self.components.expiry_decider.withheld_robots.lock());
        shards.iter().filter_map(|shard| robots.get(&shard.id)).flatten().copied().collect()
    }

    /// Returns once each expiry that this node has logged is in the catalogue, or has failed.
    pub async fn wait_for_expiries(&self) {
        drop(self.components.writer.expiry_lock.write().await);
    }

    /// Returns the catalogue digest of the last expiry of each shard that this process has committed.
    pub fn list_committed_expiries(&self) -> Vec<cbb_format::Hash> {
        self.components.writer.committed_expiries.lock().values().copied().collect()
    }

    /// Whether the catalogue of `shard` has the entry of a recent expiry with `catalog_digest`.
    pub async fn is_expiry_committed(
        &self,
        shard: ShardId,
        catalog_digest: cbb_format::Hash,
    ) -> Result<bool, ArchiveError> {
        self.components.catalog.has_recent_entry(shard, catalog_digest).await
    }

    /// Imports the new catalogue entries.
    pub async fn import_entries(&self) -> Result<(), ArchiveError> {
        self.components.importer.import_entries(&[]).await
    }

    /// Imports what other nodes have committed, and frees the local copies at once.
    pub async fn release_copies(&self) -> Result<(), ArchiveError> {
        let release = async {
            self.components.importer.import_entries(&[]).await?;
            self.components.node.objects.update_links().await;
            Ok(self.components.node.store.collect_garbage().await?)
        };
        self.components.node.cancel_if_stalled(release).await
    }

    /// Returns those of the objects `ids` that this node's complete index of `shard` refers to.
    pub async fn select_indexed_objects(
        &self,
        shard: ShardId,
        ids: &BTreeSet<u64>,
    ) -> Result<BTreeSet<u64>, ArchiveError> {
        self.components.importer.import_entries(&[]).await?;
        let view = self.components.node.cluster.list_shards().into_iter().find(|view| view.id == shard);
        let view = view.ok_or_else(|| ArchiveError::Config(format!("this node is no replica of shard {shard}")))?;
        Ok(&self.components.node.list_shard_objects(&view).await? & ids)
    }

    /// Verifies this node's files, and the extents and catalogues of the shards that it writes.
    pub async fn scrub(
        &self,
        mut report_progress: impl FnMut(&ScrubProgress) + Send,
    ) -> Result<ScrubProgress, ArchiveError> {
        let mut report_progress = |progress: &ScrubProgress| {
            self.components.node.record_progress();
            report_progress(progress);
        };
        let scrub = async {
            let mut progress = self.components.node.store.scrub(&mut report_progress).await?;
            let _pass_lock = self.components.runner.pass_lock.lock().await;
            self.components.scrubber.scrub_archive(&mut progress, report_progress).await?;
            self.components.node.objects.check_version_listing().await?;
            Ok(progress)
        };
        self.components.node.cancel_if_stalled(scrub).await
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> ArchiveStats {
        self.components.node.stats.lock().clone()
    }
}
