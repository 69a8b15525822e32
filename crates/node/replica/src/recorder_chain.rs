//! Chains that a node writes itself, so that shard data other than events is replicated like events.
//!
//! A node starts a new chain for a shard in each incarnation, so an old disk cannot cause a fork.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::system::{Genesis, SHUTDOWN, SystemEvent};
use cbb_format::{
    ChainId, Compression, DecodedSegment, Entry, FormatError, Hash, Header, Payload, RobotId, SaltSeed, SealBody,
    Segment, SegmentBuilder, ShardId, SigningKey, StoredRecord, StreamClass, StreamKey, Summary, Token,
};
use parking_lot::Mutex;

use crate::SubmitError;
use crate::local_node::LocalNode;
use crate::quorum::QuorumWriter;
use crate::time::TimeSource;

#[derive(Default)]
struct Chain {
    head: Option<Token>,
    /// The last record, if its write failed. It is saved first, so that the chain has no hole.
    unsaved: Option<StoredRecord>,
}

/// Returns whether `summary` is of a record that a node wrote. In boot 0, a robot has only a genesis entry and a shutdown.
pub fn is_recorder_record(summary: &Summary) -> bool {
    let sequence = summary.range.sequences.last;
    sequence > 0 && (summary.last.boot, summary.last.hlc) == (0, sequence + 1) && !summary.has_type(SHUTDOWN)
}

/// This node's own chain of each shard.
pub(crate) struct RecorderChains {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    quorum: Arc<QuorumWriter>,
    key: SigningKey,
    chains: Mutex<BTreeMap<ShardId, Arc<tokio::sync::Mutex<Chain>>>>,
}

impl RecorderChains {
    pub fn new(
        node: &Arc<LocalNode>,
        time: &Arc<TimeSource>,
        quorum: &Arc<QuorumWriter>,
        key: SigningKey,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            time: time.clone(),
            quorum: quorum.clone(),
            key,
            chains: Default::default(),
        })
    }

    /// Appends an entry to this node's chain for `shard`, and returns its token once it is saved.
    pub async fn save_recorder_entry(
        &self,
        shard: ShardId,
        event_type: &str,
        payload: &[u8],
    ) -> Result<Token, SubmitError> {
        let state = self.node.control.get_state();
        let robot = state.shards.get(shard).and_then(|shard| state.robots.get(shard.recorder_robot));
        let robot = robot.ok_or_else(|| SubmitError::Invalid(format!("shard {shard} does not exist")))?;
        let chain = self.chains.lock().entry(shard).or_default().clone();
        let mut chain = chain.lock().await;
        self.save_chain_head(&mut chain).await?;

        let genesis = SystemEvent::Genesis(Genesis {
            fleet: state.fleet.id,
            robot: robot.name.as_str().into(),
            public_key: self.key.get_public_key(),
            predecessor: None,
        });
        let genesis_payload = genesis.encode();
        let events = [(genesis.get_type(), genesis_payload.as_slice()), (event_type, payload)];
        let (head, record) = self
            .build_recorder_record(robot.id, chain.head, &events[usize::from(chain.head.is_some())..])
            .map_err(|error| SubmitError::Invalid(error.to_string()))?;
        *chain = Chain { head: Some(head), unsaved: Some(record) };
        self.save_chain_head(&mut chain).await?;
        Ok(head)
    }

    async fn save_chain_head(&self, chain: &mut Chain) -> Result<(), SubmitError> {
        self.quorum.save_records(chain.unsaved.iter().cloned().collect()).await?;
        chain.unsaved = None;
        Ok(())
    }

    fn build_recorder_record(
        &self,
        robot: RobotId,
        mut head: Option<Token>,
        events: &[(&str, &[u8])],
    ) -> Result<(Token, StoredRecord), FormatError> {
        let (seed, wall_time) = (SaltSeed(self.node.platform.generate_random()), self.time.get_approximate_time());
        let mut builder = SegmentBuilder::default();
        for &(event_type, bytes) in events {
            let sequence = head.map_or(0, |head| head.sequence + 1);
            // These chains make no claim about time; their receipt times locate them.
            let header = Header { sequence, wall_time, hlc: sequence + 1, ..Header::default() };
            let entry = Entry {
                header,
                event_type,
                zone: "",
                source: "",
                subjects: &[],
                citations: &[],
                payload: Payload::Seeded { seed, bytes },
            };
            entry.validate()?;
            let previous_hash = head.map_or(Hash::ZERO, |head| head.hash);
            let hash = entry.compute_hash(&previous_hash);
            let chain = head.map_or(ChainId(hash.0), |head| head.chain);
            if builder.get_entry_count() == 0 {
                builder.reset(chain, sequence, previous_hash);
            }
            builder.push_entry(&entry);
            head = Some(Token::new(chain, &header, hash));
        }
        let head = head.expect("events is not empty");
        let seal = SealBody::new(head.chain, head.sequence, head.hash);
        builder.push_seal(&seal.sign(&self.key));
        let segment = Segment::parse(builder.finish(Compression::default()))?;
        let mut decoded = DecodedSegment::default();
        decoded.decode(&segment)?;
        let stream = StreamKey { robot, chain: head.chain, class: StreamClass::Sealed };
        let summary = Summary::extract(stream, &segment, &decoded, self.time.get_receipt_time(), |_| false);
        Ok((head, StoredRecord::new(summary, &segment, &decoded, None)))
    }
}
