//! `cbb verify`: checks an evidence bundle offline.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use bytes::Bytes;
use cbb_evidence::{
    AnswerSummary, DecodeOptions, EvidenceError, RangeStatus, Redaction, Report, RosterStatus, Selection, Threads,
    TrustRoot, VerifiedBundle, VerifyError, format_time, verify_bundle,
};
use cbb_format::{FleetId, PublicKey};
use cbb_spill::SpillVec;
use serde::Serialize;

use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{escape_control_characters, print_json};

/// Verify an evidence bundle offline, and say what it proves
#[derive(clap::Args)]
#[command(after_help = "Exits 0 if the bundle is authentic, also when it names incomplete robots, and 1 if it is not.

Examples:
  cbb verify collision.cbb --trust-root trust-root.json
  cbb verify collision.cbb --trust-root trust-root.json --format json")]
pub struct Arguments {
    /// The bundle
    file: PathBuf,
    /// The fleet's public keys, obtained separately from the bundle
    #[arg(long, value_name = "FILE")]
    trust_root: PathBuf,
    /// How to print the result
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Plain words
    #[default]
    Text,
    /// One JSON document
    Json,
}

/// The JSON output for an authentic bundle.
#[derive(Serialize)]
struct Document<'a> {
    authentic: bool,
    fleet: FleetId,
    signer: PublicKey,
    exported_by: &'a str,
    exported_at: String,
    selection: &'a Selection,
    redaction: &'a Redaction,
    #[serde(flatten)]
    summary: &'a AnswerSummary,
    #[serde(flatten)]
    report: Report,
    roster: &'a Option<RosterStatus>,
    ranges: &'a [RangeStatus],
    witnesses: Vec<serde_json::Value>,
    first_version: &'a Option<cbb_evidence::FirstVersionStatus>,
}

/// Runs the command.
pub async fn run(arguments: Arguments, _context: &CommandContext) -> CommandResult {
    let result = open_bundle(&arguments.file, &arguments.trust_root, DecodeOptions::default());
    if let (Err(error), Format::Json) = (&result, arguments.format) {
        // A closed stdout must not replace the verdict.
        let _ = print_json(&serde_json::json!({"authentic": false, "error": format!("{error:#}")}));
    }
    let bundle = result?;
    match arguments.format {
        Format::Text => print_report(&bundle)?,
        Format::Json => print_json(&create_document(&bundle))?,
    }
    // Freeing thousands of buffers would only delay the exit.
    std::mem::forget(bundle);
    Ok(ExitStatus::Success)
}

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Reads and verifies the bundle at `path`. An unusable trust root is bad input; any defect of the
/// bundle is a failure.
pub fn open_bundle(path: &Path, trust_root_path: &Path, options: DecodeOptions) -> anyhow::Result<VerifiedBundle> {
    Ok(read_and_verify_bundle(path, trust_root_path, options)?.0)
}

/// Like [`open_bundle`], and also returns the bytes that were verified.
pub fn read_and_verify_bundle(
    path: &Path,
    trust_root_path: &Path,
    options: DecodeOptions,
) -> anyhow::Result<(VerifiedBundle, Bytes)> {
    let read_trust_root = || anyhow::Ok(TrustRoot::from_json(&std::fs::read(trust_root_path)?)?);
    let trust_root = read_trust_root()
        .with_context(|| format!("cannot use trust root {}", trust_root_path.display()))
        .map_err(BadInput::new)?;
    let read_file = || {
        let mut file = std::fs::File::open(path)?;
        let mut contents = SpillVec::with_capacity(file.metadata()?.len() as usize);
        std::io::copy(&mut std::io::BufReader::with_capacity(READ_BUFFER_BYTES, &mut file), &mut contents)?;
        anyhow::Ok(Bytes::from(contents))
    };
    let file = read_file().with_context(|| format!("cannot read bundle {}", path.display()))?;
    let bundle = verify_bundle(file.clone(), &trust_root, options, &Threads);
    if let Err(VerifyError::Evidence(error @ EvidenceError::OutOfSpace(_))) = bundle {
        anyhow::bail!("cannot verify {}: {error}; set TMPDIR to a larger file system", path.display());
    }
    // The message of a `VerifyError` already includes its sources.
    Ok((bundle.map_err(|error| anyhow::anyhow!("{} is NOT authentic: {error}", path.display()))?, file))
}

