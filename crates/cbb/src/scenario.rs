//! The arguments and output that `cbb sim` and `cbb bench` share.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Context as _;
use cbb_fleet_simulator::{Plan, Report, Scenario};

use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::escape_control_characters;

/// A scenario file, its overrides and where its report goes.
#[derive(clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Multiply the number of robots
    #[arg(long, value_name = "F")]
    scale: Option<f64>,
    /// Replace one key of the scenario, such as run.duration_s=60; may repeat
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// The most threads that run robots
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

impl ScenarioArguments {
    /// Reads the scenario, applies the overrides and derives the plan.
    pub fn load_plan(&self) -> Result<Plan, BadInput> {
        let mut scenario = Scenario::load(&self.scenario, &self.overrides).map_err(BadInput::new)?;
        scenario.run.seed = self.seed.unwrap_or(scenario.run.seed);
        scenario.run.scale *= self.scale.unwrap_or(1.0);
        Plan::new(scenario).map_err(BadInput::new)
    }

    /// Returns `--threads`, or one thread for every `cores_per_thread` cores.
    pub fn get_thread_count(&self, cores_per_thread: usize) -> usize {
        let get_default =
            || std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(cores_per_thread));
        self.threads.map_or_else(get_default, NonZeroUsize::get)
    }

    /// Creates the report's file, so that a wrong path fails before the run.
    pub fn create_report_file(&self) -> Result<ReportFile, BadInput> {
        let create_error = |error| BadInput::new(format_args!("cannot create {}: {error}", self.report.display()));
        File::create(&self.report).map(ReportFile).map_err(create_error)
    }
}

/// The open `--report` file.
pub struct ReportFile(File);

impl ReportFile {
    /// Writes `report`, prints its violations and then its summary line, and returns the exit status.
    pub fn write_report(mut self, report: &Report) -> CommandResult {
        writeln!(self.0, "{}", serde_json::to_string_pretty(report)?).context("cannot write the report")?;
        for violation in report.get_violations() {
            eprintln!("violation {:?}: {}", violation.check, escape_control_characters(&violation.message));
        }
        writeln!(std::io::stdout(), "{}", escape_control_characters(&report.format_summary()))?;
        Ok(if report.get_violations().is_empty() { ExitStatus::Success } else { ExitStatus::Failure })
    }
}
