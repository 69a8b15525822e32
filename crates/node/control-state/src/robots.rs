//! Robots, with the history of their sites, keys and chains.

use std::sync::Arc;

use cbb_format::{ChainId, KeyId, PublicKey, RobotId, ShardId, SiteId, StreamKey};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use crate::index::MultiIndex;
use crate::names::{RECORDER_NAME_PREFIX, validate_length};
use crate::{CommandError, MAX_NOTE_BYTES};

/// The load of a robot whose enrolment states none, in events per second.
pub const DEFAULT_ROBOT_LOAD: u32 = 150;
/// The most keys of one robot, revoked ones included.
pub const MAX_KEYS_PER_ROBOT: usize = 4096;
/// The most chains of one robot. Recorder robots have no limit.
pub const MAX_CHAINS_PER_ROBOT: usize = 4096;
/// The reason for which a new enrolment revokes a robot's earlier keys.
pub(crate) const REPLACEMENT_REASON: &str = "replaced by a new enrolment";
const SHARD_PAGE_LENGTH: u32 = 512;

/// The start of a robot's placement in a site. It lasts until the next one, or until retirement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteInterval {
    pub site: SiteId,
    pub since: i64,
}

/// When and why a key was revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub time: i64,
    pub reason: String,
}

/// A signing key of a robot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RobotKey {
    pub id: KeyId,
    pub public_key: PublicKey,
    pub added_at: i64,
    pub revocation: Option<Revocation>,
}

/// A chain that belongs to a robot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RobotChain {
    pub id: ChainId,
    pub registered_at: i64,
}

/// A writer of chains: a robot, a controller, a door or a bridge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Robot {
    pub id: RobotId,
    pub name: String,
    /// Whether this is the hidden robot that holds a shard's Merkle leaves. It has no site or keys.
    pub is_recorder: bool,
    pub shard: ShardId,
    /// The expected events per second, which placement balances.
    pub load: u32,
    /// The sites of the robot, ordered by `since`.
    pub site_history: Vec<SiteInterval>,
    /// The keys, oldest first.
    pub keys: Vec<RobotKey>,
    /// The chains, in the order of their registration.
    pub chains: Vec<RobotChain>,
    /// The start of the robot's service.
    pub enrolled_at: i64,
    pub retired_at: Option<i64>,
}

/// Returns the shard load of a robot with `event_rate`. Seals and connections do not depend on the
/// rate, and are about half the cost of a robot at [`DEFAULT_ROBOT_LOAD`].
pub(crate) fn compute_shard_load(event_rate: u32) -> u64 {
    event_rate.midpoint(DEFAULT_ROBOT_LOAD).into()
}

impl Robot {
    /// Returns the robot's latest site, or `None` for a recorder robot.
    pub fn get_site(&self) -> Option<SiteId> {
        self.site_history.last().map(|site_interval| site_interval.site)
    }

    /// Returns the name in the robot's genesis entries, which is its own unless it is a namesake.
    pub fn get_genesis_name(&self) -> &str {
        cbb_format::get_genesis_name(&self.name)
    }

    /// Returns the key with `id`.
    pub fn get_key(&self, id: KeyId) -> Option<&RobotKey> {
        self.keys.iter().find(|key| key.id == id)
    }

    /// Whether the chain with `id` is registered for the robot.
    pub fn has_chain(&self, id: ChainId) -> bool {
        self.chains.iter().any(|chain| chain.id == id)
    }

    /// Whether the robot was placed in `site` at any time from `from` to `to`, both inclusive.
    pub fn was_in_site(&self, site: SiteId, from: i64, to: i64) -> bool {
        let ends = self.site_history.iter().skip(1).map(|next| next.since);
        let ends = ends.chain([self.retired_at.unwrap_or(i64::MAX)]);
        self.site_history
            .iter()
            .zip(ends)
            .any(|(site_interval, end)| site_interval.site == site && site_interval.since <= to && from <= end)
    }

    /// Whether the events that the robot recorded from `from` to `to` can belong to `site`. Those from
    /// before its enrolment belong to its first site, and those from after its retirement to its last.
    pub fn can_have_events_in(&self, site: SiteId, from: i64, to: i64) -> bool {
        let service_end = self.retired_at.unwrap_or(i64::MAX);
        let service_start = self.site_history.first().map_or(i64::MIN, |site_interval| site_interval.since);
        self.was_in_site(site, from.min(service_end), to.max(service_start))
    }

