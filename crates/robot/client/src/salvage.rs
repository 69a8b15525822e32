//! Reads the spool of a wrecked robot, without its keys and without changing any file.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use cbb_format::{ChainId, Segment, SequenceRange, SequenceSet};
use cbb_platform::Platform;

use crate::ClientError;
use crate::spool::{SpoolContents, SpoolDirectory};

/// One segment of a spool.
#[derive(Debug, Clone)]
pub struct SalvagedSegment {
    pub chain: ChainId,
    pub sequences: SequenceRange,
    /// `None` if the stored bytes are damaged.
    pub bytes: Option<Bytes>,
}

/// The contents of a robot directory's spool.
pub struct SalvagedSpool {
    directory: SpoolDirectory,
    contents: SpoolContents,
    tail: Option<Segment>,
}

impl SalvagedSpool {
    /// Scans the spool of the robot directory at `path`.
    pub fn open(platform: &Platform, path: &Path) -> Result<Self, ClientError> {
        let directory = SpoolDirectory::new(platform.file_system.clone(), path, None);
        let contents = SpoolContents::read(&directory)?;
        if contents.head.is_none() {
            return Err(ClientError::from_invalid_file(path, "it has no spool with a readable segment"));
        }
        Ok(Self { tail: contents.read_last_tail(&directory)?, directory, contents })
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
        segments.chain(self.list_missing_segments().into_iter().map(Ok))
    }

    /// Returns the ranges that were durable, as a later frame or the tail shows, and are neither stored nor acknowledged.
    fn list_missing_segments(&self) -> Vec<SalvagedSegment> {
        let mut stored = BTreeMap::<ChainId, SequenceSet>::new();
        for frame in self.contents.files.values().flat_map(|file| &file.frames) {
            stored.entry(frame.descriptor.chain).or_default().insert(frame.descriptor.range.sequences);
        }
        let mut segments = Vec::new();
        for (chain, stored) in stored {
            let durable_count = self.contents.durable_count.filter(|it| it.0 == chain).map_or(0, |it| it.1);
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
