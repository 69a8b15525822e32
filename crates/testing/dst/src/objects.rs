//! An object store on a simulated disk: the archive, or the cold tier of a node without an archive.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use async_trait::async_trait;
use bytes::Bytes;
use cbb_platform::{FileSystem, MemoryFileSystem};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::network::Link;

#[derive(Clone, Debug)]
pub struct DiskObjectStore {
    pub disk: MemoryFileSystem,
    pub directory: PathBuf,
    /// The path to a remote `disk`. Each request and each response takes it.
    pub link: Option<Link>,
}

impl std::fmt::Display for DiskObjectStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.directory.display().fmt(formatter)
    }
}

fn describe_object(location: Path, size: u64) -> ObjectMeta {
    ObjectMeta { location, last_modified: Default::default(), size, e_tag: None, version: None }
}

fn refuse_operation<T>(operation: &str) -> Result<T> {
    Err(Error::NotImplemented { operation: operation.into(), implementer: "DiskObjectStore".into() })
}

impl DiskObjectStore {
    /// Runs `operation` on the file of `location`.
    async fn run_request<T>(
        &self,
        location: &Path,
        operation: impl FnOnce(&std::path::Path) -> io::Result<T>,
    ) -> Result<T> {
        let run = || operation(&self.directory.join(location.as_ref()));
        let result = match &self.link {
            Some(link) => link.call(async { run() }).await.flatten(),
            None => run(),
        };
        result.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NotFound { path: location.to_string(), source: error.into() },
            io::ErrorKind::AlreadyExists => Error::AlreadyExists { path: location.to_string(), source: error.into() },
            _ => Error::Generic { store: "simulation", source: error.into() },
        })
    }

    async fn list_objects(self, prefix: Path) -> Result<Vec<ObjectMeta>> {
        self.run_request(&prefix, |directory| {
            // Fails after a power cut.
            self.disk.get_available_bytes(directory)?;
            let is_object = |path: &PathBuf| {
                path.starts_with(directory) && path.extension().is_none_or(|extension| extension != "tmp")
            };
            let files = self.disk.list_files().into_iter().filter(|(path, _)| is_object(path));
            let describe = |(path, size): (PathBuf, u64)| {
                Some(describe_object(Path::parse(path.strip_prefix(&self.directory).ok()?.to_str()?).ok()?, size))
            };
            Ok(files.filter_map(describe).collect())
        })
        .await
    }
}

#[async_trait]
impl ObjectStore for DiskObjectStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.run_request(location, |path| {
            if options.mode != PutMode::Overwrite && self.disk.read_file(path).is_ok() {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            self.disk.create_directories(path.parent().unwrap_or(path))?;
            self.disk.replace_file(path, &Bytes::from(payload))?;
            Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
        })
        .await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        refuse_operation("put_multipart_opts")
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let read_range = |path: &std::path::Path| {
            let file = self.disk.open(path, cbb_platform::OpenMode::Read)?;
            let size = file.get_length()?;
            let range = options.range.map_or(Ok(0..size), |range| range.as_range(size)).map_err(io::Error::other)?;
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start)?;
            Ok(GetResult {
                payload: GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed()),
                meta: describe_object(location.clone(), size),
                range,
                attributes: Default::default(),
                extensions: Default::default(),
            })
        };
        self.run_request(location, read_range).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete_object = move |location: Path| {
            let store = store.clone();
            async move {
                let remove_file = |path: &std::path::Path| match store.disk.remove_file(path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    result => result.and_then(|()| store.disk.sync_directory(path.parent().unwrap_or(path))),
                };
                store.run_request(&location, remove_file).await.map(|()| location)
            }
        };
        locations.and_then(delete_object).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let objects = self.clone().list_objects(prefix.cloned().unwrap_or_default()).boxed();
        objects.map_ok(|objects| stream::iter(objects).map(Ok)).try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned().unwrap_or_default();
        let depth = prefix.parts().count() + 1;
        let (objects, nested): (Vec<_>, Vec<_>) = self
            .clone()
            .list_objects(prefix)
            .await?
            .into_iter()
            .partition(|object| object.location.parts().count() == depth);
        let prefixes =
            BTreeSet::from_iter(nested.iter().map(|object| Path::from_iter(object.location.parts().take(depth))));
        Ok(ListResult { objects, common_prefixes: Vec::from_iter(prefixes), extensions: Default::default() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        refuse_operation("copy_opts")
    }
}
