//! `cbb robot replay`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_agent::replay::{RecordingFile, Replay, ReplayError, ReplayOptions, ReplayTarget, list_recording_files};

use crate::commands::agent::{UploadArguments, listen_for_termination, parse_seconds};
use crate::destination::{set_progress_template, start_spinner};
use crate::exit::{BadInput, CommandResult, ExitStatus};

/// Record the messages of MCAP recordings as live events, one type per topic, with their schemas
#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("target").required(true),
    after_help = "Examples:\n  cbb robot replay drive.mcap --robot-dir /tmp/cart-1 --speed 0\n  cbb robot replay rosbag2_2027_01_08 --robot-dir /tmp/cart-1 --pose-topic /amcl_pose\n  cbb robot replay drive.mcap --socket /run/cbb/agent.sock"
)]
pub struct Arguments {
    /// MCAP files, also as .mcap.zstd, or rosbag2 directories, in the order of replay
    #[arg(value_name = "FILE.mcap", required = true)]
    recordings: Vec<PathBuf>,
    /// The directory that `cbb robot enroll` created
    #[arg(long = "robot-dir", value_name = "DIR", group = "target")]
    robot_directory: Option<PathBuf>,
    /// Record through the running agent of this socket instead
    #[arg(long, value_name = "PATH", group = "target", conflicts_with_all = ["offline", "upload_limit", "spool_limit"])]
    #[arg(conflicts_with_all = ["deferred_types", "deferral_seconds", "deferral_limit", "capture_types"])]
    socket: Option<PathBuf>,
    /// A multiple of the recorded rate; 0 is as fast as possible
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_speed)]
    speed: f64,
    /// Shorten each longer pause of the recording to this
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_seconds)]
    max_pause: Duration,
    /// Take the robot's pose, in the site's frame, from this topic of Odometry, PoseStamped or the like
    #[arg(long, value_name = "TOPIC")]
    pose_topic: Option<String>,
    #[command(flatten)]
    upload: UploadArguments,
}

fn parse_speed(text: &str) -> anyhow::Result<f64> {
    let speed: f64 = text.parse()?;
    anyhow::ensure!(speed.is_finite() && speed >= 0.0, "expected a finite number that is not negative");
    Ok(speed)
}

fn classify_error(path: &Path, error: ReplayError) -> anyhow::Error {
    match error {
        ReplayError::Client(error) => error.into(),
        error => BadInput::new(format!("{path:?}: {error}")).into(),
    }
}

pub async fn run(arguments: Arguments) -> CommandResult {
    let progress = start_spinner("opening the recordings");
    // A wrong input is refused, and each file is verified, before anything is signed.
    let mut files = Vec::new();
    for recording in &arguments.recordings {
        for path in list_recording_files(recording).map_err(|error| classify_error(recording, error))? {
            files.push(RecordingFile::new(path.clone()).map_err(|error| classify_error(&path, error))?);
        }
    }
    progress.set_length(files.iter().map(|file| file.byte_count).sum());
    set_progress_template(&progress, "{wide_bar} {bytes}/{total_bytes} verified");
    let mut verifications = Vec::new();
    for file in &files {
        let reader = file.open(|file| progress.wrap_read(file)).map_err(|error| classify_error(&file.path, error))?;
        verifications.push(reader.verify());
    }
    progress.reset();
    let stop = listen_for_termination()?;
    let robot = arguments.robot_directory.map(|directory| arguments.upload.open_robot(&directory)).transpose()?;
    let robot = robot.map(|robot| robot.without_socket().start(Arc::new(())));
    let drain_timeout = arguments.upload.drain_timeout;
    let target = match &robot {
        Some(robot) => ReplayTarget::register(robot),
        None => ReplayTarget::connect(&arguments.socket.expect("clap requires a target"), drain_timeout)?,
    };
    set_progress_template(&progress, "{wide_bar} {bytes}/{total_bytes} replayed");
    let Arguments { speed, max_pause, pose_topic, .. } = arguments;
    let mut replay = Replay::new(&target, ReplayOptions { speed, max_pause, pose_topic: pose_topic.clone() });
    let replay_files = async {
        for (file, verification) in files.iter().zip(verifications) {
            let reader = file.open(|file| progress.wrap_read(file));
            let reader = reader.inspect_err(|_| target.report_loss(Duration::ZERO));
            let result = async { replay.replay_file(reader?, verification).await }.await;
            result.map_err(|error| classify_error(&file.path, error))?;
        }
        anyhow::Ok(true)
    };
    let result = tokio::select! {
        result = replay_files => result,
        () = stop => Ok(false),
    };
    progress.finish_and_clear();
    let mut totals = replay.totals;
    let (is_confirmed, late_refusal_count) = target.close()?;
    if late_refusal_count > 0 {
        eprintln!(
            "error: the agent has refused {late_refusal_count} queued messages, or ended before it answered them"
        );
    }
    totals.recorded_count = totals.recorded_count.saturating_sub(late_refusal_count);
    totals.refused_count += late_refusal_count;
    let status = match (is_confirmed, &robot) {
        (_, Some(robot)) => arguments.upload.shut_down(robot).await?,
        (true, None) => ExitStatus::Success,
        (false, None) => {
            eprintln!("error: the agent has not confirmed the last messages after drain_timeout={drain_timeout:?}");
            ExitStatus::Incomplete
        }
    };
    println!("recorded {} messages, refused {}", totals.recorded_count, totals.refused_count);
    match (result?, pose_topic) {
        (true, Some(topic)) if totals.pose_count == 0 => {
            Err(BadInput::new(format!("no message of --pose-topic {topic:?} has a pose")).into())
        }
        (true, _) if totals.refused_count == 0 => Ok(status),
        _ => Ok(ExitStatus::Incomplete),
    }
}
