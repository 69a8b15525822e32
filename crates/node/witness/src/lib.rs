//! A witness for a party outside the operator, such as an insurer (c2sp.org/tlog-witness).
//!
//! It remembers the latest checkpoint of each log, and cosigns a new one only with a proof that it
//! extends the old. It sees no recorded data.

mod directory;
mod server;
mod witness;

pub use directory::{DirectoryError, Report, ReportKind, WitnessDirectory};
pub use server::serve_witness;
pub use witness::{AddCheckpointError, Witness};
