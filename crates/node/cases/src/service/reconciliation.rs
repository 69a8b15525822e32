//! Compares the stores with the control state: recovers lost cases, finds lost copies, and deletes outdated bundles.

use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{BundleStore, Case, CaseChange, ControlState, SavedBundle};
use tokio::time::Instant;

use super::trigger_copies::TriggerCopy;
use super::{Components, POLL_INTERVAL};
use crate::policy::{BundleVersion, CASES_PREFIX, StoredVersion, format_case_prefix};

const INTERVAL: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Whether nothing is lost if a store that has `current` deletes the bundle of `old`. The contents of a bundle of another
/// history may never have been compared with those of `current`.
fn is_replaced(old: &SavedBundle, current: &SavedBundle) -> bool {
    current.coverage.supersedes(&old.coverage) && current.coverage.history_id == old.coverage.history_id
}

impl Components {
    fn find_case(&self, id: u64) -> Option<Arc<Case>> {
        self.control.get_state().cases.iter().find(|case| case.id == id).cloned()
    }

    /// Merges the manifest of `stored` into the control state, and returns its bundle if the store has all of that.
    async fn import_manifest(&self, store: BundleStore, stored: &StoredVersion) -> Result<Option<SavedBundle>, String> {
        if !stored.has_manifest() {
            return Ok(None);
        }
        let Some(mut case) = self.stores.read_manifest(store, &stored.version).await? else { return Ok(None) };
        case.bundle.take_if(|bundle| !stored.is_whole(bundle.byte_count));
        if let Some(command) = self.control.get_state().create_case_import_command(&case) {
            tracing::info!(case = case.name, store = store.as_str(), "recovering a case from its manifest");
            self.propose(command).await?;
        }
        Ok(case.bundle)
    }

    /// Imports each of `versions` that the case `id` lacks, and deletes those that the case does not need.
    /// With `reads_current`, the manifest of the current bundle can also be ahead of the control state.
    async fn reconcile_versions(
        &self,
        store: BundleStore,
        id: u64,
        versions: &[StoredVersion],
        reads_current: bool,
    ) -> Result<(), String> {
        let is_current =
            |stored: &StoredVersion, bundle: &SavedBundle| stored.version == BundleVersion::new(id, bundle);
        for stored in versions.iter().rev() {
            let case = self.find_case(id);
            if case.as_ref().is_some_and(|case| !case.is_open()) {
                self.stores.delete_version(store, stored).await?;
                continue;
            }
            if !reads_current
                && case.is_some_and(|case| case.bundle.as_ref().is_some_and(|bundle| is_current(stored, bundle)))
            {
                continue;
            }
            let old = self.import_manifest(store, stored).await?;
            // A later number can be an upload in progress.
            if let Some(current) = self.find_case(id).and_then(|case| case.bundle.clone())
                && versions.iter().any(|other| is_current(other, &current) && other.is_whole(current.byte_count))
                && !is_current(stored, &current)
                && stored.version.number <= current.number
                && old.is_none_or(|old| is_replaced(&old, &current))
            {
                self.stores.delete_version(store, stored).await?;
            }
        }
        Ok(())
    }

    /// Deletes what `store` has of the case `id`, except for the bundles that an open case needs.
    pub(super) async fn delete_outdated_bundles(&self, store: BundleStore, id: u64) -> Result<(), String> {
        let versions = self.stores.list_versions(store, &format_case_prefix(id)).await?.remove(&id);
        self.reconcile_versions(store, id, &versions.unwrap_or_default(), false).await
    }

    /// Records that `store` lacks the bundle of `case`, so that it is copied or exported again.
    pub(super) async fn remove_copy(
        &self,
        store: BundleStore,
        case: &Case,
        bundle: &SavedBundle,
    ) -> Result<(), String> {
        tracing::warn!(case = case.name, store = store.as_str(), "a store has lost the bundle of a case");
        let current = self.find_case(case.id).and_then(|case| case.bundle.clone());
        let Some(mut bundle) = current.filter(|current| current.digest == bundle.digest) else { return Ok(()) };
        bundle.copies.remove(&store);
        let change = CaseChange::SetBundle { expected_digest: Some(bundle.digest), bundle: Some(bundle.into()) };
        self.change_case(&case.name, change).await
    }

    async fn reconcile_store(&self, store: BundleStore, reads_current: bool) -> Result<(), String> {
        // The listing follows this state, so it has each copy that this state records.
        let state = self.control.get_state();
        let listing = self.stores.list_versions(store, CASES_PREFIX).await?;
        for case in state.cases.iter().filter(|case| case.is_open()) {
            let Some(bundle) = case.bundle.as_ref().filter(|bundle| bundle.copies.contains_key(&store)) else {
                continue;
            };
            let (version, mut versions) =
                (BundleVersion::new(case.id, bundle), listing.get(&case.id).into_iter().flatten());
            if !versions.any(|stored| stored.version == version && stored.is_whole(bundle.byte_count)) {
                self.remove_copy(store, case, bundle).await?;
            }
        }
        let mut result = Ok(());
        for (id, versions) in &listing {
            result = result.and(self.reconcile_versions(store, *id, versions, reads_current).await);
        }
        result
    }

    /// Reconciles `store` whenever this node becomes the leader, the history or the sites change, and at an interval.
    /// The mirror also follows each change of the triggers.
    async fn reconcile_periodically(&self, store: BundleStore) {
        let mut states = self.control.subscribe();
        // Only the archive reveals a rollback, so the mirror is read in any case.
        let can_have_cases = |state: &Arc<ControlState>| {
            store == BundleStore::Mirror || state.cases.iter().len() > 0 || state.get_history_id() != 0
        };
        let mut last_pass: Option<(_, Instant)> = None;
        let mut trigger_copy = TriggerCopy::default();
        while states.wait_for(can_have_cases).await.is_ok() {
            let state = self.control.get_state();
            let key = self.control.is_leader().then(|| (state.get_history_id(), state.sites.iter().len()));
            let is_first = last_pass.is_none_or(|(last_key, _)| Some(last_key) != key);
            let has_old_triggers = store == BundleStore::Mirror && !trigger_copy.is_current(&state);
            drop(state);
            last_pass.take_if(|_| is_first);
            let is_due = has_old_triggers || last_pass.is_none_or(|(_, time)| time.elapsed() >= INTERVAL);
            if let Some(key) = key.filter(|_| is_due) {
                let pass = async {
                    self.control.confirm_version().await.map_err(|error| error.to_string())?;
                    let result = self.reconcile_store(store, is_first).await;
                    // A recovered trigger must find its cases, or it would open them again.
                    if store == BundleStore::Mirror {
                        trigger_copy = self.synchronize_triggers().await?;
                    }
                    result
                };
                match pass.await {
                    Ok(()) => last_pass = Some((key, Instant::now())),
                    Err(error) => {
                        tracing::warn!(error, "cannot compare the saved bundles of cases with the control state");
                        tokio::time::sleep(RETRY_INTERVAL).await;
                    }
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Reconciles each store until the node stops.
pub(super) async fn reconcile_stores(components: Arc<Components>) {
    let stores = components.stores.list_stores();
    futures::future::join_all(Vec::from_iter(stores.into_iter().map(|store| components.reconcile_periodically(store))))
        .await;
}
