//! What an evaluation knows of one stream: which ranges are unread, and which of those have been searched.

use cbb_causality::Reason;
use cbb_format::{ChainId, SequenceRange, SequenceSet, StreamClass};

use super::{Feature, Inventory, Request, Searches};
use crate::chain::Branch;
use crate::{DecodedRobot, EvidenceHeader};

/// What the replicas have stated about one stream, and what they have been asked.
#[derive(Debug, Default)]
pub(super) struct StreamState {
    pub is_forked: bool,
    held: SequenceSet,
    /// The evaluation takes the stream to end here, unless a later entry is loaded.
    head: Option<u64>,
    searches: Searches,
    /// The entries of every earlier [`Request::Entries`]. Each is loaded, or has been named as missing.
    requested_entries: SequenceSet,
    /// Every other earlier request. None is repeated, so the loop ends whatever the replicas reply.
    requests: Vec<Request>,
}

impl StreamState {
    pub fn add_inventory(&mut self, inventory: Inventory, keeps_head: bool) {
        let head = inventory.held.get_ranges().last().map(|range| range.last);
        self.head = self.head.filter(|_| keeps_head).or(head);
        self.is_forked |= inventory.is_forked;
        self.held = inventory.held;
        self.searches.merge(&inventory.searches, &SequenceSet::default());
    }

    pub fn forget_searches(&mut self) {
        (self.searches, self.requested_entries, self.requests) = Default::default();
    }
}

/// One stream during one poll. The rules add their requests to it.
pub(super) struct StreamView<'a> {
    pub header: &'a EvidenceHeader,
    pub robot: &'a DecodedRobot,
    pub chain: ChainId,
    pub class: StreamClass,
    pub branches: Vec<&'a Branch>,
    /// The only branch of a chain that has no fork and no other class.
    pub trunk: Option<&'a Branch>,
    /// The sequences of the decoded anchors, in ascending order.
    pub anchors: Vec<u64>,
    /// The stored entries that are neither decoded nor summarized, and that no defect names.
    unread: SequenceSet,
    /// The entries on which the rules of the window depend, whether or not they are loaded.
    pub required: SequenceSet,
    state: &'a mut StreamState,
    entries: SequenceSet,
    undated: SequenceSet,
    requests: Vec<Request>,
}

impl<'a> StreamView<'a> {
    pub fn new(
        header: &'a EvidenceHeader,
        robot: &'a DecodedRobot,
        (chain, class): (ChainId, StreamClass),
        is_linear: bool,
        state: &'a mut StreamState,
    ) -> Self {
        let branches =
            Vec::from_iter(robot.branches.iter().filter(|branch| (branch.chain, branch.class) == (chain, class)));
        let segments = robot.segments.iter().filter(|loaded| loaded.segment.chain == chain);
        // An entry that is stored in two classes is in only one branch.
        let decoded = segments.clone().filter(|loaded| loaded.class == class).map(|loaded| loaded.segment.sequences);
        let known = SequenceSet::from_iter(branches.iter().flat_map(|branch| branch.list_linked_runs()).chain(decoded));
        let mut unread = state.held.subtract(&known).subtract(&state.requested_entries);
        let head = state.head.max(known.get_ranges().last().map(|range| range.last));
        unread.remove(SequenceRange::new(head.map_or(0, |head| head + 1), u64::MAX));
        for defect in robot.record.defects.iter().filter(|defect| defect.chain == chain && is_unreadable(defect.reason))
        {
            unread.remove(SequenceRange::new(defect.first_sequence, defect.last_sequence));
        }
        let mut anchors = Vec::from_iter(segments.flat_map(|loaded| &loaded.anchors).map(|anchor| anchor.sequence));
        anchors.sort_unstable();
        let trunk = branches.first().copied().filter(|_| is_linear);
        let (required, entries, undated, requests) = Default::default();
        Self {
            header,
            robot,
            chain,
            class,
            branches,
            trunk,
            anchors,
            unread,
            required,
            state,
            entries,
            undated,
            requests,
        }
    }

