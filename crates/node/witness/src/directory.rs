//! A witness's files: its key, the latest checkpoint of each log, its reports, and what it has read.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cbb_crypto::sha256;
use cbb_merkle::{KeyKind, Note, NoteError, NoteSigner};
use cbb_platform::{File, OpenMode, Platform};
use serde::{Deserialize, Serialize};

const KEY_FILE: &str = "key.json";
const CHECKPOINT_DIRECTORY: &str = "checkpoints";
const HISTORY_DIRECTORY: &str = "histories";
const BASELINE_FILE: &str = "baseline.json";
const LOCK_FILE: &str = "lock";
const REPORT_DIRECTORY: &str = "reports";
/// Anybody can replay signed checkpoints, so each kind of report has its own limit.
const MAX_REPORTS_PER_KIND: usize = 1000;

/// A witness's directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    /// A file cannot be read or written, or is damaged.
    #[error("{path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    /// The directory has no key.
    #[error("{0} has no witness key; create one with `cbb witness init`")]
    NotInitialized(PathBuf),
    /// The directory's key has another name.
    #[error("{path} already holds the key of witness {name:?}")]
    OtherName { path: PathBuf, name: String },
    /// Two processes with one key could cosign two views of a log.
    #[error("another witness is running in {0}")]
    Locked(PathBuf),
    /// The name cannot be part of a key.
    #[error(transparent)]
    Name(#[from] NoteError),
}

pub(crate) fn describe_failure<E: Into<io::Error>>(path: &Path) -> impl FnOnce(E) -> DirectoryError {
    move |cause| DirectoryError::File { path: path.to_owned(), cause: cause.into() }
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    name: String,
    #[serde(with = "hex::serde")]
    seed: [u8; 32],
}

/// What a refused checkpoint shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReportKind {
    /// The log signed two roots for one size. The report proves it to anybody.
    Rewritten,
    /// A larger checkpoint came with a proof that does not verify.
    Inconsistent,
    /// A smaller checkpoint arrived. A delayed or replayed request looks the same.
    RolledBack,
}

/// A validly signed checkpoint that the witness refused.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    /// When it arrived, by the witness's clock.
    pub time: jiff::Timestamp,
    /// The log.
    pub origin: String,
    /// What it shows.
    pub kind: ReportKind,
    /// The cause, in one sentence.
    pub detail: String,
    /// The latest checkpoint that the witness had cosigned, as a signed note.
    pub cosigned_checkpoint: Option<String>,
    /// The refused `add-checkpoint` request.
    pub request: String,
}

/// An initialized directory.
pub struct WitnessDirectory {
    pub(crate) platform: Platform,
    path: PathBuf,
    signer: NoteSigner,
}

impl WitnessDirectory {
    /// Creates the directory with a new key named `name`, or opens it if it has such a key.
    pub fn create(platform: &Platform, path: &Path, name: &str) -> Result<Self, DirectoryError> {
        match Self::open(platform, path) {
            Ok(directory) if directory.signer.verifier_key().name() != name => {
                return Err(DirectoryError::OtherName {
                    path: path.to_owned(),
                    name: directory.signer.verifier_key().name().to_owned(),
                });
            }
            Err(DirectoryError::NotInitialized(_)) => {}
            result => return result,
        }
        let key = KeyFile { name: name.to_owned(), seed: platform.generate_random() };
        NoteSigner::new(name, KeyKind::Witness, &key.seed)?;
        for subdirectory in [CHECKPOINT_DIRECTORY, REPORT_DIRECTORY] {
            platform.file_system.create_directories(&path.join(subdirectory)).map_err(describe_failure(path))?;
        }
        let (_lock, key_path) = (lock_directory(platform, path)?, path.join(KEY_FILE));
        if read_optional_file(platform, &key_path)?.is_none() {
            let bytes = serde_json::to_vec(&key).map_err(describe_failure(path))?;
            platform.file_system.replace_file(&key_path, &bytes).map_err(describe_failure(path))?;
        }
        Self::create(platform, path, name)
    }

    /// Opens a directory that [`Self::create`] has made.
    pub fn open(platform: &Platform, path: &Path) -> Result<Self, DirectoryError> {
        let key_path = path.join(KEY_FILE);
        let bytes =
            read_optional_file(platform, &key_path)?.ok_or_else(|| DirectoryError::NotInitialized(path.to_owned()))?;
        // The parser's message could quote the secret.
        let key: KeyFile = serde_json::from_str(&bytes)
            .map_err(|_| io::Error::other("the key file is damaged"))
            .map_err(describe_failure(&key_path))?;
        Ok(Self {
            platform: platform.clone(),
            path: path.to_owned(),
            signer: NoteSigner::new(&key.name, KeyKind::Witness, &key.seed)?,
        })
    }

    /// Returns the witness's key.
    pub fn get_signer(&self) -> &NoteSigner {
        &self.signer
    }

    /// Excludes other processes for as long as the returned file is open.
    pub(crate) fn lock(&self) -> Result<Arc<dyn File>, DirectoryError> {
        lock_directory(&self.platform, &self.path)
    }

    pub(crate) fn get_time(&self) -> jiff::Timestamp {
        jiff::Timestamp::from_nanosecond(self.platform.clock.get_wall_time().into())
            .expect("every i64 of nanoseconds is in range")
    }

    /// Returns the directory with what the witness has read of the logs of `scope`.
    pub(crate) fn get_history_path(&self, scope: &str) -> PathBuf {
        self.path.join(HISTORY_DIRECTORY).join(sha256(&[scope.as_bytes()]).to_string())
    }

