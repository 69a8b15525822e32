//! The addresses of the records of the transparency log, and the skip lists that link them.

use cbb_format::{ChainId, ShardId};
use serde::{Deserialize, Serialize};

/// An entry in a chain of a shard's recorder robot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordAddress {
    pub shard: ShardId,
    pub chain: ChainId,
    pub sequence: u64,
}

/// One record of a [`History`]. `log_position` and `time_ns` never decrease along a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLink {
    /// Counts the history's records from 1.
    pub number: u64,
    pub address: RecordAddress,
    /// The log index of a shard tree; for any other record, the log size that it reaches.
    pub log_position: u64,
    pub time_ns: i64,
}

/// A skip list of records, oldest first. After record n it links to n and to each number that
/// results from clearing the lowest set bits of n. Each record stores the history before it, so
/// any record is reached in O(log n) reads, with no index to rebuild.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(Vec<RecordLink>);

impl History {
    /// Returns the links, oldest first.
    pub fn get_links(&self) -> &[RecordLink] {
        &self.0
    }

    /// Returns the newest record.
    pub fn get_latest(&self) -> Option<RecordLink> {
        self.0.last().copied()
    }

    /// Returns the `log_position` of the newest record, or 0.
    pub fn get_log_position(&self) -> u64 {
        self.get_latest().map_or(0, |link| link.log_position)
    }

    /// Returns to the history as it was after the second newest link.
    pub fn pop_link(&mut self) {
        self.0.pop();
    }

    /// Appends the record at `address`, which must store the history as it is before this call.
    pub fn push(&mut self, address: RecordAddress, log_position: u64, time_ns: i64) {
        let (number, time_ns) =
            self.get_latest().map_or((1, time_ns), |latest| (latest.number + 1, time_ns.max(latest.time_ns)));
        self.0.retain(|link| link.number <= number & (number - 1));
        self.0.push(RecordLink { number, address, log_position, time_ns });
    }
}

/// The address of a shard's next tree. Every node receives one per shard every two seconds, so it
/// omits the chain's id where it can (`journal/decisions/control-plane.md`).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TreeAddress {
    pub(crate) shard: ShardId,
    /// `None` stands for the chain of the shard's latest tree.
    pub(crate) chain: Option<ChainId>,
    pub(crate) sequence: u64,
}
