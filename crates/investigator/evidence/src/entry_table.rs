//! The decoded entries of segments, without their payloads, in a few vectors that can spill.

use std::ops::Range;
use std::sync::Arc;

use cbb_format::system::SystemEvent;
use cbb_format::{ChainId, ChainRange, DecodedSegment, Hash, Header, Payload, SequenceRange, Token};
use cbb_spill::{SpillString, SpillVec};

/// A range of one of the table's vectors.
type Span = Range<u32>;

#[inline]
fn widen(span: &Span) -> Range<usize> {
    span.start as usize..span.end as usize
}

#[derive(Debug)]
struct Row {
    header: Header,
    /// The indexes of the type, the zone and the source in `names`.
    name_indexes: [u32; 3],
    subjects: Span,
    citations: Span,
    /// In the payload section of the segment. For a deferred digest, an empty span at its index in `deferred_digests`.
    payload: Span,
    is_redacted: bool,
}

/// The entries of several segments.
#[derive(Debug, Default)]
struct EntryTable {
    rows: SpillVec<Row>,
    hashes: SpillVec<Hash>,
    citations: SpillVec<Token>,
    deferred_digests: SpillVec<Hash>,
    /// Indexes in `names`.
    subjects: SpillVec<u32>,
    /// Ranges of `text`.
    names: SpillVec<Span>,
    text: SpillString,
    /// Each with its index in its segment.
    system_events: SpillVec<(usize, SystemEvent)>,
}

impl EntryTable {
    #[inline]
    fn get_name(&self, index: u32) -> &str {
        &self.text[widen(&self.names[index as usize])]
    }
}

#[derive(Default)]
struct TableBuilder<'a> {
    table: EntryTable,
    name_indexes: foldhash::HashMap<&'a str, u32>,
}

impl<'a> TableBuilder<'a> {
    fn intern_name(&mut self, name: &'a str) -> u32 {
        *self.name_indexes.entry(name).or_insert_with(|| {
            let EntryTable { names, text, .. } = &mut self.table;
            names.push(text.len() as u32..(text.len() + name.len()) as u32);
            text.push_str(name);
            names.len() as u32 - 1
        })
    }

    fn add_segment(&mut self, decoded: &'a DecodedSegment) {
        // Most entries repeat the names and the subjects of the entry before them.
        let (mut last_names, mut last_subjects, mut payload_end) = ([None; 3], (&[][..], 0..0), 0);
        for entry in decoded.iter_entries() {
            let mut name_indexes = [0; 3];
            for (field, name) in [entry.event_type, entry.zone, entry.source].into_iter().enumerate() {
                last_names[field].take_if(|(last, _): &mut (&str, u32)| !std::ptr::eq(*last, name));
                name_indexes[field] = last_names[field].get_or_insert_with(|| (name, self.intern_name(name))).1;
            }
            if entry.subjects != last_subjects.0 {
                let start = self.table.subjects.len() as u32;
                for subject in entry.subjects {
                    let name_index = self.intern_name(subject);
                    self.table.subjects.push(name_index);
                }
                last_subjects = (entry.subjects, start..self.table.subjects.len() as u32);
            }
            let citations_start = self.table.citations.len() as u32;
            entry.citations.iter().for_each(|citation| self.table.citations.push(citation.token));
            let mut payload = payload_end..payload_end + entry.payload.get_bytes().map_or(0, <[u8]>::len) as u32;
            payload_end = payload.end;
            if let (true, Payload::Redacted { digest }) = (entry.header.flags.deferred, entry.payload) {
                let index = self.table.deferred_digests.len() as u32;
                self.table.deferred_digests.push(digest);
                payload = index..index;
            }
            self.table.rows.push(Row {
                header: entry.header,
                name_indexes,
                subjects: last_subjects.1.clone(),
                citations: citations_start..self.table.citations.len() as u32,
                payload,
                is_redacted: entry.payload.get_bytes().is_none(),
            });
        }
        self.table.hashes.extend_from_slice(decoded.get_hashes());
        self.table.system_events.extend(decoded.get_system_events().iter().cloned());
    }
}

/// The entries of one segment.
#[derive(Clone, Debug)]
pub(crate) struct SegmentEntries {
    table: Arc<EntryTable>,
    chain: ChainId,
    previous_hash: Hash,
    rows: Span,
    system_events: Span,
}

