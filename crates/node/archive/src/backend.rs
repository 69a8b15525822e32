//! Where objects are kept.

mod mounts;
mod transport;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_platform::{FileSystem, SystemFileSystem};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::HttpClient;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};

use self::transport::Transport;
use crate::ArchiveError;
use crate::direct_upload::get_temporary_path;
use crate::s3_options::{MAX_RETRIES, S3Options, ServerSideEncryption};
use crate::versions::VersionLister;

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// An object store, and whether all nodes use the same one.
#[derive(Debug, Clone)]
pub struct Backend(Location);

#[derive(Debug, Clone)]
enum Location {
    /// A store that all nodes reach.
    Shared(Arc<dyn ObjectStore>, Option<Arc<VersionLister>>),
    /// A directory that all nodes mount, and the prefix in it. It is opened on first use, so it may be mounted later.
    Mounted(PathBuf, String, OnceLock<Arc<dyn ObjectStore>>),
    /// A directory of this node, which is created on first use.
    Private(PathBuf, OnceLock<Arc<dyn ObjectStore>>),
    /// A store that only this node reaches.
    PrivateStore(Arc<dyn ObjectStore>),
}

fn open_directory(directory: &Path) -> object_store::Result<LocalFileSystem> {
    Ok(LocalFileSystem::new_with_prefix(directory)?.with_fsync(true))
}

fn describe_error(error: impl ToString) -> ArchiveError {
    ArchiveError::Config(error.to_string())
}

impl Backend {
    /// Uses `directory` on this node's own disk. It is not touched before the first request.
    pub fn new_private(directory: PathBuf) -> Self {
        Self(Location::Private(directory, OnceLock::new()))
    }

    /// Uses `store` in place of a directory on this node's own disk, as on a simulated disk.
    pub fn new_private_store(store: Arc<dyn ObjectStore>) -> Self {
        Self(Location::PrivateStore(store))
    }

    /// Uses the objects below `prefix` in `store`, which all nodes reach.
    pub fn new_shared(store: Arc<dyn ObjectStore>, prefix: &str) -> Self {
        Self(Location::Shared(Arc::new(PrefixStore::new(store, prefix)), None))
    }

    /// Uses `directory`, which all nodes mount. Requests fail while it is missing.
    pub fn new_directory(directory: &Path, prefix: &str) -> Self {
        Self(Location::Mounted(directory.to_owned(), prefix.to_owned(), OnceLock::new()))
    }

    /// Uses a bucket. No request is sent yet.
    pub fn new_s3(options: &S3Options, prefix: &str) -> Result<Self, ArchiveError> {
        let transport = Transport(options.http_client.clone());
        let versions = VersionLister::new(options, HttpClient::new(transport.clone()), prefix)?;
        let mut builder = AmazonS3Builder::new()
            .with_http_connector(transport)
            .with_region(&options.region)
            .with_bucket_name(&options.bucket)
            .with_credentials(options.credentials.clone())
            // A bucket with a default object lock refuses uploads without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            // Not every compatible store has the bulk call.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig {
                max_retries: MAX_RETRIES,
                retry_timeout: RETRY_TIMEOUT,
                ..RetryConfig::default()
            });
        if let Some(endpoint) = &options.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        builder = match &options.encryption {
            Some(ServerSideEncryption::Aes256) => {
                let key: AmazonS3ConfigKey = "aws_server_side_encryption".parse().map_err(describe_error)?;
                builder.with_config(key, "AES256")
            }
            Some(ServerSideEncryption::Kms(key_id)) => builder.with_sse_kms_encryption(key_id),
            None => builder,
        };
        let store = PrefixStore::new(builder.build().map_err(describe_error)?, prefix);
        Ok(Self(Location::Shared(Arc::new(store), Some(versions.into()))))
    }

    /// Whether every node reads the same objects.
    pub fn is_shared(&self) -> bool {
        !matches!(self.0, Location::Private(..) | Location::PrivateStore(_))
    }

    pub(crate) fn get_version_lister(&self) -> Option<&VersionLister> {
        if let Location::Shared(_, lister) = &self.0 { lister.as_deref() } else { None }
    }

    /// Whether this is a private directory that nothing has been written to.
    pub(crate) fn is_unused(&self) -> bool {
        matches!(&self.0, Location::Private(directory, _) if !directory.exists())
    }

    /// Fails if the directory is a mount point whose file system is missing.
    pub(crate) async fn check_mount(&self) -> Result<(), ArchiveError> {
        let Location::Mounted(directory, ..) = &self.0 else { return Ok(()) };
        let path = directory.clone();
        match tokio::task::spawn_blocking(move || mounts::is_unused_mount_point(&path)).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(ArchiveError::Identity(format!(
                "{} is a mount point in /etc/fstab, and nothing is mounted there; check the mount",
                directory.display()
            ))),
            Err(error) => Err(describe_error(error)),
        }
    }

    /// Returns the file of the object at `path`, if the objects are in a directory.
    pub(crate) fn get_file_path(&self, path: &str) -> Option<PathBuf> {
        match &self.0 {
            Location::Shared(..) | Location::PrivateStore(_) => None,
            Location::Mounted(directory, prefix, _) => Some(directory.join(prefix).join(path)),
            Location::Private(directory, _) => Some(directory.join(path)),
        }
    }

    /// Deletes the temporary file of an interrupted upload to `path`, which the library neither lists nor deletes.
    pub(crate) async fn delete_partial_upload(&self, path: &str) -> std::io::Result<()> {
        let Some(file_path) = self.get_file_path(path) else {
            return Ok(());
        };
        match tokio::fs::remove_file(get_temporary_path(&file_path)).await {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub(crate) async fn get_store(&self) -> object_store::Result<&Arc<dyn ObjectStore>> {
        let describe = |reason: String| object_store::Error::Generic { store: "directory", source: reason.into() };
        match &self.0 {
            Location::Shared(store, _) | Location::PrivateStore(store) => Ok(store),
            Location::Mounted(.., store) | Location::Private(_, store) if let Some(store) = store.get() => Ok(store),
            Location::Mounted(directory, prefix, store) => {
                let directory = directory.clone();
                let opened = tokio::task::spawn_blocking(move || open_directory(&directory)).await?;
                let opened = opened.map_err(|error| describe(format!("{error}; check the mount")))?;
                Ok(store.get_or_init(|| Arc::new(PrefixStore::new(opened, prefix.as_str()))))
            }
            Location::Private(directory, store) => {
                SystemFileSystem.create_directories(directory).map_err(|error| describe(error.to_string()))?;
                let opened = open_directory(directory)?;
                Ok(store.get_or_init(|| Arc::new(opened)))
            }
        }
    }
}
