//! Gives up the extents of destroyed objects.
//!
//! An extent is destroyed if no version of its object has its root, so that none of its records can be reached. A scrub,
//! or a record that must be compared with it, reports that as a loss. Every replica then drops the extent from its
//! index, so its range is a hole with a known cause, which any surviving copy can fill. The catalogue keeps the extent,
//! and a scrub imports it again if its object has returned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{SequenceSet, StreamKey};
use cbb_storage::cold::{ColdError, Extent};

use crate::ArchiveError;
use crate::archive::Context;
use crate::catalog::{ExtentId, get_extent_id};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Sequences by stream.
pub type StreamSequences = BTreeMap<StreamKey, SequenceSet>;

fn overlaps_any(sequences: &StreamSequences, extent: &Extent) -> bool {
    sequences.get(&extent.summary.stream).is_some_and(|set| set.overlaps(extent.summary.range.sequences))
}

pub(crate) fn collect_sequences<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> StreamSequences {
    let mut sequences = StreamSequences::new();
    for Extent { summary, .. } in extents {
        sequences.entry(summary.stream).or_default().insert(summary.range.sequences);
    }
    sequences
}

impl Context {
    async fn list_overlapping_extents(&self, sequences: &StreamSequences) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = Vec::new();
        for stream in sequences.keys() {
            let all = self.store.list_extents(stream).await?.into_iter().map(|(_, extent)| extent);
            extents.extend(all.filter(|extent| overlaps_any(sequences, extent)));
        }
        Ok(extents)
    }

    async fn has_damaged_root(&self, extent: &Extent) -> Result<bool, ArchiveError> {
        self.record_progress();
        match self.store.verify_extent_root(extent).await {
            Ok(()) => Ok(false),
            Err(ColdError::Damaged(_)) => Ok(true),
            Err(error) => Err(ArchiveError::Store(error.into())),
        }
    }

    /// Whether `extent` is destroyed. It must not be replaced, because a repair would undo its deletion.
    async fn is_destroyed(&self, extent: &Extent) -> Result<bool, ArchiveError> {
        if !self.has_damaged_root(extent).await? {
            return Ok(false);
        }
        match self.repair_object(extent).await {
            Err(ArchiveError::Damaged { .. }) => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Returns the ids of those of `extents` that are destroyed, and that a reported loss overlaps.
    pub async fn select_lost_extents(&self, extents: Vec<&Extent>) -> Result<BTreeSet<ExtentId>, ArchiveError> {
        let (losses, mut ids) = (self.list_losses(), BTreeSet::new());
        for extent in extents.into_iter().filter(|extent| overlaps_any(&losses, extent)) {
            let id = get_extent_id(extent);
            if self.intact_extents.lock().contains(&id) {
                continue;
            }
            match self.is_destroyed(extent).await {
                Ok(true) => drop(ids.insert(id)),
                Ok(false) => drop(self.intact_extents.lock().insert(id)),
                // It would replace a surviving copy.
                Err(error) if self.store.has_lower_generation(extent) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(ids)
    }

    fn list_losses(&self) -> StreamSequences {
        if self.is_shared { self.cluster.list_losses() } else { StreamSequences::new() }
    }

    /// Returns the indexed extents that are destroyed, and that a reported loss overlaps.
    pub async fn list_lost_extents(&self) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = self.list_overlapping_extents(&self.list_losses()).await?;
        let ids = self.select_lost_extents(extents.iter().collect()).await?;
        extents.retain(|extent| ids.contains(&get_extent_id(extent)));
        Ok(extents)
    }

    /// Reports the destroyed extents that overlap `sequences`, and drops them from the index.
    pub async fn declare_losses(&self, sequences: &StreamSequences) -> Result<(), ArchiveError> {
        let (mut destroyed, mut is_imported) = (Vec::new(), false);
        for extent in self.list_overlapping_extents(sequences).await? {
            if !self.has_damaged_root(&extent).await? {
                continue;
            }
            // Retention on another node may have replaced it.
            if !std::mem::replace(&mut is_imported, true) {
                self.import_entries(&[]).await?;
            }
            if !self.store.is_extent_superseded(&extent) && self.is_destroyed(&extent).await == Ok(true) {
                self.intact_extents.lock().remove(&get_extent_id(&extent));
                destroyed.push(extent);
            }
        }
        if destroyed.is_empty() {
            return Ok(());
        }
        self.cluster.report_losses(collect_sequences(&destroyed)).await?;
        self.import_entries(&[]).await
    }
}

/// Applies the losses that other nodes report.
pub(crate) async fn follow_losses(context: Arc<Context>) {
    let mut applied = StreamSequences::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let losses = context.list_losses();
        if losses != applied && context.import_entries(&[]).await.is_ok() {
            applied = losses;
        }
    }
}
