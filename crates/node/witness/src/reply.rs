//! The HTTP status and body of each outcome, without any socket.

use cbb_merkle::reading::{READ_ENTRIES_PATH, ReadRequestError};
use cbb_merkle::witness::{ADD_CHECKPOINT_PATH, Refusal, SIZE_CONTENT_TYPE};

use crate::{AddCheckpointError, DirectoryError, ReadEntriesError, Witness};

/// A witness's answer to a request.
#[derive(Debug, Clone)]
pub struct HttpReply {
    /// The HTTP status code.
    pub status: u16,
    /// The media type of `body`.
    pub content_type: &'static str,
    /// The body.
    pub body: Vec<u8>,
}

impl HttpReply {
    pub(crate) fn from_text(status: u16, text: String) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: text.into_bytes() }
    }
}

impl Witness {
    /// Handles a `POST` to `path`, which is relative to the submission prefix. It blocks until the new state is durable.
    pub fn handle_post(&self, path: &str, body: &[u8]) -> HttpReply {
        match path {
            ADD_CHECKPOINT_PATH => match str::from_utf8(body).map(|body| self.add_checkpoint(body)) {
                Ok(Ok(cosignature)) => HttpReply::from_text(200, cosignature.to_string()),
                Ok(Err(error)) => error.into(),
                Err(error) => HttpReply::from_text(400, format!("{error}\n")),
            },
            READ_ENTRIES_PATH => self.read_entries(body).map_or_else(HttpReply::from, |response| {
                let body = postcard::to_stdvec(&response).expect("serializing into a vector cannot fail");
                HttpReply { status: 200, content_type: "application/octet-stream", body }
            }),
            _ => HttpReply::from_text(404, String::new()),
        }
    }
}

impl From<DirectoryError> for HttpReply {
    fn from(error: DirectoryError) -> Self {
        tracing::error!(%error, "cannot use the witness's directory");
        Self::from_text(500, String::new())
    }
}

impl From<ReadEntriesError> for HttpReply {
    fn from(error: ReadEntriesError) -> Self {
        let status = match error {
            ReadEntriesError::Directory(error) => return error.into(),
            ReadEntriesError::Disabled => 404,
            ReadEntriesError::NotCosigned | ReadEntriesError::Request(ReadRequestError::Untrusted) => 403,
            ReadEntriesError::Request(ReadRequestError::Malformed(_)) => 400,
            ReadEntriesError::Request(ReadRequestError::NotIncluded(_) | ReadRequestError::WrongLeaves(_)) => 422,
        };
        Self::from_text(status, format!("{error}\n"))
    }
}

impl From<AddCheckpointError> for HttpReply {
    fn from(error: AddCheckpointError) -> Self {
        let status = match error {
            AddCheckpointError::Directory(error) => return error.into(),
            AddCheckpointError::Malformed(_) | AddCheckpointError::Refused(Refusal::OldSizeTooLarge { .. }) => 400,
            AddCheckpointError::UnknownOrigin(_) => 404,
            AddCheckpointError::Untrusted(_) => 403,
            AddCheckpointError::Refused(Refusal::Inconsistent { .. }) => 422,
            AddCheckpointError::Refused(Refusal::Rewritten { old_size, size }) if old_size == size => 422,
            AddCheckpointError::Refused(
                Refusal::WrongOldSize { cosigned_size, .. }
                | Refusal::RolledBack { cosigned_size, .. }
                | Refusal::Rewritten { size: cosigned_size, .. },
            ) => {
                return Self { content_type: SIZE_CONTENT_TYPE, ..Self::from_text(409, format!("{cosigned_size}\n")) };
            }
        };
        Self::from_text(status, format!("{error}\n"))
    }
}
