//! Keeps the records of an outline until their section is requested, which saves reading them twice.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_format::{ChainRange, StoredRecord};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The export of an older page was probably cancelled, so the page yields its space.
const MAX_PAGE_AGE: Duration = Duration::from_secs(5);

struct Page {
    records: Vec<StoredRecord>,
    byte_count: u64,
    inserted_at: Instant,
}

/// Pages by their entries. When it is full, new pages are dropped: a large export needs its first ones first.
pub(crate) struct PageCache {
    capacity_bytes: u64,
    pages: Mutex<BTreeMap<ChainRange, Page>>,
}

impl PageCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, pages: Mutex::default() }
    }

    /// Divides the ascending `records` among the ascending `ranges`.
    pub(crate) fn insert_pages(&self, ranges: impl Iterator<Item = ChainRange>, records: Vec<StoredRecord>) {
        let (mut records, now) = (records.into_iter(), Instant::now());
        let mut pages = self.pages.lock();
        pages.retain(|_, page| now.duration_since(page.inserted_at) < MAX_PAGE_AGE);
        let mut total_bytes: u64 = pages.values().map(|page| page.byte_count).sum();
        for range in ranges {
            let is_inside = |record: &StoredRecord| record.get_summary().range.sequences.first <= range.sequences.last;
            let record_count = records.as_slice().partition_point(is_inside);
            let records = Vec::from_iter(records.by_ref().take(record_count));
            let byte_count =
                records.iter().map(|record| (record.get_length() + size_of::<StoredRecord>()) as u64).sum();
            total_bytes += byte_count;
            if total_bytes > self.capacity_bytes {
                return;
            }
            pages.insert(range, Page { records, byte_count, inserted_at: now });
        }
    }

    pub(crate) fn take_page(&self, range: &ChainRange) -> Option<Vec<StoredRecord>> {
        Some(self.pages.lock().remove(range)?.records)
    }
}
