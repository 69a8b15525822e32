//! `cbb node`: runs one node until it is told to stop.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use cbb_http::HttpServer;
use cbb_platform::Platform;
use cbb_server::config::{LogFormat, NodeConfig};
use cbb_server::pid_file::lock_pid_file;
use cbb_server::{Node, NodeIdentity};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::logging::{flush_log, initialize_service_logging};

/// How long requests in progress may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the components may take to stop. Everything acknowledged is already durable.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

/// Run one node, whose node.toml --config names; or operate the nodes of a cluster
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  cbb node --config /etc/cbb/node.toml\n  cbb node safe-to-stop node-2 --wait 10m\n  cbb node drain node-4
  cbb node activate node-4
  cbb node list
  cbb node update node-4 --failure-domain rack-2
  cbb node replace-disk node-3
  cbb node rotate-key node-3
  cbb node declare-lost node-3
  cbb node import /mnt/old-disk/cbb
  cbb node abandon-import replicas-1-2-3
  cbb node remove node-4\n\nSIGTERM or SIGINT stops the node gracefully, and SIGHUP is ignored."
)]
pub struct Arguments {
    #[command(subcommand)]
    pub operation: Option<super::node_operations::Command>,
    /// Check the configuration and each file that it names, and exit
    #[arg(long)]
    check: bool,
    /// Exit at once when standard input is closed, as happens when the parent process dies
    #[arg(long, hide = true)]
    exit_with_parent: bool,
}

pub(super) fn load_config(context: &CommandContext) -> anyhow::Result<NodeConfig> {
    let path = context
        .get_config_path()
        .map_err(|_| BadInput::new("no node configuration: pass --config FILE with the path of node.toml"))?;
    Ok(NodeConfig::load(path)?)
}

/// Sets up logging and returns the runtime, both as `node.toml` asks.
pub fn build_runtime(context: &CommandContext) -> anyhow::Result<Runtime> {
    let config = load_config(context)?;
    initialize_service_logging("info,openraft=off", config.log.format == LogFormat::Json);
    crate::allocator::limit_page_retention()?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(thread_count) = config.worker_threads {
        builder.worker_threads(thread_count.get());
    }
    Ok(builder.thread_name("cbb-worker").enable_all().build()?)
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    if let Some(operation) = arguments.operation {
        return super::node_operations::run(operation, context).await;
    }
    let mut config = load_config(context)?;
    config.memory_mib = config.memory_mib.or_else(cbb_server::config::read_machine_memory_mib);
    let identity = NodeIdentity::load(&config.identity_file)?;
    cbb_server::config_check::check_config(&config, &identity)?;
    if arguments.check {
        println!("The configuration is valid.");
        return Ok(ExitStatus::Success);
    }
    if arguments.exit_with_parent {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(ExitStatus::Failure as i32);
        });
    }
    cbb_server::process::install_panic_hook();
    raise_open_file_limit()?;
    let fault_file = config.fault_injection_file.clone();
    let platform = fault_file.map_or_else(Platform::system, cbb_fleet_simulator::create_faulty_platform);
    let data_directory = &config.data_directory;
    platform
        .file_system
        .create_directories(data_directory)
        .with_context(|| format!("cannot create data_directory {}", data_directory.display()))?;
    for path in [Some(data_directory.join("lock")), config.pid_file.clone()].iter().flatten() {
        let lock = lock_pid_file(path).with_context(|| format!("cannot lock {}", path.display()))?;
        // A lock must outlive every thread, so only the process's exit releases it.
        std::mem::forget(lock);
    }
    serve_until_signal(platform, config, identity).await
}

/// Keeps the process running after SIGHUP, which a service manager takes for a clean exit that needs no restart.
pub(super) fn ignore_hangups() -> std::io::Result<()> {
    // The handler stays installed after its stream is dropped.
    signal(SignalKind::hangup()).map(drop)
}

/// Each robot has a connection or two, so the usual soft limit of 1,024 descriptors is too low.
fn raise_open_file_limit() -> anyhow::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).context("cannot raise the limit on open files")
}

/// Replaces the process with a new one of the same id, so that no service manager is needed. Returns only an error.
fn restart_process() -> std::io::Error {
    use std::os::unix::process::CommandExt;
    flush_log();
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    // The link also works after an upgrade has replaced the file.
    let path = std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    std::process::Command::new(path).arg0(name).args(arguments).exec()
}

async fn serve_until_signal(platform: Platform, config: NodeConfig, identity: NodeIdentity) -> CommandResult {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    ignore_hangups()?;
    let mut wait_for_signal = async || tokio::select! { _ = terminate.recv() => (), _ = interrupt.recv() => () };
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        node = %identity.membership.node_id,
        address = %config.listen_address,
        api_address = %config.http.listen_address,
        "starting"
    );
    let runtime = platform.executor.select_event_loop(cbb_platform::EventLoopKind::Transfers);
    let server = HttpServer::bind(&config.http, &identity, runtime).await?;
    let node: Arc<Node> = tokio::select! {
        node = Node::start(platform, config, identity) => node?,
        () = wait_for_signal() => return Ok(ExitStatus::Success),
    };
    server.attach_node(node.clone());
    tracing::info!("started");
    let needs_restart = tokio::select! {
        () = wait_for_signal() => false,
        () = node.control.wait_for_divergence() => true,
    };
    tracing::info!(needs_restart, "stopping");
    if timeout(DRAIN_TIMEOUT, server.shut_down()).await.is_err() {
        tracing::warn!(timeout = ?DRAIN_TIMEOUT, "abandoned the requests in progress");
    }
    let shutdown = timeout(SHUTDOWN_TIMEOUT, node.shut_down()).await;
    if needs_restart {
        return Err(restart_process())
            .context("cannot restart to fetch the voters' control state; start the node again");
    }
    shutdown.context("the components did not stop")?;
    tracing::info!("stopped");
    Ok(ExitStatus::Success)
}
