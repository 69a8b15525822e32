//! A deterministic robot that writes valid segments at chosen true times.

use cbb_causality::{ClockPolicy, Interval};
use cbb_crypto::sha256;
use cbb_evidence::{ChainRecord, DeferredPayload, EvidenceSegment, Placement, RobotRecord};
use cbb_format::system::{Anchor, ChainHead, Genesis, SystemEvent};
use cbb_format::{
    Beacon, BoundingBox, ChainId, Citation, Compression, Entry, EntryDelay, EntryFlags, FleetId, Hash, Header, Name,
    NodeId, Payload, Pose, Salt, SaltSeed, SealBody, SegmentBuilder, SigningKey, StreamClass, TimeInterval, Token,
};

use super::{MILLISECOND, START};

pub const FLEET: FleetId = FleetId([7; 16]);
pub const SITE: &str = "north";

pub fn derive_key(name: &str) -> SigningKey {
    SigningKey::from_seed(sha256(&[name.as_bytes()]).0)
}

/// What a program passes to the robot library.
#[derive(Clone, Default)]
pub struct Input<'a> {
    pub event_type: &'a str,
    pub payload: &'a [u8],
    pub zone: Option<&'a str>,
    pub source: &'a str,
    pub pose: Option<(i32, i32)>,
    pub citations: &'a [Token],
    pub subjects: &'a [&'a str],
    pub is_retained: bool,
    pub is_observed: bool,
    pub is_deferred: bool,
    pub delay: EntryDelay,
}

impl<'a> Input<'a> {
    pub fn new(event_type: &'a str) -> Self {
        Self { event_type, payload: event_type.as_bytes(), ..Self::default() }
    }

    pub fn in_zone(event_type: &'a str, zone: &'a str) -> Self {
        Self { zone: Some(zone), ..Self::new(event_type) }
    }

    pub fn citing(event_type: &'a str, citations: &'a [Token]) -> Self {
        Self { citations, ..Self::new(event_type) }
    }
}

/// Cloning a robot and recording on both copies forks its chain.
#[derive(Clone)]
pub struct Robot {
    pub record: RobotRecord,
    pub segments: Vec<EvidenceSegment>,
    pub deferred_payloads: Vec<DeferredPayload>,
    /// The error of the wall clock.
    pub wall_offset: i64,
    /// The rate error of the monotonic clock; set it before a boot's first entry.
    pub drift_ppm: i64,
    /// Segments sealed before this time are received at this time.
    pub offline_until: i64,
    key: SigningKey,
    /// The statement that a seal of the last entry makes.
    head: SealBody,
    header: Header,
    time: i64,
    boot_time: i64,
    /// The monotonic time of the latest anchor of this boot, and its bounds then.
    anchor: Option<(i64, Interval)>,
    stored_anchor: Option<Anchor>,
    /// The first boot of the monotonic clock.
    first_boot: u32,
    builder: SegmentBuilder,
}

impl Robot {
    /// Enrols a robot at [`START`] and starts its first boot.
    pub fn start(name: &str) -> Self {
        let mut robot = Self::enroll(name, START);
        robot.boot(START + MILLISECOND);
        robot
    }

    /// Records a sealed genesis entry at `time`.
    pub fn enroll(name: &str, time: i64) -> Self {
        Self::start_chain(name, time, None)
    }

    /// Returns a robot of the same name with a new chain from `time`, which names this one's as its predecessor.
    pub fn restart_chain(&self, time: i64) -> Self {
        let SealBody { chain, sequence, hash, .. } = self.head;
        let mut robot = Self::start_chain(&self.record.name, time, Some(ChainHead { chain, sequence, hash }));
        robot.boot(time + MILLISECOND);
        robot
    }

    /// Registers the chain of `other` at `registered_at`, and takes its segments.
    pub fn add_chain(&mut self, other: Self, registered_at: i64) {
        self.record.chains.push(ChainRecord { id: other.get_chain(), registered_at });
        self.segments.extend(other.segments);
    }

