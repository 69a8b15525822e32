//! Where objects are kept.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use crate::ArchiveError;

/// The library's default of 30 s would fail the upload of one object below 25 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_RETRIES: usize = 4;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// How the bucket encrypts new objects.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ServerSideEncryption {
    /// SSE-S3: with keys that the store manages.
    Aes256,
    /// SSE-KMS: with this key id.
    Kms(String),
}

/// An S3-compatible bucket. Credentials are always explicit, so no metadata service is ever asked.
#[derive(Clone, Default)]
pub struct S3Options {
    /// The service's URL, unless it is Amazon S3. Plain HTTP is used only if the URL says so.
    pub endpoint: Option<String>,
    pub region: String,
    pub bucket: String,
    pub access_key_id: String,
    pub secret_access_key: String,
    /// Without it, the bucket's default applies.
    pub encryption: Option<ServerSideEncryption>,
}

/// An object store, and whether all nodes use the same one.
#[derive(Debug, Clone)]
pub struct Backend {
    pub store: Arc<dyn ObjectStore>,
    pub is_shared: bool,
}

fn describe_error(error: impl ToString) -> ArchiveError {
    ArchiveError::Config(error.to_string())
}

impl Backend {
    /// Uses `directory` on this node's own disk. It is not touched before the first object is written.
    pub fn new_private(directory: &Path) -> Result<Self, ArchiveError> {
        let prefix = object_store::path::Path::from_absolute_path(
            std::path::absolute(directory).map_err(describe_error)?,
        );
        let store = LocalFileSystem::new().with_fsync(true);
        Ok(Self {
            store: Arc::new(PrefixStore::new(store, prefix.map_err(describe_error)?)),
            is_shared: false,
        })
    }

    /// Uses `directory`, which all nodes mount. It must exist, so that a missing mount is noticed.
    pub fn new_directory(directory: &Path) -> Result<Self, ArchiveError> {
        let store = LocalFileSystem::new_with_prefix(directory).map_err(describe_error)?;
        Ok(Self {
            store: Arc::new(store.with_fsync(true)),
            is_shared: true,
        })
    }

    /// Uses a bucket. No request is sent yet.
    pub fn new_s3(options: &S3Options) -> Result<Self, ArchiveError> {
        let is_plain_http =
            (options.endpoint.as_ref()).is_some_and(|url| url.starts_with("http://"));
        let client = ClientOptions::new()
            .with_timeout(REQUEST_TIMEOUT)
            .with_allow_http(is_plain_http);
        let mut builder = AmazonS3Builder::new()
            .with_client_options(client)
            .with_region(&options.region)
            .with_bucket_name(&options.bucket)
            .with_access_key_id(&options.access_key_id)
            .with_secret_access_key(&options.secret_access_key)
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
                let key: AmazonS3ConfigKey = "aws_server_side_encryption"
                    .parse()
                    .map_err(describe_error)?;
                builder.with_config(key, "AES256")
            }
            Some(ServerSideEncryption::Kms(key_id)) => builder.with_sse_kms_encryption(key_id),
            None => builder,
        };
        Ok(Self {
            store: Arc::new(builder.build().map_err(describe_error)?),
            is_shared: true,
        })
    }

    /// Keeps all objects below `prefix`.
    pub fn with_prefix(self, prefix: &str) -> Self {
        let store = Arc::new(PrefixStore::new(self.store, prefix));
        Self { store, ..self }
    }
}
