//! Looks up what a result cites, and loads it as context while that is affordable.
//!
//! A cited entry can only be read with its whole segment. The citations of 40 robots reach nearly
//! every segment of their site, which is ten to twenty times the result. Past a budget, the replicas
//! confirm the cited tokens from their digests, and the entries are left out (`journal/decisions/query-speed.md`).

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_evidence::{CitedEntry, ContextTargets, list_context_targets, list_rare_citations, reduce_to_excerpts};
use cbb_format::{ChainId, RobotId, SequenceRange};
use cbb_platform::WorkClass;

use crate::QueryError;
use crate::evaluation::loader::{EntrySet, HandledTokens, Loader};
use crate::evaluation::session::QuerySession;
use crate::reading::context_budget::{
    BLOCK_ENTRIES, ENTRIES_PER_TARGET, MAX_ENTRIES_FOR_DEEPER_CONTEXT, estimate_read_entries, get_context_budget,
};
use crate::reading::targets::TargetStatus;

/// Cited ancestors are followed this many citations deep while the evidence is small.
const MAX_CONTEXT_DEPTH: u8 = 16;
/// The most rounds of reading citation targets. Unmerged citations can need more than the depth.
const MAX_CONTEXT_ROUNDS: usize = 64;
/// The chains whose segments are in memory at once while all context is loaded.
const CHAINS_PER_BATCH: usize = 48;

/// Returns the missing targets that no earlier round has handled, and marks them as looked up.
async fn take_new_targets(loader: &mut Loader<'_>) -> Result<ContextTargets, QueryError> {
    let secret = loader.session.state.fleet.get_digest_secret();
    let targets = loader.inspect_robots(move |header, robots| list_context_targets(header, robots, secret)).await?;
    let targets = select_new_targets(targets, &mut loader.handled_tokens);
    loader.expect_forks(&targets.required);
    Ok(targets)
}

fn select_new_targets(
    mut targets: ContextTargets,
    HandledTokens { looked_up, loaded }: &mut HandledTokens,
) -> ContextTargets {
    targets.cited.retain(|token| looked_up.binary_search(token).is_err());
    targets.cited_by_urgent.retain(|token| looked_up.binary_search(token).is_err());
    targets.required.retain(|token| loaded.binary_search(token).is_err());
    // A token that is still contradicted after its lookup belongs to a forked chain. Reading the token's target adds
    // entries of the other branch, and those entries can contradict the next token. So one round reads all targets in
    // that chain.
    let contradicted = targets.required.iter().filter(|token| looked_up.binary_search(token).is_ok());
    let forked_chains = BTreeSet::from_iter(contradicted.map(|token| token.chain_prefix));
    let forked_tokens = looked_up.iter().filter(|token| forked_chains.contains(&token.chain_prefix));
    targets.required.extend(forked_tokens.filter(|token| loaded.binary_search(token).is_err()));
    insert_sorted(looked_up, &targets.cited);
    // An attestation names a position and no hash, so it would resolve every token of that position. Those are read.
    let conflicting = list_conflicting_tokens(looked_up);
    targets.cited.retain(|token| conflicting.binary_search(token).is_err());
    targets.required.extend(conflicting.iter().filter(|token| loaded.binary_search(token).is_err()));
    targets.required.sort();
    targets.required.dedup();
    targets
}

/// Returns each of `tokens` that has the same chain and sequence as another token. `tokens` must be sorted and
/// distinct.
fn list_conflicting_tokens(tokens: &[CitedEntry]) -> Vec<CitedEntry> {
    let positions =
        tokens.chunk_by(|left, right| (left.chain_prefix, left.sequence) == (right.chain_prefix, right.sequence));
    positions.filter(|tokens| tokens.len() > 1).flatten().copied().collect()
}

