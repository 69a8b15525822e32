//! `cbb retention`.

use cbb_api::Client;
use cbb_api::erasure::ErasureInfo;
use cbb_api::history::{
    ChangeRetention, JobKind, JobStatus, RELEASE_WITHHELD_PATH, RETENTION_PATH, ReleaseWithheld, RetentionPolicy,
};
use indicatif::{DecimalBytes, HumanCount};

use crate::commands::hold::format_filters;
use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::input::parse_max_age_seconds;
use crate::output::{ListFormat, print_json, print_line, print_table, shorten_time};
use crate::storage_job::{report_errors, run_job, run_rewrite, sum_counter};

/// Decide how long events are kept. Without a rule, nothing is ever deleted
#[derive(clap::Args)]
#[command(after_help = "Ages count from the receipt of an event. Rules are applied daily, and holds override them.
A changed rule deletes nothing by itself for 7 days; `cbb retention apply` does not wait.

Examples:
  cbb retention set --type lidar --type camera --max-age 30d --dry-run
  cbb retention set --other-types --max-age 13mo
  cbb retention set --site hamburg --type camera --max-age 7d
  cbb retention list
  cbb retention remove --type lidar
  cbb retention apply
  cbb retention release --robot cart-7")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[arg(long, value_enum, default_value_t, global = true)]
    format: ListFormat,
}

/// The events that a rule concerns.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("class").required(true)))]
struct EventClass {
    /// Only the events that were recorded in this site. Its rule replaces the same rule of the fleet
    #[arg(long)]
    site: Option<String>,
    /// An event type; may repeat
    #[arg(long = "type", value_name = "TYPE", group = "class")]
    types: Vec<String>,
    /// Every type that has no rule of its own
    #[arg(long, group = "class")]
    other_types: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the rules, the erasures and the latest expiries
    List,
    /// Let a class of events expire
    Set {
        #[command(flatten)]
        class: EventClass,
        /// How long the events are kept, such as 30d, 13mo or 7y
        #[arg(long, value_name = "DURATION", value_parser = parse_max_age_seconds)]
        max_age: u64,
        /// Accept a type that no robot has recorded yet
        #[arg(long)]
        allow_unrecorded_types: bool,
        /// Change nothing, and count what would be deleted now
        #[arg(long)]
        dry_run: bool,
    },
    /// Remove a rule. A type then follows the rule for other types, if there is one
    Remove {
        #[command(flatten)]
        class: EventClass,
    },
    /// Apply the rules now
    Apply {
        /// Delete nothing, and count what would be deleted
        #[arg(long)]
        dry_run: bool,
    },
    /// Serve the payloads that a robot has uploaded for sequences that had already expired
    Release {
        /// The robot, which `cbb retention apply` names
        #[arg(long, value_name = "NAME")]
        robot: String,
    },
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let (client, format) = (context.create_client()?, arguments.format);
    let is_change = matches!(arguments.command, Command::Set { .. } | Command::Remove { .. });
    let policy: RetentionPolicy = match arguments.command {
        Command::List => client.get_json(RETENTION_PATH).await?,
        Command::Set { class, max_age, allow_unrecorded_types, dry_run } => {
            let change = ChangeRetention {
                site: class.site,
                types: class.types,
                max_age_seconds: Some(max_age),
                allow_unrecorded_types,
            };
            if dry_run {
                return preview_expiry(&client, Some(change), format).await;
            }
            client.post_json(RETENTION_PATH, &change).await?
        }
        Command::Remove { class } => {
            let change = ChangeRetention {
                site: class.site,
                types: class.types,
                max_age_seconds: None,
                allow_unrecorded_types: false,
            };
            client.post_json(RETENTION_PATH, &change).await?
        }
        Command::Release { robot } => client.post_json(RELEASE_WITHHELD_PATH, &ReleaseWithheld { robot }).await?,
        Command::Apply { dry_run: true } => return preview_expiry(&client, None, format).await,
        Command::Apply { dry_run: false } => {
            return print_expiry(&run_rewrite(&client, JobKind::Expire, "Expiring").await?, "Deleted", format);
        }
    };
    if !policy.unrecorded_types.is_empty() {
        eprintln!("warning: no robot has recorded {:?} yet; check the spelling", policy.unrecorded_types);
    }
    match format {
        ListFormat::Json => print_json(&policy)?,
        ListFormat::Table => print_policy(&policy)?,
    }
    if is_change && matches!(format, ListFormat::Table) && policy.scheduled_from.is_some() {
        // The change has been made, whether or not every node can count.
        if let Err(error) = preview_expiry(&client, None, format).await {
            eprintln!("warning: cannot count what the rules would delete: {error}");
        }
    }
    Ok(ExitStatus::Success)
}

