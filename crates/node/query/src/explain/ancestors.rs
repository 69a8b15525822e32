//! Chooses which ancestors of an event to list and which to fold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cbb_evidence::{Answer, Event, EventId, format_time};
use cbb_format::system::{self, is_system_type};
use cbb_format::{ChainId, NANOSECONDS_PER_SECOND, loss};
use serde::Serialize;

/// Without a [`Horizon`], folding examines at least this much time before the event.
const DEFAULT_SPAN_NS: i64 = 10 * NANOSECONDS_PER_SECOND;
/// Before that span, it examines ancestors up to this total, among this many entries of each chain.
pub(crate) const MIN_EXAMINED_COUNT: usize = 1000;
/// A robot's events of one type are routine if there are more than this many.
const MAX_RARE_COUNT: usize = 3;
/// The most entries of one chain that are read to find `limit` ancestors among its other entries.
const MAX_LOOKBACK_ENTRIES: u64 = 1 << 15;

/// The time before which ancestors are left out.
#[derive(Clone, Copy, Debug)]
pub enum Horizon {
    /// A time in nanoseconds since the Unix epoch.
    Time(i64),
    /// This many nanoseconds before the event.
    Before(i64),
}

/// Which ancestors to list. What the event itself cites is always listed.
#[derive(Clone, Debug)]
pub struct AncestorOptions {
    /// The most ancestors that are listed.
    pub limit: usize,
    /// Leaves out ancestors that are certainly earlier.
    pub since: Option<Horizon>,
    /// If not empty, leaves out ancestors of other types.
    pub types: Vec<String>,
    /// If false, the latest ancestors are listed, however routine they are.
    pub is_folded: bool,
}

/// The examined ancestors of one robot and type that are not listed.
#[derive(Serialize)]
pub(crate) struct Fold {
    robot: String,
    #[serde(rename = "type")]
    event_type: String,
    count: usize,
    earliest: String,
    latest: String,
    /// The latest of them, as `ROBOT:SEQUENCE@HASH`.
    last_event: String,
}

/// Why an ancestor is listed, in descending order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Urgent,
    /// Its type is rare, or it is the latest of its type.
    State,
    /// It is a robot's latest citation of some chain.
    Receipt,
}

/// An examined entry whose predecessor is not loaded.
pub(crate) struct OpenEnd<'a> {
    pub(crate) event: Event<'a>,
    /// How many entries of its chain may be read to continue from it.
    pub(crate) max_entry_count: u64,
    /// Whether the answer is incomplete without those.
    pub(crate) is_required: bool,
}

/// The loaded ancestors of one event.
pub(crate) struct Ancestry<'a> {
    pub(crate) answer: &'a Answer,
    options: &'a AncestorOptions,
    event: Event<'a>,
    since: Option<i64>,
    /// The ancestors that the options accept, the latest first.
    examined: Vec<Event<'a>>,
    /// By robot: about how many citations lie between its events and the explained one.
    distances: BTreeMap<&'a str, usize>,
    /// The entries with citations among those that were examined or skipped for their type, the latest first.
    pub(crate) citing: Vec<Event<'a>>,
    pub(crate) open_ends: Vec<OpenEnd<'a>>,
    /// The latest entry of each chain in the examined time, which can be the event.
    pub(crate) heads: BTreeMap<ChainId, Event<'a>>,
    /// The robots of which an entry of that time declares lost events.
    pub(crate) lossy_robots: BTreeSet<&'a str>,
    /// The event and the ancestors to list.
    pub(crate) listed: BTreeSet<EventId>,
    /// Whether there can be accepted ancestors that are neither listed nor folded.
    pub(crate) is_truncated: bool,
}

impl<'a> Ancestry<'a> {
    pub(crate) fn new(answer: &'a Answer, id: EventId, options: &'a AncestorOptions) -> Self {
        let event = answer.get_event_by_id(id);
        let since = options.since.map(|horizon| match horizon {
            Horizon::Time(time) => time,
            Horizon::Before(duration_ns) => event.interval().earliest.saturating_sub(duration_ns),
        });
        let mut ancestry = Self {
            answer,
            options,
            event,
            since,
            examined: Vec::new(),
            distances: BTreeMap::from([(event.robot(), 0)]),
            citing: Vec::new(),
            open_ends: Vec::new(),
            heads: BTreeMap::new(),
            lossy_robots: BTreeSet::new(),
            listed: BTreeSet::from([id]),
            is_truncated: false,
        };
        answer.visit_ancestors(id, |ancestor| ancestry.examine_entry(ancestor));
        ancestry.listed.extend(list_targets(answer, event).map(|target| target.id()));
        if ancestry.is_folded() && (ancestry.is_truncated || ancestry.examined.len() > options.limit) {
            ancestry.choose_notable_events();
        } else {
            ancestry.listed.extend(ancestry.examined.iter().map(Event::id));
        }
        ancestry
    }

