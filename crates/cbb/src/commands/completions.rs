//! `cbb completions`.

use std::io::Write;

use clap::CommandFactory;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};

/// Print a shell completion script
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cbb completions bash > /etc/bash_completion.d/cbb")]
pub struct Arguments {
    /// The shell to complete for
    shell: clap_complete::Shell,
}

pub async fn run(arguments: Arguments, _: &CommandContext) -> CommandResult {
    let mut script = Vec::new();
    let mut command = crate::Arguments::command();
    clap_complete::generate(arguments.shell, &mut command, "cbb", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitStatus::Success)
}
