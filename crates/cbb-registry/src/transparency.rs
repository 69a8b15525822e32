//! The agreed head of the transparency log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::CommandError;

/// The size and root of the log's Merkle tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHead {
    pub tree_size: u64,
    pub root_hash: [u8; 32],
    pub time: i64,
}

/// A change of the transparency log's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransparencyCommand {
    /// Replaces the head whose size is `expected_size` with a larger one.
    AdvanceHead { expected_size: u64, head: LogHead },
}

/// The replicated state of the transparency log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transparency {
    pub head: Option<Arc<LogHead>>,
}

impl Transparency {
    pub(crate) fn apply(&mut self, command: TransparencyCommand) -> Result<(), CommandError> {
        let TransparencyCommand::AdvanceHead {
            expected_size,
            head,
        } = command;
        let size = self.head.as_ref().map_or(0, |head| head.tree_size);
        if size != expected_size || head.tree_size <= size {
            return Err(CommandError::Conflict(format!(
                "the log has size {size} and cannot advance from {expected_size} to {}",
                head.tree_size
            )));
        }
        self.head = Some(Arc::new(head));
        Ok(())
    }
}
