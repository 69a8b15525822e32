//! The sans-IO loop that decides which entries of a robot an answer needs.
//!
//! Each stored range of a stream is *decoded*, *summarized* or *unread*, and every other range is *absent*. A rule that
//! would depend on an unread range returns a [`Request`]. Replicas usually send the records before the evaluator asks for
//! them, but such a prefetch only saves rounds. It cannot change the answer.
//!
//! One read precedes the loop. The *window lookup* returns what no loaded entry points to: forks, later declarations of a
//! loss, retained entries, tombstones and the last change of zone after a move.

mod dating;
mod request;
mod stream_view;
mod window_rules;

use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::Window;
use cbb_format::{ChainId, SequenceRange, SequenceSet, StreamClass};
use stream_view::{StreamState, StreamView};

use crate::succession::iter_predecessors;
use crate::{DecodedRobot, EvidenceError, EvidenceHeader, discard_presence_seals};

pub use request::{Feature, Inventory, Request, Searches};

/// The result of [`Evaluator::poll`].
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// The caller must repeat the window lookup, and accept no seals in place of entries.
    ReadWindow,
    /// The caller must answer these requests, and poll again.
    Read(Vec<(ChainId, Request)>),
    /// No unread entry can change what was selected.
    Done,
}

/// Decides what must still be read of one robot.
#[derive(Debug, Default)]
pub struct Evaluator {
    streams: BTreeMap<(ChainId, StreamClass), StreamState>,
    /// The argument of [`Self::select_windows`], until they are done.
    windows: Vec<Window>,
    needs_any_location: bool,
    /// The entries whose time bounds the answer lists, until they are done.
    targets: BTreeMap<ChainId, SequenceSet>,
    /// The chains whose predecessor has been requested.
    dated_chains: BTreeSet<ChainId>,
}

impl Evaluator {
    /// Asks for the events, the coverage and the location of `windows`, which are parts of the selected window.
    /// With `needs_any_location`, it also asks for what a selection of any other area would need.
    pub fn select_windows(&mut self, windows: Vec<Window>, needs_any_location: bool) {
        (self.windows, self.needs_any_location) = (windows, needs_any_location);
    }

    /// Asks for the entries at `sequences` of `chain` and for their time bounds, and returns any first request.
    /// `robot` has what is loaded so far.
    pub fn select_entries(
        &mut self,
        robot: Option<&DecodedRobot>,
        chain: ChainId,
        sequences: &SequenceSet,
        min_boot: u32,
    ) -> Option<Request> {
        let targets = self.targets.entry(chain).or_default();
        sequences.get_ranges().iter().for_each(|&range| targets.insert(range));
        // Another branch or class can have a further entry at a loaded sequence.
        let trunk = robot.filter(|robot| self.is_linear(robot, chain));
        let trunk = trunk.and_then(|robot| robot.list_sealed_branches(chain).next());
        let sequences = sequences.subtract(&trunk.iter().flat_map(|trunk| trunk.iter_decoded_runs()).collect());
        (!sequences.is_empty()).then_some(Request::Targets { sequences, min_boot })
    }

    /// Returns whether the result of [`Self::select_windows`] still depends on a reply.
    pub fn has_windows(&self) -> bool {
        !self.windows.is_empty()
    }

    /// Takes what a quorum has stated with its reply.
    pub fn add_inventory(&mut self, inventory: Inventory) {
        // While a window is open, each reply names further entries, and reading those would never end.
        let keeps_head = self.has_windows();
        self.streams.entry((inventory.chain, inventory.class)).or_default().add_inventory(inventory, keeps_head);
    }

    /// Returns the next step. `robot` must have the records of every earlier step. It loses the seals and the
    /// streamed entries that its decoded entries have invalidated.
    pub fn poll(&mut self, header: &EvidenceHeader, robot: &mut DecodedRobot) -> Result<Step, EvidenceError> {
        if robot.has_forked_presence() {
            discard_presence_seals(robot, header)?;
            return Ok(Step::ReadWindow);
        }
        let mut requests = Vec::from_iter(robot.remove_invalid_streamed(header)?);
        if !requests.is_empty() {
            return Ok(Step::Read(requests));
        }
        let (has_window, mut required) = (robot.presence.is_none(), Vec::new());
        let linear_chains = BTreeSet::from_iter(self.streams.keys().map(|&(chain, _)| chain));
        let linear_chains = Vec::from_iter(linear_chains.into_iter().filter(|&chain| self.is_linear(robot, chain)));
        for (&(chain, class), state) in self.streams.iter_mut().filter(|_| !robot.has_excerpts()) {
            let mut view = StreamView::new(header, robot, (chain, class), linear_chains.contains(&chain), state);
            for &window in self.windows.iter().filter(|_| has_window) {
                view.request_window(window, self.needs_any_location);
            }
            let targets = self.targets.get(&chain).map_or(&[][..], SequenceSet::get_ranges);
            targets.iter().for_each(|&sequences| view.request_clocks(sequences));
            required.extend(view.required.get_ranges().iter().map(|&sequences| (chain, sequences)));
            requests.extend(view.finish().into_iter().map(|request| (chain, request)));
        }
        // The entry that a genesis entry names dates the start of its chain.
        for (chain, head) in iter_predecessors(robot) {
            let is_own_chain = robot.record.chains.iter().any(|record| record.id == head.chain);
            if is_own_chain && SequenceRange::ALL.contains(head.sequence) && self.dated_chains.insert(chain) {
                let sequences = SequenceSet::from_iter([SequenceRange::new(head.sequence, head.sequence)]);
                requests.extend(self.select_entries(None, head.chain, &sequences, 0).map(|read| (head.chain, read)));
            }
        }
        if !requests.is_empty() {
            return Ok(Step::Read(requests));
        }
        robot.required_entries.append(&mut required);
        (self.windows, self.targets) = Default::default();
        Ok(Step::Done)
    }

    /// Forgets what the replicas have stated about `chain`, which can have forked since. Its targets are then read again.
    pub fn forget_inventory(&mut self, chain: ChainId) {
        self.streams.retain(|(other, _), _| *other != chain);
    }

    /// Forgets every search. Call this after removing entries that a search may have returned.
    pub fn forget_searches(&mut self) {
        self.streams.values_mut().for_each(StreamState::forget_searches);
    }

    /// Returns whether `chain` is known to have only sealed entries, all of one branch.
    fn is_linear(&self, robot: &DecodedRobot, chain: ChainId) -> bool {
        let mut streams = self.streams.iter().filter(|((other, _), _)| *other == chain).peekable();
        streams.peek().is_some()
            && streams.all(|(&(_, class), state)| class == StreamClass::Sealed && !state.is_forked)
            && robot.branches.iter().filter(|branch| branch.chain == chain).count() <= 1
            && !robot.record.has_defect(chain, crate::Reason::Fork, 0..=u64::MAX)
    }
}