impl SegmentEntries {
    /// Copies the entries of each of `segments` into one table.
    pub fn copy_all(segments: &[DecodedSegment]) -> impl Iterator<Item = Self> {
        let mut builder = TableBuilder::default();
        let entry_count = segments.iter().map(DecodedSegment::get_entry_count).sum();
        builder.table.rows.reserve_exact(entry_count);
        builder.table.hashes.reserve_exact(entry_count);
        builder.table.citations.reserve_exact(segments.iter().map(|decoded| decoded.get_citations().len()).sum());
        segments.iter().for_each(|decoded| builder.add_segment(decoded));
        let (table, mut rows, mut system_events) = (Arc::new(builder.table), 0..0, 0..0);
        segments.iter().map(move |decoded| {
            rows = rows.end..rows.end + decoded.get_entry_count() as u32;
            system_events = system_events.end..system_events.end + decoded.get_system_events().len() as u32;
            let (chain, previous_hash) = (decoded.get_chain(), decoded.get_range().previous_hash);
            Self {
                table: table.clone(),
                chain,
                previous_hash,
                rows: rows.clone(),
                system_events: system_events.clone(),
            }
        })
    }

    pub fn get_entry_count(&self) -> usize {
        self.rows.len()
    }

    /// Returns the entry at `index`, counted from the start of the segment.
    #[inline]
    pub fn get_entry(&self, index: usize) -> LoadedEntry<'_> {
        LoadedEntry { table: &self.table, row: &self.table.rows[widen(&self.rows)][index] }
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = LoadedEntry<'_>> {
        self.table.rows[widen(&self.rows)].iter().map(|row| LoadedEntry { table: &self.table, row })
    }

    #[inline]
    pub fn get_header(&self, index: usize) -> &Header {
        self.get_entry(index).header()
    }

    #[inline]
    pub fn get_hashes(&self) -> &[Hash] {
        &self.table.hashes[widen(&self.rows)]
    }

    #[inline]
    pub fn get_token(&self, index: usize) -> Token {
        Token::new(self.chain, self.get_header(index), self.get_hashes()[index])
    }

    /// Returns the range of the entries, with the recomputed last hash.
    pub fn get_range(&self) -> ChainRange {
        let last_index = self.rows.len() - 1;
        let sequences = SequenceRange::new(self.get_header(0).sequence, self.get_header(last_index).sequence);
        ChainRange { sequences, previous_hash: self.previous_hash, last_hash: self.get_hashes()[last_index] }
    }

    /// Returns the index and decoded payload of each system entry.
    pub fn get_system_events(&self) -> &[(usize, SystemEvent)] {
        &self.table.system_events[widen(&self.system_events)]
    }

    /// Whether this segment, or one that was decoded with it, has a deferred entry.
    pub fn may_have_deferred_entry(&self) -> bool {
        !self.table.deferred_digests.is_empty()
    }

    /// Returns the type of each entry.
    pub fn list_types(&self) -> impl Iterator<Item = &str> {
        self.iter_entries().map(LoadedEntry::event_type)
    }
}

/// One entry, without its payload.
#[derive(Clone, Copy)]
pub(crate) struct LoadedEntry<'a> {
    table: &'a EntryTable,
    row: &'a Row,
}

impl<'a> LoadedEntry<'a> {
    #[inline]
    pub fn header(self) -> &'a Header {
        &self.row.header
    }

    #[inline]
    pub fn event_type(self) -> &'a str {
        self.table.get_name(self.row.name_indexes[0])
    }

    #[inline]
    pub fn zone(self) -> &'a str {
        self.table.get_name(self.row.name_indexes[1])
    }

    #[inline]
    pub fn source(self) -> &'a str {
        self.table.get_name(self.row.name_indexes[2])
    }

    #[inline]
    pub fn subjects(self) -> impl ExactSizeIterator<Item = &'a str> + Clone {
        self.table.subjects[widen(&self.row.subjects)].iter().map(move |&index| self.table.get_name(index))
    }

    #[inline]
    pub fn citations(self) -> &'a [Token] {
        &self.table.citations[widen(&self.row.citations)]
    }

    /// Returns where the payload is in the segment's payload section, unless it is redacted.
    #[inline]
    pub fn get_payload_range(self) -> Option<Range<usize>> {
        (!self.row.is_redacted).then(|| widen(&self.row.payload))
    }

    /// Returns the digest of the payload, if it is deferred and the segment lacks it.
    #[inline]
    pub fn get_deferred_digest(self) -> Option<&'a Hash> {
        let is_deferred = self.row.is_redacted && self.row.header.flags.deferred;
        is_deferred.then(|| &self.table.deferred_digests[self.row.payload.start as usize])
    }

    /// Returns about how many bytes the entry has uncompressed, whatever segment it is in.
    #[inline]
    pub fn estimate_length(self) -> usize {
        32 + self.row.payload.len() + 64 * (self.row.citations.len() + self.row.subjects.len())
    }
}
