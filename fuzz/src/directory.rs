//! The files of a directory as one input, whose parts alternate between a path and its contents.

use std::path::Path;

use cbb_platform::{FileSystem, MemoryFileSystem};

use crate::{join_parts, split_parts};

/// Encodes every file of `disk`.
pub fn pack_files(disk: &MemoryFileSystem) -> Vec<u8> {
    let read_parts = |path: &Path| [path.as_os_str().as_encoded_bytes().to_vec(), disk.read_file(path).unwrap()];
    join_parts(disk.list_files().iter().flat_map(|(path, _)| read_parts(path)))
}

/// Returns an in-memory disk with the files of `input`.
pub fn unpack_files(input: &[u8]) -> Option<MemoryFileSystem> {
    let disk = MemoryFileSystem::default();
    for [path, contents] in split_parts(input).as_chunks().0 {
        let path = Path::new(str::from_utf8(path).ok()?);
        disk.create_directories(path.parent()?).ok()?;
        disk.replace_file(path, contents).ok()?;
    }
    Some(disk)
}
