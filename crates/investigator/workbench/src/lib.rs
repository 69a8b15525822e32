//! What an investigator looks at: the web page of `web/src`, the columnar timeline that it draws,
//! and the printable report. Everything here is a function of an answer, so a node and
//! `cbb view` serve the same bytes.

mod assets;
mod compression;
mod graph;
mod key_events;
mod linker;
mod report;
mod timeline;
mod tracks;

pub use assets::build_page_routes;
pub use compression::accepts_zstd;
pub use report::{IncidentReport, MAX_REPORT_EVENTS};
pub use timeline::encode_timeline;
