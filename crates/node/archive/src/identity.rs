//! Makes sure that every node uses the same archive.
//!
//! The cluster knows the archive's id, and the archive has an empty marker with that name. Without the
//! marker, as below an unused mount point, a node writes nothing and takes no absence as a fact.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_storage::cold::ObjectName;
use cbb_storage::{DamageKind, DamageReport};

use crate::ArchiveError;
use crate::archive::Context;
use crate::objects::parse_object_id;

const IDENTITY_PREFIX: &str = "identity";
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How many of its oldest objects a node looks for to recognize an archive without a marker.
const SAMPLE_SIZE: usize = 16;

pub(crate) fn get_marker_path(archive_id: u64) -> String {
    format!("{IDENTITY_PREFIX}/{archive_id:016x}")
}

impl Context {
    /// Fails unless this node may write to its backend. The first call in a cluster adopts the archive.
    pub async fn check_identity(&self) -> Result<(), ArchiveError> {
        if self.is_shared && self.cluster.get_archive_id().is_none() {
            let _adoption_lock = self.adoption_lock.lock().await;
            // A node with an old or empty disk may not know of the archive yet, and must write no marker.
            self.cluster.confirm_state().await?;
            if self.cluster.get_archive_id().is_none() {
                self.cluster.adopt_archive(self.choose_candidate().await?).await?;
            }
        }
        self.objects.check_location().await
    }

    /// Whether the adoption of the shared archive fails, so that nothing has been archived. A restored state can be
    /// older than an adoption, and an earlier release archived without one.
    pub fn has_archive_never_worked(&self) -> bool {
        self.is_shared
            && self.cluster.get_archive_id().is_none()
            && self.cluster.get_restoration_id().is_none()
            && self.store.get_import_checkpoint().position.is_none()
            && self.stats.lock().access_error.is_some()
    }

    /// Returns the id of a marker in the archive, after writing one if there is none.
    async fn choose_candidate(&self) -> Result<u64, ArchiveError> {
        // Only the read of a marker has a short timeout.
        if let Err(error @ ArchiveError::Request { .. }) = self.objects.find_identity_marker(0).await {
            return Err(error);
        }
        let paths = self.objects.list(IDENTITY_PREFIX, None).await?;
        if let Some(id) = paths.iter().find_map(|path| parse_object_id(path)) {
            return Ok(id);
        }
        self.check_history().await?;
        let id = self.platform.generate_random();
        self.objects.write_identity_marker(id).await?;
        Ok(id)
    }

    /// Fails unless this node sees the marker `archive_id` beside the history that it has archived.
    pub async fn confirm_candidate(&self, archive_id: u64) -> Result<(), ArchiveError> {
        self.objects.find_identity_marker(archive_id).await?;
        self.check_history().await
    }

    /// Returns how many of a sample of this node's oldest objects exist, and the size of the sample.
    async fn count_sampled_objects(&self) -> Result<(usize, usize), ArchiveError> {
        let mut sample = BTreeSet::<Arc<ObjectName>>::new();
        for stream in self.cluster.list_shards().iter().flat_map(|shard| self.list_shard_streams(shard)) {
            if sample.len() < SAMPLE_SIZE {
                sample.extend(self.store.list_extents(&stream).await?.first().map(|(_, it)| it.object.clone()));
            }
        }
        let checks: Vec<_> = sample.iter().map(|object| self.objects.has_object(object)).collect();
        let results = futures::future::try_join_all(checks).await?;
        Ok((results.into_iter().filter(|exists| *exists).count(), sample.len()))
    }

    /// Fails if the backend lacks most of the objects that this node has archived.
    async fn check_history(&self) -> Result<(), ArchiveError> {
        match self.count_sampled_objects().await? {
            (found, total) if 2 * found < total => Err(ArchiveError::Identity(format!(
                "it has {found} of {total} sampled objects of this node's history; check the mount or the bucket"
            ))),
            _ => Ok(()),
        }
    }

    /// Writes a deleted marker again, if the archive has an earlier version of it, or every sampled object.
    pub async fn repair_identity(&self) -> Result<Option<DamageReport>, ArchiveError> {
        let describe = |path| {
            let reason = "it was missing".into();
            Some(DamageReport { kind: DamageKind::RepairedArchive, path, reason, ranges: Vec::new() })
        };
        if let Some(path) = self.objects.undelete_identity_marker().await? {
            return Ok(describe(path));
        }
        let result = self.check_identity().await;
        let (Err(ArchiveError::Identity(_)), Some(id)) = (&result, self.cluster.get_archive_id()) else {
            return result.map(|()| None);
        };
        let (found, total) = self.count_sampled_objects().await?;
        if !self.is_shared || total == 0 || found < total {
            return result.map(|()| None);
        }
        self.objects.write_identity_marker(id).await?;
        Ok(describe(get_marker_path(id)))
    }
}

/// Keeps [`crate::ArchiveStats::access_error`] current.
pub(crate) async fn monitor_identity(context: Arc<Context>) {
    loop {
        let result = match context.cluster.get_archive_id() {
            Some(_) => context.objects.poll_location(CHECK_INTERVAL).await,
            None => context.check_identity().await,
        };
        // Other conditions of the status already name a missing majority.
        let error = result.err().filter(|it| !matches!(it, ArchiveError::Unconfirmed(_)));
        context.stats.lock().access_error = error.map(|error| error.to_string());
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Removes the links of deleted objects soon, because those can hold expired payloads.
pub(crate) async fn update_links_periodically(context: Arc<Context>) {
    loop {
        context.objects.update_links().await;
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
