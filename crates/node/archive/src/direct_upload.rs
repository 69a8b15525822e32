//! Writes a file of an archive directory without the page cache. That saves filling the cache with bytes that
//! nobody reads soon, and the read-back checks what the disk has (`journal/decisions/archive-speed.md`).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cbb_platform::{DIRECT_IO_ALIGNMENT, FileSystem, SystemFileSystem};
use cbb_storage::cold::Chunks;
use rustix::fs::{OFlags, fcntl_setfl};

const BUFFER_BYTES: usize = 2 << 20;

/// Returns the temporary file that `object_store` uses first for an upload to `path`, and omits from listings.
pub(crate) fn get_temporary_path(path: &Path) -> PathBuf {
    let mut temporary_path = path.as_os_str().to_owned();
    temporary_path.push("#1");
    temporary_path.into()
}

/// Durably replaces the file at `path` by `bytes`, once it has read them back. Returns false, and changes nothing,
/// if the parent is missing, another upload has the temporary file, or the file system has no direct I/O. It blocks.
pub(crate) fn upload_directly(path: &Path, bytes: &Chunks) -> io::Result<bool> {
    let temporary_path = get_temporary_path(path);
    let Ok(file) = File::create_new(&temporary_path) else {
        return Ok(false);
    };
    let result = (fcntl_setfl(&file, OFlags::DIRECT).map_err(io::Error::from))
        .and_then(|()| write_and_compare(&file, bytes))
        .and_then(|()| std::fs::rename(&temporary_path, path));
    match result {
        Ok(()) => SystemFileSystem.sync_directory(path.parent().unwrap_or(path)).map(|()| true),
        Err(error) => {
            std::fs::remove_file(temporary_path)?;
            if error.kind() == io::ErrorKind::InvalidInput { Ok(false) } else { Err(error) }
        }
    }
}

fn write_and_compare(file: &File, bytes: &Chunks) -> io::Result<()> {
    let length = bytes.get_length();
    let mut allocation = vec![0; length.min(BUFFER_BYTES) + 2 * DIRECT_IO_ALIGNMENT];
    let padding = allocation.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
    let buffer = &mut allocation[padding..];
    let ranges = (0..length).step_by(BUFFER_BYTES).map(|start| start..length.min(start + BUFFER_BYTES));
    for range in ranges.clone() {
        bytes.iter_range(range.clone()).fold(0, |offset, part| {
            buffer[offset..offset + part.len()].copy_from_slice(part);
            offset + part.len()
        });
        file.write_all_at(&buffer[..range.len().next_multiple_of(DIRECT_IO_ALIGNMENT)], range.start as u64)?;
    }
    file.set_len(length as u64)?;
    file.sync_all()?;
    for range in ranges {
        let offset = range.start as u64;
        let read_count = file.read_at(&mut buffer[..range.len().next_multiple_of(DIRECT_IO_ALIGNMENT)], offset)?;
        if !bytes.matches_range(range, &buffer[..read_count]) {
            return Err(io::Error::other(format!("the bytes from offset={offset} differ from the upload")));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cbb_format::codec::compute_checksum;

    use super::*;

    #[test]
    fn replaces_a_file_by_exactly_its_bytes_or_changes_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("object");
        for length in [2 * BUFFER_BYTES + 1, BUFFER_BYTES, DIRECT_IO_ALIGNMENT - 1, 0] {
            let expected = Vec::from_iter((0..length).map(|index| compute_checksum(&index.to_le_bytes()) as u8));
            let mut chunks = Chunks::default();
            expected.chunks(70_001).for_each(|chunk| chunks.push(chunk.to_vec().into()));
            assert!(upload_directly(&path, &chunks).unwrap());
            assert!(std::fs::read(&path).unwrap() == expected, "length={length}");
            assert!(!get_temporary_path(&path).exists());
        }
        std::fs::write(get_temporary_path(&path), "other upload").unwrap();
        for path in [&path, &directory.path().join("missing/object")] {
            assert!(!upload_directly(path, &"new".into()).unwrap());
        }
        assert_eq!([get_temporary_path(&path), path].map(|path| std::fs::read(path).unwrap().len()), [12, 0]);
    }
}
