//! Finds revocations that this node has missed.
//!
//! A node cannot tell that its state is stale: after a pause it still believes in its leader. So a
//! revocation is acknowledged only once a majority of the voters has applied it, and each request
//! asks a majority. Neither step needs a leader. While no majority answers, it asks every other node too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_format::Hash;
use cbb_platform::{Clock, Platform, TaskGroup};
use cbb_protocol::{Mesh, Rpc, TrafficClass};
use cbb_replica::NodeClock;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::config::NodeConfig;
pub use crate::revocation_file::Credential;
use crate::revocation_file::{RevocationFile, RevocationRecord};

/// How long a request waits for a majority.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(2);
/// For [`OUTAGE_PERIOD`] after that has expired, a request waits only this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_millis(200);
const OUTAGE_PERIOD: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After this long without a majority, the nodes that are not voters are asked too.
const NON_VOTER_DELAY: Duration = Duration::from_millis(100);
const LEADER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The isolation is saved this many times per `http.limits.isolation_s`, by default once a minute.
const SAVES_PER_ISOLATION_LIMIT: u32 = 1440;
/// How long a refusal waits for its revocation to be saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct GetRevocation(Credential);

#[derive(Serialize, Deserialize)]
struct VoterAnswer {
    revocation: Option<String>,
    /// Whether the node's own state has the revocation, so that a restart keeps it.
    is_applied: bool,
    /// Until then the voter may have an old disk, so the lack of a revocation means nothing.
    has_caught_up: bool,
}

impl Rpc for GetRevocation {
    const METHOD: &'static str = "access.get_revocation";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// `None` while the voter stops.
    type Response = Option<VoterAnswer>;
}

/// The last time at which a node had a leader.
#[derive(Clone, Copy)]
struct LeaderContact {
    wall_time: Option<i64>,
    /// The contact, or the start of this process if that is later.
    instant: Instant,
    /// For how long earlier processes ran after the contact.
    earlier_run_time: Duration,
}

impl LeaderContact {
    fn get_run_time(&self) -> Duration {
        self.earlier_run_time.saturating_add(self.instant.elapsed())
    }
}

pub struct RevocationCheck {
    clock: Arc<NodeClock>,
    /// [`RevocationRecord::passed_time`] as of this process's start.
    passed_time: Option<(i64, Instant)>,
    control: Control,
    mesh: Mesh,
    leader_contact: Mutex<LeaderContact>,
    /// Each sender is dropped after the next write of the [`RevocationFile`].
    save_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
    /// When [`MAJORITY_TIMEOUT`] last expired, unless a majority has answered since.
    outage_seen_at: Mutex<Option<Instant>>,
    /// The revocations that peers or the archive have reported, which hold even if those become unreachable.
    reported: Mutex<BTreeMap<Credential, String>>,
}

impl RevocationCheck {
    pub async fn start(
        platform: &Platform,
        clock: Arc<NodeClock>,
        config: &NodeConfig,
        control: &Control,
        mesh: &Mesh,
        tasks: &TaskGroup,
    ) -> Arc<Self> {
        let file = RevocationFile::new(platform.clone(), &config.data_directory);
        let record = file.read_record().await;
        let (save_requests, receiver) = mpsc::unbounded_channel();
        let check = Arc::new(Self {
            control: control.clone(),
            mesh: mesh.clone(),
            clock,
            passed_time: record.passed_time.map(|time| (time, Instant::now())),
            leader_contact: Mutex::new(LeaderContact {
                wall_time: record.leader_seen_at,
                instant: Instant::now(),
                earlier_run_time: record.isolated_run_time,
            }),
            save_requests,
            outage_seen_at: Mutex::default(),
            reported: Mutex::new(record.reported.into_iter().collect()),
        });
        let weak_check = Arc::downgrade(&check);
        mesh.register(move |_, GetRevocation(credential)| {
            std::future::ready(weak_check.upgrade().map(|check| VoterAnswer {
                has_caught_up: check.control.has_caught_up(),
                is_applied: credential.find_revocation(&check.control.get_state()).is_some(),
                revocation: check.find_known_revocation(credential),
            }))
        });
        let save_interval =
            Duration::from_secs(config.http.limits.isolation_s.get().into()) / SAVES_PER_ISOLATION_LIMIT;
        tasks.spawn(check.clone().track_leader());
        tasks.spawn(check.clone().track_outage());
        tasks.spawn(check.clone().save_records(
            file,
            platform.jobs.register("revocations", "saving the reported revocations has failed"),
            save_interval.max(LEADER_POLL_INTERVAL),
            receiver,
        ));
        check
    }

