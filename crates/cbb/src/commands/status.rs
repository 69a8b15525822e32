//! `cbb status`.

use cbb_api::status::{CLUSTER_STATUS_PATH, ClusterStatus, MemberStatus, SiteStatus};
use indicatif::{DecimalBytes, HumanCount, HumanDuration};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_table, shorten_time};

/// Show the cluster's health at a glance
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  cbb status\n  cbb status --check --format json")]
pub struct Arguments {
    /// Exit with status 3 if there is a problem
    #[arg(long)]
    check: bool,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let status: ClusterStatus = context.create_client()?.get_json(CLUSTER_STATUS_PATH).await?;
    match arguments.format {
        ListFormat::Json => print_json(&status)?,
        ListFormat::Table => print_status(&status)?,
    }
    Ok(if arguments.check && !status.problems.is_empty() { ExitStatus::Incomplete } else { ExitStatus::Success })
}

fn print_status(status: &ClusterStatus) -> std::io::Result<()> {
    let verdict = if status.problems.is_empty() { "healthy" } else { "needs attention" };
    let problems = status.problems.iter().map(|problem| ["Problem".to_owned(), problem.clone()]);
    let summary = build_summary(status).map(|(label, value)| [label.to_owned(), value]);
    let describe_pause =
        |time: &String| ["Retention".to_owned(), format!("paused at least until {}", shorten_time(time))];
    print_table(
        ["Fleet", &format!("{}: {verdict}", escape_control_characters(&status.fleet))],
        problems.chain(summary).chain(status.retention_paused_until.iter().map(describe_pause)),
    )?;
    crate::output::print_line("")?;
    print_table(
        ["NODE", "STATE", "DOMAIN", "STORED", "FREE", "ARCHIVED", "VERSION"],
        status.nodes.iter().map(format_node),
    )?;
    let sites: Vec<_> = status.sites.iter().filter(|site| site.robot_count > 0).collect();
    if !sites.is_empty() {
        crate::output::print_line("")?;
        print_table(
            ["SITE", "MEDIAN LATENCY", "MAX LATENCY", "BACKLOG", "OFFLINE", "OFFLINE ROBOTS"],
            sites.into_iter().map(format_site),
        )?;
    }
    Ok(())
}

fn build_summary(status: &ClusterStatus) -> [(&'static str, String); 8] {
    let sum_sites = |read: fn(&SiteStatus) -> u64| status.sites.iter().map(read).fold(0, u64::saturating_add);
    let (robot_count, offline_count) =
        (sum_sites(|site| site.robot_count as u64), sum_sites(|site| site.offline_robot_count as u64));
    let remaining_time =
        status.backlog_remaining_seconds.and_then(|seconds| std::time::Duration::try_from_secs_f64(seconds).ok());
    let backlog = match sum_sites(|site| site.backlog_events) {
        0 => "none on connected robots".to_owned(),
        event_count => format!(
            "{} events, {}, {}",
            HumanCount(event_count),
            DecimalBytes(sum_sites(|site| site.backlog_bytes)),
            remaining_time.map_or("not moving".to_owned(), |time| format!("done in about {}", HumanDuration(time)))
        ),
    };
    let findings: Vec<_> = status.findings.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
    [
        ("Robots", format!("{} in service, {} offline", HumanCount(robot_count), HumanCount(offline_count))),
        ("Live events", format!("{} a second", HumanCount(status.live_events_per_second as u64))),
        ("Backlog", backlog),
        ("Copies missing", format!("{} events have fewer than three", HumanCount(status.missing_copies.event_count))),
        ("Pending citations", HumanCount(status.pending_citations).to_string()),
        ("Findings", if findings.is_empty() { "none".to_owned() } else { findings.join(", ") }),
        (
            "Checkpoint age",
            status.checkpoint_age_seconds.map_or("no checkpoint yet".to_owned(), |age| format!("{age:.1} s")),
        ),
        (
            "Days until full",
            match status.days_until_full {
                None => "not growing".to_owned(),
                Some(days) if days > 1000.0 => "over 1,000".to_owned(),
                Some(days) => format!("{days:.1}"),
            },
        ),
    ]
}

fn format_node(node: &MemberStatus) -> [String; 7] {
    let details = node.details.as_ref();
    let membership = Some(node.membership.as_str()).filter(|membership| *membership != "active");
    let leadership = details.filter(|details| details.is_leader).map(|_| "leader");
    let states: Vec<_> = [Some(node.state.as_str()), membership, leadership].into_iter().flatten().collect();
    let [stored, free, archived, version] = details.map_or(["-"; 4].map(str::to_owned), |details| {
        [
            DecimalBytes(details.stored_bytes).to_string(),
            DecimalBytes(details.available_bytes).to_string(),
            DecimalBytes(details.archived_bytes).to_string(),
            details.version.clone(),
        ]
    });
    [node.name.clone(), states.join(", "), node.failure_domain.clone(), stored, free, archived, version]
}

fn format_site(site: &SiteStatus) -> [String; 6] {
    let format_latency =
        |seconds: Option<f64>| seconds.map_or("-".to_owned(), |seconds| format!("{:.0} ms", seconds * 1e3));
    let ellipsis = if site.offline_robots.len() < site.offline_robot_count { ", ..." } else { "" };
    [
        site.name.clone(),
        format_latency(site.median_acknowledgement_seconds),
        format_latency(site.max_acknowledgement_seconds),
        DecimalBytes(site.backlog_bytes).to_string(),
        format!("{} of {}", site.offline_robot_count, site.robot_count),
        format!("{}{ellipsis}", site.offline_robots.join(", ")),
    ]
}