    fn start_chain(name: &str, time: i64, predecessor: Option<ChainHead>) -> Self {
        let key = derive_key(name);
        let public_key = key.get_public_key();
        let placements = vec![Placement { site: SITE.to_owned(), from: time, to: None }];
        let head = SealBody::new(ChainId::ZERO, 0, Hash::ZERO);
        let mut robot = Self {
            record: RobotRecord { name: name.to_owned(), placements, keys: vec![public_key], ..RobotRecord::default() },
            segments: Vec::new(),
            deferred_payloads: Vec::new(),
            wall_offset: 0,
            drift_ppm: 0,
            offline_until: 0,
            key,
            head,
            header: Header::default(),
            time,
            boot_time: time,
            anchor: None,
            stored_anchor: None,
            first_boot: 0,
            builder: SegmentBuilder::default(),
        };
        robot.record_system(
            time,
            &SystemEvent::Genesis(Genesis { fleet: FLEET, robot: name.into(), public_key, predecessor }),
        );
        robot.seal();
        robot
    }

    pub fn get_chain(&self) -> ChainId {
        self.head.chain
    }

    pub fn get_monotonic_time(&self, time: i64) -> i64 {
        let elapsed = time - self.boot_time;
        elapsed + elapsed * self.drift_ppm / 1_000_000
    }

    fn estimate_time(&self) -> Option<Interval> {
        let (monotonic_time, measured) = self.anchor?;
        Some(ClockPolicy::new(0, 0).carry(measured, monotonic_time, self.get_monotonic_time(self.time)))
    }

    pub fn record(&mut self, time: i64, input: Input<'_>) -> Token {
        let is_genesis = self.record.chains.is_empty();
        let zone = input.zone.map_or(self.head.zone.clone(), Name::from);
        let is_new_zone_interval = zone != self.head.zone || self.header.boot != self.head.boot;
        if is_new_zone_interval {
            self.seal();
        }
        self.time = time;
        let own_bound = self.estimate_time().map_or(0, |estimate| estimate.earliest as u64);
        let sequence = if is_genesis { 0 } else { self.head.sequence + 1 };
        let pose = input.pose.map(|(x, y)| Pose { x_mm: x * 1000, y_mm: y * 1000, heading: 0 });
        self.header = Header {
            sequence,
            monotonic_time: self.get_monotonic_time(time) as u64,
            wall_time: time + self.wall_offset,
            hlc: input.citations.iter().map(|token| token.hlc + 1).fold(own_bound.max(self.header.hlc + 1), u64::max),
            flags: EntryFlags {
                retained: input.is_retained,
                observed: input.is_observed,
                deferred: input.is_deferred,
                delay: input.delay,
                urgent: false,
            },
            pose,
            ..self.header
        };
        let citations: Vec<Citation> = input.citations.iter().map(|&token| token.into()).collect();
        let subjects: Vec<Name> = input.subjects.iter().map(|&name| name.into()).collect();
        let mut payload =
            Payload::Seeded { seed: SaltSeed::derive(self.key.get_seed(), sequence), bytes: input.payload };
        if input.is_deferred {
            let salt = Salt::derive_deferred(self.key.get_seed(), sequence);
            let deferred = DeferredPayload::new(salt, input.payload.to_vec().into());
            payload = Payload::Redacted { digest: deferred.get_digest() };
            self.deferred_payloads.push(deferred);
        }
        let entry = Entry {
            header: self.header,
            event_type: input.event_type,
            zone: &zone,
            source: input.source,
            subjects: &subjects,
            citations: &citations,
            payload,
        };
        let hash = entry.compute_hash(&self.head.hash);
        if is_genesis {
            self.head.chain = ChainId(hash.0);
            self.record.chains.push(ChainRecord { id: self.head.chain, registered_at: time });
        }
        if self.builder.get_entry_count() == 0 {
            self.builder.reset(self.head.chain, sequence, self.head.hash);
        }
        self.builder.push_entry(&entry);

        let Header { boot, monotonic_time, .. } = self.header;
        if is_new_zone_interval {
            (self.head.zone_since_sequence, self.head.zone_since_monotonic_time, self.head.bounds) =
                (sequence, monotonic_time, None);
        }
        let bounds = BoundingBox::union(self.head.bounds, pose.map(BoundingBox::from));
        let time_estimate = self.estimate_time().map(|Interval { earliest, latest }| TimeInterval { earliest, latest });
        self.head = SealBody { sequence, hash, boot, monotonic_time, time_estimate, zone, bounds, ..self.head };
        Token::new(self.head.chain, &self.header, hash)
    }

