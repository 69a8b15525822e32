//! Reads the spool of a wrecked robot, without its keys and without changing any file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use bytes::Bytes;
use cbb_format::system::{self, SystemEvent};
use cbb_format::{ChainId, DecodedSegment, Hash, Segment, SequenceRange, SequenceSet};
use cbb_platform::Platform;

use crate::enrollment::decode_genesis;
use crate::payloads::PayloadDirectory;
use crate::spool::{EncodedSegment, SpoolContents, SpoolDirectory};
use crate::{ClientError, RobotDirectory};

/// The first segment of the newest chain that a boot has started. Only that entry proves which robot owns the chain.
pub(crate) const GENESIS_COPY_FILE_NAME: &str = "chain.segment";

/// One segment of a spool.
#[derive(Debug, Clone)]
pub struct SalvagedSegment {
    pub chain: ChainId,
    pub sequences: SequenceRange,
    /// `None` if the stored bytes are damaged.
    pub bytes: Option<Bytes>,
}

/// The last boots of a chain in a spool, if none of them has received the time from a node.
#[derive(Debug, Clone)]
pub struct UnanchoredBoots {
    /// For each boot, the first sequence after the segment that only starts it.
    pub first_sequences: Vec<u64>,
    /// The chain's last sealed entry.
    pub last_sequence: u64,
    pub last_hash: Hash,
}

/// One file of deferred payloads.
#[derive(Debug, Clone)]
pub struct SalvagedPayloads {
    pub first_sequence: u64,
    /// A payload segment, or `None` if the stored bytes are damaged.
    pub bytes: Option<Bytes>,
}

/// The contents of a robot directory's spool.
pub struct SalvagedSpool {
    directory: SpoolDirectory,
    contents: SpoolContents,
    tail: Option<Segment>,
    genesis_copy: Option<SalvagedSegment>,
    payload_directory: PayloadDirectory,
}

impl SalvagedSpool {
    /// Scans the spool of the robot directory at `path`.
    pub fn open(platform: &Platform, path: &Path) -> Result<Self, ClientError> {
        let directory = SpoolDirectory::new(platform.file_system.clone(), path, None);
        let contents = SpoolContents::read(&directory)?;
        if contents.head.is_none() {
            return Err(ClientError::from_invalid_file(path, "it has no spool with a readable segment"));
        }
        let (tail, payload_directory) =
            (contents.read_last_tail(&directory)?, PayloadDirectory::new(platform.file_system.clone(), path));
        let spool = Self { tail, directory, contents, genesis_copy: None, payload_directory };
        Ok(Self { genesis_copy: spool.read_genesis_copy(&RobotDirectory::new(platform, path)), ..spool })
    }

    /// Returns the copy of a genesis segment, if the spool has its chain and has lost the unsaved original.
    fn read_genesis_copy(&self, directory: &RobotDirectory) -> Option<SalvagedSegment> {
        let bytes = directory.read_file(GENESIS_COPY_FILE_NAME).ok()??;
        let (_, EncodedSegment { descriptor, bytes }) = decode_genesis(bytes.into()).ok()?;
        let (chain, sequences) = (descriptor.chain, descriptor.range.sequences);
        let frames = self.contents.files.iter().flat_map(|(name, file)| file.frames.iter().map(|frame| (*name, frame)));
        let frames = frames.filter(|(_, frame)| frame.descriptor.chain == chain);
        let (name, first) = frames.min_by_key(|(_, frame)| frame.descriptor.range.sequences.first)?;
        let has_original = first.descriptor.range.sequences.first == 0
            && self.directory.read_segment(name, first).is_ok_and(|bytes| bytes.is_some());
        let is_saved = self.contents.saved_ranges.get_sequences(chain).covers(sequences);
        (!has_original && !is_saved).then_some(SalvagedSegment { chain, sequences, bytes: Some(bytes) })
    }

    /// Reads the sealed segments in the order of recording, also those that were acknowledged.
    /// The unsaved ranges that have no readable frame follow, without bytes.
    pub fn iter_sealed_segments(&self) -> impl Iterator<Item = Result<SalvagedSegment, ClientError>> {
        let segments = self.contents.files.iter().flat_map(move |(name, file)| {
            file.frames.iter().map(move |frame| {
                let bytes = self.directory.read_segment(*name, frame)?;
                Ok(SalvagedSegment {
                    chain: frame.descriptor.chain,
                    sequences: frame.descriptor.range.sequences,
                    bytes,
                })
            })
        });
        self.genesis_copy
            .clone()
            .map(Ok)
            .into_iter()
            .chain(segments)
            .chain(self.list_missing_segments().into_iter().map(Ok))
    }

