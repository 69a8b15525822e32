//! The token digests of recently uploaded backlog, in a ring file that the page cache holds.
//!
//! Returning robots upload at different speeds, so each round's citations are scattered over all of
//! the backlog that has arrived. Their digests are too many for memory, and in the store each would
//! cost a direct read (`journal/decisions/stitching.md`). Nothing here is checked or synced: a digest that is
//! lost or damaged is only looked up in the store.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use cbb_format::StreamKey;
use cbb_platform::{File, FileSystem, OpenMode};
use parking_lot::Mutex;

use crate::messages::Comparison;

const DIGEST_BYTES: u64 = 4;
/// Digests closer than this are read together, because a system call costs as much as copying them.
const COALESCED_GAP_DIGESTS: u64 = 2048;
/// An extent takes at least this much of the ring, which bounds the size of the index.
const MIN_EXTENT_DIGESTS: u64 = 1024;

/// The digests of consecutive entries.
#[derive(Clone, Copy)]
struct Extent {
    first_sequence: u64,
    /// The position in the ring, in digests.
    offset: u64,
}

/// The extents of one pass over the ring, by stream and last sequence.
type Pass = BTreeMap<StreamKey, BTreeMap<u64, Extent>>;

#[derive(Default)]
struct Index {
    end_offset: u64,
    /// The current pass, and the previous one, which it is overwriting.
    passes: [Pass; 2],
}

/// Every method may block on the disk.
pub(crate) struct DigestFile {
    file: Arc<dyn File>,
    capacity: u64,
    index: Mutex<Index>,
}

impl DigestFile {
    /// Creates an unlinked file in `directory` for about `capacity` digests.
    pub(crate) fn create(file_system: &dyn FileSystem, directory: &Path, capacity: u64) -> io::Result<Self> {
        let path = directory.join("digests.ring");
        let file = file_system.open(&path, OpenMode::Write)?;
        file_system.remove_file(&path)?;
        Ok(Self { file, capacity, index: Mutex::default() })
    }

    /// Adds the `digests`, of which there is at least one, of the entries from `first_sequence`.
    pub(crate) fn append(&self, stream: StreamKey, first_sequence: u64, digests: &[[u8; 4]]) -> io::Result<()> {
        let digest_count = digests.len() as u64;
        let offset = {
            let index = &mut *self.index.lock();
            if index.end_offset + digest_count > self.capacity {
                (index.end_offset, index.passes) = (0, [Pass::new(), std::mem::take(&mut index.passes[0])]);
            }
            let extent = Extent { first_sequence, offset: index.end_offset };
            index.passes[0].entry(stream).or_default().insert(first_sequence + digest_count - 1, extent);
            index.end_offset += digest_count.max(MIN_EXTENT_DIGESTS);
            extent.offset
        };
        self.file.write_all_at(digests.as_flattened(), offset * DIGEST_BYTES)
    }

    /// Sets the comparison of each of the ascending `cited` digests that equals one in the file.
    pub(crate) fn confirm_digests(
        &self,
        stream: &StreamKey,
        cited: &[(u64, u32)],
        comparisons: &mut [Comparison],
    ) -> io::Result<()> {
        let (mut start, mut buffer) = (0, Vec::new());
        while let Some(&(first, _)) = cited.get(start) {
            let is_open = comparisons[start] != Comparison::Equal;
            let Some((last_sequence, extent)) = is_open.then(|| self.find_extent(stream, first)).flatten() else {
                start += 1;
                continue;
            };
            let is_near = |pair: &&[(u64, u32)]| pair[1].0 <= last_sequence.min(pair[0].0 + COALESCED_GAP_DIGESTS);
            let end = start + 1 + cited[start..].windows(2).take_while(is_near).count();
            buffer.resize((cited[end - 1].0 - first + 1) as usize, [0; 4]);
            let offset = extent.offset + (first - extent.first_sequence);
            self.file.read_exact_at(buffer.as_flattened_mut(), offset * DIGEST_BYTES)?;
            for ((sequence, digest), comparison) in cited[start..end].iter().zip(&mut comparisons[start..]) {
                if buffer[(sequence - first) as usize] == digest.to_le_bytes() {
                    *comparison = Comparison::Equal;
                }
            }
            start = end;
        }
        Ok(())
    }

    fn find_extent(&self, stream: &StreamKey, sequence: u64) -> Option<(u64, Extent)> {
        self.index.lock().passes.iter().find_map(|pass| {
            let (&last_sequence, &extent) = pass.get(stream)?.range(sequence..).next()?;
            (extent.first_sequence <= sequence).then_some((last_sequence, extent))
        })
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::{ChainId, RobotId, StreamClass};
    use cbb_platform::MemoryFileSystem;

    use super::*;

    #[test]
    fn confirms_only_equal_digests_that_are_not_overwritten() {
        let file_system = MemoryFileSystem::default();
        file_system.create_directories("/stitch".as_ref()).unwrap();
        let file = DigestFile::create(&file_system, "/stitch".as_ref(), 6000).unwrap();
        let stream = StreamKey { robot: RobotId(1), chain: ChainId([1; 32]), class: StreamClass::Sealed };
        for first in [0, 2000, 10_000, 12_000] {
            let digests: Vec<_> = (first..first + 2000).map(u32::to_le_bytes).collect();
            file.append(stream, first.into(), &digests).unwrap();
        }
        let mut cited: Vec<(u64, u32)> = (0..15_000).map(|sequence| (sequence.into(), sequence)).collect();
        cited[3999].1 += 1;
        let mut comparisons = vec![Comparison::Unknown; cited.len()];
        file.confirm_digests(&stream, &cited, &mut comparisons).unwrap();
        let confirmed = (0..cited.len()).filter(|&index| comparisons[index] == Comparison::Equal);
        assert!(confirmed.eq((2000..3999).chain(10_000..14_000)));
    }
}