    fn is_folded(&self) -> bool {
        self.options.is_folded && self.options.limit > 0
    }

    fn is_recent(&self, event: Event<'_>) -> bool {
        self.since.is_none_or(|since| event.interval().latest >= since)
    }

    fn accepts_event(&self, event: Event<'_>) -> bool {
        let (types, event_type) = (&self.options.types, event.event_type());
        let has_type = if types.is_empty() {
            !is_system_type(event_type)
        } else {
            types.iter().any(|other_type| other_type == event_type)
        };
        has_type && !event.is_hidden() && self.is_recent(event)
    }

    /// Notes `event`, and returns whether the entries before it are needed.
    fn examine_entry(&mut self, event: Event<'a>) -> bool {
        let is_ancestor = event.id() != self.event.id();
        if is_ancestor && !self.is_recent(event) {
            return false;
        }
        let span_start = self.since.unwrap_or(self.event.interval().earliest.saturating_sub(DEFAULT_SPAN_NS));
        let (max_entry_count, is_required) = match self.examined.len() {
            _ if self.is_folded() && event.interval().latest >= span_start => (u64::MAX, true),
            count if count < self.options.limit => (MAX_LOOKBACK_ENTRIES, true),
            count if self.is_folded() && count < MIN_EXAMINED_COUNT => (MIN_EXAMINED_COUNT as u64, false),
            _ => (0, false),
        };
        if is_ancestor && self.accepts_event(event) {
            if max_entry_count == 0 {
                self.is_truncated = true;
                return false;
            }
            self.examined.push(event);
        }
        // What led to an event of another site is not the caller's to know.
        if event.is_withheld() || event.is_hidden() {
            return true;
        }
        if is_required {
            let head = self.heads.entry(event.chain()).or_insert(event);
            *head = std::cmp::max_by_key(*head, event, Event::sequence);
            self.lossy_robots.extend(declares_loss(&event).then(|| event.robot()));
        }
        if max_entry_count > 0 && event.citations().len() > 0 {
            self.citing.push(event);
            let distance = self.distances.get(event.robot()).map_or(usize::MAX, |distance| distance.saturating_add(1));
            for robot in event.citations().filter_map(|citation| citation.robot) {
                self.distances.entry(robot).and_modify(|known| *known = distance.min(*known)).or_insert(distance);
            }
        }
        if event.sequence() > 0 && event.predecessor().is_none() {
            self.open_ends.push(OpenEnd { event, max_entry_count, is_required });
            self.is_truncated |= !is_required;
            return is_required;
        }
        true
    }

    /// Lists the chain of citations that ends in the event, urgent events, rare ones, and the latest of each routine type.
    fn choose_notable_events(&mut self) {
        let (mut causes, mut seen) = (Vec::new(), BTreeSet::new());
        let mut queue = VecDeque::from([self.event]);
        while let Some(event) = queue.pop_front().filter(|_| causes.len() <= self.options.limit) {
            for target in list_targets(self.answer, event).filter(|target| seen.insert(target.id())) {
                causes.extend(self.accepts_event(target).then_some(target));
                queue.extend((self.is_recent(target) && !target.is_withheld()).then_some(target));
            }
        }
        let mut kinds: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        let mut latest_receipts = BTreeMap::new();
        for (index, event) in self.examined.iter().enumerate() {
            kinds.entry((event.robot(), event.event_type(), event.is_urgent())).or_default().push(index);
            for citation in event.citations() {
                latest_receipts.entry((event.robot(), citation.token.chain)).or_insert(index);
            }
        }
        let get_distance = |robot: &str| self.distances.get(robot).copied().unwrap_or(usize::MAX);
        let mut notable = Vec::new();
        for ((robot, _, is_urgent), indexes) in kinds {
            let is_routine = indexes.len() > MAX_RARE_COUNT;
            let (rank, count) = match (is_urgent, is_routine) {
                (true, _) => (Rank::Urgent, MAX_RARE_COUNT),
                (false, false) => (Rank::State, MAX_RARE_COUNT),
                (false, true) => (Rank::State, 1),
            };
            notable.extend(indexes.into_iter().take(count).map(|index| (rank, get_distance(robot), is_routine, index)));
        }
        let receipts = latest_receipts.into_iter();
        notable.extend(receipts.map(|((robot, _), index)| (Rank::Receipt, get_distance(robot), true, index)));
        notable.sort_unstable();
        let mut candidates = Vec::new();
        for (.., index) in notable {
            candidates.push(self.examined[index]);
            candidates
                .extend(list_targets(self.answer, self.examined[index]).filter(|target| self.accepts_event(*target)));
        }
        // A long exchange of messages leaves half of the limit to the other events.
        let (near_causes, far_causes) = causes.split_at(causes.len().min(self.options.limit.div_ceil(2)));
        let mut listing = LinkedListing::new(self);
        let mut is_omitted = false;
        for event in near_causes.iter().chain(&candidates).chain(far_causes) {
            is_omitted |= !listing.add_event(*event);
        }
        // A caller that names types asks for events of those types, however routine they are.
        if is_omitted || !self.options.types.is_empty() {
            self.examined.iter().for_each(|event| _ = listing.add_event(*event));
        }
        self.listed = listing.listed;
        self.is_truncated |= is_omitted;
    }

