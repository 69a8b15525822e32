//! Diagnostics on stderr, filtered by `CBB_LOG`.

use std::io::IsTerminal;

use tracing_subscriber::EnvFilter;

/// Installs the global subscriber. `default_filter` applies when `CBB_LOG` is unset.
pub fn initialize_logging(default_filter: &str, use_json: bool) {
    let filter = std::env::var("CBB_LOG").unwrap_or_else(|_| default_filter.to_owned());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(std::io::stderr)
        // Reporting a failed write to the same stderr would panic when its disk is full.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal());
    if use_json {
        builder.json().flatten_event(true).init();
    } else {
        builder.init();
    }
}
