//! What the rosters of each site have said about each period, and where a new roster contradicts that.
//!
//! A roster is reduced to facts, such as "robot R is in the site" or "R's latest chain is C", each with the
//! times for which it holds. A roster that is read at time T asserts its facts up to T. A later roster
//! conflicts wherever an asserted fact no longer holds. A robot that is enrolled with an earlier date is no conflict.

use std::collections::BTreeMap;

use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange, SequenceSet};
use cbb_merkle::{Hash, RosterConflict};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A registry change has its time before it is committed, so a roster from this much later can still lack it.
const COMMIT_DELAY_NS: i64 = 10 * NANOSECONDS_PER_SECOND;
/// A statement that would have more conflicts than this has a single conflict for the whole site instead.
const MAX_CONFLICTS: usize = 256;
/// The subject of the facts about the site itself.
const SITE_SUBJECT: &str = "";

/// The fields of a roster from which facts follow. Fields that a later release adds are ignored.
#[derive(Deserialize)]
struct Roster {
    site: Site,
    robots: Vec<Robot>,
    maps: Option<Vec<Value>>,
}

#[derive(Deserialize)]
struct Site {
    name: String,
}

#[derive(Deserialize)]
struct Robot {
    name: String,
    placements: Vec<Placement>,
    chains: Vec<Value>,
    defects: Vec<Value>,
    #[serde(default)]
    fixed_locations: Vec<Value>,
    #[serde(default)]
    service_changes: Vec<Value>,
}

#[derive(Deserialize)]
struct Placement {
    site: String,
    from: i64,
    to: Option<i64>,
}

/// For each robot, and for [`SITE_SUBJECT`]: the times of each fact, by the fact's digest.
type Facts = BTreeMap<String, BTreeMap<Hash, SequenceSet>>;

/// Returns the times from `from_ns` to `to_ns`, as unsigned numbers of the same order.
fn build_period(from_ns: i64, to_ns: i64) -> SequenceSet {
    let mut period = SequenceSet::default();
    period.insert(SequenceRange::new(from_ns.abs_diff(i64::MIN), to_ns.abs_diff(i64::MIN)));
    period
}

fn decode_time(time: u64) -> i64 {
    i64::MIN.wrapping_add_unsigned(time)
}

fn insert_times(times: &mut SequenceSet, added: &SequenceSet) {
    added.get_ranges().iter().for_each(|&range| times.insert(range));
}

/// Returns each of `versions` with the period until the next one starts, and `null` for the time before the first.
fn list_versions<'a>(versions: &'a [Value], time_field: &str) -> Option<Vec<(&'a Value, SequenceSet)>> {
    let starts: Vec<i64> = versions.iter().map(|version| version[time_field].as_i64()).collect::<Option<_>>()?;
    let ends = starts.iter().map(|start| start.saturating_sub(1)).chain([i64::MAX]);
    let periods = [i64::MIN].iter().chain(&starts).zip(ends).map(|(&start, end)| build_period(start, end));
    Some([&Value::Null].into_iter().chain(versions).zip(periods).collect())
}

