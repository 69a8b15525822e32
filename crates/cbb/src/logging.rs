//! Diagnostics on stderr, filtered by `CBB_LOG`.

mod queue;

use std::io::IsTerminal;
use std::sync::OnceLock;
use std::time::Duration;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

use self::queue::LogQueue;

/// How long an exit waits for stderr to take the queued lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

/// Installs the subscriber of a command, whose warnings stay in order with its other output.
pub fn initialize_command_logging() {
    install_subscriber("warn", false, std::io::stderr);
}

/// Installs the subscriber of a process that must keep working while nothing reads its stderr.
pub fn initialize_service_logging(default_filter: &str, use_json: bool) {
    let queue = QUEUE.get_or_init(|| LogQueue::start(std::io::stderr()));
    install_subscriber(default_filter, use_json, move || queue);
}

/// Waits for a limited time until the queued lines are written. Returns false if stderr is blocked.
pub fn flush_log() -> bool {
    QUEUE.get().is_none_or(|queue| queue.wait_until_empty(FLUSH_TIMEOUT))
}

/// `default_filter` applies when `CBB_LOG` is unset.
fn install_subscriber(
    default_filter: &str,
    use_json: bool,
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
) {
    let filter = std::env::var("CBB_LOG").unwrap_or_else(|_| default_filter.to_owned());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(writer)
        // Reporting a failed write to the same stderr would panic when its disk is full.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal());
    if use_json {
        builder.json().flatten_event(true).init();
    } else {
        builder.init();
    }
}
