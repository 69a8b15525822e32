//! Evaluates a selection over signed segments, and writes and verifies evidence bundles.
//!
//! A node gathers [`Evidence`] from replicas; the verifier reads it from a bundle. Both then call
//! the same code to get an [`Answer`]. `docs/bundle-format.md` specifies the bytes and the rules.
//! This crate needs no async runtime. Its only I/O is that of `cbb-spill`, for evidence beyond the memory limit.

mod answer;
mod bundle;
mod chain;
mod citation;
mod coverage;
mod difference;
mod entry_table;
mod error;
mod event;
mod event_order;
mod evidence;
mod excerpt;
mod executor;
mod fork_expiry;
mod json;
mod listing;
mod location;
mod location_version_1;
mod path;
mod payload;
mod rare_types;
mod records;
mod registry;
mod retained;
mod robot;
mod schema_index;
mod scope;
mod segment;
mod selection;
mod skipped;
mod sources;
mod stream_planner;
mod streamed;
mod streamed_citation;
mod succession;
mod summary;
mod timeline;
mod trust_root;
mod warnings;

pub use answer::{Answer, assemble, assemble_unordered, evaluate};
pub use bundle::{
    BUNDLE_MAGIC, BundleContents, BundleVersion, BundleWriter, Claims, DecodedSection, ExportInfo, FirstLeafEnds,
    FirstVersionStatus, LogRange, LogStatus, LoggedMap, Manifest, PartSection, RangeStatus, Redaction, Report, Roster,
    RosterStatus, Section, SectionEvaluator, Statement, VerifiedBundle, encode_proofs_section,
    encode_query_registry_section, encode_registry_section, encode_robot_section, find_first_leaf_sequences,
    get_preamble, is_roster_contradicted, read_bundle, verify_bundle, write_bundle, write_unchecked_bundle,
};
pub use cbb_causality::{
    Circle, EdgeKind, Interval, NodeId as EventId, PathStep, Polygon, Reason, Relation, RelationKind, TimeBasis,
    Window, ZoneMap,
};
pub use citation::{CitationStatus, Delay, EventCitation, OmittedTargets};
pub use difference::{Change, Difference, EventChange};
pub use error::{EvidenceError, VerifyError};
pub use event::Event;
pub use evidence::{DecodeOptions, Evidence, EvidenceHeader, EvidenceSegment, Receipt, RegistryGap, RobotEvidence};
pub use executor::{Executor, Serial, Threads};
pub use json::{EventWriter, TimeWriter, format_time, write_citation_array};
pub use listing::{ContextTargets, list_context_targets};
pub use location::LastPose;
pub use path::EntryReference;
pub use payload::PayloadReader;
pub use rare_types::list_rare_citations;
pub use records::{ChainRecord, DefectRecord, FindingRecord, Placement, PrecedingRange, RobotRecord, SiteRecord};
pub use robot::{DecodedRobot, SegmentBatch, decode_robot};
pub use schema_index::SchemaIndex;
pub use scope::{Assembler, SiteScope};
pub use selection::{Selection, SelectionError};
pub use skipped::SkippedEntries;
pub use stream_planner::{StreamCriteria, StreamPlanner};
pub use streamed::StreamedEntries;
pub use streamed_citation::CitedEntry;
pub use summary::{AnswerSummary, Incomplete};
pub use trust_root::{TrustRoot, TrustRootError};
pub use warnings::describe_unknown_types;
