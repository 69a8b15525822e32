//! Builds chains and segments for the tests, with the one-at-a-time hash functions.

use bytes::Bytes;
use cbb_format::system::{Anchor, Genesis, SystemEvent};
use cbb_format::{
    Beacon, BoundingBox, ChainId, Citation, Compression, DecodedSegment, Entry, FleetId, FormatError, Hash, Header,
    Name, NodeId, Payload, Pose, SaltSeed, Seal, SealBody, Segment, SegmentBuilder, SigningKey, TimeInterval, Token,
};

pub const ROBOT_SEED: [u8; 32] = [1; 32];
pub const NODE_SEED: [u8; 32] = [2; 32];
pub const BOOT_SECRET: [u8; 32] = [3; 32];
const START_TIME: i64 = 1_800_000_000_000_000_000;

/// How a segment discloses a payload.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Disclosure {
    #[default]
    Seeded,
    Salted,
    Redacted,
}

/// An entry that owns its fields.
#[derive(Debug, Clone, Default)]
pub struct OwnedEntry {
    pub header: Header,
    pub event_type: String,
    pub zone: String,
    pub source: String,
    pub subjects: Vec<Name>,
    pub citations: Vec<Citation>,
    pub payload: Vec<u8>,
    pub disclosure: Disclosure,
}

impl OwnedEntry {
    pub fn as_entry(&self) -> Entry<'_> {
        let sequence = self.header.sequence;
        let seeded = Payload::Seeded { seed: SaltSeed::derive(&BOOT_SECRET, sequence), bytes: &self.payload };
        Entry {
            header: self.header,
            event_type: &self.event_type,
            zone: &self.zone,
            source: &self.source,
            subjects: &self.subjects,
            citations: &self.citations,
            payload: match self.disclosure {
                Disclosure::Seeded => seeded,
                Disclosure::Salted => seeded.conceal_seed(sequence),
                Disclosure::Redacted => Payload::Redacted { digest: seeded.compute_digest(sequence) },
            },
        }
    }
}

/// A whole chain, from its genesis entry.
#[derive(Debug, Clone)]
pub struct Chain(pub Vec<OwnedEntry>);

impl Chain {
    pub fn new(robot: &str) -> Self {
        let mut chain = Self(Vec::new());
        let public_key = SigningKey::from_seed(ROBOT_SEED).get_public_key();
        chain.push_system(SystemEvent::Genesis(Genesis {
            fleet: FleetId([9; 16]),
            robot: robot.into(),
            public_key,
            predecessor: None,
        }));
        chain
    }

    /// Appends an entry 10 ms after the last one, in the same zone and boot.
    pub fn push(&mut self, event_type: &str, payload: &[u8]) -> &mut OwnedEntry {
        let (previous, zone) = self.0.last().map_or_else(Default::default, |entry| (entry.header, entry.zone.clone()));
        let sequence = self.0.len() as u64;
        let header = Header {
            sequence,
            boot: previous.boot,
            monotonic_time: previous.monotonic_time + 10_000_000,
            wall_time: START_TIME + sequence as i64 * 10_000_000,
            hlc: START_TIME as u64 + sequence * 9_998_000,
            durable_count: sequence - sequence % 4,
            ..Header::default()
        };
        self.0.push(OwnedEntry {
            header,
            event_type: event_type.into(),
            zone,
            payload: payload.into(),
            ..OwnedEntry::default()
        });
        self.0.last_mut().unwrap()
    }

    pub fn push_system(&mut self, event: SystemEvent) -> &mut OwnedEntry {
        self.push(event.get_type(), &event.encode())
    }

    pub fn compute_hashes(&self) -> Vec<Hash> {
        let hash_next = |hash: &mut Hash, entry: &OwnedEntry| {
            *hash = entry.as_entry().compute_hash(hash);
            Some(*hash)
        };
        self.0.iter().scan(Hash::ZERO, hash_next).collect()
    }

    pub fn get_token(&self, index: usize) -> Token {
        let hashes = self.compute_hashes();
        Token::new(ChainId(hashes[0].0), &self.0[index].header, hashes[index])
    }

