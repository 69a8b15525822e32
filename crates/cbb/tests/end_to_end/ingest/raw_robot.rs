//! A robot that speaks the wire protocol directly, so that it can send anything.

use bytes::Bytes;
use cbb_client::{Enrollment, RobotConfig, RobotDirectory};
use cbb_format::system::SystemEvent;
use cbb_format::{
    ChainId, Citation, Compression, DecodedSegment, Entry, Hash, Header, Payload, SaltSeed, SealBody, Segment,
    SegmentBuilder, SequenceRange, SigningKey,
};
use cbb_platform::Platform;
use cbb_protocol::TlsIdentity;
use cbb_protocol::robot::{self, Holdings, Lane, NodeMessage, Reader, Refusal, RobotMessage, Writer};

use crate::harness::TestCluster;

/// The entries before this one are those of the enrolment and the boot.
pub const FIRST_EVENT: u64 = 3;

#[derive(Clone)]
struct RawEntry {
    header: Header,
    event_type: &'static str,
    payload: Vec<u8>,
    citations: Vec<Citation>,
    hash: Hash,
}

impl RawEntry {
    fn as_entry(&self) -> Entry<'_> {
        let payload = Payload::Seeded { seed: SaltSeed([1; 16]), bytes: &self.payload };
        Entry {
            header: self.header,
            event_type: self.event_type,
            zone: "",
            source: "",
            subjects: &[],
            citations: &self.citations,
            payload,
        }
    }
}

#[derive(Clone)]
pub struct RawRobot {
    pub key: SigningKey,
    pub genesis_segment: Bytes,
    config: RobotConfig,
    chain: ChainId,
    /// From the last entry of the enrolment on.
    entries: Vec<RawEntry>,
}

impl RawRobot {
    /// Enrols the robot, and records a boot entry.
    pub async fn enroll(cluster: &TestCluster, name: &str) -> Self {
        cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
        let (platform, path) = (Platform::system(), cluster.get_path(name));
        let directory = RobotDirectory::new(&platform, &path);
        let config = directory.read_config().unwrap();
        let Enrollment { chain, genesis_segment, .. } =
            Enrollment::prepare(&platform, &path, config.fleet, name).unwrap();
        let mut decoded = DecodedSegment::default();
        decoded.decode(&Segment::parse(genesis_segment.clone()).unwrap()).unwrap();
        let head = RawEntry {
            header: *decoded.get_header(1),
            event_type: "",
            payload: Vec::new(),
            citations: Vec::new(),
            hash: decoded.get_hashes()[1],
        };
        let mut robot =
            Self { key: directory.read_identity_key().unwrap(), genesis_segment, config, chain, entries: vec![head] };
        let boot = SystemEvent::Boot { last_sealed_sequence: 1 };
        robot.record(boot.get_type(), &boot.encode(), |header| header.boot += 1);
        robot
    }

    /// Appends an entry whose header `change_header` may edit before it is hashed.
    pub fn record(&mut self, event_type: &'static str, payload: &[u8], change_header: impl FnOnce(&mut Header)) {
        let previous = self.entries.last().unwrap();
        let mut header =
            Header { sequence: previous.header.sequence + 1, hlc: previous.header.hlc + 1, ..previous.header };
        change_header(&mut header);
        let mut entry =
            RawEntry { header, event_type, payload: payload.to_vec(), citations: Vec::new(), hash: Hash::ZERO };
        entry.hash = entry.as_entry().compute_hash(&previous.hash);
        self.entries.push(entry);
    }

    pub fn record_citation(&mut self, citation: Citation) {
        self.record("react", b"", |header| header.hlc = header.hlc.max(citation.token.hlc + 1));
        let [.., previous, entry] = &mut self.entries[..] else { unreachable!() };
        entry.citations.push(citation);
        entry.hash = entry.as_entry().compute_hash(&previous.hash);
    }

    pub fn record_events(&mut self, count: usize, payload: &str) {
        (0..count).for_each(|_| self.record("tick", payload.as_bytes(), |_| {}));
    }

    /// Returns an unsigned citation of the entry at `sequence`.
    pub fn get_citation(&self, sequence: u64) -> Citation {
        let mut decoded = DecodedSegment::default();
        decoded.decode(&Segment::parse(self.build_segment(sequence, sequence)).unwrap()).unwrap();
        decoded.get_token(0).into()
    }

    /// Changes a payload without changing any hash.
    pub fn edit_payload(&mut self, sequence: u64) {
        self.entries[sequence as usize - 1].payload.push(b'!');
    }

    /// Encodes and seals the entries from `first` to `last`.
    pub fn build_segment(&self, first: u64, last: u64) -> Bytes {
        let mut builder = SegmentBuilder::new(self.chain, first, self.entries[first as usize - 2].hash);
        self.entries[first as usize - 1..last as usize].iter().for_each(|entry| builder.push_entry(&entry.as_entry()));
        let RawEntry { header, hash, .. } = self.entries[last as usize - 1];
        let boot_entries = self.entries[FIRST_EVENT as usize - 2..].iter().map(|entry| entry.header);
        let boot_start =
            boot_entries.take_while(|entry| entry.sequence <= last).find(|entry| entry.boot == header.boot).unwrap();
        let poses =
            self.entries[boot_start.sequence as usize - 1..last as usize].iter().filter_map(|entry| entry.header.pose);
        let seal = SealBody {
            chain: self.chain,
            sequence: last,
            hash,
            boot: header.boot,
            monotonic_time: header.monotonic_time,
            time_estimate: None,
            zone: "".into(),
            zone_since_sequence: boot_start.sequence,
            zone_since_monotonic_time: boot_start.monotonic_time,
            bounds: poses.fold(None, |bounds, pose| cbb_format::BoundingBox::union(bounds, Some(pose.into()))),
        };
        builder.push_seal(&seal.sign(&self.key));
        builder.finish(Compression::default())
    }

