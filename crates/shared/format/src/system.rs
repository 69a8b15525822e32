//! The entries that the robot library itself records. Their payloads are never redacted.

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, WriteExt, write_option};
use crate::{Beacon, ChainId, FleetId, FormatError, Hash, Name, PublicKey, SourceList, TimeInterval, Watermark, loss};

/// Event types with this prefix are reserved.
pub const TYPE_PREFIX: &str = "cbb.";
/// The type of [`SystemEvent::Genesis`].
pub const GENESIS: &str = "cbb.genesis";
/// The type of [`SystemEvent::Boot`].
pub const BOOT: &str = "cbb.boot";
/// The type of [`SystemEvent::Anchor`].
pub const ANCHOR: &str = "cbb.anchor";
/// The type of [`SystemEvent::Clock`].
pub const CLOCK: &str = "cbb.clock";
/// The type of [`SystemEvent::Heartbeat`].
pub const HEARTBEAT: &str = "cbb.heartbeat";
/// The type of [`SystemEvent::Shutdown`].
pub const SHUTDOWN: &str = "cbb.shutdown";
/// The type of [`SystemEvent::Overflow`].
pub const OVERFLOW: &str = "cbb.overflow";
/// The type of [`SystemEvent::Key`].
pub const KEY: &str = "cbb.key";
/// Follows the boot entry after an unclean end, whose lost events can have replaced a pose or a retained value.
pub const RECOVERY: &str = "cbb.recovery";
/// States that no event has named the robot's zone since the last [`RECOVERY`]. It ends each segment until one does.
pub const UNCONFIRMED_ZONE: &str = "cbb.unconfirmed_zone";
/// The prefix of the type of a retained confirmation entry. An entry of type `cbb.confirm:T` states that the last
/// retained entry of type `T` from the same source is still in force.
pub const CONFIRMATION_PREFIX: &str = "cbb.confirm:";

const ED25519_ALGORITHM: u8 = 1;

/// Whether `event_type` is reserved for the recorder.
#[inline]
pub fn is_system_type(event_type: &str) -> bool {
    event_type.starts_with(TYPE_PREFIX)
}

/// Returns whether a segment may hold the digest of a payload of `event_type` in place of the payload.
pub fn is_redactable_type(event_type: &str) -> bool {
    !is_system_type(event_type) || event_type.starts_with(crate::ChannelSchema::TYPE_PREFIX)
}

/// The last entry of a chain, as its successor knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChainHead {
    pub chain: ChainId,
    pub sequence: u64,
    pub hash: Hash,
}

/// The first entry of a chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub fleet: FleetId,
    pub robot: Name,
    pub public_key: PublicKey,
    pub predecessor: Option<ChainHead>,
}

/// Ties one boot's monotonic clock to true time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// Proves that this entry and all later ones were recorded after `beacon.issued.earliest`.
    pub beacon: Beacon,
    /// The robot's monotonic time when it sent the time request.
    pub request_monotonic_time: u64,
    /// The robot's monotonic time when it received the reply.
    pub reply_monotonic_time: u64,
    /// Contains the true time of some instant between the request and the reply.
    pub node_time: TimeInterval,
}

/// The decoded payload of a system entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SystemEvent {
    Genesis(Genesis),
    /// The first entry of every boot after the one that starts with the genesis entry.
    Boot {
        last_sealed_sequence: u64,
    },
    Anchor(Anchor),
    Heartbeat,
    Shutdown,
    /// Events were refused or lost between the two monotonic times. A count of 0 is an unknown number.
    Overflow {
        refused_count: u64,
        first_monotonic_time: u64,
        last_monotonic_time: u64,
    },
    /// Seals after the one that covers this entry use `public_key`.
    Key {
        public_key: PublicKey,
    },
    /// Events were lost since `first_monotonic_time`, which is before the preceding entry.
    Loss {
        /// A time before the clock's start is in two's complement.
        first_monotonic_time: u64,
        /// The entry's type states this, rounded up.
        max_age_ns: u64,
        /// The loss follows every entry before this many boots, which end with the entry's. 0 is no limit.
        boot_count: u16,
    },
    /// Every boot from `first_boot` to this entry's read one monotonic clock. It precedes an anchor.
    Clock {
        first_boot: u32,
    },
    Watermark(Watermark),
    /// A payload that is no valid list names no source.
    Sources(SourceList),
}

fn write_public_key(public_key: &PublicKey, output: &mut Vec<u8>) {
    output.put_u8(ED25519_ALGORITHM);
    output.put_slice(&public_key.0);
}

fn read_public_key(reader: &mut Reader<'_>) -> Result<PublicKey, FormatError> {
    reader.read_version("key algorithm", ED25519_ALGORITHM)?;
    reader.read_array().map(PublicKey)
}

