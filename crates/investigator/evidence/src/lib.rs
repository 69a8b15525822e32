//! Evaluates a selection over signed segments, and writes and verifies evidence bundles.
//!
//! A node gathers [`Evidence`] from replicas; the verifier reads it from a bundle. Both then call
//! the same code to get an [`Answer`]. `docs/bundle-format.md` specifies the bytes and the rules.
//! This crate needs no async runtime. Its only I/O is that of `cbb-spill`, for evidence beyond the memory limit.

mod answer;
mod answer_events;
mod bundle;
mod chain;
mod citation;
mod clock_entries;
mod coverage;
mod deferred;
mod deferred_payloads;
mod difference;
mod entry_reference;
mod entry_table;
mod error;
mod evaluator;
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
mod omitted_targets;
mod path;
mod payload;
mod rare_types;
mod records;
mod redaction;
mod registry;
mod retained;
mod robot;
mod robot_evaluation;
mod schema_index;
mod scope;
mod segment;
mod selection;
mod selection_checks;
mod site_scope;
mod skipped;
mod sources;
mod stream_planner;
mod streamed;
mod streamed_citation;
mod streamed_entries;
mod succession;
mod summary;
mod suspension;
mod time_format;
mod timeline;
mod track_payloads;
mod trust_root;
mod verdicts;
mod version;
mod warnings;

pub use answer::{Answer, assemble, assemble_unordered, evaluate};
pub use bundle::{
    BUNDLE_MAGIC, BundleContents, BundleWriter, Claims, DecodedSection, ExportInfo, FirstLeafEnds, FirstVersionStatus,
    LogRange, LogStatus, LoggedMap, Manifest, PartSection, RangeStatus, Report, Roster, RosterStatus, Section,
    SectionEvaluator, Statement, StrippedSegment, Stripper, VerifiedBundle, align_with_log, discard_presence_seals,
    encode_payload_section, encode_proofs_section, encode_query_registry_section, encode_registry_section,
    encode_robot_section, find_first_leaf_sequences, get_preamble, group_deferred_payloads, has_late_seal,
    is_incomplete_by_fork, is_roster_contradicted, list_cut_entries, list_entries_after_unlogged_seals,
    list_leaf_end_seals, list_leaf_remainders, list_runs, list_unprovable_entries, omit_cut_entries,
    omit_expired_entries, omit_other_sites, read_bundle, replace_presence_seals, shorten_presence_seals, trim_to_scope,
    verify_bundle, write_bundle, write_unchecked_bundle,
};
pub use cbb_causality::{
    Circle, EdgeKind, Interval, NodeId as EventId, PathStep, Polygon, Reason, Relation, RelationKind, TimeBasis,
    Window, ZoneMap,
};
pub use citation::{CitationStatus, Delay, EventCitation};
pub use deferred::DeferredEntry;
pub use deferred_payloads::{DeferredPayload, DeferredPayloads};
pub use difference::{Change, Difference, EventChange};
pub use entry_reference::EntryReference;
pub use error::{EvidenceError, VerifyError};
pub use evaluator::{Evaluator, Feature, Inventory, Request, Searches, Step};
pub use event::Event;
pub use evidence::{DecodeOptions, Evidence, EvidenceHeader, EvidenceSegment, Receipt, RegistryGap, RobotEvidence};
pub use excerpt::reduce_to_excerpts;
pub use executor::{Executor, Serial, Threads};
pub use json::{EventWriter, write_citation_array};
pub use listing::{ContextTargets, list_context_targets};
pub use omitted_targets::OmittedTargets;
pub use payload::PayloadReader;
pub use rare_types::list_rare_citations;
pub use records::{ChainRecord, DefectRecord, FindingRecord, Placement, PrecedingRange, RobotRecord, SiteRecord};
pub use redaction::Redaction;
pub use robot::{DecodedRobot, SegmentBatch};
pub use robot_evaluation::decode_robot;
pub use schema_index::SchemaIndex;
pub use scope::Assembler;
pub use selection::{Selection, SelectionError};
pub use site_scope::SiteScope;
pub use skipped::SkippedEntries;
pub use stream_planner::{StreamCriteria, StreamPlanner};
pub use streamed_entries::{CitedEntry, StreamedEntries};
pub use succession::iter_predecessors;
pub use summary::AnswerSummary;
pub use suspension::Suspension;
pub use time_format::{TimeWriter, format_time};
pub use trust_root::{TrustRoot, TrustRootError};
pub use verdicts::{Incomplete, LastPose};
pub use version::BundleVersion;
pub use warnings::{describe_suspended_robots, describe_unknown_types};
