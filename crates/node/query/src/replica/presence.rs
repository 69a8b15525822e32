//! A replica's search for the seals that replace the entries of a robot which was elsewhere.

use bytes::Bytes;
use cbb_causality::{Statement, encode_prefix};
use cbb_format::{
    Compression, DecodedSegment, Entry, Seal, Segment, SegmentBuilder, SequenceRange, StoredRecord, StreamKey, system,
};

use crate::lookup::lookup_interrupt::StatementRequest;
use crate::lookup::presence_proof::FetchedSeal;
use crate::lookup::statements::{decode_statements, select_records};
use crate::replica::service::{Service, process_page};
use crate::rpc::service_error::ServiceError;

fn count_bytes(records: &[StoredRecord]) -> usize {
    records.iter().map(StoredRecord::get_length).sum()
}

impl Service {
    /// Returns the seal at `sequence` of `stream`, if one is stored.
    pub(crate) async fn fetch_seal(
        &self,
        stream: StreamKey,
        sequence: u64,
    ) -> Result<Option<FetchedSeal>, ServiceError> {
        let sequences = SequenceRange::new(sequence, sequence);
        let records =
            self.store.read_selected_records(&stream, [sequences].into_iter().collect(), usize::MAX).await?.records;
        let length = count_bytes(&records);
        let extract = move || {
            let mut segments = records.into_iter().filter_map(|record| Segment::parse(record.segment).ok());
            segments.find_map(|segment| {
                let seal = segment.seals.iter().find(|seal| seal.body.sequence == sequence)?.clone();
                Some(FetchedSeal { shutdown_segment: extract_shutdown(&segment, &seal), seal })
            })
        };
        Ok(process_page(&self.platform, length, extract).await)
    }

    /// Returns the prefix of a presence record that ends at `last_sequence` of `stream`, if its entries can be one.
    pub(crate) async fn fetch_prefix(
        &self,
        stream: StreamKey,
        last_sequence: u64,
    ) -> Result<Option<Vec<u8>>, ServiceError> {
        let sequences = [SequenceRange::new(0, last_sequence)].into_iter().collect();
        let records = self.store.read_selected_records(&stream, sequences, usize::MAX).await?.records;
        let length = count_bytes(&records);
        let segments = records.into_iter().filter_map(|record| Segment::parse(record.segment).ok());
        Ok(process_page(&self.platform, length, move || encode_prefix(segments, last_sequence)).await)
    }
}

/// Returns a segment of only the entry of `segment` that `seal` is on, if that is a shutdown entry.
fn extract_shutdown(segment: &Segment, seal: &Seal) -> Option<Bytes> {
    let mut decoded = DecodedSegment::default();
    decoded.decode(segment).ok()?;
    let (sequence, hashes) = (seal.body.sequence, decoded.get_hashes());
    let row = (sequence - segment.sequences.first) as usize;
    let (entry, previous_hash) = (decoded.get_entry(row), hashes[..row].last().unwrap_or(&segment.previous_hash));
    let mut builder = SegmentBuilder::new(segment.chain, sequence, *previous_hash);
    builder.push_entry(&Entry { payload: entry.payload.conceal_seed(sequence), ..entry });
    builder.push_seal(seal);
    (entry.event_type == system::SHUTDOWN && hashes[row] == seal.body.hash).then(|| builder.finish(Compression::None))
}

impl Service {
    /// Returns what `request` names of `stream`, also from the archive, or `None` if a record cannot be decoded.
    pub(crate) async fn fetch_statements(
        &self,
        stream: StreamKey,
        request: StatementRequest,
    ) -> Result<Option<Vec<Statement>>, ServiceError> {
        let selection = select_records(&self.store.read_summaries(&stream, request.0.sequences).await?, request.1);
        let records = self.store.read_selected_records(&stream, selection, usize::MAX).await?.records;
        let statements =
            process_page(&self.platform, count_bytes(&records), move || decode_statements(&records, request)).await;
        statements.iter().for_each(|statements| self.source_lists.insert(stream, request, statements));
        Ok(statements)
    }
}
