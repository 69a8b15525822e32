//! Runs a search on the replicas, and loads its matches.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_control_state::Site;
use cbb_evidence::{Answer, Selection};
use cbb_format::SequenceRange;
use tokio::time::Instant;

use crate::loader::{EntrySet, Loader};
use crate::messages::NameField;
use crate::search::SearchFields;
use crate::session::Session;
use crate::site_scan::ScanOutcome;
use crate::{EventList, QueryError, Search, SearchOutput};

impl Session {
    pub(crate) async fn search(&self, search: &Search) -> Result<(Answer, EventList), QueryError> {
        let sites = self.resolve_sites(&search.selections).await?;
        let deadline = Instant::now() + search.timeout;
        let mut candidate_count = match search.output {
            // One match beyond the limit shows that there are more.
            SearchOutput::Events { limit, .. } => limit + 1,
            SearchOutput::Counts(_) => 0,
        };
        loop {
            let outcome = self.scan_sites(search, candidate_count, deadline).await?;
            if let Some(result) = self.load_matches(search, &sites, outcome).await? {
                return Ok(result);
            }
            candidate_count *= 4;
        }
    }

    /// Lists the matches among the candidates of `outcome`, which replicas chose by their estimates of times.
    /// Returns `None` if there can be further candidates, and too many of these lie outside the window.
    async fn load_matches(
        &self,
        search: &Search,
        sites: &[&Site],
        outcome: ScanOutcome,
    ) -> Result<Option<(Answer, EventList)>, QueryError> {
        let has_more_candidates = outcome.best.matches.len() == outcome.best.limit && !outcome.is_timed_out;
        // No robot is in the site at this time, so the matches are loaded without any coverage.
        let mut loader = Loader::new(self, sites[0], Selection::new(&sites[0].name, i64::MIN, i64::MIN));
        let (mut entries, mut positions) = (EntrySet::default(), BTreeSet::new());
        for found in &outcome.best.matches {
            entries.insert(found.stream.chain, SequenceRange::new(found.sequence, found.sequence), u32::MAX);
            positions.insert((found.stream.chain, found.sequence));
        }
        loader.load_entries(entries).await?;
        loader.load_cited_records().await?;
        let selection = search.selections[0].clone();
        let absent_types = loader.inspect_robots(move |_, robots| selection.list_absent_types(robots)).await;
        let unknown_types = self.list_names_unknown_everywhere(sites, NameField::Type, absent_types).await?;
        Arc::make_mut(&mut loader.header).unknown_types.clone_from(&unknown_types);
        let answer = loader.finish(cbb_evidence::assemble).await?;

        let is_shared = sites.iter().all(|site| site.time_zone == sites[0].time_zone);
        let time_zone = if is_shared { &sites[0].time_zone } else { "UTC" };
        let fields = SearchFields::new(time_zone, outcome.reasons, outcome.is_timed_out, &answer);
        let filters = Vec::from_iter(search.selections.iter().zip(sites).map(|(selection, site)| {
            search.create_filter(selection, &site.list_zone_maps(selection.from, selection.to))
        }));
        let (search, counts) = (search.clone(), outcome.counts);
        let list_matches = move || {
            let events = answer.loaded_events().filter(|event| positions.contains(&(event.chain(), event.sequence())));
            let matches = search.filter_events(&answer, &filters, events)?;
            if has_more_candidates
                && matches!(search.output, SearchOutput::Events { limit, .. } if matches.len() <= limit)
            {
                return Ok(None);
            }
            let list = search.create_list(SearchFields { unknown_types, ..fields }, matches, counts);
            Ok(Some((answer, list)))
        };
        self.platform.run_blocking(cbb_platform::WorkClass::Query, list_matches).await
    }

    /// Returns the site of each selection. Each named robot and zone must be known in one of them.
    async fn resolve_sites(&self, selections: &[Selection]) -> Result<Vec<&Site>, QueryError> {
        if let [selection] = selections {
            return Ok(vec![self.resolve_selection(selection).await?]);
        }
        let sites = selections.iter().map(|selection| self.find_permitted_site(&selection.site));
        let (sites, Selection { robots, zones, .. }) = (sites.collect::<Result<Vec<_>, _>>()?, &selections[0]);
        for name in robots {
            let history = &self.find_robot(name)?.site_history;
            if !sites.iter().any(|site| history.iter().any(|it| it.site == site.id)) {
                return Err(QueryError::NotFound(format!("robot {name:?} has never been in a searched site")));
            }
        }
        let unmapped = zones.iter().filter(|zone| !sites.iter().any(|site| site.zones.contains(*zone)));
        let unmapped = unmapped.cloned().collect();
        match self.list_names_unknown_everywhere(&sites, NameField::Zone, unmapped).await?.first() {
            Some(zone) => Err(QueryError::NotFound(format!(
                "unknown zone {zone:?}: neither a map nor a saved event of a searched site names it"
            ))),
            None => Ok(sites),
        }
    }

    async fn list_names_unknown_everywhere(
        &self,
        sites: &[&Site],
        field: NameField,
        mut names: Vec<String>,
    ) -> Result<Vec<String>, QueryError> {
        for site in sites {
            names = self.list_unknown_names(site, field, names).await?;
        }
        Ok(names)
    }
}
