//! Index files: pages, then the page of roots, then a trailer. A page is a checksum and the
//! postcard encoding of its entries. The trailer is a checksum, the level and the roots' length.

use bytes::{Buf, BufMut};
use cbb_format::codec::{compute_checksum, verify_checksum};

use super::{Entry, Page, Target};
use crate::StoreError;
use crate::directory::{Directory, FileId, FileKind, Location};
use crate::error::ReadError;

const MAX_PAGE_ENTRIES: usize = 16;
/// Each level costs a request to the object store. An hour of a robot at 60 kB/s has two.
const MAX_COLD_PAGE_ENTRIES: usize = 48;
const TRAILER_LENGTH: u32 = 12;

/// The part of an index file that stays in memory until the file is merged.
#[derive(Debug, Clone)]
pub(crate) struct IndexFile {
    pub id: FileId,
    pub level: u32,
    pub length: u64,
    /// One entry per stream, in ascending order.
    pub roots: Page,
}

fn append_checksummed(output: &mut Vec<u8>, write_contents: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.put_u32_le(0);
    write_contents(output);
    let checksum = compute_checksum(&output[start + 4..]);
    output[start..start + 4].copy_from_slice(&checksum.to_le_bytes());
}

fn strip_checksum(mut bytes: &[u8]) -> Result<&[u8], ReadError> {
    let checksum = bytes.try_get_u32_le().map_err(ReadError::damaged)?;
    verify_checksum("index page", bytes, checksum).map_err(ReadError::damaged)?;
    Ok(bytes)
}

/// Appends a page to `output`, the contents of `file` from `output_offset` on.
fn append_page(file: FileId, entries: &[Entry], output_offset: usize, output: &mut Vec<u8>) -> Location {
    let offset = output.len();
    append_checksummed(output, |output| {
        *output = postcard::to_extend(entries, std::mem::take(output)).expect("serialization to a Vec cannot fail");
    });
    Location { file, offset: (output_offset + offset) as u64, length: (output.len() - offset) as u32 }
}

/// Appends the pages of a tree over `nodes`, which are not empty, and returns its root.
pub(crate) fn append_tree(
    file: FileId,
    mut nodes: Vec<Entry>,
    page_target: Target,
    output_offset: usize,
    output: &mut Vec<u8>,
) -> Entry {
    let page_length = if page_target == Target::Page { MAX_PAGE_ENTRIES } else { MAX_COLD_PAGE_ENTRIES };
    loop {
        let create_parent =
            |page: &[Entry]| Entry::for_page(page, page_target.clone(), append_page(file, page, output_offset, output));
        nodes = nodes.chunks(page_length).map(create_parent).collect();
        if nodes.len() == 1 {
            return nodes.remove(0);
        }
    }
}

pub(crate) fn decode_page(bytes: &[u8]) -> Result<Vec<Entry>, ReadError> {
    postcard::from_bytes(strip_checksum(bytes)?).map_err(ReadError::damaged)
}

/// Writes and syncs an index over `entries`. The file's creation is not yet durable.
pub(crate) fn write_index<'a>(
    directory: &Directory,
    id: FileId,
    level: u32,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<IndexFile, StoreError> {
    let mut entries: Vec<&Entry> = entries.collect();
    entries.sort_by_key(|entry| (entry.summary.stream, entry.get_sequences()));
    let (mut output, mut roots) = (Vec::new(), Vec::new());
    for group in entries.chunk_by(|left, right| left.summary.stream == right.summary.stream) {
        roots.push(match group {
            [entry] => (*entry).clone(),
            _ => append_tree(id, group.iter().copied().cloned().collect(), Target::Page, 0, &mut output),
        });
    }
    let roots_length = append_page(id, &roots, 0, &mut output).length;
    append_checksummed(&mut output, |output| {
        output.put_u32_le(level);
        output.put_u32_le(roots_length);
    });
    directory.remove_file(id, FileKind::Index);
    let file = directory.open_writable(id, FileKind::Index)?;
    file.write(&output, 0)?;
    file.sync()?;
    Ok(IndexFile { id, level, length: output.len() as u64, roots: roots.into() })
}

pub(crate) fn read_page(directory: &Directory, location: Location) -> Result<Page, ReadError> {
    decode_page(&directory.read(FileKind::Index, location)?).map(Page::from)
}

/// Reads the trailer and the roots of an index.
pub(crate) fn read_index(directory: &Directory, id: FileId) -> Result<IndexFile, ReadError> {
    let file_length = directory.get_length(id, FileKind::Index)?;
    let locate_before = |end: u64, length: u32| match end.checked_sub(length.into()) {
        Some(offset) => Ok(Location { file: id, offset, length }),
        None => Err(ReadError::damaged("the file is truncated")),
    };
    let trailer_location = locate_before(file_length, TRAILER_LENGTH)?;
    let trailer = directory.read(FileKind::Index, trailer_location)?;
    let mut trailer = strip_checksum(&trailer)?;
    let (level, roots_length) = (trailer.get_u32_le(), trailer.get_u32_le());
    Ok(IndexFile {
        id,
        level,
        length: file_length,
        roots: read_page(directory, locate_before(trailer_location.offset, roots_length)?)?,
    })
}

/// Reads every page of an index, and returns the entries that point out of the file.
pub(crate) fn read_all_entries(directory: &Directory, id: FileId) -> Result<Vec<Entry>, ReadError> {
    let mut pending: Vec<Entry> = read_index(directory, id)?.roots.iter().rev().cloned().collect();
    let mut entries = Vec::new();
    while let Some(entry) = pending.pop() {
        if entry.target == Target::Page && entry.location.file == id {
            pending.extend(read_page(directory, entry.location)?.iter().rev().cloned());
        } else {
            entries.push(entry);
        }
    }
    Ok(entries)
}