    /// Returns the true statement about the entry at `index`.
    pub fn describe_head(&self, index: usize) -> SealBody {
        let (head, token) = (&self.0[index], self.get_token(index));
        let zone_interval = self.0[..=index]
            .chunk_by(|left, right| (&left.zone, left.header.boot) == (&right.zone, right.header.boot))
            .next_back()
            .unwrap();
        SealBody {
            chain: token.chain,
            sequence: token.sequence,
            hash: token.hash,
            boot: token.boot,
            monotonic_time: head.header.monotonic_time,
            time_estimate: (index > 0)
                .then_some(TimeInterval { earliest: token.hlc as i64, latest: token.hlc as i64 + 5_000_000 }),
            zone: head.zone.as_str().into(),
            zone_since_sequence: zone_interval[0].header.sequence,
            zone_since_monotonic_time: zone_interval[0].header.monotonic_time,
            bounds: zone_interval
                .iter()
                .map(|entry| entry.header.pose.map(BoundingBox::from))
                .fold(None, BoundingBox::union),
        }
    }

    pub fn seal_head(&self, index: usize) -> Seal {
        self.describe_head(index).sign(&SigningKey::from_seed(ROBOT_SEED))
    }

    /// Encodes the entries `first..=last` with `seals`.
    pub fn encode(&self, first: usize, last: usize, seals: &[Seal], compression: Compression) -> Bytes {
        let hashes = self.compute_hashes();
        let previous_hash = first.checked_sub(1).map_or(Hash::ZERO, |index| hashes[index]);
        let mut builder = SegmentBuilder::new(ChainId(hashes[0].0), first as u64, previous_hash);
        self.0[first..=last].iter().for_each(|entry| builder.push_entry(&entry.as_entry()));
        seals.iter().for_each(|seal| builder.push_seal(seal));
        builder.finish(compression)
    }

    /// Encodes the entries from `first` to the end, uncompressed, with a true seal.
    pub fn encode_sealed(&self, first: usize) -> Bytes {
        let last = self.0.len() - 1;
        self.encode(first, last, &[self.seal_head(last)], Compression::None)
    }
}

pub fn build_anchor() -> Anchor {
    let issued = TimeInterval { earliest: START_TIME - 1_000_000, latest: START_TIME + 1_000_000 };
    let beacon = Beacon::new(NodeId(1), issued, &SigningKey::from_seed(NODE_SEED));
    Anchor { beacon, request_monotonic_time: 11_000_000, reply_monotonic_time: 14_000_000, node_time: issued }
}

/// Returns a chain of 11 entries that uses every field and every system entry.
pub fn build_example_chain() -> Chain {
    let mut peer = Chain::new("forklift-07");
    peer.push("intent", b"reverse");
    let mut chain = Chain::new("cart-0412");
    chain.push_system(SystemEvent::Anchor(build_anchor()));
    let entry = chain.push("odometry", &br#"{"speed":1.25}"#.repeat(20));
    (entry.zone, entry.source) = ("aisle-3".into(), "navigation".into());
    entry.header.pose = Some(Pose { x_mm: 12_500, y_mm: -3_000, heading: 15_708 });
    chain.push("map", b"warehouse v7").header.flags.retained = true;
    let entry = chain.push("brake", "Überholen abgebrochen".as_bytes());
    entry.zone = "dock-7".into();
    entry.header.flags.urgent = true;
    entry.header.pose = Some(Pose { x_mm: 12_100, y_mm: -2_900, heading: -100 });
    entry.citations =
        vec![peer.get_token(0).into(), Citation::sign(peer.get_token(1), &SigningKey::from_seed(ROBOT_SEED))];
    let entry = chain.push("yield", b"");
    entry.header.flags.observed = true;
    entry.subjects = vec!["forklift-07".into(), "cart-0001".into()];
    chain.push_system(SystemEvent::Overflow {
        refused_count: 3,
        first_monotonic_time: 61_000_000,
        last_monotonic_time: 69_000_000,
    });
    chain.push_system(SystemEvent::Shutdown);
    let header = &mut chain.push_system(SystemEvent::Boot { last_sealed_sequence: 7 }).header;
    (header.boot, header.monotonic_time, header.wall_time) = (1, 5_000, -1);
    chain.push_system(SystemEvent::Heartbeat);
    chain.push_system(SystemEvent::Key { public_key: SigningKey::from_seed([4; 32]).get_public_key() });
    chain
}

/// Applies every rule of the format, with the key of [`ROBOT_SEED`].
pub fn verify_segment(bytes: &[u8]) -> Result<DecodedSegment, FormatError> {
    let segment = Segment::parse(Bytes::copy_from_slice(bytes))?;
    let mut decoded = DecodedSegment::default();
    decoded.decode(&segment)?;
    let public_key = SigningKey::from_seed(ROBOT_SEED).get_public_key();
    match segment.seals.iter().find(|seal| !seal.verify(&public_key)) {
        Some(seal) => Err(FormatError::BadSeal { sequence: seal.body.sequence, reason: "invalid signature" }),
        None => Ok(decoded),
    }
}
