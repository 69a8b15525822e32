//! `cbb site`.

use std::path::PathBuf;

use cbb_api::sites::{SITES_PATH, SiteInfo, SiteList, SiteSettings, UPDATE_SITE_PATH};

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::input::{parse_label, read_text_file};
use crate::output::{ListFormat, print_json, print_table};

/// Create, change and list sites
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb site create plant --time-zone Europe/Berlin --map plant.geojson
  cbb site update plant --backlog-bytes-per-second 20000000
  cbb site list")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Register a site
    Create(SettingsArguments),
    /// Change the given settings of a site
    Update(SettingsArguments),
    /// List the sites
    List {
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
}

#[derive(clap::Args)]
struct SettingsArguments {
    /// The site's name
    site: String,
    /// The IANA time zone in which local times are read; a new site has UTC
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
    /// A GeoJSON FeatureCollection whose features have a `zone` or `name` property; events may name other zones
    #[arg(long, value_name = "FILE")]
    map: Option<PathBuf>,
    /// How far a robot's wall clock may be off before that is a finding, in a boot that never connects; a new site has 2000
    #[arg(long, value_name = "MILLISECONDS")]
    clock_error_bound_ms: Option<u32>,
    /// The limit on the site's backlog upload rate; 0 is unlimited
    #[arg(long, value_name = "BYTES")]
    backlog_bytes_per_second: Option<u64>,
    /// Keep the site's data on nodes with this label; may repeat
    #[arg(long = "placement-label", value_name = "KEY=VALUE", value_parser = parse_label)]
    placement_labels: Option<Vec<(String, String)>>,
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let client = context.create_client()?;
    let (path, verb, arguments) = match arguments.command {
        Command::Create(arguments) => (SITES_PATH, "Created", arguments),
        Command::Update(arguments) => (UPDATE_SITE_PATH, "Updated", arguments),
        Command::List { format } => {
            return print_sites(&client.get_json(SITES_PATH).await?, format);
        }
    };
    let settings = SiteSettings {
        name: arguments.site,
        time_zone: arguments.time_zone,
        map: arguments.map.as_deref().map(read_text_file).transpose()?,
        clock_error_bound_ms: arguments.clock_error_bound_ms,
        backlog_bytes_per_second: arguments.backlog_bytes_per_second,
        placement_labels: arguments.placement_labels.map(FromIterator::from_iter),
    };
    let site: SiteInfo = client.post_json(path, &settings).await?;
    println!("{verb} site {:?}: time zone {}, {} zones.", site.name, site.time_zone, site.zones.len());
    Ok(ExitStatus::Success)
}

fn print_sites(list: &SiteList, format: ListFormat) -> CommandResult {
    let format_row = |site: &SiteInfo| {
        [site.name.clone(), site.time_zone.clone(), site.robot_count.to_string(), site.zones.len().to_string()]
    };
    match format {
        ListFormat::Json => print_json(list)?,
        ListFormat::Table => print_table(["SITE", "TIME ZONE", "ROBOTS", "ZONES"], list.sites.iter().map(format_row))?,
    }
    Ok(ExitStatus::Success)
}
