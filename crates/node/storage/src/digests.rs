//! Compares cited tokens with the token digests in the records' metadata.

use bytes::Bytes;
use cbb_format::{RecordMetadata, SequenceRange, Summary};

use crate::search::Node;
use crate::{SearchInterrupt, StreamIndex};

/// The outcome for one cited digest. Of the outcomes in several blocks, the greatest holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DigestMatch {
    /// No entry is held at the sequence.
    Absent,
    /// An entry is held, and its digest differs, is unreadable or was not stored. Only its record
    /// can tell which.
    Unconfirmed,
    /// A held entry has the digest.
    Equal,
}

impl StreamIndex<'_> {
    /// Compares each sequence and token digest of `cited`, which is in ascending order.
    ///
    /// It verifies no checksum: damaged bytes equal a keyed digest no more often than they pass one.
    pub fn compare_digests(&self, cited: &[(u64, u32)]) -> Result<Vec<DigestMatch>, SearchInterrupt> {
        let find_indexes = |summary: &Summary| {
            let SequenceRange { first, last } = summary.range.sequences;
            cited.partition_point(|row| row.0 < first)..cited.partition_point(|row| row.0 <= last)
        };
        let mut matches = vec![DigestMatch::Absent; cited.len()];
        for node in self.0.collect(SequenceRange::ALL, |node| !find_indexes(node.get_summary()).is_empty())? {
            let indexes = find_indexes(node.get_summary());
            matches[indexes.clone()].iter_mut().for_each(|outcome| *outcome = DigestMatch::Unconfirmed.max(*outcome));
            let mut rows = cited[indexes.clone()].iter().zip(&mut matches[indexes]).peekable();
            let mut first = node.get_sequences().first;
            let mut compare_records = |metadata: &[u8]| {
                for digests in RecordMetadata::iter_unchecked(metadata).map(|record| record.token_digests) {
                    let end = first + digests.len() as u64;
                    while let Some(((sequence, digest), outcome)) = rows.next_if(|((sequence, _), _)| *sequence < end) {
                        if digests[(sequence - first) as usize] == digest.to_le_bytes() {
                            *outcome = DigestMatch::Equal;
                        }
                    }
                    first = end;
                }
            };
            match &node {
                Node::Memory(block) => block.records.iter().for_each(|record| compare_records(&record.metadata)),
                Node::Stored(..) => compare_records(&self.read_unchecked_metadata(&node).unwrap_or_default()),
            }
        }
        Ok(matches)
    }

    pub(crate) fn read_unchecked_metadata(&self, node: &Node) -> Option<Bytes> {
        let (disk, entry) = (self.0.get_blocking_access()?, node.get_entry()?);
        let length = entry.get_metadata_length()?;
        disk.metadata_cache.get(&entry.location).or_else(|| disk.directory.read_block_range(entry, 0..length).ok())
    }
}
