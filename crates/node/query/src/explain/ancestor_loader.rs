//! Reads back along chains and citations, in rounds, until the ancestors of an event are known.

use std::collections::{BTreeMap, BTreeSet};

use cbb_evidence::{Answer, Event, EventCitation, EventId};
use cbb_format::{ChainId, SequenceRange, Token};

use crate::QueryError;
use crate::evaluation::loader::{EntrySet, Loader};
use crate::explain::ancestors::{AncestorOptions, Ancestry, MIN_EXAMINED_COUNT, OpenEnd};

/// The most rounds of reading the entries that ancestors follow or cite.
const MAX_ROUNDS: usize = 24;
/// The most chains that are read further back than their cited entries.
const MAX_EXTENDED_CHAINS: usize = 32;
/// Chains are read further back until the explanation has one part in this many of the query memory.
const MEMORY_SHARE: u64 = 8;

/// What the rounds of [`load_ancestors`] have read.
#[derive(Default)]
struct Reads {
    tokens: BTreeSet<Token>,
    /// The chains of `tokens`.
    chains: BTreeSet<ChainId>,
    /// The entries that were read before the open ends of each chain.
    extensions: BTreeMap<ChainId, u64>,
    /// The open ends that have already been continued once. If such an end is still open, it follows a gap.
    continued: BTreeSet<Token>,
    next: EntrySet,
    has_next: bool,
}

impl Reads {
    fn add_entries(&mut self, token: Token, lookback: u64) {
        let sequences = SequenceRange::new(token.sequence.saturating_sub(lookback), token.sequence);
        self.next.insert(token.chain, sequences, token.boot);
        self.has_next = true;
    }

    fn add_token(&mut self, token: Token, lookback: u64) {
        if self.tokens.insert(token) {
            self.chains.insert(token.chain);
            self.add_entries(token, lookback);
        }
    }

    /// Plans the next round, in which open ends get about `spare_count` entries. Returns whether it omits nothing required.
    fn plan_round(&mut self, ancestry: &Ancestry<'_>, listed: &[Event<'_>], lookback: u64, spare_count: u64) -> bool {
        let citations = Vec::from_iter(ancestry.citing.iter().flat_map(Event::citations));
        // Only an entry that was found stands for the earlier ones of its chain, and only before a fork.
        let (mut heads, mut irregular_chains, mut is_complete) = (BTreeMap::new(), BTreeSet::new(), true);
        for &EventCitation { token, target, .. } in
            citations.iter().filter(|citation| self.tokens.contains(citation.token))
        {
            is_complete &= target.is_some();
            if target.is_some_and(|id| !ancestry.answer.get_event_by_id(id).is_forked()) {
                let head = heads.entry(token.chain).or_default();
                *head = token.sequence.max(*head);
            } else {
                irregular_chains.insert(token.chain);
            }
        }
        listed.iter().flat_map(Event::citations).for_each(|citation| self.add_token(*citation.token, lookback));
        for token in citations.iter().map(|citation| *citation.token) {
            if self.tokens.contains(&token) || heads.get(&token.chain).is_some_and(|head| *head >= token.sequence) {
                continue;
            }
            if spare_count == 0 || (self.chains.len() >= MAX_EXTENDED_CHAINS && !self.chains.contains(&token.chain)) {
                is_complete = false;
                continue;
            }
            self.add_token(token, lookback);
            // The next round shows whether this token resolves.
            heads.extend((!irregular_chains.contains(&token.chain)).then_some((token.chain, token.sequence)));
        }
        let max_step = spare_count / ancestry.open_ends.len().clamp(1, MAX_EXTENDED_CHAINS) as u64;
        let mut extended_chains = BTreeSet::new();
        for OpenEnd { event, max_entry_count, is_required } in &ancestry.open_ends {
            let read_count = self.extensions.get(&event.chain()).copied();
            let has_slot = read_count.is_some() || self.extensions.len() < MAX_EXTENDED_CHAINS;
            let read_count = read_count.unwrap_or(0);
            let step = (3 * read_count).max(MIN_EXAMINED_COUNT as u64).min(max_step);
            let step = step.min(max_entry_count.saturating_sub(read_count));
            if step == 0 || !has_slot || self.continued.contains(&event.token()) {
                is_complete &= !is_required;
            } else if extended_chains.insert(event.chain()) {
                self.continued.insert(event.token());
                self.extensions.insert(event.chain(), read_count + step);
                self.add_entries(event.token(), step);
            }
        }
        is_complete
    }
}

/// Reads back from `token` and from what its ancestors cite, until all that `options` ask for is known.
/// Returns false with the answer if it stopped before that, at a gap or at a limit of its own.
pub(crate) async fn load_ancestors(
    loader: &mut Loader<'_>,
    find_event: impl Fn(&Answer) -> Result<EventId, QueryError>,
    token: Token,
    options: &AncestorOptions,
) -> Result<(Answer, bool), QueryError> {
    let (session, lookback) = (loader.session, options.limit as u64 + 16);
    let (mut reads, mut round) = (Reads::default(), 0);
    reads.add_token(token, lookback);
    loop {
        (round, reads.has_next) = (round + 1, false);
        loader.load_entries(std::mem::take(&mut reads.next)).await?;
        let mut answer = loader.take_snapshot().await?;
        let ancestry = Ancestry::new(&answer, find_event(&answer)?, options);
        let listed = ancestry.listed.iter().map(|id| answer.get_event_by_id(*id));
        // What led to an event of another site is not the caller's to know.
        let listed = Vec::from_iter(
            listed.filter(|event| session.sites.overlaps(event.robot_record(), event.stated_interval())),
        );
        let max_count = session.options.count_memory_entries() / MEMORY_SHARE;
        let spare_count = max_count.saturating_sub(loader.count_entries());
        let is_complete = reads.plan_round(&ancestry, &listed, lookback, spare_count);
        if !reads.has_next {
            let ids = Vec::from_iter(listed.iter().map(Event::id));
            answer.mark_targets_as_looked_up(&ids);
            return Ok((answer, is_complete));
        }
        if round == MAX_ROUNDS {
            return Ok((answer, false));
        }
    }
}
