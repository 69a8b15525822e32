//! The parts of a node that tables use.

use std::sync::Arc;

use cbb_archive::PlainObjects;
use cbb_consensus::Control;
use cbb_control_state::{Command, ControlState, Table, TableCommand};
use cbb_format::SiteId;
use cbb_platform::Platform;
use cbb_query::QueryEngine;
use cbb_replica::Replica;
use cbb_transparency::Transparency;

use crate::TableError;
use crate::manifest::{Manifest, get_manifest_path};

/// The parts of a node that tables use.
#[allow(missing_docs)]
pub struct Components {
    pub platform: Platform,
    pub control: Control,
    pub replica: Replica,
    pub queries: QueryEngine,
    pub transparency: Transparency,
    /// `None` unless the nodes share an archive.
    pub objects: Option<Arc<PlainObjects>>,
}

impl Components {
    pub(crate) fn get_objects(&self) -> Result<&PlainObjects, TableError> {
        self.objects.as_deref().ok_or_else(|| TableError::Control("this node has no shared archive".into()))
    }

    /// Returns a time that has certainly passed. A wrong clock must not mark the future as scanned.
    pub(crate) fn get_time(&self) -> Result<i64, TableError> {
        let time = self.replica.get_time_interval().map(|interval| interval.earliest);
        time.ok_or_else(|| TableError::Control("no other node confirms this node's clock".into()))
    }

    /// The primary of a site's first shard writes that site. A site without a shard has no events.
    pub(crate) fn is_writer(&self, state: &ControlState, site: SiteId) -> bool {
        let mut primaries = state.shards.iter_site(site).filter_map(|shard| self.replica.find_primary(shard.id));
        primaries.next().map_or_else(|| self.control.is_leader(), |primary| primary == self.control.get_node_id())
    }

    pub(crate) fn check_role(&self, table: &Table, site: SiteId) -> Result<(), TableError> {
        let state = self.control.get_state();
        let has_role =
            state.tables.get(&table.name).is_some_and(|current| current.id == table.id) && self.is_writer(&state, site);
        has_role.then_some(()).ok_or_else(|| TableError::Control("this node no longer writes the site".into()))
    }

    /// Returns the manifest below `site_prefix`, unless it is missing or invalid.
    pub(crate) async fn read_manifest(&self, site_prefix: &str) -> Result<Option<Manifest>, TableError> {
        let bytes = self.get_objects()?.read(&get_manifest_path(site_prefix)).await?;
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }

    pub(crate) async fn propose(&self, command: TableCommand) -> Result<(), TableError> {
        self.control
            .propose(Command::Table(command))
            .await
            .map(drop)
            .map_err(|error| TableError::Control(error.to_string()))
    }
}
