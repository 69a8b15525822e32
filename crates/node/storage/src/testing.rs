//! Generates valid chains and their records, for tests and benchmarks.

use std::sync::Arc;

use cbb_format::system::{Anchor, Genesis, SystemEvent};
use cbb_format::{
    Beacon, ChainId, ChainRange, Citation, Compression, DecodedSegment, Entry, EntryFlags, FleetId, Hash, Header, Name,
    NodeId, Payload, RobotId, SaltSeed, SealBody, Segment, SegmentBuilder, SequenceRange, SigningKey, StoredRecord,
    StreamClass, StreamKey, Summary, TimeInterval, Timestamp,
};
use cbb_platform::{InlineExecutor, MemoryFileSystem, Platform, TokioClock};

use crate::Store;

/// The time of the first entry of every [`TestChain`].
pub const START_TIME: Timestamp = 1_800_000_000_000_000_000;
/// The key of the token digests of every record.
pub const DIGEST_SECRET: u64 = 1;
const ZONE: &str = "dock-7";

/// Returns a deterministic platform on `file_system`.
pub fn create_memory_platform(file_system: &MemoryFileSystem, seed: u64) -> Platform {
    let mut platform = Platform::system().with_seed(seed);
    platform.file_system = Arc::new(file_system.clone());
    platform.executor = Arc::new(InlineExecutor);
    platform.clock = Arc::new(TokioClock::new(START_TIME));
    platform
}

/// One entry of a [`TestChain`].
#[derive(Debug, Clone)]
pub struct TestEntry {
    pub header: Header,
    pub event_type: Name,
    pub payload: Vec<u8>,
    pub citations: Vec<Citation>,
    pub hash: Hash,
}

impl TestEntry {
    fn as_entry(&self) -> Entry<'_> {
        Entry {
            header: self.header,
            event_type: &self.event_type,
            zone: ZONE,
            source: "",
            subjects: &[],
            citations: &self.citations,
            payload: Payload::Seeded { seed: SaltSeed::derive(&[7; 32], self.header.sequence), bytes: &self.payload },
        }
    }
}

/// A chain whose clocks all show true time.
#[derive(Clone)]
pub struct TestChain {
    pub stream: StreamKey,
    pub entries: Vec<TestEntry>,
    /// The time of the next entry.
    pub time: Timestamp,
    /// The time between two entries.
    pub interval: i64,
    /// Distinguishes the generated payloads of two branches.
    pub variant: u32,
    key: Arc<SigningKey>,
}

impl TestChain {
    /// Creates the chain of `robot`, with its genesis entry.
    pub fn new(robot: u32) -> Self {
        let key = SigningKey::from_seed([robot as u8; 32]);
        let genesis = SystemEvent::Genesis(Genesis {
            fleet: FleetId([1; 16]),
            robot: format!("robot-{robot}").into(),
            public_key: key.get_public_key(),
            predecessor: None,
        });
        let mut chain = Self {
            stream: StreamKey { robot: RobotId(robot), chain: ChainId::default(), class: StreamClass::Sealed },
            entries: Vec::new(),
            time: START_TIME,
            interval: 10_000_000,
            variant: 0,
            key: Arc::new(key),
        };
        chain.append_event(genesis.get_type(), genesis.encode());
        chain.stream.chain = ChainId(chain.entries[0].hash.0);
        chain
    }

    /// Creates a chain of `entry_count` generated entries.
    pub fn generate(robot: u32, entry_count: u64) -> Self {
        let mut chain = Self::new(robot);
        chain.extend_to(entry_count);
        chain
    }

    /// Appends an entry and returns its sequence number.
    pub fn append_entry(
        &mut self,
        event_type: &str,
        payload: Vec<u8>,
        flags: EntryFlags,
        citations: Vec<Citation>,
    ) -> u64 {
        let sequence = self.entries.len() as u64;
        let mut entry = TestEntry {
            header: Header {
                sequence,
                monotonic_time: (self.time - START_TIME) as u64,
                wall_time: self.time,
                hlc: self.time as u64,
                flags,
                ..Header::default()
            },
            event_type: event_type.into(),
            payload,
            citations,
            hash: Hash::ZERO,
        };
        entry.hash = entry.as_entry().compute_hash(&self.get_previous_hash(sequence));
        self.entries.push(entry);
        self.time += self.interval;
        sequence
    }

    /// Appends an entry without flags or citations, and returns its sequence number.
    pub fn append_event(&mut self, event_type: &str, payload: Vec<u8>) -> u64 {
        self.append_entry(event_type, payload, EntryFlags::default(), Vec::new())
    }

