//! The settings of an S3 bucket.

use object_store::aws::AwsCredentialProvider;

pub(crate) const MAX_RETRIES: usize = 4;

/// How the bucket encrypts new objects.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ServerSideEncryption {
    /// SSE-S3: with keys that the store manages.
    Aes256,
    /// SSE-KMS: with this key id.
    Kms(String),
}

/// An S3-compatible bucket. Credentials are always explicit, so no metadata service is ever asked.
#[derive(Clone)]
pub struct S3Options {
    /// The service's URL, unless it is Amazon S3. Plain HTTP is used only if the URL says so.
    pub endpoint: Option<String>,
    pub region: String,
    pub bucket: String,
    /// Asked before each request.
    pub credentials: AwsCredentialProvider,
    /// A client without timeouts.
    pub http_client: reqwest::Client,
    /// Without it, the bucket's default applies.
    pub encryption: Option<ServerSideEncryption>,
}
