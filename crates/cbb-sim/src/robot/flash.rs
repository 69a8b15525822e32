//! A robot's flash in memory. Unlike `cbb_platform::MemoryFileSystem`, it keeps one copy of each
//! byte and treats every write as durable, so that tens of gigabytes of backlog fit.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cbb_platform::{File, FileSystem, OpenMode};
use parking_lot::Mutex;

#[derive(Default)]
struct FlashFile(Mutex<Vec<u8>>);

impl File for FlashFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let contents = self.0.lock();
        let source = contents.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut contents, offset) = (self.0.lock(), offset as usize);
        if contents.len() < offset {
            contents.resize(offset, 0);
        }
        let (overwritten, appended) = bytes.split_at(bytes.len().min(contents.len() - offset));
        contents[offset..offset + overwritten.len()].copy_from_slice(overwritten);
        contents.extend_from_slice(appended);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.lock().resize(length as usize, 0);
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.set_length(length.max(self.get_length()?))
    }

    fn try_lock(&self) -> io::Result<bool> {
        Ok(true)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// The files of one robot. Directories exist implicitly.
#[derive(Default)]
pub struct Flash(Mutex<BTreeMap<PathBuf, Arc<FlashFile>>>);

impl Flash {
    /// Returns an independent image of the files for whose path `is_included` returns true.
    pub fn copy_files(&self, is_included: impl Fn(&Path) -> bool) -> Self {
        let copy_file = |(path, file): (&PathBuf, &Arc<FlashFile>)| {
            (
                path.clone(),
                Arc::new(FlashFile(Mutex::new(file.0.lock().clone()))),
            )
        };
        Self(Mutex::new(
            self.0
                .lock()
                .iter()
                .filter(|(path, _)| is_included(path))
                .map(copy_file)
                .collect(),
        ))
    }
}

impl FileSystem for Flash {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut files = self.0.lock();
        Ok(match mode {
            OpenMode::Read | OpenMode::ReadDirect => {
                files.get(path).ok_or(io::ErrorKind::NotFound)?.clone()
            }
            OpenMode::Write | OpenMode::WriteDirect => {
                files.entry(path.to_owned()).or_default().clone()
            }
        })
    }

    fn create_directories(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let get_child_name = |file: &PathBuf| {
            Some(
                file.strip_prefix(path)
                    .ok()?
                    .iter()
                    .next()?
                    .to_str()?
                    .to_owned(),
            )
        };
        let mut names: Vec<String> = self.0.lock().keys().filter_map(get_child_name).collect();
        names.dedup();
        Ok(names)
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut files = self.0.lock();
        let file = files.remove(source).ok_or(io::ErrorKind::NotFound)?;
        files.insert(destination.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0
            .lock()
            .remove(path)
            .map(drop)
            .ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(1 << 40)
    }
}