    /// Returns the load that the robot adds to its shard.
    pub(crate) fn get_active_load(&self) -> u64 {
        if self.retired_at.is_some() || self.is_recorder { 0 } else { compute_shard_load(self.load) }
    }

    pub(crate) fn check_not_before_last_move(&self, time: i64) -> Result<(), CommandError> {
        match self.site_history.last() {
            None => Err(CommandError::Conflict(format!("{} is a recorder robot", self.name))),
            Some(site_interval) if time < site_interval.since => Err(CommandError::invalid(
                "time",
                format!("{time} is before {}, when robot {} entered its current site", site_interval.since, self.name),
            )),
            Some(_) => Ok(()),
        }
    }
}

/// The argument of [`crate::Command::EnrollRobot`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    pub name: String,
    pub site: SiteId,
    pub public_key: PublicKey,
    /// The robot's first chain, if its genesis entry exists already.
    pub chain: Option<ChainId>,
    /// The start of the robot's service in `site`. It may lie in the past.
    pub time: i64,
    /// The expected events per second; see [`DEFAULT_ROBOT_LOAD`].
    pub load: u32,
}

/// The table of robots. Its indexes are rebuilt on deserialization.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Robot>")]
pub struct Robots {
    pub(crate) by_id: OrdMap<RobotId, Arc<Robot>>,
    by_name: OrdMap<Arc<str>, RobotId>,
    by_key: OrdMap<KeyId, RobotId>,
    by_chain: OrdMap<ChainId, RobotId>,
    by_shard: MultiIndex<ShardId, RobotId>,
    pub(crate) by_site: MultiIndex<SiteId, RobotId>,
    /// The shard of each robot, in pages of consecutive ids. Unlike `by_id`, it fits a core's cache.
    shard_pages: OrdMap<u32, Arc<[Option<ShardId>; SHARD_PAGE_LENGTH as usize]>>,
}

impl Serialize for Robots {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl From<Vec<Robot>> for Robots {
    fn from(robots: Vec<Robot>) -> Self {
        let mut table = Self::default();
        robots.into_iter().for_each(|robot| table.insert(robot));
        table
    }
}

impl Robots {
    /// Returns the robot with `id`.
    pub fn get(&self, id: RobotId) -> Option<&Arc<Robot>> {
        self.by_id.get(&id)
    }

    /// Returns the robot called `name`. Recorder robots are not found by name.
    pub fn get_by_name(&self, name: &str) -> Option<&Arc<Robot>> {
        self.get(*self.by_name.get(name)?)
    }

