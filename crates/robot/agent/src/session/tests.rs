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

/// The runtime's clock is paused, so no load makes a sync time out.
#[tokio::test(start_paused = true)]
async fn executes_input_during_a_slow_sync_and_answers_only_durable_declarations() {
    let (directory, (job_sender, mut jobs)) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel());
    let mut platform = Platform::system();
    (platform.file_system, platform.executor) = (Arc::new(MemoryFileSystem::default()), Arc::new(JobQueue(job_sender)));
    let enrollment = Enrollment::prepare(&platform, directory.path(), FleetId::ZERO, "cart").unwrap();
    enrollment.complete(Vec::new(), RobotOptions::default()).unwrap();
    let robot = OfflineRobot::open(platform, directory.path()).unwrap().with_upload_paused(true).start(Arc::new(()));
    let (reader, writer) = UnixStream::pair().unwrap();
    let stream = StreamMonitor::start().unwrap().add_stream(reader.into(), robot.get_monotonic_time()).unwrap();
    let mut session = Session::new(robot.clone(), stream.clone(), None, InputTable::open(directory.path(), &robot));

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
