//! A robot's signature over a chain head.

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, WriteExt, write_option};
use crate::{ChainId, FormatError, Hash, KeyId, Name, Pose, PublicKey, Signature, SigningKey, TimeInterval};

/// An axis-aligned rectangle, in millimetres, with inclusive edges.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundingBox {
    pub min_x_mm: i32,
    pub min_y_mm: i32,
    pub max_x_mm: i32,
    pub max_y_mm: i32,
}

impl From<Pose> for BoundingBox {
    #[inline]
    fn from(Pose { x_mm, y_mm, .. }: Pose) -> Self {
        Self { min_x_mm: x_mm, min_y_mm: y_mm, max_x_mm: x_mm, max_y_mm: y_mm }
    }
}

impl BoundingBox {
    /// Returns the minimum and the maximum in metres, for x and for y. A box stores its coordinates modulo 2^32 mm, so
    /// it stands for many boxes that are 2^32 mm apart. The result is the box nearest to `reference`.
    pub fn to_metres_near(self, reference: [f64; 2]) -> [[f64; 2]; 2] {
        const PERIOD_MM: f64 = (1_u64 << 32) as f64;
        [(self.min_x_mm, self.max_x_mm, reference[0]), (self.min_y_mm, self.max_y_mm, reference[1])].map(
            |(minimum, maximum, reference)| {
                let limits = [minimum, maximum].map(f64::from);
                let period_count = ((reference * 1000.0 - (limits[0] + limits[1]) / 2.0) / PERIOD_MM + 0.5).floor();
                limits.map(|limit| (limit + period_count * PERIOD_MM) / 1000.0)
            },
        )
    }

    /// Returns the smallest box that contains both operands. `None` is the empty box.
    #[inline]
    pub fn union(left: Option<Self>, right: Option<Self>) -> Option<Self> {
        let (Some(left), Some(right)) = (left, right) else {
            return left.or(right);
        };
        Some(Self {
            min_x_mm: left.min_x_mm.min(right.min_x_mm),
            min_y_mm: left.min_y_mm.min(right.min_y_mm),
            max_x_mm: left.max_x_mm.max(right.max_x_mm),
            max_y_mm: left.max_y_mm.max(right.max_y_mm),
        })
    }

    fn write(self, output: &mut impl BufMut) {
        for value in [self.min_x_mm, self.min_y_mm, self.max_x_mm, self.max_y_mm] {
            output.put_i32_le(value);
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            min_x_mm: reader.read_i32()?,
            min_y_mm: reader.read_i32()?,
            max_x_mm: reader.read_i32()?,
            max_y_mm: reader.read_i32()?,
        })
    }
}

/// What a seal states. `sequence`, `hash`, `boot`, `monotonic_time` and `zone` are those of the head entry.
///
/// A *zone interval* is a maximal run of entries with the same zone and boot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealBody {
    pub chain: ChainId,
    pub sequence: u64,
    pub hash: Hash,
    pub boot: u32,
    pub monotonic_time: u64,
    /// The robot's estimate of the true time at `monotonic_time`, if this boot has an anchor.
    pub time_estimate: Option<TimeInterval>,
    pub zone: Name,
    /// The first entry of the zone interval that contains the head.
    pub zone_since_sequence: u64,
    /// That entry's monotonic time.
    pub zone_since_monotonic_time: u64,
    /// Contains every pose of the zone interval, up to the head.
    pub bounds: Option<BoundingBox>,
}

impl SealBody {
    /// Returns a statement about a head in boot 0, without a time or a location.
    pub fn new(chain: ChainId, sequence: u64, hash: Hash) -> Self {
        Self {
            chain,
            sequence,
            hash,
            boot: 0,
            monotonic_time: 0,
            time_estimate: None,
            zone: Name::default(),
            zone_since_sequence: 0,
            zone_since_monotonic_time: 0,
            bounds: None,
        }
    }

    /// Signs the statement.
    pub fn sign(self, key: &SigningKey) -> Seal {
        let mut seal = Seal { body: self, key_id: key.get_key_id(), signature: Signature::ZERO };
        seal.signature = key.sign(&seal.get_signed_message());
        seal
    }
}

/// A signed [`SealBody`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub body: SealBody,
    pub key_id: KeyId,
    pub signature: Signature,
}

impl Seal {
    /// Returns the bytes that `signature` covers.
    pub fn get_signed_message(&self) -> Vec<u8> {
        let mut message = Vec::with_capacity(192);
        message.put_slice(b"cbb seal v1\0");
        message.put_slice(&self.body.chain.0);
        self.write_fields(&mut message);
        message
    }

    /// Whether `public_key` made the signature.
    pub fn verify(&self, public_key: &PublicKey) -> bool {
        public_key.verify(&self.get_signed_message(), &self.signature)
    }

    fn write_fields(&self, output: &mut impl BufMut) {
        let body = &self.body;
        output.put_slice(&self.key_id.0);
        output.put_u64_le(body.sequence);
        output.put_slice(&body.hash.0);
        output.put_u32_le(body.boot);
        output.put_u64_le(body.monotonic_time);
        write_option(output, body.time_estimate, TimeInterval::write);
        output.put_name(&body.zone);
        output.put_u64_le(body.zone_since_sequence);
        output.put_u64_le(body.zone_since_monotonic_time);
        write_option(output, body.bounds, BoundingBox::write);
    }

    /// Writes the seal without its chain id, which the container supplies.
    pub fn write(&self, output: &mut impl BufMut) {
        self.write_fields(output);
        output.put_slice(&self.signature.0);
    }

    /// Reads the result of [`Seal::write`].
    pub fn read(chain: ChainId, reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            key_id: KeyId(reader.read_array()?),
            body: SealBody {
                chain,
                sequence: reader.read_u64()?,
                hash: Hash(reader.read_array()?),
                boot: reader.read_u32()?,
                monotonic_time: reader.read_u64()?,
                time_estimate: reader.read_option(TimeInterval::read)?,
                zone: reader.read_name()?.into(),
                zone_since_sequence: reader.read_u64()?,
                zone_since_monotonic_time: reader.read_u64()?,
                bounds: reader.read_option(BoundingBox::read)?,
            },
            signature: Signature(reader.read_array()?),
        })
    }
}