/// Looks up the citations of entries that were loaded after [`load_context`]. It loads only the
/// targets that a status or the order needs, and returns whether there were any.
pub(crate) async fn confirm_new_targets(loader: &mut Loader<'_>) -> Result<bool, QueryError> {
    for round in 0..MAX_CONTEXT_ROUNDS {
        let ContextTargets { cited, required: mut tokens, .. } = take_new_targets(loader).await?;
        tokens.extend(load_and_omit_targets(loader, Vec::new(), cited).await?);
        if tokens.is_empty() {
            return Ok(round > 0);
        }
        load_targets(loader, tokens).await?;
    }
    Ok(true)
}

/// Loads the targets of `tokens`, which are then listed.
async fn load_targets(loader: &mut Loader<'_>, mut tokens: Vec<CitedEntry>) -> Result<(), QueryError> {
    tokens.sort();
    insert_sorted(&mut loader.handled_tokens.loaded, &tokens);
    for (chain, run) in group_by_chain(loader.session, &tokens) {
        let sequences = Vec::from_iter(run.iter().map(|token| token.sequence));
        Arc::make_mut(&mut loader.header).omitted_targets.remove(&chain, &sequences);
    }
    tokens.retain(|token| !is_in_hole(loader, token));
    loader.load_entries(list_entries(loader.session, &tokens)).await
}

/// Returns whether the window lookup has found the target of `token` absent. It then stays pending, even if it has arrived
/// since. Otherwise each round would load further events of a robot that is uploading the window, and their citations.
fn is_in_hole(loader: &Loader<'_>, token: &CitedEntry) -> bool {
    let cited = (!loader.holes.is_empty()).then(|| loader.session.shards.find_cited_chain(token)).flatten();
    cited.and_then(|(chain, _)| loader.holes.get(&chain)).is_some_and(|holes| holes.contains(token.sequence))
}

/// Looks up the targets of the result's citations, and sets the depth to which they were followed.
pub(crate) async fn load_context(loader: &mut Loader<'_>) -> Result<(), QueryError> {
    // The budget must not depend on the number of loaded entries, which differs between the tiers.
    let window_count = loader.count_window_entries();
    let mut context_count = 0;
    for _ in 0..MAX_CONTEXT_ROUNDS {
        let ContextTargets { mut cited, cited_by_urgent, required } = take_new_targets(loader).await?;
        let entry_count = loader.count_entries();
        let budget = get_context_budget(&loader.session.options, window_count + context_count);
        let is_affordable = |tokens: &[CitedEntry]| {
            estimate_read_entries(tokens.iter().map(|token| (token.chain_prefix, token.sequence))) <= budget
        };
        // A target in the window is context whether or not its record was skipped.
        let mut tokens = required;
        tokens.extend(cited.extract_if(.., |token| is_skipped(loader, token)));
        context_count += cited.len() as u64 * ENTRIES_PER_TARGET;
        // Which of these tokens another branch contradicts depends on the loaded entries, so all are read.
        tokens.extend(cited.extract_if(.., |token| is_forked(loader.session, token)));
        if is_affordable(&cited) {
            tokens.append(&mut cited);
        } else {
            let mut preferred = cited_by_urgent;
            if loader.scope.needs_proofs {
                let secret = loader.session.state.fleet.get_digest_secret();
                preferred.extend(
                    loader.inspect_robots(move |header, robots| list_rare_citations(header, robots, secret)).await,
                );
            }
            preferred.retain(|token| cited.binary_search(token).is_ok());
            tokens.extend(take_affordable(&preferred, budget));
            tokens.sort();
            cited.retain(|token| tokens.binary_search(token).is_err());
        }
        let (loaded_count, checked_count) = (tokens.len(), cited.len());
        tracing::debug!(entry_count, window_count, loaded_count, checked_count, "looking up the targets of citations");
        let contradicted = load_and_omit_targets(loader, tokens, cited).await?;
        load_targets(loader, contradicted).await?;
        // Any added entry can contradict a token whose target is on another branch, which the next round reads.
        if loader.count_entries() > entry_count {
            continue;
        }
        let sites = loader.session.sites.clone();
        if loader.header.context_depth == MAX_CONTEXT_DEPTH
            || window_count + context_count > MAX_ENTRIES_FOR_DEEPER_CONTEXT
            || loader.has_streamed_entries()
            || !loader.header.omitted_targets.is_empty()
            // What an entry of another site cites is not the caller's context.
            || loader.inspect_robots(move |header, robots| sites.excludes_any_listed_entry(header, robots)).await?
        {
            break;
        }
        Arc::make_mut(&mut loader.header).context_depth += 1;
    }
    if loader.header.selection.include_all_context { load_omitted_targets(loader).await } else { Ok(()) }
}