    async fn track_leader(self: Arc<Self>) {
        let mut had_leader = false;
        loop {
            let has_leader = self.get_isolation_time().is_none();
            if has_leader {
                let wall_time = Some(self.clock.get_wall_time());
                *self.leader_contact.lock() =
                    LeaderContact { wall_time, instant: Instant::now(), earlier_run_time: Duration::ZERO };
            }
            if std::mem::replace(&mut had_leader, has_leader) != has_leader {
                drop(self.request_save());
            }
            sleep(LEADER_POLL_INTERVAL).await;
        }
    }

    /// Keeps `outage_seen_at` current while there is no leader. A request cannot do that if its client gives up earlier.
    async fn track_outage(self: Arc<Self>) {
        loop {
            sleep(LEADER_POLL_INTERVAL).await;
            if self.get_isolation_time().is_some() {
                let (majority, answers) = self.ask_voters(Credential::Token(Hash::ZERO), |answer| answer.has_caught_up);
                let result = timeout(MAJORITY_TIMEOUT, answers.take(majority).count()).await;
                *self.outage_seen_at.lock() = result.is_err().then(Instant::now);
            }
        }
    }

    /// Returns a future that ends after the next attempt to save the present record.
    fn request_save(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.save_requests.send(sender);
        receiver
    }

    async fn save_records(
        self: Arc<Self>,
        file: RevocationFile,
        job: cbb_platform::JobHandle,
        interval: Duration,
        mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    ) {
        loop {
            let _request = timeout(interval, requests.recv()).await;
            let (contact, state) = (*self.leader_contact.lock(), self.control.get_state());
            let mut reported = Vec::from_iter(self.reported.lock().clone());
            reported.retain(|(credential, _)| credential.find_revocation(&state).is_none());
            let record = RevocationRecord {
                leader_seen_at: contact.wall_time,
                isolated_run_time: contact.get_run_time(),
                reported,
                passed_time: self.get_passed_time(),
            };
            if let Err(error) = job.run(file.write_record(record)).await {
                tracing::warn!(%error, "cannot save the reported revocations");
            }
        }
    }

    fn get_passed_time(&self) -> Option<i64> {
        let carried_time = self.passed_time.map(|(time, start)| time.saturating_add(start.elapsed().as_nanos() as i64));
        self.clock.get_lower_bound().or(carried_time)
    }

    /// Returns the time by which credentials expire. It does not go back if the node restarts with a slow clock.
    pub fn get_expiry_time(&self) -> i64 {
        self.clock.get_wall_time().max(self.get_passed_time().unwrap_or(i64::MIN))
    }

    /// Returns for how long the node, running or not, has received no changes from a leader, unless it does now.
    pub fn get_isolation_time(&self) -> Option<Duration> {
        let (status, contact) = (self.control.get_status(), *self.leader_contact.lock());
        let elapsed_ns = contact.wall_time.map_or(0, |time| self.clock.get_wall_time().saturating_sub(time).max(0));
        (status.leader.is_none() || status.stop_reason.is_some())
            .then(|| contact.get_run_time().max(Duration::from_nanos(elapsed_ns as u64)))
    }

