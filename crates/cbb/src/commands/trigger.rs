//! `cbb trigger`.

use cbb_api::cases::{
    CreateTrigger, CreatedTrigger, DELETE_TRIGGER_PATH, NameRequest, SetWebhookDestination, TRIGGERS_PATH, TriggerInfo,
    TriggerList, WEBHOOK_DESTINATIONS_PATH,
};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, escape_control_characters, print_json, print_line, print_table, shorten_time};

/// Open a case for each matching event, such as a collision
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb trigger create crash --type collision --before 60s --after 30s --radius 25 --webhook https://pager.example/hook
  cbb trigger allow-webhook https://pager.example
  cbb trigger list
  cbb trigger delete crash")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[arg(long, value_enum, default_value_t, global = true)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Open a case for each matching event that is saved from now on, late backlog included
    Create {
        /// A name that no trigger has; it starts the names of the cases
        name: String,
        /// The event type that matches; may repeat
        #[arg(long = "type", value_name = "TYPE", required = true)]
        types: Vec<String>,
        /// Only this site [default: each site that you may read]
        #[arg(long)]
        site: Option<String>,
        /// Only payloads that meet this condition, as in `cbb search`; may repeat
        #[arg(long = "field", value_name = "CONDITION")]
        fields: Vec<String>,
        /// A case starts this long before its event
        #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_seconds)]
        before: f64,
        /// A case ends this long after its event
        #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_seconds)]
        after: f64,
        /// A case has the robots this close to the event's robot [default: the event's zone, or else its site]
        #[arg(long, value_name = "METRES", value_parser = parse_radius)]
        radius: Option<f64>,
        /// Post each case to this URL, until it succeeds
        #[arg(long, value_name = "URL")]
        webhook: Option<String>,
    },
    /// List the triggers, and the destinations that their webhooks may have
    List,
    /// Delete a trigger. Its cases stay
    Delete {
        /// The trigger's name
        name: String,
    },
    /// Let every user's triggers call one scheme, host and port
    AllowWebhook {
        /// Such as `https://pager.example`
        destination: String,
        /// Withdraw the permission, also from existing triggers
        #[arg(long)]
        remove: bool,
    },
}

fn parse_seconds(text: &str) -> Result<f64, String> {
    let duration = text.parse::<jiff::SignedDuration>().ok().filter(|duration| !duration.is_negative());
    duration
        .map(|duration| duration.as_secs_f64())
        .ok_or_else(|| "expected a duration such as 0s, 500ms, 30s or 5min".to_owned())
}

/// JSON would encode NaN and infinity as null, which means no radius.
fn parse_radius(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|radius: &f64| radius.is_finite()).ok_or_else(|| "expected a finite number".to_owned())
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let list_one = |trigger| TriggerList { triggers: vec![trigger], webhook_destinations: Vec::new() };
    let list: TriggerList = match arguments.command {
        Command::List => client.get_json(TRIGGERS_PATH).await?,
        Command::Delete { name } => list_one(client.post_json(DELETE_TRIGGER_PATH, &NameRequest { name }).await?),
        Command::AllowWebhook { destination, remove } => {
            client
                .post_json(WEBHOOK_DESTINATIONS_PATH, &SetWebhookDestination { destination, allowed: !remove })
                .await?
        }
        Command::Create { name, types, site, fields, before, after, radius, webhook } => {
            let request = CreateTrigger {
                name,
                types,
                site,
                fields,
                before_seconds: before,
                after_seconds: after,
                radius,
                webhook,
            };
            let created: CreatedTrigger = client.post_json(TRIGGERS_PATH, &request).await?;
            if !created.unrecorded_types.is_empty() {
                eprintln!("note: no robot has recorded {:?} yet; check the spelling", created.unrecorded_types);
            }
            list_one(created.trigger)
        }
    };
    if arguments.format == ListFormat::Json {
        print_json(&list)?;
        return Ok(ExitStatus::Success);
    }
    let headings = ["NAME", "MATCHES", "SITE", "WINDOW", "WEBHOOK", "OWNER", "OPEN CASES", "READ UNTIL"];
    print_table(headings, list.triggers.iter().map(format_row))?;
    if !list.webhook_destinations.is_empty() {
        print_line(format!("Allowed webhook destinations: {}", list.webhook_destinations.join(" ")))?;
    }
    for trigger in list.triggers.iter().filter(|trigger| trigger.gap_count > 0) {
        let cause = trigger.last_gap.as_ref().map_or(String::new(), |gap| format!("; the last time, {gap}"));
        let message = format!("trigger {} can have missed events {} time(s){cause}", trigger.name, trigger.gap_count);
        eprintln!("warning: {}", escape_control_characters(&message));
    }
    Ok(ExitStatus::Success)
}

fn format_row(trigger: &TriggerInfo) -> [String; 8] {
    let area = trigger.radius.map_or(String::new(), |radius| format!(" within {radius} m"));
    let overflow = match trigger.overflow_match_count {
        0 => String::new(),
        count => format!(" ({count} matches above the quota)"),
    };
    [
        trigger.name.clone(),
        [&[trigger.types.join(",")], &trigger.fields[..]].concat().join(" "),
        trigger.site.clone().unwrap_or_default(),
        format!("-{}s +{}s{area}", trigger.before_seconds, trigger.after_seconds),
        trigger.webhook.clone().unwrap_or_default(),
        trigger.owner.clone(),
        format!("{}{overflow}", trigger.open_case_count),
        shorten_time(&trigger.read_until),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn radius_must_be_finite() {
        assert_eq!(["2.5", "NaN", "inf"].map(|text| parse_radius(text).ok()), [Some(2.5), None, None]);
    }
}
