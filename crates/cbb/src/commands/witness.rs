//! `cbb witness`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context as _;
use cbb_evidence::TrustRoot;
use cbb_merkle::{LogPolicy, VerifierKey};
use cbb_platform::Platform;
use cbb_witness::{Witness, WitnessDirectory, WitnessKind, serve_witness};
use tokio::net::TcpListener;

use super::agent::listen_for_termination;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::read_text_file;
use crate::output::{ListFormat, print_json, print_line, print_table};

/// Cosign a fleet's transparency log, as a party outside its operator
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb witness init insurer.example/witness --data-dir witness
  cbb witness serve --data-dir witness --trust-root trust-root.json --listen 0.0.0.0:7480
  cbb witness reports --data-dir witness

The operator registers the key that `init` prints with `cbb log add-witness`.")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the witness's key, if it has none, and print its public half
    Init {
        /// The witness's name, such as insurer.example/witness
        name: String,
        /// Where the key and the state are kept
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Print the plain C2SP key, with which no verifier requires that the witness reads the leaves
        #[arg(long)]
        plain: bool,
    },
    /// Cosign the log's checkpoints, and read its leaves to detect history that is logged again
    Serve {
        /// The directory of `cbb witness init`
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Witness the log of the fleet with this trust root; may repeat
        #[arg(long = "trust-root", value_name = "FILE", required_unless_present = "log_keys")]
        trust_roots: Vec<PathBuf>,
        /// Witness the log with this verifier key, whose name is its origin; may repeat
        #[arg(long = "log-key", value_name = "KEY")]
        log_keys: Vec<VerifierKey>,
        /// The address to listen on; port 0 picks a free one
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
        listen: SocketAddr,
        /// Only cosign checkpoints, and neither read nor store leaves; register the key of `init --plain`
        #[arg(long)]
        plain: bool,
    },
    /// List the checkpoints that were refused; exit 1 if there is any
    Reports {
        /// The directory of `cbb witness init`
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
}

pub async fn run(arguments: Arguments) -> CommandResult {
    let platform = &Platform::system();
    match arguments.command {
        Command::Init { name, data_dir, plain } => {
            let directory = WitnessDirectory::create(platform, &data_dir, &name).map_err(BadInput::new)?;
            print_line(directory.get_signer().verifier_key().clone().with_leaf_reading(!plain))?;
        }
        Command::Serve { data_dir, trust_roots, mut log_keys, listen, plain } => {
            for path in trust_roots {
                let trust_root = TrustRoot::from_json(read_text_file(&path)?.as_bytes());
                log_keys.extend(
                    trust_root.map_err(|error| BadInput::new(format!("{}: {error}", path.display())))?.log.log_keys,
                );
            }
            let policy = LogPolicy { log_keys, ..LogPolicy::default() };
            policy.validate().map_err(BadInput::new)?;
            let kind = if plain { WitnessKind::CheckpointsOnly } else { WitnessKind::ReadsLeaves };
            let witness = Witness::new(
                WitnessDirectory::open(platform, &data_dir).map_err(BadInput::new)?,
                policy.log_keys,
                kind,
            )?;
            super::node::ignore_hangups()?;
            let termination = listen_for_termination()?;
            let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
            print_line(format!("Listening on http://{}", listener.local_addr()?))?;
            tokio::select! {
                () = serve_witness(listener, witness) => {}
                () = termination => {}
            }
        }
        Command::Reports { data_dir, format } => {
            let reports = WitnessDirectory::open(platform, &data_dir).map_err(BadInput::new)?.list_reports()?;
            match format {
                ListFormat::Json => print_json(&serde_json::json!({ "reports": reports }))?,
                ListFormat::Table if reports.is_empty() => print_line("No checkpoint has been refused.")?,
                ListFormat::Table => {
                    let rows = reports
                        .iter()
                        .map(|report| [format!("{:.0}", report.time), report.origin.clone(), report.detail.clone()]);
                    print_table(["TIME", "LOG", "DETAIL"], rows)?;
                }
            }
            if !reports.is_empty() {
                return Ok(ExitStatus::Failure);
            }
        }
    }
    Ok(ExitStatus::Success)
}