    /// Returns the ranges that were durable, as a later frame or the tail shows, and are neither stored nor acknowledged.
    fn list_missing_segments(&self) -> Vec<SalvagedSegment> {
        let mut stored = BTreeMap::<ChainId, SequenceSet>::new();
        for frame in self.contents.files.values().flat_map(|file| &file.frames) {
            stored.entry(frame.descriptor.chain).or_default().insert(frame.descriptor.range.sequences);
        }
        if let Some(copy) = &self.genesis_copy {
            stored.entry(copy.chain).or_default().insert(copy.sequences);
        }
        let mut segments = Vec::new();
        for (chain, stored) in stored {
            let durable_count = self.contents.durable_count.filter(|count| count.0 == chain).map_or(0, |count| count.1);
            let tail = self.tail.as_ref().filter(|tail| tail.chain == chain);
            let durable_count = durable_count.max(tail.map_or(0, |tail| tail.sequences.first));
            let last = stored.get_ranges().last().map_or(0, |range| range.last).max(durable_count.saturating_sub(1));
            let missing = SequenceSet::from_iter([SequenceRange::new(0, last)]).subtract(&stored);
            let unsaved = missing.subtract(&self.contents.saved_ranges.get_sequences(chain));
            segments.extend(unsaved.get_ranges().iter().map(|&sequences| SalvagedSegment {
                chain,
                sequences,
                bytes: None,
            }));
        }
        segments
    }

    /// Returns the unanchored boots with which each chain ends.
    pub fn list_unanchored_boots(&self) -> Result<BTreeMap<ChainId, UnanchoredBoots>, ClientError> {
        let (mut ends, mut decoded) = (BTreeMap::new(), DecodedSegment::default());
        // For each chain, when the last anchor of the boots that were read so far was received.
        let (mut anchor_times, mut anchored_chains) = (BTreeMap::new(), BTreeSet::new());
        let frames = self.contents.files.iter().flat_map(|(name, file)| file.frames.iter().map(|frame| (*name, frame)));
        let mut frames = Vec::from_iter(frames);
        frames.sort_by_key(|(_, frame)| std::cmp::Reverse(frame.descriptor.range.sequences.last));
        for (name, frame) in frames {
            let (chain, range) = (frame.descriptor.chain, frame.descriptor.range);
            if anchored_chains.contains(&chain) {
                continue;
            }
            let segment = self.directory.read_segment(name, frame)?.and_then(|bytes| Segment::parse(bytes).ok());
            if segment.is_none_or(|segment| decoded.decode(&segment).is_err()) {
                continue;
            }
            let (last_sequence, last_hash) = (range.sequences.last, range.last_hash);
            let end =
                ends.entry(chain).or_insert(UnanchoredBoots { first_sequences: Vec::new(), last_sequence, last_hash });
            for (index, event) in decoded.get_system_events().iter().rev() {
                match event {
                    SystemEvent::Anchor(anchor) => {
                        anchor_times.entry(chain).or_insert(anchor.reply_monotonic_time);
                    }
                    // An anchor from before the boot is that of an earlier run, which an image also has.
                    SystemEvent::Boot { .. }
                        if anchor_times.remove(&chain) < Some(decoded.get_header(*index).monotonic_time) =>
                    {
                        // The start keeps its seal, because it shows a fork if the original's start is saved.
                        let has_events = decoded.list_types().any(|name| !system::is_system_type(name));
                        end.first_sequences.push(if has_events { range.sequences.first } else { last_sequence + 1 });
                    }
                    SystemEvent::Boot { .. } => drop(anchored_chains.insert(chain)),
                    _ => {}
                }
            }
        }
        ends.retain(|_, end| !end.first_sequences.is_empty());
        Ok(ends)
    }

    /// Reads the deferred payloads that a capture has pinned or a shutdown has stored.
    pub fn iter_payloads(&self) -> Result<impl Iterator<Item = Result<SalvagedPayloads, ClientError>>, ClientError> {
        Ok(self.payload_directory.list_files()?.into_iter().map(|name| {
            let bytes = self.payload_directory.read_segment(name)?;
            Ok(SalvagedPayloads { first_sequence: name.first_sequence, bytes })
        }))
    }

    /// Whether the newest journal is missing or ends in a bad sector, so that an unknown number of entries is lost.
    pub fn is_end_lost(&self) -> bool {
        self.contents.is_end_lost()
    }

    /// Returns the entries after the last seal, as a segment without a seal.
    pub fn get_unsealed_tail(&self) -> Option<SalvagedSegment> {
        let tail = self.tail.as_ref()?;
        Some(SalvagedSegment { chain: tail.chain, sequences: tail.sequences, bytes: Some(tail.get_bytes().clone()) })
    }
}
