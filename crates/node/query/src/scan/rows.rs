//! The response of a scan: an Arrow IPC stream of its rows, and then its coverage as one line of JSON.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::degradation::Degradation;
use cbb_convert::{END_OF_BATCHES, ScanColumns};
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::mpsc;

use super::coordinator::{ScanOutcome, ScanTarget};
use crate::engine::MAX_OPEN_SCANS;
use crate::evaluation::session::QuerySession;
use crate::matching::filter::SiteFilter;
use crate::response::body::{Body, BodyLease, start_body};
use crate::scan::coverage::RobotScan;
use crate::{QueryError, ScopedEngine, Search};

/// A scan that finds nothing for this long sends a batch without rows, so that no proxy or client closes its connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// The permission to run one scan.
pub struct ScanSlot(BodyLease);

impl ScopedEngine {
    /// Sends the record batches of a table's rows. Returns each robot whose rows lack something, by name.
    pub async fn scan_table_rows(
        &self,
        search: &Search,
        columns: &ScanColumns,
        sender: mpsc::Sender<Bytes>,
    ) -> Result<BTreeMap<String, RobotScan>, QueryError> {
        let session = self.start_lookup_session().await;
        if !session.is_state_confirmed {
            return Err(QueryError::Unavailable("the registry is not confirmed, so it can lack a robot".into()));
        }
        let (sites, target) =
            (session.create_site_filters(search).await?, ScanTarget::Rows { columns, sender, engine: self });
        let ScanOutcome { reasons, suspended_robots, mut robot_scans, .. } =
            session.scan_sites(&sites, target, None, &search.progress).await?;
        reasons.into_iter().for_each(|(robot, reason)| robot_scans.entry(robot).or_default().reason = Some(reason));
        suspended_robots.into_iter().for_each(|robot| robot_scans.entry(robot).or_default().is_suspended = true);
        Ok(robot_scans)
    }

    /// Admits one scan. A scan can run for hours, so scans have their own slots, apart from the slots of queries.
    pub fn admit_scan(&self) -> Result<ScanSlot, QueryError> {
        let slot = self.0.scan_slots.try_acquire(self.2).ok_or_else(|| {
            let limit = format!("its limit of {MAX_OPEN_SCANS} open scans");
            QueryError::Overloaded(format!("this node has reached {limit}, and this user an equal share; retry"))
        })?;
        Ok(ScanSlot(BodyLease { _slot: slot.into(), memory_shortage: self.0.memory_shortage.subscribe() }))
    }

    /// Starts streaming every match of `search`, which must count by no field. It has no timeout. Dropping the body ends the scan.
    /// It also returns what the node is known to lack at the start, for which a client asks another node.
    pub async fn scan(
        &self,
        ScanSlot(lease): ScanSlot,
        search: Search,
        has_payload: bool,
    ) -> Result<(Body, Option<Degradation>), QueryError> {
        let session = self.start_lookup_session().await;
        let sites = session.create_site_filters(&search).await?;
        let state = &session.state;
        let site_ids = sites.iter().filter_map(|site| Some(state.sites.get_by_name(&site.name)?.id));
        let has_quorum =
            site_ids.flat_map(|id| state.shards.iter_site(id)).all(|shard| !session.lacks_quorum(shard.id));
        let degradation = Degradation { has_quorum, registry_version: state.registry_version };
        let degradation = (!session.is_state_confirmed || !has_quorum).then_some(degradation);
        let columns = ScanColumns { paths: sites[0].filter.selected_paths.clone(), has_payload, ..Default::default() };
        let [schema, empty_batch] = columns.encode_empty_stream().map(Bytes::from);
        let ((sender, receiver), engine) = (mpsc::channel(1), self.clone());
        // Its own task, because steps go on while the body waits for its reader.
        let scan = async move { engine.send_rows(&session, &search, &sites, &columns, sender).await };
        let trailer = crate::rpc::hedge::spawn_task(scan).map(|result| result.map_err(io::Error::other));
        let batches = stream::unfold((receiver, empty_batch), |(mut receiver, empty_batch)| async move {
            let batch = tokio::time::timeout(KEEPALIVE_INTERVAL, receiver.recv()).await;
            Some((Ok(batch.unwrap_or(Some(empty_batch.clone()))?), (receiver, empty_batch)))
        });
        Ok((start_body(stream::iter([Ok(schema)]).chain(batches).chain(stream::once(trailer)), lease), degradation))
    }

    /// Sends the record batches, and returns the bytes that follow them.
    async fn send_rows(
        &self,
        session: &QuerySession,
        search: &Search,
        sites: &[SiteFilter],
        columns: &ScanColumns,
        sender: mpsc::Sender<Bytes>,
    ) -> Result<Bytes, QueryError> {
        let target = ScanTarget::Rows { columns, sender: sender.clone(), engine: self };
        let outcome = session.scan_sites(sites, target, None, &search.progress).await?;
        // The lookup of unknown types must not fail because a shard has moved during the scan.
        let session = self.create_session(session.is_state_confirmed, true);
        let list = session.list_matches(search, sites, outcome).await?.list;
        Ok([&END_OF_BATCHES, list.fields.as_bytes(), b"\n"].concat().into())
    }
}
