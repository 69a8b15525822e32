//! A session of a robot with slow flash.

use std::io::Write;
use std::os::unix::net::UnixStream;

use cbb_client::{Enrollment, OfflineRobot, RobotOptions};
use cbb_format::FleetId;
use cbb_platform::{Executor, Job, MemoryFileSystem, Platform, WorkClass};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::*;
use crate::StreamMonitor;

const DISK_LATENCY: Duration = Duration::from_millis(300);

/// Hands each access to the disk to the test.
struct JobQueue(mpsc::UnboundedSender<Job>);

impl Executor for JobQueue {
    fn submit(&self, _class: WorkClass, job: Job) {
        self.0.send(job).unwrap();
    }

    fn get_parallelism(&self) -> usize {
        1
    }
}

struct Fixture {
    robot: Robot,
    stream: Arc<InputStream>,
    writer: UnixStream,
    session: Session,
    jobs: mpsc::UnboundedReceiver<Job>,
    _directory: tempfile::TempDir,
}

impl Fixture {
    fn start(options: RobotOptions) -> Self {
        let (directory, (job_sender, jobs)) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel());
        let mut platform = Platform::system();
        (platform.file_system, platform.executor) =
            (Arc::new(MemoryFileSystem::default()), Arc::new(JobQueue(job_sender)));
        let enrollment = Enrollment::prepare(&platform, directory.path(), FleetId::ZERO, "cart").unwrap();
        enrollment.complete(Vec::new(), options).unwrap();
        let robot =
            OfflineRobot::open(platform, directory.path()).unwrap().with_upload_paused(true).start(Arc::new(()));
        let (reader, writer) = UnixStream::pair().unwrap();
        let stream = StreamMonitor::start().unwrap().add_stream(reader.into(), robot.get_monotonic_time()).unwrap();
        let session = Session::new(robot.clone(), stream.clone(), None, InputTable::open(directory.path(), &robot));
        Self { robot, stream, writer, session, jobs, _directory: directory }
    }

    /// Reports ever older losses, and asserts that each declaration is durable by the time of its response.
    async fn assert_declaration_is_durable(mut self, is_disk_stalled: bool) {
        let start = Instant::now();
        for index in 0..100 {
            let status = self.robot.get_status();
            writeln!(&self.writer, "{}", json!({"command": "report_dropped_events", "event_count": 1, "age_ms": 1000 + 50 * index + 2 * start.elapsed().as_millis()}))
            .unwrap();
            let mut output = Vec::new();
            tokio::select! {
                () = run_jobs(&mut self.jobs), if !is_disk_stalled => unreachable!("the robot keeps the queue open"),
                result = self.session.handle_input(&mut output) => assert!(result.unwrap()),
            }
            assert!(serde_json::from_slice::<Value>(&output).unwrap()["status"].is_object());
            let later_status = self.robot.get_status();
            let is_declared = later_status.overflow_entry_count > status.overflow_entry_count;
            let is_synced = later_status.durable_entry_count > status.last_sequence + 1;
            assert!(is_declared && is_synced, "the response precedes the durable declaration");
        }
    }
}

async fn run_jobs(jobs: &mut mpsc::UnboundedReceiver<Job>) {
    while let Some(job) = jobs.recv().await {
        job();
    }
}

