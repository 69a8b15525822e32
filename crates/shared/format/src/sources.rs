//! The signed list of a robot's sources, and the part of a loss declaration that names one of them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::FormatError;

/// The JSON payload of a `cbb.sources` entry: the sources for which the following watermarks speak.
///
/// A boot that has such an entry promises watermarks, and is covered only as far as they reach. The entry therefore
/// precedes the boot's first event, also if the list is empty. The entry is not `retained`, because it ends with its boot.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceList {
    pub sources: Vec<SourceDescription>,
}

/// What a source promises.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceDescription {
    /// At most [`SourceDescription::MAX_NAME_BYTES`].
    pub name: String,
    /// What kind of program the source is, such as `library`, `stream`, `ros2` or `vda5050`. It decides nothing.
    pub kind: String,
    /// How old an event can be when the source records it.
    pub max_age_ms: u64,
    /// After this long without progress, the robot declares a loss for the source.
    pub timeout_ms: u64,
    pub time_basis: SourceTimeBasis,
    /// How long before the instant of `time_basis` an event can have happened without a declaration.
    /// `None` states no bound.
    #[serde(default)]
    pub max_transit_ms: Option<u64>,
    #[serde(default)]
    pub guarantee: SourceGuarantee,
    /// The topics whose last messages can be lost unnoticed under [`SourceGuarantee::Delivered`].
    #[serde(default)]
    pub sporadic_topics: Vec<String>,
}

/// The instant that the intervals of a source's events contain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceTimeBasis {
    /// The producer's call of the library, or the time that the producer stated.
    Call,
    /// The write of a line without a timestamp.
    Write,
    /// The receipt of a message by a relay. As the weakest claim, it also stands for a name of a later release.
    #[default]
    #[serde(other)]
    Receipt,
}

/// What a watermark means for a source.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceGuarantee {
    /// Every event before the watermark is recorded or declared lost.
    Complete,
    /// The source is an input that has closed. Its return declares the span since then, so no coverage is final.
    Closed,
    /// `Complete` holds for every message that reached the relay. A later sequence number can still reveal a loss.
    /// As the weakest claim, it also stands for a name of a later release.
    #[default]
    #[serde(other)]
    Delivered,
}

impl SourceDescription {
    /// Leaves room for the rest of a [`LossOrigin`] in an entry's `source`.
    pub const MAX_NAME_BYTES: usize = 200;
}

impl SourceList {
    /// The entry's type.
    pub const TYPE: &str = "cbb.sources";

    /// Returns the entry's payload.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("all keys are strings")
    }

    /// Parses an entry's payload.
    pub fn decode(payload: &[u8]) -> Result<Self, FormatError> {
        serde_json::from_slice(payload).map_err(|error| FormatError::malformed("source list", error))
    }
}

const WATERMARK_MARKER: &str = " behind_watermark=";

/// The `source` in the header of a `cbb.loss:N` or `cbb.overflow` entry: `NAME`, or `NAME behind_watermark=TIME`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LossOrigin<'a> {
    /// The name of the source whose events are lost or late. Empty if the loss is the robot's own, as of a full spool.
    pub source: &'a str,
    /// The monotonic time of the chain's last watermark, if the loss began before it and `source` had promised otherwise.
    pub contradicted_watermark: Option<u64>,
}

impl<'a> LossOrigin<'a> {
    /// Parses the `source` of a header.
    pub fn parse(text: &'a str) -> Self {
        let parts = text.rsplit_once(WATERMARK_MARKER).and_then(|(source, time)| {
            time.bytes().all(|byte| byte.is_ascii_digit()).then_some((source, time.parse().ok()?))
        });
        parts.map_or(Self { source: text, contradicted_watermark: None }, |(source, time)| Self {
            source,
            contradicted_watermark: Some(time),
        })
    }
}

impl fmt::Display for LossOrigin<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.source)?;
        self.contradicted_watermark.map_or(Ok(()), |time| write!(formatter, "{WATERMARK_MARKER}{time}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_names_are_the_weakest_claims() {
        let payload = br#"{"sources":[{"name":"a","kind":"b","max_age_ms":1,"timeout_ms":2,"time_basis":"x","guarantee":"y","z":0}]}"#;
        let list = SourceList::decode(payload).unwrap();
        let source = &list.sources[0];
        assert_eq!((source.time_basis, source.guarantee), (SourceTimeBasis::Receipt, SourceGuarantee::Delivered));
        assert_eq!(SourceList::decode(&list.encode()).unwrap(), list);
        // Nodes send descriptions to each other in this encoding, which cannot omit a field.
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()), Ok(list));
    }

    #[test]
    fn loss_origin_round_trips() {
        for (source, contradicted_watermark) in [("", None), ("front camera", None), ("planner", Some(u64::MAX))] {
            let origin = LossOrigin { source, contradicted_watermark };
            assert_eq!(LossOrigin::parse(&origin.to_string()), origin);
        }
    }
}