    /// Returns the size that each origin of `scope` had when the witness began to read leaves.
    pub(crate) fn read_baseline(&self, scope: &str) -> Result<Option<BTreeMap<String, u64>>, DirectoryError> {
        let path = self.get_history_path(scope).join(BASELINE_FILE);
        let text = read_optional_file(&self.platform, &path)?;
        text.map(|text| serde_json::from_str(&text).map_err(describe_failure(&path))).transpose()
    }

    /// Durably stores the result of [`Self::read_baseline`].
    pub(crate) fn write_baseline(&self, scope: &str, sizes: &BTreeMap<String, u64>) -> Result<(), DirectoryError> {
        let (path, files) = (self.get_history_path(scope), &self.platform.file_system);
        let bytes = serde_json::to_vec(sizes).map_err(describe_failure(&path))?;
        let result =
            files.create_directories(&path).and_then(|()| files.replace_file(&path.join(BASELINE_FILE), &bytes));
        result.map_err(describe_failure(&path))
    }

    fn get_checkpoint_path(&self, origin: &str) -> PathBuf {
        self.path.join(CHECKPOINT_DIRECTORY).join(sha256(&[origin.as_bytes()]).to_string())
    }

    /// Returns the latest cosigned checkpoint of `origin`, after checking the witness's own signature.
    pub fn read_checkpoint(&self, origin: &str) -> Result<Option<Note>, DirectoryError> {
        let path = self.get_checkpoint_path(origin);
        let parse_note = |text: String| {
            let note = text
                .parse::<Note>()
                .ok()
                .filter(|note| matches!(note.verify_key(self.signer.verifier_key()), Ok(Some(_))));
            note.ok_or_else(|| describe_failure(&path)(io::Error::other("the checkpoint is damaged")))
        };
        read_optional_file(&self.platform, &path)?.map(parse_note).transpose()
    }

    /// Durably replaces the latest cosigned checkpoint of `origin`.
    pub(crate) fn write_checkpoint(&self, origin: &str, note: &Note) -> Result<(), DirectoryError> {
        let path = self.get_checkpoint_path(origin);
        self.platform.file_system.replace_file(&path, note.to_string().as_bytes()).map_err(describe_failure(&path))
    }

    fn list_report_names(&self) -> Result<Vec<String>, DirectoryError> {
        let path = self.path.join(REPORT_DIRECTORY);
        let names = self.platform.file_system.list_directory(&path).map_err(describe_failure(&path))?;
        Ok(names.into_iter().filter(|name| name.ends_with(".json")).collect())
    }

    /// Stores `report`, unless one of its kind exists for `checkpoint_text` or the limit is reached.
    pub(crate) fn write_report(&self, report: &Report, checkpoint_text: &str) -> Result<(), DirectoryError> {
        let prefix = format!("{:?}-", report.kind);
        let name = format!("{prefix}{}.json", sha256(&[checkpoint_text.as_bytes()]));
        // Superseded reports must not keep out a new one.
        for name in self.list_report_names()?.iter().filter(|name| name.starts_with(&prefix)) {
            if self.read_report(name)?.is_none() {
                let path = self.path.join(REPORT_DIRECTORY).join(name);
                self.platform.file_system.remove_file(&path).map_err(describe_failure(&path))?;
            }
        }
        let names = self.list_report_names()?;
        if names.contains(&name)
            || names.iter().filter(|name| name.starts_with(&prefix)).count() >= MAX_REPORTS_PER_KIND
        {
            return Ok(());
        }
        tracing::error!(origin = report.origin, detail = report.detail, "refused a checkpoint");
        let path = self.path.join(REPORT_DIRECTORY).join(name);
        let bytes = serde_json::to_vec_pretty(report).map_err(describe_failure(&path))?;
        self.platform.file_system.replace_file(&path, &bytes).map_err(describe_failure(&path))
    }

    /// Returns the reports, oldest first.
    pub fn list_reports(&self) -> Result<Vec<Report>, DirectoryError> {
        let mut reports: Vec<Report> = Vec::new();
        for name in self.list_report_names()? {
            reports.extend(self.read_report(&name)?);
        }
        reports.sort_by_key(|report| report.time);
        Ok(reports)
    }

    /// Returns `None` for a smaller checkpoint that was only a delayed request, as the log has since
    /// continued from the cosigned one.
    fn read_report(&self, name: &str) -> Result<Option<Report>, DirectoryError> {
        let path = self.path.join(REPORT_DIRECTORY).join(name);
        let bytes = self.platform.file_system.read_file(&path).map_err(describe_failure(&path))?;
        let report: Report = serde_json::from_slice(&bytes).map_err(describe_failure(&path))?;
        let is_superseded = report.kind == ReportKind::RolledBack
            && self.read_checkpoint(&report.origin)?.as_ref().map(Note::to_string) != report.cosigned_checkpoint;
        Ok((!is_superseded).then_some(report))
    }
}

fn lock_directory(platform: &Platform, path: &Path) -> Result<Arc<dyn File>, DirectoryError> {
    let file = platform.file_system.open(&path.join(LOCK_FILE), OpenMode::Write).map_err(describe_failure(path))?;
    let is_locked = file.try_lock().map_err(describe_failure(path))?;
    is_locked.then_some(file).ok_or_else(|| DirectoryError::Locked(path.to_owned()))
}

fn read_optional_file(platform: &Platform, path: &Path) -> Result<Option<String>, DirectoryError> {
    match platform.file_system.read_file(path).and_then(|bytes| String::from_utf8(bytes).map_err(io::Error::other)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(describe_failure(path)),
    }
}
