//! The tables that tune a node's components. A key that is absent keeps the component's default.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::time::Duration;

use cbb_query::QueryOptions;
use cbb_replica::ReplicaOptions;
use cbb_storage::StoreConfig;
use serde::Deserialize;

use super::memory::scale_default;

fn override_with<T, U>(target: &mut U, value: Option<T>, convert: impl FnOnce(T) -> U) {
    if let Some(value) = value {
        *target = convert(value);
    }
}

fn convert_mib(mib: impl Into<u32>) -> u64 {
    u64::from(mib.into()) << 20
}

fn convert_mib_to_usize(mib: NonZeroU32) -> usize {
    usize::try_from(convert_mib(mib)).unwrap_or(usize::MAX)
}

fn convert_milliseconds(milliseconds: impl Into<u32>) -> Duration {
    Duration::from_millis(milliseconds.into().into())
}

/// The `[ingest]` table; see [`ReplicaOptions`].
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IngestConfig {
    clock_error_bound_ms: Option<NonZeroU32>,
    live_batch_interval_ms: Option<u32>,
    small_batch_interval_ms: Option<u32>,
    live_budget_mib: Option<NonZeroU32>,
    backlog_budget_mib: Option<NonZeroU32>,
    anti_entropy_interval_ms: Option<NonZeroU32>,
    unserved_backlog_timeout_ms: Option<NonZeroU32>,
}

impl IngestConfig {
    pub(crate) fn to_options(&self, data_directory: &Path, storage: &StorageConfig) -> ReplicaOptions {
        let mut options = ReplicaOptions::new(data_directory.join("quarantine"));
        override_with(&mut options.clock_error_bound, self.clock_error_bound_ms, convert_milliseconds);
        override_with(&mut options.live_batch_interval, self.live_batch_interval_ms, convert_milliseconds);
        override_with(&mut options.small_batch_interval, self.small_batch_interval_ms, convert_milliseconds);
        override_with(&mut options.live_budget_bytes, self.live_budget_mib, convert_mib_to_usize);
        override_with(&mut options.backlog_budget_bytes, self.backlog_budget_mib, convert_mib_to_usize);
        override_with(&mut options.tolerated_delay, storage.tolerated_commit_delay_ms, convert_milliseconds);
        override_with(&mut options.anti_entropy_interval, self.anti_entropy_interval_ms, convert_milliseconds);
        override_with(&mut options.unserved_backlog_timeout, self.unserved_backlog_timeout_ms, convert_milliseconds);
        options
    }
}

/// The `[storage]` table; see [`StoreConfig`].
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorageConfig {
    memtable_mib: Option<NonZeroU32>,
    metadata_cache_mib: Option<NonZeroU32>,
    index_cache_mib: Option<NonZeroU32>,
    cold_cache_mib: Option<NonZeroU32>,
    reserved_disk_mib: Option<NonZeroU32>,
    scrub_mib_per_second: Option<u32>,
    commit_interval_ms: Option<u32>,
    tolerated_commit_delay_ms: Option<NonZeroU32>,
    max_log_age_ms: Option<NonZeroU32>,
    direct_io: Option<bool>,
}

impl StorageConfig {
    pub(crate) fn to_options(&self, data_directory: &Path, memory_mib: Option<NonZeroU32>) -> StoreConfig {
        let mut options = StoreConfig::new(data_directory.join("store"));
        // A larger memtable would lengthen every restart.
        options.memtable_bytes = scale_default(options.memtable_bytes, memory_mib).min(options.memtable_bytes);
        for cache_bytes in
            [&mut options.metadata_cache_bytes, &mut options.index_cache_bytes, &mut options.cold_cache_bytes]
        {
            *cache_bytes = scale_default(*cache_bytes as u64, memory_mib) as usize;
        }
        override_with(&mut options.memtable_bytes, self.memtable_mib, convert_mib);
        override_with(&mut options.metadata_cache_bytes, self.metadata_cache_mib, convert_mib_to_usize);
        override_with(&mut options.index_cache_bytes, self.index_cache_mib, convert_mib_to_usize);
        override_with(&mut options.cold_cache_bytes, self.cold_cache_mib, convert_mib_to_usize);
        override_with(&mut options.reserved_disk_bytes, self.reserved_disk_mib, convert_mib);
        override_with(&mut options.scrub_bytes_per_second, self.scrub_mib_per_second, convert_mib);
        override_with(&mut options.commit_interval, self.commit_interval_ms, convert_milliseconds);
        override_with(&mut options.max_log_age, self.max_log_age_ms, convert_milliseconds);
        options.use_direct_io = self.direct_io.unwrap_or(options.use_direct_io);
        options
    }
}

/// The `[query]` table; see [`QueryOptions`].
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QueryConfig {
    memory_mib: Option<NonZeroU32>,
    spill_mib: Option<NonZeroU32>,
    max_running_queries: Option<NonZeroUsize>,
    max_open_queries: Option<NonZeroUsize>,
}

impl QueryConfig {
    pub(crate) fn to_options(&self, data_directory: &Path, memory_mib: Option<NonZeroU32>) -> QueryOptions {
        let mut options = QueryOptions::new(data_directory.join("spill"));
        options.memory_bytes = scale_default(options.memory_bytes, memory_mib);
        override_with(&mut options.memory_bytes, self.memory_mib, convert_mib);
        override_with(&mut options.spill_bytes, self.spill_mib, convert_mib);
        override_with(&mut options.max_running_queries, self.max_running_queries, NonZeroUsize::get);
        override_with(&mut options.max_open_queries, self.max_open_queries, NonZeroUsize::get);
        options
    }
}
