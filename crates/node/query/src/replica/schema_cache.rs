//! Caches the schema entries and the retained entries of recently read blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_convert::{PayloadFormat, decode_field_text};
use cbb_crypto::{Hash, sha256};
use cbb_format::{ChainRange, ChannelSchema, StreamKey};
use parking_lot::Mutex;

/// The cache starts again when it has this many blocks.
pub(crate) const MAX_CACHED_BLOCKS: usize = 16_384;

/// A longer retained value is not repeated in every row.
const MAX_VALUE_BYTES: usize = 4096;

/// A retained entry, or one of [`LOSS_TYPES`].
#[derive(Clone)]
pub(crate) struct StateEntry {
    pub(super) sequence: u64,
    pub(super) source: String,
    /// The digest of the payload.
    pub(super) digest: Hash,
    /// What the payload describes, if it is a schema.
    pub(super) format: PayloadFormat,
    /// The payload of any other entry, if it is short text.
    pub(super) value: Option<Arc<str>>,
}

impl StateEntry {
    pub(super) fn new(event_type: &str, sequence: u64, source: &str, payload: Option<&[u8]>) -> Self {
        let is_schema = event_type.starts_with(ChannelSchema::TYPE_PREFIX);
        let text = payload.filter(|bytes| !is_schema && bytes.len() <= MAX_VALUE_BYTES && !bytes.contains(&0));
        Self {
            sequence,
            source: source.to_owned(),
            digest: sha256(&[payload.unwrap_or_default()]),
            format: payload.filter(|_| is_schema).map_or(PayloadFormat::Unknown, PayloadFormat::from_schema_entry),
            value: text.and_then(|bytes| Some(decode_field_text(str::from_utf8(bytes).ok()?).into())),
        }
    }
}

/// The entries of one type in a block, or `None` if retention has deleted them.
pub(crate) type BlockEntries = Option<Arc<[StateEntry]>>;

/// The entries of recently read blocks, by type. Each step of a scan needs the same ones, which can be in the archive.
#[derive(Default)]
pub(crate) struct SchemaCache(pub(super) Mutex<BTreeMap<(StreamKey, ChainRange, String), BlockEntries>>);
