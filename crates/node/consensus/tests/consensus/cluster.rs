//! A cluster of control planes in one paused runtime.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_consensus::{Control, ControlError, ControlOptions, get_contact, initialize_directory};
use cbb_control_state::{Command, ControlState, DEFAULT_ROBOT_LOAD, Enrollment, Fleet, NewNode, NewSite, Outcome};
use cbb_format::{FleetId, NodeId, PublicKey, SigningKey, SiteId};
use cbb_platform::{InlineExecutor, MemoryFileSystem, Platform, TaskGroup, TokioClock};
use cbb_protocol::Peer;

use crate::network::Network;

pub const DIRECTORY: &str = "/data/control";
const START_TIME: i64 = 1_800_000_000_000_000_000;

pub fn derive_key(index: u64) -> PublicKey {
    let mut seed = [7; 32];
    seed[..8].copy_from_slice(&index.to_le_bytes());
    SigningKey::from_seed(seed).get_public_key()
}

pub fn build_add_node(id: u32) -> Command {
    Command::AddNode(NewNode {
        name: format!("node-{id}"),
        address: format!("node-{id}:7400"),
        api_address: format!("node-{id}:7401"),
        public_key: derive_key(u64::MAX - u64::from(id)),
        failure_domain: format!("rack-{}", id % 3),
        labels: Default::default(),
        time: START_TIME,
    })
}

pub fn create_platform(seed: u64) -> Platform {
    let mut platform = Platform::system().with_seed(seed);
    platform.clock = Arc::new(TokioClock::new(START_TIME));
    platform.executor = Arc::new(InlineExecutor);
    platform
}

pub fn create_state(node_count: u32) -> ControlState {
    let mut state = ControlState::new(Fleet { name: "test".into(), id: FleetId([1; 16]), secret_seed: [2; 32] });
    for id in 1..=node_count {
        state.apply(build_add_node(id)).unwrap();
    }
    state
}

