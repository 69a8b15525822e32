//! The protocol between a robot and a node. Each connection carries one lane.
//!
//! The TLS key identifies the robot. It sends [`RobotMessage::Hello`] first, or after its position and name, and need
//! not wait for a reply before it sends more. A node answers every segment with `Saved` or `Refused`, in any order.

use std::io;
use std::num::NonZeroU32;

use cbb_format::limits::MAX_SEGMENT_BYTES;
use cbb_format::{Beacon, ChainId, ChainRange, FleetId, NodeId, PublicKey, SequenceRange, SequenceSet, TimeInterval};
use cbb_platform::Platform;
use serde::{Deserialize, Serialize};
use tokio::io::{ReadHalf, WriteHalf};

use crate::{FrameReader, FrameWriter, TlsIdentity, TlsStream};

/// The ALPN name of this protocol version.
const PROTOCOL: &[u8] = b"cbb-robot/3";
/// Version 1 also lacks the `Position` messages. A node sends one only to a robot that has sent one.
const VERSION_1_PROTOCOL: &[u8] = b"cbb-robot/1";
/// The versions that a node accepts. Version 2 lacks `Name`, `Report` and the messages about deferred payloads, so a node
/// sends `Capture` only to a robot that has sent its name.
pub(crate) const ACCEPTED_PROTOCOLS: [&[u8]; 3] = [PROTOCOL, b"cbb-robot/2", VERSION_1_PROTOCOL];
/// The limit on a sealed position.
pub const MAX_POSITION_BYTES: usize = 4096;
/// The limit on one frame.
pub const MAX_FRAME_BYTES: usize = MAX_SEGMENT_BYTES + 1024;
/// A node closes a connection on which nothing arrives for this long.
pub const IDLE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(90);

/// The receiving half of a connection.
pub type Reader = FrameReader<ReadHalf<TlsStream>>;
/// The sending half of a connection.
pub type Writer = FrameWriter<WriteHalf<TlsStream>>;

/// The class of a connection's segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Live,
    Backlog,
}

/// How to reach and authenticate a node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeContact {
    pub id: NodeId,
    pub address: String,
    /// The node holds one of these keys.
    pub public_keys: Vec<PublicKey>,
}

/// What a robot declares about one of its chains, so that holes can be classified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub chain: ChainId,
    /// Every entry below this sequence number is sealed, and so is `held`, `acknowledged` or missing.
    pub sealed_count: u64,
    /// In the spool and still to be saved.
    pub held: SequenceSet,
    /// Discarded after an acknowledgement.
    pub acknowledged: SequenceSet,
    /// The size of the held segments that the backlog lane will send.
    pub backlog_bytes: u64,
}

/// How a robot's uploads perform, for the operator's status. Nothing else depends on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadReport {
    /// The mean time from a live segment's seal to its acknowledgement since the last report, if one was acknowledged.
    pub latency_us: Option<u32>,
    /// How often the robot seals a segment while it is idle.
    pub heartbeat_interval_ms: u32,
}

/// A message from a robot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RobotMessage {
    Hello {
        fleet: FleetId,
        lane: Lane,
    },
    /// The frame's attachment is one segment that ends with a seal or, on the backlog lane, a payload segment. A live segment that
    /// `is_expedited` has an urgent event. It is not delayed to fill a batch, and has a share of its own in the node's
    /// queue. A backlog one is in a prioritized window.
    Segment {
        is_expedited: bool,
    },
    /// Answered at once with [`NodeMessage::Time`], so it also serves as a ping.
    TimeRequest {
        monotonic_time: u64,
    },
    /// Sent on the live lane after connecting, and every few seconds while there is backlog.
    Holdings(Holdings),
    /// The sealed position of the control state that the robot stores, which is empty if it has none. Sent on the live
    /// lane before `Hello`, and again after it has changed.
    Position(Vec<u8>),
    /// Answers [`NodeMessage::Capture`] with the sequences among its `ranges` whose deferred payloads are pinned.
    HeldPayloads {
        id: u64,
        held: Vec<(ChainId, SequenceSet)>,
    },
    /// The name in the robot's genesis entries, sent directly before `Hello`. The key alone is ambiguous if two
    /// histories of the cluster have enrolled it under different names.
    Name(String),
    /// Sent with a time request on a live connection, about every ten seconds.
    Report(UploadReport),
}

/// Why a segment was not saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Sending the same bytes again cannot succeed.
    Invalid { cause: String },
    /// This node has no quorum or has a bad disk. Another replica may accept it now.
    Unavailable { cause: String, retry_after_ms: u32 },
    /// The seal's key is not registered yet, or the robot's quota is used up. Other segments may be accepted.
    Deferred { cause: String, retry_after_ms: u32 },
}

