//! Runs triggers and the jobs of cases on one node.
//!
//! The Raft leader reads the triggers' streams, calls their webhooks and compares the stores with the control state.
//! The primary of a site's first shard evaluates and saves that site's cases. Each result is committed with a
//! comparison, so two nodes that both believe in their role only repeat work.

mod coverage;
mod evaluation;
mod match_lookup;
mod reconciliation;
mod redating;
mod replacement;
mod stores;
mod trigger_copies;
mod trigger_reader;
mod webhooks;
mod worker;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::{CaseChange, CaseCommand, Command, ControlState};
use cbb_evidence::{SiteScope, TrustRoot};
use cbb_platform::{Platform, TaskGroup};
use cbb_query::{QueryEngine, ScopedEngine};
use cbb_replica::Replica;
use cbb_transparency::Transparency;
use tokio::task::JoinSet;

pub use self::coverage::summarize_coverage;
pub use self::replacement::is_last_copy;
pub use self::stores::BundleStores;

/// How often a node with triggers or open cases looks for work.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What the node does for the service.
#[async_trait::async_trait]
pub trait CaseHost: Send + Sync {
    /// Durably audits `action`, which the recorder does at `site` on behalf of `user`.
    async fn record_audit(
        &self,
        user: &str,
        action: &str,
        site: &str,
        details: serde_json::Value,
    ) -> Result<(), String>;

    /// Returns the keys that verify the bundles of the cluster whose state is `state`.
    fn build_trust_root(&self, state: &ControlState) -> TrustRoot;

    /// Posts the JSON `body` to `url`, and fails unless the status is a success. The error must not quote `url`.
    async fn post_webhook(&self, url: &str, body: Vec<u8>) -> Result<(), String>;
}

/// The parts of a node that the service uses.
#[allow(missing_docs)]
pub struct Components {
    pub platform: Platform,
    pub control: Control,
    pub replica: Replica,
    pub queries: QueryEngine,
    pub transparency: Transparency,
    pub stores: Arc<BundleStores>,
    pub host: Box<dyn CaseHost>,
}

impl Components {
    fn get_time(&self) -> i64 {
        self.platform.clock.get_wall_time()
    }

    /// Returns the engine that reads `sites`, or all sites if that is empty. `user` gets one share of a busy node.
    fn open_queries(&self, sites: &BTreeSet<String>, user: &str) -> ScopedEngine {
        let scope = if sites.is_empty() { SiteScope::All } else { SiteScope::Sites(sites.clone()) };
        self.queries.with_scope(scope).with_user(user)
    }

    async fn propose(&self, command: Command) -> Result<(), String> {
        self.control.propose(command).await.map(drop).map_err(|error| error.to_string())
    }

    async fn change_case(&self, name: &str, change: CaseChange) -> Result<(), String> {
        self.propose(Command::Case(CaseCommand::Change(name.to_owned(), change))).await
    }
}

/// Starts the tasks of triggers and cases in `tasks`.
pub fn start_service(components: Components, tasks: &TaskGroup) {
    let components = Arc::new(components);
    tasks.spawn(run_triggers(components.clone()));
    tasks.spawn(worker::run_jobs(components.clone()));
    tasks.spawn(reconciliation::reconcile_stores(components));
}

/// Keeps one task for each trigger while this node is the leader, so that no trigger waits for another.
async fn run_triggers(components: Arc<Components>) {
    let (mut states, mut tasks, mut running) = (components.control.subscribe(), JoinSet::new(), Vec::new());
    while states.wait_for(|state| state.triggers.iter().len() > 0 || !running.is_empty()).await.is_ok() {
        let (state, is_leader) = (components.control.get_state(), components.control.is_leader());
        let ids = BTreeSet::from_iter(state.triggers.iter().filter(|_| is_leader).map(|trigger| trigger.id));
        running.retain(|(id, task): &(u64, tokio::task::AbortHandle)| {
            if !ids.contains(id) {
                task.abort();
            }
            ids.contains(id) && !task.is_finished()
        });
        while tasks.try_join_next().is_some() {}
        for id in ids {
            if running.iter().all(|(running_id, _)| *running_id != id) {
                let components = components.clone();
                let task = async move {
                    tokio::join!(
                        trigger_reader::read_stream(&components, id),
                        webhooks::notify_cases(&components, id),
                        redating::redate_matches(&components, id)
                    );
                };
                running.push((id, tasks.spawn(task)));
            }
        }
        drop(state);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
