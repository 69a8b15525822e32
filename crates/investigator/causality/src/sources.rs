//! Chooses the sources that speak for a window.

use std::collections::BTreeMap;

use cbb_format::{SourceDescription, SourceList};

use crate::{Interval, Window};

/// Returns the sources that were registered at some time of `window`, sorted by name, each as it was last described.
///
/// `lists` are the source lists of one chain in ascending order, each with its boot and its time.
/// `first_boot` is the boot of the last entry before `window`; the list of an earlier boot has ended.
pub fn list_window_sources<'a>(
    lists: impl IntoIterator<Item = (u32, Interval, &'a SourceList)>,
    first_boot: u32,
    window: Window,
) -> Vec<SourceDescription> {
    let mut sources = BTreeMap::new();
    for (_, time, list) in lists.into_iter().filter(|(boot, time, _)| *boot >= first_boot && !time.is_after(window)) {
        if time.is_before(window) {
            sources.clear();
        }
        sources.extend(list.sources.iter().map(|source| (&source.name, source)));
    }
    sources.into_values().cloned().collect()
}
