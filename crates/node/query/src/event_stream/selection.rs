//! Which events a reader gets: its filter, within the caller's sites.

use std::collections::{BTreeMap, BTreeSet};

use cbb_control_state::{ControlState, Robot};
use cbb_evidence::{Event, Selection};
use cbb_format::{ShardId, SiteId};

use crate::evaluation::session::QuerySession;
use crate::{EventFilter, QueryError};

/// The conditions of a stream. An event must meet all that are set.
#[derive(Clone, Debug)]
pub struct StreamFilter {
    site: Option<String>,
    robots: Vec<String>,
    events: EventFilter,
}

impl StreamFilter {
    /// Creates a filter. `fields` are conditions as a search has them.
    pub fn new(
        site: Option<String>,
        robots: Vec<String>,
        types: Vec<String>,
        fields: &[String],
        is_urgent: bool,
    ) -> Result<Self, QueryError> {
        let selection = Selection { robots, types, ..Selection::default() };
        selection.validate().map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        let fields = fields.iter().map(|text| text.parse()).collect::<Result<_, _>>()?;
        let events = EventFilter { types: selection.types, fields, is_urgent, ..EventFilter::default() };
        Ok(Self { site, robots: selection.robots, events })
    }

    /// Adds the fields at `paths` to each event.
    pub fn select_fields(&mut self, paths: &[String]) -> Result<(), QueryError> {
        self.events.selected_paths = crate::matching::filter::parse_selected_paths(paths)?;
        Ok(())
    }

    pub(super) fn check_names(&self, session: &QuerySession) -> Result<(), QueryError> {
        self.site.as_deref().map(|name| session.find_permitted_site(name)).transpose()?;
        let selection = StreamSelection::new(session, self);
        for name in &selection.robots {
            if !selection.contains_robot(session.find_robot(name)?) {
                let site = self.site.as_deref().unwrap_or_default();
                return Err(QueryError::NotFound(format!("robot {name:?} has never been in site {site:?}")));
            }
        }
        Ok(())
    }
}

/// A [`StreamFilter`] on one version of the registry.
pub(super) struct StreamSelection {
    sites: BTreeMap<SiteId, String>,
    /// Empty for all robots of `sites`.
    robots: BTreeSet<String>,
    pub(super) events: EventFilter,
}

impl StreamSelection {
    pub(super) fn new(session: &QuerySession, filter: &StreamFilter) -> Self {
        let is_selected = |name: &String| {
            session.sites.contains(name) && filter.site.as_ref().is_none_or(|selected| selected == name)
        };
        let sites = session.state.sites.iter().filter(|site| is_selected(&site.name));
        let sites = BTreeMap::from_iter(sites.map(|site| (site.id, site.name.clone())));
        let robots = session.state.robots.expand_names(&filter.robots, &Vec::from_iter(sites.keys().copied()));
        Self { sites, robots: robots.into_iter().collect(), events: filter.events.clone() }
    }

    /// Whether an event of `robot` can be selected.
    pub(super) fn contains_robot(&self, robot: &Robot) -> bool {
        !robot.is_recorder
            && (self.robots.is_empty() || self.robots.contains(&robot.name))
            && robot.site_history.iter().any(|interval| self.sites.contains_key(&interval.site))
    }

    /// Returns the shards whose trees can list a selected robot. The trees from before a split belong to the parent.
    pub(super) fn list_shards(&self, state: &ControlState) -> BTreeSet<ShardId> {
        let has_robot = |shard: &ShardId| state.robots.iter_shard(*shard).any(|robot| self.contains_robot(robot));
        let list_ancestors = |shard| std::iter::successors(Some(shard), |child| state.shards.get(*child)?.parent);
        state.shards.iter().map(|shard| shard.id).filter(has_robot).flat_map(list_ancestors).collect()
    }

    /// Returns the selected site at which `event` can have happened. If its bounds include a move, that is the later one.
    pub(super) fn find_site<'a>(&self, event: &Event<'a>) -> Option<&'a str> {
        let sites = event.robot_record().iter_sites(event.stated_interval());
        let site = sites.filter(|name| self.sites.values().any(|selected| selected == name)).last();
        site.filter(|_| !event.is_hidden() && !event.is_withheld())
    }
}
