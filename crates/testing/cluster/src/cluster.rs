//! The handle of a local cluster. Methods that take an `index` panic if it is not below the node count.

use std::path::{Path, PathBuf};
use std::time::Duration;

use cbb_api::status::NodeState;
use cbb_api::{Client, ClientConfig};
use cbb_server::bootstrap::{CLIENT_CONFIG_FILE_NAME, TRUST_ROOT_FILE_NAME};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::error::{ClusterError, attach_path};
use crate::options::{ClusterOptions, Lifetime};
use crate::process::{NodeProcess, POLL_INTERVAL};
use crate::setup;
use crate::status::{LocalClusterStatus, LocalNodeStatus, count_missing_segments, fetch_node_status};

const MINIMUM_NODE_COUNT: usize = 3;
const MAXIMUM_NODE_COUNT: usize = 256;
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// The node processes of one cluster on this machine.
pub struct LocalCluster {
    options: ClusterOptions,
    nodes: Vec<NodeProcess>,
    client: Client,
}

impl LocalCluster {
    /// Creates the cluster if its directory has none, starts the nodes that are
    /// not running, adds nodes up to `node_count`, and waits until all are ready.
    pub async fn start(mut options: ClusterOptions) -> Result<Self, ClusterError> {
        let check_count = |requested, minimum| match (minimum..=MAXIMUM_NODE_COUNT).contains(&requested) {
            true => Ok(requested),
            false => Err(ClusterError::NodeCount { requested, minimum, maximum: MAXIMUM_NODE_COUNT }),
        };
        let initial_count = check_count(options.node_count.unwrap_or(MINIMUM_NODE_COUNT), MINIMUM_NODE_COUNT)?;
        std::fs::create_dir_all(&options.directory).map_err(attach_path(&options.directory))?;
        options.directory = options.directory.canonicalize().map_err(attach_path(&options.directory))?;
        if !options.directory.join(CLIENT_CONFIG_FILE_NAME).exists() {
            setup::create_cluster(&options, initial_count).await?;
        }
        let mut cluster = Self::open(options)?;
        let existing_count = cluster.nodes.len();
        let node_count = check_count(cluster.options.node_count.unwrap_or(existing_count), existing_count)?;
        try_join_all((0..existing_count).map(|index| cluster.start_node(index))).await?;
        cluster.wait_until_ready().await?;
        while cluster.nodes.len() < node_count {
            let index = cluster.add_node().await?;
            cluster.wait_until_node_ready(index).await?;
        }
        Ok(cluster)
    }

    /// Opens an existing cluster without starting anything.
    pub fn open(mut options: ClusterOptions) -> Result<Self, ClusterError> {
        let config_path = options.directory.join(CLIENT_CONFIG_FILE_NAME);
        if !config_path.exists() {
            return Err(ClusterError::NotFound(options.directory));
        }
        options.directory = options.directory.canonicalize().map_err(attach_path(&options.directory))?;
        let client = Client::new(&ClientConfig::load(&config_path)?)?;
        let nodes = (0..client.endpoint_count()).map(|index| NodeProcess::open(&options.directory, index));
        Ok(Self { nodes: nodes.collect::<Result<_, _>>()?, options, client })
    }

    /// Joins a new node and starts its process. Returns its index, without waiting until it is ready.
    pub async fn add_node(&mut self) -> Result<usize, ClusterError> {
        let index = self.nodes.len();
        setup::add_node(&self.options, index).await?;
        self.nodes.push(NodeProcess::open(&self.options.directory, index)?);
        self.client = Client::new(&ClientConfig::load(&self.get_client_config_path())?)?;
        self.start_node(index).await?;
        Ok(index)
    }

    /// Returns a client with the administrator's token. Endpoint `index` is node `index`.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the cluster's directory.
    pub fn directory(&self) -> &Path {
        &self.options.directory
    }

    /// Returns the number of nodes, running or not.
    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns the path of `client.toml`.
    pub fn get_client_config_path(&self) -> PathBuf {
        self.options.directory.join(CLIENT_CONFIG_FILE_NAME)
    }

    /// Returns the path of `trust-root.json`.
    pub fn get_trust_root_path(&self) -> PathBuf {
        self.options.directory.join(TRUST_ROOT_FILE_NAME)
    }

    /// Returns a node's configuration, as it was when the cluster was opened.
    pub fn get_node_config(&self, index: usize) -> &cbb_server::config::NodeConfig {
        &self.nodes[index].config
    }

    /// Returns the path of a node's `node.toml`.
    pub fn get_node_config_path(&self, index: usize) -> PathBuf {
        self.nodes[index].get_config_path()
    }

