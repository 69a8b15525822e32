//! Checks `read-entries` requests, and signs the statements about their entries.

use std::collections::BTreeMap;

use cbb_merkle::reading::{ReadRequest, ReadRequestError, ReadResponse};
use cbb_merkle::{Checkpoint, Note, Statement, VerifierKey, parse_log_scope};
use parking_lot::Mutex;

use crate::directory::describe_failure;
use crate::history::{History, MAX_JOURNAL_BYTES};
use crate::{DirectoryError, WitnessDirectory};

/// Why a request gets no statements.
#[derive(Debug, thiserror::Error)]
pub enum ReadEntriesError {
    /// The request is invalid.
    #[error(transparent)]
    Request(#[from] ReadRequestError),
    /// The request's checkpoint is not among the checkpoints that this witness has cosigned for that log.
    #[error("this witness has not cosigned the request's checkpoint while reading leaves")]
    NotCosigned,
    /// The witness was started with `--plain`.
    #[error("this witness reads no leaves; register its key without :reads-leaves")]
    Disabled,
    /// The witness's own files failed.
    #[error(transparent)]
    Directory(#[from] DirectoryError),
}

/// The open histories, by scope. The reader has a lock apart from the lock of the checkpoints, so reading leaves never
/// delays a cosignature.
#[derive(Default)]
pub(crate) struct Reader(Mutex<BTreeMap<String, History>>);

/// Returns the size of each cosigned checkpoint of the origins of `log_keys` in `scope`.
pub(crate) fn list_cosigned_sizes(
    directory: &WitnessDirectory,
    log_keys: &[VerifierKey],
    scope: &str,
) -> Result<BTreeMap<String, u64>, DirectoryError> {
    let mut sizes = BTreeMap::new();
    for origin in log_keys.iter().map(VerifierKey::name).filter(|origin| parse_log_scope(origin) == scope) {
        if let Some(note) = directory.read_checkpoint(origin)? {
            sizes.insert(origin.to_owned(), note.text.parse::<Checkpoint>()?.size);
        }
    }
    Ok(sizes)
}

impl Reader {
    /// Handles the body of a `read-entries` request. It blocks until the new state is durable.
    pub fn read_entries(
        &self,
        directory: &WitnessDirectory,
        log_keys: &[VerifierKey],
        body: &[u8],
    ) -> Result<ReadResponse, ReadEntriesError> {
        let (ReadRequest { note, batch }, origin) = ReadRequest::decode(body, log_keys)?;
        let note: Note = note.parse().map_err(ReadRequestError::from)?;
        let checkpoint: Checkpoint = note.text.parse().map_err(ReadRequestError::from)?;
        let (signer, scope) = (directory.get_signer(), parse_log_scope(origin));
        let is_cosigned = checkpoint.origin == origin && matches!(note.verify_key(signer.verifier_key()), Ok(Some(_)));
        let sizes = directory.read_baseline(scope)?.filter(|_| is_cosigned).ok_or(ReadEntriesError::NotCosigned)?;
        batch.as_ref().map(|batch| batch.verify(&checkpoint)).transpose()?;

        let (mut histories, path) = (self.0.lock(), directory.get_history_path(scope));
        // The history returns to the map only after success, so an error discards changes that are not durable.
        let mut history = match histories.remove(scope) {
            Some(history) => history,
            None => {
                History::open(directory.platform.file_system.clone(), path.clone()).map_err(describe_failure(&path))?
            }
        };
        let (time_s, mut statements) = (directory.get_time().as_second().max(0), Vec::new());
        if let Some(batch) = batch {
            // A restore can abandon entries that were cosigned and not yet read.
            if history.get_read_size(origin).is_none()
                && (list_cosigned_sizes(directory, log_keys, scope)?.iter())
                    .any(|(other, &size)| other != origin && history.get_read_size(other).unwrap_or(0) < size)
            {
                history.record_unread_entry(time_s);
            }
            statements = history.read_batch(origin, &batch, time_s).map_err(describe_failure(&path))?;
            history.compact_journal(MAX_JOURNAL_BYTES).map_err(describe_failure(&path))?;
        }
        let read_size = history.find_next_index(origin);
        histories.insert(scope.to_owned(), history);
        drop(histories);
        let statements = statements.into_iter().map(|(index, statement)| (index, statement.sign(signer, scope)));
        let baseline = Statement::Baseline { sizes: sizes.into_iter().collect() }.sign(signer, scope);
        Ok(ReadResponse { baseline, read_size, statements: statements.collect() })
    }
}
