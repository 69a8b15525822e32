//! Stores the parity of shared objects, and repairs damaged objects with it or from their noncurrent versions.
//!
//! Neither a version's id nor a parity shows that bytes are the original ones, so a repair writes only bytes in
//! which it has verified the extent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_platform::WorkClass;
use cbb_storage::cold::{Chunks, Extent, ObjectName};
use cbb_storage::{DamageKind, DamageReport};
use tokio::time::Instant;

use crate::ArchiveError;
use crate::envelope::{decode_envelope, encode_envelope};
use crate::local_node::LocalNode;
use crate::objects::{describe_denied_listing, get_parity_path};
use crate::parity::Parity;

/// A repair reads the whole object, so reads that fail within this time share its result.
const RESULT_LIFETIME: Duration = Duration::from_secs(60);

/// The completion time and the result of each recent repair, by path.
pub(crate) type RecentRepairs = BTreeMap<String, (Instant, Result<(), ArchiveError>)>;

fn describe_damage(path: &str, reason: impl ToString) -> ArchiveError {
    ArchiveError::Damaged { path: path.to_owned(), reason: reason.to_string() }
}

fn describe_repair(path: &str, reason: &str, result: Result<(), ArchiveError>) -> DamageReport {
    let (kind, reason) = match result {
        Ok(()) => (DamageKind::RepairedArchive, format!("{reason}; the original bytes are recovered")),
        Err(error) => (DamageKind::Archive, format!("{reason}; the repair failed: {error}")),
    };
    DamageReport { kind, path: path.to_owned(), reason, ranges: Vec::new() }
}

/// Writes parity, and repairs objects.
pub(crate) struct ObjectRepairer {
    node: Arc<LocalNode>,
    pub recent_repairs: tokio::sync::Mutex<RecentRepairs>,
}

