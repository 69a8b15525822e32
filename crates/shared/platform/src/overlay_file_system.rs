//! A view of a file system whose changes stay in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{File, FileSystem, OpenMode};

/// Reads `base`, and never changes it. Code that repairs files while it opens them can so read a read-only disk.
pub struct OverlayFileSystem {
    base: Arc<dyn FileSystem>,
    /// The files that were opened for writing or renamed, and `None` for each removed one.
    changes: Mutex<BTreeMap<PathBuf, Option<Arc<dyn File>>>>,
}

impl OverlayFileSystem {
    /// Creates a view without changes.
    pub fn new(base: Arc<dyn FileSystem>) -> Self {
        Self { base, changes: Mutex::default() }
    }
}

enum Contents {
    Base(Arc<dyn File>),
    Copy(Vec<u8>),
}

/// A file that is copied into memory at its first change.
struct OverlayFile(Mutex<Contents>);

impl OverlayFile {
    /// Applies `change` to the contents, of which only the first `kept_length` bytes are needed.
    fn change_contents(&self, kept_length: u64, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut contents = self.0.lock();
        let mut bytes = match &mut *contents {
            Contents::Copy(bytes) => std::mem::take(bytes),
            Contents::Base(file) => {
                let mut bytes = vec![0; file.get_length()?.min(kept_length) as usize];
                file.salvage_at(&mut bytes, 0)?;
                bytes
            }
        };
        change(&mut bytes);
        *contents = Contents::Copy(bytes);
        Ok(())
    }
}

impl File for OverlayFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &*self.0.lock() {
            Contents::Base(file) => file.read_exact_at(buffer, offset),
            Contents::Copy(bytes) => {
                io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), buffer)
            }
        }
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let range = offset as usize..offset as usize + bytes.len();
        self.change_contents(u64::MAX, |contents| {
            contents.resize(contents.len().max(range.end), 0);
            contents[range].copy_from_slice(bytes);
        })
    }

    fn get_length(&self) -> io::Result<u64> {
        match &*self.0.lock() {
            Contents::Base(file) => file.get_length(),
            Contents::Copy(bytes) => Ok(bytes.len() as u64),
        }
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.change_contents(length, |contents| contents.resize(length as usize, 0))
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.set_length(self.get_length()?.max(length))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl FileSystem for OverlayFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut changes = self.changes.lock();
        let existing = match changes.get(path) {
            Some(Some(file)) => return Ok(file.clone()),
            Some(None) => Err(io::ErrorKind::NotFound.into()),
            None => self.base.open(path, OpenMode::Read),
        };
        let contents = match existing {
            existing if !mode.is_writable() => return existing,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Contents::Copy(Vec::new()),
            existing => Contents::Base(existing?),
        };
        let file: Arc<dyn File> = Arc::new(OverlayFile(contents.into()));
        changes.insert(path.to_owned(), Some(file.clone()));
        Ok(file)
    }

    fn create_directories(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = match self.base.list_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
            names => BTreeSet::from_iter(names?),
        };
        for (file_path, file) in self.changes.lock().iter().filter(|(file_path, _)| file_path.parent() == Some(path)) {
            let name = file_path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            match file {
                Some(_) => names.insert(name),
                None => names.remove(&name),
            };
        }
        Ok(Vec::from_iter(names))
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.open(source, OpenMode::Read)?;
        let file = self.open(source, OpenMode::Write)?;
        self.changes.lock().extend([(source.to_owned(), None), (destination.to_owned(), Some(file))]);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.open(path, OpenMode::Read)?;
        self.changes.lock().insert(path.to_owned(), None);
        Ok(())
    }

    fn sync_directory(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(u64::MAX / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn shows_its_changes_and_leaves_the_base_unchanged() {
        let (base, directory) = (Arc::new(MemoryFileSystem::default()), Path::new("/data"));
        let [first, second, third] = ["first", "second", "third"].map(|name| directory.join(name));
        base.create_directories(directory).unwrap();
        [&first, &second].into_iter().for_each(|path| base.replace_file(path, b"base").unwrap());

        let overlay = OverlayFileSystem::new(base.clone());
        overlay.open(&first, OpenMode::Write).unwrap().write_all_at(b"lance", 2).unwrap();
        overlay.rename(&first, &third).unwrap();
        overlay.remove_file(&second).unwrap();
        assert_eq!(overlay.list_directory(directory).unwrap(), ["third"]);
        assert_eq!(overlay.read_file(&third).unwrap(), b"balance");
        assert_eq!(overlay.read_file(&second).unwrap_err().kind(), io::ErrorKind::NotFound);

        assert_eq!(base.list_directory(directory).unwrap(), ["first", "second"]);
        assert_eq!(base.read_file(&first).unwrap(), b"base");
    }
}
