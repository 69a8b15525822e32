//! Directories whose files are replaced all the time, such as the markers of positions.
//!
//! A versioned bucket keeps a delete marker for each deleted file, and every listing of that directory passes over it. So
//! a series moves to a new directory, its next *generation*, once the latest one has a few hundred delete markers.
//! Generation 0 is the series' own directory, and an empty index object announces each later one.
//!
//! - A listing reads the latest two generations.
//! - A rotation first copies the files of the older of those two into the later one, and then writes the next index.
//! - A write or a listing is repeated if an index has appeared meanwhile. So a rotation sees each completed write.
//!
//! Any number of nodes and histories may do all of that at the same time. At worst, a deleted file returns.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cbb_format::Timestamp;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::ArchiveError;
use crate::objects::Objects;

const GENERATIONS_PREFIX: &str = "generations";
/// This many generations share a parent directory, because SeaweedFS scans all of that to list one of them.
const BLOCK_LENGTH: u64 = 128;
/// The number of delete markers that ends a generation.
const MAX_DELETION_COUNT: usize = 256;
/// The previous generation is left early if it has this many. A page of versions can show up to 500.
const MAX_PREVIOUS_DELETION_COUNT: usize = 450;
/// A process checks whether a rotation is due at its first listing, and after this many deletions.
pub(crate) const DELETIONS_PER_CHECK: usize = 32;
const MAX_CONCURRENT_COPIES: usize = 8;

/// Returns the path that a file of a series has in generation 0, and any other `path` unchanged.
pub(crate) fn get_original_path(path: &str) -> Cow<'_, str> {
    let rest = path.strip_prefix(GENERATIONS_PREFIX).and_then(|rest| rest.strip_prefix('/'));
    match rest.map(|rest| Vec::from_iter(rest.rsplitn(4, '/'))).as_deref() {
        Some([name, _generation, _block, directory]) => format!("{directory}/{name}").into(),
        _ => path.into(),
    }
}

fn get_file_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

/// Returns the paths below `directories`, by file name. Of the deleted files that sort after all others, it adds the
/// last `deleted_count`.
async fn list_files(
    objects: &Objects,
    directories: &[String],
    deleted_count: usize,
) -> Result<BTreeMap<String, String>, ArchiveError> {
    let add_name = |path: String| (get_file_name(&path).to_owned(), path);
    let (mut files, mut deleted) = (BTreeMap::new(), BTreeMap::new());
    // A rotation moves files to the later directory, so this order misses none.
    for directory in directories {
        files.extend(objects.list(directory, None).await?.into_iter().map(add_name));
    }
    for directory in directories.iter().filter(|_| deleted_count > 0) {
        let start = files.keys().next_back().map(String::as_str);
        deleted.extend(objects.list_noncurrent_paths(directory, start).await?.into_iter().map(add_name));
    }
    files.extend(deleted.into_iter().rev().take(deleted_count));
    Ok(files)
}

/// One such directory.
pub(crate) struct Series {
    directory: String,
    /// The latest generation that this process has seen.
    generation: Mutex<Option<u64>>,
}

impl Series {
    pub fn new(directory: impl Into<String>) -> Self {
        Self { directory: directory.into(), generation: Mutex::default() }
    }

    pub fn get_directory(&self) -> &str {
        &self.directory
    }

    fn get_block_directory(&self, generation: u64) -> String {
        format!("{GENERATIONS_PREFIX}/{}/{:08}", self.directory, generation / BLOCK_LENGTH)
    }

    fn get_index_directory(&self, generation: u64) -> String {
        format!("{}/index", self.get_block_directory(generation))
    }

    fn get_index_path(&self, generation: u64) -> String {
        format!("{}/{generation:010}", self.get_index_directory(generation))
    }

    fn get_generation_directory(&self, generation: u64) -> String {
        match generation {
            0 => self.directory.clone(),
            _ => format!("{}/{generation:010}", self.get_block_directory(generation)),
        }
    }

