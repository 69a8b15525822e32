//! The coordinator's side of a search: has the replicas of each shard scan or count its robots.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_control_state::{Robot, Shard, Site};
use cbb_evidence::{Reason, RobotRecord, Selection, SiteScope, Window};
use cbb_format::{NodeId, RobotId, SequenceRange, SequenceSet, StreamKey};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::QueryError;
use crate::count::{CountField, CountTable};
use crate::count_service::{CountMatches, CountedStream};
use crate::field_tally::{FieldTally, ScanTallies};
use crate::filter::EventFilter;
use crate::scan::{BestMatches, Scan, ScannedRobot, StreamScan};
use crate::scan_expiry::ScanExpiry;
use crate::search::{Search, SearchOutput};
use crate::session::Session;

/// The groups that one search scans at once, for each node that holds some of them.
const CONCURRENT_GROUPS_PER_NODE: usize = 4;

/// Some entries of each of some streams.
pub(crate) type StreamSequences = BTreeMap<StreamKey, SequenceSet>;

fn insert_sequences(sets: &mut StreamSequences, stream: StreamKey, sequences: &SequenceSet) {
    sequences.get_ranges().iter().for_each(|range| sets.entry(stream).or_default().insert(*range));
}

/// What the scans of a search have found.
pub(crate) struct ScanOutcome {
    pub(crate) best: BestMatches,
    /// If `best` has the first matches: a lower bound on the `hlc` of all others.
    pub(crate) min_omitted_hlc: u64,
    pub(crate) counts: CountTable,
    /// What the field conditions met, in a count and in a scan for events.
    pub(crate) counted_fields: FieldTally,
    pub(crate) scanned_fields: ScanTallies,
    /// The entries whose matches `counts` lacks, since they need the query's evaluation.
    pub(crate) deferred: StreamSequences,
    /// The entries whose matches are in `counts`.
    tallied: StreamSequences,
    /// By robot name: why matches may be missing.
    pub(crate) reasons: BTreeMap<String, Reason>,
    /// By group index and robot: the deletions that its scan met.
    expiries: BTreeMap<(usize, RobotId), ScanExpiry>,
    pub(crate) is_timed_out: bool,
    /// Whether any selected robot was in a searched site during its window.
    pub(crate) has_robots: bool,
    /// One element per group: the scanned part, from 0 to 1.
    fractions: Vec<f64>,
}

/// The robots of one shard that were in one site during `window`.
pub(crate) struct Group<'a> {
    index: usize,
    pub(crate) site: &'a Site,
    pub(crate) shard: &'a Shard,
    pub(crate) window: Window,
    pub(crate) filter: EventFilter,
    pub(crate) robots: BTreeMap<RobotId, Arc<Robot>>,
}

/// What the groups of one search share.
pub(crate) struct SiteScan<'a> {
    pub(crate) session: &'a Session,
    search: &'a Search,
    deadline: Instant,
    outcome: Mutex<ScanOutcome>,
}

/// What each replica that answered said of its streams.
type Replies = Vec<(NodeId, Vec<StreamScan>)>;

impl Session {
    /// Scans every selection of `search`, whose names have been checked, for the best `limit` candidates.
    pub(crate) async fn scan_sites(
        &self,
        search: &Search,
        limit: usize,
        deadline: Instant,
    ) -> Result<ScanOutcome, QueryError> {
        let mut groups = Vec::new();
        search.selections.iter().try_for_each(|selection| self.add_groups(search, selection, &mut groups))?;
        let is_newest_first = matches!(search.output, SearchOutput::Events { is_newest_first: true, .. });
        let outcome = ScanOutcome {
            best: BestMatches { matches: Vec::new(), limit, is_newest_first },
            min_omitted_hlc: u64::MAX,
            counts: CountTable::default(),
            counted_fields: FieldTally::default(),
            scanned_fields: ScanTallies::default(),
            deferred: StreamSequences::new(),
            tallied: StreamSequences::new(),
            reasons: BTreeMap::new(),
            expiries: BTreeMap::new(),
            is_timed_out: false,
            has_robots: !groups.is_empty(),
            fractions: vec![0.0; groups.len()],
        };
        let scan = SiteScan { session: self, search, deadline, outcome: outcome.into() };
        search.progress.send_modify(|_| ());
        let node_count = BTreeSet::from_iter(groups.iter().flat_map(|group| group.shard.list_nodes())).len();
        let scans = Vec::from_iter(groups.iter().map(|group| scan.run_group(group)));
        let scans = futures::stream::iter(scans).buffer_unordered(CONCURRENT_GROUPS_PER_NODE * node_count.max(1));
        scans.try_collect::<()>().await?;
        let mut outcome = scan.outcome.into_inner();
        // An entry near a move can be certain in one site's scan, and deferred in the other's.
        for (stream, tallied) in &outcome.tallied {
            outcome.deferred.entry(*stream).and_modify(|deferred| *deferred = deferred.subtract(tallied));
        }
        Ok(outcome)
    }

