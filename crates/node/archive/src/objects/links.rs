//! Keeps an archive on this node's own file system readable after a mount has hidden it.
//!
//! A mount point whose file system is missing looks like any empty directory, so a cluster on one machine can adopt it.
//! The node therefore keeps a hard link to each object in its data directory, which takes no space.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::Bytes;
use cbb_platform::{FileSystem, SystemFileSystem};
use parking_lot::Mutex;

/// The modification time of a shard's directory at the last two updates.
type ModificationTimes = [Option<SystemTime>; 2];

/// The links of one node. Each method blocks.
pub(crate) struct ObjectLinks {
    /// The configured directory, which can be a mount point.
    archive_directory: PathBuf,
    /// The directory below it that has one directory of objects for each shard.
    object_directory: PathBuf,
    link_directory: PathBuf,
    modification_times: Mutex<BTreeMap<OsString, ModificationTimes>>,
}

/// Returns the inode of each entry of `directory`, and none if it is missing.
fn list_inodes(directory: &Path) -> io::Result<BTreeMap<OsString, u64>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        entries => entries?.map(|entry| entry.map(|entry| (entry.file_name(), entry.ino()))).collect(),
    }
}

impl ObjectLinks {
    /// `object_directory` is `ARCHIVE/FLEET/objects`.
    pub(crate) fn new(object_directory: PathBuf, link_directory: PathBuf) -> Self {
        let archive_directory = object_directory.ancestors().nth(2).unwrap_or(&object_directory).to_owned();
        Self { archive_directory, object_directory, link_directory, modification_times: Mutex::default() }
    }

    /// Returns whether the archive and the links are on one mount.
    fn is_linkable(&self) -> bool {
        // No directory can be linked, but the kernel compares the mounts before it says so.
        let result = fs::hard_link(self.archive_directory.join("."), self.link_directory.with_extension("probe"));
        !result.is_err_and(|error| error.kind() == ErrorKind::CrossesDevices)
    }

    /// Returns whether the archive is an empty directory of the root file system, which no link can protect.
    pub(crate) fn is_unprotected_mount_point(&self) -> io::Result<bool> {
        Ok(fs::metadata(&self.archive_directory)?.dev() == fs::metadata("/")?.dev()
            && !self.is_linkable()
            && list_inodes(&self.archive_directory)?.is_empty())
    }

    fn get_inode_path(&self) -> PathBuf {
        self.link_directory.with_extension("inode")
    }

    /// Returns whether `archive_directory` differs from the directory whose objects were linked, or `None` if either
    /// inode is unknown.
    fn is_archive_replaced(&self) -> Option<bool> {
        let linked_inode = fs::read_to_string(self.get_inode_path()).ok()?;
        Some(fs::metadata(&self.archive_directory).ok()?.ino().to_string() != linked_inode)
    }

    /// Links each object, and removes the links of deleted ones. `marker` is the archive's identity marker.
    pub(crate) fn update_links(&self, marker: &Path) -> io::Result<()> {
        let mut modification_times = self.modification_times.lock();
        let marker_inode = fs::metadata(marker).map(|metadata| (metadata.dev(), metadata.ino()))?;
        // An archive that was moved to another file system has no objects to link.
        let shards = if self.is_linkable() { list_inodes(&self.object_directory)? } else { BTreeMap::new() };
        let linked_shards = list_inodes(&self.link_directory)?;
        for shard in BTreeSet::from_iter(shards.keys().chain(linked_shards.keys())) {
            let (source, destination) = (self.object_directory.join(shard), self.link_directory.join(shard));
            let time = shards.contains_key(shard).then(|| fs::metadata(&source)?.modified()).transpose()?;
            // A change within one tick of the file system's clock keeps the time, so each time is handled twice.
            let [_, last_time] = match modification_times.get(shard) {
                Some(times) if *times == [time; 2] && linked_shards.contains_key(shard) => continue,
                times => times.copied().unwrap_or_default(),
            };
            let objects = if time.is_some() { list_inodes(&source)? } else { BTreeMap::new() };
            // A listing from below a new mount would remove every link.
            if fs::metadata(marker).map(|metadata| (metadata.dev(), metadata.ino()))? != marker_inode {
                return Err(io::Error::other("the archive's directory was replaced during the listing"));
            }
            link_objects(&source, &objects, &destination)?;
            if time.is_some() && self.is_archive_replaced() != Some(false) {
                let inode = fs::metadata(&self.archive_directory)?.ino();
                SystemFileSystem.replace_file(&self.get_inode_path(), inode.to_string().as_bytes())?;
            }
            modification_times.insert(shard.clone(), [last_time, time]);
        }
        Ok(())
    }

    /// Reads `range` of the object at `path`, which is `objects/SHARD/ID`, through its link, if a directory without that object hides the archive.
    pub(crate) fn read_hidden_range(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        let file = File::open(self.link_directory.join(path.split_once('/')?.1))
            .ok()
            .filter(|_| self.is_archive_replaced() == Some(true))?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).ok().map(|()| bytes.into())
    }
}

/// Removes the links of a node whose archive has moved from a directory to a bucket. It blocks.
pub(crate) fn remove_links(link_directory: &Path) -> io::Result<()> {
    fs::remove_dir_all(link_directory)?;
    fs::remove_file(link_directory.with_extension("inode"))
}

/// Makes `destination` hold a durable link to each of `objects` in `source`, and nothing else.
fn link_objects(source: &Path, objects: &BTreeMap<OsString, u64>, destination: &Path) -> io::Result<()> {
    let links = list_inodes(destination)?;
    if links == *objects && destination.exists() {
        return Ok(());
    }
    fs::create_dir_all(destination)?;
    for (name, _) in links.iter().filter(|(name, inode)| objects.get(*name) != Some(inode)) {
        fs::remove_file(destination.join(name))?;
    }
    for (name, _) in objects.iter().filter(|(name, inode)| links.get(*name) != Some(inode)) {
        match fs::hard_link(source.join(name), destination.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    destination.ancestors().take(3).try_for_each(|directory| File::open(directory)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_new_replaced_and_deleted_objects_until_the_archive_is_hidden() {
        let root = tempfile::tempdir().unwrap();
        let [archive, shard, marker] =
            ["mount", "mount/fleet/objects/1", "mount/marker"].map(|path| root.path().join(path));
        let links = ObjectLinks::new(archive.join("fleet/objects"), root.path().join("links"));
        fs::create_dir_all(&shard).unwrap();
        for path in [marker.clone(), shard.join("kept"), shard.join("deleted"), shard.join("replaced")] {
            fs::write(path, "old").unwrap();
        }
        links.update_links(&marker).unwrap();
        fs::write(shard.join("upload"), "new").unwrap();
        fs::rename(shard.join("upload"), shard.join("replaced")).unwrap();
        fs::remove_file(shard.join("deleted")).unwrap();
        links.update_links(&marker).unwrap();

        fs::rename(&archive, root.path().join("hidden")).unwrap();
        fs::create_dir(&archive).unwrap();
        links.update_links(&marker).unwrap_err();
        let actual =
            ["1/kept", "1/replaced", "1/deleted"].map(|path| links.read_hidden_range(&format!("objects/{path}"), 1..3));
        assert_eq!(actual, [Some("ld".into()), Some("ew".into()), None]);
    }
}
