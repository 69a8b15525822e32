//! Checks, stores and cosigns checkpoints.

use std::sync::Arc;

use cbb_merkle::reading::ReadResponse;
use cbb_merkle::witness::{AddCheckpoint, Refusal};
use cbb_merkle::{
    Checkpoint, LogPolicy, Note, NoteError, NoteSignature, NoteSigner, PolicyError, VerifierKey, parse_log_scope,
};
use parking_lot::Mutex;

use crate::reader::{Reader, list_cosigned_sizes};
use crate::{DirectoryError, ReadEntriesError, Report, ReportKind, WitnessDirectory};

/// Why a request gets no cosignature.
#[derive(Debug, thiserror::Error)]
pub enum AddCheckpointError {
    /// The body is not an `add-checkpoint` request.
    #[error(transparent)]
    Malformed(#[from] NoteError),
    /// The witness has no key for the origin.
    #[error("this witness does not know the log {0:?}")]
    UnknownOrigin(String),
    /// No trusted key of the origin signed the checkpoint.
    #[error(transparent)]
    Untrusted(#[from] PolicyError),
    /// The checkpoint is not shown to extend the cosigned one.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The witness's own files failed.
    #[error(transparent)]
    Directory(#[from] DirectoryError),
}

/// What a witness checks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WitnessKind {
    /// The witness also reads the log's leaves and rosters, and so detects history that is logged a second time.
    ReadsLeaves,
    /// It only checks that each checkpoint extends the last, as any C2SP witness does.
    CheckpointsOnly,
}

/// A running witness. It holds its directory's lock.
pub struct Witness {
    directory: WitnessDirectory,
    logs: LogPolicy,
    /// Makes each check and its write one step; otherwise an older checkpoint could replace a newer.
    directory_lock: Mutex<Arc<dyn cbb_platform::File>>,
    /// `None` for [`WitnessKind::CheckpointsOnly`].
    reader: Option<Reader>,
}

impl Witness {
    /// Witnesses the logs of `log_keys`, whose names are their origins.
    pub fn new(
        directory: WitnessDirectory,
        log_keys: Vec<VerifierKey>,
        kind: WitnessKind,
    ) -> Result<Self, DirectoryError> {
        let directory_lock = Mutex::new(directory.lock()?);
        let reader = (kind == WitnessKind::ReadsLeaves).then(Reader::default);
        Ok(Self { directory, logs: LogPolicy { log_keys, ..LogPolicy::default() }, directory_lock, reader })
    }

    pub(crate) fn get_signer(&self) -> &NoteSigner {
        self.directory.get_signer()
    }

    /// Handles the body of a `read-entries` request. It blocks until the new state is durable.
    pub fn read_entries(&self, body: &[u8]) -> Result<ReadResponse, ReadEntriesError> {
        self.reader.as_ref().ok_or(ReadEntriesError::Disabled)?.read_entries(&self.directory, &self.logs.log_keys, body)
    }

    /// Fixes which entries are from before this witness read leaves: those that it cosigned earlier, or else those of
    /// its first `checkpoint`. A log that delays its first `read-entries` request cannot move that boundary.
    fn initialize_baseline(&self, checkpoint: &Checkpoint) -> Result<(), DirectoryError> {
        let scope = parse_log_scope(&checkpoint.origin);
        if self.reader.is_none() || self.directory.read_baseline(scope)?.is_some() {
            return Ok(());
        }
        let mut sizes = list_cosigned_sizes(&self.directory, &self.logs.log_keys, scope)?;
        sizes.entry(checkpoint.origin.clone()).or_insert(checkpoint.size);
        self.directory.write_baseline(scope, &sizes)
    }

    /// Returns the latest cosigned checkpoint of the log whose origin has the SHA-256 digest `origin_hash`, in hex.
    pub fn read_checkpoint(&self, origin_hash: &str) -> Result<Option<Note>, DirectoryError> {
        let mut origins = self.logs.log_keys.iter().map(VerifierKey::name);
        let origin = origins.find(|origin| cbb_crypto::sha256(&[origin.as_bytes()]).to_string() == origin_hash);
        origin.map_or(Ok(None), |origin| self.directory.read_checkpoint(origin))
    }

    /// Handles the body of an `add-checkpoint` request. It blocks until the new state is durable.
    pub fn add_checkpoint(&self, body: &str) -> Result<NoteSignature, AddCheckpointError> {
        let mut request: AddCheckpoint = body.parse()?;
        let origin = request.note.text.parse::<Checkpoint>()?.origin;
        if self.logs.log_keys.iter().all(|key| key.name() != origin) {
            return Err(AddCheckpointError::UnknownOrigin(origin));
        }
        let checkpoint = self.logs.verify_checkpoint(&request.note)?.checkpoint;
        // Only verified lines are stored, so a caller cannot damage the state or fill the disk.
        let find_line = |key| request.note.signatures.iter().find(|line| line.names_key(key)).cloned();
        request.note.signatures =
            self.logs.log_keys.iter().filter(|key| key.name() == origin).filter_map(find_line).collect();

        let _guard = self.directory_lock.lock();
        let cosigned_note = self.directory.read_checkpoint(&origin)?;
        let cosigned = cosigned_note.as_ref().map(|note| note.text.parse()).transpose()?;
        let time = self.directory.get_time();
        if let Err(refusal) = request.check_extension(&checkpoint, cosigned.as_ref()) {
            let kind = match refusal {
                Refusal::OldSizeTooLarge { .. } | Refusal::WrongOldSize { .. } => {
                    return Err(refusal.into());
                }
                // Every tree extends itself and the empty one, so only the caller's proof is wrong.
                Refusal::Inconsistent { size, cosigned_size, .. } if cosigned_size == size || cosigned_size == 0 => {
                    return Err(refusal.into());
                }
                Refusal::Rewritten { .. } => ReportKind::Rewritten,
                Refusal::Inconsistent { .. } => ReportKind::Inconsistent,
                Refusal::RolledBack { .. } => ReportKind::RolledBack,
            };
            let cosigned_checkpoint = cosigned_note.as_ref().map(Note::to_string);
            let report = Report {
                time,
                origin,
                kind,
                detail: refusal.to_string(),
                cosigned_checkpoint,
                request: request.to_string(),
            };
            self.directory.write_report(&report, &request.note.text)?;
            return Err(refusal.into());
        }
        self.initialize_baseline(&checkpoint)?;
        let cosignature = self.directory.get_signer().sign_text(&request.note.text, time.as_second().max(0) as u64);
        request.note.signatures.push(cosignature.clone());
        self.directory.write_checkpoint(&origin, &request.note)?;
        Ok(cosignature)
    }
}
