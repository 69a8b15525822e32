//! Starts a boot, and records on the calling thread until the background tasks are started.

use std::io;
use std::path::Path;
use std::sync::Arc;

use cbb_format::system::Genesis;
use cbb_format::{ChainId, Citation, Compression, SigningKey, Token};
use cbb_platform::Platform;

use crate::chain_writer::ChainWriter;
use crate::clock_file::ClockFile;
use crate::payloads::{PayloadBuffer, PayloadDirectory, StoredFile};
use crate::salvage::GENESIS_COPY_FILE_NAME;
use crate::source_file::SourceFile;
use crate::source_table::SourceId;
use crate::spool::{EncodedSegment, SpoolContents, SpoolDirectory, SpoolIndex, SpoolWriter};
use crate::{
    ClientError, DeferralOptions, Event, EventTime, InputQueue, Omissions, Receipt, RobotConfig, RobotDirectory,
    RobotOptions,
};

/// An open robot directory without tasks, timers or sockets.
///
/// Applications call [`OfflineRobot::start`] at once. Simulators also record into it under a
/// virtual clock: that writes the segments that rebatching would make, on the calling thread, so it can block. It defers
/// no payload.
pub struct OfflineRobot {
    pub(crate) platform: Platform,
    pub(crate) directory: RobotDirectory,
    pub(crate) config: RobotConfig,
    pub(crate) identity_key: SigningKey,
    pub(crate) chain: ChainWriter,
    pub(crate) clock_file: Option<ClockFile>,
    pub(crate) source_file: SourceFile,
    pub(crate) index: SpoolIndex,
    pub(crate) payload_directory: PayloadDirectory,
    /// The deferred payloads of earlier boots, until the buffer takes them.
    payload_files: Option<Vec<StoredFile>>,
    pub(crate) spool: Arc<SpoolDirectory>,
    pub(crate) spool_writer: SpoolWriter,
    /// Closed segments whose write failed.
    pub(crate) unwritten_segments: Vec<EncodedSegment>,
    pub(crate) is_upload_paused: bool,
    pub(crate) has_writer_thread: bool,
}

impl OfflineRobot {
    /// Locks the directory at `path`, recovers its spool and durably starts a boot.
    pub fn open(platform: Platform, path: &Path) -> Result<Self, ClientError> {
        Self::open_with(platform, path, |_| {})
    }

    /// Like [`OfflineRobot::open`], after `override_options` has changed those of `robot.toml`.
    pub fn open_with(
        platform: Platform,
        path: &Path,
        override_options: impl FnOnce(&mut RobotOptions),
    ) -> Result<Self, ClientError> {
        Self::open_with_deferral(platform, path, |options, _| override_options(options))
    }

    /// Like [`OfflineRobot::open_with`], and `override_options` can also change the table `deferral`.
    pub fn open_with_deferral(
        platform: Platform,
        path: &Path,
        override_options: impl FnOnce(&mut RobotOptions, &mut DeferralOptions),
    ) -> Result<Self, ClientError> {
        Self::start_boot(platform, path, override_options, false)
    }

    /// Like [`OfflineRobot::open`], for a recorder of a remote source, which continues after a shutdown or an
    /// enrolment. The span since then is therefore an unclean restart.
    pub fn open_for_remote_source(platform: Platform, path: &Path) -> Result<Self, ClientError> {
        Self::start_boot(platform, path, |_, _| {}, true)
    }

