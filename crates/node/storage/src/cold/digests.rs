//! The token digests of cold blocks: for each block a CRC-32C and 4 bytes per entry.
//!
//! An extent's digests are adjacent, so one small read checks the citations of a robot, for which
//! the blocks would be 40 times as much (`journal/decisions/archive.md`).

use cbb_format::{SequenceRange, StreamKey};

use crate::search::{Node, Search};
use crate::{Store, StoreError};

impl Store {
    /// Returns, for each sequence and token digest of the ascending `cited`, whether an extent of
    /// `stream` has that digest. If it is false, only the entry itself can tell why.
    pub async fn confirm_cold_digests(
        &self,
        stream: &StreamKey,
        cited: &[(u64, u32)],
    ) -> Result<Vec<bool>, StoreError> {
        let sequences: Vec<u64> = cited.iter().map(|(sequence, _)| *sequence).collect();
        let find_indexes = move |SequenceRange { first, last }| {
            sequences.partition_point(|sequence| *sequence < first)
                ..sequences.partition_point(|sequence| *sequence <= last)
        };
        let find_cited = find_indexes.clone();
        let collect = move |search: &mut Search<'_>| {
            let nodes = search.collect(SequenceRange::ALL, |node| !find_cited(node.get_sequences()).is_empty())?;
            Ok(nodes.iter().filter_map(Node::get_entry).cloned().collect::<Vec<_>>())
        };
        let (blocks, mut results) = (self.reader.search(stream, collect).await?, vec![false; cited.len()]);
        for (range, digests) in self.reader.cold.fetch_digests(&blocks).await.unwrap_or_default() {
            for index in find_indexes(range) {
                let (sequence, digest) = cited[index];
                results[index] |= digests.as_chunks().0[(sequence - range.first) as usize] == digest.to_le_bytes();
            }
        }
        Ok(results)
    }
}
