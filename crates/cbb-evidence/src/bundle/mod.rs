//! The bundle file: evidence in sections, and a signed manifest that lists their digests.

mod container;
mod manifest;
mod rebatch;
mod robot_section;
mod roster;
mod verifier;
mod writer;

pub use container::Section;
pub use manifest::{Claims, ExportInfo, Manifest, Redaction};
pub use roster::Roster;
pub use verifier::{VerifiedBundle, verify_bundle};
pub use writer::{BundleWriter, encode_robot_section, write_bundle};
