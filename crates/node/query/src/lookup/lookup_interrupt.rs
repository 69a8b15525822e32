//! Why an index lookup must fetch data asynchronously and then run again.

use cbb_causality::StatementKind;
use cbb_format::ChainRange;
use cbb_storage::SearchInterrupt;

/// Why an index lookup must run again.
pub(crate) enum LookupInterrupt {
    Index(SearchInterrupt),
    /// It needs [`Service::fetch_seal`] at this sequence, as for an archived block or a restart.
    MissingSeal(u64),
    /// It needs [`Service::fetch_statements`], as for an archived block.
    MissingStatements(StatementRequest),
    /// It needs [`Service::fetch_prefix`] up to this sequence, as for a window with the robot's first start.
    MissingPrefix(u64),
}

impl From<SearchInterrupt> for LookupInterrupt {
    fn from(interrupt: SearchInterrupt) -> Self {
        Self::Index(interrupt)
    }
}

/// The entries of a block, and which of them are needed.
pub(crate) type StatementRequest = (ChainRange, StatementKind);
