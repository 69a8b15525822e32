//! Nodes that speak the robot protocol over TLS, verify every segment, and share one store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::system::SystemEvent;
use cbb_format::{
    Beacon, ChainId, ChainRange, DecodedSegment, Hash, Header, KeyId, NodeId, PublicKey, Segment, SequenceSet,
    SigningKey, TimeInterval,
};
use cbb_platform::{Clock, InlineExecutor, Platform, TokioClock};
use cbb_protocol::robot::{self, Holdings, Lane, LiveCredit, NodeContact, NodeMessage, Refusal, RobotMessage};
use cbb_protocol::{Mesh, RobotConnection};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::fake_network::{FakeNetwork, HostState};

const START_TIME: i64 = 1_800_000_000_000_000_000;

#[derive(Debug, Clone)]
pub struct SavedEntry {
    pub header: Header,
    pub hash: Hash,
    pub previous_hash: Hash,
    pub event_type: String,
    pub zone: String,
    pub system_event: Option<SystemEvent>,
    pub saved_at: Instant,
    pub lane: Lane,
}

/// How the nodes answer a valid segment.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Answer {
    #[default]
    Saved,
    Nothing,
    SavedWithWrongHash,
    Unavailable,
}

/// The delays of one node.
#[derive(Clone, Copy, Default)]
pub struct Slowness {
    /// The delay of each answer to a time request.
    pub time_delay: Duration,
    /// The delay of all other answers, as behind a queue in the network.
    pub queue_delay: Duration,
    /// The time between two answers on a backlog connection, and before the first.
    pub backlog_delay: Duration,
    /// Each time request stops all tasks for this long, also the robot's.
    pub process_stall: Duration,
    /// Replaces [`Store::credit`].
    pub credit: Option<LiveCredit>,
}

#[derive(Default)]
pub struct Store {
    slow_nodes: BTreeMap<NodeId, Slowness>,
    pub entries: BTreeMap<(ChainId, u64), SavedEntry>,
    pub segments: Vec<(Lane, Segment)>,
    /// The size of all segments that were sent as urgent.
    pub expedited_bytes: usize,
    pub holdings: Vec<Holdings>,
    /// The digests that the deferred entries have, and the payloads that have arrived, by sequence.
    pub deferred_digests: BTreeMap<u64, Hash>,
    pub deferred_payloads: BTreeMap<u64, Vec<u8>>,
    /// The range of each payload segment, in the order of their arrival.
    pub payload_ranges: Vec<ChainRange>,
    /// Sent with the next answer to a time request on the live lane.
    pub capture: Option<NodeMessage>,
    pub held_payloads: Vec<(ChainId, SequenceSet)>,
    /// The backlog that each node was last told of.
    pub declared_backlog_bytes: BTreeMap<NodeId, u64>,
    pub time_request_count: usize,
    /// The lane of each connection whose handshake was completed.
    pub lanes: Vec<Lane>,
    pub is_forked: bool,
    pub answer: Answer,
    pub replicas: Vec<NodeContact>,
    pub epoch: u64,
    /// Sent with each answer to a time request. The answer to a normal live segment waits for its interval.
    pub credit: Option<LiveCredit>,
    /// Sent to each of these robots when it connects.
    pub windows: BTreeMap<PublicKey, TimeInterval>,
    keys: BTreeMap<KeyId, PublicKey>,
    /// The nodes' tasks cannot fail a test by panicking.
    pub errors: Vec<String>,
}

impl Store {
    pub fn list_chain(&self, chain: ChainId) -> Vec<SavedEntry> {
        self.entries.range((chain, 0)..=(chain, u64::MAX)).map(|(_, entry)| entry.clone()).collect()
    }

    /// Returns the entries of `chain`, after asserting that they are complete, linked and ordered.
    pub fn verify_chain(&self, chain: ChainId) -> Vec<SavedEntry> {
        assert!(!self.is_forked && self.errors.is_empty(), "is_forked={}, errors={:?}", self.is_forked, self.errors);
        let entries = self.list_chain(chain);
        assert_eq!(entries[0].hash.0, chain.0);
        for pair in entries.windows(2) {
            let (previous, entry) = (&pair[0], &pair[1]);
            assert_eq!((entry.header.sequence, entry.previous_hash), (previous.header.sequence + 1, previous.hash));
            assert!(entry.header.hlc > previous.header.hlc);
            assert_eq!(entry.header.boot, previous.header.boot + u32::from(entry.event_type == "cbb.boot"));
        }
        entries
    }

