//! Robots that record continuously, and a user whose every query must return all that they have saved.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Child;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use crate::harness::{Workspace, wait_until};
use crate::robot_session::START_PROBE;

const EVENT_INTERVAL: Duration = Duration::from_millis(25);
const QUERY_INTERVAL: Duration = Duration::from_millis(300);

/// What one agent has answered.
#[derive(Default)]
struct Answers {
    /// The sequence number and hash of each recorded event.
    recorded: Vec<(u64, String)>,
    saved_ranges: Vec<(u64, u64)>,
}

impl Answers {
    fn list_saved_hashes(&self) -> BTreeSet<String> {
        let is_saved =
            |sequence: u64| self.saved_ranges.iter().rev().any(|(first, last)| (*first..=*last).contains(&sequence));
        self.recorded.iter().filter(|(sequence, _)| is_saved(*sequence)).map(|(_, hash)| hash.clone()).collect()
    }
}

/// Runs agents until [`Workload::finish`].
pub struct Workload {
    robots: Vec<Arc<Mutex<Answers>>>,
    agents: JoinSet<()>,
    is_finished: watch::Sender<bool>,
}

/// Returns the answer to a query for everything that the site `plant` has recorded in the last hour.
pub async fn query_site(workspace: &Workspace) -> Value {
    let [from, to] = [-3600, 60].map(|seconds| Timestamp::now() + SignedDuration::from_secs(seconds));
    workspace.run(&format!("query --site plant --from {from} --to {to} --format json")).await.parse_json()
}

async fn run_agent(mut agent: Child, answers: Arc<Mutex<Answers>>, is_finished: watch::Receiver<bool>) {
    let (mut input, output) = (agent.stdin.take().unwrap(), agent.stdout.take().unwrap());
    let has_started = &Notify::new();
    let write_events = async move {
        input.write_all(format!("{START_PROBE}\n").as_bytes()).await.unwrap();
        has_started.notified().await;
        while !*is_finished.borrow() {
            let event = json!({"type": "step", "zone": "dock-7", "payload": Timestamp::now().to_string()});
            input.write_all(format!("{event}\n").as_bytes()).await.unwrap();
            tokio::time::sleep(EVENT_INTERVAL).await;
        }
    };
    let read_answers = async {
        let mut lines = BufReader::new(output).lines();
        while let Some(line) = lines.next_line().await.unwrap() {
            let mut answer: Value = serde_json::from_str(&line).unwrap();
            let mut answers = answers.lock().unwrap();
            match answer["sequence"].as_u64() {
                Some(sequence) => answers.recorded.push((sequence, answer["hash"].as_str().unwrap().to_owned())),
                None if answer["status"].is_object() => has_started.notify_one(),
                None => answers.saved_ranges.push(serde_json::from_value(answer["saved"].take()).expect(&line)),
            }
        }
        // An agent that fails to start gives no response.
        has_started.notify_one();
    };
    let (output, ..) = tokio::join!(agent.wait_with_output(), write_events, read_answers);
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
}

impl Workload {
    /// Enrolls `robot_count` robots at the site `plant`, starts them, and waits until each has saved an event.
    pub async fn start(workspace: &Workspace, robot_count: usize) -> Self {
        let mut workload = Self { robots: Vec::new(), agents: JoinSet::new(), is_finished: watch::Sender::new(false) };
        for name in (0..robot_count).map(|index| format!("cart-{index}")) {
            workspace.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
            let agent =
                workspace.build_command(["agent", "--stdio", "--robot-dir", &name, "--drain-timeout", "120"]).spawn();
            let answers = Arc::<Mutex<Answers>>::default();
            workload.agents.spawn(run_agent(agent.unwrap(), answers.clone(), workload.is_finished.subscribe()));
            workload.robots.push(answers);
        }
        workload.wait_for_progress().await;
        workload
    }

    /// Waits until every robot has saved an event that it recorded after the call.
    pub async fn wait_for_progress(&self) {
        let counts: Vec<usize> = self.robots.iter().map(|answers| answers.lock().unwrap().recorded.len()).collect();
        let has_progressed = |(answers, count): (&Arc<Mutex<Answers>>, &usize)| {
            let answers = answers.lock().unwrap();
            let next = answers.recorded.get(*count);
            next.is_some_and(|(sequence, _)| answers.saved_ranges.iter().any(|(_, last)| last >= sequence))
        };
        wait_until("every robot has saved a new event", async || {
            self.robots.iter().zip(&counts).all(has_progressed).then_some(())
        })
        .await;
    }

    /// Checks that one query succeeds, has a quorum for every robot and returns every saved event.
    pub async fn check_query(&self, workspace: &Workspace) {
        let saved: BTreeSet<_> =
            self.robots.iter().flat_map(|answers| answers.lock().unwrap().list_saved_hashes()).collect();
        let answer = query_site(workspace).await;
        let returned = crate::harness::list_field(&answer["events"], "hash").into_iter().map(str::to_owned).collect();
        assert_eq!(saved.difference(&returned).count(), 0, "saved events are missing; {}", answer["incomplete"]);
        for reason in crate::harness::list_field(&answer["incomplete"], "reason") {
            assert!(["not_sealed", "backlog_pending"].contains(&reason), "{}", answer["incomplete"]);
        }
    }

    /// Runs `operation` while checking one query after another, and then waits for new events.
    pub async fn run_with_queries<T>(&self, workspace: &Workspace, operation: impl Future<Output = T>) -> T {
        let is_done = watch::Sender::new(false);
        let operate = async {
            let result = operation.await;
            self.wait_for_progress().await;
            is_done.send_replace(true);
            result
        };
        let query = async {
            while !*is_done.borrow() {
                self.check_query(workspace).await;
                tokio::time::sleep(QUERY_INTERVAL).await;
            }
        };
        tokio::join!(operate, query).0
    }

    /// Ends the agents, and checks that all their events are saved and that no finding was raised.
    pub async fn finish(mut self, workspace: &Workspace) {
        self.is_finished.send_replace(true);
        std::mem::take(&mut self.agents).join_all().await;
        for answers in &self.robots {
            let answers = answers.lock().unwrap();
            assert_eq!(answers.list_saved_hashes().len(), answers.recorded.len());
        }
        self.check_query(workspace).await;
        assert_eq!(workspace.run("findings --format json").await.parse_json()["findings"], json!([]));
    }
}
