//! One attempt at a query.

use std::sync::Arc;

use cbb_control_state::{ControlState, Robot, Site};
use cbb_evidence::SiteScope;
use cbb_platform::Platform;

use crate::evaluation::timing::PhaseTimer;
use crate::lookup::messages::{FindNames, NameField};
use crate::reading::deferred_checks::DeferredChecks;
use crate::reading::fetch::Fetcher;
use crate::reading::planner::Planner;
use crate::rpc::shard_client::ShardClient;
use crate::{QueryError, QueryOptions};

const QUORUM_PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// One attempt at a query, on one version of the control state. Clones share its timer.
#[derive(Clone)]
pub(crate) struct QuerySession {
    pub(crate) platform: Platform,
    pub(crate) options: Arc<QueryOptions>,
    pub(crate) state: Arc<ControlState>,
    /// The sites that the caller may read.
    pub(crate) sites: Arc<SiteScope>,
    pub(crate) is_state_confirmed: bool,
    /// Whether the caller needs only the listed events and the summary, so that a type filter can skip records.
    pub(crate) is_listing: bool,
    /// Whether to load what a selection of any area would need. A hold keeps that.
    pub(crate) needs_any_location: bool,
    pub(crate) timer: Arc<PhaseTimer>,
    pub(crate) shards: ShardClient,
    pub(crate) planner: Planner,
    pub(crate) fetcher: Arc<Fetcher>,
}

impl QuerySession {
    /// Whether so many replicas of `shard` are down that it can neither save nor serve events.
    pub(crate) fn lacks_quorum(&self, shard: cbb_format::ShardId) -> bool {
        let control = &self.shards.cluster.control;
        let is_usable = |node: &_| control.is_node_live(*node) || control.is_declared_lost(*node);
        let nodes = self.state.shards.get(shard).map(|shard| shard.list_nodes());
        nodes.is_some_and(|nodes| nodes.into_iter().filter(is_usable).count() < cbb_control_state::QUORUM_SIZE)
    }

    /// Returns whether a quorum of every shard answers now. [`Self::lacks_quorum`] learns of a failure only seconds later.
    pub(crate) async fn confirm_quorums(&self) -> bool {
        if self.state.shards.iter().any(|shard| self.lacks_quorum(shard.id)) {
            return false;
        }
        let probes = self.state.shards.iter().map(|shard| async move {
            let (robots, stays, names) = Default::default();
            let quorum =
                self.shards.read_quorum(shard, FindNames { robots, stays, field: NameField::Type, names }).await;
            quorum.ok().filter(|quorum| quorum.is_quorum).map(drop).ok_or(())
        });
        let probes = futures::future::try_join_all(Vec::from_iter(probes));
        matches!(tokio::time::timeout(QUORUM_PROBE_TIMEOUT, probes).await, Ok(Ok(_)))
    }

    /// Runs `gather` on a session that defers its checks, and again on this one if any of them fails.
    pub(crate) async fn run_with_deferred_checks<F: Future>(&self, gather: impl Fn(Self) -> F) -> F::Output {
        let start_attempt = |checks| {
            let fetcher = Arc::new(Fetcher { checks, ..Fetcher::clone(&self.fetcher) });
            let planner = Planner { fetcher: fetcher.clone(), ..self.planner.clone() };
            gather(Self { fetcher, planner, ..self.clone() })
        };
        if let Some(output) = DeferredChecks::run_attempt(start_attempt).await {
            return output;
        }
        tracing::debug!("starting a query again, because a deferred check has failed");
        Box::pin(gather(self.clone())).await
    }

    pub(crate) fn find_permitted_site(&self, name: &str) -> Result<&Site, QueryError> {
        if !self.sites.contains(name) {
            return Err(QueryError::OutsideScope);
        }
        let site = self.state.sites.get_by_name(name).map(|site| &**site);
        site.ok_or_else(|| QueryError::NotFound(format!("unknown site {name:?}")))
    }

    pub(crate) fn find_robot(&self, name: &str) -> Result<&Arc<Robot>, QueryError> {
        // An error must not tell a caller whether another site has a robot of this name.
        let robot = self.state.robots.get_by_name(name).filter(|robot| {
            let mut sites = robot.site_history.iter().filter_map(|interval| self.state.sites.get(interval.site));
            sites.any(|site| self.sites.contains(&site.name))
        });
        robot.ok_or_else(|| QueryError::NotFound(format!("unknown robot {name:?}; `cbb robot list` shows the robots")))
    }

    pub(crate) fn get_time(&self) -> i64 {
        self.platform.clock.get_wall_time()
    }
}
