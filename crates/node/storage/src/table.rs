//! Writes a data file and its index.

use std::sync::Arc;

use crate::StoreError;
use crate::block::Block;
use crate::buffer_pool::BufferPool;
use crate::directory::{FileId, FileKind, WritableFile};
use crate::disk::Disk;
use crate::frame::encode_frame;
use crate::index::{Entry, IndexFile, Target, write_index};

/// A live commit can wait behind one such write (`journal/decisions/store-partitions.md`).
const TABLE_FRAME_BYTES: usize = 1 << 20;

/// An index and its optional data file. Both are synced, but not yet in the catalog.
pub(crate) struct Table {
    pub index: IndexFile,
    pub data_bytes: u64,
    pub entries: Vec<Entry>,
}

impl Table {
    /// Writes the index of the data file `id`. It blocks.
    pub fn write_index(disk: &Disk, id: FileId, data_bytes: u64, entries: Vec<Entry>) -> Result<Self, StoreError> {
        Ok(Self { index: write_index(&disk.directory, id, 0, entries.iter())?, data_bytes, entries })
    }
}

/// Writes blocks to a new data file. All methods block.
pub(crate) struct TableWriter {
    file: WritableFile,
    length: u64,
    blocks: Vec<Arc<Block>>,
    block_bytes: usize,
    entries: Vec<Entry>,
}

impl TableWriter {
    pub fn create(disk: &Disk, id: FileId) -> Result<Self, StoreError> {
        disk.directory.remove_file(id, FileKind::Data);
        Ok(Self {
            file: disk.directory.open_writable(id, FileKind::Data)?,
            length: 0,
            blocks: Vec::new(),
            block_bytes: 0,
            entries: Vec::new(),
        })
    }

    pub fn push(&mut self, block: Arc<Block>) -> Result<(), StoreError> {
        self.block_bytes += block.length;
        self.blocks.push(block);
        if self.block_bytes >= TABLE_FRAME_BYTES {
            self.write_frame()?;
        }
        Ok(())
    }

    /// Returns the bytes that have been written to the file.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Adds the entry of an extent, which has no bytes in the data file.
    pub fn push_extent(&mut self, mut entry: Entry) {
        if let Target::Extent { owner, .. } = &mut entry.target {
            *owner = self.file.id;
        }
        self.entries.push(entry);
    }

    fn write_frame(&mut self) -> Result<(), StoreError> {
        static POOL: parking_lot::Mutex<Vec<BufferPool>> = parking_lot::Mutex::new(Vec::new());
        let mut pool = POOL.lock().pop().unwrap_or_default();
        let blocks = self.blocks.iter().map(|block| &**block);
        let frame = encode_frame(self.file.id, self.length, blocks, &mut pool);
        POOL.lock().push(pool);
        self.file.write(&frame.bytes, self.length)?;
        self.length += frame.bytes.len() as u64;
        for (block, location) in self.blocks.drain(..).zip(frame.locations) {
            self.entries.push(Entry::for_block(&block, location));
        }
        self.block_bytes = 0;
        Ok(())
    }

    /// Syncs the data file and writes its index.
    pub fn finish(mut self, disk: &Disk) -> Result<Table, StoreError> {
        if !self.blocks.is_empty() {
            self.write_frame()?;
        }
        self.file.sync()?;
        Table::write_index(disk, self.file.id, self.length, self.entries)
    }
}
