//! `cbb robot invite`: one-use enrolment tokens, for one robot or a spreadsheet of them.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use cbb_api::access::{CreateEnrollmentTokens, CreatedTokens, ENROLLMENT_TOKENS_PATH, RobotPlacement};
use cbb_api::{Client, ClientConfig, Secret};
use cbb_convert::escape_formulas;

use super::roster::parse_roster;
use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::{parse_duration_seconds, read_text_file};
use crate::output::print_table;

/// Create one-use tokens with which robots enroll themselves, so that their private keys never leave them
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb robot invite cart-0412 --site plant > cart-0412.token
  cbb robot invite --csv fleet.csv --output tokens.csv

On the robot:
  cbb robot enroll --token-file cart-0412.token --robot-dir /var/lib/cbb-robot")]
pub struct Arguments {
    /// The robot's name
    #[arg(required_unless_present = "csv", conflicts_with = "csv", requires = "site")]
    name: Option<String>,
    /// The robot's site; with --csv, the site of a file that has no `site` column
    #[arg(long)]
    site: Option<String>,
    /// A CSV file with the columns `name` and `site`; other columns are ignored
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// With --csv, the CSV file to write, with the columns name, site and token
    #[arg(long, value_name = "FILE", requires = "csv")]
    output: Option<PathBuf>,
    /// With --csv, check and list the robots that the file describes, and create nothing
    #[arg(long, requires = "csv")]
    dry_run: bool,
    /// Allow robots that are already enrolled; using the token revokes their old keys
    #[arg(long)]
    replace: bool,
    /// The tokens' lifetime
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration_seconds)]
    expires_in: u64,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let robots = match &arguments.csv {
        Some(path) => parse_roster(&read_text_file(path)?, arguments.site.as_deref())
            .map_err(|error| BadInput::new(format!("{}: {error}", path.display())))?,
        None => Vec::from_iter(arguments.name.zip(arguments.site).map(|(name, site)| RobotPlacement { name, site })),
    };
    if arguments.csv.is_some() && arguments.output.is_none() && !arguments.dry_run {
        return Err(BadInput::new("--csv needs --output FILE for the tokens, or --dry-run").into());
    }
    let config = context.load_config()?;
    let Arguments { replace, dry_run, .. } = arguments;
    let request = CreateEnrollmentTokens { robots, replace, dry_run, lifetime_seconds: arguments.expires_in };
    let CreatedTokens { tokens, endpoints } = Client::new(&config)?.post_json(ENROLLMENT_TOKENS_PATH, &request).await?;
    if dry_run {
        print_table(["ROBOT", "SITE"], request.robots.into_iter().map(|robot| [robot.name, robot.site]))?;
        return Ok(ExitStatus::Success);
    }
    let config = ClientConfig { endpoints, ..config };
    let invitations =
        tokens.into_iter().map(|created| ClientConfig { token: Some(created.token), ..config.clone() }.to_invitation());
    match &arguments.output {
        Some(path) => {
            write_tokens(path, &request.robots, invitations)
                .with_context(|| format!("cannot write {}", path.display()))?;
            println!("Wrote {} one-use tokens to {}.", request.robots.len(), path.display());
        }
        None => invitations.for_each(|invitation| println!("{}", invitation.expose_text())),
    }
    Ok(ExitStatus::Success)
}

fn write_tokens(
    path: &Path,
    robots: &[RobotPlacement],
    invitations: impl Iterator<Item = Secret>,
) -> anyhow::Result<()> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["name", "site", "token"])?;
    for (robot, invitation) in robots.iter().zip(invitations) {
        writer.write_record([
            &*escape_formulas(&robot.name),
            &*escape_formulas(&robot.site),
            invitation.expose_text(),
        ])?;
    }
    Ok(cbb_api::write_secret_file(path, &writer.into_inner()?)?)
}
