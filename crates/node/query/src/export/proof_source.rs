//! Where an export gets its proofs from the transparency log.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_format::{ChainId, RobotId};
use cbb_merkle::{LogProofs, RangeLeaf};
use cbb_transparency::{ProofRequest, RangeRequest, Transparency};
use tokio::time::Instant;

use crate::evaluation::loader::Loader;
use crate::evaluation::session::QuerySession;

/// How long the proofs of what is already logged may take to assemble.
const ASSEMBLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Where one attempt of an export gets its proofs.
#[derive(Clone)]
pub(crate) struct ProofSource {
    pub(crate) transparency: Transparency,
    /// The roster is not from before this time, even if the window ended earlier.
    pub(crate) min_roster_time: i64,
    /// On a node that is cut off from the control plane, when the export goes without further proofs.
    pub(crate) outage_deadline: Option<Instant>,
    /// The cause of the attempt's first request that returned no proofs.
    pub(crate) failure: Arc<OnceLock<String>>,
}

impl ProofSource {
    /// Asks for the proofs of `ranges`, and of the roster unless the evidence is a hash path.
    pub(crate) fn create_request(
        &self,
        loader: &Loader<'_>,
        ranges: Vec<RangeRequest>,
        timeout: Duration,
    ) -> ProofRequest {
        let (session, header) = (loader.session, &loader.header);
        let site = session.state.sites.get_by_name(&header.selection.site).filter(|_| header.path.is_empty());
        let window_end_ns = header.selection.to.min(session.get_time()).max(self.min_roster_time);
        ProofRequest { site: site.map(|site| site.id), window_end_ns, ranges, timeout }
    }

    /// Returns when a read of the log that first waits for up to `timeout` is abandoned.
    pub(crate) fn get_deadline(&self, timeout: Duration) -> Instant {
        self.outage_deadline.unwrap_or_else(|| Instant::now() + timeout + ASSEMBLY_TIMEOUT)
    }

    /// Returns no proofs if the log is unavailable, and sets `failure`: evidence is exported also during an outage.
    pub(crate) async fn request_proofs(&self, request: ProofRequest) -> LogProofs {
        let result =
            tokio::time::timeout_at(self.get_deadline(request.timeout), self.transparency.prove(&request)).await;
        let result =
            result.map_err(|error| error.to_string()).and_then(|result| result.map_err(|error| error.to_string()));
        result.unwrap_or_else(|cause| {
            tracing::warn!(cause, "exporting without log proofs");
            self.failure.get_or_init(|| cause);
            LogProofs::default()
        })
    }
}

pub(crate) fn group_leaves(session: &QuerySession, proofs: &LogProofs) -> BTreeMap<RobotId, Vec<RangeLeaf>> {
    let mut leaves: BTreeMap<RobotId, Vec<RangeLeaf>> = BTreeMap::new();
    for leaf in proofs.iter_leaves() {
        if let Some(robot) = session.state.robots.get_by_chain(&ChainId(leaf.chain)) {
            leaves.entry(robot.id).or_default().push(*leaf);
        }
    }
    leaves
}
