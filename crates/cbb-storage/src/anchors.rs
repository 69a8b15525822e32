//! Finds blocks by their time anchors. Enclosing summaries have no anchors, so a predicate on
//! summaries cannot do this.

use cbb_format::{SequenceRange, StreamKey, Summary, Timestamp};

use crate::index::{Node, Order, Search};
use crate::{Store, StoreError};

impl Store {
    /// Returns the first block in `sequences` with an anchor whose beacon is later than `time`.
    /// With `Timestamp::MIN`, that is the first block with any anchor.
    pub async fn find_first_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        time: Timestamp,
    ) -> Result<Option<Summary>, StoreError> {
        self.find_anchor_block(stream, sequences, Order::Ascending, time).await
    }

    /// Returns the last block in `sequences` with an anchor.
    pub async fn find_last_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<Option<Summary>, StoreError> {
        self.find_anchor_block(stream, sequences, Order::Descending, Timestamp::MIN).await
    }

    async fn find_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        order: Order,
        time: Timestamp,
    ) -> Result<Option<Summary>, StoreError> {
        let find = move |search: &mut Search<'_>| {
            let has_anchor = |node: &Node| node.get_times().latest_beacon > time;
            let node = search.find(sequences, order, has_anchor)?;
            Ok(node.map(|node| node.get_summary().clone()))
        };
        self.shared.search(stream, find).await
    }
}