/// Returns the leading `tokens` whose targets can be read within `budget` entries.
fn take_affordable(tokens: &[CitedEntry], budget: u64) -> &[CitedEntry] {
    let mut blocks = BTreeSet::new();
    let is_affordable = |token: &&CitedEntry| {
        blocks.insert((token.chain_prefix, token.sequence / BLOCK_ENTRIES));
        blocks.len() as u64 * BLOCK_ENTRIES <= budget
    };
    &tokens[..tokens.iter().take_while(is_affordable).count()]
}

fn is_skipped(loader: &Loader<'_>, token: &CitedEntry) -> bool {
    let cited = (!loader.scope.types.is_empty()).then(|| loader.session.shards.find_cited_chain(token)).flatten();
    cited.is_some_and(|(chain, robot)| {
        let selected = loader.robots.get(&robot.id).filter(|robot| robot.is_selected());
        let mut skipped = selected.into_iter().flat_map(|robot| robot.get_skipped_entries());
        skipped.any(|(other, skipped)| *other == chain && skipped.sequences.contains(token.sequence))
    })
}

fn is_forked(session: &QuerySession, token: &CitedEntry) -> bool {
    let cited = session.shards.find_cited_chain(token);
    cited.is_some_and(|(chain, robot)| session.state.findings.is_chain_forked(robot.id, chain))
}

/// Splits `tokens` into runs of one chain, and skips those of unregistered chains.
fn group_by_chain<'a>(
    session: &'a QuerySession,
    tokens: &'a [CitedEntry],
) -> impl Iterator<Item = (ChainId, &'a [CitedEntry])> {
    let runs = tokens.chunk_by(|left, right| left.chain_prefix == right.chain_prefix);
    runs.filter_map(|run| Some((session.shards.find_cited_chain(&run[0])?.0, run)))
}

fn list_entries(session: &QuerySession, tokens: &[CitedEntry]) -> EntrySet {
    let mut entries = EntrySet::default();
    for (chain, run) in group_by_chain(session, tokens) {
        run.iter()
            .for_each(|token| entries.insert(chain, SequenceRange::new(token.sequence, token.sequence), token.boot));
    }
    entries
}

/// Loads the omitted targets some chains at a time, and keeps only the cited entries of their segments.
async fn load_omitted_targets(loader: &mut Loader<'_>) -> Result<(), QueryError> {
    // The segments of a target can add entries to the result, whose citations must be looked up too.
    for _ in 0..MAX_CONTEXT_ROUNDS {
        let (mut entries, entry_count) = (EntrySet::default(), loader.count_entries());
        for (chain, sequences) in loader.header.omitted_targets.iter() {
            let robot = loader.session.shards.find_cited_robot(chain).and_then(|robot| loader.robots.get(&robot.id));
            if robot.is_some_and(|robot| robot.is_incomplete() && robot.get_entry_count() > 0) {
                sequences
                    .iter()
                    .for_each(|&sequence| entries.insert(*chain, SequenceRange::new(sequence, sequence), u32::MAX));
            }
        }
        loader.load_entries(entries).await?;
        if loader.count_entries() == entry_count {
            break;
        }
        confirm_new_targets(loader).await?;
    }
    let (session, omitted) = (loader.session, std::mem::take(&mut Arc::make_mut(&mut loader.header).omitted_targets));
    for chains in Vec::from_iter(omitted.iter()).chunks(CHAINS_PER_BATCH) {
        let (mut entries, mut new_robots) = (EntrySet::default(), Vec::new());
        for &(chain, sequences) in chains {
            sequences
                .iter()
                .for_each(|&sequence| entries.insert(*chain, SequenceRange::new(sequence, sequence), u32::MAX));
            let id = session.shards.find_cited_robot(chain).map(|robot| robot.id);
            let is_new = |id: &RobotId| loader.robots.get(id).is_none_or(|robot| robot.get_entry_count() == 0);
            new_robots.extend(id.filter(is_new).map(|id| (id, sequences.clone())));
        }
        loader.load_entries(entries).await?;
        let mut jobs = Vec::new();
        for (id, sequences) in new_robots {
            let header = loader.header.clone();
            jobs.extend(loader.robots.remove(&id).map(|mut robot| {
                let reduce = move || reduce_to_excerpts(&mut robot, &header, &sequences).map(|()| (id, robot));
                session.platform.run_blocking(WorkClass::Query, reduce)
            }));
        }
        loader.robots.extend(futures::future::try_join_all(jobs).await?);
    }
    Ok(())
}

