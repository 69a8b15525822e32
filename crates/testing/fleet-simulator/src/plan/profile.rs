//! Resolved robot settings. Robots with the same sequence of overrides share one profile.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use rand::{SeedableRng, rngs::SmallRng};

use crate::random::derive_seed;
use crate::scenario::settings::{EventType, RobotSettings, SettingsOverride, TargetKind, merge_settings};
use crate::scenario::{ScenarioError, flatten_message, require};
use crate::workload::payload::{PayloadGenerator, RecordingCache};

/// Settings in force for some robots, ready to use.
pub struct Profile {
    /// The settings.
    pub settings: RobotSettings,
    table: SettingsOverride,
    payloads: PayloadGenerator,
}

impl Profile {
    /// Generates event `event_index` of the robot with `content_seed`: writes its payload to
    /// `payload` and returns its type.
    pub fn generate_event(&self, content_seed: u64, event_index: u64, payload: &mut Vec<u8>) -> &EventType {
        let mut rng = SmallRng::seed_from_u64(derive_seed(content_seed, event_index));
        let event_type = self.settings.emission.types.choose(&mut rng);
        self.payloads.generate_payload(&mut rng, (content_seed >> 1) + event_index, payload);
        event_type
    }

    /// Returns whether `other` has the same keys in the section `name`.
    pub fn has_same_section(&self, other: &Self, name: &str) -> bool {
        self.table.get(name) == other.table.get(name)
    }

    /// Returns the type of the event that [`Self::generate_event`] generates.
    pub fn get_event_type(&self, content_seed: u64, event_index: u64) -> &EventType {
        self.settings.emission.types.choose(&mut SmallRng::seed_from_u64(derive_seed(content_seed, event_index)))
    }
}

/// Builds each distinct profile once.
pub struct ProfileBuilder {
    scenario_path: PathBuf,
    recordings: RecordingCache,
    by_table: BTreeMap<String, Arc<Profile>>,
    /// Keyed by the addresses of the base profile and of the overrides, which outlive the builder.
    by_address: BTreeMap<(usize, usize), Arc<Profile>>,
}

impl ProfileBuilder {
    /// Creates a builder that resolves file names relative to `scenario_path`.
    pub fn new(scenario_path: PathBuf) -> Self {
        Self {
            scenario_path,
            recordings: RecordingCache::default(),
            by_table: BTreeMap::new(),
            by_address: BTreeMap::new(),
        }
    }

    /// Returns `base`, or the defaults, with `overrides` applied.
    pub fn apply_overrides(
        &mut self,
        base: Option<&Arc<Profile>>,
        overrides: &SettingsOverride,
    ) -> Result<Arc<Profile>, ScenarioError> {
        let addresses = (base.map_or(0, |base| Arc::as_ptr(base).addr()), std::ptr::from_ref(overrides).addr());
        if let Some(profile) = self.by_address.get(&addresses) {
            return Ok(profile.clone());
        }
        let table = base.map_or_else(|| overrides.clone(), |base| merge_settings(&base.table, overrides));
        let key = table.to_string();
        let profile = match self.by_table.get(&key) {
            Some(profile) => profile.clone(),
            None => Arc::new(self.build_profile(table)?),
        };
        self.by_table.insert(key, profile.clone());
        self.by_address.insert(addresses, profile.clone());
        Ok(profile)
    }

    /// Returns every profile built so far.
    pub fn list_profiles(&self) -> impl Iterator<Item = &Arc<Profile>> {
        self.by_table.values()
    }

    fn build_profile(&mut self, table: SettingsOverride) -> Result<Profile, ScenarioError> {
        let settings: RobotSettings = (table.clone().try_into())
            .map_err(|error| ScenarioError::Invalid(format!("robot settings: {}", flatten_message(&error))))?;
        for (name, share) in [
            ("citations.share", settings.citations.share),
            ("movement.pose_share", settings.movement.pose_share),
            ("sender.duplicate_share", settings.sender.duplicate_share),
        ] {
            require!((0.0..=1.0).contains(&share), "{name} must be between 0 and 1, found {share}");
        }
        for target in settings.citations.targets.as_slice() {
            require!(
                (target.kind == TargetKind::Group) == target.group.is_some(),
                "citation target {:?}: `group` is required by and limited to kind `group`",
                target.kind
            );
        }
        let payloads = PayloadGenerator::new(&settings.payload, &self.scenario_path, &mut self.recordings)?;
        Ok(Profile { settings, table, payloads })
    }
}
