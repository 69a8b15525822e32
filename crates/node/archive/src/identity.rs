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
use crate::local_node::LocalNode;
use crate::objects::{IDENTITY_PREFIX, get_marker_path, parse_object_id};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How many of its oldest objects a node looks for to recognize an archive without a marker.
const SAMPLE_SIZE: usize = 16;

/// Checks that the backend is the cluster's archive.
pub(crate) struct IdentityChecker {
    node: Arc<LocalNode>,
    adoption_lock: tokio::sync::Mutex<()>,
}

impl IdentityChecker {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), adoption_lock: Default::default() })
    }

    /// Fails unless this node may write to its backend. The first call in a cluster adopts the archive.
    pub async fn check_identity(&self) -> Result<(), ArchiveError> {
        if self.node.is_shared && self.node.cluster.get_archive_id().is_none() {
            let _adoption_lock = self.adoption_lock.lock().await;
            // A node with an old or empty disk may not know of the archive yet, and must write no marker.
            self.node.cluster.confirm_state().await?;
            if self.node.cluster.get_archive_id().is_none() {
                self.node.cluster.adopt_archive(self.choose_candidate().await?).await?;
            }
        }
        self.node.objects.check_location().await
    }

    /// Whether the adoption of the shared archive fails, so that nothing has been archived. A restored state can be
    /// older than an adoption, and an earlier release archived without one.
    pub fn has_archive_never_worked(&self) -> bool {
        self.node.is_shared
            && self.node.cluster.get_archive_id().is_none()
            && self.node.cluster.get_restoration_id().is_none()
            && self.node.store.get_import_checkpoint().position.is_none()
            && self.node.stats.lock().access_error.is_some()
    }

    /// Returns the id of a marker in the archive, after writing one if there is none.
    async fn choose_candidate(&self) -> Result<u64, ArchiveError> {
        // Only the read of a marker has a short timeout.
        if let Err(error @ ArchiveError::Request { .. }) = self.node.objects.find_identity_marker(0).await {
            return Err(error);
        }
        let paths = self.node.objects.list(IDENTITY_PREFIX, None).await?;
        if let Some(id) = paths.iter().find_map(|path| parse_object_id(path)) {
            return Ok(id);
        }
        self.check_history().await?;
        let id = self.node.platform.generate_random();
        self.node.objects.write_identity_marker(id).await?;
        Ok(id)
    }

    /// Fails unless this node sees the marker `archive_id` beside the history that it has archived.
    pub async fn confirm_candidate(&self, archive_id: u64) -> Result<(), ArchiveError> {
        self.node.objects.find_identity_marker(archive_id).await?;
        self.check_history().await
    }

    /// Returns how many of a sample of this node's oldest objects exist, and the size of the sample.
    async fn count_sampled_objects(&self) -> Result<(usize, usize), ArchiveError> {
        let mut sample = BTreeSet::<Arc<ObjectName>>::new();
        for stream in self.node.cluster.list_shards().iter().flat_map(|shard| self.node.list_shard_streams(shard)) {
            if sample.len() < SAMPLE_SIZE {
                sample.extend(
                    self.node.store.list_extents(&stream).await?.first().map(|(_, extent)| extent.object.clone()),
                );
            }
        }
        let checks: Vec<_> = sample.iter().map(|object| self.node.objects.has_object(object)).collect();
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
        if let Some(path) = self.node.objects.undelete_identity_marker().await? {
            return Ok(describe(path));
        }
        let result = self.check_identity().await;
        let (Err(ArchiveError::Identity(_)), Some(id)) = (&result, self.node.cluster.get_archive_id()) else {
            return result.map(|()| None);
        };
        let (found, total) = self.count_sampled_objects().await?;
        if !self.node.is_shared || total == 0 || found < total {
            return result.map(|()| None);
        }
        self.node.objects.write_identity_marker(id).await?;
        Ok(describe(get_marker_path(id)))
    }

    /// Keeps [`crate::ArchiveStats::access_error`] current.
    pub async fn monitor_identity(self: Arc<Self>) {
        loop {
            let result = match self.node.cluster.get_archive_id() {
                Some(_) => self.node.objects.poll_location(CHECK_INTERVAL).await,
                None => self.check_identity().await,
            };
            // Other conditions of the status already name a missing majority.
            let error = result.err().filter(|error| !matches!(error, ArchiveError::Unconfirmed(_)));
            self.node.stats.lock().access_error = error.map(|error| error.to_string());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Removes the links of deleted objects soon, because those can hold expired payloads.
    pub async fn update_links_periodically(self: Arc<Self>) {
        loop {
            self.node.objects.update_links().await;
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