    fn add_groups<'a>(
        &'a self,
        search: &Search,
        selection: &Selection,
        groups: &mut Vec<Group<'a>>,
    ) -> Result<(), QueryError> {
        let site = self.find_permitted_site(&selection.site)?;
        let filter = search.create_filter(selection, &site.list_zone_maps(selection.from, selection.to), &site.zones);
        let robots = (self.state.robots.iter_site(site.id)).filter(|robot| {
            robot.can_have_events_in(site.id, selection.from, selection.to) && selection.accepts_robot(&robot.name)
        });
        // A robot that moved is scanned only while it was in the site, so that no other match fills the limit.
        let (site_scope, mut robots_by_window) = (SiteScope::Sites([site.name.clone()].into()), BTreeMap::new());
        for robot in robots {
            let record = RobotRecord::from_placements(&self.state, robot);
            for Window { from, to } in site_scope.list_windows(&record, selection.window()) {
                robots_by_window.entry((from, to)).or_insert_with(Vec::new).push((robot.clone(), ()));
            }
        }
        for ((from, to), robots) in robots_by_window {
            for (shard, robots) in self.shards.group_by_shard(robots) {
                let robots = robots.into_iter().map(|(robot, ())| (robot.id, robot)).collect();
                let (index, window, filter) = (groups.len(), Window { from, to }, filter.clone());
                groups.push(Group { index, site, shard, window, filter, robots });
            }
        }
        Ok(())
    }
}