    fn start_boot(
        platform: Platform,
        path: &Path,
        override_options: impl FnOnce(&mut RobotOptions, &mut DeferralOptions),
        has_remote_source: bool,
    ) -> Result<Self, ClientError> {
        let directory = RobotDirectory::new(&platform, path);
        let mut config = directory.read_config()?;
        override_options(&mut config.options, &mut config.deferral);
        config.validate().map_err(|reason| ClientError::from_invalid_file(path, reason))?;
        let identity_key = directory.read_identity_key()?;
        let spool = directory.lock_spool()?;
        let start_time = platform.clock.get_monotonic_time();
        let mut contents = SpoolContents::read(&spool)?;
        contents.repair(&spool)?;

        let limit_bytes = config.options.spool_limit_bytes;
        let mut state = contents.chain_state.take();
        let clock_id = platform.clock.read_monotonic_clock_id();
        let source_file = SourceFile::open(directory.clone(), clock_id.clone());
        // No declaration can state a start on another monotonic clock, so the downtime becomes an unclean restart.
        // A lost source is declared from the shutdown entry on, which needs a clock that is known to be new.
        let table = &source_file.get_state().table;
        let has_unknown_downtime = has_remote_source
            || (table.has_running_source() && !source_file.has_same_clock())
            || (table.has_lost_source() && clock_id.is_none());
        state.iter_mut().for_each(|state| state.has_unwritten_boot |= has_unknown_downtime && state.is_shut_down);
        let previous_watermark = state.as_ref().and_then(|state| state.last_watermark);
        let signing_key = match &state {
            // A restored or cloned image would otherwise extend a forked chain for ever.
            Some(state) if spool.is_forked(state.last_seal.chain) => None,
            Some(state) if state.key_id == identity_key.get_key_id() => Some(identity_key.clone()),
            Some(state) => directory.read_signing_key(state.key_id)?,
            None => None,
        };
        let stored_clock = clock_id.as_ref().and_then(|_| ClockFile::read(&directory));
        let predecessor = contents.head.map(|(_, head)| head).or_else(|| ClockFile::read_durable_head(&directory));
        let mut last_boot = None;
        let mut chain = if let Some((state, key)) = state.zip(signing_key) {
            let chain = ChainWriter::start_boot(&platform, key, &state, limit_bytes, start_time);
            last_boot = Some(chain.get_head().boot - 1 - u32::from(state.has_unwritten_boot));
            chain
        } else {
            tracing::warn!(
                ?path,
                ?predecessor,
                "starting a new chain: the spool is empty or damaged, its chain is forked, or its key is missing"
            );
            let genesis = Genesis {
                fleet: config.fleet,
                robot: config.name.clone(),
                public_key: identity_key.get_public_key(),
                predecessor,
            };
            ChainWriter::start_chain(&platform, identity_key.clone(), genesis, limit_bytes)
        };
        let clock_file =
            clock_id.map(|id| ClockFile::add_boot(&directory, id, stored_clock, chain.get_head(), predecessor));
        clock_file.iter().for_each(|clock_file| chain.inherit_clock(clock_file, previous_watermark));
        chain.set_remote_source(has_remote_source);
        let source_state = source_file.get_state().clone();
        chain.start_sources(source_state, source_file.has_same_clock(), config.required_sources.clone());
        let payload_directory = PayloadDirectory::new(platform.file_system.clone(), path);
        // Events matter more than payloads, so the robot starts without them.
        let payload_files = (payload_directory.recover_files())
            .inspect_err(|error| tracing::error!(%error, "cannot read the deferred payloads of earlier runs"))
            .unwrap_or_default();
        let mut robot = Self {
            payload_directory,
            payload_files: Some(payload_files),
            clock_file,
            source_file,
            spool_writer: SpoolWriter::new(spool.clone(), contents.next_file_number),
            index: SpoolIndex::new(contents),
            unwritten_segments: Vec::new(),
            is_upload_paused: false,
            has_writer_thread: false,
            platform,
            directory,
            config,
            identity_key,
            chain,
            spool,
        };
        match robot.flush() {
            // Only uploading frees space, so the robot starts, and refuses events until then.
            Err(error) if error.has_io_kind(io::ErrorKind::StorageFull) => {
                if let Some(Err(error)) = last_boot.map(|boot| robot.spool.mark_unwritten_boot(boot)) {
                    tracing::error!(%error, "the next boot cannot tell that this one refused events");
                }
                Ok(robot)
            }
            result => result
                .and_then(|()| robot.directory.remove_other_signing_keys(robot.chain.get_key().get_key_id()))
                .map(|()| robot),
        }
    }

    /// Records `event`, and writes a segment if that fills one.
    pub fn record(&mut self, event: &Event<'_>) -> Result<Receipt, ClientError> {
        let (omissions, spool_bytes) = (&mut Omissions::default(), self.index.get_file_bytes());
        let receipt = self.chain.record_event(event, SourceId::EMBEDDED, EventTime::Now, omissions, spool_bytes)?;
        self.chain.record_due_watermark(spool_bytes);
        self.write_closed_segments()?;
        Ok(receipt)
    }

