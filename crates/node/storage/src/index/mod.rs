//! One search tree per stream, spread over immutable index files.
//!
//! A data file's index has level 0. Merging indexes writes one page per stream that holds their
//! roots, and leaves the pages below where they are, so its cost does not depend on their size.

mod entry;
mod file;

pub(crate) use entry::{Entry, Page, PageKey, Target, TimeBounds};
pub(crate) use file::{IndexFile, append_tree, decode_page, read_all_entries, read_index, read_page, write_index};