    fn save_segment(&mut self, bytes: Bytes, lane: Lane) -> Result<(ChainId, ChainRange), Refusal> {
        let mut decoded = DecodedSegment::default();
        let segment = Segment::parse(bytes).and_then(|segment| decoded.decode(&segment).map(|()| segment));
        let segment = segment.map_err(|error| Refusal::Invalid { cause: error.to_string() })?;
        for seal in &segment.seals {
            let key = self
                .keys
                .get(&seal.key_id)
                .ok_or(Refusal::Deferred { cause: robot::describe_unknown_key(seal.key_id), retry_after_ms: 200 })?;
            if !seal.verify(key) || segment.get_final_seal().is_none() {
                return Err(Refusal::Invalid { cause: "bad or missing seal".into() });
            }
        }
        let mut previous_hash = segment.previous_hash;
        for (entry, &hash) in decoded.iter_entries().zip(decoded.get_hashes()) {
            assert_eq!(entry.payload.get_bytes().is_none(), entry.header.flags.deferred);
            if entry.header.flags.deferred {
                self.deferred_digests
                    .insert(entry.header.sequence, entry.payload.compute_digest(entry.header.sequence));
            }
            let system_event =
                SystemEvent::decode(entry.event_type, entry.payload.get_bytes().unwrap_or_default()).unwrap();
            if let Some(SystemEvent::Key { public_key }) = system_event {
                self.keys.insert(public_key.get_id(), public_key);
            }
            let saved = self.entries.entry((segment.chain, entry.header.sequence)).or_insert(SavedEntry {
                header: entry.header,
                hash,
                previous_hash: std::mem::replace(&mut previous_hash, hash),
                event_type: entry.event_type.into(),
                zone: entry.zone.into(),
                system_event,
                saved_at: Instant::now(),
                lane,
            });
            self.is_forked |= saved.hash != hash;
        }
        self.segments.push((lane, segment));
        Ok((decoded.get_chain(), decoded.get_range()))
    }

    /// Saves `bytes` if they are a payload segment.
    fn save_payloads(&mut self, bytes: Bytes) -> Option<NodeMessage> {
        let (segment, mut decoded) = (Segment::parse(bytes).ok()?, DecodedSegment::default());
        decoded.decode(&segment).ok().filter(|()| decoded.has_deferred_payload())?;
        if !segment.seals.is_empty() || !decoded.has_only_deferred_payloads() {
            self.errors.push(format!("payload segment {} is invalid", segment.sequences));
        }
        for entry in decoded.iter_entries().filter(|entry| entry.header.flags.deferred) {
            self.deferred_payloads.insert(entry.header.sequence, entry.payload.get_bytes()?.to_vec());
        }
        self.payload_ranges.push(decoded.get_range());
        Some(NodeMessage::PayloadsSaved { chain: segment.chain, range: decoded.get_range() })
    }

    fn answer_segment(&mut self, bytes: Bytes, lane: Lane, index: u64) -> Option<NodeMessage> {
        if self.answer == Answer::Saved
            && let Some(answer) = self.save_payloads(bytes.clone())
        {
            return Some(answer);
        }
        let result = match self.answer {
            Answer::Unavailable => Err(Refusal::Unavailable { cause: "overloaded".into(), retry_after_ms: 200 }),
            _ => self.save_segment(bytes, lane),
        };
        match (result, self.answer) {
            (Err(refusal), _) => {
                if let Refusal::Invalid { cause } = &refusal {
                    self.errors.push(cause.clone());
                }
                Some(NodeMessage::Refused { index, segment: None, refusal })
            }
            (Ok(_), Answer::Nothing) => None,
            (Ok((chain, mut range)), answer) => {
                range.last_hash.0[0] ^= u8::from(answer == Answer::SavedWithWrongHash);
                Some(NodeMessage::Saved { chain, range, is_forked: self.is_forked })
            }
        }
    }
}

/// Five nodes, of which the first three are the replicas.
pub struct FakeCluster {
    pub network: FakeNetwork,
    pub nodes: Vec<NodeContact>,
    /// Shows true time.
    pub clock: TokioClock,
    store: Arc<Mutex<Store>>,
    _meshes: Vec<Mesh>,
}

impl FakeCluster {
    pub async fn start() -> Self {
        let (network, store, clock) =
            (FakeNetwork::default(), Arc::<Mutex<Store>>::default(), TokioClock::new(START_TIME));
        let mut platform = Platform::system();
        (platform.network, platform.executor) = (Arc::new(network.clone()), Arc::new(InlineExecutor));
        let (mut nodes, mut meshes) = (Vec::new(), Vec::new());
        for index in 0..5 {
            let (id, key, address) =
                (NodeId(index), SigningKey::from_seed([index as u8; 32]), format!("node-{index}:1"));
            let mesh = Mesh::start(platform.clone(), id, key.clone(), &address).await.unwrap();
            nodes.push(NodeContact { id, address, public_keys: vec![key.get_public_key()] });
            let store = store.clone();
            mesh.set_robot_handler(move |connection| {
                drop(tokio::spawn(serve_robot(connection, store.clone(), id, key.clone(), clock)))
            });
            meshes.push(mesh);
        }
        store.lock().replicas = nodes[..3].to_vec();
        Self { network, nodes, clock, store, _meshes: meshes }
    }