    /// Returns the directories that have the files while `generation` is the latest, oldest first.
    fn list_directories(&self, generation: u64) -> Vec<String> {
        (generation.saturating_sub(1)..=generation).map(|number| self.get_generation_directory(number)).collect()
    }

    async fn has_index(&self, objects: &Objects, generation: u64) -> Result<bool, ArchiveError> {
        Ok(generation == 0 || objects.has_path(&self.get_index_path(generation)).await?)
    }

    /// Searches for the latest generation, with a number of requests that is logarithmic in it.
    async fn find_generation(&self, objects: &Objects) -> Result<u64, ArchiveError> {
        let (mut generation, mut step) = (0, 1);
        while step > 0 {
            (generation, step) = match self.has_index(objects, generation + step).await? {
                true => (generation + step, 2 * step),
                false => (generation, step / 2),
            };
        }
        // An index that was deleted by mistake must not hide the later ones.
        loop {
            let directory = self.get_index_directory(generation + 1);
            let mut paths = objects.list_unchecked(&directory, None).await?.into_keys().collect::<Vec<_>>();
            paths.extend(objects.list_noncurrent_paths(&directory, None).await?);
            match paths.iter().filter_map(|path| get_file_name(path).parse().ok()).max() {
                Some(latest) if latest > generation => generation = latest,
                _ => break,
            }
        }
        *self.generation.lock() = Some(generation);
        Ok(generation)
    }

    async fn get_known_generation(&self, objects: &Objects) -> Result<u64, ArchiveError> {
        let known = *self.generation.lock();
        if let Some(generation) = known { Ok(generation) } else { self.find_generation(objects).await }
    }

    /// Returns the generation that is the latest now. It is lower than `known` if the archive was replaced by an older copy.
    async fn update_generation(&self, objects: &Objects, known: u64) -> Result<u64, ArchiveError> {
        match futures::try_join!(self.has_index(objects, known), self.has_index(objects, known + 1))? {
            (true, false) => Ok(known),
            _ => self.find_generation(objects).await,
        }
    }

