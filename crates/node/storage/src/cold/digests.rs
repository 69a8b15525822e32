//! The token digests of cold blocks: for each block a CRC-32C and 4 bytes per entry.
//!
//! An extent's digests are adjacent, so one small read checks the citations of a robot, for which
//! the blocks would be 40 times as much (`journal/archive.md`).

use bytes::{Buf, Bytes};
use cbb_format::codec::{compute_checksum, verify_checksum};
use cbb_format::{SequenceRange, StoredRecord, StreamKey};

use super::ColdError;
use crate::index::{Entry, Node, Search, Target};
use crate::shared::Shared;
use crate::{Store, StoreError};

/// Digests that are closer than this are read with one request.
const MAX_SKIPPED_BYTES: u64 = 64 << 10;

/// Returns the encoded digests of a block, unless one of its `records` has none.
pub(super) fn encode_digests(records: &[StoredRecord]) -> Option<Vec<u8>> {
    let parts: Vec<&[u8]> = records.iter().map(|record| record.metadata.get_token_digests().as_flattened()).collect();
    let digests = parts.iter().all(|part| !part.is_empty()).then(|| parts.concat())?;
    Some([&compute_checksum(&digests).to_le_bytes(), &digests[..]].concat())
}

/// Returns the start and the end of the encoded digests of `block` in its object.
fn locate_digests(block: &Entry) -> Option<(&Entry, u64, u64)> {
    let Target::ColdBlock { digest_offset: Some(offset), .. } = block.target else {
        return None;
    };
    Some((block, offset, offset + (1 + block.get_sequences().get_count()) * size_of::<u32>() as u64))
}

impl Shared {
    /// Returns the sequences and the checked digests of those of `blocks` that have any.
    pub(super) async fn fetch_digests(&self, blocks: &[Entry]) -> Result<Vec<(SequenceRange, Bytes)>, ColdError> {
        let (spans, mut results) = (Vec::from_iter(blocks.iter().filter_map(locate_digests)), Vec::new());
        let groups = Vec::from_iter(spans.chunk_by(|(left, _, end), (right, start, _)| {
            left.location.file == right.location.file && (*end..end + MAX_SKIPPED_BYTES).contains(start)
        }));
        for group in groups {
            let ((first, offset, _), (_, _, group_end)) = (group[0], group[group.len() - 1]);
            let object = first.object.as_ref().expect("a cold entry has an object");
            let bytes = self.get_cold_tier()?.read_bytes(object, offset..group_end).await?;
            for (block, start, end) in group {
                let mut digests = bytes.slice((start - offset) as usize..(end - offset) as usize);
                let checksum = digests.get_u32_le();
                verify_checksum("token digests", &digests, checksum)
                    .map_err(|error| ColdError::Damaged(format!("bytes at offset={start}: {error}")))?;
                results.push((block.get_sequences(), digests));
            }
        }
        Ok(results)
    }
}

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
        let (blocks, mut results) = (self.shared.search(stream, collect).await?, vec![false; cited.len()]);
        for (range, digests) in self.shared.fetch_digests(&blocks).await.unwrap_or_default() {
            for index in find_indexes(range) {
                let (sequence, digest) = cited[index];
                results[index] |= digests.as_chunks().0[(sequence - range.first) as usize] == digest.to_le_bytes();
            }
        }
        Ok(results)
    }
}
