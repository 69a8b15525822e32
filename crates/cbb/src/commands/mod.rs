//! One module per subcommand. Each has `Arguments` and `run`.

mod completions;

use crate::context::Context;
use crate::exit::CommandResult;
use crate::logging::initialize_logging;

/// The subcommands, in the order of `--help`. Each is described by its `Arguments`.
#[derive(clap::Subcommand)]
pub enum Command {
    Completions(completions::Arguments),
}

/// Runs `command` to completion.
pub fn run_command(command: Command, context: &Context) -> CommandResult {
    initialize_logging("warn", false);
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(dispatch_command(command, context));
    // A blocking read of stdin must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn dispatch_command(command: Command, context: &Context) -> CommandResult {
    match command {
        Command::Completions(arguments) => completions::run(arguments, context).await,
    }
}