    /// Defers payloads from now on, as [`OfflineRobot::start`] does. They are lost unless that call follows.
    pub fn start_deferring(&mut self) {
        if let Some(files) = self.payload_files.take() {
            let (now, clock_file) = (self.platform.clock.get_monotonic_time(), self.clock_file.as_ref());
            self.chain.payloads = PayloadBuffer::new(self.config.deferral.clone(), files, now, |segment| {
                clock_file.is_some_and(|file| file.has_boot(segment.chain, segment.boot))
            });
        }
    }

    /// Seals the chain and makes it durable.
    pub fn flush(&mut self) -> Result<(), ClientError> {
        self.chain.close_segment();
        self.write_closed_segments()
    }

    /// Durably ends the boot.
    pub fn shutdown(mut self) -> Result<(), ClientError> {
        self.source_file.write_state(self.chain.get_source_state());
        self.chain.record_shutdown(self.source_file.is_stored());
        self.write_closed_segments()
    }

    fn write_closed_segments(&mut self) -> Result<(), ClientError> {
        if !self.chain.segments.has_closed_segment() && self.unwritten_segments.is_empty() {
            return Ok(());
        }
        let limit_bytes =
            self.spool.get_limit_bytes(self.index.get_file_bytes(), self.config.options.spool_limit_bytes);
        self.chain.spool_limit.bytes = limit_bytes;
        self.spool_writer.set_spool_limit(limit_bytes);
        let closed_segments = self.chain.segments.take_closed_segments();
        self.unwritten_segments
            .extend(closed_segments.into_iter().map(|segment| segment.encode(Compression::Thorough).0));
        // A new chain is not served before its genesis entry. A simulator's later writes make the whole boot backlog.
        let last_segment = self.unwritten_segments.last().filter(|_| self.chain.is_boot_entry_unwritten());
        self.index.source_list_segment = last_segment.cloned();
        let (file, length, frames) = self.spool_writer.append_segments(&self.unwritten_segments, None)?;
        self.index.add_frames(file, length, frames);
        for segment in self.unwritten_segments.drain(..) {
            self.chain.segments.mark_durable(&segment.descriptor);
            if segment.descriptor.range.sequences.first == 0
                && let Err(error) = self.directory.write_file(GENESIS_COPY_FILE_NAME, &segment.bytes)
            {
                tracing::warn!(%error, "cannot copy the genesis segment");
            }
        }
        Ok(())
    }

    /// Returns `token` with the robot's signature.
    pub fn sign_token(&self, token: &Token) -> Citation {
        Citation::sign(*token, self.chain.get_key())
    }

    /// Returns what a seal of the last entry would state.
    pub fn get_head(&self) -> &cbb_format::SealBody {
        self.chain.get_head()
    }

    /// Returns the chain that this boot extends.
    pub fn get_chain(&self) -> ChainId {
        self.chain.get_head().chain
    }

    /// Makes the started robot record without connecting, until it is resumed.
    pub fn with_upload_paused(self, is_upload_paused: bool) -> Self {
        Self { is_upload_paused, ..self }
    }

    /// States that no client can connect to this run. The clients of the previous run then stop buffering events,
    /// and this run declares their spans without waiting for them. A location that this run records outlasts the run.
    pub fn without_socket(mut self) -> Self {
        self.chain.update_sources(|sources, _| sources.set_single_source());
        match self.directory.remove_run_marker() {
            Ok(()) => self.chain.update_sources(|sources, now| sources.fail_awaited_sources(now)),
            Err(error) => tracing::warn!(%error, "cannot remove the run marker"),
        }
        self
    }

    /// Names the queue in which the events of other processes wait.
    pub fn with_input_queue(mut self, input_queue: Arc<dyn InputQueue>) -> Self {
        self.chain.set_input_queue(input_queue);
        self
    }

    /// Writes the spool on a thread of its own instead of the platform's pool, and keeps the
    /// buffers of record calls resident. For a process that runs one robot on the real clock.
    pub fn with_writer_thread(mut self) -> Self {
        self.has_writer_thread = true;
        self
    }
}
