//! The record: entries, tokens, seals and segments, and the form in which nodes store them.
//! `docs/record-format.md` specifies the bytes. This crate performs no I/O.

pub mod codec;
mod entry;
mod error;
mod finding;
mod header;
mod id;
pub mod json;
pub mod limits;
pub mod loss;
mod original_times;
mod pose;
mod range;
mod schema;
mod seal;
mod segment;
mod sources;
mod stored_record;
mod summary;
mod summary_extraction;
pub mod system;
mod time;
mod token;
pub mod watermark;

pub use cbb_crypto::{Hash, KeyId, PublicKey, Signature, SigningKey};
pub use entry::{Entry, Payload, SALT_RUN_LENGTH, Salt, SaltSeed};
pub use error::FormatError;
pub use finding::{Finding, FindingId, FindingKind};
pub use header::{EntryDelay, EntryFlags, Header};
pub use id::{ChainId, FleetId, NAMESAKE_SUFFIX_DIGITS, Name, NodeId, RobotId, ShardId, SiteId, get_genesis_name};
pub use original_times::OriginalTimes;
pub use pose::Pose;
pub use range::{ChainRange, SequenceRange, SequenceSet, StreamClass, StreamKey};
pub use schema::{ChannelSchema, SchemaDefinition};
pub use seal::{BoundingBox, Seal, SealBody};
pub use segment::{
    Compression, DecodedSegment, Segment, SegmentBuilder, decode_batch, decode_run, row_flags, slice_segment,
    widen_to_salt_runs,
};
pub use sources::{LossOrigin, SourceDescription, SourceGuarantee, SourceList, SourceTimeBasis};
pub use stored_record::{CitationDigest, RecordMetadata, StoredRecord, UncheckedMetadata};
pub use summary::{AnchorSummary, ClockReading, NameHash, Summary, SummaryFlags};
pub use time::{Beacon, NANOSECONDS_PER_SECOND, TimeInterval, Timestamp};
pub use token::{Citation, Token, TokenSignature};
pub use watermark::Watermark;
