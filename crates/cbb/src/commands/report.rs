//! `cbb report`: writes the printable report of a bundle.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use bytes::Bytes;
use cbb_api::workbench::ReportContents;
use cbb_evidence::{DecodeOptions, VerifiedBundle};
use cbb_http::report::convert_report;
use cbb_query::QueryError;
use cbb_workbench::IncidentReport;

use super::verify::read_and_verify_bundle;
use crate::destination::{Destination, start_spinner};
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::read_text_file;

/// Write a printable, self-contained HTML report of an evidence bundle
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb report incident.cbb --trust-root trust-root.json --output report.html
  cbb report incident.cbb --trust-root trust-root.json --output report.html \\
      --title 'Collision at dock 7' --event forklift-07:5521 --event cart-0412:81723")]
pub struct Arguments {
    #[command(flatten)]
    source: BundleSource,
    /// The HTML file to write
    #[arg(long, short, value_name = "FILE", requires = "file")]
    output: PathBuf,
    /// The report's heading
    #[arg(long, default_value = "", hide_default_value = true)]
    title: String,
    /// Your own account, which the report marks as not being evidence
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    note: String,
    /// The event whose story opens the report [default: the most significant urgent one]
    #[arg(long, value_name = "ROBOT:SEQUENCE[@HASH]")]
    focus: Option<String>,
    /// A key event; may repeat [default: urgent events, their causes and rare events]
    #[arg(long = "event", value_name = "ROBOT:SEQUENCE[@HASH]")]
    events: Option<Vec<String>>,
}

/// The files that a report or the page is made from.
#[derive(clap::Args)]
pub struct BundleSource {
    /// The bundle, which is verified first
    #[arg(requires = "trust_root")]
    file: Option<PathBuf>,
    /// The fleet's public keys, obtained separately from the bundle
    #[arg(long, value_name = "FILE", requires = "file")]
    trust_root: Option<PathBuf>,
    /// The site's map, which a bundle does not hold
    #[arg(long, value_name = "FILE.geojson", requires = "file")]
    map: Option<PathBuf>,
}

/// A verified bundle with its file.
pub struct BundleFile {
    pub name: String,
    pub bytes: Bytes,
    pub bundle: VerifiedBundle,
    pub map: Option<serde_json::Value>,
}

impl BundleSource {
    /// Reads and verifies the bundle, if one was given.
    pub fn open_file(&self) -> anyhow::Result<Option<BundleFile>> {
        let Some((path, trust_root)) = self.file.as_ref().zip(self.trust_root.as_ref()) else {
            return Ok(None);
        };
        let map = self.map.as_deref().map(read_map).transpose().map_err(BadInput::new)?;
        let _progress = start_spinner("verifying the bundle");
        let (bundle, bytes) = read_and_verify_bundle(path, trust_root, DecodeOptions::default())?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Some(BundleFile { name, bytes, bundle, map }))
    }
}

impl BundleFile {
    /// Returns the report that `contents` asks for.
    pub fn create_report<'a>(&'a self, contents: &'a ReportContents) -> Result<IncidentReport<'a>, QueryError> {
        convert_report(contents, &self.bundle, &self.name, &self.bytes, self.map.as_ref())
    }
}

fn read_map(path: &Path) -> anyhow::Result<serde_json::Value> {
    let map: Option<serde_json::Value> = serde_json::from_str(&read_text_file(path)?).ok();
    map.filter(|map| map["features"].is_array())
        .with_context(|| format!("{} is not a GeoJSON FeatureCollection", path.display()))
}

/// Runs the command.
pub async fn run(arguments: Arguments) -> CommandResult {
    let Arguments { source, output, title, note, focus, events } = arguments;
    let mut destination = Destination::open(Some(&output))?;
    let file = source.open_file()?.expect("--output requires a bundle");
    let contents = ReportContents { title, note, focus, events };
    destination.write_bytes(file.create_report(&contents).map_err(BadInput::new)?.render_html()?.as_bytes())?;
    destination.commit()?;
    eprintln!("wrote {}", output.display());
    Ok(ExitStatus::Success)
}
