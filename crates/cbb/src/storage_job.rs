//! Runs a job on the stored history of all nodes, with a progress bar.

use cbb_api::Client;
use cbb_api::history::{JobKind, JobStatus, NodeJobStatus};

use crate::destination::{set_progress_template, start_spinner};
use crate::exit::ExitStatus;
use crate::output::escape_control_characters;

/// Returns the sum of one counter over all nodes.
pub fn sum_counter(status: &JobStatus, get_counter: fn(&NodeJobStatus) -> u64) -> u64 {
    status.nodes.iter().map(get_counter).sum()
}

/// Runs `kind` until it has ended on every node that answers.
pub async fn run_job(client: &Client, kind: JobKind, message: &'static str) -> anyhow::Result<JobStatus> {
    let progress = start_spinner(message);
    if kind == JobKind::Scrub {
        set_progress_template(&progress, "{msg} {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left");
    }
    let report_progress = |status: &JobStatus| {
        progress.set_length(sum_counter(status, |node| node.total_bytes));
        progress.set_position(sum_counter(status, |node| node.checked_bytes));
    };
    Ok(client.run_job(cbb_platform::Platform::system().generate_random(), kind, report_progress).await?)
}

/// Runs `kind`, which rewrites records, and then has every node free its replaced copies.
pub async fn run_rewrite(client: &Client, kind: JobKind, message: &'static str) -> anyhow::Result<JobStatus> {
    let mut status = run_job(client, kind, message).await?;
    let release = run_job(client, JobKind::ReleaseCopies, "Freeing disk space").await?;
    for (node, other) in status.nodes.iter_mut().zip(release.nodes) {
        node.error = node.error.take().or(other.error);
    }
    Ok(status)
}

/// Prints the nodes' errors, and returns `Failure` if there is one.
pub fn report_errors(status: &JobStatus) -> ExitStatus {
    let mut exit_status = ExitStatus::Success;
    for node in &status.nodes {
        if let Some(error) = &node.error {
            eprintln!("error: {}", escape_control_characters(&format!("node {}: {error}", node.node)));
            exit_status = ExitStatus::Failure;
        }
    }
    exit_status
}