fn create_document(bundle: &VerifiedBundle) -> Document<'_> {
    let (header, export) = (bundle.answer.get_header(), &bundle.manifest.export);
    Document {
        authentic: true,
        fleet: header.fleet,
        signer: bundle.signer,
        exported_by: &export.exported_by,
        exported_at: format_time(export.exported_at),
        selection: &header.selection,
        redaction: &export.redaction,
        summary: bundle.answer.get_summary(),
        report: bundle.create_report(),
        roster: &bundle.roster,
        ranges: &bundle.ranges,
        witnesses: (bundle.witnesses.iter())
            .map(|key| serde_json::json!({"name": key.name(), "reads_leaves": key.reads_leaves()}))
            .collect(),
        first_version: &bundle.first_version,
    }
}

/// Prints what `bundle` asks and what it shows, in plain words.
pub fn print_report(bundle: &VerifiedBundle) -> io::Result<()> {
    let mut stdout = io::BufWriter::new(io::stdout().lock());
    let mut print_line = |line: &str| writeln!(stdout, "{}", escape_control_characters(line));
    let (header, summary, export) = (bundle.answer.get_header(), bundle.answer.get_summary(), &bundle.manifest.export);
    print_line("The bundle is authentic.")?;
    print_line("")?;
    let mut fields = Vec::new();
    if header.path.is_empty() {
        let selection = &header.selection;
        let mut incomplete: Vec<&str> = summary.incomplete.iter().map(|span| span.robot.as_str()).collect();
        incomplete.dedup();
        fields.extend([
            ("Site", selection.site.clone()),
            ("Window", format!("{} to {}", format_time(selection.from), format_time(selection.to))),
            ("Zones", selection.zones.join(", ")),
            (
                "Near",
                selection
                    .near
                    .map(|near| format!("{},{} within {} m", near.x, near.y, near.radius))
                    .unwrap_or_default(),
            ),
            ("Only robots", selection.robots.join(", ")),
            ("Only types", selection.types.join(", ")),
            ("Unknown types", summary.unknown_types.join(", ")),
            ("Events", format!("{}, and {} as context", summary.event_count, summary.context_count)),
            (
                "Robots",
                format!(
                    "{} selected, {} covered, {} incomplete",
                    summary.selected.len(),
                    summary.covered.len(),
                    incomplete.len()
                ),
            ),
            ("Suspended", cbb_warning::format_names(&summary.suspended)),
            ("Unlocated", summary.unlocated.join(", ")),
            ("Not in site", summary.not_in_site.join(", ")),
        ]);
    }
    fields.extend([
        ("Redacted types", export.redaction.types.join(", ")),
        ("Redacted robots", export.redaction.robots.join(", ")),
        ("Exported", format!("{} by {}", format_time(export.exported_at), export.exported_by)),
        ("Fleet", header.fleet.to_string()),
    ]);
    fields.extend(bundle.witnesses.iter().map(|key| {
        let kind = match key.reads_leaves() {
            true => "reads the leaves",
            false => "sees only checkpoints, and cannot detect history that is logged again",
        };
        ("Witness", format!("{}, which {kind}", key.name()))
    }));
    for (label, value) in fields.iter().filter(|(_, value)| !value.is_empty()) {
        print_line(&format!("  {label:<16}{value}"))?;
    }

    let report = bundle.create_report();
    let findings = summary.findings.iter().map(|finding| format!("{}: {}", finding.robot, finding.detail));
    let get_texts =
        |statements: Vec<cbb_evidence::Statement>| statements.into_iter().map(|statement| statement.text).collect();
    let sections: [(&str, Vec<String>); 5] = [
        ("Proven", get_texts(report.proven)),
        ("Only attested by the recorder", get_texts(report.attested)),
        ("Unwitnessed", get_texts(report.unwitnessed)),
        ("Missing", get_texts(report.missing)),
        ("Findings", findings.collect()),
    ];
    for (heading, lines) in sections {
        print_line("")?;
        print_line(heading)?;
        if lines.is_empty() {
            print_line("  Nothing.")?;
        }
        lines.iter().try_for_each(|line| print_line(&format!("  - {line}")))?;
    }
    stdout.flush()
}