impl SiteScan<'_> {
    async fn run_group(&self, group: &Group<'_>) -> Result<(), QueryError> {
        // Entries that arrive between the two steps must not count as covered without being scanned.
        self.assess_coverage(group).await?;
        self.scan_group(group).await?;
        self.name_expired_robots(group).await
    }

    fn note_expiry(&self, group: &Group<'_>, robot: RobotId, expiry: ScanExpiry) {
        if expiry != ScanExpiry::Absent {
            let expiries = &mut self.outcome.lock().expiries;
            expiries.entry((group.index, robot)).and_modify(|known| *known = expiry.max(*known)).or_insert(expiry);
        }
    }

    /// Names each robot of `group` whose matches a retention pass can have deleted since its coverage was evaluated.
    async fn name_expired_robots(&self, group: &Group<'_>) -> Result<(), QueryError> {
        let mut robots = BTreeMap::new();
        for (&id, robot) in &group.robots {
            let expiry = self.outcome.lock().expiries.remove(&(group.index, id));
            match expiry.filter(|_| self.get_reason(robot).is_none_or(|reason| reason == Reason::NotSealed)) {
                Some(ScanExpiry::Certain) => self.add_reason(&robot.name, Reason::Expired),
                Some(ScanExpiry::Possible) => drop(robots.insert(id, robot.clone())),
                Some(ScanExpiry::Absent) | None => {}
            }
        }
        self.assess_coverage(&Group { robots, filter: group.filter.clone(), ..*group }).await
    }

    async fn scan_group(&self, group: &Group<'_>) -> Result<(), QueryError> {
        let mut unfinished = Vec::from_iter(group.robots.values().map(|robot| ScannedRobot::new(robot)));
        while !unfinished.is_empty() && !self.check_timeout() {
            let replies = self.scan_robots(group, &unfinished).await?;
            if let SearchOutput::Counts(fields) = &self.search.output {
                self.count_matches(group, fields, replies).await?;
                break;
            }
            let (views, mut remaining_robots) = (group_by_robot(&replies), 0.0);
            unfinished.retain_mut(|robot| {
                let views = views.get(&robot.robot).map_or(&[][..], Vec::as_slice);
                robot.remainders = merge_remainders(views.iter().map(|view| (view.stream, view.remainder)));
                let count_remaining =
                    |view: &&StreamScan| view.held.intersect(&view.remainder.into_iter().collect()).get_count();
                let held_count: u64 = views.iter().map(|view| view.held.get_count()).sum();
                remaining_robots += views.iter().map(count_remaining).sum::<u64>() as f64 / held_count.max(1) as f64;
                robot.has_remainder()
            });
            self.report_progress(group, 1.0 - remaining_robots / group.robots.len() as f64);
        }
        Ok(())
    }

    /// Returns whether the deadline has passed, and notes that in the outcome.
    pub(crate) fn check_timeout(&self) -> bool {
        let is_timed_out = Instant::now() >= self.deadline;
        self.outcome.lock().is_timed_out |= is_timed_out;
        is_timed_out
    }

    fn report_progress(&self, group: &Group<'_>, fraction: f64) {
        let fractions = &mut self.outcome.lock().fractions;
        fractions[group.index] = fraction;
        let percent = (100.0 * fractions.iter().sum::<f64>() / fractions.len() as f64) as u8;
        self.search.progress.send_if_modified(|sent| std::mem::replace(sent, percent.max(*sent)) < percent);
    }

    pub(crate) fn get_reason(&self, robot: &Robot) -> Option<Reason> {
        self.outcome.lock().reasons.get(&robot.name).copied()
    }

    /// Keeps a robot's first reason, unless that is `not_sealed`, which every range up to the present has.
    /// `replicas_unavailable` replaces any other, because only that one says that saved events can be missing.
    pub(crate) fn add_reason(&self, robot: &str, reason: Reason) {
        let reasons = &mut self.outcome.lock().reasons;
        if reason == Reason::ReplicasUnavailable || reasons.get(robot).is_none_or(|known| *known == Reason::NotSealed) {
            reasons.insert(robot.into(), reason);
        }
    }

    /// Returns the part of the expiry set that can change the matches of `group`.
    fn select_expiry_set(&self, group: &Group<'_>) -> cbb_expiry::ExpirySet {
        // A condition on headers matches an entry with or without its payload, but no omitted copy under a revoked key.
        let is_affected =
            |robot: &&Arc<Robot>| group.filter.needs_payload() || robot.keys.iter().any(|key| key.revocation.is_some());
        let chains = group.robots.values().filter(is_affected).flat_map(|robot| &robot.chains);
        self.session.state.expiry_set.select_chains(chains.map(|chain| chain.id))
    }

    /// Runs one round on a quorum, and adds its matches and reasons to the outcome.
    async fn scan_robots(&self, group: &Group<'_>, robots: &[ScannedRobot]) -> Result<Replies, QueryError> {
        let request = Scan {
            window: group.window,
            clock_error_bound_ns: group.site.clock_error_bound_ns,
            filter: group.filter.clone(),
            best: self.outcome.lock().best.clone(),
            robots: robots.to_vec(),
            expiry_set: self.select_expiry_set(group),
        };
        let (quorum, mut replies) = (self.session.shards.read_quorum(group.shard, request).await?, Vec::new());
        for (node, (matches, streams)) in quorum.replies {
            let mut outcome = self.outcome.lock();
            let min_hlc = outcome.best.add(matches).min(outcome.min_omitted_hlc);
            outcome.min_omitted_hlc = streams.iter().map(|scan| scan.min_omitted_hlc).fold(min_hlc, u64::min);
            for scan in &streams {
                for (sequences, tally) in &scan.field_tallies {
                    outcome.scanned_fields.add_block(scan.stream, node, *sequences, tally);
                }
            }
            drop(outcome);
            streams.iter().for_each(|scan| self.note_expiry(group, scan.stream.robot, scan.expiry));
            replies.push((node, streams));
        }
        let views = group_by_robot(&replies);
        for ScannedRobot { robot, .. } in robots {
            let views = views.get(robot).map_or(&[][..], Vec::as_slice);
            if !quorum.is_quorum || views.iter().any(|view| has_unread_entries(view, views)) {
                self.add_reason(&group.robots[robot].name, Reason::ReplicasUnavailable);
            }
        }
        Ok(replies)
    }

    /// Has each entry that any replica holds counted by exactly one of them.
    async fn count_matches(
        &self,
        group: &Group<'_>,
        fields: &[CountField],
        replies: Replies,
    ) -> Result<(), QueryError> {
        let (mut uncounted, mut forked_streams) = (StreamSequences::new(), BTreeSet::new());
        for view in replies.iter().flat_map(|(_, views)| views) {
            insert_sequences(&mut uncounted, view.stream, &view.held);
            forked_streams.extend(view.is_forked.then_some(view.stream));
        }
        let count_entries = |sets: &StreamSequences| sets.values().map(SequenceSet::get_count).sum::<u64>();
        let (entry_count, cluster) = (count_entries(&uncounted), &self.session.shards.cluster);
        for (node, views) in &replies {
            // What this replica cannot read is left to the next.
            let mut unassigned = StreamSequences::from_iter(
                views.iter().filter_map(|view| Some((view.stream, view.held.intersect(uncounted.get(&view.stream)?)))),
            );
            loop {
                let streams = std::mem::take(&mut unassigned).into_iter().map(|(stream, sequences)| CountedStream {
                    stream,
                    enrolled_at: group.robots[&stream.robot].enrolled_at,
                    sequences,
                    is_forked: forked_streams.contains(&stream),
                });
                let request = CountMatches {
                    window: group.window,
                    clock_error_bound_ns: group.site.clock_error_bound_ns,
                    filter: group.filter.clone(),
                    fields: fields.to_vec(),
                    time_zone: group.site.time_zone.clone(),
                    expiry_set: self.select_expiry_set(group),
                    streams: streams.filter(|stream| !stream.sequences.is_empty()).collect(),
                };
                if request.streams.is_empty() {
                    break;
                }
                if self.check_timeout() {
                    return Ok(());
                }
                let Ok(Ok(counts)) = cluster.mesh.call(*node, &request, cluster.get_call_timeout(*node)).await else {
                    break;
                };
                for (CountedStream { stream, sequences, .. }, count) in request.streams.into_iter().zip(counts) {
                    self.note_expiry(group, stream.robot, count.expiry);
                    let (robot, outcome) = (&group.robots[&stream.robot].name, &mut *self.outcome.lock());
                    outcome.counts.add_tally(fields, &group.site.name, robot, count.tally)?;
                    outcome.counted_fields.add_tally(&count.field_tally);
                    let counted = sequences.subtract(&count.remainder).subtract(&count.unreadable);
                    let tallied = counted.intersect(&count.tallied.into_iter().collect()).subtract(&count.deferred);
                    insert_sequences(&mut outcome.tallied, stream, &tallied);
                    insert_sequences(&mut outcome.deferred, stream, &count.deferred);
                    uncounted.entry(stream).and_modify(|sequences| *sequences = sequences.subtract(&counted));
                    unassigned.insert(stream, count.remainder);
                }
                self.report_progress(group, 1.0 - count_entries(&uncounted) as f64 / entry_count as f64);
            }
        }
        for (stream, _) in uncounted.iter().filter(|(_, sequences)| !sequences.is_empty()) {
            self.add_reason(&group.robots[&stream.robot].name, Reason::ReplicasUnavailable);
        }
        self.report_progress(group, 1.0);
        Ok(())
    }
}

