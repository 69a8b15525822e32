//! The bundle file: evidence in sections, and a signed manifest that lists their digests.

mod container;
mod deadline;
mod first_version;
mod leaf_checks;
mod log_alignment;
mod log_run;
mod manifest;
mod omission;
mod part;
mod payload_section;
mod rebatch;
mod registry_section;
mod report;
mod robot_section;
mod roster;
mod scope_omission;
pub(crate) mod scope_trimming;
mod section_evaluator;
mod stripping;
mod verifier;
mod writer;

pub use container::{MAGIC as BUNDLE_MAGIC, Section, get_preamble};
pub use first_version::{
    FirstLeafEnds, FirstVersionStatus, find_first_leaf_sequences, has_late_seal, is_incomplete_by_fork,
    is_roster_contradicted,
};
pub use leaf_checks::RangeStatus;
pub use log_alignment::{
    LogRange, align_with_log, discard_presence_seals, list_entries_after_unlogged_seals, list_leaf_end_seals,
    list_leaf_remainders, list_runs, list_unprovable_entries, replace_presence_seals, shorten_presence_seals,
};
pub use manifest::{Claims, ExportInfo, Manifest};
pub use omission::{list_cut_entries, omit_cut_entries, omit_expired_entries};
pub use part::PartSection;
pub use payload_section::{encode_payload_section, group_deferred_payloads};
pub use report::{Report, Statement};
pub use roster::{LoggedMap, Roster, RosterStatus};
pub use scope_omission::omit_other_sites;
pub use scope_trimming::trim_to_scope;
pub use section_evaluator::{DecodedSection, SectionEvaluator};
pub use stripping::{StrippedSegment, Stripper};
pub use verifier::{BundleContents, LogStatus, VerifiedBundle, read_bundle, verify_bundle};
pub use writer::{
    BundleWriter, encode_proofs_section, encode_query_registry_section, encode_registry_section, encode_robot_section,
    write_bundle, write_unchecked_bundle,
};