fn insert_sorted(tokens: &mut Vec<CitedEntry>, new_tokens: &[CitedEntry]) {
    tokens.extend_from_slice(new_tokens);
    tokens.sort();
}

/// Loads the targets of `loaded_tokens`. Meanwhile it checks the sorted `tokens`, and notes in the header those that a replica
/// confirms. Returns those whose status needs the entry that contradicts them, or its tombstone.
async fn load_and_omit_targets(
    loader: &mut Loader<'_>,
    loaded_tokens: Vec<CitedEntry>,
    mut tokens: Vec<CitedEntry>,
) -> Result<Vec<CitedEntry>, QueryError> {
    tokens.retain(|token| !is_in_hole(loader, token));
    let (session, known) = (loader.session, std::mem::take(&mut loader.target_statuses));
    let load = async {
        load_targets(loader, loaded_tokens).await?;
        loader.load_records(group_by_chain(session, &tokens).map(|(chain, _)| chain).collect()).await
    };
    let (statuses, ()) = futures::try_join!(session.shards.check_targets(&tokens, &known), load)?;
    loader.target_statuses = known;
    if statuses.contains(&TargetStatus::Unknown) {
        Arc::make_mut(&mut loader.header).is_fork_absence_confirmed = false;
    }

    let list_tokens = |listed: &[TargetStatus]| {
        Vec::from_iter(tokens.iter().zip(&statuses).filter(|row| listed.contains(row.1)).map(|row| *row.0))
    };
    let confirmed = list_tokens(&[TargetStatus::Confirmed]);
    let contradicted = list_tokens(&[TargetStatus::Contradicted, TargetStatus::Expired]);
    loader.expect_forks(&contradicted);
    let omitted = &mut Arc::make_mut(&mut loader.header).omitted_targets;
    for (chain, run) in group_by_chain(session, &confirmed) {
        omitted.extend(chain, run.iter().map(|token| token.sequence));
    }
    Ok(contradicted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_both_targets_if_a_later_round_cites_a_position_with_another_token() {
        let [lost, replacement, other] = [(8, 1, 11), (8, 2, 12), (9, 2, 13)]
            .map(|(sequence, boot, digest)| CitedEntry { chain_prefix: 1, sequence, boot, digest });
        let mut handled = HandledTokens::default();
        let mut run_round = |cited| select_new_targets(ContextTargets { cited, ..Default::default() }, &mut handled);

        assert_eq!(run_round(vec![lost]).cited, [lost]);
        let targets = run_round(vec![lost, replacement, other]);

        assert_eq!((targets.cited, targets.required), (vec![other], vec![lost, replacement]));
    }

    #[test]
    fn lists_only_tokens_that_share_a_position() {
        let tokens = [(1, 7, 1, 10), (1, 8, 1, 11), (1, 8, 2, 12), (2, 8, 1, 13), (2, 9, 1, 14), (2, 9, 1, 15)]
            .map(|(chain_prefix, sequence, boot, digest)| CitedEntry { chain_prefix, sequence, boot, digest });

        let digests = Vec::from_iter(list_conflicting_tokens(&tokens).iter().map(|token| token.digest));

        assert_eq!(digests, [11, 12, 14, 15]);
    }
}
