//! Answers from an exported bundle, without a cluster.

use std::path::PathBuf;

use cbb_api::query::SelectionRequest;
use cbb_evidence::{Answer, DecodeOptions, Selection};
use cbb_http::query::convert_selection;

use crate::commands::verify::open_bundle;
use crate::exit::BadInput;
use crate::selection::SelectionArguments;

/// The bundle that replaces the cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Offline")]
pub struct BundleArguments {
    /// Answer from this bundle, after verifying it. The selection defaults to the bundle's
    #[arg(long, value_name = "FILE", requires = "trust_root")]
    bundle: Option<PathBuf>,
    /// The trust root that --bundle is verified against
    #[arg(long, value_name = "FILE", requires = "bundle")]
    trust_root: Option<PathBuf>,
}

impl BundleArguments {
    /// Verifies the bundle, if one was given, and returns its answer.
    pub fn open_answer(&self) -> anyhow::Result<Option<Answer>> {
        let Some((bundle, trust_root)) = self.bundle.as_ref().zip(self.trust_root.as_ref()) else {
            return Ok(None);
        };
        Ok(Some(open_bundle(bundle, trust_root, DecodeOptions::default())?.answer))
    }
}

/// Returns the request that means `selection`.
pub fn describe_selection(selection: &Selection) -> SelectionRequest {
    SelectionRequest {
        zones: selection.zones.clone(),
        near: selection.near.map(|circle| cbb_api::query::Circle { x: circle.x, y: circle.y, radius: circle.radius }),
        robots: selection.robots.clone(),
        types: selection.types.clone(),
        include_system: selection.include_system,
        include_all_context: selection.include_all_context,
        ..SelectionRequest::new(&selection.site, selection.from, selection.to)
    }
}

/// Returns the selection that `arguments` give, with the bundle's own in place of those omitted.
pub fn resolve_selection(answer: &Answer, arguments: &SelectionArguments) -> Result<Selection, BadInput> {
    if arguments.date.is_some() && arguments.from.is_none() && arguments.to.is_none() {
        return Err(BadInput::new("--date needs --from or --to, because a bundle has its own window"));
    }
    let header = answer.get_header();
    let own = &header.selection;
    let defaults = describe_selection(own);
    let request = arguments.to_request_with_defaults(Some(&defaults))?;
    check_robot_names(answer, &request.robots).map_err(BadInput::new)?;
    convert_selection(&request, &header.site.time_zone).map_err(BadInput::new)
}

/// Checks that a bundle's `answer` knows each of `names`.
pub fn check_robot_names(answer: &Answer, names: &[String]) -> Result<(), String> {
    let is_known = |name: &&String| {
        answer.get_header().selection.robots.contains(name)
            || answer.get_robots().iter().any(|robot| robot.get_record().name == **name)
    };
    match names.iter().find(|name| !is_known(name)) {
        Some(name) => Err(format!("unknown robot {name:?}: the bundle does not list it")),
        None => Ok(()),
    }
}

/// Narrows a bundle's answer to the selection that `arguments` give.
pub fn select_answer(answer: Answer, arguments: &SelectionArguments) -> Result<Answer, BadInput> {
    let selection = resolve_selection(&answer, arguments)?;
    let is_same = selection == answer.get_header().selection;
    let answer = if is_same { answer } else { answer.reselect(selection).map_err(BadInput::new)? };
    let inherits_area = arguments.zones.is_empty() && arguments.near.is_none();
    let is_elsewhere = |name: &&String| answer.get_summary().elsewhere.contains(name);
    match arguments.robots.iter().filter(|_| inherits_area).find(is_elsewhere) {
        Some(name) => Err(BadInput::new(format!(
            "the bundle lacks the events of robot {name:?}, which was elsewhere than in the bundle's area; \
             name that area with --zone or --near to see the robot's coverage"
        ))),
        None => Ok(answer),
    }
}
