//! Makes the client repeat a query on another node if this node's queries get too little CPU time.
//!
//! This node goes on with the query, and the first answer wins. So a wrong estimate costs work, and no time.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_platform::report_stall;
use tokio::time::{sleep, timeout};

use super::Admission;
use crate::ScopedEngine;

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Long enough for exactly one stall of the client's timer. A client with a sole endpoint hedges only after several,
/// and so does not repeat the query on this node.
const STALL_DURATION: Duration = Duration::from_millis(350);

impl ScopedEngine {
    /// Withholds the heartbeats of the query of `admission` once, as soon as this node is starved.
    pub(super) async fn stall_when_starved(&self, admission: &Admission) -> Infallible {
        let cluster = &self.0.cluster;
        let wait_for_starvation = async |expected: bool| {
            while cluster.is_starved(cluster.mesh.get_node_id()) != expected {
                sleep(CHECK_INTERVAL).await;
            }
        };
        // In a site with a queue, a repetition would take the slot of another query.
        while !admission.is_site_busy && !admission.has_requested_hedge.load(Ordering::Relaxed) {
            wait_for_starvation(true).await;
            admission.has_requested_hedge.store(true, Ordering::Relaxed);
            // The query's own lookups can show that the other nodes have become as slow.
            let has_stalled = report_stall(timeout(STALL_DURATION, wait_for_starvation(false))).await.is_err();
            let core_count = cluster.platform.executor.estimate_query_cores();
            tracing::debug!(core_count, has_stalled, "a query of a starved node has withheld its heartbeats");
            admission.has_requested_hedge.store(has_stalled, Ordering::Relaxed);
        }
        std::future::pending().await
    }

    /// Returns whether this node has asked the client to repeat the admitted query on another node.
    pub fn has_requested_hedge(&self) -> bool {
        self.4.as_ref().is_some_and(|admission| admission.has_requested_hedge.load(Ordering::Relaxed))
    }
}
