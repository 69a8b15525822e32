//! Saves the log's records as entries of recorder robots, reads them from any replica, and searches
//! the skip lists that they form.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{History, RecordAddress, RecordLink};
use cbb_format::limits::MAX_PAYLOAD_BYTES;
use cbb_format::{DecodedSegment, RobotId, Segment, SequenceRange, ShardId, StreamClass, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::LogError;
use crate::log_service::LogService;
use crate::log_shards::list_log_shards;
use crate::record_format::{Record, RecordBody};

const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a replica may take for a read of the log before the next one is asked too.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(100);
pub(crate) const CACHE_BYTES: usize = 64 << 20;
/// About how much larger a decoded record is than its encoding, with the tree built from it.
const DECODED_SIZE_FACTOR: usize = 4;
/// A record that exceeds one payload is saved as entries of this type, and then their [`FragmentList`].
const FRAGMENT_EVENT_TYPE: &str = "cbb.log.fragment.v1";
const FRAGMENT_LIST_EVENT_TYPE: &str = "cbb.log.fragments.v1";
const FRAGMENT_BYTES: usize = 2 << 20;

/// Stands at the address of a record whose encoding is the concatenation of `fragments`.
#[derive(Serialize, Deserialize)]
struct FragmentList {
    event_type: String,
    fragments: Vec<RecordAddress>,
}

/// Asks a replica for the segment that holds a record. It answers `None` only if that is evidence of absence.
#[derive(Serialize, Deserialize)]
struct ReadSegment {
    robot: RobotId,
    address: RecordAddress,
    /// The shard's epoch, by which the caller chose the replicas to ask.
    epoch: u64,
}

/// Why a replica has not served a record.
#[derive(Serialize, Deserialize)]
struct ReadFailure {
    cause: String,
    /// As in [`LogError::Unavailable`].
    is_damaged: bool,
}

impl From<String> for ReadFailure {
    fn from(cause: String) -> Self {
        Self { cause, is_damaged: false }
    }
}

impl Rpc for ReadSegment {
    const METHOD: &'static str = "log.read_segment";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Option<Bytes>, ReadFailure>;
}

pub(crate) fn start(log_service: &Arc<LogService>) {
    log_service.register(|log_service, ReadSegment { robot, address, epoch }| async move {
        let is_up_to_date = || {
            log_service.control.get_state().shards.get(address.shard).is_some_and(|shard| shard.epoch == epoch)
                && log_service.replica.is_up_to_date(address.shard)
        };
        let was_up_to_date = is_up_to_date();
        let stream = StreamKey { robot, chain: address.chain, class: StreamClass::Sealed };
        let (store, sequences) = (&log_service.store, SequenceRange::new(address.sequence, address.sequence));
        let describe = |error: cbb_storage::StoreError| ReadFailure {
            cause: error.to_string(),
            is_damaged: store.is_archive_damage(&error, &stream, sequences),
        };
        match store.read_records(&stream, sequences, usize::MAX).await.map_err(describe)?.records.pop() {
            Some(record) => Ok(Some(record.segment)),
            None if was_up_to_date && is_up_to_date() => Ok(None),
            None => Err(format!("node {} is not up to date for epoch {epoch}", log_service.mesh.get_node_id()).into()),
        }
    });
}

/// Returns the type and the payload of the entry at `address` from its segment.
pub(crate) fn decode_entry(
    bytes: Bytes,
    address: RecordAddress,
) -> Result<(String, Vec<u8>), Box<dyn std::error::Error + Send + Sync>> {
    let mut decoded = DecodedSegment::default();
    decoded.decode_unverified(&Segment::parse(bytes)?)?;
    let entry = decoded.iter_entries().find(|entry| entry.header.sequence == address.sequence);
    let entry = entry.ok_or("the segment lacks the entry")?;
    Ok((entry.event_type.to_owned(), entry.payload.get_bytes().unwrap_or_default().to_vec()))
}

pub(crate) fn decode_payload<T: RecordBody>(event_type: &str, payload: &[u8]) -> Result<(Record<T>, u64), String> {
    let record = match event_type {
        _ if event_type == T::EVENT_TYPE => postcard::from_bytes(payload),
        _ if T::PREVIOUS_EVENT_TYPES.contains(&event_type) => postcard::from_bytes(&[payload, &[0; 3]].concat()),
        _ => return Err(format!("the entry has the type {event_type:?}")),
    };
    Ok((record.map_err(|error| error.to_string())?, payload.len() as u64))
}

impl LogService {
    /// Saves `body` as the successor of `history`, in `shard`. It is part of the log only once the
    /// control state links to the returned address.
    pub async fn save_record<T: RecordBody>(
        &self,
        shard: ShardId,
        history: &History,
        body: T,
    ) -> Result<RecordAddress, LogError> {
        let record = Record { history: history.clone(), body };
        let payload = postcard::to_stdvec(&record).expect("serialization to a Vec cannot fail");
        let address = self.save_payload(shard, T::EVENT_TYPE, &payload).await?;
        self.stats.record_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
        self.cache.insert(address, Arc::new(record), payload.len() * DECODED_SIZE_FACTOR);
        Ok(address)
    }

    /// Saves a `payload` of any length.
    async fn save_payload(&self, shard: ShardId, event_type: &str, payload: &[u8]) -> Result<RecordAddress, LogError> {
        if payload.len() <= MAX_PAYLOAD_BYTES {
            return self.save_entry(shard, event_type, payload).await;
        }
        let mut list = FragmentList { event_type: event_type.to_owned(), fragments: Vec::new() };
        for fragment in payload.chunks(FRAGMENT_BYTES) {
            list.fragments.push(self.save_entry(shard, FRAGMENT_EVENT_TYPE, fragment).await?);
        }
        let list = postcard::to_stdvec(&list).expect("serialization to a Vec cannot fail");
        self.save_entry(shard, FRAGMENT_LIST_EVENT_TYPE, &list).await
    }

    async fn save_entry(&self, shard: ShardId, event_type: &str, payload: &[u8]) -> Result<RecordAddress, LogError> {
        let token = self.replica.save_recorder_entry(shard, event_type, payload).await?;
        Ok(RecordAddress { shard, chain: token.chain, sequence: token.sequence })
    }

    /// Returns the type and the payload that [`Self::save_payload`] saved at `address`.
    async fn read_payload(&self, address: RecordAddress) -> Result<(String, Vec<u8>), LogError> {
        let (event_type, payload) = self.read_entry(address).await?;
        if event_type != FRAGMENT_LIST_EVENT_TYPE {
            return Ok((event_type, payload));
        }
        let FragmentList { event_type, fragments } = postcard::from_bytes(&payload)
            .map_err(|error| LogError::Corrupt(format!("the fragment list at {address:?}: {error}")))?;
        let mut payload = Vec::new();
        for fragment in fragments {
            payload.extend(self.read_entry(fragment).await?.1);
        }
        Ok((event_type, payload))
    }

    async fn read_entry(&self, address: RecordAddress) -> Result<(String, Vec<u8>), LogError> {
        let bytes = self.fetch_segment(address).await?;
        let entry = self.platform.run_blocking(WorkClass::Read, move || decode_entry(bytes, address)).await;
        entry.map_err(|error| LogError::Corrupt(format!("the entry at {address:?}: {error}")))
    }

    /// Returns the shard for the log's own records. Each increase of `failure_count` selects the next of
    /// [`list_log_shards`]. Returns `None` until a robot is enrolled.
    pub fn choose_log_shard(&self, failure_count: usize) -> Option<ShardId> {
        let (control, voters) = (&self.control, Vec::from_iter(self.control.get_status().voters));
        let can_write = |node| control.is_node_live(node) && !control.is_node_unwritable(node);
        let shards = list_log_shards(&control.get_state(), self.mesh.get_node_id(), &voters, can_write);
        shards.get(failure_count % shards.len().max(1)).copied()
    }

    /// Reads a record from the cache, or from the first replica that has it.
    pub async fn read_record<T: RecordBody>(&self, address: RecordAddress) -> Result<Arc<Record<T>>, LogError> {
        let cached = self.cache.get(&address);
        if let Some(Ok(record)) = cached.map(Arc::downcast) {
            return Ok(record);
        }
        let (event_type, payload) = self.read_payload(address).await?;
        let decode = move || decode_payload::<T>(&event_type, &payload);
        let decoded = self.platform.run_blocking(WorkClass::Read, decode).await;
        let (record, encoded_length) =
            decoded.map_err(|error| LogError::Corrupt(format!("{} at {address:?}: {error}", T::EVENT_TYPE)))?;
        let record = Arc::new(record);
        self.cache.insert(address, record.clone(), encoded_length as usize * DECODED_SIZE_FACTOR);
        Ok(record)
    }

    /// Whether this node's store reads the record at `address` from a shared archive.
    pub fn is_record_archived(&self, address: RecordAddress) -> bool {
        self.control.get_state().shards.get(address.shard).is_some_and(|shard| {
            let stream = StreamKey { robot: shard.recorder_robot, chain: address.chain, class: StreamClass::Sealed };
            self.store.get_archived_sequences(&stream).covers(SequenceRange::new(address.sequence, address.sequence))
        })
    }

    async fn fetch_segment(&self, mut address: RecordAddress) -> Result<Bytes, LogError> {
        if let Some(location) = self.control.get_state().imports.logs.get_location(&address.chain) {
            address.shard = location.shard;
        }
        if self.control.get_state().shards.get(address.shard).is_none() {
            self.control.confirm_version().await?;
        }
        let state = self.control.get_state();
        // A restore without an archive forgets the shards that were created after its backup.
        let shard = state.shards.get(address.shard).ok_or(LogError::Lost { address })?;
        let request = ReadSegment { robot: shard.recorder_robot, address, epoch: shard.epoch };
        let mut nodes = Vec::from_iter(shard.list_nodes());
        let (request, late_nodes) = (&request, self.mesh.get_late_nodes());
        nodes.sort_by_cached_key(|&node| {
            (!self.control.is_node_live(node), late_nodes.contains(node), node != self.mesh.get_node_id())
        });
        let call = |node| async move {
            Some(self.mesh.call(node, request, READ_TIMEOUT).await.map_err(|error| error.to_string().into()).flatten())
        };
        let has_segment = |replies: &[(_, _)]| replies.iter().any(|(_, reply)| matches!(reply, Ok(Some(_))));
        let mut error = LogError::Lost { address };
        for (node, reply) in late_nodes.collect_replies(&nodes, 1, HEDGE_DELAY, call, has_segment).await {
            match reply {
                Ok(Some(bytes)) => return Ok(bytes),
                Ok(None) => {}
                Err(_) if self.control.is_declared_lost(node) => {}
                Err(_) if matches!(error, LogError::Unavailable { is_damaged: true, .. }) => {}
                Err(ReadFailure { cause, is_damaged }) => error = LogError::Unavailable { address, cause, is_damaged },
            }
        }
        Err(error)
    }

    /// Returns the oldest record of `history` whose link satisfies `predicate`, which must then also
    /// hold for all later ones.
    pub async fn find_first_record<T: RecordBody>(
        &self,
        history: &History,
        predicate: impl Fn(&RecordLink) -> bool,
    ) -> Result<Option<(RecordLink, Arc<Record<T>>)>, LogError> {
        let find_link = |history: &History| history.get_links().iter().copied().find(&predicate);
        let mut found = None;
        let mut next_link = find_link(history);
        while let Some(link) = next_link {
            let record = self.read_record::<T>(link.address).await?;
            next_link = find_link(&record.history);
            found = Some((link, record));
        }
        Ok(found)
    }
}