    pub fn record_system(&mut self, time: i64, event: &SystemEvent) -> Token {
        self.record(time, Input { payload: &event.encode(), ..Input::new(event.get_type()) })
    }

    pub fn boot(&mut self, time: i64) {
        (self.first_boot, self.boot_time) = (self.header.boot + 1, time);
        self.restart_agent(time);
    }

    /// Starts a boot that keeps the monotonic clock.
    pub fn restart_agent(&mut self, time: i64) {
        (self.header.boot, self.anchor) = (self.header.boot + 1, None);
        self.record_system(time, &SystemEvent::Boot { last_sealed_sequence: self.head.sequence });
    }

    /// Records an anchor with a beacon that is 50 ms old, and seals it.
    pub fn anchor(&mut self, time: i64) {
        self.anchor_with_delays(time, 0, 0);
    }

    /// Records an anchor whose request and reply took these times.
    pub fn anchor_with_delays(&mut self, time: i64, request_delay: i64, reply_delay: i64) {
        let node_time = time - reply_delay;
        let issued = TimeInterval { earliest: node_time - 50 * MILLISECOND, latest: node_time };
        let monotonic_time = self.get_monotonic_time(time);
        let anchor = Anchor {
            beacon: Beacon::new(NodeId(1), issued, &derive_key("node")),
            request_monotonic_time: self.get_monotonic_time(node_time - request_delay) as u64,
            reply_monotonic_time: monotonic_time as u64,
            node_time: TimeInterval { earliest: node_time - MILLISECOND, latest: node_time + MILLISECOND },
        };
        if self.anchor.is_none() && self.first_boot < self.header.boot {
            self.record_system(time, &SystemEvent::Clock { first_boot: self.first_boot });
        }
        self.anchor =
            Some((monotonic_time, Interval::new(node_time - MILLISECOND, time + request_delay + MILLISECOND)));
        self.stored_anchor = Some(anchor);
        self.record_system(time, &SystemEvent::Anchor(anchor));
        self.seal();
    }

    /// Records the latest anchor again, as a run that does not connect does.
    pub fn repeat_anchor(&mut self, time: i64) {
        self.record_system(time, &SystemEvent::Clock { first_boot: self.first_boot });
        self.record_system(time, &SystemEvent::Anchor(self.stored_anchor.unwrap()));
        self.seal();
    }

    /// Stops the monotonic clock for `duration`, as the pause of a virtual machine does.
    pub fn pause_clock(&mut self, duration: i64) {
        self.boot_time += duration;
    }

    pub fn shut_down(&mut self, time: i64) {
        self.record_system(time, &SystemEvent::Shutdown);
        self.seal();
    }

    /// Ends the current segment with a seal.
    pub fn seal(&mut self) {
        if self.builder.get_entry_count() > 0 {
            self.builder.push_seal(&self.head.clone().sign(&self.key));
            self.finish_segment(StreamClass::Sealed);
            self.header.durable_count = self.head.sequence + 1;
        }
    }

    /// Ends the current segment without a seal, as a salvaged spool does.
    pub fn salvage(&mut self) {
        self.finish_segment(StreamClass::Unsealed);
    }

    fn finish_segment(&mut self, class: StreamClass) {
        self.segments.push(EvidenceSegment {
            bytes: std::mem::take(&mut self.builder).finish(Compression::default()),
            received_at: self.time.max(self.offline_until) + 20 * MILLISECOND,
            earlier_receipts: Vec::new(),
            class,
            is_saved: true,
            attested_time: None,
        });
    }
}
