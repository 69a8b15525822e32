//! `cbb trust-root`.

use std::io::Write;

use cbb_api::Request;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};

/// Print the public keys against which this cluster's bundles verify
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  cbb trust-root > trust-root.json\n\nHand it to verifiers in advance, and separately from any bundle."
)]
pub struct Arguments {}

pub async fn run(_: Arguments, context: &CommandContext) -> CommandResult {
    let json = context.create_client()?.fetch_bytes(&Request::get(cbb_api::robots::TRUST_ROOT_PATH)).await?;
    std::io::stdout().write_all(&json)?;
    Ok(ExitStatus::Success)
}
