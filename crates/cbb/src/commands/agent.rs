//! `cbb agent`: the robot library behind JSON Lines, and the commands that control it.

use std::num::NonZeroU64;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_agent::messages::Command;
use cbb_agent::{DEFAULT_SOCKET_PATH, Recorder, SavedRanges, SocketServer, StreamMonitor, serve_stdio};
use cbb_client::{ClientError, OfflineRobot, Robot};
use cbb_platform::Platform;
use tokio::signal::unix::{SignalKind, signal};

use crate::destination::start_spinner;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::parse_duration_seconds;
use crate::output::{escape_control_characters, print_json};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// Record a robot's events from stdin or from a Unix socket
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    group = clap::ArgGroup::new("input").required(true),
    after_help = "\
Examples:
  echo '{\"type\": \"brake\", \"zone\": \"dock-7\"}' | cbb agent --robot-dir /tmp/cart-1 --stdio
  cbb agent --robot-dir /var/lib/cbb-robot --socket /run/cbb/agent.sock
  cbb agent --robot-dir /var/lib/cbb-robot --socket /run/cbb/agent.sock --defer-type camera --capture-on collision
  cbb agent status
  cbb agent pause
  cbb agent resume
  cbb agent limit 1000000
  cbb agent flush --socket /tmp/agent.sock
  cbb agent rotate-key
  cbb agent remove-source /camera"
)]
pub struct Arguments {
    #[command(subcommand)]
    control: Option<Control>,
    /// The directory that `cbb robot enroll` created
    #[arg(long = "robot-dir", value_name = "DIR", required = true)]
    robot_directory: Option<PathBuf>,
    /// Read one event per line from stdin, until it ends
    #[arg(long, group = "input")]
    stdio: bool,
    /// Serve the robot's processes on this Unix socket, until SIGTERM or SIGINT
    #[arg(long, value_name = "PATH", group = "input")]
    socket: Option<PathBuf>,
    #[command(flatten)]
    upload: UploadArguments,
}

/// The options of each command that runs the robot library.
#[derive(clap::Args)]
pub struct UploadArguments {
    /// Record without connecting; a later run uploads the spool
    #[arg(long)]
    offline: bool,
    /// How long to wait at the end until everything is saved; then exit 3
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    pub drain_timeout: Duration,
    /// Cap the upload rate [default: from robot.toml]
    #[arg(long, value_name = "BYTES_PER_SECOND")]
    upload_limit: Option<NonZeroU64>,
    /// Limit the spool's size [default: from robot.toml]
    #[arg(long, value_name = "BYTES")]
    spool_limit: Option<u64>,
    /// Sign events of this type at once, and keep their payloads on the robot until a capture; may repeat
    #[arg(long = "defer-type", value_name = "TYPE")]
    deferred_types: Vec<String>,
    /// How long deferred payloads are kept [default: from robot.toml, or 120s]
    #[arg(long = "defer-for", value_name = "DURATION", value_parser = parse_duration_seconds)]
    deferral_seconds: Option<u64>,
    /// Limit the memory of deferred payloads [default: from robot.toml, or 512 MiB]
    #[arg(long = "defer-limit", value_name = "BYTES")]
    deferral_limit: Option<u64>,
    /// At each event of this type, pin all deferred payloads and upload them; may repeat
    #[arg(long = "capture-on", value_name = "TYPE")]
    capture_types: Vec<String>,
}

#[derive(clap::Subcommand)]
enum Control {
    /// Print a running agent's status as JSON
    Status(SocketArgument),
    /// Stop uploading; recording continues
    Pause(SocketArgument),
    /// Upload again
    Resume(SocketArgument),
    /// Cap the upload rate, or remove the cap
    Limit {
        /// Leave out to remove the cap
        bytes_per_second: Option<NonZeroU64>,
        #[command(flatten)]
        socket: SocketArgument,
    },
    /// Seal the chain, and wait until the seal is durable in the spool
    Flush(SocketArgument),
    /// Replace the chain's signing key
    RotateKey(SocketArgument),
    /// Stop expecting a relay or an input that is missing; the span until now stays incomplete
    RemoveSource {
        /// The name, as `lost_sources` of the status has it
        name: String,
        #[command(flatten)]
        socket: SocketArgument,
    },
}

#[derive(clap::Args)]
struct SocketArgument {
    /// The agent's socket
    #[arg(long, value_name = "PATH", default_value = DEFAULT_SOCKET_PATH)]
    socket: PathBuf,
}

pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

/// Marks a directory that is not a valid robot directory as the user's error.
pub fn classify_client_error(error: ClientError) -> anyhow::Error {
    match error {
        ClientError::NotEnrolled(_) | ClientError::InvalidFile { .. } => BadInput::new(error).into(),
        error => error.into(),
    }
}

/// Returns a future that completes on SIGTERM or SIGINT, which no longer end the process.
pub fn listen_for_termination() -> std::io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

