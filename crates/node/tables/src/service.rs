//! Runs the writers of this node, and answers for the tables as a whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::tables::{TableInfo, TableSite};
use cbb_api::window::format_time;
use cbb_control_state::{Site, Table, TableCommand};
use cbb_platform::TaskGroup;
use futures::{StreamExt, TryStreamExt};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::TableError;
use crate::components::Components;
use crate::fence::cancel_publications;
use crate::manifest::{Manifest, get_site_prefix, get_table_prefix};
use crate::writer::SiteWriter;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long retention waits for the writers.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(600);
/// The files of a deleted table are deleted again after this long, when every writer has seen the deletion.
const DELETION_DELAY: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_READS: usize = 16;

/// The tables of a cluster, as one node reaches them.
#[derive(Clone)]
pub struct Tables(Arc<Components>);

impl Tables {
    /// Starts this node's writers in `tasks`.
    pub fn start(components: Components, tasks: &TaskGroup) -> Self {
        let tables = Self(Arc::new(components));
        tasks.spawn(tables.clone().run_writers());
        tasks.spawn(tables.clone().finish_deletions());
        tables
    }

    /// Keeps one task for each site of each table that this node writes.
    async fn run_writers(self) {
        let (mut states, mut tasks, mut writers) = (self.0.control.subscribe(), JoinSet::new(), BTreeMap::new());
        while states.wait_for(|state| state.tables.iter().len() > 0 || !writers.is_empty()).await.is_ok() {
            let (state, mut previous_writers) = (self.0.control.get_state(), std::mem::take(&mut writers));
            for site in state.sites.iter().filter(|site| self.0.is_writer(&state, site.id)) {
                for table in state.tables.iter() {
                    let running = previous_writers
                        .remove(&(table.id, site.id))
                        .filter(|task: &tokio::task::AbortHandle| !task.is_finished());
                    let start_writer =
                        || tasks.spawn(SiteWriter::new(self.0.clone(), table.clone(), site.id).run_rounds());
                    writers.insert((table.id, site.id), running.unwrap_or_else(start_writer));
                }
            }
            previous_writers.values().for_each(|task| task.abort());
            while tasks.try_join_next().is_some() {}
            drop(state);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Deletes what a writer has written after the deletion of its table.
    async fn finish_deletions(self) {
        let mut states = self.0.control.subscribe();
        while let Ok(deleted) =
            states.wait_for(|state| !state.tables.deleted.is_empty()).await.map(|state| state.tables.deleted.clone())
        {
            tokio::time::sleep(DELETION_DELAY).await;
            for (name, &id) in deleted.iter().filter(|_| self.0.control.is_leader()) {
                let finish_deletion = async {
                    self.delete_files(name).await?;
                    self.0.propose(TableCommand::FinishDeletion { name: name.clone(), id }).await
                };
                if let Err(error) = finish_deletion.await {
                    tracing::warn!(%error, table = name, "cannot delete the files of a table");
                }
            }
        }
    }

    /// Deletes the files of the table `name`, unless that table exists.
    pub async fn delete_files(&self, name: &str) -> Result<(), TableError> {
        self.0.control.confirm_version().await.map_err(|error| TableError::Control(error.to_string()))?;
        let state = self.0.control.get_state();
        if state.tables.get(name).is_none() {
            for site in Vec::from_iter(state.sites.iter()) {
                cancel_publications(self.0.get_objects()?, &get_site_prefix(name, &site.name)).await?;
            }
            self.0.get_objects()?.delete_prefix(&get_table_prefix(name)).await?;
        }
        Ok(())
    }

    /// Returns once no table has a row of an event that has expired before the call.
    pub async fn enforce_expiry(&self) -> Result<(), TableError> {
        let tables = self.0.control.get_state().tables.clone();
        for name in tables.deleted.keys() {
            self.delete_files(name).await?;
        }
        if tables.iter().len() == 0 {
            return Ok(());
        }
        self.0.propose(TableCommand::RequestExpiry).await?;
        self.0.control.confirm_version().await.map_err(|error| TableError::Control(error.to_string()))?;
        let (state, deadline) = (self.0.control.get_state(), Instant::now() + EXPIRY_TIMEOUT);
        for (table, site) in
            Vec::from_iter(state.tables.iter().flat_map(|table| state.sites.iter().map(move |site| (table, site))))
        {
            let prefix = get_site_prefix(&table.name, &site.name);
            while self.0.control.get_state().tables.get(&table.name).is_some() {
                let manifest = self.0.read_manifest(&prefix).await?.unwrap_or_default();
                if manifest.expiry_generation >= state.tables.expiry_generation {
                    break;
                }
                if Instant::now() >= deadline {
                    let cause =
                        manifest.error.unwrap_or_else(|| format!("no round has ended within {EXPIRY_TIMEOUT:?}"));
                    return Err(TableError::Control(format!(
                        "table {} can still have expired events of {}: {cause}",
                        table.name, site.name
                    )));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns the definition of `table`, and its progress in `sites`.
    pub async fn describe_table(&self, table: &Table, sites: &[Arc<Site>]) -> Result<TableInfo, TableError> {
        let describe_site = |site: &Arc<Site>| {
            let (site, prefix) = (site.name.clone(), get_site_prefix(&table.name, &site.name));
            async move {
                let manifest = self.0.read_manifest(&prefix).await?.filter(|manifest| manifest.table_id == table.id);
                Ok::<_, TableError>(TableSite {
                    site,
                    row_count: manifest
                        .iter()
                        .flat_map(Manifest::iter_files)
                        .map(|(_, file)| file.row_count as u64)
                        .sum(),
                    history_filled: manifest.as_ref().is_some_and(|manifest| manifest.scanned_from == 0),
                    scanned_until: manifest.as_ref().map(|manifest| format_time(manifest.scanned_until)),
                    error: manifest.and_then(|manifest| manifest.error),
                })
            }
        };
        let reads = futures::stream::iter(Vec::from_iter(sites.iter().map(describe_site)));
        Ok(TableInfo {
            name: table.name.clone(),
            types: table.types.clone(),
            select: table.fields.iter().map(|field| format!("{}:{}", field.path, field.type_name)).collect(),
            with_retained: table.retained_types.clone(),
            path: format!("{}/{}", self.0.control.get_state().fleet.id, get_table_prefix(&table.name)),
            sites: reads.buffered(MAX_CONCURRENT_READS).try_collect().await?,
        })
    }
}
