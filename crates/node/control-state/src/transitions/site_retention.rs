//! Resolves and changes the retention rules of each site.

use std::sync::Arc;

use cbb_format::SiteId;

use crate::site_retention::SiteRetention;
use crate::{Command, CommandError, ControlState, RetentionChange, RetentionCommand, RetentionGrace, RetentionRules};

impl ControlState {
    /// Whether the fleet or a site has a rule.
    pub fn has_retention_rule(&self) -> bool {
        !self.retention.rules.is_empty() || self.site_retention.values().any(|site| !site.rules.is_empty())
    }

    /// Returns the rules for the events of `site`, or the fleet's rules if `site` is `None`. A rule for a named type
    /// overrides a rule for all other types. Between two rules of the same kind, the site's rule overrides the fleet's
    /// rule.
    pub fn resolve_rules(&self, site: Option<SiteId>) -> RetentionRules {
        let mut rules = RetentionRules::clone(&self.retention.rules);
        if let Some(own) = site.and_then(|site| self.site_retention.get(&site)) {
            rules.type_max_ages.extend(own.rules.type_max_ages.clone());
            rules.default_max_age = own.rules.default_max_age.or(rules.default_max_age);
        }
        rules
    }

    fn get_grace(&self, site: Option<SiteId>) -> &RetentionGrace {
        site.and_then(|site| self.site_retention.get(&site)).map_or(&self.retention_grace, |own| &own.grace)
    }

    /// As [`Self::resolve_rules`], for scheduled retention at `time`.
    pub fn resolve_scheduled_rules(&self, site: Option<SiteId>, time: i64) -> RetentionRules {
        self.get_grace(site).get_scheduled_rules(&self.resolve_rules(site), time)
    }

    /// Returns when scheduled retention starts to apply all rules of all sites, unless it does at `time`.
    pub fn find_grace_end(&self, time: i64) -> Option<i64> {
        let sites = self.site_retention.keys().copied().map(Some).chain([None]);
        sites.filter_map(|site| self.get_grace(site).get_end(&self.resolve_rules(site), time)).max()
    }

    pub(crate) fn change_site_rules(&mut self, site: SiteId, change: &RetentionChange) -> Result<(), CommandError> {
        self.sites.get(site).ok_or_else(|| CommandError::not_found("site", site))?;
        let create_state = || SiteRetention { rules: Arc::default(), grace: self.retention_grace.clone() };
        Arc::make_mut(&mut self.site_retention.entry(site).or_insert_with(create_state).rules).apply_change(change)?;
        self.retention.change_count += 1;
        Ok(())
    }

    /// Starts a grace period at `time` for each site whose rules differ from those in `earlier`.
    pub(crate) fn start_site_grace_periods(&mut self, earlier: &Self, time: i64) {
        for site in Vec::from_iter(self.site_retention.keys().copied()) {
            let earlier_rules = earlier.resolve_rules(Some(site));
            if earlier_rules != self.resolve_rules(Some(site)) {
                self.site_retention[&site].grace.start_period(earlier_rules.into(), time);
            }
        }
    }

    /// Returns the commands after which each site that has rules in either history keeps whatever `superseded` keeps of it.
    pub(crate) fn list_site_rule_extensions(&self, superseded: &Self) -> Vec<Command> {
        let mut commands = Vec::new();
        for old in superseded.sites.iter() {
            let Some(site) = self.sites.get_by_name(&old.name).map(|site| site.id) else { continue };
            if self.site_retention.contains_key(&site) || superseded.site_retention.contains_key(&old.id) {
                for change in self.resolve_rules(Some(site)).list_extensions(&superseded.resolve_rules(Some(old.id))) {
                    // Without a rule of the site, that of the fleet would apply.
                    let change =
                        RetentionChange { max_age_seconds: change.max_age_seconds.or(Some(u64::MAX)), ..change };
                    commands.push(Command::Retention(RetentionCommand::ChangeSiteRules { site, change, time: None }));
                }
            }
        }
        commands
    }
}
