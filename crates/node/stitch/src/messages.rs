//! Requests from the primary of a citing robot to the primary of the cited one.

use cbb_format::{Seal, StreamKey, Token};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::pending::Arrival;
use crate::progress::Checkpoint;

/// One citation of an entry of a known stream.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CitedEntry {
    pub(crate) sequence: u64,
    pub(crate) boot: u32,
    pub(crate) digest: u32,
}

/// Asks which entries of each stream have been examined, and for the comparison of its cited entries, which are in
/// ascending order. A stream can have no cited entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckCitations(pub(crate) Vec<(StreamKey, Vec<CitedEntry>)>);

/// The outcome for one cited digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Comparison {
    Equal,
    /// Retention has deleted the entry, so it can no longer contradict the citation.
    Expired,
    /// No held entry at that sequence has the digest.
    Different,
    /// The entry has not been examined, or the store could not be read.
    Unknown,
}

impl Rpc for CheckCitations {
    const METHOD: &'static str = "stitch.check_citations";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    /// One element per stream, with one comparison per cited entry, in the order of the request.
    type Response = Vec<(Arrival, Vec<Comparison>)>;
}

/// Asks why `token` does not match an entry of the sealed `stream`.
#[derive(Serialize, Deserialize)]
pub(crate) struct InspectTarget {
    pub(crate) stream: StreamKey,
    pub(crate) token: Token,
}

/// What a chain says about a token.
#[derive(Serialize, Deserialize)]
pub(crate) enum Inspection {
    Resolved,
    /// A restart reused the sequence before the entry was durable.
    LostTail {
        boot_sequence: u64,
    },
    /// The chain contradicts the token. `seal` covers the contradicting entry, unless that has
    /// the token's hash.
    Contradicted {
        seal: Option<Box<Seal>>,
    },
}

impl Rpc for InspectTarget {
    const METHOD: &'static str = "stitch.inspect_target";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Inspection, String>;
}

/// Gives the receiver the sender's settled entries, and asks for the receiver's.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExchangeCheckpoints(pub(crate) Checkpoint);

impl Rpc for ExchangeCheckpoints {
    const METHOD: &'static str = "stitch.exchange_checkpoints";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Checkpoint;
}
