//! A robot's flash in memory. Unlike `cbb_platform::MemoryFileSystem`, it keeps one copy of each
//! byte and treats every write as durable, so that tens of gigabytes of backlog fit.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cbb_platform::{File, FileSystem, OpenMode};
use parking_lot::Mutex;
use rayon::prelude::*;

/// Files consist of pages of this size, so that they grow without being copied.
const PAGE_BYTES: usize = 16 << 10;

/// Pages whose memory is already mapped. The first touch of new memory can stall a virtual machine
/// for milliseconds, which would show as simulator lag. So would freeing a drained backlog, whose pages
/// the allocator returns to the kernel one by one on the robots' threads.
static SPARE_PAGES: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// Maps `byte_count` bytes of spare pages now. The pages of removed files join them.
pub fn reserve_flash_memory(byte_count: u64) {
    let pages = (0..byte_count / PAGE_BYTES as u64).into_par_iter().map(|_| vec![1; PAGE_BYTES]).collect();
    *SPARE_PAGES.lock() = pages;
}

/// Frees the spare pages.
pub fn release_flash_memory() {
    *SPARE_PAGES.lock() = Vec::new();
}

/// All pages but the last are full.
#[derive(Default)]
struct Contents {
    pages: Vec<Vec<u8>>,
    length: usize,
}

impl Contents {
    fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.length.is_multiple_of(PAGE_BYTES) {
                // Short files, such as keys, take no whole page.
                let spare_page = (self.length > 0)
                    .then(|| SPARE_PAGES.lock().pop().unwrap_or_else(|| Vec::with_capacity(PAGE_BYTES)));
                self.pages.push_mut(spare_page.unwrap_or_default()).clear();
            }
            let (part, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - self.length % PAGE_BYTES));
            self.pages[self.length / PAGE_BYTES].extend_from_slice(part);
            (self.length, bytes) = (self.length + part.len(), rest);
        }
    }

    fn resize(&mut self, length: usize) {
        self.append(&vec![0; length.saturating_sub(self.length)]);
        let page_count = length.div_ceil(PAGE_BYTES);
        self.pages.truncate(page_count);
        if let Some(page) = self.pages.last_mut() {
            page.truncate(length - (page_count - 1) * PAGE_BYTES);
        }
        self.length = length;
    }

    /// Calls `visit` with each stored part of `length` bytes from `offset`, and its position among them.
    fn visit_parts(&mut self, offset: usize, length: usize, mut visit: impl FnMut(&mut [u8], Range<usize>)) {
        let mut position = 0;
        while position < length {
            let page = &mut self.pages[(offset + position) / PAGE_BYTES][(offset + position) % PAGE_BYTES..];
            let part_length = page.len().min(length - position);
            visit(&mut page[..part_length], position..position + part_length);
            position += part_length;
        }
    }
}

/// A copy takes its pages from `SPARE_PAGES`, which would otherwise grow with every power cut.
impl Clone for Contents {
    fn clone(&self) -> Self {
        let mut copy = Self::default();
        self.pages.iter().for_each(|page| copy.append(page));
        copy
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        // A first page is never taken from `SPARE_PAGES`, so adding it would grow them with every file.
        SPARE_PAGES.lock().extend(self.pages.drain(..).skip(1).filter(|page| page.capacity() >= PAGE_BYTES));
    }
}

#[derive(Default)]
struct FlashFile(Mutex<Contents>);

impl File for FlashFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut contents = self.0.lock();
        if offset as usize + buffer.len() > contents.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        contents.visit_parts(offset as usize, buffer.len(), |part, positions| buffer[positions].copy_from_slice(part));
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut contents, offset) = (self.0.lock(), offset as usize);
        if contents.length < offset {
            contents.resize(offset);
        }
        let (overwritten, appended) = bytes.split_at(bytes.len().min(contents.length - offset));
        contents
            .visit_parts(offset, overwritten.len(), |part, positions| part.copy_from_slice(&overwritten[positions]));
        contents.append(appended);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().length as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.lock().resize(length as usize);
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
            (path.clone(), Arc::new(FlashFile(Mutex::new(file.0.lock().clone()))))
        };
        Self(Mutex::new(self.0.lock().iter().filter(|(path, _)| is_included(path)).map(copy_file).collect()))
    }
}

impl FileSystem for Flash {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut files = self.0.lock();
        Ok(match mode {
            OpenMode::Read | OpenMode::ReadDirect => files.get(path).ok_or(io::ErrorKind::NotFound)?.clone(),
            OpenMode::Write | OpenMode::WriteDirect => files.entry(path.to_owned()).or_default().clone(),
        })
    }

    fn create_directories(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let get_child_name = |file: &PathBuf| Some(file.strip_prefix(path).ok()?.iter().next()?.to_str()?.to_owned());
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
        self.0.lock().remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(1 << 40)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn file_matches_a_byte_vector_across_pages() {
        let (flash, path, mut rng) = (Flash::default(), Path::new("/file"), SmallRng::seed_from_u64(1));
        let (file, mut expected) = (flash.open(path, OpenMode::Write).unwrap(), Vec::new());
        for round in 0..500 {
            let [offset, length] = [(); 2].map(|()| rng.random_range(0..5) * PAGE_BYTES / 2 + rng.random_range(0..2));
            if round % 3 == 0 {
                file.set_length(length as u64).unwrap();
                expected.resize(length, 0);
            } else {
                file.write_all_at(&vec![round as u8; length], offset as u64).unwrap();
                expected.resize(expected.len().max(offset + length), 0);
                expected[offset..offset + length].fill(round as u8);
            }
            assert!(flash.read_file(path).unwrap() == expected, "round={round}");
        }
    }
}
