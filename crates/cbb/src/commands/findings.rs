//! `cbb findings`.

use cbb_api::Request;
use cbb_api::findings::{ANNOTATE_FINDING_PATH, AnnotateFinding, FINDINGS_PATH, FindingInfo, FindingList};
use cbb_format::FindingId;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::{ListFormat, print_json, print_table};
use crate::warnings::print_warnings;

/// List the defects found in the record: forks, gaps, invalid segments and others
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb findings --robot cart-0412 --format json
  cbb findings annotate 5f0c6a1d9be24c7780a1b2c3d4e5f607 'disk image was cloned during repair'")]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Only findings that concern this robot
    #[arg(long, value_name = "NAME")]
    robot: Option<String>,
    /// Only findings that concern this site's robots
    #[arg(long)]
    site: Option<String>,
    /// Only findings of this kind, such as fork or gap
    #[arg(long)]
    kind: Option<String>,
    /// Include the bytes that show each defect in the JSON
    #[arg(long)]
    evidence: bool,
    #[arg(long, value_enum, default_value_t)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Attach a note to a finding; findings are never removed
    Annotate {
        /// The finding's id
        id: FindingId,
        /// The note
        text: String,
    },
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    if let Some(Command::Annotate { id, text }) = arguments.command {
        let finding: FindingInfo = client.post_json(ANNOTATE_FINDING_PATH, &AnnotateFinding { id, text }).await?;
        println!("Finding {id} has {} annotation(s).", finding.annotations.len());
        return Ok(ExitStatus::Success);
    }
    let request = Request::get(FINDINGS_PATH)
        .with_parameter("robot", arguments.robot)
        .with_parameter("site", arguments.site)
        .with_parameter("kind", arguments.kind)
        .with_parameter("evidence", Some(arguments.evidence));
    // The list says itself whether its registry is confirmed.
    let list: FindingList = client.with_cached_response_handler(|| {}).fetch_json(&request).await?;
    match arguments.format {
        ListFormat::Json => print_json(&list)?,
        ListFormat::Table if list.findings.is_empty() => println!("No findings."),
        ListFormat::Table => print_table(
            ["ID", "REPORTED", "KIND", "ROBOT", "SEQUENCE", "DETAIL"],
            list.findings.iter().map(format_row),
        )?,
    }
    print_warnings(&list.warnings);
    Ok(ExitStatus::Success)
}

fn format_row(finding: &FindingInfo) -> [String; 6] {
    let sequences = match (finding.sequence, finding.last_sequence) {
        (Some(first), Some(last)) if first != last => format!("{first}-{last}"),
        (first, _) => first.map_or("-".to_owned(), |first| first.to_string()),
    };
    let notes = finding.annotations.iter().map(|note| format!(" [{}: {}]", note.author, note.text));
    [
        finding.id.to_string(),
        crate::output::shorten_time(&finding.reported_at),
        serde_json::json!(finding.kind).as_str().unwrap_or_default().to_owned(),
        finding.robot.clone().unwrap_or("-".to_owned()),
        sequences,
        std::iter::once(finding.detail.clone()).chain(notes).collect(),
    ]
}