/// The runtime's clock is paused, so no load makes a sync time out.
#[tokio::test(start_paused = true)]
async fn executes_input_during_a_slow_sync_and_answers_only_durable_declarations() {
    let Fixture { robot, stream, writer, mut session, mut jobs, _directory } = Fixture::start(RobotOptions::default());

    let start = Instant::now();
    // Each event is older than every declared span.
    let send_late_event =
        || writeln!(&writer, "{}", json!({"type": "obstacle", "age_ms": 1000 + 3 * start.elapsed().as_millis()}));
    send_late_event().unwrap();
    let mut concurrent_event_count = 0;
    let run_disk = async {
        while let Some(job) = jobs.recv().await {
            let durable_entry_count = robot.get_status().durable_entry_count;
            std::thread::sleep(DISK_LATENCY);
            send_late_event().unwrap();
            tokio::time::sleep(DISK_LATENCY).await;
            job();
            let is_sync = robot.get_status().durable_entry_count > durable_entry_count;
            concurrent_event_count += usize::from(is_sync && stream.find_loss_start().is_none());
        }
    };
    let check_responses = async {
        for _ in 0..3 {
            let mut output = Vec::new();
            assert!(session.handle_input(&mut output).await.unwrap());
            let response: Value =
                serde_json::from_str(str::from_utf8(&output).unwrap().lines().last().unwrap()).unwrap();
            assert!(response["sequence"].as_u64().unwrap() < robot.get_status().durable_entry_count, "{response}");
        }
    };
    tokio::select! {
        () = run_disk => unreachable!("the robot keeps the queue open"),
        () = check_responses => {}
    }
    assert!(concurrent_event_count > 0);
}

#[tokio::test(start_paused = true)]
async fn answers_a_report_of_dropped_events_after_its_sync() {
    Fixture::start(RobotOptions::default()).assert_declaration_is_durable(false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the response precedes the durable declaration")]
async fn known_issue_stalled_spool_answers_before_its_declaration_is_durable() {
    Fixture::start(RobotOptions::default()).assert_declaration_is_durable(true).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the response precedes the durable declaration")]
async fn known_issue_full_spool_answers_before_its_declaration_is_durable() {
    let mut fixture = Fixture::start(RobotOptions { spool_limit_bytes: 64 << 10, ..RobotOptions::default() });
    let (robot, platform, mut payload) = (&fixture.robot, Platform::system(), vec![0; 1 << 12]);
    let fill_spool = async {
        while !payload.is_empty() {
            payload.fill_with(|| platform.generate_random());
            let result =
                robot.record(&Event { event_type: "scan", payload: &payload, urgent: true, ..Event::default() });
            if matches!(result, Err(RecordError::SpoolFull { .. })) {
                payload.truncate(payload.len() / 2);
            }
            robot.flush().await.unwrap();
        }
    };
    tokio::select! {
        () = run_jobs(&mut fixture.jobs) => unreachable!("the robot keeps the queue open"),
        () = fill_spool => {}
    }
    fixture.assert_declaration_is_durable(false).await;
}

#[tokio::test(start_paused = true)]
async fn declares_the_buffer_of_an_ended_client_behind_waiting_commands() {
    let [event, queued_event, flush] =
        [json!({"type": "brake"}), json!({"type": "brake", "queued": true}), json!({"command": "flush"})]
            .map(|it| format!("{it}\n"));
    // Each write follows the responses to the previous one.
    for (writes, is_declared) in [
        (vec![queued_event.clone() + &flush], true),
        (vec![event.clone() + &flush.repeat(40)], true),
        (vec![event.clone() + &flush], false),
        (vec![queued_event.clone() + &flush, flush.clone()], false),
        (vec![queued_event.clone() + &flush, "{\"command\": \"get_status\"}\n".into()], false),
        (vec![flush.repeat(40) + &event], false),
        (vec![flush.clone(); 40], false),
    ] {
        let Fixture { robot, stream, mut writer, mut session, mut jobs, _directory } =
            Fixture::start(RobotOptions::default());
        let check_declaration = async {
            for lines in &writes {
                assert_eq!(stream.find_loss_start(), None);
                writer.write_all(lines.as_bytes()).unwrap();
                assert!(session.handle_input(&mut Vec::new()).await.unwrap());
            }
            robot.flush().await.unwrap();
            let count = robot.get_status().overflow_entry_count;
            session.report_client_backlog();
            robot.flush().await.unwrap();
            assert_eq!(robot.get_status().overflow_entry_count > count, is_declared, "{writes:?}");
        };
        tokio::select! {
            () = run_jobs(&mut jobs) => unreachable!("the robot keeps the queue open"),
            () = check_declaration => {}
        }
    }
}
