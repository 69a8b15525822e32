//! Gives up the extents of destroyed objects.
//!
//! An extent is destroyed if no version of its object has its root, so that none of its records can be reached. A scrub,
//! or a record that must be compared with it, reports that as a loss. Every replica then drops the extent from its
//! index, so its range is a hole with a known cause, which any surviving copy can fill. The catalogue keeps the extent,
//! and each replica imports it again when its object has returned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::SequenceSet;
use cbb_storage::cold::Extent;
use tokio::time::Instant;

use crate::ArchiveError;
use crate::cluster::StreamSequences;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::loss_detection::LossDetector;
use crate::objects::get_extent_id;
use crate::partial_losses::BlockCopier;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The delay after a poll for returned objects is at least this multiple of that poll's duration.
const POLL_DELAY_FACTOR: u32 = 20;

pub(crate) fn collect_sequences<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> StreamSequences {
    let mut sequences = StreamSequences::new();
    for Extent { summary, .. } in extents {
        sequences.entry(summary.stream).or_default().insert(summary.range.sequences);
    }
    sequences
}

/// Reports losses, and applies those that other nodes report.
pub(crate) struct LossReporter {
    node: Arc<LocalNode>,
    loss_detector: Arc<LossDetector>,
    importer: Arc<Importer>,
    block_copier: Arc<BlockCopier>,
    /// Held while the intact blocks of a damaged extent are copied.
    loss_lock: tokio::sync::Mutex<()>,
}

impl LossReporter {
    pub fn new(
        node: &Arc<LocalNode>,
        loss_detector: &Arc<LossDetector>,
        importer: &Arc<Importer>,
        block_copier: &Arc<BlockCopier>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            loss_detector: loss_detector.clone(),
            importer: importer.clone(),
            block_copier: block_copier.clone(),
            loss_lock: Default::default(),
        })
    }

    /// Reports the destroyed extents that overlap `sequences`, and drops them from the index.
    pub async fn declare_losses(&self, sequences: &StreamSequences) -> Result<(), ArchiveError> {
        let (mut damaged, mut destroyed) = (BTreeMap::new(), StreamSequences::new());
        for extent in self.loss_detector.list_overlapping_extents(sequences).await? {
            if !self.node.store.find_extent_damage(&extent, &sequences[&extent.summary.stream]).await?.is_empty() {
                damaged.insert(get_extent_id(&extent), extent);
            }
        }
        if damaged.is_empty() {
            return Ok(());
        }
        let _loss_lock = self.loss_lock.lock().await;
        // Retention on another node may have replaced them.
        self.importer.import_entries(&[]).await?;
        for extent in damaged.values() {
            self.importer.import_late_entries(extent).await?;
        }
        self.importer.drop_deleted_fork_extents(damaged.values()).await?;
        for extent in self.loss_detector.list_overlapping_extents(sequences).await? {
            if !damaged.contains_key(&get_extent_id(&extent)) {
                continue;
            }
            let mut lost = SequenceSet::from_iter([extent.summary.range.sequences]);
            if self.loss_detector.is_destroyed(&extent, false).await != Ok(true) {
                lost = self.node.store.find_extent_damage(&extent, &lost).await?;
                if !self.block_copier.copy_intact_blocks(&extent, &lost).await? {
                    continue;
                }
            }
            self.loss_detector.intact_extents.lock().remove(&get_extent_id(&extent));
            lost.get_ranges()
                .iter()
                .for_each(|range| destroyed.entry(extent.summary.stream).or_default().insert(*range));
        }
        if destroyed.is_empty() {
            return Ok(());
        }
        self.node.cluster.report_losses(destroyed).await?;
        self.importer.import_entries(&[]).await
    }

    /// Applies the losses that other nodes report.
    pub async fn follow_losses(self: Arc<Self>) {
        let mut applied = StreamSequences::new();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let losses = self.loss_detector.list_losses();
            if losses != applied && self.importer.import_entries(&[]).await.is_ok() {
                applied = losses;
            }
        }
    }

    /// Imports dropped extents again once their objects have returned. It reads the catalogue only after a change.
    pub async fn poll_lost_objects(self: Arc<Self>) {
        let (mut known_losses, mut dropped) = (StreamSequences::new(), None);
        loop {
            let (losses, start) = (self.loss_detector.list_losses(), Instant::now());
            if self.importer.has_dropped_extent.swap(false, Ordering::Relaxed)
                || losses != known_losses
                || dropped.is_none()
            {
                dropped = self.loss_detector.list_dropped_extents(&self.node.cluster.list_shards()).await.ok();
                known_losses = losses;
                if let Some(extents) = &dropped {
                    self.node.store.update_destroyed_extents(|summaries| {
                        // The listing can lack an extent that was dropped meanwhile.
                        let is_outdated = self.importer.has_dropped_extent.load(Ordering::Relaxed);
                        let earlier = summaries.take().filter(|_| is_outdated).into_iter().flatten();
                        *summaries = Some(earlier.chain(extents.iter().map(|extent| extent.summary.clone())).collect());
                    });
                }
            }
            if self.importer.import_returned_objects(dropped.as_deref().unwrap_or_default()).await == Ok(true) {
                dropped = None;
            }
            tokio::time::sleep(POLL_INTERVAL.max(start.elapsed() * POLL_DELAY_FACTOR)).await;
        }
    }
}
