//! Finds the records after a window that can have a late event of that window.
//!
//! A late event is in the same record as the declaration of the loss through which its interval reaches back. For
//! example, an event that was recorded at 12:00:10 with an age of 8 s belongs to a window that ends at 12:00:03.

use cbb_causality::{ClockPolicy, Window};
use cbb_format::{SequenceRange, SequenceSet, StreamKey, loss};
use cbb_storage::{SearchInterrupt, Store, StoreError, StreamIndex};

use crate::window_search::{list_summaries, locate_window};

/// Returns the sequences of the records of `stream` that can declare a loss which reaches back to the end of `window`.
pub(crate) async fn find_late_records(
    store: &Store,
    stream: &StreamKey,
    window: Window,
    policy: ClockPolicy,
) -> Result<SequenceSet, StoreError> {
    store.search_stream(stream, move |index| search_index(index, window, &policy)).await
}

fn search_index(index: &StreamIndex<'_>, window: Window, policy: &ClockPolicy) -> Result<SequenceSet, SearchInterrupt> {
    if index.find_last_block(SequenceRange::ALL, loss::is_declared)?.is_none() {
        return Ok(SequenceSet::default());
    }
    let (blocks, narrowed) = locate_window(index, Window { from: window.to, ..window }, policy)?;
    let run = &list_summaries(&blocks)[narrowed.bracketed];
    let Some((first, last)) = run.first().zip(run.last()) else { return Ok(SequenceSet::default()) };
    Ok(index.find_losses(first.range.sequences.first, last.last, window.to)?.into_iter().collect())
}
