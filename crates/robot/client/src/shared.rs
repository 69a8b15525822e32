//! The state that a robot's handle and tasks share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cbb_format::{ChainId, KeyId, SigningKey};
use cbb_platform::Platform;
use cbb_protocol::TlsIdentity;
use cbb_protocol::robot::NodeContact;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::chain_writer::ChainWriter;
use crate::pacer::Pacer;
use crate::payloads::PayloadDirectory;
use crate::source_table::SourceTable;
use crate::spool::SpoolIndex;
use crate::{ClientError, Observer, RobotConfig, RobotDirectory};

/// What a record call locks. It is never held during I/O, signing or compression.
pub(crate) struct Recording {
    pub chain: ChainWriter,
    /// The size of the spool's files.
    pub spool_bytes: u64,
    /// The writer sleeps until the next heartbeat, so the next event must wake it.
    pub is_writer_idle: bool,
    /// The writer must make the acknowledgements durable, and end.
    pub should_stop_writer: bool,
    pub spool_error: Option<String>,
    /// The number of writes of the sources that were requested although their revision had not changed.
    pub forced_source_write_count: u64,
    /// The result of [`Recording::get_source_revision`] that the writer has last tried to store.
    pub written_source_revision: u64,
    /// Whether that write has succeeded.
    pub are_sources_stored: bool,
}

impl Recording {
    pub fn get_source_revision(&self) -> u64 {
        self.chain.get_source_revision() + self.forced_source_write_count
    }
}

/// What the lanes share.
pub(crate) struct Uplink {
    pub index: SpoolIndex,
    pub is_paused: bool,
    pub should_reconnect: bool,
    pub should_send_holdings: bool,
    /// The node of the live lane.
    pub live_node: Option<NodeContact>,
    /// The replicas of the robot's shard, in order of preference.
    pub replicas: Vec<NodeContact>,
    /// An anchor that is requested after this monotonic time is needed at once.
    pub anchor_needed_after: Option<u64>,
    pub clock_file: Option<crate::clock_file::ClockFile>,
    pub is_forked: bool,
    /// The signing keys whose key entry the cluster will not receive.
    pub unknown_keys: BTreeSet<KeyId>,
    pub hedge_count: u64,
    pub upload_error: Option<String>,
}

pub(crate) struct Shared {
    pub platform: Platform,
    pub directory: RobotDirectory,
    pub payload_directory: PayloadDirectory,
    pub config: RobotConfig,
    pub chain: ChainId,
    pub identity: TlsIdentity,
    pub identity_key: SigningKey,
    pub observer: Arc<dyn Observer>,
    /// No code holds two of these three locks at once.
    pub recording: Mutex<Recording>,
    pub uplink: Mutex<Uplink>,
    pub pacer: Mutex<Pacer>,
    pub sent_bytes: AtomicU64,
    pub wake_writer: Notify,
    pub wake_live_lane: Notify,
    /// The replicas that were known at the boot. They stay candidates if a node names older ones.
    pub boot_replicas: Vec<NodeContact>,
    pub wake_backlog_lane: Notify,
    /// Notifies all waiters of a write, an acknowledgement or an anchor.
    pub progress: Notify,
}

impl Shared {
    /// Calls `update` with the chain and the spool's size, and wakes the writer if that gives it work.
    pub fn update_chain<T>(&self, update: impl FnOnce(&mut ChainWriter, u64) -> T) -> T {
        let mut recording = self.recording.lock();
        let (sequence, spool_bytes) = (recording.chain.get_head().sequence, recording.spool_bytes);
        let revision = recording.chain.get_source_revision();
        let result = update(&mut recording.chain, spool_bytes);
        let has_work = recording.chain.get_head().sequence != sequence || recording.chain.has_unrecorded_loss();
        let should_wake_writer = (has_work
            && (std::mem::take(&mut recording.is_writer_idle)
                || recording.chain.segments.is_seal_due()
                || recording.chain.has_pending_retraction()))
            || recording.chain.get_source_revision() != revision;
        drop(recording);
        if should_wake_writer {
            self.wake_writer.notify_one();
        }
        result
    }

    /// Calls `update` with the source table and the present monotonic time.
    pub fn update_sources<T>(&self, update: impl FnOnce(&mut SourceTable, u64) -> T) -> T {
        self.update_chain(|chain, _| chain.update_sources(update))
    }

    /// Waits until the writer has tried to store the present sources, and returns whether it has succeeded.
    pub async fn store_sources(&self) -> bool {
        let revision = self.recording.lock().get_source_revision();
        self.wait_until(|| {
            let recording = self.recording.lock();
            (recording.written_source_revision >= revision).then_some(recording.are_sources_stored)
        })
        .await
    }

    /// Waits until `check`, which is evaluated after all progress, returns a value.
    pub async fn wait_until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            let progress = self.progress.notified();
            if let Some(value) = check() {
                return value;
            }
            progress.await;
        }
    }

    /// Seals the head now, and returns the number of entries that will then be durable.
    pub fn request_seal(&self) -> u64 {
        let mut recording = self.recording.lock();
        if recording.chain.has_unsealed_event() {
            let spool_bytes = recording.spool_bytes;
            recording.chain.record_due_watermark(spool_bytes);
        }
        recording.chain.close_segment();
        let entry_count = recording.chain.get_head().sequence + 1;
        drop(recording);
        self.wake_writer.notify_one();
        entry_count
    }

    /// Records the reported losses, seals the head, and waits until it is durable or the write fails.
    pub async fn flush(&self) -> Result<(), ClientError> {
        let loss_result = {
            let recording = &mut *self.recording.lock();
            recording.chain.record_loss(recording.spool_bytes)
        };
        let entry_count = self.request_seal();
        self.wait_until(|| {
            let recording = self.recording.lock();
            if recording.chain.segments.get_durable_count() >= entry_count {
                return Some(Ok(()));
            }
            Some(Err(ClientError::SpoolWrite(recording.spool_error.clone()?)))
        })
        .await?;
        Ok(loss_result?)
    }
}
