//! `cbb robot replay`.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::Arc;

use cbb_agent::replay::{MessageReader, ReplayError, ReplayTotals, replay_messages};

use crate::commands::agent::{UploadArguments, listen_for_termination};
use crate::destination::{set_progress_template, start_spinner};
use crate::exit::{BadInput, CommandResult, ExitStatus};

/// Record the messages of an MCAP file as live events, one type per topic, with their schemas
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  cbb robot replay drive.mcap --robot-dir /tmp/cart-1 --speed 0")]
pub struct Arguments {
    /// The recording
    #[arg(value_name = "FILE.mcap")]
    file: PathBuf,
    /// The directory that `cbb robot enroll` created
    #[arg(long = "robot-dir", value_name = "DIR")]
    robot_directory: PathBuf,
    /// A multiple of the recorded rate; 0 is as fast as possible
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_speed)]
    speed: f64,
    #[command(flatten)]
    upload: UploadArguments,
}

fn parse_speed(text: &str) -> anyhow::Result<f64> {
    let speed: f64 = text.parse()?;
    anyhow::ensure!(speed.is_finite() && speed >= 0.0, "expected a finite number that is not negative");
    Ok(speed)
}

pub async fn run(arguments: Arguments) -> CommandResult {
    let path = &arguments.file;
    let file = File::open(path).map_err(|error| BadInput::new(format!("cannot open {path:?}: {error}")))?;
    let progress = start_spinner("opening the spool");
    progress.set_length(file.metadata()?.len());
    let mut reader = MessageReader::new(BufReader::new(progress.wrap_read(file)));
    let stop = listen_for_termination()?;
    let robot = arguments.upload.open_robot(&arguments.robot_directory)?.start(Arc::new(()));
    set_progress_template(&progress, "{wide_bar} {bytes}/{total_bytes} replayed");
    let mut totals = ReplayTotals::default();
    let result = tokio::select! {
        result = replay_messages(&mut reader, &robot, arguments.speed, &mut totals) => result.map(|()| true),
        () = stop => Ok(false),
    };
    progress.finish_and_clear();
    let status = arguments.upload.shut_down(&robot).await?;
    println!("recorded {} messages, refused {}", totals.recorded_count, totals.refused_count);
    match result {
        Ok(true) if totals.refused_count == 0 => Ok(status),
        Ok(_) => Ok(ExitStatus::Incomplete),
        Err(ReplayError::Client(error)) => Err(error.into()),
        Err(error) => Err(BadInput::new(format!("{path:?}: {error}")).into()),
    }
}
