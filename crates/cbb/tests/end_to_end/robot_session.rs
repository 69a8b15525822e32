//! Drives agents and queries what they recorded.

use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};

use crate::harness::{Output, TestCluster, Workspace};

/// The request whose response precedes the first event in a pipe. An event that waits for the agent's start for more
/// than 0.5 s makes that span an `overflow`.
pub const START_PROBE: &str = r#"{"command": "get_status"}"#;

/// Returns the file `name` of `CBB_TEST_DATA`, or says that the test checks nothing.
pub fn find_test_data(name: &str) -> Option<PathBuf> {
    let directory = std::env::var_os("CBB_TEST_DATA");
    if directory.is_none() {
        eprintln!("skipped: CBB_TEST_DATA is not set, so {name} is not available");
    }
    directory.map(|directory| Path::new(&directory).join(name))
}

/// Enrolls `name` at the site `plant`, in the directory of the same name.
pub async fn enroll_robot(cluster: &TestCluster, name: &str) {
    cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
}

/// Runs an agent in `directory` to the end of `input`.
pub async fn run_agent(workspace: &Workspace, directory: &str, options: &str, input: &str) -> Output {
    let command_line = format!("agent --stdio --robot-dir {directory} {options}");
    workspace.run_with_input(command_line.split_whitespace(), input).await
}

/// An agent on stdio that is kept running.
pub struct RunningAgent {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    has_responded: bool,
}

impl RunningAgent {
    pub fn start(workspace: &Workspace, directory: &str, options: &str) -> Self {
        let command_line = format!("agent --stdio --robot-dir {directory} {options}");
        let mut child = workspace.build_command(command_line.split_whitespace()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, lines, has_responded: false }
    }

    async fn read_line(&mut self) -> Value {
        serde_json::from_str(&self.lines.next_line().await.unwrap().expect("the agent ended")).unwrap()
    }

    /// Sends `request` and returns its response.
    pub async fn send_request(&mut self, request: impl std::fmt::Display) -> Value {
        if !std::mem::replace(&mut self.has_responded, true) {
            self.exchange_lines(START_PROBE).await;
        }
        self.exchange_lines(request).await
    }

    async fn exchange_lines(&mut self, request: impl std::fmt::Display) -> Value {
        self.child.stdin.as_mut().unwrap().write_all(format!("{request}\n").as_bytes()).await.unwrap();
        loop {
            let line = self.read_line().await;
            if line["saved"].is_null() {
                return line;
            }
        }
    }

    /// Records `event`, and returns its receipt once the agent prints it as saved.
    pub async fn save_event(&mut self, event: Value) -> Value {
        let receipt = self.send_request(event).await;
        let sequence = receipt["sequence"].as_u64().unwrap();
        loop {
            let saved = self.read_line().await["saved"].take();
            if (saved[0].as_u64().unwrap()..=saved[1].as_u64().unwrap()).contains(&sequence) {
                return receipt;
            }
        }
    }

    /// Closes the input, and asserts that everything is saved.
    pub async fn finish(mut self) {
        drop(self.child.stdin.take());
        while self.lines.next_line().await.unwrap().is_some() {}
        let output = self.child.wait_with_output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub async fn kill(mut self) {
        self.child.kill().await.unwrap();
    }
}

/// Returns the options that select the site `plant` from a minute before `start` until now.
pub fn select_since(start: Timestamp) -> String {
    format!("--site plant --from {} --to {}", start - SignedDuration::from_mins(1), Timestamp::now())
}

/// Returns the answer to `cbb query` with `options`, as JSON.
pub async fn run_query(workspace: &Workspace, options: &str) -> Value {
    workspace.run(&format!("query {options} --format json")).await.parse_json()
}

/// Returns whether `answer` shows that `robot` is sealed past its window. One that lacks replicas cannot show that.
pub fn is_sealed(answer: &Value, robot: &str) -> bool {
    let mut spans = answer["incomplete"].as_array().unwrap().iter().filter(|span| span["robot"] == robot);
    !spans.any(|span| span["reason"] == "not_sealed" || span["reason"] == "replicas_unavailable")
}

/// Returns the events of `answer` that are not context.
pub fn list_events(answer: &Value) -> Vec<&Value> {
    answer["events"].as_array().unwrap().iter().filter(|event| event["context"] == false).collect()
}

pub fn decode_payload(event: &Value) -> Vec<u8> {
    BASE64_STANDARD.decode(event["payload_base64"].as_str().unwrap()).unwrap()
}

/// Returns the sorted kinds of all findings.
pub async fn list_finding_kinds(workspace: &Workspace) -> Vec<String> {
    let findings = workspace.run("findings --format json").await.parse_json();
    let mut kinds: Vec<_> =
        crate::harness::list_field(&findings["findings"], "kind").into_iter().map(String::from).collect();
    kinds.sort();
    kinds.dedup();
    kinds
}