    /// Returns the folds of each robot and type that has a listed event, the latest first.
    pub(crate) fn list_folds(&self) -> Vec<Fold> {
        let get_kind = |event: &Event<'a>| (event.robot(), event.event_type());
        let listed = self.listed.iter().map(|id| self.answer.get_event_by_id(*id));
        let mut kinds = BTreeMap::from_iter(listed.map(|event| (get_kind(&event), Vec::new())));
        for event in self.examined.iter().filter(|event| !self.listed.contains(&event.id())) {
            kinds.entry(get_kind(event)).and_modify(|events| events.push(*event));
        }
        let create_fold = |((robot, event_type), events): ((&str, &str), Vec<Event<'_>>)| {
            Some(Fold {
                robot: robot.into(),
                event_type: event_type.into(),
                count: events.len(),
                earliest: format_time(events.iter().map(|event| event.interval().earliest).min()?),
                latest: format_time(events.iter().map(|event| event.interval().latest).max()?),
                last_event: format!("{:?}", events[0]),
            })
        };
        let mut folds = Vec::from_iter(kinds.into_iter().filter_map(create_fold));
        folds.sort_by(|left, right| right.latest.cmp(&left.latest));
        folds
    }
}

/// Listed events, each with the messages through which it leads to the explained one.
struct LinkedListing<'a> {
    answer: &'a Answer,
    /// The limit, with room for the explained event.
    max_count: usize,
    listed: BTreeSet<EventId>,
    /// What the listed events cite.
    cited: BTreeSet<EventId>,
    /// For each chain: its highest listed sequence.
    heads: BTreeMap<ChainId, u64>,
    /// For each chain: its latest entry that an ancestor cites, and that ancestor. Empty with a type filter.
    links: BTreeMap<ChainId, [Event<'a>; 2]>,
}

impl<'a> LinkedListing<'a> {
    fn new(ancestry: &Ancestry<'a>) -> Self {
        let (answer, max_count) = (ancestry.answer, ancestry.options.limit + 1);
        let (listed, cited, heads, links) = Default::default();
        let mut listing = Self { answer, max_count, listed, cited, heads, links };
        ancestry.listed.iter().for_each(|id| listing.insert_event(answer.get_event_by_id(*id)));
        for &citing in ancestry.citing.iter().filter(|_| ancestry.options.types.is_empty()) {
            for target in list_targets(answer, citing).filter(|target| target.chain() != citing.chain()) {
                let link = listing.links.entry(target.chain()).or_insert([target, citing]);
                if target.sequence() > link[0].sequence() {
                    *link = [target, citing];
                }
            }
        }
        listing
    }

    fn insert_event(&mut self, event: Event<'a>) {
        self.listed.insert(event.id());
        self.cited.extend(list_targets(self.answer, event).map(|target| target.id()));
        let head = self.heads.entry(event.chain()).or_default();
        *head = event.sequence().max(*head);
    }

    /// Lists `event` and its links if they all fit, and returns whether it is listed.
    fn add_event(&mut self, event: Event<'a>) -> bool {
        if self.listed.len() >= self.max_count {
            return self.listed.contains(&event.id());
        }
        let is_linked = |event: Event<'_>| {
            self.cited.contains(&event.id())
                || self.heads.get(&event.chain()).is_some_and(|head| *head >= event.sequence())
        };
        let (mut path, mut last) = (vec![event], event);
        // The links of a forked chain can form a cycle.
        while !is_linked(last)
            && path.len() <= 2 * self.max_count
            && let Some(link) = self.links.get(&last.chain())
        {
            path.extend(link);
            last = link[1];
        }
        let new_ids = BTreeSet::from_iter(path.iter().map(Event::id).filter(|id| !self.listed.contains(id)));
        if self.listed.len() + new_ids.len() <= self.max_count {
            path.into_iter().for_each(|event| self.insert_event(event));
        }
        self.listed.contains(&event.id())
    }
}

/// Whether `entry` states that its robot has lost events before it.
fn declares_loss(entry: &Event<'_>) -> bool {
    let event_type = entry.event_type();
    [system::OVERFLOW, system::RECOVERY].contains(&event_type) || loss::find_max_age_ns(event_type).is_some()
}

fn list_targets<'a>(answer: &'a Answer, event: Event<'a>) -> impl Iterator<Item = Event<'a>> {
    let targets = event.citations().filter_map(|citation| citation.target).map(|id| answer.get_event_by_id(id));
    targets.filter(|target| !target.is_hidden())
}