    /// Repeats `operation` until its generation is still the latest after it.
    async fn run_in_latest<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        objects: &Objects,
        operation: impl Fn(u64) -> F,
    ) -> Result<T, ArchiveError> {
        let mut generation = self.get_known_generation(objects).await?;
        loop {
            let result = operation(generation).await?;
            let latest = self.update_generation(objects, generation).await?;
            if std::mem::replace(&mut generation, latest) == latest {
                return Ok(result);
            }
        }
    }

    /// Writes the file `name`, and returns its path.
    pub async fn write_file(&self, objects: &Objects, name: &str, bytes: Bytes) -> Result<String, ArchiveError> {
        let (bytes, written_paths) = (&bytes, &Mutex::new(BTreeSet::new()));
        let write = |generation| async move {
            let path = format!("{}/{name}", self.get_generation_directory(generation));
            written_paths.lock().insert(path.clone());
            objects.write_verified(path, bytes.clone()).await
        };
        let path = self.run_in_latest(objects, write).await?.path;
        // A listing may not reach a file of an outdated generation, so nothing else would delete it.
        let outdated_paths = std::mem::take(&mut *written_paths.lock());
        for outdated_path in outdated_paths.into_iter().filter(|other| *other != path) {
            objects.delete(&outdated_path).await?;
        }
        Ok(path)
    }

    /// Deletes the file `name`, in whichever generation it is.
    pub async fn delete_file(&self, objects: &Objects, name: &str) -> Result<(), ArchiveError> {
        let delete = |generation| async move {
            for path in self.list_directories(generation).iter().map(|directory| format!("{directory}/{name}")) {
                // Deleting an absent file would add a delete marker.
                if generation == 0 || objects.has_path(&path).await? {
                    objects.delete(&path).await?;
                }
            }
            Ok(())
        };
        self.run_in_latest(objects, delete).await
    }

    /// Returns the paths in the order of their file names, with up to `deleted_count` deleted ones that follow all others.
    pub async fn list_paths(&self, objects: &Objects, deleted_count: usize) -> Result<Vec<String>, ArchiveError> {
        let list =
            |generation| async move { list_files(objects, &self.list_directories(generation), deleted_count).await };
        Ok(self.run_in_latest(objects, list).await?.into_values().collect())
    }

    /// Returns the paths that were written or copied before `cutoff`, by the store's clock.
    pub async fn list_modified_before(
        &self,
        objects: &Objects,
        cutoff: Timestamp,
    ) -> Result<Vec<String>, ArchiveError> {
        let list = |generation| async move {
            let mut paths = Vec::new();
            for directory in self.list_directories(generation) {
                paths.extend(objects.list_modified_before(&directory, cutoff).await?);
            }
            Ok(paths)
        };
        self.run_in_latest(objects, list).await
    }

    /// Whether the latest generation began before `cutoff`, by the store's clock.
    pub async fn has_started_before(&self, objects: &Objects, cutoff: Timestamp) -> Result<bool, ArchiveError> {
        let generation = self.get_known_generation(objects).await?;
        let (directory, path) = (self.get_index_directory(generation), self.get_index_path(generation));
        Ok(generation == 0 || objects.list_modified_before(&directory, cutoff).await?.contains(&path))
    }

    /// Starts the next generation if a listing passes over too many delete markers, and returns whether it did. It keeps
    /// what [`Self::list_paths`] returns for `deleted_count`.
    pub async fn rotate_if_due(&self, objects: &Objects, deleted_count: usize) -> Result<bool, ArchiveError> {
        let generation = self.update_generation(objects, self.get_known_generation(objects).await?).await?;
        let (directories, latest) = (self.list_directories(generation), &self.get_generation_directory(generation));
        let previous = directories.first().filter(|_| generation > 0);
        let mut is_due = objects.count_first_deletions(latest).await? >= MAX_DELETION_COUNT;
        if let Some(previous) = previous.filter(|_| !is_due) {
            is_due = objects.count_first_deletions(previous).await? >= MAX_PREVIOUS_DELETION_COUNT;
        }
        if !is_due {
            return Ok(false);
        }
        objects.check_write_access().await?;
        let mut moved_paths = Vec::new();
        if let Some(previous) = previous {
            moved_paths.extend(list_files(objects, &directories, deleted_count).await?.into_values());
            moved_paths.retain(|path| path.strip_prefix(previous).is_some_and(|rest| rest.starts_with('/')));
        }
        let copies = Vec::from_iter(moved_paths.iter().map(|path| copy_file(objects, path, latest)));
        stream::iter(copies).buffer_unordered(MAX_CONCURRENT_COPIES).try_collect::<()>().await?;
        objects.write_verified(self.get_index_path(generation + 1), Bytes::new()).await?;
        *self.generation.lock() = Some(generation + 1);
        let deletions = Vec::from_iter(moved_paths.iter().map(|path| objects.delete(path)));
        stream::iter(deletions).buffer_unordered(MAX_CONCURRENT_COPIES).try_collect::<()>().await?;
        Ok(true)
    }
}

/// Copies the newest version of `path` into `directory`, unless it has none.
async fn copy_file(objects: &Objects, path: &str, directory: &str) -> Result<(), ArchiveError> {
    let bytes = match objects.read(path).await {
        Err(ArchiveError::Damaged { .. }) => {
            objects.read_noncurrent(path, |_| async { Ok(()) }).await?.map(|read| read.1)
        }
        result => Some(result?),
    };
    let Some(bytes) = bytes else { return Ok(()) };
    objects.write_verified(format!("{directory}/{}", get_file_name(path)), bytes).await.map(drop)
}
