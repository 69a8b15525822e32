//! The simulated nodes.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use cbb_api::nodes::NodeDescription;
use cbb_archive::Backend;
use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, ControlState};
use cbb_platform::{FileSystem, MemoryFileSystem, Platform};
use cbb_server::bootstrap::NewCluster;
use cbb_server::config::NodeConfig;
use cbb_server::{Node, NodeIdentity, bootstrap};
use tokio::task::AbortHandle;

use crate::http::serve_api;
use crate::machine::Machine;
use crate::network::{ARCHIVE_HOST, HostId, WITNESS_HOST, format_address};
use crate::objects::DiskObjectStore;
use crate::witness::SimulatedWitness;

/// Small files and short periods, so that a run of a minute flushes, merges and scrubs many times.
const NODE_CONFIG: &str = include_str!("node.toml");

/// A node process, which may still be waiting for its state.
struct Process {
    node: Arc<OnceLock<Arc<Node>>>,
    /// Starts the node, and then serves its HTTP API until its history has diverged.
    task: AbortHandle,
}

/// What a cluster can have outside its nodes.
#[derive(Clone)]
pub struct Services {
    /// The disk of the archive.
    pub archive: Option<MemoryFileSystem>,
    pub witness: Option<SimulatedWitness>,
}

pub struct Server {
    pub machine: Machine,
    /// The contents of the identity file when the last process ended.
    pub identity: NodeIdentity,
    services: Services,
    process: Option<Process>,
    /// Whether the operator keeps the node from starting.
    is_switched_off: bool,
    pub is_removal_requested: bool,
    /// Lines of TOML that the next process reads before `node.toml`.
    pub extra_settings: &'static str,
    /// Changes the configuration of each further process.
    pub configure: Option<Box<ConfigHook>>,
}

pub type ConfigHook = dyn Fn(&Machine, &mut NodeConfig);

/// A copy of everything that a node's machine stores.
#[derive(Clone)]
pub struct MachineImage {
    pub disk: MemoryFileSystem,
    pub identity: NodeIdentity,
}

pub fn format_node_name(host: HostId) -> String {
    format!("node-{host}")
}

/// Returns the cold tier in the data directory on `disk`.
pub fn open_private_backend(disk: &MemoryFileSystem) -> Backend {
    let directory = parse_node_config().data_directory.join("cold");
    Backend::new_private_store(Arc::new(DiskObjectStore { disk: disk.clone(), directory, link: None }))
}

pub fn parse_node_config() -> NodeConfig {
    parse_node_config_with("")
}

fn parse_node_config_with(extra_settings: &str) -> NodeConfig {
    NodeConfig::parse(&format!("{extra_settings}\n{NODE_CONFIG}"), Path::new("/node")).expect("node.toml is valid")
}

impl Server {
    /// Returns the environment and the configuration of a new process on the machine.
    pub fn start_process(&mut self) -> (Platform, NodeConfig) {
        // If a fault fails this, it also fails the process.
        let _ = self.machine.disk.create_directories(Path::new("/node"));
        let (platform, mut config) = (self.machine.start_process(), parse_node_config_with(self.extra_settings));
        config.archive.injected_backend = Some(match self.services.archive.clone() {
            Some(disk) => {
                let link = Some(self.machine.fabric.create_link(self.machine.host, ARCHIVE_HOST));
                Backend::new_shared(Arc::new(DiskObjectStore { disk, directory: "/archive".into(), link }), "fleet")
            }
            None => open_private_backend(&self.machine.disk),
        });
        let link = self.machine.fabric.create_link(self.machine.host, WITNESS_HOST);
        config.injected_attestation_client = self.services.witness.as_ref().map(|witness| witness.create_client(link));
        self.configure.iter().for_each(|configure| configure(&self.machine, &mut config));
        (platform, config)
    }

    /// Starts the node unless it is running or switched off.
    pub fn start(&mut self) {
        if self.process.is_some() || self.is_switched_off {
            return;
        }
        let ((platform, config), identity) = (self.start_process(), self.identity.clone());
        let node = Arc::new(OnceLock::new());
        let (started_node, host) = (node.clone(), self.machine.host);
        let task = tokio::spawn(async move {
            match Node::start(platform, config, identity).await {
                Ok(node) => {
                    let node = started_node.get_or_init(|| node);
                    tokio::select! {
                        biased;
                        () = node.control.wait_for_divergence() => node.shut_down().await,
                        () = serve_api(node.clone()) => {}
                    }
                }
                Err(error) => tracing::warn!(%error, host, "the node did not start"),
            }
        });
        self.process = Some(Process { node, task: task.abort_handle() });
    }