    pub fn lock_store(&self) -> MutexGuard<'_, Store> {
        self.store.lock()
    }

    pub fn set_node_state(&self, node: NodeId, state: HostState) {
        self.network.set_host_state(&self.nodes[node.0 as usize].address, state);
    }

    pub fn set_slowness(&self, node: NodeId, slowness: Slowness) {
        self.lock_store().slow_nodes.insert(node, slowness);
    }

    pub fn set_all_node_states(&self, state: HostState) {
        self.nodes.iter().for_each(|node| self.set_node_state(node.id, state));
    }
}

async fn serve_robot(
    connection: RobotConnection,
    store: Arc<Mutex<Store>>,
    id: NodeId,
    key: SigningKey,
    clock: TokioClock,
) -> std::io::Result<()> {
    let public_key = connection.public_key;
    let (mut reader, mut writer) = robot::split_connection(connection.stream);
    let (mut lane, mut segment_count) = (Lane::Live, 0);
    let mut delayed_replies = std::collections::VecDeque::<(Instant, NodeMessage)>::new();
    loop {
        let reply_at = delayed_replies.front().map(|(reply_at, _)| *reply_at);
        let frame = tokio::select! {
            biased;
            frame = reader.read_frame() => frame?,
            () = async { tokio::time::sleep_until(reply_at.unwrap()).await }, if reply_at.is_some() => {
                writer.queue_frame(&delayed_replies.pop_front().unwrap().1, None);
                writer.flush().await?;
                continue;
            }
        };
        let (mut replies, slowness) = (Vec::new(), store.lock().slow_nodes.get(&id).copied().unwrap_or_default());
        if matches!(frame.decode()?, RobotMessage::TimeRequest { .. }) && !slowness.process_stall.is_zero() {
            tokio::time::advance(slowness.process_stall).await;
        }
        {
            let mut store = store.lock();
            let credit = slowness.credit.or(store.credit);
            match frame.decode()? {
                RobotMessage::Hello { lane: announced_lane, .. } => {
                    lane = announced_lane;
                    store.lanes.push(lane);
                    store.keys.insert(public_key.get_id(), public_key);
                    replies.push(NodeMessage::Placement { epoch: store.epoch, replicas: store.replicas.clone() });
                    replies.push(NodeMessage::Credit { window_bytes: 1 << 20 });
                    replies.extend(store.windows.get(&public_key).map(|&window| NodeMessage::Prioritize { window }));
                }
                RobotMessage::Segment { .. } if store.replicas.iter().all(|replica| replica.id != id) => {}
                RobotMessage::Segment { is_expedited } => {
                    store.expedited_bytes += if is_expedited { frame.attachment.len() } else { 0 };
                    let reply = store.answer_segment(frame.attachment, lane, segment_count);
                    match credit.filter(|_| lane == Lane::Live && !is_expedited) {
                        Some(credit) => {
                            let reply_at = Instant::now() + Duration::from_millis(credit.interval_ms.into());
                            delayed_replies.extend(reply.map(|reply| (reply_at, reply)));
                        }
                        None if lane == Lane::Backlog && !slowness.backlog_delay.is_zero() => {
                            let start = delayed_replies.back().map_or(Instant::now(), |(reply_at, _)| *reply_at);
                            delayed_replies.extend(reply.map(|reply| (start + slowness.backlog_delay, reply)));
                        }
                        None => replies.extend(reply),
                    }
                    segment_count += 1;
                }
                RobotMessage::TimeRequest { monotonic_time } => {
                    store.time_request_count += 1;
                    replies.extend(store.capture.take_if(|_| lane == Lane::Live));
                    let (now, error) = (clock.get_wall_time(), Duration::from_millis(1).as_nanos() as i64);
                    let time = TimeInterval { earliest: now - error, latest: now + error };
                    replies.push(NodeMessage::LiveCredit(credit));
                    replies.push(NodeMessage::Time {
                        request_monotonic_time: monotonic_time,
                        time: Some((Beacon::new(id, time, &key), time)),
                    });
                    if !slowness.time_delay.is_zero() {
                        let reply_at = Instant::now() + slowness.time_delay;
                        delayed_replies.extend(replies.pop().map(|reply| (reply_at, reply)));
                    }
                }
                RobotMessage::Position(_) | RobotMessage::Name(_) | RobotMessage::Report(_) => {}
                RobotMessage::HeldPayloads { held, .. } => store.held_payloads = held,
                RobotMessage::Holdings(holdings) => {
                    store.declared_backlog_bytes.insert(id, holdings.backlog_bytes);
                    store.holdings.push(holdings);
                }
            }
        }
        if !slowness.queue_delay.is_zero() {
            delayed_replies.extend(replies.drain(..).map(|reply| (Instant::now() + slowness.queue_delay, reply)));
        }
        replies.iter().for_each(|reply| writer.queue_frame(reply, None));
        writer.flush().await?;
    }
}
