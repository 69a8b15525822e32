//! Reads single seals without reading whole blocks.

use bytes::Bytes;
use cbb_format::codec::Reader;
use cbb_format::{RecordMetadata, Seal, Segment, SequenceRange, StreamKey};
use futures::{StreamExt, TryStreamExt, stream};

use crate::directory::{FileKind, Location};
use crate::index::{Node, Target};
use crate::{SearchInterrupt, Store, StoreError, StreamIndex};

const MAX_CONCURRENT_BLOCK_READS: usize = 64;

impl StreamIndex<'_> {
    /// Returns the seal at `sequence`, if it is in memory, in the index or in a readable local block.
    /// Only [`Store::read_seals`] can tell that there is none.
    pub fn find_seal(&self, sequence: u64) -> Result<Option<Seal>, SearchInterrupt> {
        let nodes = self.0.collect(SequenceRange::new(sequence, sequence), |_| true)?;
        let is_at_sequence = |seal: &Seal| seal.body.sequence == sequence;
        Ok(nodes.iter().find_map(|node| match node {
            Node::Memory(block) => block.parse_segment_at(sequence)?.seals.into_iter().find(is_at_sequence),
            Node::Stored(page, index) => {
                let mut reader = Reader::new("indexed seals", &page[*index].seals);
                let mut indexed = std::iter::from_fn(|| Seal::read(self.0.snapshot.stream.chain, &mut reader).ok());
                (indexed.find(is_at_sequence))
                    .or_else(|| self.read_segment_prefix(node, sequence)?.seals.into_iter().find(is_at_sequence))
            }
        }))
    }

    /// Reads and checks the part before the payloads of the segment that holds `sequence`.
    fn read_segment_prefix(&self, node: &Node, sequence: u64) -> Option<Segment> {
        let (shared, entry) = (self.0.get_blocking_access()?, node.get_entry()?);
        let Target::Block { metadata_length, .. } = entry.target else {
            return None;
        };
        let mut offset = entry.location.offset + u64::from(metadata_length);
        for record in shared.read_block::<RecordMetadata>(node).ok()? {
            let metadata = record.get_bytes();
            if record.summary.range.sequences.contains(sequence) {
                let length = (record.get_length_without_payloads() - metadata.len()) as u32;
                let prefix =
                    shared.directory.read(FileKind::Data, Location { offset, length, ..entry.location }).ok()?;
                return record.parse_segment_prefix(&Bytes::from([&metadata[..], &prefix].concat())).ok();
            }
            offset += (record.get_record_length() - metadata.len()) as u64;
        }
        None
    }
}

impl Store {
    /// Returns the seal at each stream and sequence number of `requests`, if one is stored. A seal
    /// that ends a block or a stay comes from the index; any other costs a small read.
    pub async fn read_seals(&self, requests: Vec<(StreamKey, u64)>) -> Result<Vec<Option<Seal>>, StoreError> {
        let mut seals = self.search_streams(requests.clone(), |index, &sequence| index.find_seal(sequence)).await?;
        let requests = &requests;
        let read_from_block = |index: usize| async move {
            let (stream, sequence) = requests[index];
            let page = self.read_records(&stream, SequenceRange::new(sequence, sequence), usize::MAX).await?;
            let segments = page.records.into_iter().filter_map(|record| Segment::parse(record.segment).ok());
            let seal = segments.flat_map(|segment| segment.seals).find(|seal| seal.body.sequence == sequence);
            Ok::<_, StoreError>((index, seal))
        };
        let missing: Vec<usize> = (0..seals.len()).filter(|&index| seals[index].is_none()).collect();
        let mut reads = stream::iter(missing).map(read_from_block).buffered(MAX_CONCURRENT_BLOCK_READS);
        while let Some((index, seal)) = reads.try_next().await? {
            seals[index] = seal;
        }
        Ok(seals)
    }
}