    /// Ends the process with a power cut. Its shutdown can reach neither disk nor network.
    pub fn crash(&mut self) {
        self.identity = self.get_identity();
        self.machine.cut_power();
        let Some(process) = self.process.take() else {
            return;
        };
        process.task.abort();
        if let Some(node) = process.node.get().cloned() {
            tokio::spawn(async move { node.shut_down().await });
        }
    }

    pub fn switch_off(&mut self) {
        self.crash();
        self.is_switched_off = true;
    }

    pub fn switch_on(&mut self) {
        self.is_switched_off = false;
        self.start();
    }

    fn get_identity(&self) -> NodeIdentity {
        self.get_node().map_or_else(|| self.identity.clone(), |node| NodeIdentity::clone(&node.identity.get()))
    }

    /// Returns what a snapshot of the running machine has. `seed` decides which unsynced writes those are.
    pub fn take_image(&self, seed: u64) -> MachineImage {
        MachineImage { disk: self.machine.disk.copy_after_power_loss(seed), identity: self.get_identity() }
    }

    /// Replaces the data directory of the stopped node with that of `source`, and keeps the files beside it.
    pub fn replace_data_directory(&mut self, source: &MemoryFileSystem) {
        let (disk, data_directory) = (MemoryFileSystem::default(), parse_node_config().data_directory);
        for (source, is_data) in [(source, true), (&self.machine.disk, false)] {
            for (path, _) in source.list_files().iter().filter(|file| file.0.starts_with(&data_directory) == is_data) {
                disk.create_directories(path.parent().unwrap_or(path))
                    .and_then(|()| disk.replace_file(path, &source.read_file(path)?))
                    .expect("the disks have no fault");
            }
        }
        self.machine.disk = disk;
    }

    /// Restarts the node if it refused to start, as a service manager does.
    pub fn restart_if_failed(&mut self) {
        if self.process.as_ref().is_some_and(|process| process.task.is_finished()) {
            self.crash();
        }
        self.start();
    }

    /// Restarts the node if it has stopped with a diverged history, as its process does. Returns whether it has.
    pub fn restart_if_diverged(&mut self) -> bool {
        let has_diverged =
            self.process.as_ref().is_some_and(|process| process.task.is_finished() && process.node.get().is_some());
        if has_diverged {
            self.restart_if_failed();
        }
        has_diverged
    }

    pub fn get_node(&self) -> Option<Arc<Node>> {
        self.process.as_ref()?.node.get().cloned()
    }

    /// Whether the node has caught up with its peers, as a voter and as a replica.
    pub fn is_recovered(&self) -> bool {
        self.get_node().is_some_and(|node| {
            let state = node.control.get_state();
            node.control.get_status().can_vote
                && state.shards.iter_node(node.id).all(|shard| node.replica.is_up_to_date(shard.id))
        })
    }
}

/// Returns a cluster on `machines`, which take turns among `domain_count` failure domains.
pub fn generate_cluster(platform: &Platform, machines: &[Machine], domain_count: usize) -> NewCluster {
    let config = parse_node_config();
    let describe_node = |machine: &Machine| NodeDescription {
        name: format_node_name(machine.host),
        address: format_address(machine.host, config.listen_address.port()),
        api_address: format_address(machine.host, config.http.listen_address.port()),
        failure_domain: format!("rack-{}", machine.host % domain_count),
        labels: Default::default(),
    };
    let descriptions: Vec<_> = machines.iter().map(describe_node).collect();
    let mut cluster =
        bootstrap::generate_cluster(platform, "simulation", &descriptions).expect("the descriptions are valid");
    let settings = PlacementSettings {
        min_shard_load: 450,
        max_shard_load: 450,
        replacement_grace_seconds: 6,
        ..PlacementSettings::default()
    };
    cluster.state.apply(Command::SetPlacementSettings(settings)).expect("the settings are valid");
    cluster
}

/// Writes `state` to each machine's disk and starts its node.
pub async fn start_servers(
    machines: Vec<Machine>,
    identities: Vec<NodeIdentity>,
    state: &ControlState,
    services: &Services,
) -> Vec<Server> {
    let mut servers = Vec::new();
    for (mut machine, identity) in machines.into_iter().zip(identities) {
        let directory = parse_node_config().get_control_directory();
        cbb_consensus::initialize_directory(&machine.start_process(), &directory, state)
            .await
            .expect("the disk is empty");
        servers.push(Server {
            machine,
            identity,
            services: services.clone(),
            process: None,
            is_switched_off: false,
            is_removal_requested: false,
            extra_settings: "",
            configure: None,
        });
    }
    servers.iter_mut().for_each(Server::start);
    servers
}
