//! Starts clusters and runs `cbb` commands as a user does.

use std::ffi::OsStr;
use std::io::{Seek, Write};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use cbb_api::status::{CLUSTER_STATUS_PATH, ClusterStatus, NodeState};
use cbb_cluster::{ClusterOptions, LocalCluster, format_node_name};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

/// The binary under test.
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_cbb");
/// Ends a hung test; long enough for a loaded machine.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(180);

/// A finished command.
#[derive(Debug)]
pub struct Output {
    pub status: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    /// Asserts exit status 0.
    #[track_caller]
    pub fn assert_success(self) -> Self {
        assert_eq!(self.status, 0, "{self:#?}");
        self
    }

    /// Asserts the exit status, and that stderr contains `expected_message`.
    #[track_caller]
    pub fn assert_error(self, expected_status: i32, expected_message: &str) -> Self {
        assert_eq!(self.status, expected_status, "{self:#?}");
        assert!(self.stderr.contains(expected_message), "{expected_message:?} not in {self:#?}");
        self
    }

    /// Asserts exit status 0 and parses stdout as one JSON document.
    #[track_caller]
    pub fn parse_json(self) -> Value {
        serde_json::from_str(&self.assert_success().stdout).unwrap()
    }

    /// Asserts exit status 0 and parses stdout as JSON Lines.
    #[track_caller]
    pub fn parse_json_lines(self) -> Vec<Value> {
        let stdout = self.assert_success().stdout;
        stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// A temporary working directory in which commands run, so that their paths can be relative.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// Returns the absolute path of `name` in the working directory.
    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    /// Returns a `cbb` command whose `CBB_CONFIG` is `cluster/client.toml`, for tests that keep it running.
    pub fn build_command(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(arguments).current_dir(self.0.path()).env("CBB_CONFIG", "cluster/client.toml");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    /// Runs `cbb` with `command_line` split at whitespace.
    pub async fn run(&self, command_line: &str) -> Output {
        self.run_with_input(command_line.split_whitespace(), "").await
    }

    /// Runs `cbb` with `arguments`, and a file with `input` as stdin.
    ///
    /// In a pipe, a line would wait for the start of an agent, which declares a wait above 0.5 s as an `overflow`.
    pub async fn run_with_input(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>, input: &str) -> Output {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(input.as_bytes()).and_then(|()| file.rewind()).unwrap();
        let mut command = self.build_command(arguments);
        let finished = timeout(TEST_TIMEOUT, command.stdin(file).output()).await;
        let output = finished.unwrap_or_else(|_| panic!("timeout of {command:?}")).unwrap();
        Output {
            status: output.status.code().unwrap_or_else(|| panic!("{command:?}: {output:?}")),
            stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        }
    }
}

/// A [`Workspace`] with a running cluster in `cluster/` that has the site `plant`.
/// Dropping it kills the nodes, prints their logs if the test failed, and fails the test if a node panicked.
pub struct TestCluster {
    pub nodes: LocalCluster,
    workspace: Workspace,
}

impl TestCluster {
    /// Starts three nodes.
    pub async fn start() -> Self {
        Self::start_with(3, "").await
    }

    /// Starts `node_count` nodes with the TOML text `node_settings` merged into their configuration.
    pub async fn start_with(node_count: usize, node_settings: &str) -> Self {
        let cluster = Self::start_in(Workspace::new(), node_count, node_settings).await;
        cluster.run("site create plant").await.assert_success();
        cluster
    }

    /// Like [`Self::start_with`], with any cluster files that `workspace` already has, and creates no site.
    pub async fn start_in(workspace: Workspace, node_count: usize, node_settings: &str) -> Self {
        let mut options = ClusterOptions::new(EXECUTABLE, workspace.get_path("cluster"));
        options.node_count = Some(node_count);
        options.node_settings = format!("worker_threads = 2\n{node_settings}").parse().unwrap();
        let nodes = LocalCluster::start(options).await.unwrap_or_else(|error| panic!("{error}"));
        Self { nodes, workspace }
    }
}

impl Deref for TestCluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for index in 0..self.nodes.node_count() {
            let log = std::fs::read_to_string(self.nodes.get_node_log_path(index)).unwrap_or_default();
            if std::thread::panicking() {
                eprintln!("--- log of node {index} ---\n{}", self.nodes.read_node_log_tail(index).unwrap_or_default());
            } else {
                assert!(!log.contains("panicked"), "node {index} panicked:\n{log}");
            }
        }
    }
}

/// Polls `probe` until it returns a value, and fails the test with `description` at the timeout.
pub async fn wait_until<T>(description: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Waits until the nodes `indexes`, a majority, have overcome the last fault. Each of them then reaches the others,
/// has caught up on its shards, issues time, and answers for the site `plant` with a quorum and a confirmed registry,
/// and exactly one of them leads.
///
/// Call it after a fault or its end, unless the transition is the test's subject.
pub async fn wait_until_settled(cluster: &TestCluster, indexes: &[usize]) {
    let is_settled = async |&index: &usize| {
        let client = cluster.nodes.client().with_single_endpoint(index);
        let status: ClusterStatus = client.get_json(CLUSTER_STATUS_PATH).await.ok()?;
        let mut leader_count = 0;
        for name in indexes.iter().map(|peer| format_node_name(*peer)) {
            let details = status.nodes.iter().find(|member| member.name == name)?.details.as_ref()?;
            (details.state == NodeState::Up && details.is_time_confirmed).then_some(())?;
            leader_count += usize::from(details.is_leader);
        }
        let time = jiff::Timestamp::now().to_string();
        let query = json!({"selection": {"site": "plant", "from": time, "to": time}});
        let answer: Value = client.post_json("/v1/query", &query).await.ok()?;
        (leader_count == 1 && answer["registry_confirmed"] == true && answer["fork_absence_confirmed"] == true)
            .then_some(())
    };
    let probe = async || futures::future::join_all(indexes.iter().map(is_settled)).await.into_iter().collect();
    wait_until(&format!("the nodes {indexes:?} are settled"), probe).await
}

/// Returns the string `field` of each object in the JSON array `rows`.
#[track_caller]
pub fn list_field<'a>(rows: &'a Value, field: &str) -> Vec<&'a str> {
    rows.as_array().unwrap().iter().map(|row| row[field].as_str().unwrap()).collect()
}