fn group_by_robot(replies: &Replies) -> BTreeMap<RobotId, Vec<&StreamScan>> {
    let mut views: BTreeMap<_, Vec<_>> = BTreeMap::new();
    replies.iter().flat_map(|(_, streams)| streams).for_each(|it| views.entry(it.stream.robot).or_default().push(it));
    views
}

/// Returns whether `view` could not read entries that none of the other `views` has read.
fn has_unread_entries(view: &StreamScan, views: &[&StreamScan]) -> bool {
    let others = views.iter().filter(|other| other.stream == view.stream);
    !others.fold(view.unreadable.clone(), |unread, it| unread.subtract(&it.held.subtract(&it.unreadable))).is_empty()
}

/// Returns, for each stream, a range that contains what any replica has left to scan.
pub(crate) fn merge_remainders(
    views: impl Iterator<Item = (StreamKey, Option<SequenceRange>)>,
) -> Vec<(StreamKey, Option<SequenceRange>)> {
    let mut remainders: BTreeMap<StreamKey, Option<SequenceRange>> = BTreeMap::new();
    for (stream, remainder) in views {
        let merged = remainders.entry(stream).or_default();
        let enclose = |left: SequenceRange, right: SequenceRange| {
            SequenceRange::new(left.first.min(right.first), left.last.max(right.last))
        };
        *merged = merged.iter().copied().chain(remainder).reduce(enclose);
    }
    remainders.into_iter().collect()
}