impl Roster {
    fn list_facts(&self) -> Option<Facts> {
        let (mut facts, always) = (Facts::new(), build_period(i64::MIN, i64::MAX));
        let mut add_fact = |subject: &str, fact: Value, times: SequenceSet| {
            let digest = cbb_crypto::sha256(&[fact.to_string().as_bytes()]).0;
            insert_times(facts.entry(subject.to_owned()).or_default().entry(digest).or_default(), &times);
        };
        if let Some(maps) = &self.maps {
            for (map, times) in list_versions(maps, "since")? {
                add_fact(SITE_SUBJECT, json!(["map", map["digest"]]), times);
            }
        }
        for robot in &self.robots {
            let mut in_site = SequenceSet::default();
            for placement in robot.placements.iter().filter(|placement| placement.site == self.site.name) {
                insert_times(&mut in_site, &build_period(placement.from, placement.to.unwrap_or(i64::MAX)));
            }
            let mut add_robot_fact = |fact, times: &SequenceSet| add_fact(&robot.name, fact, times.intersect(&in_site));
            add_robot_fact(json!(["in_site"]), &always);
            // The first chain can have entries from before its registration.
            for (chain, times) in list_versions(&robot.chains, "registered_at")? {
                if let Some(chain) = Some(chain).filter(|chain| !chain.is_null()).or(robot.chains.first()) {
                    add_robot_fact(json!(["chain", chain["id"]]), &times);
                }
            }
            for (location, times) in list_versions(&robot.fixed_locations, "since")? {
                add_robot_fact(json!(["location", location["zone"], location["point"]]), &times);
            }
            for (change, times) in list_versions(&robot.service_changes, "since")? {
                let suspension = Some(change).filter(|change| change["is_suspended"] == true);
                add_robot_fact(json!(["suspension", suspension]), &times);
            }
            for fork in robot.defects.iter().filter(|defect| defect["reason"] == "fork") {
                add_robot_fact(json!(["fork", fork["chain"]]), &always);
            }
        }
        Some(facts)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct SiteHistory {
    /// What the rosters before `current` have asserted.
    asserted: Facts,
    /// The facts of the roster that was read last, for all times.
    current: Facts,
    current_digest: Hash,
    /// The time up to which `current` is asserted.
    current_time_ns: i64,
    /// The latest time of any roster.
    latest_time_ns: i64,
    /// Where `current` contradicts `asserted`.
    conflicts: Vec<RosterConflict>,
}

impl SiteHistory {
    fn replace_roster(&mut self, digest: Hash, facts: Facts, time_ns: i64) {
        for (subject, facts) in std::mem::replace(&mut self.current, facts) {
            // No registry change removes a robot's record, so its facts have held until the roster that lacks it.
            let removed_at_ns = if self.current.contains_key(&subject) { i64::MIN } else { time_ns };
            let asserted_period = build_period(i64::MIN, self.current_time_ns.max(removed_at_ns));
            let asserted = self.asserted.entry(subject).or_default();
            for (fact, times) in facts {
                insert_times(asserted.entry(fact).or_default(), &times.intersect(&asserted_period));
            }
        }
        (self.current_digest, self.current_time_ns) = (digest, i64::MIN);
        self.conflicts.clear();
        let uncommitted_period = build_period(self.latest_time_ns.saturating_sub(COMMIT_DELAY_NS), i64::MAX);
        for (subject, asserted) in &mut self.asserted {
            let (current, mut contradicted) = (self.current.get(subject), SequenceSet::default());
            for (fact, times) in asserted {
                let current_times = current.and_then(|facts| facts.get(fact)).cloned().unwrap_or_default();
                if current.is_some() {
                    *times = times.subtract(&uncommitted_period.subtract(&current_times));
                }
                insert_times(&mut contradicted, &times.subtract(&current_times));
            }
            self.conflicts.extend(contradicted.get_ranges().iter().map(|range| RosterConflict {
                robot: subject.clone(),
                from_ns: decode_time(range.first),
                to_ns: decode_time(range.last),
            }));
        }
        if self.conflicts.len() > MAX_CONFLICTS {
            let bounds = self.conflicts.drain(..).map(|conflict| (conflict.from_ns, conflict.to_ns));
            let (from_ns, to_ns) = bounds.fold((i64::MAX, i64::MIN), |all, it| (all.0.min(it.0), all.1.max(it.1)));
            self.conflicts.push(RosterConflict { robot: SITE_SUBJECT.to_owned(), from_ns, to_ns });
        }
    }
}

/// The rosters of one fleet, by site name. A verifier identifies a site by its name, too.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RosterHistory(BTreeMap<String, SiteHistory>);

impl RosterHistory {
    /// Returns whether `digest` is that of a site's last roster, whose bytes are then not needed.
    pub fn has_roster(&self, digest: &Hash) -> bool {
        self.0.values().any(|site| site.current_digest == *digest)
    }

    /// Adds the roster `digest` from `time_ns`, and returns its conflicts. Returns `None` if it needs `bytes`, and those
    /// are no roster.
    pub fn add_roster(&mut self, digest: Hash, time_ns: i64, bytes: &[u8]) -> Option<Vec<RosterConflict>> {
        if !self.has_roster(&digest) {
            let roster: Roster = serde_json::from_slice(&cbb_evidence::Roster::decompress(bytes).ok()?).ok()?;
            let facts = roster.list_facts()?;
            self.0.entry(roster.site.name).or_default().replace_roster(digest, facts, time_ns);
        }
        let site = self.0.values_mut().find(|site| site.current_digest == digest)?;
        site.current_time_ns = site.current_time_ns.max(time_ns);
        site.latest_time_ns = site.latest_time_ns.max(time_ns);
        Some(site.conflicts.clone())
    }
}
