//! A witness for a party outside the operator, such as an insurer (c2sp.org/tlog-witness).
//!
//! It remembers the latest checkpoint of each log, and cosigns a new one only with a proof that it
//! extends the old. Separately it reads the log's leaves and rosters, and signs which of them were
//! the first for their sequences and periods. It sees no event.

mod directory;
mod history;
mod leaf_store;
mod reader;
mod reply;
mod roster_history;
mod server;
mod witness;

pub use directory::{DirectoryError, Report, ReportKind, WitnessDirectory};
pub use reader::ReadEntriesError;
pub use reply::HttpReply;
pub use server::serve_witness;
pub use witness::{AddCheckpointError, Witness, WitnessKind};
