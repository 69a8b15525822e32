//! One module per subcommand. Each has `Arguments` and `run`.

mod agent;
mod archive;
mod audit;
mod backup;
mod bench;
mod bootstrap;
mod bridge;
mod capture;
mod case;
mod cluster;
mod completions;
mod demo;
mod diff;
mod discover;
mod erase;
mod event_list;
mod explain;
mod export;
mod findings;
mod gap;
mod hold;
mod log;
mod login;
mod node;
mod node_import;
mod node_operations;
mod placement;
mod query;
mod report;
mod retention;
mod robot;
mod scan;
mod scrub;
mod search;
mod sim;
mod site;
mod status;
mod table;
mod tail;
mod token;
mod trigger;
mod trust_root;
mod verify;
mod view;
mod witness;

use crate::context::CommandContext;
use crate::exit::CommandResult;
use crate::logging::{initialize_command_logging, initialize_service_logging};

/// The subcommands, in the order of `--help`. Each is described by its `Arguments`.
#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Cluster(cluster::Arguments),
    Status(status::Arguments),
    Site(site::Arguments),
    Robot(robot::Arguments),
    Agent(agent::Arguments),
    Bridge(bridge::Arguments),
    Verify(verify::Arguments),
    Diff(diff::Arguments),
    Query(query::Arguments),
    Search(search::Arguments),
    Scan(scan::Arguments),
    Table(table::Arguments),
    Tail(tail::Arguments),
    Explain(explain::Arguments),
    Capture(capture::Arguments),
    Export(export::Arguments),
    View(view::Arguments),
    Report(report::Arguments),
    Trigger(trigger::Arguments),
    Case(case::Arguments),
    Findings(findings::Arguments),
    TrustRoot(trust_root::Arguments),
    Log(log::Arguments),
    Witness(witness::Arguments),
    Init(bootstrap::InitArguments),
    Join(bootstrap::JoinArguments),
    Provision(bootstrap::provision::Arguments),
    FoundingSecret(bootstrap::provision::SecretArguments),
    Node(node::Arguments),
    Placement(placement::Arguments),
    Hold(hold::Arguments),
    Retention(retention::Arguments),
    Erase(erase::Arguments),
    Archive(archive::Arguments),
    Scrub(scrub::Arguments),
    Backup(backup::BackupArguments),
    Restore(backup::RestoreArguments),
    Gap(gap::Arguments),
    Token(token::Arguments),
    Login(login::Arguments),
    Audit(audit::Arguments),
    Discover(discover::Arguments),
    Sim(sim::Arguments),
    Bench(bench::Arguments),
    Completions(completions::Arguments),
}

/// Runs `command` to completion.
pub fn run_command(command: Command, context: &CommandContext) -> CommandResult {
    if matches!(command, Command::Sim(_) | Command::Bench(_)) {
        // An audit bounds its own windows, and temporary files would compete with the nodes that it measures.
        cbb_spill::set_limits(cbb_spill::Limits { heap_bytes: u64::MAX, ..Default::default() });
    }
    let runtime = match &command {
        Command::Node(arguments) if arguments.operation.is_none() => node::build_runtime(context)?,
        // A robot has few cores and little memory to spare.
        Command::Agent(_) | Command::Bridge(_) => {
            crate::allocator::disable_page_retention();
            crate::allocator::release_executable_pages();
            initialize_service_logging("warn", false);
            // The allocator would round each thread's heap up to huge pages. A refusal only costs memory.
            let _ = rustix::thread::disable_transparent_huge_pages(true);
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(1).enable_all().build()?
        }
        // Hundreds of partitions can share a machine, and robots have their own threads.
        Command::Sim(_) => {
            initialize_command_logging();
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(2).enable_all().build()?
        }
        Command::Witness(_) => {
            initialize_service_logging("warn", false);
            tokio::runtime::Runtime::new()?
        }
        _ => {
            initialize_command_logging();
            tokio::runtime::Runtime::new()?
        }
    };
    let result = runtime.block_on(dispatch_command(command, context));
    // A blocking read of stdin must not delay the exit. Shutting down in the background would detach threads
    // while they end, which can crash in glibc's `pthread_detach`.
    std::mem::forget(runtime);
    result
}

async fn dispatch_command(command: Command, context: &CommandContext) -> CommandResult {
    match command {
        Command::Cluster(arguments) => cluster::run(arguments, context).await,
        Command::Status(arguments) => status::run(arguments, context).await,
        Command::Site(arguments) => site::run(arguments, context).await,
        Command::Agent(arguments) => agent::run(arguments).await,
        Command::Bridge(arguments) => bridge::run(arguments).await,
        Command::Robot(arguments) => robot::run(arguments, context).await,
        Command::Verify(arguments) => verify::run(arguments, context).await,
        Command::Diff(arguments) => diff::run(&arguments),
        Command::Query(arguments) => query::run(arguments, context).await,
        Command::Search(arguments) => search::run(arguments, context).await,
        Command::Scan(arguments) => scan::run(arguments, context).await,
        Command::Table(arguments) => table::run(arguments, context).await,
        Command::Tail(arguments) => tail::run(arguments, context).await,
        Command::Explain(arguments) => explain::run(arguments, context).await,
        Command::Erase(arguments) => erase::run(arguments, context).await,
        Command::Capture(arguments) => capture::run(arguments, context).await,
        Command::Export(arguments) => export::run(arguments, context).await,
        Command::View(arguments) => view::run(arguments, context).await,
        Command::Report(arguments) => report::run(arguments).await,
        Command::Trigger(arguments) => trigger::run(arguments, context).await,
        Command::Case(arguments) => case::run(arguments, context).await,
        Command::Findings(arguments) => findings::run(arguments, context).await,
        Command::Log(arguments) => log::run(arguments, context).await,
        Command::Witness(arguments) => witness::run(arguments).await,
        Command::TrustRoot(arguments) => trust_root::run(arguments, context).await,
        Command::Init(arguments) => bootstrap::run_init(arguments, context).await,
        Command::Join(arguments) => bootstrap::run_join(arguments, context).await,
        Command::Provision(arguments) => bootstrap::provision::run(arguments).await,
        Command::FoundingSecret(arguments) => bootstrap::provision::write_secret(arguments),
        Command::Node(arguments) => node::run(arguments, context).await,
        Command::Placement(arguments) => placement::run(arguments, context).await,
        Command::Hold(arguments) => hold::run(arguments, context).await,
        Command::Retention(arguments) => retention::run(arguments, context).await,
        Command::Archive(arguments) => archive::run(arguments, context).await,
        Command::Scrub(arguments) => scrub::run(arguments, context).await,
        Command::Backup(arguments) => backup::run_backup(arguments, context).await,
        Command::Restore(arguments) => backup::run_restore(arguments, context).await,
        Command::Gap(arguments) => gap::run(arguments, context).await,
        Command::Token(arguments) => token::run(arguments, context).await,
        Command::Login(arguments) => login::run(arguments, context).await,
        Command::Audit(arguments) => audit::run(arguments, context).await,
        Command::Discover(arguments) => discover::run(arguments, context).await,
        Command::Demo(arguments) => demo::run(arguments, context).await,
        Command::Sim(arguments) => sim::run(arguments, context).await,
        Command::Bench(arguments) => bench::run(arguments, context).await,
        Command::Completions(arguments) => completions::run(arguments, context).await,
    }
}