impl UploadArguments {
    /// Starts a boot of the robot in `robot_directory`.
    pub fn open_robot(&self, robot_directory: &Path) -> anyhow::Result<OfflineRobot> {
        let robot = OfflineRobot::open_with_deferral(Platform::system(), robot_directory, |options, deferral| {
            options.upload_limit_bytes_per_second = self.upload_limit.or(options.upload_limit_bytes_per_second);
            options.spool_limit_bytes = self.spool_limit.unwrap_or(options.spool_limit_bytes);
            deferral.types.extend_from_slice(&self.deferred_types);
            deferral.capture_on.extend_from_slice(&self.capture_types);
            deferral.duration_s = self.deferral_seconds.unwrap_or(deferral.duration_s);
            deferral.memory_limit_bytes = self.deferral_limit.unwrap_or(deferral.memory_limit_bytes);
        });
        Ok(robot.map_err(classify_client_error)?.with_upload_paused(self.offline).with_writer_thread())
    }

    /// Shuts `robot` down, and returns the exit status.
    pub async fn shut_down(&self, robot: &Robot) -> CommandResult {
        self.wait_for_shutdown(robot, robot.shutdown(self.drain_timeout)).await
    }

    async fn wait_for_shutdown(
        &self,
        robot: &Robot,
        shutdown: impl Future<Output = Result<bool, ClientError>>,
    ) -> CommandResult {
        let progress = start_spinner("waiting until the cluster has saved everything");
        let is_saved = shutdown.await?;
        progress.finish_and_clear();
        Ok(self.report_drain(robot, is_saved))
    }

    fn report_drain(&self, robot: &Robot, is_saved: bool) -> ExitStatus {
        let status = robot.get_status();
        if is_saved || (self.offline && status.is_upload_paused) {
            return ExitStatus::Success;
        }
        let pinned_payloads = match status.pinned_payload_bytes {
            0 => String::new(),
            byte_count => format!(" and {byte_count} bytes of captured payloads"),
        };
        eprintln!(
            "error: {} entries{pinned_payloads} are not saved after drain_timeout={:?}, and stay in the spool; {}",
            status.unsaved_entry_count,
            self.drain_timeout,
            escape_control_characters(status.upload_error.as_deref().unwrap_or("no node has refused them"))
        );
        ExitStatus::Incomplete
    }
}

pub async fn run(arguments: Arguments) -> CommandResult {
    if let Some(control) = arguments.control {
        return control_agent(control);
    }
    let (upload, stop) = (arguments.upload, listen_for_termination()?);
    let monitor = StreamMonitor::start()?;
    let directory = arguments.robot_directory.expect("clap requires it without a subcommand");
    let open_robot = || anyhow::Ok(upload.open_robot(&directory)?.with_input_queue(monitor.clone()));
    if let Some(path) = &arguments.socket {
        // Clients can write once the socket is bound. Only a durable boot shows that a crash has lost their lines.
        let robot = open_robot()?;
        let server = match SocketServer::bind(path, monitor.clone()) {
            Ok(server) => server,
            Err(error) => {
                robot.shutdown()?;
                return Err(error.into());
            }
        };
        let robot = robot.start(Arc::new(()));
        let prepare_shutdown = async {
            stop.await;
            robot.prepare_shutdown(upload.drain_timeout).await
        };
        let deadline = server.serve(&robot, prepare_shutdown).await;
        return upload.wait_for_shutdown(&robot, robot.finish_shutdown(deadline)).await;
    }
    // Closing stdin at the end of the session fails the producer's further writes, which would be lost.
    // SAFETY: Rust's runtime opens descriptor 0 if it is closed, and this command uses it nowhere else.
    let input = unsafe { OwnedFd::from_raw_fd(0) };
    // The monitor dates the lines that arrive while the spool is opened.
    let input = monitor.add_inherited_stream(input)?;
    let robot = open_robot()?.without_socket();
    let saved_ranges = Arc::new(SavedRanges::new(robot.get_chain()));
    let robot = robot.start(saved_ranges.clone());
    let is_saved = serve_stdio(&robot, &saved_ranges, input, tokio::io::stdout(), stop, upload.drain_timeout).await;
    Ok(upload.report_drain(&robot, is_saved?))
}

fn control_agent(control: Control) -> CommandResult {
    let (command, SocketArgument { socket }) = match control {
        Control::Status(socket) => (Command::GetStatus {}, socket),
        Control::Pause(socket) => (Command::PauseUpload {}, socket),
        Control::Resume(socket) => (Command::ResumeUpload {}, socket),
        Control::Limit { bytes_per_second, socket } => (Command::SetUploadLimit { bytes_per_second }, socket),
        Control::Flush(socket) => (Command::Flush {}, socket),
        Control::RotateKey(socket) => (Command::RotateKey {}, socket),
        Control::RemoveSource { name, socket } => (Command::RemoveSource { name }, socket),
    };
    let recorder = Recorder::connect_for_commands(&socket)?;
    print_json(&recorder.execute_command(command, COMMAND_TIMEOUT)?)?;
    Ok(ExitStatus::Success)
}
