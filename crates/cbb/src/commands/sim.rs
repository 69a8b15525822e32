//! `cbb sim`.

use cbb_fleet_simulator::{Partition, SimOptions, run_sim};

use crate::context::CommandContext;
use crate::exit::CommandResult;
use crate::scenario::ScenarioArguments;

/// Run a scenario's robots against the configured cluster, and audit it
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb sim scenarios/steady.toml --scale 0.1 --report steady.json
  cbb sim scenarios/peak.toml --partition 3/8 --coordinator 10.0.0.20:7500 --report peak.json")]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Run only every Nth robot, starting with robot I
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    partition: Partition,
    /// Where partition 0 listens for the others. With it, partitions start together, cite each
    /// other and produce one merged report; without it, each runs and audits on its own
    #[arg(long, value_name = "HOST:PORT", env = "CBB_COORDINATOR")]
    coordinator: Option<String>,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let Arguments { scenario, partition, coordinator } = arguments;
    let (plan, client) = (scenario.load_plan()?, context.create_client()?);
    let report_file = scenario.create_report_file()?;
    let options = SimOptions { client, partition, coordinator, thread_count: scenario.get_thread_count(1) };
    report_file.write_report(&run_sim(plan, options).await?)
}
