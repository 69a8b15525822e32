//! Looks up what a result cites, and loads it as context while that is affordable.
//!
//! A cited entry can only be read with its whole segment. The citations of 40 robots reach nearly
//! every segment of their site, which is ten to twenty times the result. Past a budget, the replicas
//! confirm the cited tokens from their digests, and the entries are left out (`journal/query-speed.md`).

use std::sync::Arc;

use cbb_evidence::{MissingTargets, list_missing_targets};
use cbb_format::{SequenceRange, Token};

use crate::QueryError;
use crate::loader::{EntrySet, Loader};
use crate::targets::TargetStatus;

/// Cited ancestors are followed this many citations deep while the evidence is small.
const MAX_CONTEXT_DEPTH: u8 = 16;
/// With more loaded entries, context is not followed any deeper.
const MAX_ENTRIES_FOR_DEEPER_CONTEXT: u64 = 20_000;
/// The most rounds of reading citation targets. Unmerged citations can need more than the depth.
const MAX_CONTEXT_ROUNDS: usize = 64;
/// Context is loaded if the evidence stays below this many entries, or grows by less than an eighth.
const AFFORDABLE_ENTRIES: u64 = 200_000;
/// Context takes at most one part in this many of the entries that fit in query memory.
const MEMORY_SHARE: u64 = 16;
/// About how many entries a block has, all of which are read for one target.
const BLOCK_ENTRIES: u64 = 512;

/// Looks up the targets of the result's citations, and sets the depth to which they were followed.
pub(crate) async fn load_context(loader: &mut Loader<'_>) -> Result<(), QueryError> {
    // Both are sorted. A token that was only confirmed is still loaded if an unmerged citation has it.
    let (mut loaded, mut looked_up): (Vec<Token>, Vec<Token>) = Default::default();
    for _ in 0..MAX_CONTEXT_ROUNDS {
        let MissingTargets { mut cited, mut cited_by_urgent, mut required } =
            loader.inspect_robots(list_missing_targets).await?;
        cited.retain(|token| looked_up.binary_search(token).is_err());
        cited_by_urgent.retain(|token| looked_up.binary_search(token).is_err());
        required.retain(|token| loaded.binary_search(token).is_err());
        insert_sorted(&mut looked_up, &cited);

        let entry_count = loader.count_entries();
        let budget = AFFORDABLE_ENTRIES.saturating_sub(entry_count).max(entry_count / 8);
        let budget = budget.min(loader.scope.max_entry_count / MEMORY_SHARE);
        let mut tokens = required;
        let includes_all = loader.header.selection.include_all_context && loader.header.context_depth == 1;
        if includes_all || estimate_read_entries(&cited) <= budget {
            tokens.append(&mut cited);
        } else {
            if estimate_read_entries(&cited_by_urgent) <= budget {
                cited.retain(|token| cited_by_urgent.binary_search(token).is_err());
                tokens.append(&mut cited_by_urgent);
            }
            tokens.extend(omit_confirmed_targets(loader, cited).await?);
        }
        insert_sorted(&mut loaded, &tokens);
        let mut entries = EntrySet::default();
        for token in tokens {
            entries.insert(token.chain, SequenceRange::new(token.sequence, token.sequence), token.boot);
        }
        loader.load_entries(entries).await?;
        if loader.count_entries() > entry_count {
            continue;
        }
        if loader.header.context_depth == MAX_CONTEXT_DEPTH
            || entry_count > MAX_ENTRIES_FOR_DEEPER_CONTEXT
            || !loader.header.omitted_targets.is_empty()
        {
            break;
        }
        Arc::make_mut(&mut loader.header).context_depth += 1;
    }
    Ok(())
}

fn insert_sorted(tokens: &mut Vec<Token>, new_tokens: &[Token]) {
    tokens.extend_from_slice(new_tokens);
    tokens.sort();
}

/// Returns about how many entries must be read for the sorted `tokens`.
fn estimate_read_entries(tokens: &[Token]) -> u64 {
    let get_block = |token: &Token| (token.sequence / BLOCK_ENTRIES, token.chain);
    tokens.chunk_by(|left, right| get_block(left) == get_block(right)).count() as u64 * BLOCK_ENTRIES
}

/// Notes in the header those of the sorted `tokens` that a replica confirms. Returns those whose
/// status needs the entry that contradicts them.
async fn omit_confirmed_targets(loader: &mut Loader<'_>, tokens: Vec<Token>) -> Result<Vec<Token>, QueryError> {
    let session = loader.session;
    let chains = tokens.chunk_by(|left, right| left.chain == right.chain).map(|tokens| tokens[0].chain).collect();
    let (statuses, ()) = futures::try_join!(session.check_targets(&tokens), loader.load_records(chains))?;

    let list_tokens = |status| tokens.iter().zip(&statuses).filter(move |row| *row.1 == status).map(|row| row.0);
    let omitted = &mut Arc::make_mut(&mut loader.header).omitted_targets;
    list_tokens(TargetStatus::Confirmed).for_each(|token| omitted.insert(token));
    Ok(list_tokens(TargetStatus::Contradicted).copied().collect())
}