impl ObjectRepairer {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), recent_repairs: Default::default() })
    }

    /// Uploads the parity of the object at `path`, whose content is `bytes`, and returns its length.
    pub async fn write_parity(&self, path: &str, bytes: Chunks) -> Result<u64, ArchiveError> {
        let compute = move || Parity::compute(&bytes).map(|parity| encode_envelope(&parity));
        let parity = self.node.platform.run_blocking(WorkClass::Background, compute).await;
        let parity = parity.map_err(|error| describe_damage(path, error))?;
        self.node.objects.write_verified(get_parity_path(path), parity.clone()).await?;
        Ok(parity.len() as u64)
    }

    /// Reads the parity of the object at `path`.
    pub async fn read_parity(&self, path: &str) -> Result<Parity, ArchiveError> {
        let path = get_parity_path(path);
        decode_envelope(&path, &self.node.objects.read(&path).await?)
    }

    /// Returns the newest intact version of the parity of the object at `path`.
    async fn find_parity(&self, path: &str) -> Result<Option<Arc<Parity>>, ArchiveError> {
        let parity = match self.read_parity(path).await {
            Err(ArchiveError::Damaged { path, .. }) => {
                let decode = |bytes: Bytes| std::future::ready(decode_envelope(&path, &bytes));
                self.node.objects.read_noncurrent(&path, decode).await?.map(|(parity, _)| parity)
            }
            result => Some(result?),
        };
        Ok(parity.map(Arc::new))
    }

    /// Reports the damage of `object` that `reason` describes, with the `result` of its repair.
    pub fn report_repair(&self, object: &ObjectName, reason: String, result: Result<(), ArchiveError>) -> DamageReport {
        let report = describe_repair(&object.path, &reason, result);
        self.node.cluster.report_damage(report.clone());
        report
    }

    /// Whether [`Self::repair_object`] would return an earlier error for `object`.
    pub async fn has_recent_failed_repair(&self, object: &ObjectName) -> bool {
        let repairs = self.recent_repairs.lock().await;
        repairs.get(&object.path).is_some_and(|(time, result)| result.is_err() && time.elapsed() < RESULT_LIFETIME)
    }

    /// Makes reads of `extent` return its original bytes again. It fails with [`ArchiveError::Damaged`] only if it has
    /// read every version of the object. `reason` describes the damage.
    pub async fn repair_object(&self, extent: &Extent, reason: &str) -> Result<(), ArchiveError> {
        let mut repairs = self.recent_repairs.lock().await;
        repairs.retain(|_, (completed_at, _)| completed_at.elapsed() < RESULT_LIFETIME);
        if let Some((_, result)) = repairs.get(&extent.object.path) {
            return result.clone();
        }
        let result = self.restore_current_version(extent, reason).await;
        if result.is_ok() {
            self.node.objects.prefer_current_version(&extent.object);
        }
        repairs.insert(extent.object.path.clone(), (Instant::now(), result.clone()));
        result
    }

    /// Returns the original bytes of the object of `extent`, if `parity` restores them from `bytes`.
    async fn apply_parity(&self, extent: &Extent, bytes: Bytes, parity: Option<Arc<Parity>>) -> Result<Bytes, String> {
        let parity = parity.ok_or("its parity is missing or damaged")?;
        let restore = move || parity.restore_object(bytes.to_vec());
        let original = Bytes::from(self.node.platform.run_blocking(WorkClass::Repair, restore).await?);
        self.node.store.verify_extent(extent, original.clone()).await.map_err(|error| error.to_string())?;
        Ok(original)
    }

    /// Records the damage that `reason` describes, and then replaces the object at `path` by its `original` bytes.
    async fn rewrite_object(&self, path: &str, original: Bytes, reason: &str) -> Result<(), ArchiveError> {
        self.node.cluster.record_damage(describe_repair(path, reason, Ok(()))).await;
        self.node.objects.write_verified(path.to_owned(), original).await.map(drop)
    }

    async fn restore_current_version(&self, extent: &Extent, reason: &str) -> Result<(), ArchiveError> {
        let path = &extent.object.path;
        let (parity, listed) = (self.find_parity(path).await?, self.node.objects.list_noncurrent_versions(path).await?);
        // Why a version that may be intact was not read.
        let mut failure = listed.is_none().then(|| describe_denied_listing(path));
        let noncurrent =
            listed.unwrap_or_else(|| Vec::from_iter(extent.object.version.as_ref().map(|_| (*extent.object).clone())));
        let (mut damage, mut verified) = (None, None);
        for version in [ObjectName::new_current(path)].into_iter().chain(noncurrent) {
            let (bytes, has_bad_sector) = match self.node.objects.read_version(&version).await {
                Ok(reply) => reply,
                Err(error) => {
                    let cause = if matches!(error, ArchiveError::Damaged { .. }) { &mut damage } else { &mut failure };
                    cause.get_or_insert(error);
                    continue;
                }
            };
            let is_current = version.version.is_none();
            let reason = match self.apply_parity(extent, bytes.clone(), parity.clone()).await {
                Ok(original) if is_current && original == bytes && !has_bad_sector => return Ok(()),
                Ok(original) => return self.rewrite_object(path, original, reason).await,
                Err(reason) => reason,
            };
            if has_bad_sector {
                let reason = format!("it has bad sectors: {reason}");
                failure = Some(ArchiveError::Request { operation: "read", path: path.clone(), reason });
            } else if verified.is_none() && self.node.store.verify_extent(extent, bytes.clone()).await.is_ok() {
                verified = Some((is_current, bytes));
            }
            damage.get_or_insert(describe_damage(path, reason));
        }
        match verified {
            Some((true, _)) => Ok(()),
            // The parity is lost, or was computed from other bytes.
            Some((false, bytes)) => {
                self.write_parity(path, bytes.clone().into()).await?;
                self.rewrite_object(path, bytes, reason).await
            }
            None => Err(failure.or(damage).expect("the current version was tried")),
        }
    }
}
