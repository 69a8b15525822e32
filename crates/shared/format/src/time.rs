//! Points and intervals of true time, and the beacons that prove them.

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use crate::codec::Reader;
use crate::{FormatError, KeyId, NodeId, Signature, SigningKey};

/// Nanoseconds since 1970-01-01T00:00:00Z, without leap seconds.
pub type Timestamp = i64;

/// The number of [`Timestamp`] units in one second.
pub const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

/// A closed interval of true time. `i64::MIN` and `i64::MAX` mean that a side is unbounded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimeInterval {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl TimeInterval {
    /// The interval that contains every time.
    pub const UNBOUNDED: Self = Self { earliest: i64::MIN, latest: i64::MAX };

    /// Whether `time` is in the interval.
    pub fn contains(&self, time: Timestamp) -> bool {
        self.earliest <= time && time <= self.latest
    }

    /// Whether some time is in both intervals.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.earliest <= other.latest && other.earliest <= self.latest
    }

    pub(crate) fn write(self, output: &mut impl BufMut) {
        output.put_i64_le(self.earliest);
        output.put_i64_le(self.latest);
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self { earliest: reader.read_i64()?, latest: reader.read_i64()? })
    }
}

/// A node's signed statement of the time. Nobody without the node's key can predict it, so an
/// entry that follows it in a chain was recorded after `issued.earliest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Beacon {
    pub issuer: NodeId,
    pub key_id: KeyId,
    /// Contains the true time at which the beacon was signed.
    pub issued: TimeInterval,
    pub signature: Signature,
}

impl Beacon {
    /// Signs a beacon.
    pub fn new(issuer: NodeId, issued: TimeInterval, key: &SigningKey) -> Self {
        let mut beacon = Self { issuer, key_id: key.get_key_id(), issued, signature: Signature::ZERO };
        beacon.signature = key.sign(&beacon.get_signed_message());
        beacon
    }

    /// Returns the bytes that `signature` covers.
    pub fn get_signed_message(&self) -> Vec<u8> {
        let mut message = b"cbb beacon v1\0".to_vec();
        self.write_body(&mut message);
        message
    }

    fn write_body(&self, output: &mut impl BufMut) {
        output.put_u32_le(self.issuer.0);
        output.put_slice(&self.key_id.0);
        self.issued.write(output);
    }

    pub(crate) fn write(&self, output: &mut impl BufMut) {
        self.write_body(output);
        output.put_slice(&self.signature.0);
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            issuer: NodeId(reader.read_u32()?),
            key_id: KeyId(reader.read_array()?),
            issued: TimeInterval::read(reader)?,
            signature: Signature(reader.read_array()?),
        })
    }
}
