//! The bundle file: evidence in sections, and a signed manifest that lists their digests.

mod container;
mod deadline;
mod first_version;
mod log_alignment;
mod log_junction;
mod manifest;
mod omission;
mod part;
mod rebatch;
mod registry_section;
mod report;
mod robot_section;
mod roster;
mod scope_omission;
pub(crate) mod scope_trimming;
mod section_evaluator;
mod verifier;
mod version;
mod writer;

pub use container::get_preamble;
pub use container::{MAGIC as BUNDLE_MAGIC, Section};
pub use first_version::{FirstLeafEnds, FirstVersionStatus, find_first_leaf_sequences, is_roster_contradicted};
pub use log_alignment::LogRange;
pub use log_junction::RangeStatus;
pub use manifest::{Claims, ExportInfo, Manifest, Redaction};
pub use part::PartSection;
pub use report::{Report, Statement};
pub use roster::{LoggedMap, Roster, RosterStatus};
pub use section_evaluator::{DecodedSection, SectionEvaluator};
pub use verifier::{BundleContents, LogStatus, VerifiedBundle, read_bundle, verify_bundle};
pub use version::BundleVersion;
pub use writer::{
    BundleWriter, encode_proofs_section, encode_query_registry_section, encode_registry_section, encode_robot_section,
    write_bundle, write_unchecked_bundle,
};
