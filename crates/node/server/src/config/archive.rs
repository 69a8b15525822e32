//! The `[archive]` table.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cbb_api::external::parse_secure_url;
use cbb_archive::{ArchiveError, ArchiveOptions, Backend, S3Options, ServerSideEncryption};
use cbb_format::FleetId;
use serde::Deserialize;

use super::NodeConfigError;

const MAX_OBJECT_MIB: u32 = 1024;
const MAX_COMPRESSION_LEVEL: i32 = 19;

/// The `[archive]` table; see [`ArchiveOptions`]. Without `directory` and `s3`, data stays on the replicas.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    directory: Option<PathBuf>,
    s3: Option<S3Config>,
    /// Without an archive, recompresses old records on each replica. It saves disk, and is off
    /// because every replica then spends the CPU (`journal/storage-layout.md`).
    #[serde(default)]
    local_compaction: bool,
    hot_period_s: Option<u32>,
    interval_s: Option<NonZeroU32>,
    retention_interval_s: Option<NonZeroU32>,
    object_mib: Option<NonZeroU32>,
    compression_level: Option<i32>,
    #[serde(default)]
    injected_read_delay_ms: u32,
    /// The store of the deterministic simulation, which replaces `directory` and `s3`. No file can set it.
    #[serde(skip)]
    pub injected_backend: Option<Backend>,
    #[serde(skip)]
    link_directory: Option<PathBuf>,
}

/// The `[archive.s3]` table; see [`S3Options`].
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct S3Config {
    endpoint: Option<String>,
    region: String,
    bucket: String,
    #[serde(default)]
    prefix: String,
    access_key_id: String,
    secret_access_key_file: PathBuf,
    #[serde(default)]
    encrypt: bool,
    kms_key_id: Option<String>,
}

impl ArchiveConfig {
    /// Checks the table, and resolves its relative paths against `base_directory`.
    pub(super) fn resolve(&mut self, base_directory: &Path, data_directory: &Path) -> Result<(), NodeConfigError> {
        self.link_directory = Some(data_directory.join("archive-links"));
        let secret_file = self.s3.as_mut().map(|s3| &mut s3.secret_access_key_file);
        for path in self.directory.iter_mut().chain(secret_file) {
            *path = base_directory.join(&*path);
        }
        let refuse = |key: &str, message: String| Err(NodeConfigError::for_key(key, message));
        if self.directory.is_some() && self.s3.is_some() {
            return refuse("archive.directory", "conflicts with `[archive.s3]`; keep one".into());
        }
        if self.object_mib.is_some_and(|mib| mib.get() > MAX_OBJECT_MIB) {
            return refuse("archive.object_mib", format!("objects are built in memory; use at most {MAX_OBJECT_MIB}"));
        }
        if self.compression_level.is_some_and(|level| !(1..=MAX_COMPRESSION_LEVEL).contains(&level)) {
            return refuse("archive.compression_level", format!("use 1 to {MAX_COMPRESSION_LEVEL}"));
        }
        match self.s3.as_ref().and_then(|s3| s3.endpoint.as_deref()).map(parse_secure_url) {
            Some(Err(cause)) => refuse("archive.s3.endpoint", cause.to_string()),
            _ => Ok(()),
        }
    }

    /// Whether the nodes share the configured store.
    pub(crate) fn is_shared(&self) -> bool {
        self.injected_backend.as_ref().map_or(self.directory.is_some() || self.s3.is_some(), Backend::is_shared)
    }

    pub(crate) fn to_options(&self) -> ArchiveOptions {
        let defaults = ArchiveOptions::default();
        let convert = |seconds: u32| Duration::from_secs(seconds.into());
        let is_enabled = self.directory.is_some() || self.s3.is_some() || self.local_compaction;
        ArchiveOptions {
            hot_period: self.hot_period_s.map(convert).or(defaults.hot_period).filter(|_| is_enabled),
            interval: self.interval_s.map_or(defaults.interval, |seconds| convert(seconds.get())),
            retention_interval: (self.retention_interval_s)
                .map_or(defaults.retention_interval, |seconds| convert(seconds.get())),
            object_bytes: self.object_mib.map_or(defaults.object_bytes, |mib| (mib.get() as usize) << 20),
            compression_level: self.compression_level.unwrap_or(defaults.compression_level),
            injected_read_delay: Duration::from_millis(self.injected_read_delay_ms.into()),
            link_directory: self.link_directory.clone(),
        }
    }

    /// Each fleet has its own prefix, so that two clusters cannot mix their objects.
    pub(crate) fn create_backend(&self, data_directory: &Path, fleet: FleetId) -> Result<Backend, ArchiveError> {
        if let Some(backend) = &self.injected_backend {
            return Ok(backend.clone());
        }
        let Some(s3) = &self.s3 else {
            return match &self.directory {
                Some(directory) => Ok(Backend::new_directory(directory, &fleet.to_string())),
                None => Ok(Backend::new_private(data_directory.join("cold"))),
            };
        };
        let secret = cbb_api::read_secret_file(&s3.secret_access_key_file)
            .map_err(|error| ArchiveError::Config(format!("`archive.s3.secret_access_key_file`: {error}")))?;
        let options = S3Options {
            endpoint: s3.endpoint.clone(),
            region: s3.region.clone(),
            bucket: s3.bucket.clone(),
            access_key_id: s3.access_key_id.clone(),
            secret_access_key: secret.trim_start_matches('\u{feff}').trim().to_owned(),
            encryption: (s3.kms_key_id.clone().map(ServerSideEncryption::Kms))
                .or(s3.encrypt.then_some(ServerSideEncryption::Aes256)),
        };
        Backend::new_s3(&options, &format!("{}/{fleet}", s3.prefix))
    }
}
