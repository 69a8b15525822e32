//! `cbb diff`: compares two evidence bundles offline.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use cbb_evidence::{Change, DecodeOptions, Difference, EventChange};
use serde::Serialize;
use serde_json::Value;

use super::verify::open_bundle;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_line, print_table};

/// Verify two bundles offline, and list the events, coverage and findings that differ
#[derive(clap::Args)]
#[command(after_help = "Exits 0 if both bundles are authentic and do not contradict each other, and otherwise 1.

Examples:
  cbb diff collision.cbb collision-later.cbb --trust-root trust-root.json
  cbb diff collision.cbb whole-site.cbb --trust-root trust-root.json --format json")]
pub struct Arguments {
    /// The first bundle. What only it has is removed
    first: PathBuf,
    /// The second bundle. What only it has is added
    second: PathBuf,
    /// The fleet's public keys, obtained separately from the bundles
    #[arg(long, value_name = "FILE")]
    trust_root: PathBuf,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
    /// The most events of each kind of change in the table; JSON has all
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Serialize)]
struct Document<'a> {
    identical: bool,
    #[serde(flatten)]
    difference: &'a Difference,
}

/// Runs the command.
pub fn run(arguments: &Arguments) -> CommandResult {
    let first = open_bundle(&arguments.first, &arguments.trust_root, DecodeOptions::default())?;
    let second = open_bundle(&arguments.second, &arguments.trust_root, DecodeOptions::default())?;
    let export_times = [&first, &second].map(|bundle| bundle.manifest.export.exported_at);
    let difference = Difference::new(&first.answer, &second.answer, export_times);
    let result = match arguments.format {
        ListFormat::Json => print_json(&Document { identical: difference.is_empty(), difference: &difference }),
        ListFormat::Table => print_difference(&difference, arguments.limit),
    };
    // A closed stdout must not replace the verdict.
    anyhow::ensure!(
        difference.contradiction_count == 0,
        "the bundles contradict each other in {} entries",
        difference.contradiction_count
    );
    result?;
    Ok(ExitStatus::Success)
}

fn print_difference(difference: &Difference, limit: usize) -> io::Result<()> {
    print_line("Both bundles are authentic.")?;
    print_changes("SELECTION", &difference.selection, format_value)?;
    print_changes("COVERAGE", &difference.coverage, format_coverage)?;
    print_changes("FINDINGS", &difference.findings, format_finding)?;
    let mut groups: BTreeMap<_, Vec<&EventChange>> = BTreeMap::new();
    for event in &difference.events {
        let names = || Vec::from_iter(event.fields.iter().map(|field| field.name.as_str())).join(", ");
        let cause = event.reason.map_or_else(names, str::to_owned);
        groups.entry((!event.is_contradiction, event.change, cause)).or_default().push(event);
    }
    for ((is_consistent, change, cause), events) in groups {
        let warning = if is_consistent { "" } else { "CONTRADICTION: " };
        print_line(format!("\n{warning}events {change} ({cause}): {}", events.len()))?;
        print_table(
            ["EVENT", "TYPE", "HASH", "CHANGES"],
            events.iter().take(limit).map(|event| build_event_row(event)),
        )?;
        if events.len() > limit {
            print_line(format!("and {} more; raise --limit, or use --format json", events.len() - limit))?;
        }
    }
    let count_events = |change: &str| difference.events.iter().filter(|event| event.change == change).count();
    let [added, removed, changed] = ["added", "removed", "changed"].map(count_events);
    let unchanged = difference.unchanged_event_count;
    print_line(format!("\nevents: {added} added, {removed} removed, {changed} changed, {unchanged} unchanged"))?;
    if difference.is_empty() {
        print_line("The bundles have the same selection, events, coverage and findings.")?;
    }
    Ok(())
}

fn print_changes(title: &str, changes: &[Change], format: fn(&Value) -> String) -> io::Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let format = |value: &Value| if value.is_null() { "-".into() } else { format(value) };
    let rows = changes
        .iter()
        .map(|change| [change.name.clone(), change.change.into(), format(&change.before), format(&change.after)]);
    print_line("")?;
    print_table([title, "CHANGE", "FIRST", "SECOND"], rows)
}

fn build_event_row(event: &EventChange) -> [String; 4] {
    let describe = |change: &Change| {
        format!("{} {} -> {}", change.name, format_value(&change.before), format_value(&change.after))
    };
    [
        format!("{}:{}", event.robot, event.sequence),
        event.event_type.clone(),
        format!("{:.8}", event.hash.to_string()),
        Vec::from_iter(event.fields.iter().map(describe)).join("; "),
    ]
}

fn format_value(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn format_coverage(coverage: &Value) -> String {
    let spans = coverage["spans"].as_array().into_iter().flatten().map(|span| {
        let [reason, from, to] = ["reason", "from", "to"].map(|name| format_value(&span[name]));
        format!("{reason} from {from} to {to}")
    });
    let words = ["status", "location"].into_iter().filter_map(|name| coverage[name].as_str()).map(str::to_owned);
    Vec::from_iter(words.chain(spans)).join(", ")
}

fn format_finding(finding: &Value) -> String {
    let [kind, sequence, detail] = ["kind", "sequence", "detail"].map(|name| format_value(&finding[name]));
    let position = if finding["sequence"].is_null() { String::new() } else { format!(" at {sequence}") };
    format!("{kind}{position}: {detail}")
}