    /// Returns a node's data directory.
    pub fn get_node_data_directory(&self, index: usize) -> &Path {
        &self.nodes[index].config.data_directory
    }

    /// Returns the path of a node's log.
    pub fn get_node_log_path(&self, index: usize) -> PathBuf {
        self.nodes[index].get_log_path()
    }

    /// Returns the last few kilobytes of a node's log.
    pub fn read_node_log_tail(&self, index: usize) -> std::io::Result<String> {
        self.nodes[index].read_log_tail()
    }

    /// Returns a node's process id, if it runs.
    pub fn get_pid(&self, index: usize) -> Result<Option<u32>, ClusterError> {
        Ok(self.nodes[index].find_pid()?.map(|pid| pid.as_raw_nonzero().get().unsigned_abs()))
    }

    /// Starts a node's process unless it runs, without waiting until it is ready.
    pub async fn start_node(&self, index: usize) -> Result<(), ClusterError> {
        self.nodes[index].start(&self.options.executable, self.options.lifetime).await
    }

    /// Sends `SIGKILL` and waits until the process is gone.
    pub async fn kill_node(&self, index: usize) -> Result<(), ClusterError> {
        self.nodes[index].send_signal(Signal::KILL)?;
        self.nodes[index].wait_until_stopped().await
    }

    /// Requests a graceful shutdown, also of a paused node, and waits until the process is gone.
    pub async fn stop_node(&self, index: usize) -> Result<(), ClusterError> {
        self.nodes[index].send_signal(Signal::TERM)?;
        self.nodes[index].send_signal(Signal::CONT)?;
        self.nodes[index].wait_until_stopped().await
    }

    /// Sends `SIGSTOP` and waits until the process is paused.
    pub fn pause_node(&self, index: usize) -> Result<(), ClusterError> {
        self.signal_running_node(index, Signal::STOP)?;
        self.nodes[index].wait_until_paused()
    }

    /// Returns whether a node has a process that is not paused.
    pub fn is_node_running(&self, index: usize) -> Result<bool, ClusterError> {
        Ok(self.get_pid(index)?.is_some() && self.nodes[index].is_paused()? != Some(true))
    }

    /// Sends `SIGCONT`.
    pub fn resume_node(&self, index: usize) -> Result<(), ClusterError> {
        self.signal_running_node(index, Signal::CONT)
    }

    fn signal_running_node(&self, index: usize, signal: Signal) -> Result<(), ClusterError> {
        let node = &self.nodes[index];
        let was_running = node.send_signal(signal)?;
        was_running.then_some(()).ok_or_else(|| ClusterError::NotRunning(node.name.clone()))
    }

    /// Stops every node gracefully.
    pub async fn stop(&self) -> Result<(), ClusterError> {
        try_join_all((0..self.nodes.len()).map(|index| self.stop_node(index))).await?;
        Ok(())
    }

    /// Waits until every node is `up`. Fails at once if one has no process.
    pub async fn wait_until_ready(&self) -> Result<(), ClusterError> {
        try_join_all((0..self.nodes.len()).map(|index| self.wait_until_node_ready(index))).await?;
        Ok(())
    }

    /// Waits until one node is `up` and issues time. Fails at once if it has no process.
    pub async fn wait_until_node_ready(&self, index: usize) -> Result<(), ClusterError> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            let status = self.get_node_status(index).await?;
            let is_time_confirmed = status.details.is_some_and(|details| details.is_time_confirmed);
            match (status.state, status.pid) {
                (NodeState::Up, _) if is_time_confirmed => return Ok(()),
                (_, None) => return Err(self.nodes[index].build_exit_error()),
                _ if Instant::now() > deadline => {
                    return Err(self.nodes[index].build_timeout_error("ready", READY_TIMEOUT));
                }
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns one node's state and what it reports.
    pub async fn get_node_status(&self, index: usize) -> Result<LocalNodeStatus, ClusterError> {
        fetch_node_status(&self.nodes[index], &self.client.with_single_endpoint(index)).await
    }

    /// Returns the state of every node.
    pub async fn get_status(&self) -> Result<LocalClusterStatus, ClusterError> {
        let nodes = try_join_all((0..self.nodes.len()).map(|index| self.get_node_status(index))).await?;
        let answering_indexes = (0..nodes.len()).filter(|&index| nodes[index].details.is_some());
        let counts = answering_indexes.map(|index| count_missing_segments(self.client.with_single_endpoint(index)));
        Ok(LocalClusterStatus { under_replicated_segments: try_join_all(counts).await?.iter().sum(), nodes })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.options.lifetime == Lifetime::Owned {
            self.nodes.iter().for_each(NodeProcess::kill_blocking);
        }
    }
}