async fn preview_expiry(client: &Client, change: Option<ChangeRetention>, format: ListFormat) -> CommandResult {
    let status = run_job(client, JobKind::PreviewExpiry { change }, "Counting").await?;
    print_expiry(&status, "Would delete", format)
}

fn print_expiry(status: &JobStatus, verb: &str, format: ListFormat) -> CommandResult {
    match format {
        ListFormat::Json => print_json(status)?,
        ListFormat::Table => print_line(format!(
            "{verb} {} whole entries and the payloads of {} more, {} before compression. Holds keep {} entries.",
            HumanCount(sum_counter(status, |node| node.deleted_entries)),
            HumanCount(sum_counter(status, |node| node.redacted_events)),
            DecimalBytes(sum_counter(status, |node| node.expired_payload_bytes)),
            HumanCount(sum_counter(status, |node| node.held_entries)),
        ))?,
    }
    let mut holds = std::collections::BTreeMap::<_, Option<&String>>::new();
    for (name, cause) in status.nodes.iter().flat_map(|node| &node.holds) {
        holds.entry(name).and_modify(|known| *known = known.or(cause.as_ref())).or_insert(cause.as_ref());
    }
    if !holds.is_empty() && matches!(format, ListFormat::Table) {
        print_line(format!("The holds are {:?}; `cbb hold list` shows them.", Vec::from_iter(holds.keys())))?;
    }
    for (name, cause) in holds.into_iter().filter_map(|(name, cause)| Some((name, cause?))) {
        eprintln!("warning: hold {name:?} keeps every entry of the fleet that can precede its end, because {cause}");
    }
    for robot in std::collections::BTreeSet::from_iter(status.nodes.iter().flat_map(|node| &node.withheld_robots)) {
        eprintln!(
            "warning: robot {robot:?} has uploaded payloads for sequences that had expired, and they are withheld; \
             if they are no copies, run `cbb retention release --robot {robot}`"
        );
    }
    Ok(report_errors(status))
}

fn format_age(seconds: u64) -> String {
    if seconds == u64::MAX {
        return "for ever".into();
    }
    let mut units = [(86_400, "d"), (3600, "h"), (60, "min")].into_iter();
    let (length, unit) = units.find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "s"));
    format!("{}{unit}", seconds / length)
}

fn print_policy(policy: &RetentionPolicy) -> std::io::Result<()> {
    const LISTED_EXPIRY_COUNT: usize = 10;
    let rules = policy.type_max_age_seconds.iter().map(|(name, age)| [name.clone(), format_age(*age)]);
    let default_age = policy.default_max_age_seconds.map_or("for ever".into(), format_age);
    print_table(["TYPE", "KEPT"], rules.chain([["(other types)".into(), default_age]]))?;
    if !policy.sites.is_empty() {
        let rows = policy.sites.iter().flat_map(|(site, rules)| {
            let ages = rules.type_max_age_seconds.iter().map(|(name, age)| (name.as_str(), *age));
            let ages = ages.chain(rules.default_max_age_seconds.map(|age| ("(other types)", age)));
            ages.map(move |(name, age)| [site.clone(), name.to_owned(), format_age(age)])
        });
        print_line("")?;
        print_table(["SITE", "TYPE", "KEPT"], rows)?;
    }
    if !policy.erasures.is_empty() {
        let rows = policy.erasures.iter().cloned().map(|ErasureInfo { selection, reason, created_by, created_at }| {
            let [erased, from, to] = [&created_at, &selection.from, &selection.to].map(|time| shorten_time(time));
            [erased, selection.site.clone(), from, to, format_filters(&selection), created_by, reason]
        });
        print_line("")?;
        print_table(["ERASED", "SITE", "FROM", "TO", "FILTERS", "BY", "REASON"], rows)?;
    }
    if let Some(time) = &policy.scheduled_from {
        let time = shorten_time(time);
        print_line(format!(
            "\nThe latest changes delete nothing before {time}, unless you run `cbb retention apply`."
        ))?;
    }
    if let Some(time) = &policy.paused_until {
        let time = shorten_time(time);
        print_line(format!("\nScheduled retention is paused at least until {time}, after a restore or a rollback."))?;
    }
    if policy.expiries.is_empty() {
        return Ok(());
    }
    let rows = policy.expiries.iter().rev().take(LISTED_EXPIRY_COUNT).map(|expiry| {
        let [shard, node] = [expiry.shard, expiry.node].map(|id| id.to_string());
        let [entries, payloads] = [expiry.deleted_entries, expiry.redacted_events].map(|count| count.to_string());
        [shorten_time(&expiry.time), shard, node, entries, payloads]
    });
    print_line("")?;
    print_table(["EXPIRED", "SHARD", "NODE", "ENTRIES", "PAYLOADS"], rows)
}
