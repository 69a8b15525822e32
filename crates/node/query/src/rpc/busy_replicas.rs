//! Calls that wait for a busy replica, and end only if it is silent or stuck.
//!
//! A fixed timeout would name the robots of a busy replica as unavailable, and waste the call's position in the queue.

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::NodeId;
use cbb_platform::{Platform, WorkClass};
use cbb_protocol::{Mesh, Rpc, RpcError, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::rpc::cluster::{CALL_TIMEOUT, Cluster};

/// The timeout of a call to a replica that stays busy.
const BUSY_CALL_TIMEOUT: Duration = Duration::from_secs(600);

/// Asks whether a replica is working through a queue of reads. It uses the connection of `R`, and so fails with that.
#[derive(Serialize, Deserialize)]
struct ProbeQueue<R>(PhantomData<R>);

impl<R: Rpc> Rpc for ProbeQueue<R> {
    const METHOD: &'static str = "query.probe_queue";
    const TRAFFIC_CLASS: TrafficClass = R::TRAFFIC_CLASS;
    type Response = bool;
}

/// Makes this node answer the probes, on the connections of every class. `R` can be any read.
pub(crate) fn register_queue_probe<R: Rpc>(mesh: &Mesh, platform: Platform) {
    mesh.register(move |_, _: ProbeQueue<R>| {
        std::future::ready(platform.scheduler.transfers.has_advancing_queue(WorkClass::Query, CALL_TIMEOUT))
    });
}

impl Cluster {
    /// Returns the response of `node` to the read `request`, and its attachment.
    pub(crate) async fn call_replica<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
    ) -> Result<(R::Response, Bytes), RpcError> {
        tokio::select! {
            biased;
            result = self.mesh.call_with_attachment(node, request, Vec::new(), BUSY_CALL_TIMEOUT) => result,
            timeout = self.wait_until_stuck::<R>(node) => Err(RpcError::Timeout { node, timeout }),
        }
    }

    /// Probes `node` in the middle of each timeout, and returns the first timeout that the reply does not renew.
    async fn wait_until_stuck<R: Rpc>(&self, node: NodeId) -> Duration {
        let mut timeout = self.get_call_timeout(node);
        loop {
            let deadline = Instant::now() + timeout;
            sleep(timeout / 2).await;
            match self.mesh.call(node, &ProbeQueue::<R>(PhantomData), timeout / 2).await {
                // The failure detector can report an overloaded node as down. Any reply refutes that.
                Ok(is_busy) if is_busy || timeout < CALL_TIMEOUT => timeout = CALL_TIMEOUT,
                _ => {
                    sleep_until(deadline).await;
                    return timeout;
                }
            }
        }
    }
}
