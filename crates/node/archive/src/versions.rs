//! S3's `ListObjectVersions`, for which `object_store` has no call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cbb_storage::cold::ObjectName;
use http::StatusCode;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequestBody};
use object_store::path::Path;
use serde::Deserialize;
use url::Url;

use crate::s3_options::MAX_RETRIES;
use crate::{ArchiveError, S3Options};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    next_key_marker: String,
    next_version_id_marker: String,
    #[serde(rename = "Version")]
    versions: Vec<Version>,
    #[serde(rename = "DeleteMarker")]
    delete_markers: Vec<Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    is_latest: bool,
    last_modified: jiff::Timestamp,
}

/// The versions below a prefix.
#[derive(Default)]
pub(crate) struct VersionListing {
    /// The path of each object that is not deleted, and its time of modification in seconds.
    pub current: BTreeMap<String, i64>,
    /// What a delete marker or an overwrite has made noncurrent, by path and then newest first.
    pub noncurrent: Vec<ObjectName>,
}

/// Lists the versions of a bucket's objects.
#[derive(Debug)]
pub(crate) struct VersionLister {
    client: HttpClient,
    credentials: AwsCredentialProvider,
    region: String,
    bucket_url: Url,
    /// The start of every key of the archive.
    key_prefix: String,
}

impl VersionLister {
    pub fn new(options: &S3Options, client: HttpClient, prefix: &str) -> Result<Self, ArchiveError> {
        let endpoint =
            options.endpoint.clone().unwrap_or_else(|| format!("https://s3.{}.amazonaws.com", options.region));
        let bucket_url = Url::parse(&format!("{}/{}", endpoint.trim_end_matches('/'), options.bucket));
        Ok(Self {
            client,
            credentials: options.credentials.clone(),
            region: options.region.clone(),
            bucket_url: bucket_url.map_err(|error| ArchiveError::Config(format!("the bucket's URL: {error}")))?,
            key_prefix: Path::from(prefix).parts().map(|part| format!("{}/", part.as_ref())).collect(),
        })
    }

    async fn send_request(&self, url: &Url) -> anyhow::Result<(StatusCode, Bytes)> {
        let mut request = http::Request::get(url.as_str()).body(HttpRequestBody::empty())?;
        let credential = self.credentials.get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut request, None)?;
        let response = self.client.execute(request).await?;
        Ok((response.status(), response.into_body().bytes().await?))
    }

    async fn send_with_retries(&self, url: &Url) -> anyhow::Result<(StatusCode, Bytes)> {
        let is_transient = |status: StatusCode| matches!(status.as_u16(), 408 | 429 | 500 | 502..);
        for retry_count in 0..MAX_RETRIES {
            match self.send_request(url).await {
                Ok(reply) if !is_transient(reply.0) => return Ok(reply),
                _ => tokio::time::sleep(FIRST_RETRY_DELAY * (1 << retry_count)).await,
            }
        }
        self.send_request(url).await
    }

    /// Returns the page after the key and the version id of `markers`, or nothing without the permission.
    async fn read_page(&self, prefix: &str, markers: &[String; 2]) -> anyhow::Result<Option<Page>> {
        let mut url = self.bucket_url.clone();
        let parameters = ["key-marker", "version-id-marker"].into_iter().zip(markers);
        (url.query_pairs_mut().extend_pairs([("versions", ""), ("prefix", &format!("{}{prefix}", self.key_prefix))]))
            .extend_pairs(parameters.filter(|(_, marker)| !marker.is_empty()));
        match self.send_with_retries(&url).await? {
            (StatusCode::OK, body) => Ok(Some(quick_xml::de::from_reader(&body[..])?)),
            (StatusCode::FORBIDDEN, _) => Ok(None),
            // A store without the call has no versions.
            (StatusCode::NOT_IMPLEMENTED | StatusCode::METHOD_NOT_ALLOWED, _) => Ok(Some(Page::default())),
            (status, body) => anyhow::bail!("status {status}: {}", String::from_utf8_lossy(&body)),
        }
    }

    /// Returns the number of delete markers in the first page of the paths that start with `prefix`.
    pub async fn count_first_deletions(&self, prefix: &str) -> anyhow::Result<usize> {
        Ok(self.read_page(prefix, &Default::default()).await?.map_or(0, |page| page.delete_markers.len()))
    }

    /// Returns the versions whose paths start with `prefix` and sort after `start`, or nothing without the permission.
    pub async fn list_versions(&self, prefix: &str, start: Option<&str>) -> anyhow::Result<Option<VersionListing>> {
        let get_key = |path: &str| format!("{}{path}", self.key_prefix);
        let (mut listing, mut deleted_keys) = (VersionListing::default(), BTreeSet::new());
        let mut markers = [start.map(get_key).unwrap_or_default(), String::new()];
        loop {
            let Some(page) = self.read_page(prefix, &markers).await? else { return Ok(None) };
            deleted_keys
                .extend(page.delete_markers.into_iter().filter(|marker| marker.is_latest).map(|marker| marker.key));
            for Version { key, version_id, is_latest, last_modified } in page.versions {
                let Some(path) = key.strip_prefix(&self.key_prefix).filter(|path| Some(*path) > start) else {
                    continue;
                };
                if is_latest {
                    listing.current.entry(path.to_owned()).or_insert(last_modified.as_second());
                }
                // SeaweedFS always calls the version from before versioning the latest.
                if !is_latest || version_id == "null" {
                    listing.noncurrent.push(ObjectName { path: path.to_owned(), version: Some(version_id) });
                }
            }
            if !page.is_truncated {
                listing.current.retain(|path, _| !deleted_keys.contains(&get_key(path)));
                return Ok(Some(listing));
            }
            let next_markers = [page.next_key_marker, page.next_version_id_marker];
            anyhow::ensure!(next_markers != markers, "the listing does not advance beyond markers={markers:?}");
            markers = next_markers;
        }
    }
}
