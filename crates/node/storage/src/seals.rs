//! Reads single seals without reading whole blocks.

use bytes::Bytes;
use cbb_format::codec::Reader;
use cbb_format::{RecordMetadata, Seal, Segment, SequenceRange, StreamKey};
use futures::{StreamExt, TryStreamExt, stream};

use crate::search::{Node, Search};
use crate::{SearchInterrupt, Store, StoreError, StreamIndex};

const MAX_CONCURRENT_BLOCK_READS: usize = 64;
/// Finding this many seals in memory costs less than handing them to another thread.
const MAX_INLINE_REQUESTS: usize = 16;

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
        let (disk, entry) = (self.0.get_blocking_access()?, node.get_entry()?);
        let metadata = self.read_unchecked_metadata(node)?;
        let (mut offset, mut end) = (metadata.len() as u32, node.get_sequences().first);
        // Damage in the skipped records leads to a wrong record or offset, and so to no seal.
        for record in RecordMetadata::iter_unchecked(&metadata) {
            end += record.token_digests.len() as u64;
            if sequence < end {
                let checked = RecordMetadata::parse(&metadata.slice_ref(record.bytes)).ok()?;
                let length = (checked.get_length_without_payloads() - record.bytes.len()) as u32;
                let prefix = disk.directory.read_block_range(entry, offset..offset.checked_add(length)?).ok()?;
                return checked.parse_segment_prefix(&Bytes::from([record.bytes, &prefix].concat())).ok();
            }
            offset = offset.checked_add(record.segment_length.try_into().ok()?)?;
        }
        None
    }
}

impl Store {
    /// Returns the seal at each stream and sequence number of `requests`, if one is stored. A seal
    /// that ends a block or a zone interval comes from the index; any other costs a small read.
    pub async fn read_seals(&self, requests: Vec<(StreamKey, u64)>) -> Result<Vec<Option<Seal>>, StoreError> {
        if requests.len() <= MAX_INLINE_REQUESTS {
            let find_in_memory = |(stream, sequence): &(StreamKey, u64)| {
                let snapshot = self.reader.tables.streams.take_snapshot(stream);
                StreamIndex(&Search::new(&self.reader.disk, &snapshot, false)).find_seal(*sequence).ok()?.map(Some)
            };
            if let Some(seals) = requests.iter().map(find_in_memory).collect() {
                return Ok(seals);
            }
        }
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