    /// Iterates over the robot called `genesis_name`, and then over its namesakes.
    pub fn iter_namesakes<'a>(&'a self, genesis_name: &str) -> impl Iterator<Item = &'a Arc<Robot>> {
        let [start, end] = ['0', 'g'].map(|digit| Arc::<str>::from(format!("{genesis_name}~{digit}")));
        let namesakes = self.by_name.range(start..end).filter_map(|(_, id)| self.get(*id));
        let namesakes = namesakes.filter(move |robot| robot.get_genesis_name() == genesis_name);
        self.get_by_name(genesis_name).into_iter().chain(namesakes)
    }

    /// Replaces each of `names` by the robots of that name, namesakes included, which have been in one of `sites`.
    /// A name without such a robot stays.
    pub fn expand_names(&self, names: &[String], sites: &[SiteId]) -> Vec<String> {
        let mut expanded = Vec::new();
        for name in names {
            let robots = self
                .iter_namesakes(name)
                .filter(|namesake| namesake.site_history.iter().any(|interval| sites.contains(&interval.site)));
            let namesakes = Vec::from_iter(robots.map(|robot| &robot.name));
            expanded.extend(namesakes.is_empty().then(|| name.clone()));
            expanded.extend(namesakes.into_iter().filter(|other| *other == name || !names.contains(other)).cloned());
        }
        expanded
    }

    /// Returns the robot that last added the key with `id`, also if that key is revoked.
    pub fn get_by_key_id(&self, id: KeyId) -> Option<&Arc<Robot>> {
        self.get(*self.by_key.get(&id)?)
    }

    /// Returns the robot that has `public_key`, also if that key is revoked.
    pub fn get_by_public_key(&self, public_key: &PublicKey) -> Option<&Arc<Robot>> {
        self.get_by_key_id(public_key.get_id())
            .filter(|robot| robot.keys.iter().any(|key| key.public_key == *public_key))
    }

    /// Returns the robot called `genesis_name`, or a namesake, that has the key with `id`. The key's owner comes first.
    pub fn find_by_name_and_key(&self, genesis_name: &str, id: KeyId) -> Option<&Arc<Robot>> {
        let robots = self.iter_namesakes(genesis_name).filter(|robot| robot.get_key(id).is_some());
        robots.min_by_key(|robot| self.by_key.get(&id) != Some(&robot.id))
    }

    /// Returns the robot that writes `chain` and has a key of the other robot `sender`, and that key.
    /// Only an import gives one key to two robots. It retires the earlier one, whose machine can still be running.
    pub fn find_key_sharer(&self, sender: RobotId, chain: &ChainId) -> Option<(RobotId, KeyId)> {
        let writer = self.get_by_chain(chain).filter(|writer| writer.id != sender)?;
        let shared_key = self.get(sender)?.keys.iter().rfind(|key| writer.get_key(key.id).is_some())?;
        Some((writer.id, shared_key.id))
    }

    /// Returns the robot that writes `chain`.
    pub fn get_by_chain(&self, chain: &ChainId) -> Option<&Arc<Robot>> {
        self.get(*self.by_chain.get(chain)?)
    }

    /// Whether the chain of `stream` belongs to another robot. Another history has then given that robot the id in `stream`,
    /// or a genesis entry has overruled a claim.
    pub fn is_misfiled(&self, stream: &StreamKey) -> bool {
        self.by_chain.get(&stream.chain).is_some_and(|owner| *owner != stream.robot)
    }

    /// Returns the first chain whose id starts with `prefix`, and its robot. Recorder robots have none.
    pub fn find_chain_by_prefix(&self, prefix: [u8; 8]) -> Option<(ChainId, RobotId)> {
        let mut start = ChainId([0; 32]);
        start.0[..prefix.len()].copy_from_slice(&prefix);
        let (chain, robot) = self.iter_chains_from(start).next()?;
        (chain.0.starts_with(&prefix) && !self.get(robot)?.is_recorder).then_some((chain, robot))
    }

    /// Iterates in id order over the chains from `start` on, for look-ups by an id prefix.
    pub fn iter_chains_from(&self, start: ChainId) -> impl Iterator<Item = (ChainId, RobotId)> {
        self.by_chain.range(start..).map(|(chain, robot)| (*chain, *robot))
    }

    /// Iterates in id order over all robots, recorder robots included.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Robot>> {
        self.by_id.values()
    }

    /// Iterates in id order over the robots of `shard`, its recorder robot included.
    pub fn iter_shard(&self, shard: ShardId) -> impl Iterator<Item = &Arc<Robot>> {
        self.by_shard.iter(shard).filter_map(|id| self.get(id))
    }

    /// Iterates in id order over the robots that have ever been placed in `site`.
    pub fn iter_site(&self, site: SiteId) -> impl Iterator<Item = &Arc<Robot>> {
        self.by_site.iter(site).filter_map(|id| self.get(id))
    }

    /// Returns the number of enrolled robots, without recorder robots.
    pub fn count_enrolled(&self) -> usize {
        self.by_name.len()
    }

    /// Iterates over the robots that `earlier` lacks or has in another version.
    pub(crate) fn iter_changed<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = &'a Arc<Robot>> {
        earlier.by_id.diff(&self.by_id).map(|item| match item {
            DiffItem::Add(_, robot) | DiffItem::Update { new: (_, robot), .. } | DiffItem::Remove(_, robot) => robot,
        })
    }

    pub(crate) fn insert(&mut self, robot: Robot) {
        let id = robot.id;
        if !robot.is_recorder {
            self.by_name.insert(robot.name.as_str().into(), id);
        }
        for key in &robot.keys {
            let owner_key = self.get_by_key_id(key.id).and_then(|owner| owner.get_key(key.id));
            if owner_key.is_none_or(|owner_key| owner_key.added_at < key.added_at) {
                self.by_key.insert(key.id, id);
            }
        }
        self.by_chain.extend(robot.chains.iter().map(|chain| (chain.id, id)));
        self.index_shard(id, robot.shard);
        robot.site_history.iter().for_each(|site_interval| self.by_site.insert(site_interval.site, id));
        self.by_id.insert(id, Arc::new(robot));
    }

    pub(crate) fn get_mut(&mut self, id: RobotId) -> Result<&mut Robot, CommandError> {
        self.by_id.get_mut(&id).map(Arc::make_mut).ok_or_else(|| CommandError::not_found("robot", id))
    }

    pub(crate) fn add_recorder(&mut self, id: RobotId, shard: ShardId) -> RobotId {
        self.insert(Robot {
            id,
            name: format!("{RECORDER_NAME_PREFIX}shard-{}", shard.0),
            is_recorder: true,
            shard,
            load: 0,
            site_history: Vec::new(),
            keys: Vec::new(),
            chains: Vec::new(),
            enrolled_at: 0,
            retired_at: None,
        });
        id
    }

    pub(crate) fn set_shard(&mut self, id: RobotId, shard: ShardId) -> Result<(), CommandError> {
        let previous = std::mem::replace(&mut self.get_mut(id)?.shard, shard);
        self.by_shard.remove(&previous, &id);
        self.index_shard(id, shard);
        Ok(())
    }

    fn index_shard(&mut self, id: RobotId, shard: ShardId) {
        self.by_shard.insert(shard, id);
        let page = self.shard_pages.entry(id.0 / SHARD_PAGE_LENGTH).or_insert_with(|| Arc::new([None; _]));
        Arc::make_mut(page)[(id.0 % SHARD_PAGE_LENGTH) as usize] = Some(shard);
    }

    pub(crate) fn get_shard_id(&self, id: RobotId) -> Option<ShardId> {
        self.shard_pages.get(&(id.0 / SHARD_PAGE_LENGTH))?[(id.0 % SHARD_PAGE_LENGTH) as usize]
    }

    pub(crate) fn register_chain(&mut self, id: RobotId, chain: ChainId, time: i64) -> Result<(), CommandError> {
        match self.by_chain.insert(chain, id) {
            Some(owner) if owner == id => return Ok(()),
            Some(_) => return Err(CommandError::already_exists("chain", chain)),
            None => {}
        }
        let robot = self.get_mut(id)?;
        if !robot.is_recorder {
            validate_length("chain list", robot.chains.len() + 1, MAX_CHAINS_PER_ROBOT)?;
        }
        robot.chains.push(RobotChain { id: chain, registered_at: time });
        Ok(())
    }

    pub(crate) fn merge_history(
        &mut self,
        id: RobotId,
        enrolled_at: i64,
        chains: &[RobotChain],
    ) -> Result<(), CommandError> {
        let mut robot = self.get_mut(id)?.clone();
        if let Some(chain) = chains.iter().find(|chain| self.by_chain.get(&chain.id).is_some_and(|owner| *owner != id))
        {
            return Err(CommandError::already_exists("chain", chain.id));
        }
        robot.merge_history(enrolled_at, chains);
        validate_length("chain list", robot.chains.len(), MAX_CHAINS_PER_ROBOT)?;
        self.insert(robot);
        Ok(())
    }

    pub(crate) fn prepend_sites(&mut self, id: RobotId, sites: Vec<SiteInterval>) -> Result<(), CommandError> {
        let mut robot = self.get_mut(id)?.clone();
        if robot.site_history.starts_with(&sites) {
            return Ok(());
        }
        robot.site_history.splice(..0, sites);
        if !robot.site_history.is_sorted_by_key(|site_interval| site_interval.since) {
            return Err(CommandError::invalid("sites", format!("they do not precede those of robot {}", robot.name)));
        }
        robot.site_history.dedup_by_key(|site_interval| site_interval.site);
        self.insert(robot);
        Ok(())
    }

    pub(crate) fn add_key(&mut self, id: RobotId, public_key: PublicKey, time: i64) -> Result<(), CommandError> {
        let key_id = public_key.get_id();
        if let Some(owner) = self.get_by_key_id(key_id) {
            if owner.id == id && owner.keys.iter().any(|key| key.public_key == public_key) {
                return Ok(());
            }
            return Err(CommandError::Conflict(format!("key {key_id} already belongs to a robot")));
        }
        if public_key.is_weak() {
            return Err(CommandError::invalid("public key", format!("{public_key} is weak or is not a curve point")));
        }
        let robot = self.get_mut(id)?;
        validate_length("key list", robot.keys.len() + 1, MAX_KEYS_PER_ROBOT)?;
        robot.keys.push(RobotKey { id: key_id, public_key, added_at: time, revocation: None });
        self.by_key.insert(key_id, id);
        Ok(())
    }

    /// Makes the robot with `id` the last one that added `key_id`. Its copy of the key inherits a revocation.
    pub(crate) fn transfer_key(&mut self, id: RobotId, key_id: KeyId) -> Result<(), CommandError> {
        let Some(owner) = self.get_by_key_id(key_id).filter(|owner| owner.id != id) else { return Ok(()) };
        let owner_key = owner.get_key(key_id).expect("the index is of the keys").clone();
        let robot = self.get_mut(id)?;
        let key = robot.keys.iter_mut().find(|key| key.public_key == owner_key.public_key);
        let key = key.ok_or_else(|| CommandError::not_found("key", key_id))?;
        key.added_at = robot.enrolled_at.max(owner_key.added_at.saturating_add(1));
        key.revocation = key.revocation.take().or(owner_key.revocation);
        self.by_key.insert(key_id, id);
        Ok(())
    }

    pub(crate) fn register_proven_chain(&mut self, id: RobotId, chain: ChainId, time: i64) -> Result<(), CommandError> {
        if let Some(owner) = self.by_chain.get(&chain).copied().filter(|owner| *owner != id) {
            self.by_chain.remove(&chain);
            self.get_mut(owner)?.chains.retain(|registered| registered.id != chain);
        }
        self.register_chain(id, chain, time)
    }

    pub(crate) fn introduce_key(
        &mut self,
        id: RobotId,
        public_key: PublicKey,
        introduced_by: KeyId,
        time: i64,
    ) -> Result<(), CommandError> {
        let robot = self.get_mut(id)?;
        let introducer = robot.get_key(introduced_by).ok_or_else(|| CommandError::not_found("key", introduced_by))?;
        let Some(revocation) = introducer.revocation.clone().filter(|_| robot.get_key(public_key.get_id()).is_none())
        else {
            return self.add_key(id, public_key, time);
        };
        // The holder of a revoked key must not use up the keys of the robot's replacement.
        validate_length("key list of a revoked robot", robot.keys.len() + 1, MAX_KEYS_PER_ROBOT / 2)?;
        self.add_key(id, public_key, time)?;
        self.revoke_key(id, Some(public_key.get_id()), revocation.time, revocation.reason)
    }

    pub(crate) fn replace_keys(&mut self, id: RobotId, public_key: PublicKey, time: i64) -> Result<(), CommandError> {
        if self.get_by_key_id(public_key.get_id()).is_none() {
            self.revoke_key(id, None, time, REPLACEMENT_REASON.to_owned())?;
        }
        self.add_key(id, public_key, time)
    }

    pub(crate) fn revoke_key(
        &mut self,
        id: RobotId,
        key_id: Option<KeyId>,
        time: i64,
        reason: String,
    ) -> Result<(), CommandError> {
        validate_length("revocation reason", reason.len(), MAX_NOTE_BYTES)?;
        let robot = self.get_mut(id)?;
        if let Some(key_id) = key_id.filter(|key_id| robot.get_key(*key_id).is_none()) {
            return Err(CommandError::not_found("key", format!("{key_id} of robot {}", robot.name)));
        }
        for key in robot.keys.iter_mut().filter(|key| key_id.is_none_or(|key_id| key.id == key_id)) {
            key.revocation.get_or_insert_with(|| Revocation { time, reason: reason.clone() });
        }
        Ok(())
    }
}
