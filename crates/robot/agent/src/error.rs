use std::io;
use std::path::PathBuf;
use std::time::Duration;

use cbb_client::{ClientError, RecordError, SourceError};

/// A failure of the agent or of one of its clients.
#[derive(Debug, thiserror::Error)]
pub enum AgentError {
    /// The robot directory or its spool cannot be used.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The robot library refused the event.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// The agent answered a request with this error.
    #[error("{0}")]
    Refused(String),
    /// The agent refused an event for lack of space, with this error.
    #[error("{0}")]
    AgentOverflow(String),
    /// The agent's socket cannot be bound or connected to.
    #[error("cannot use the agent socket {path:?}: {cause}")]
    Socket {
        /// The path of the socket.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The agent is stalled or absent, and the client's buffer is full. The event is counted.
    #[error("the agent is not reading and the send buffer is full: limit_bytes={limit_bytes}")]
    SendBufferFull {
        /// The size of the buffer.
        limit_bytes: usize,
    },
    /// No agent listens, and none is known to expect this client, so a buffered event could be lost unnoticed.
    /// The event is counted.
    #[error(
        "no agent is reachable, and the recorder's registration has expired or was never answered; \
         a container must mount the socket's directory, and that directory must outlast the agent"
    )]
    NotRegistered,
    /// The description of a source is invalid.
    #[error(transparent)]
    Source(#[from] SourceError),
    /// The child of a `fork` has neither the recorder's threads nor a connection of its own.
    #[error("the recorder belongs to process_id={0}; after a fork, connect to an agent in the child")]
    ForkedProcess(u32),
    /// The operation did not finish in time.
    #[error("the recorder did not answer within timeout={0:?}")]
    Timeout(Duration),
    /// Reading the input, writing the output or starting a thread failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl AgentError {
    /// Whether a valid event was refused for lack of space or of an agent. Its span is marked incomplete.
    pub fn is_overflow(&self) -> bool {
        match self {
            Self::Record(error) => error.is_overflow(),
            Self::SendBufferFull { .. } | Self::NotRegistered | Self::AgentOverflow(_) => true,
            _ => false,
        }
    }
}