    pub fn declare_holdings(&self, held: &[(u64, u64)], acknowledged: &[(u64, u64)]) -> RobotMessage {
        let [held, acknowledged] = [held, acknowledged]
            .map(|ranges| ranges.iter().map(|&(first, last)| SequenceRange::new(first, last)).collect());
        RobotMessage::Holdings(Holdings {
            chain: self.chain,
            sealed_count: self.entries.len() as u64 + 1,
            held,
            acknowledged,
            backlog_bytes: 1,
        })
    }

    pub async fn connect(&self, node_index: usize) -> Connection {
        self.connect_lane(node_index, Lane::Live).await
    }

    pub async fn connect_lane(&self, node_index: usize, lane: Lane) -> Connection {
        let (identity, node) = (TlsIdentity::new(&self.key), &self.config.nodes[node_index]);
        let (reader, writer) =
            robot::connect(&Platform::system(), &identity, node, self.config.fleet, lane).await.unwrap();
        Connection { reader, writer }
    }
}

/// Uploads the genesis segment, and one segment for each of `ranges`.
pub async fn upload_ranges(robot: &RawRobot, ranges: &[(u64, u64)]) {
    let segments = ranges.iter().map(|&(first, last)| robot.build_segment(first, last));
    robot
        .connect(0)
        .await
        .upload_all(&Vec::from_iter([robot.genesis_segment.clone()].into_iter().chain(segments)))
        .await;
}

pub struct Connection {
    reader: Reader,
    writer: Writer,
}

impl Connection {
    pub async fn send_message(&mut self, message: &impl serde::Serialize, attachment: Option<Bytes>) {
        self.writer.queue_frame(message, attachment);
        self.writer.flush().await.unwrap();
    }

    /// Returns an anchor at `monotonic_time`, unless the node has no confirmed time.
    pub async fn fetch_anchor(&mut self, monotonic_time: u64) -> Option<cbb_format::system::Anchor> {
        self.send_message(&RobotMessage::TimeRequest { monotonic_time }, None).await;
        loop {
            if let NodeMessage::Time { time, .. } = self.reader.read_frame().await.unwrap().decode().unwrap() {
                let ((beacon, node_time), [request_monotonic_time, reply_monotonic_time]) =
                    (time?, [monotonic_time; 2]);
                return Some(cbb_format::system::Anchor {
                    beacon,
                    request_monotonic_time,
                    reply_monotonic_time,
                    node_time,
                });
            }
        }
    }

    /// Returns the next message that answers a segment or ends the connection.
    pub async fn read_answer(&mut self) -> NodeMessage {
        loop {
            let message = self.reader.read_frame().await.unwrap().decode().unwrap();
            if matches!(message, NodeMessage::Saved { .. } | NodeMessage::Refused { .. } | NodeMessage::Rejected { .. })
            {
                return message;
            }
        }
    }

    /// Skips all messages up to a credit that satisfies `condition`.
    pub async fn wait_for_credit(&mut self, condition: impl Fn(u32) -> bool) {
        loop {
            let message = self.reader.read_frame().await.unwrap().decode().unwrap();
            if matches!(message, NodeMessage::Credit { window_bytes } if condition(window_bytes)) {
                return;
            }
        }
    }

    /// Skips all messages up to the request to upload a window first, and returns that window.
    pub async fn read_prioritized_window(&mut self) -> cbb_format::TimeInterval {
        loop {
            if let NodeMessage::Prioritize { window } = self.reader.read_frame().await.unwrap().decode().unwrap() {
                return window;
            }
        }
    }

    /// Sends all of `segments` at once, and again those that are refused, until each is saved.
    pub async fn upload_all(&mut self, segments: &[Bytes]) {
        let mut unsaved: std::collections::BTreeMap<u64, &Bytes> = segments
            .iter()
            .map(|segment| (Segment::parse(segment.clone()).unwrap().sequences.first, segment))
            .collect();
        while !unsaved.is_empty() {
            for &segment in unsaved.values() {
                self.send_message(&RobotMessage::Segment { is_expedited: true }, Some(segment.clone())).await;
            }
            for _ in 0..unsaved.len() {
                match self.read_answer().await {
                    NodeMessage::Saved { range, .. } => drop(unsaved.remove(&range.sequences.first)),
                    NodeMessage::Refused {
                        refusal: Refusal::Unavailable { .. } | Refusal::Deferred { .. }, ..
                    } => {}
                    other => panic!("unexpected answer {other:?}"),
                }
            }
        }
    }

    /// Sends `segment` until the node is available, and returns the saved range or the refusal.
    pub async fn upload(&mut self, segment: Bytes) -> Result<SequenceRange, Refusal> {
        loop {
            self.send_message(&RobotMessage::Segment { is_expedited: true }, Some(segment.clone())).await;
            match self.read_answer().await {
                NodeMessage::Saved { range, .. } => return Ok(range.sequences),
                NodeMessage::Refused { refusal: Refusal::Unavailable { retry_after_ms, .. }, .. } => {
                    tokio::time::sleep(std::time::Duration::from_millis(retry_after_ms.into())).await;
                }
                NodeMessage::Refused { refusal, .. } => return Err(refusal),
                other => panic!("unexpected answer {other:?}"),
            }
        }
    }
}