/// Returns the `cause` of [`Refusal::Deferred`] for a seal whose key a confirmed registry lacks. Robots compare it,
/// so the text is part of the protocol.
pub fn describe_unknown_key(key_id: cbb_format::KeyId) -> String {
    format!("key_id={key_id} is not registered for this robot")
}

/// An overloaded node's limit on one robot's live segments. The robot may have one batch unanswered, which it merges
/// into few segments, or two while `interval_ms` is 0, and one batch of urgent segments. Earlier versions call this `Throttle`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveCredit {
    /// Half of the time that a batch can expect to wait, which scales the robot's timeouts and periodic messages.
    /// A robot of an earlier version also keeps this time between two batches.
    pub interval_ms: u16,
    /// The size of a batch, rounded up to a segment.
    pub batch_bytes: NonZeroU32,
}

/// A message from a node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMessage {
    /// The replicas of the robot's shard, in order of preference. Any node sends it in reply to
    /// `Hello` and when it changes. A node that is not in the list accepts no segment.
    Placement { epoch: u64, replicas: Vec<NodeContact> },
    /// The range is verified and durable on two replicas. `is_forked` says that this node holds
    /// conflicting entries of the chain.
    Saved { chain: ChainId, range: ChainRange, is_forked: bool },
    /// `segment` is `None` if the envelope could not be parsed. `index` counts this connection's segments from 0.
    Refused { index: u64, segment: Option<(ChainId, SequenceRange)>, refusal: Refusal },
    /// `time` is `None` while the node's clock is not confirmed by another node.
    Time { request_monotonic_time: u64, time: Option<(Beacon, TimeInterval)> },
    /// The backlog bytes that may be unanswered on this connection, rounded up to a segment. It
    /// starts at 0. Prioritized windows and genesis entries need no credit.
    Credit { window_bytes: u32 },
    /// An investigation waits for the entries in `window`; send them before other backlog.
    Prioritize { window: TimeInterval },
    /// The node is closing the connection.
    Rejected { cause: String },
    /// Replaces the credit of this live connection; `None` is unlimited. It follows each `Time`, and the first answer
    /// after a change.
    LiveCredit(Option<LiveCredit>),
    /// The robot should store `position` if it still has `replaced`, which the cluster has or has recorded as lost. With
    /// `is_other_history`, the epochs of earlier placements no longer count.
    Position { replaced: Vec<u8>, position: Vec<u8>, is_other_history: bool },
    /// As `Saved`, for a payload segment. A segment of the chain can have the same range.
    PayloadsSaved { chain: ChainId, range: ChainRange },
    /// Pin and upload the deferred payloads of `window`, also later ones, and those of the entries in `ranges`.
    Capture { id: u64, window: TimeInterval, ranges: Vec<(ChainId, SequenceRange)> },
}

/// Splits a connection into its framed halves.
pub fn split_connection(stream: TlsStream) -> (Reader, Writer) {
    let (input, output) = tokio::io::split(stream);
    (FrameReader::new(input, MAX_FRAME_BYTES), FrameWriter::new(output))
}

/// Connects to `node` without a position, which every version allows, and sends `Hello`. The caller applies a timeout.
pub async fn connect(
    platform: &Platform,
    identity: &TlsIdentity,
    node: &NodeContact,
    fleet: FleetId,
    lane: Lane,
) -> io::Result<(Reader, Writer)> {
    open_connection(platform, identity, node, VERSION_1_PROTOCOL, &[RobotMessage::Hello { fleet, lane }]).await
}

/// As [`connect`], and presents `name` and the live lane's `position`. Also returns whether the node takes positions.
pub async fn connect_with_name(
    platform: &Platform,
    identity: &TlsIdentity,
    node: &NodeContact,
    fleet: FleetId,
    lane: Lane,
    name: &str,
    position: Option<Vec<u8>>,
) -> io::Result<((Reader, Writer), bool)> {
    let greeting = [RobotMessage::Name(name.to_owned()), RobotMessage::Hello { fleet, lane }];
    let messages = Vec::from_iter(position.map(RobotMessage::Position).into_iter().chain(greeting));
    match open_connection(platform, identity, node, PROTOCOL, &messages).await {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            Ok((connect(platform, identity, node, fleet, lane).await?, false))
        }
        result => Ok((result?, true)),
    }
}

async fn open_connection(
    platform: &Platform,
    identity: &TlsIdentity,
    node: &NodeContact,
    protocol: &[u8],
    messages: &[RobotMessage],
) -> io::Result<(Reader, Writer)> {
    let stream = platform.network.connect(&node.address).await?;
    let (reader, mut writer) = split_connection(identity.connect(stream, protocol, &node.public_keys).await?);
    messages.iter().for_each(|message| writer.queue_frame(message, None));
    writer.flush().await?;
    Ok((reader, writer))
}