impl SystemEvent {
    /// Returns the entry's type.
    pub fn get_type(&self) -> &'static str {
        match self {
            Self::Genesis(_) => GENESIS,
            Self::Boot { .. } => BOOT,
            Self::Anchor(_) => ANCHOR,
            Self::Heartbeat => HEARTBEAT,
            Self::Shutdown => SHUTDOWN,
            Self::Overflow { .. } => OVERFLOW,
            Self::Key { .. } => KEY,
            Self::Loss { max_age_ns, .. } => loss::get_entry_type(*max_age_ns),
            Self::Clock { .. } => CLOCK,
            Self::Watermark(watermark) => watermark.get_entry_type(),
            Self::Sources(_) => SourceList::TYPE,
        }
    }

    /// Returns the entry's payload.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        match self {
            Self::Genesis(genesis) => {
                output.put_slice(&genesis.fleet.0);
                output.put_name(&genesis.robot);
                write_public_key(&genesis.public_key, &mut output);
                write_option(&mut output, genesis.predecessor, |head, output| {
                    output.put_slice(&head.chain.0);
                    output.put_u64_le(head.sequence);
                    output.put_slice(&head.hash.0);
                });
            }
            Self::Boot { last_sealed_sequence } => output.put_u64_le(*last_sealed_sequence),
            Self::Anchor(anchor) => {
                anchor.beacon.write(&mut output);
                output.put_u64_le(anchor.request_monotonic_time);
                output.put_u64_le(anchor.reply_monotonic_time);
                anchor.node_time.write(&mut output);
            }
            Self::Heartbeat | Self::Shutdown => {}
            Self::Overflow { refused_count, first_monotonic_time, last_monotonic_time } => {
                output.put_u64_le(*refused_count);
                output.put_u64_le(*first_monotonic_time);
                output.put_u64_le(*last_monotonic_time);
            }
            Self::Key { public_key } => write_public_key(public_key, &mut output),
            Self::Loss { first_monotonic_time, boot_count, .. } => {
                output.put_u64_le(*first_monotonic_time);
                if *boot_count > 0 {
                    output.put_u16_le(*boot_count);
                }
            }
            Self::Clock { first_boot } => output.put_u32_le(*first_boot),
            Self::Watermark(watermark) => watermark.write(&mut output),
            Self::Sources(list) => output = list.encode(),
        }
        output
    }

    /// Decodes the payload of an entry. Returns `None` for any type that this enum does not list.
    pub fn decode(event_type: &str, payload: &[u8]) -> Result<Option<Self>, FormatError> {
        let mut reader = Reader::new("system entry payload", payload);
        let event = match event_type {
            GENESIS => Self::Genesis(Genesis {
                fleet: FleetId(reader.read_array()?),
                robot: reader.read_name()?.into(),
                public_key: read_public_key(&mut reader)?,
                predecessor: reader.read_option(|reader| {
                    Ok(ChainHead {
                        chain: ChainId(reader.read_array()?),
                        sequence: reader.read_u64()?,
                        hash: Hash(reader.read_array()?),
                    })
                })?,
            }),
            BOOT => Self::Boot { last_sealed_sequence: reader.read_u64()? },
            ANCHOR => Self::Anchor(Anchor {
                beacon: Beacon::read(&mut reader)?,
                request_monotonic_time: reader.read_u64()?,
                reply_monotonic_time: reader.read_u64()?,
                node_time: TimeInterval::read(&mut reader)?,
            }),
            HEARTBEAT => Self::Heartbeat,
            SHUTDOWN => Self::Shutdown,
            OVERFLOW => Self::Overflow {
                refused_count: reader.read_u64()?,
                first_monotonic_time: reader.read_u64()?,
                last_monotonic_time: reader.read_u64()?,
            },
            KEY => Self::Key { public_key: read_public_key(&mut reader)? },
            SourceList::TYPE => return Ok(Some(Self::Sources(SourceList::decode(payload).unwrap_or_default()))),
            // Version 1 allows any payload for this type.
            CLOCK if payload.len() == size_of::<u32>() => {
                Self::Clock { first_boot: u32::from_le_bytes(reader.read_array()?) }
            }
            _ => match loss::find_max_age_ns(event_type).filter(|_| matches!(payload.len(), 8 | 10)) {
                Some(max_age_ns) => Self::Loss {
                    first_monotonic_time: reader.read_u64()?,
                    max_age_ns,
                    boot_count: if payload.len() > 8 { u16::from_le_bytes(reader.read_array()?) } else { 0 },
                },
                None => return Ok(Watermark::decode(event_type, payload).map(Self::Watermark)),
            },
        };
        reader.finish()?;
        Ok(Some(event))
    }
}