pub fn build_enrollment(site: SiteId, index: u64) -> Command {
    Command::EnrollRobot(Enrollment {
        name: format!("robot-{index}"),
        site,
        public_key: derive_key(index),
        chain: None,
        time: START_TIME,
        load: DEFAULT_ROBOT_LOAD,
    })
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// Returns whether `condition` holds within 60 simulated seconds.
async fn poll_condition(mut condition: impl FnMut() -> bool) -> bool {
    for _ in 0..1200 {
        if condition() {
            return true;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    false
}

pub async fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    assert!(poll_condition(condition).await, "timed out waiting until {description}");
}

struct Process {
    control: Arc<OnceLock<Control>>,
    tasks: TaskGroup,
}

pub struct Cluster {
    pub platform: Platform,
    pub network: Network,
    pub disks: BTreeMap<u32, MemoryFileSystem>,
    processes: BTreeMap<u32, Process>,
    pub seeds: Vec<Peer>,
    /// The nodes whose data plane has not started.
    pub starting_nodes: Arc<parking_lot::Mutex<BTreeSet<u32>>>,
}

impl Cluster {
    /// Starts nodes 1 to `node_count`, and waits until all of them can vote and know the leader.
    pub async fn start(node_count: u32, seed: u64) -> Self {
        Self::start_from_state(&create_state(node_count), node_count, seed).await
    }

    /// As [`Cluster::start`], with `state` as the first state. It may have more than `node_count` nodes.
    pub async fn start_from_state(state: &ControlState, node_count: u32, seed: u64) -> Self {
        let platform = create_platform(seed);
        let mut cluster = Self {
            network: Network::new(platform.clone()),
            platform,
            disks: BTreeMap::new(),
            processes: BTreeMap::new(),
            starting_nodes: Arc::default(),
            seeds: state.nodes.iter().take(5).map(|node| get_contact(node)).collect(),
        };
        for id in 1..=node_count {
            initialize_directory(&cluster.get_platform(id), Path::new(DIRECTORY), state).await.unwrap();
            cluster.start_node(id);
        }
        cluster.wait_until_healthy().await;
        cluster
    }

    pub fn get_platform(&mut self, id: u32) -> Platform {
        let mut platform = self.platform.clone();
        platform.file_system = Arc::new(self.disks.entry(id).or_default().clone());
        platform
    }

    /// Starts node `id` in the background, with a stand-in for its replica that copies at once.
    pub fn start_node(&mut self, id: u32) {
        let options = ControlOptions::new(NodeId(id), DIRECTORY, self.seeds.clone());
        let start = Control::start(self.get_platform(id), self.network.attach(NodeId(id)), options);
        let process = Process { control: Arc::default(), tasks: TaskGroup::default() };
        let (slot, starting_nodes) = (process.control.clone(), self.starting_nodes.clone());
        process.tasks.spawn(async move {
            let control = start.await.expect("the control plane starts");
            control.set_serving_check(move || !starting_nodes.lock().contains(&id));
            report_copies(slot.get_or_init(|| control)).await;
        });
        self.processes.insert(id, process);
    }

    /// Cuts the power of node `id`.
    pub fn crash_node(&mut self, id: u32) {
        self.network.detach(NodeId(id));
        self.processes.remove(&id);
        let disk = self.disks[&id].cut_power(self.platform.generate_random());
        self.disks.insert(id, disk);
    }

    /// Crashes node `id` and starts it with `disk`.
    pub fn restart_with_disk(&mut self, id: u32, disk: MemoryFileSystem) {
        self.crash_node(id);
        self.disks.insert(id, disk);
        self.start_node(id);
    }

    pub fn restart_node(&mut self, id: u32) {
        self.crash_node(id);
        self.start_node(id);
    }

    pub fn copy_disk(&self, id: u32) -> MemoryFileSystem {
        self.disks[&id].copy_after_power_loss(self.platform.generate_random())
    }

    pub fn isolate_node(&self, id: u32) {
        let pairs = self.disks.keys().flat_map(|other| [(NodeId(id), NodeId(*other)), (NodeId(*other), NodeId(id))]);
        self.network.links.lock().cuts.extend(pairs);
    }

    pub fn heal_network(&self) {
        let mut links = self.network.links.lock();
        links.cuts.clear();
        links.loss_rate = 0.0;
    }

    pub fn is_running(&self, id: u32) -> bool {
        self.processes.contains_key(&id)
    }

    /// Returns the control plane of node `id` if it is running and has a state.
    pub fn find_control(&self, id: u32) -> Option<&Control> {
        self.processes.get(&id)?.control.get()
    }

    pub fn get_control(&self, id: u32) -> &Control {
        self.find_control(id).expect("the node is running")
    }

    pub fn iter_controls(&self) -> impl Iterator<Item = &Control> {
        self.processes.values().filter_map(|process| process.control.get())
    }

    pub fn get_leader(&self) -> u32 {
        self.iter_controls().find(|control| control.is_leader()).expect("a leader is elected").get_node_id().0
    }

    /// Returns the leader of a cluster of three, followed by the other two nodes.
    pub fn get_roles(&self) -> [u32; 3] {
        let leader = self.get_leader();
        [leader, leader % 3 + 1, (leader + 1) % 3 + 1]
    }

    pub fn get_voters(&self, id: u32) -> BTreeSet<u32> {
        self.get_control(id).get_status().voters.into_iter().map(|voter| voter.0).collect()
    }

    /// Waits until all running nodes can vote and agree on a running leader and on the version.
    pub async fn wait_until_healthy(&self) {
        let list_statuses = || -> Vec<_> { self.iter_controls().map(Control::get_status).collect() };
        let is_healthy = || {
            let statuses = list_statuses();
            statuses.len() == self.processes.len()
                && self.iter_controls().any(Control::is_leader)
                && statuses.iter().all(|status| {
                    status.can_vote && (status.leader, status.version) == (statuses[0].leader, statuses[0].version)
                })
        };
        assert!(poll_condition(is_healthy).await, "the cluster is not healthy: {:?}", list_statuses());
    }

    pub async fn create_site(&self, id: u32, name: &str) -> Result<SiteId, ControlError> {
        match self.get_control(id).propose(Command::CreateSite(NewSite::new(name))).await? {
            Outcome::Site(site) => Ok(site),
            outcome => panic!("expected a site, got {outcome:?}"),
        }
    }

    pub fn has_site(&self, id: u32, name: &str) -> bool {
        self.get_control(id).get_state().sites.get_by_name(name).is_some()
    }

    /// Waits until the cluster is healthy, and checks that all running nodes hold equal states.
    pub async fn assert_convergence(&self) -> Arc<ControlState> {
        self.wait_until_healthy().await;
        // A new leader may not have committed its predecessor's entries yet.
        while self.get_control(self.get_leader()).confirm_version().await.is_err() {
            sleep_seconds(1).await;
            self.wait_until_healthy().await;
        }
        self.wait_until_healthy().await;
        let states: Vec<_> = self.iter_controls().map(Control::get_state).collect();
        let encodings: BTreeSet<_> = states.iter().map(|state| postcard::to_stdvec(state).unwrap()).collect();
        assert_eq!(encodings.len(), 1, "nodes hold different states at version {}", states[0].version);
        states[0].clone()
    }
}

async fn report_copies(control: &Control) {
    let node = control.get_node_id();
    loop {
        sleep_seconds(1).await;
        let commands = (control.get_state().shards.iter_node(node))
            .filter(|shard| shard.replicas.contains(&node) && !shard.copied_by.contains(&node))
            .map(|shard| Command::ShardCopied { shard: shard.id, epoch: shard.epoch, node })
            .collect();
        control.propose_all(commands).await;
    }
}