    /// Appends a time anchor whose beacon is a millisecond old.
    pub fn append_anchor(&mut self) {
        let (earliest, latest) = (self.time - 1_000_000, self.time - 500_000);
        let issued = TimeInterval { earliest, latest };
        let anchor = SystemEvent::Anchor(Anchor {
            beacon: Beacon::new(NodeId(1), issued, &self.key),
            request_monotonic_time: (earliest - START_TIME) as u64,
            reply_monotonic_time: (latest - START_TIME) as u64,
            node_time: issued,
        });
        self.append_event(anchor.get_type(), anchor.encode());
    }

    /// Appends generated entries until there are `entry_count`. Every hundredth is an anchor.
    pub fn extend_to(&mut self, entry_count: u64) {
        for sequence in self.entries.len() as u64..entry_count {
            if sequence % 100 == 50 {
                self.append_anchor();
                continue;
            }
            let noise = self.get_previous_hash(sequence);
            let payload = format!(r#"{{"variant":{},"noise":"{noise}"}}"#, self.variant);
            self.append_event(["pose", "scan"][sequence as usize % 2], payload.into());
        }
    }

    /// Returns a chain of the same length that differs from this one from `sequence` on.
    pub fn fork_at(&self, sequence: u64) -> Self {
        let mut branch = self.clone();
        branch.time = self.get_time(sequence);
        branch.variant += 1;
        branch.entries.truncate(sequence as usize);
        branch.append_event("forked", branch.variant.to_le_bytes().into());
        branch.extend_to(self.entries.len() as u64);
        branch
    }

    /// Returns the time of the entry at `sequence`.
    pub fn get_time(&self, sequence: u64) -> Timestamp {
        self.entries[sequence as usize].header.wall_time
    }

    fn get_previous_hash(&self, sequence: u64) -> Hash {
        (sequence.checked_sub(1)).map_or(Hash::ZERO, |index| self.entries[index as usize].hash)
    }

    /// Returns the range of the entries from `first` to `last`.
    pub fn get_range(&self, first: u64, last: u64) -> ChainRange {
        ChainRange {
            sequences: SequenceRange::new(first, last),
            previous_hash: self.get_previous_hash(first),
            last_hash: self.entries[last as usize].hash,
        }
    }

    /// Returns the sealed record of the entries from `first` to `last`, received a millisecond
    /// after the last.
    pub fn build_record(&self, first: u64, last: u64) -> StoredRecord {
        let chain = self.stream.chain;
        let mut builder = SegmentBuilder::new(chain, first, self.get_previous_hash(first));
        for entry in &self.entries[first as usize..=last as usize] {
            builder.push_entry(&entry.as_entry());
        }
        let (head, time) = (&self.entries[last as usize], self.get_time(last));
        let seal = SealBody {
            monotonic_time: head.header.monotonic_time,
            time_estimate: Some(TimeInterval { earliest: time, latest: time }),
            zone: ZONE.into(),
            ..SealBody::new(chain, last, head.hash)
        };
        builder.push_seal(&seal.sign(&self.key));
        let segment = Segment::parse(builder.finish(Compression::default())).expect("it is valid");
        let mut decoded = DecodedSegment::default();
        decoded.decode(&segment).expect("it is valid");
        let summary = Summary::extract(self.stream, &segment, &decoded, time + 1_000_000, |_| true);
        StoredRecord::new(summary, &segment, &decoded, Some(DIGEST_SECRET))
    }

    /// Returns the whole chain as records of `entry_count` entries each.
    pub fn build_records(&self, entry_count: u64) -> Vec<StoredRecord> {
        let end = self.entries.len() as u64;
        (0..end)
            .step_by(entry_count as usize)
            .map(|first| self.build_record(first, (first + entry_count).min(end) - 1))
            .collect()
    }
}

/// Reads all of `stream` in small pages.
pub async fn read_stream(store: &Store, stream: &StreamKey) -> Result<Vec<StoredRecord>, crate::StoreError> {
    let (mut records, mut next_sequence) = (Vec::new(), Some(0));
    while let Some(first) = next_sequence {
        let sequences = SequenceRange { first, ..SequenceRange::ALL };
        let page = store.read_records(stream, sequences, 20_000).await?;
        let is_new = |record: &StoredRecord| record.get_summary().range.sequences.first >= first;
        records.extend(page.records.into_iter().filter(is_new));
        next_sequence = page.next_sequence;
    }
    Ok(records)
}
