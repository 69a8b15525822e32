//! Stores the parity of shared objects, and repairs damaged objects with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_platform::WorkClass;
use cbb_storage::cold::{Chunks, ObjectName};
use cbb_storage::{DamageKind, DamageReport};
use tokio::time::Instant;

use crate::ArchiveError;
use crate::archive::Context;
use crate::envelope::{decode_envelope, encode_envelope};
use crate::objects::get_parity_path;
use crate::parity::Parity;

/// A repair reads the whole object, so reads that fail within this time share its result.
const RESULT_LIFETIME: Duration = Duration::from_secs(60);

/// The completion time and the result of each recent repair, by path.
pub(crate) type RecentRepairs = BTreeMap<String, (Instant, Result<(), ArchiveError>)>;

fn describe_damage(path: &str, reason: impl ToString) -> ArchiveError {
    ArchiveError::Damaged { path: path.to_owned(), reason: reason.to_string() }
}

impl Context {
    /// Uploads the parity of the object at `path`, whose content is `bytes`, and returns its length.
    pub async fn write_parity(&self, path: &str, bytes: Chunks) -> Result<u64, ArchiveError> {
        let compute = move || Parity::compute(&bytes).map(|parity| encode_envelope(&parity));
        let parity = self.platform.run_blocking(WorkClass::Background, compute).await;
        let parity = parity.map_err(|error| describe_damage(path, error))?;
        self.objects.write_verified(get_parity_path(path), parity.clone()).await?;
        Ok(parity.len() as u64)
    }

    /// Reads the parity of the object at `path`.
    pub async fn read_parity(&self, path: &str) -> Result<Parity, ArchiveError> {
        let path = get_parity_path(path);
        decode_envelope(&path, &self.objects.read(&ObjectName::new_current(&path)).await?)
    }

    /// Reports the damage of `object` that `reason` describes, with the `result` of its repair.
    pub fn report_repair(&self, object: &ObjectName, reason: String, result: Result<(), ArchiveError>) -> DamageReport {
        let (kind, reason) = match result {
            Ok(()) => (DamageKind::RepairedArchive, format!("{reason}; the original bytes are restored")),
            Err(error) => (DamageKind::Archive, format!("{reason}; the repair failed: {error}")),
        };
        let report = DamageReport { kind, path: object.path.clone(), reason, ranges: Vec::new() };
        self.cluster.report_damage(report.clone());
        report
    }

    /// Makes reads of `object` return its original bytes again.
    pub async fn repair_object(&self, object: &ObjectName) -> Result<(), ArchiveError> {
        let mut repairs = self.recent_repairs.lock().await;
        repairs.retain(|_, (completed_at, _)| completed_at.elapsed() < RESULT_LIFETIME);
        if let Some((_, result)) = repairs.get(&object.path) {
            return result.clone();
        }
        let result = self.restore_current_version(object).await.map(drop);
        if result.is_ok() {
            self.objects.prefer_current_version(object);
        }
        repairs.insert(object.path.clone(), (Instant::now(), result.clone()));
        result
    }

    /// Restores the current version of `object` from itself, or else from the version that the catalogue names.
    /// Returns whether it had to be written.
    pub async fn restore_current_version(&self, object: &ObjectName) -> Result<bool, ArchiveError> {
        let parity = Arc::new(self.read_parity(&object.path).await?);
        match self.restore_from(&ObjectName::new_current(&object.path), parity.clone()).await {
            Err(ArchiveError::Damaged { .. }) if object.version.is_some() => self.restore_from(object, parity).await,
            result => result,
        }
    }

    async fn restore_from(&self, source: &ObjectName, parity: Arc<Parity>) -> Result<bool, ArchiveError> {
        let bytes = self.objects.read(source).await?;
        let restore = move || parity.restore_object(bytes.to_vec()).map(|original| (original == bytes, original));
        let result = self.platform.run_blocking(WorkClass::Repair, restore).await;
        let (is_intact, original) = result.map_err(|reason| describe_damage(&source.path, reason))?;
        let needs_write = !is_intact || source.version.is_some();
        if needs_write {
            self.objects.write_verified(source.path.clone(), original).await?;
        }
        Ok(needs_write)
    }
}
