//! The SELECTION arguments that several commands share.

use cbb_api::query::{Circle, SelectionRequest};

use crate::exit::BadInput;
use crate::relative_time::{is_relative, resolve_time};

/// A site, a time window and optional filters.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Selection")]
pub struct SelectionArguments {
    /// The site to investigate
    #[arg(long)]
    pub site: Option<String>,
    /// Start of the window: RFC 3339, a date or a time such as 14:02:10 in the site's time zone, or a time before now such as -5min
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub from: Option<String>,
    /// End of the window, inclusive; a date includes its whole day [default: now, if --from is a time before now]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub to: Option<String>,
    /// The date of --from and --to when they are times of day
    #[arg(long, value_name = "YYYY-MM-DD")]
    pub date: Option<String>,
    /// Select the robots that were in this zone; may repeat
    #[arg(long = "zone", value_name = "ZONE")]
    pub zones: Vec<String>,
    /// Select the robots that came within RADIUS of a point
    #[arg(long, value_name = "X,Y,RADIUS", value_parser = parse_circle, allow_hyphen_values = true)]
    pub near: Option<Circle>,
    /// Select only this robot; may repeat
    #[arg(long = "robot", value_name = "NAME")]
    pub robots: Vec<String>,
    /// Select only events of this type; may repeat
    #[arg(long = "type", value_name = "TYPE")]
    pub types: Vec<String>,
    /// Also list the recorder's own cbb.* entries
    #[arg(long)]
    pub include_system: bool,
    /// List every cited event as context, also when reading them costs many times the result
    #[arg(long = "all-context")]
    pub include_all_context: bool,
}

impl SelectionArguments {
    /// Returns the request. `--site`, `--from` and `--to` are required.
    pub fn to_request(&self) -> Result<SelectionRequest, BadInput> {
        self.to_request_with_defaults(None)
    }

    /// Returns the request, taking from `defaults` whatever was not given.
    pub fn to_request_with_defaults(&self, defaults: Option<&SelectionRequest>) -> Result<SelectionRequest, BadInput> {
        let require = |option: &str, value: &Option<String>, default: Option<&String>| {
            let value = value.as_ref().or(default).cloned();
            value.ok_or_else(|| {
                BadInput::new(format!("{option} is missing: a selection needs --site SITE --from TIME --to TIME"))
            })
        };
        let choose_list = |given: &Vec<String>, default: Option<&Vec<String>>| {
            default.filter(|_| given.is_empty()).unwrap_or(given).clone()
        };
        let resolve = |option: &str, text: String| {
            resolve_time(&text).map_err(|message| BadInput::new(format!("{option} {message}")))
        };
        let to = self.to.clone().or_else(|| self.from.as_deref().is_some_and(is_relative).then(|| "now".to_owned()));
        Ok(SelectionRequest {
            site: require("--site", &self.site, defaults.map(|selection| &selection.site))?,
            from: resolve("--from", require("--from", &self.from, defaults.map(|selection| &selection.from))?)?,
            to: resolve("--to", require("--to", &to, defaults.map(|selection| &selection.to))?)?,
            date: self.date.clone(),
            zones: choose_list(&self.zones, defaults.map(|selection| &selection.zones)),
            near: self.near.or(defaults.and_then(|defaults| defaults.near)),
            robots: choose_list(&self.robots, defaults.map(|selection| &selection.robots)),
            types: choose_list(&self.types, defaults.map(|selection| &selection.types)),
            include_system: self.include_system || defaults.is_some_and(|defaults| defaults.include_system),
            include_all_context: self.include_all_context
                || defaults.is_some_and(|defaults| defaults.include_all_context),
        })
    }
}

fn parse_circle(text: &str) -> Result<Circle, String> {
    let numbers: Result<Vec<f64>, _> = text.split(',').map(|part| part.trim().parse()).collect();
    match numbers.as_deref() {
        Ok(&[x, y, radius]) if [x, y, radius].iter().all(|value| value.is_finite()) && radius >= 0.0 => {
            Ok(Circle { x, y, radius })
        }
        _ => Err("expected three finite numbers X,Y,RADIUS with RADIUS >= 0".into()),
    }
}
