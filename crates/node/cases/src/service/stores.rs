//! Reads and writes the encrypted bundles and manifests of cases, in the archive and in its mirror.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_control_state::{BundleStore, Case, SavedBundle};
use cbb_platform::{Platform, WorkClass};
use cbb_spill::SpillVec;
use futures::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::trigger_copies::TriggerCopy;
use crate::policy::{BundleVersion, PART_BYTES, StoredVersion, group_paths};

/// A manifest and the copy of the triggers have types of the control state of this format version.
const STATE_VERSION: u8 = 4;
const TRIGGERS_PATH: &str = "triggers";
/// The limit on one request. It lets a part be written and read back at 1 MB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(40);

/// The stores of this node's configuration.
pub struct BundleStores {
    platform: Platform,
    stores: BTreeMap<BundleStore, Arc<EncryptedObjects>>,
}

async fn limit_request<T>(
    store: BundleStore,
    request: impl Future<Output = Result<T, ArchiveError>>,
) -> Result<T, String> {
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    let result = result.map_err(|_| format!("no reply in {REQUEST_TIMEOUT:?}"));
    let result = result.and_then(|result| result.map_err(|error| error.to_string()));
    result.map_err(|cause| format!("{}: {cause}", store.as_str()))
}

impl BundleStores {
    /// Uses each of `archive` and `mirror` that is configured.
    pub fn new(platform: Platform, archive: Option<Arc<EncryptedObjects>>, mirror: Option<EncryptedObjects>) -> Self {
        let stores = [(BundleStore::Archive, archive), (BundleStore::Mirror, mirror.map(Arc::new))];
        Self { platform, stores: stores.into_iter().filter_map(|(store, objects)| Some((store, objects?))).collect() }
    }

    /// Returns the configured stores.
    pub fn list_stores(&self) -> Vec<BundleStore> {
        self.stores.keys().copied().collect()
    }

    async fn open_store(&self, store: BundleStore) -> Result<&EncryptedObjects, String> {
        let objects = &self.stores[&store];
        // The mirror holds only copies, so an empty mirror is filled again.
        if store == BundleStore::Mirror {
            limit_request(store, objects.create_identity_marker()).await?;
        }
        Ok(objects)
    }

    /// Writes the manifest of `case` with `bundle` to `store`, after the parts of `file` if that is given.
    pub(super) async fn write_copy(
        &self,
        store: BundleStore,
        case: &Case,
        bundle: &SavedBundle,
        file: Option<&Bytes>,
    ) -> Result<(), String> {
        let (objects, version) = (self.open_store(store).await?, BundleVersion::new(case.id, bundle));
        let parts = file.map_or(&[][..], |file| &file[..]).chunks(PART_BYTES);
        for (path, part) in version.list_part_paths(bundle.byte_count).into_iter().zip(parts) {
            limit_request(store, objects.write(path, part.to_vec())).await?;
        }
        let bundle = SavedBundle { copies: [(store, case.revision)].into(), ..bundle.clone() };
        let manifest = Case { bundle: Some(bundle), ..case.clone() };
        self.write_record(store, version.format_manifest_path(), &manifest).await
    }

    async fn write_record(&self, store: BundleStore, path: String, record: &impl Serialize) -> Result<(), String> {
        let bytes = postcard::to_stdvec(record).expect("serialization to a Vec cannot fail");
        limit_request(store, self.stores[&store].write_with_version(path, STATE_VERSION, bytes)).await.map(drop)
    }

    async fn read_record<T: DeserializeOwned>(&self, store: BundleStore, path: &str) -> Result<Option<T>, String> {
        match limit_request(store, self.stores[&store].read_with_version(path)).await? {
            None => Ok(None),
            Some((STATE_VERSION, bytes)) => {
                postcard::from_bytes(&bytes).map(Some).map_err(|error| format!("{path}: {error}"))
            }
            Some((actual, _)) => Err(format!("{path} has format version {actual}; expected {STATE_VERSION}")),
        }
    }

    /// Returns the mirror's copy of the triggers, unless it is missing or damaged.
    pub(super) async fn read_triggers(&self) -> Result<Option<TriggerCopy>, String> {
        self.open_store(BundleStore::Mirror).await?;
        self.read_record(BundleStore::Mirror, TRIGGERS_PATH).await
    }

    pub(super) async fn write_triggers(&self, triggers: &TriggerCopy) -> Result<(), String> {
        self.write_record(BundleStore::Mirror, TRIGGERS_PATH.to_owned(), triggers).await
    }

    /// Returns the case that the manifest of `version` has, unless the manifest is missing or damaged.
    pub(super) async fn read_manifest(
        &self,
        store: BundleStore,
        version: &BundleVersion,
    ) -> Result<Option<Case>, String> {
        self.read_record(store, &version.format_manifest_path()).await
    }

    /// Returns the file of `bundle` from `store`, unless that copy is missing or damaged.
    pub(super) async fn read_copy(
        &self,
        store: BundleStore,
        case_id: u64,
        bundle: &SavedBundle,
    ) -> Result<Option<Bytes>, String> {
        let mut file = SpillVec::new();
        for path in BundleVersion::new(case_id, bundle).list_part_paths(bundle.byte_count) {
            let Some(part) = limit_request(store, self.stores[&store].read(&path)).await? else { return Ok(None) };
            file.write_all(&part).map_err(|error| error.to_string())?;
        }
        let (file, digest) = (Bytes::from(file), bundle.digest);
        let verify = move || (cbb_crypto::sha256(&[&file]) == digest).then_some(file);
        Ok(self.platform.run_blocking(WorkClass::Query, verify).await)
    }

    /// Returns the saved bundle of `case` from the first store that serves it whole.
    pub async fn read_bundle(&self, case: &Case) -> Result<Bytes, String> {
        let bundle = case.bundle.as_ref().ok_or("no bundle is saved")?;
        let read_copy = |store: BundleStore| {
            Box::pin(async move {
                let file = self.read_copy(store, case.id, bundle).await?;
                file.ok_or_else(|| format!("{}: its copy is missing or damaged", store.as_str()))
            })
        };
        let reads = Vec::from_iter(self.list_stores().into_iter().map(read_copy));
        if reads.is_empty() {
            return Err("this node has neither an archive nor a mirror".into());
        }
        futures::future::select_ok(reads).await.map(|(file, _)| file)
    }

    /// Returns the versions below `prefix`, by the id of their case.
    pub(super) async fn list_versions(
        &self,
        store: BundleStore,
        prefix: &str,
    ) -> Result<BTreeMap<u64, Vec<StoredVersion>>, String> {
        let objects = self.open_store(store).await?;
        limit_request(store, objects.list_series(prefix, 0)).await.map(group_paths)
    }

    /// Deletes the objects of `stored`. The manifest goes first, so that no restore takes a partial bundle.
    pub(super) async fn delete_version(&self, store: BundleStore, stored: &StoredVersion) -> Result<(), String> {
        for path in stored.paths.iter().rev() {
            limit_request(store, self.stores[&store].delete(path)).await?;
        }
        Ok(())
    }

    /// Runs `job` on each store at the same time, so that one that hangs does not hold up the other's write.
    pub(super) async fn run_on_each<F: Future<Output = Result<(), String>>>(
        &self,
        job: impl Fn(BundleStore) -> F,
    ) -> Result<(), String> {
        join_all(Vec::from_iter(self.list_stores().into_iter().map(job))).await.into_iter().collect()
    }
}
