//! An object store with a bad sector or a limited capacity.

use futures::TryStreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

const EIO: i32 = 5;
const ENOSPC: i32 = 28;
const BAD_OFFSET: u64 = 100;

/// Fails requests with the errors of a directory.
#[derive(Debug, Default)]
pub struct FaultyStore {
    files: InMemory,
    /// The reads of this file that include [`BAD_OFFSET`] fail, until the file is replaced.
    pub bad_path: Mutex<Option<Path>>,
    /// An upload fails if the files would have more bytes.
    pub capacity: Mutex<Option<u64>>,
}

impl FaultyStore {
    pub async fn count_bytes(&self) -> u64 {
        self.files.list(None).try_collect::<Vec<_>>().await.unwrap().iter().map(|file| file.size).sum()
    }
}

fn create_error(error_number: i32) -> Error {
    Error::Generic { store: "directory", source: std::io::Error::from_raw_os_error(error_number).into() }
}

impl std::fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.files.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let byte_count = self.count_bytes().await + payload.content_length() as u64;
        if self.capacity.lock().is_some_and(|capacity| byte_count > capacity) {
            return Err(create_error(ENOSPC));
        }
        self.bad_path.lock().take_if(|bad_path| bad_path == path);
        self.files.put_opts(path, payload, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (is_head, result) = (options.head, self.files.get_opts(path, options).await?);
        if !is_head && result.range.contains(&BAD_OFFSET) && self.bad_path.lock().as_ref() == Some(path) {
            return Err(create_error(EIO));
        }
        Ok(result)
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.files.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(source, target, options).await
    }
}
