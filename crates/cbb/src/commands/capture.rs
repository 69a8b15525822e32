//! `cbb capture`.

use std::time::Duration;

use cbb_api::capture::{CAPTURE_PATH, CaptureReport, PayloadSpan, PayloadStatus, RobotCapture};
use cbb_api::workbench::SelectionBody;
use cbb_warning::format_count;
use tokio::time::Instant;

use crate::commands::agent::parse_seconds;
use crate::commands::query::table::is_bound;
use crate::context::CommandContext;
use crate::destination::start_spinner;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_line, print_table};
use crate::selection::SelectionArguments;
use crate::warnings::print_warnings;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// A robot that is connected answers within this time, also across a failover.
const DISCONNECTED_TIMEOUT: Duration = Duration::from_secs(8);

/// Fetch the payloads that the selected robots have deferred, and wait until they are saved
#[derive(clap::Args)]
#[command(
    after_help = "The robots upload the payloads of every type; --type selects those that are awaited and listed.
Exits 3 if a payload is gone, or is not saved in time.

Examples:
  cbb capture --site plant --zone dock-7 --from 14:02:10 --to 14:02:40 --date 2027-01-08
  cbb capture --site plant --robot cart-7 --from 2027-01-08T14:02:10Z --to 2027-01-08T14:02:40Z --timeout 0"
)]
pub struct Arguments {
    /// Stop waiting when no payload has arrived for this long; the robots still upload
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    #[command(flatten)]
    selection: SelectionArguments,
}

/// Whether a robot that can still upload has answered the request.
fn expects_upload(report: &CaptureReport) -> bool {
    let is_uploading = |robot: &RobotCapture| {
        robot.connected
            && (robot.count_payloads(PayloadStatus::Pending) > 0 || report.awaited_robots.contains(&robot.robot))
    };
    report.window_open || report.robots.iter().any(is_uploading)
}

fn describe_status(robot: &RobotCapture, span: &PayloadSpan) -> &'static str {
    match span.status {
        PayloadStatus::Saved => "saved",
        PayloadStatus::Pending if robot.connected => "pending",
        PayloadStatus::Pending => "pending, not connected",
        PayloadStatus::Gone => "gone",
        PayloadStatus::Expired => "expired",
    }
}

fn format_bound(time: &str) -> &str {
    if time.parse().is_ok_and(|time| !is_bound(&time)) { "unbounded" } else { time }
}

fn iter_spans(report: &CaptureReport) -> impl Iterator<Item = (&RobotCapture, &PayloadSpan)> {
    report.robots.iter().flat_map(|robot| robot.spans.iter().map(move |span| (robot, span)))
}

fn print_report(report: &CaptureReport) -> std::io::Result<()> {
    if !report.robots.is_empty() {
        let format_row = |(robot, span): (&RobotCapture, &PayloadSpan)| {
            [
                robot.robot.clone(),
                describe_status(robot, span).to_owned(),
                span.payload_count.to_string(),
                format!("{}..={}", span.first_sequence, span.last_sequence),
                format_bound(&span.from).to_owned(),
                format_bound(&span.to).to_owned(),
            ]
        };
        print_table(["ROBOT", "STATUS", "PAYLOADS", "SEQUENCES", "FROM", "TO"], iter_spans(report).map(format_row))?;
    }
    let saved = format_count(report.count_payloads(PayloadStatus::Saved), "deferred payload");
    print_line(format!("Asked {}; {saved} saved.", format_count(report.asked_robot_count as u64, "robot")))
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let (client, request) = (context.create_client()?, SelectionBody { selection: arguments.selection.to_request()? });
    let progress = start_spinner("waiting for the robots");
    let (mut interval, mut progress_time, mut last_saved_count) = (MIN_POLL_INTERVAL, Instant::now(), 0);
    let report = loop {
        let report: CaptureReport = client.post_json(CAPTURE_PATH, &request).await?;
        let [saved_count, pending_count] =
            [PayloadStatus::Saved, PayloadStatus::Pending].map(|status| report.count_payloads(status));
        if std::mem::replace(&mut last_saved_count, saved_count) != saved_count {
            progress_time = Instant::now();
        }
        let timeout =
            if expects_upload(&report) { arguments.timeout } else { arguments.timeout.min(DISCONNECTED_TIMEOUT) };
        if report.is_settled() || progress_time.elapsed() >= timeout {
            break report;
        }
        progress.set_message(format!("{saved_count} payloads are saved, and {pending_count} pending"));
        tokio::time::sleep(interval).await;
        interval = (interval * 3 / 2).min(MAX_POLL_INTERVAL);
    };
    progress.finish_and_clear();
    match arguments.format {
        ListFormat::Json => print_json(&report)?,
        ListFormat::Table => print_report(&report)?,
    }
    print_warnings(report.warnings.iter().filter(|warning| warning.severity != cbb_warning::Severity::Note));
    let mut is_complete = report.is_settled();
    for (robot, span) in iter_spans(&report).filter(|(_, span)| span.status != PayloadStatus::Saved) {
        let (name, count) = (escape_control_characters(&robot.robot), format_count(span.payload_count, "payload"));
        let PayloadSpan { first_sequence, last_sequence, from, to, .. } = span;
        let (status, from, to) = (describe_status(robot, span), format_bound(from), format_bound(to));
        eprintln!(
            "error: {status}: {count} of {name}, at sequences {first_sequence} to {last_sequence}, from {from} to {to}"
        );
        is_complete = false;
    }
    for name in &report.awaited_robots {
        eprintln!(
            "error: {} can have more payloads, because its events of the window are not all saved",
            escape_control_characters(name)
        );
    }
    if report.window_open {
        eprintln!("error: the window has not ended; the robots upload their payloads until it does");
    }
    Ok(if is_complete { ExitStatus::Success } else { ExitStatus::Incomplete })
}
