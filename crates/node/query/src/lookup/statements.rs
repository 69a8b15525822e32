//! Reads the source lists and watermarks that a replica attests for a robot which was elsewhere.

use std::collections::BTreeMap;

use cbb_causality::{Statement, StatementKind};
use cbb_format::system::SystemEvent;
use cbb_format::{ChainRange, DecodedSegment, Segment, SequenceSet, StoredRecord, StreamKey, Summary};
use cbb_storage::StreamIndex;
use parking_lot::Mutex;

use crate::lookup::lookup_interrupt::{LookupInterrupt, StatementRequest};

/// The most bytes that an index lookup reads without a job of its own.
const MAX_LOCAL_READ_BYTES: usize = 1 << 20;
/// The cache starts again when it has this many streams.
const MAX_CACHED_STREAMS: usize = 65_536;

/// The source lists of the block that was last read for each stream. A list stays in force for a whole boot, so
/// most queries need the same block, which is soon only in the archive.
#[derive(Default)]
pub(crate) struct SourceListCache(Mutex<BTreeMap<StreamKey, (ChainRange, Vec<Statement>)>>);

impl SourceListCache {
    fn get(&self, stream: &StreamKey, (range, kind): StatementRequest) -> Option<Vec<Statement>> {
        let lists = self.0.lock();
        let found = lists.get(stream).filter(|(cached, _)| (*cached, StatementKind::SourceLists) == (range, kind));
        found.map(|(_, statements)| statements.clone())
    }

    pub(crate) fn insert(&self, stream: StreamKey, (range, kind): StatementRequest, statements: &[Statement]) {
        let mut lists = self.0.lock();
        if lists.len() >= MAX_CACHED_STREAMS {
            lists.clear();
        }
        if kind == StatementKind::SourceLists {
            lists.insert(stream, (range, statements.to_vec()));
        }
    }
}

/// Where an index lookup finds the statements of one stream.
pub(crate) struct StatementReader<'a> {
    pub(crate) index: &'a StreamIndex<'a>,
    pub(crate) cache: &'a SourceListCache,
    /// The results of [`Service::fetch_statements`].
    pub(crate) fetched: &'a [(StatementRequest, Vec<Statement>)],
}

impl StatementReader<'_> {
    /// Returns the entries of `kind` in the block `summary`, in ascending order.
    pub(crate) fn read(&self, summary: &Summary, kind: StatementKind) -> Result<Vec<Statement>, LookupInterrupt> {
        let (request, sequences) = ((summary.range, kind), summary.range.sequences);
        let fetched =
            self.fetched.iter().find(|(known, _)| *known == request).map(|(_, statements)| statements.clone());
        if let Some(statements) = fetched.or_else(|| self.cache.get(&summary.stream, request)) {
            return Ok(statements);
        }
        let block = self.index.find_first_block(sequences, |_| true)?.filter(|block| block.range == summary.range);
        let selection =
            block.and_then(|block| self.index.split_block(&block)).map(|records| select_records(&records, kind));
        let records =
            selection.map(|selection| self.index.read_local_records(&selection, MAX_LOCAL_READ_BYTES)).transpose()?;
        let statements = records.flatten().and_then(|records| decode_statements(&records, request));
        let statements = statements.ok_or(LookupInterrupt::MissingStatements(request))?;
        self.cache.insert(summary.stream, request, &statements);
        Ok(statements)
    }
}

/// Returns the entries of those of the ascending `records` that have the statements of `kind`.
pub(crate) fn select_records(records: &[Summary], kind: StatementKind) -> SequenceSet {
    let count = if kind == StatementKind::LastWatermark { 1 } else { records.len() };
    records.iter().rev().filter(|record| kind.is_in(record)).take(count).map(|record| record.range.sequences).collect()
}

pub(crate) fn decode_statements(records: &[StoredRecord], (range, kind): StatementRequest) -> Option<Vec<Statement>> {
    let (mut statements, mut decoded) = (BTreeMap::new(), DecodedSegment::default());
    for record in records {
        decoded.decode(&Segment::parse(record.segment.clone()).ok()?).ok()?;
        for (row, event) in decoded.get_system_events() {
            let header = decoded.get_header(*row);
            let is_needed = match kind {
                StatementKind::SourceLists => matches!(event, SystemEvent::Sources(_)),
                StatementKind::LastWatermark => matches!(event, SystemEvent::Watermark(_)),
            };
            if is_needed && range.sequences.contains(header.sequence) {
                let statement = Statement { sequence: header.sequence, clocks: header.into(), event: event.clone() };
                statements.insert(header.sequence, statement);
            }
        }
    }
    Some(statements.into_values().collect())
}
