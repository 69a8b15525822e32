//! The settings of the cold tier.

use std::time::Duration;

use crate::BlockCodec;

/// When and how records move to the cold tier.
#[derive(Debug, Clone)]
pub struct ArchiveOptions {
    /// How long after its receipt a record stays hot. With `None`, only retention moves records.
    pub hot_period: Option<Duration>,
    /// The time between two passes. Each pass adds one index entry per robot to every replica.
    pub interval: Duration,
    /// The time between two applications of the retention rules.
    pub retention_interval: Duration,
    /// Objects have from one to two times this size, unless a pass finds less in a shard.
    pub object_bytes: usize,
    /// The zstd level; `journal/decisions/codec-and-dictionary.md` has what higher ones gain and cost.
    pub compression_level: i32,
    /// Added to every read, so that a benchmark can imitate a distant store.
    pub injected_read_delay: Duration,
    /// Where the node keeps hard links to the objects of a shared directory on its own file system.
    pub link_directory: Option<std::path::PathBuf>,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self {
            hot_period: Some(Duration::from_secs(3600)),
            interval: Duration::from_secs(3600),
            retention_interval: Duration::from_secs(24 * 3600),
            object_bytes: 64 << 20,
            compression_level: BlockCodec::new(0).level,
            injected_read_delay: Duration::ZERO,
            link_directory: None,
        }
    }
}
