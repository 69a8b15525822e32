//! Admits a query once, before any work and before its audit entry. `journal/decisions/query-admission.md` has the reasons.
//!
//! A query takes an open slot until its response ends, and a running slot of its node and of its site while it gathers
//! evidence. Its later attempts and its reads on the replicas wait, and are not refused for load.

mod arbiter;
mod site_slots;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cbb_platform::{Permit, WorkClass, report_stall};

use self::arbiter::QUEUE_TIMEOUT;
use self::site_slots::SiteSlot;
use crate::response::body::BodyLease;
use crate::{QueryError, ScopedEngine};

pub(crate) use self::arbiter::register_arbiter;
pub(crate) use self::site_slots::SiteSlots;

/// Parts continue admitted queries, so they may take this many times the open slots at which new queries are refused.
const PART_LIMIT_FACTOR: usize = 6;

/// The slots of one query.
pub(crate) struct Admission {
    /// Each result has a clone, which keeps the open slot after the running slots are released.
    pub(crate) lease: BodyLease,
    /// Whether the site's queries have recently waited for a slot.
    pub(crate) is_site_busy: bool,
    /// Whether the query has stalled its heartbeats, because this node is starved.
    pub(crate) has_requested_hedge: AtomicBool,
    _node_slot: Permit,
    _site_slot: Option<SiteSlot>,
}

impl ScopedEngine {
    /// Admits one query of `site`, which is empty for a query of all sites.
    ///
    /// The returned engine holds the running slots until it is dropped, and uses them for each of its calls.
    pub async fn admit_query(&self, site: &str) -> Result<Self, QueryError> {
        Ok(self.with_admission(Some(self.acquire_slots(Some(site), self.2).await?)))
    }

    /// Like [`Self::admit_query`]. Searches can take minutes, so they have another share than their user's queries.
    pub async fn admit_search(&self, site: &str) -> Result<Self, QueryError> {
        Ok(self.with_admission(Some(self.acquire_slots(Some(site), !self.2).await?)))
    }

    /// Without `site`, only this node's limits apply.
    pub(crate) async fn acquire_slots(&self, site: Option<&str>, flow: u64) -> Result<Arc<Admission>, QueryError> {
        let engine = &self.0;
        let admission = async {
            let limit = engine.options.max_open_queries;
            let lease = self.acquire_open_slot(limit).ok_or_else(|| {
                format!("this node has reached its limit of {limit} open queries, and this user an equal share")
            })?;
            let _site_slot = match site {
                Some(site) => engine.site_slots.acquire(&engine.cluster, site, flow).await?,
                None => None,
            };
            let node_slots = &engine.cluster.platform.scheduler.queries;
            let node_slot = node_slots.acquire_within((WorkClass::Query, flow), 1, QUEUE_TIMEOUT);
            // While the site has no queue, another node can start the query at once.
            let is_site_busy = _site_slot.as_ref().is_some_and(|slot| slot.has_recent_queue);
            let node_slot = if is_site_busy { node_slot.await } else { report_stall(node_slot).await };
            let _node_slot = node_slot.ok_or_else(|| {
                format!("this node runs {} other queries, which is all that its load allows", node_slots.get_held())
            })?;
            Ok(Arc::new(Admission { lease, is_site_busy, has_requested_hedge: false.into(), _node_slot, _site_slot }))
        };
        admission.await.map_err(|cause: String| {
            engine.stats.refused_count.fetch_add(1, Ordering::Relaxed);
            QueryError::Overloaded(format!("{cause}; retry"))
        })
    }

    /// Returns the open slot of one part. The error has no retry time, because another replica can send the part.
    pub(crate) fn acquire_part_slot(&self) -> Result<BodyLease, QueryError> {
        self.acquire_open_slot(PART_LIMIT_FACTOR * self.0.options.max_open_queries).ok_or_else(|| {
            QueryError::Unavailable("other readers leave this node no slot for a part; ask another node".into())
        })
    }

    fn acquire_open_slot(&self, limit: usize) -> Option<BodyLease> {
        let slot = self.0.open_slots.try_acquire_below(self.2, limit)?;
        Some(BodyLease { _slot: Arc::new(slot), memory_shortage: self.0.memory_shortage.subscribe() })
    }
}