    /// Returns the unread entries from `first` up to, but not including, `end`.
    pub fn list_unread(&self, first: u64, end: u64) -> SequenceSet {
        let sequences = (first < end).then(|| SequenceRange::new(first, end - 1));
        self.unread.intersect(&sequences.into_iter().collect())
    }

    /// Like [`Self::list_unread`], without the entries that a search has shown to lack `feature`.
    pub fn list_unsearched(&self, feature: Feature, first: u64, end: u64) -> SequenceSet {
        let unread = self.list_unread(first, end);
        self.state.searches.get_searched(feature).map(|searched| unread.subtract(searched)).unwrap_or(unread)
    }

    /// Returns whether no entry of the stream has been requested yet.
    pub fn is_unrequested(&self) -> bool {
        self.state.requested_entries.is_empty()
    }

    /// Returns whether a defect explains why some entries from `first` to `last` were not read.
    pub fn has_unreadable(&self, first: u64, last: u64) -> bool {
        let mut defects = self.robot.record.defects.iter().filter(|defect| defect.chain == self.chain);
        defects.any(|defect| {
            is_unreadable(defect.reason) && defect.first_sequence <= last && first <= defect.last_sequence
        })
    }

    /// Returns whether a rule has requested anything in this poll.
    pub fn has_requests(&self) -> bool {
        !(self.entries.is_empty() && self.undated.is_empty() && self.requests.is_empty())
    }

    /// Requires the entries from `first` up to, but not including, `end`, and requests the unread ones.
    pub fn request_entries(&mut self, first: u64, end: u64) {
        end.checked_sub(1).into_iter().for_each(|last| self.required.insert(SequenceRange::new(first, last)));
        self.list_unread(first, end).get_ranges().iter().for_each(|&range| self.entries.insert(range));
    }

    /// Requests the summarized entries, whose summaries no longer stand for them.
    pub fn request_summarized_entries(&mut self) {
        let skipped =
            self.robot.skipped.iter().filter(|(chain, _)| *chain == self.chain && self.robot.streamed.is_none());
        for sequences in skipped.map(|(_, skipped)| skipped.sequences.subtract(&self.state.requested_entries)) {
            sequences.get_ranges().iter().for_each(|&range| self.entries.insert(range));
        }
    }

    /// Returns whether [`Request::Clocks`] has been answered for both ends of `sequences`.
    pub fn is_dated(&self, sequences: SequenceRange) -> bool {
        [sequences.first, sequences.last].iter().all(|&sequence| self.state.searches.dated.contains(sequence))
    }

    /// Requests [`Request::Clocks`] of `sequences`. That dates no entry beside an unread anchor, so a range with unread
    /// entries is dated only at its ends.
    pub fn add_undated(&mut self, sequences @ SequenceRange { first, last }: SequenceRange) {
        match self.unread.overlaps(sequences) {
            true => [first, last].into_iter().for_each(|end| self.undated.insert(SequenceRange::new(end, end))),
            false => self.undated.insert(sequences),
        }
    }

    /// Adds `request`, unless it has been made before.
    pub fn add_request(&mut self, request: Request) {
        if !self.state.requests.contains(&request) {
            self.state.requests.push(request.clone());
            self.requests.push(request);
        }
    }

    /// Returns the requests of this poll.
    pub fn finish(mut self) -> Vec<Request> {
        self.entries.get_ranges().iter().for_each(|&range| self.state.requested_entries.insert(range));
        self.undated.get_ranges().iter().for_each(|&range| self.state.searches.dated.insert(range));
        self.requests.extend((!self.entries.is_empty()).then_some(Request::Entries(self.entries)));
        self.requests.extend((!self.undated.is_empty()).then_some(Request::Clocks(self.undated)));
        self.requests
    }
}

/// Returns whether a defect with `reason` names stored entries that cannot or must not be read.
fn is_unreadable(reason: Reason) -> bool {
    matches!(reason, Reason::Expired | Reason::ReplicasUnavailable | Reason::TimeUnknown | Reason::OtherSite)
}
