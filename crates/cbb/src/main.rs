//! The `cbb` command: a replicated, verifying flight recorder for robot fleets.

#![allow(clippy::disallowed_methods, reason = "runs only on a real machine")]

mod allocator;
mod commands;
mod context;
mod destination;
mod exit;
mod file_owner;
mod help;
mod input;
mod logging;
mod output;
mod output_check;
mod relative_time;
mod scenario;
mod selection;
mod storage_job;
mod warnings;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;
use crate::context::CommandContext;

const HELP_FOOTER: &str = "\
Examples:
  cbb demo
  cbb cluster start --data-dir /tmp/cbb && export CBB_CONFIG=/tmp/cbb/client.toml
  cbb site create plant --time-zone Europe/Berlin
  cbb robot enroll cart-1 --site plant --robot-dir /tmp/cart-1
  echo '{\"type\": \"brake\"}' | cbb agent --robot-dir /tmp/cart-1 --stdio
  cbb query --site plant --date 2027-01-08 --from 14:02:10 --to 14:02:40

Exit status: 0 success, 1 failure, 2 wrong usage or bad input, 3 incomplete.
Set CBB_LOG=debug for diagnostics on stderr.";

/// A replicated, verifying flight recorder for robot fleets.
#[derive(Parser)]
#[command(name = "cbb", version, after_help = HELP_FOOTER)]
struct Arguments {
    /// The cluster's client.toml
    #[arg(long, global = true, env = "CBB_CONFIG", value_name = "FILE", display_order = 900)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let matches = help::add_inherited_examples(Arguments::command()).get_matches();
    let arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let context = CommandContext::new(arguments.config);
    let checked = output_check::check_outputs(&matches).map_err(anyhow::Error::from);
    exit::report_result(checked.and_then(|()| commands::run_command(arguments.command, &context)))
}
