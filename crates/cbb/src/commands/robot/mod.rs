//! `cbb robot`: one module per subcommand or group of them.

mod enroll;
mod invite;
mod life_cycle;
mod replay;
mod roster;
mod salvage;

use crate::context::CommandContext;
use crate::exit::CommandResult;

/// Enroll and manage robots
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Enroll(enroll::Arguments),
    Invite(invite::Arguments),
    List(life_cycle::ListArguments),
    Move(life_cycle::MoveArguments),
    Locate(life_cycle::LocateArguments),
    Suspend(life_cycle::SuspendArguments),
    Resume(life_cycle::ResumeArguments),
    Revoke(life_cycle::RevokeArguments),
    Retire(life_cycle::RetireArguments),
    Replay(replay::Arguments),
    Salvage(salvage::Arguments),
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    match arguments.command {
        Command::Enroll(arguments) => enroll::run(arguments, context).await,
        Command::Invite(arguments) => invite::run(arguments, context).await,
        Command::List(arguments) => life_cycle::run_list(arguments, context).await,
        Command::Move(arguments) => life_cycle::run_move(arguments, context).await,
        Command::Locate(arguments) => life_cycle::run_locate(arguments, context).await,
        Command::Suspend(arguments) => life_cycle::run_suspend(arguments, context).await,
        Command::Resume(arguments) => life_cycle::run_resume(arguments, context).await,
        Command::Revoke(arguments) => life_cycle::run_revoke(arguments, context).await,
        Command::Replay(arguments) => replay::run(arguments).await,
        Command::Salvage(arguments) => salvage::run(arguments, context).await,
        Command::Retire(arguments) => life_cycle::run_retire(arguments, context).await,
    }
}