    /// Refuses from now on the credentials of this node's state that `archived` has revoked.
    pub(crate) fn add_revocations(&self, archived: &ControlState) {
        let state = self.control.get_state();
        let tokens = state.access.tokens.values().filter(|token| token.revoked_at.is_none());
        let members = state.list_revoked_members(archived).into_iter();
        let credentials = (tokens.map(|token| Credential::Token(token.digest)))
            .chain(members.map(|node| Credential::NodeKey(node.id, node.key.public_key)));
        let revocations =
            credentials.filter_map(|credential| Some((credential, credential.find_revocation(archived)?)));
        let revocations = Vec::from_iter(revocations);
        if !revocations.is_empty() {
            self.reported.lock().extend(revocations);
            drop(self.request_save());
        }
    }

    /// Returns the revocation of `credential` that this node knows without asking a peer.
    pub fn find_known_revocation(&self, credential: Credential) -> Option<String> {
        credential.find_revocation(&self.control.get_state()).or_else(|| self.reported.lock().get(&credential).cloned())
    }

    /// Returns the first revocation of `credential` that a node other than a voter reports. Without one, it never ends.
    async fn ask_non_voters(&self, credential: Credential) -> String {
        sleep(NON_VOTER_DELAY).await;
        let (state, voters) = (self.control.get_state(), self.control.get_status().voters);
        let nodes = state.nodes.iter_members().map(|node| node.id).filter(|node| !voters.contains(node));
        let calls = nodes.map(|node| self.mesh.call(node, &GetRevocation(credential), MAJORITY_TIMEOUT));
        let revocations = FuturesUnordered::from_iter(calls).filter_map(|other_answer| {
            std::future::ready(other_answer.ok().flatten().and_then(|answer| answer.revocation))
        });
        revocations.chain(futures::stream::pending()).next().await.expect("the stream has no end")
    }

    /// Asks each voter until its answer satisfies `is_final`. Returns the number of voters in a
    /// majority, and the final answers as they arrive.
    fn ask_voters(
        &self,
        credential: Credential,
        is_final: fn(&VoterAnswer) -> bool,
    ) -> (usize, FuturesUnordered<impl Future<Output = VoterAnswer>>) {
        let ask_voter = move |voter| async move {
            loop {
                match self.mesh.call(voter, &GetRevocation(credential), MAJORITY_TIMEOUT).await {
                    Ok(Some(answer)) if is_final(&answer) => return answer,
                    _ => sleep(RETRY_INTERVAL).await,
                }
            }
        };
        let voters = self.control.get_status().voters;
        (voters.len() / 2 + 1, voters.into_iter().map(ask_voter).collect())
    }

    /// Returns the revocation of `credential`, if one was acknowledged before the call. Without a
    /// majority, it returns what the reachable nodes know.
    pub async fn fetch_revocation(&self, credential: Credential) -> Option<String> {
        if let Some(revocation) = self.find_known_revocation(credential) {
            return Some(revocation);
        }
        let is_outage = self.outage_seen_at.lock().is_some_and(|time| time.elapsed() < OUTAGE_PERIOD);
        let (majority, answers) =
            self.ask_voters(credential, |answer| answer.has_caught_up || answer.revocation.is_some());
        let mut revocations = answers.take(majority).filter_map(|answer| std::future::ready(answer.revocation));
        let find_revocation = async {
            tokio::select! {
                biased;
                revocation = revocations.next() => revocation,
                revocation = self.ask_non_voters(credential) => Some(revocation),
            }
        };
        let result = timeout(if is_outage { OUTAGE_TIMEOUT } else { MAJORITY_TIMEOUT }, find_revocation).await;
        if result.is_ok() || !is_outage {
            *self.outage_seen_at.lock() = result.is_err().then(Instant::now);
        }
        let revocation = result.ok().flatten()?;
        self.reported.lock().insert(credential, revocation.clone());
        let _ = timeout(SAVE_TIMEOUT, self.request_save()).await;
        Some(revocation)
    }

    /// Returns whether a majority of the voters has applied the committed revocation of `credential` in time.
    pub async fn wait_for_majority(&self, credential: Credential) -> bool {
        let (majority, answers) = self.ask_voters(credential, |answer| answer.is_applied);
        timeout(MAJORITY_TIMEOUT, answers.take(majority).count()).await.is_ok()
    }
}
