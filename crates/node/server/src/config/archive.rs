//! The `[archive]` table.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_api::external::{build_store_client, parse_secure_url};
use cbb_archive::{ArchiveError, ArchiveOptions, Backend, S3Options, ServerSideEncryption};
use cbb_format::FleetId;
use serde::Deserialize;

use super::NodeConfigError;
use super::s3_credentials::CredentialFile;

const MAX_OBJECT_MIB: u32 = 1024;
const MAX_COMPRESSION_LEVEL: i32 = 19;

/// The `[archive]` table; see [`ArchiveOptions`]. Without `directory` and `s3`, data stays on the replicas.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    directory: Option<PathBuf>,
    s3: Option<S3Config>,
    mirror: Option<MirrorConfig>,
    /// Without an archive, recompresses old records on each replica. It saves disk, and is off
    /// because every replica then spends the CPU (`journal/decisions/storage-layout.md`).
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
    /// The same for `mirror`.
    #[serde(skip)]
    pub injected_mirror: Option<Backend>,
    #[serde(skip)]
    link_directory: Option<PathBuf>,
}

/// The `[archive.mirror]` table: a second store for the bundles of cases.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct MirrorConfig {
    directory: Option<PathBuf>,
    s3: Option<S3Config>,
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
    access_key_id: Option<String>,
    secret_access_key_file: Option<PathBuf>,
    credentials_file: Option<PathBuf>,
    #[serde(default)]
    encrypt: bool,
    kms_key_id: Option<String>,
}

impl S3Config {
    fn get_location(&self) -> (&Option<String>, &str, &str) {
        (&self.endpoint, &self.bucket, &self.prefix)
    }

    /// Reads the credentials once, so that a mistake is an error at the start.
    fn to_options(&self) -> Result<S3Options, String> {
        let credentials =
            match (self.access_key_id.clone(), self.secret_access_key_file.clone(), &self.credentials_file) {
                (Some(access_key_id), Some(path), None) => CredentialFile::SecretKey { path, access_key_id },
                (None, None, Some(path)) => CredentialFile::Json(path.clone()),
                _ => {
                    return Err("set either `access_key_id` and `secret_access_key_file`, or `credentials_file`".into());
                }
            };
        credentials.read_credential()?;
        let endpoint = self.endpoint.as_deref().map(parse_secure_url).transpose()?;
        Ok(S3Options {
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            bucket: self.bucket.clone(),
            credentials: Arc::new(credentials),
            http_client: build_store_client(endpoint.as_ref()).map_err(|error| error.to_string())?,
            encryption: (self.kms_key_id.clone().map(ServerSideEncryption::Kms))
                .or(self.encrypt.then_some(ServerSideEncryption::Aes256)),
        })
    }

    /// `key` names this table in an error.
    fn create_backend(&self, key: &str, fleet: FleetId) -> Result<Backend, ArchiveError> {
        let options = self.to_options().map_err(|cause| ArchiveError::Config(format!("`[{key}]`: {cause}")))?;
        Backend::new_s3(&options, &format!("{}/{fleet}", self.prefix))
    }
}

/// Checks the store of the table `key`, and resolves its relative paths against `base_directory`.
fn resolve_store(
    key: &str,
    directory: &mut Option<PathBuf>,
    s3: &mut Option<S3Config>,
    base_directory: &Path,
) -> Result<(), NodeConfigError> {
    let secret_files =
        s3.iter_mut().flat_map(|s3| s3.secret_access_key_file.iter_mut().chain(&mut s3.credentials_file));
    for path in directory.iter_mut().chain(secret_files) {
        *path = base_directory.join(&*path);
    }
    if directory.is_some() && s3.is_some() {
        return Err(NodeConfigError::for_key(
            &format!("{key}.directory"),
            format!("conflicts with `[{key}.s3]`; keep one"),
        ));
    }
    let endpoint = s3.as_ref().and_then(|s3| s3.endpoint.as_deref()).map(parse_secure_url);
    endpoint.transpose().map(drop).map_err(|cause| NodeConfigError::for_key(&format!("{key}.s3.endpoint"), cause))
}

impl ArchiveConfig {
    /// Checks the table, and resolves its relative paths against `base_directory`.
    pub(super) fn resolve(&mut self, base_directory: &Path, data_directory: &Path) -> Result<(), NodeConfigError> {
        self.link_directory = Some(data_directory.join("archive-links"));
        resolve_store("archive", &mut self.directory, &mut self.s3, base_directory)?;
        let refuse = |key: &str, message: String| Err(NodeConfigError::for_key(key, message));
        if let Some(MirrorConfig { directory, s3 }) = &mut self.mirror {
            resolve_store("archive.mirror", directory, s3, base_directory)?;
            let location = (&*directory, s3.as_ref().map(S3Config::get_location));
            if location == (&None, None) || location == (&self.directory, self.s3.as_ref().map(S3Config::get_location))
            {
                let message = "needs a `directory` or an `[archive.mirror.s3]` that differs from the archive's";
                return refuse("archive.mirror", message.into());
            }
        }
        if self.object_mib.is_some_and(|mib| mib.get() > MAX_OBJECT_MIB) {
            return refuse("archive.object_mib", format!("objects are built in memory; use at most {MAX_OBJECT_MIB}"));
        }
        if self.compression_level.is_some_and(|level| !(1..=MAX_COMPRESSION_LEVEL).contains(&level)) {
            return refuse("archive.compression_level", format!("use 1 to {MAX_COMPRESSION_LEVEL}"));
        }
        Ok(())
    }

    /// Whether the table has `[archive.mirror]`.
    pub fn has_mirror(&self) -> bool {
        self.mirror.is_some()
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
        s3.create_backend("archive.s3", fleet)
    }

    /// Returns the store of `[archive.mirror]`, if there is one.
    pub(crate) fn create_mirror_backend(&self, fleet: FleetId) -> Result<Option<Backend>, ArchiveError> {
        match &self.mirror {
            Some(MirrorConfig { s3: Some(s3), .. }) => s3.create_backend("archive.mirror.s3", fleet).map(Some),
            Some(MirrorConfig { directory: Some(path), .. }) => {
                Ok(Some(Backend::new_directory(path, &fleet.to_string())))
            }
            _ => Ok(self.injected_mirror.clone()),
        }
    }
}
