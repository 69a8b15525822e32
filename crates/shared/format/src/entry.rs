//! One event, and the bytes that its hash covers.

use std::cell::RefCell;

use bytes::BufMut;
use cbb_crypto::sha256;
use serde::{Deserialize, Serialize};

use crate::codec::WriteExt;
use crate::header::{EntryDelay, Header};
use crate::limits::{MAX_CITATIONS, MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_SUBJECTS};
use crate::{Citation, FormatError, Hash, Name};

const ENTRY_DOMAIN: u8 = 0x10;
const PAYLOAD_DOMAIN: u8 = 0x11;
const SALT_DOMAIN: u8 = 0x12;
const SEED_DOMAIN: u8 = 0x13;
const DEFERRED_SALT_DOMAIN: u8 = 0x14;
const SHA256_BLOCK_BYTES: usize = 64;

/// The number of consecutive sequence numbers that share one [`SaltSeed`].
pub const SALT_RUN_LENGTH: u64 = 256;

/// Random bytes that keep a redacted payload from being guessed from its digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub [u8; 16]);

/// Yields the salts of one run of entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaltSeed(pub [u8; 16]);

/// The domain byte and the salt, which precede a payload in its digest.
pub(crate) const PAYLOAD_HEAD_BYTES: usize = 17;

#[inline]
pub(crate) fn build_payload_head(salt: Salt) -> [u8; PAYLOAD_HEAD_BYTES] {
    let mut head = [PAYLOAD_DOMAIN; PAYLOAD_HEAD_BYTES];
    head[1..].copy_from_slice(&salt.0);
    head
}

#[inline]
fn truncate_digest(digest: Hash) -> [u8; 16] {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl Salt {
    /// Derives the salt of the deferred payload at `sequence`. The chain discloses the seeds, so no seed may yield it.
    pub fn derive_deferred(boot_secret: &[u8; 32], sequence: u64) -> Self {
        Self::from_digest(sha256(&[&[DEFERRED_SALT_DOMAIN], boot_secret, &sequence.to_le_bytes()]))
    }

    /// Returns the salt whose [`SaltSeed::build_salt_input`] has `digest`.
    #[inline]
    pub(crate) fn from_digest(digest: Hash) -> Self {
        Self(truncate_digest(digest))
    }
}

impl SaltSeed {
    /// Derives the seed of the run that contains `sequence`. `boot_secret` never leaves the robot.
    pub fn derive(boot_secret: &[u8; 32], sequence: u64) -> Self {
        let run_index = sequence / SALT_RUN_LENGTH;
        Self(truncate_digest(sha256(&[&[SEED_DOMAIN], boot_secret, &run_index.to_le_bytes()])))
    }

    /// Derives the salt of the entry at `sequence`.
    pub fn derive_salt(&self, sequence: u64) -> Salt {
        Salt::from_digest(sha256(&[&self.build_salt_input(sequence)]))
    }

    #[inline]
    pub(crate) fn build_salt_input(&self, sequence: u64) -> [u8; 25] {
        let mut input = [SALT_DOMAIN; 25];
        input[1..17].copy_from_slice(&self.0);
        input[17..].copy_from_slice(&sequence.to_le_bytes());
        input
    }
}

/// An entry's payload, in one of three degrees of disclosure that all give the same entry hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Payload<'a> {
    /// As the robot records it. The seed discloses the salts of the whole run.
    Seeded { seed: SaltSeed, bytes: &'a [u8] },
    /// With its own salt only, for a run in which other payloads are redacted.
    Salted { salt: Salt, bytes: &'a [u8] },
    /// The salted digest only.
    Redacted { digest: Hash },
}

impl<'a> Payload<'a> {
    /// Returns the payload, unless it is redacted.
    #[inline]
    pub fn get_bytes(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Seeded { bytes, .. } | Self::Salted { bytes, .. } => Some(bytes),
            Self::Redacted { .. } => None,
        }
    }

    /// Returns the equivalent payload that does not disclose the run's seed.
    pub fn conceal_seed(self, sequence: u64) -> Self {
        match self {
            Self::Seeded { seed, bytes } => Self::Salted { salt: seed.derive_salt(sequence), bytes },
            other => other,
        }
    }

    /// Returns the salted digest of the payload of the entry at `sequence`.
    pub fn compute_digest(&self, sequence: u64) -> Hash {
        let (salt, bytes) = match *self {
            Self::Seeded { seed, bytes } => (seed.derive_salt(sequence), bytes),
            Self::Salted { salt, bytes } => (salt, bytes),
            Self::Redacted { digest } => return digest,
        };
        sha256(&[&build_payload_head(salt), bytes])
    }
}

/// One event. An empty `zone` or `source` means that there is none.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry<'a> {
    pub header: Header,
    pub event_type: &'a str,
    pub zone: &'a str,
    /// The process on the robot that recorded the event.
    pub source: &'a str,
    pub subjects: &'a [Name],
    pub citations: &'a [Citation],
    pub payload: Payload<'a>,
}

impl Entry<'_> {
    /// Checks the size limits. Hashing and encoding require a valid entry.
    pub fn validate(&self) -> Result<(), FormatError> {
        if self.event_type.is_empty() {
            return Err(FormatError::malformed("type", "it is empty"));
        }
        FormatError::check_limit("type length in bytes", self.event_type.len(), MAX_NAME_BYTES)?;
        FormatError::check_limit("zone length in bytes", self.zone.len(), MAX_NAME_BYTES)?;
        FormatError::check_limit("source length in bytes", self.source.len(), MAX_NAME_BYTES)?;
        FormatError::check_limit("subject count", self.subjects.len(), MAX_SUBJECTS)?;
        for subject in self.subjects {
            FormatError::check_limit("subject length in bytes", subject.len(), MAX_NAME_BYTES)?;
        }
        FormatError::check_limit("citation count", self.citations.len(), MAX_CITATIONS)?;
        let payload_length = self.payload.get_bytes().map_or(0, <[u8]>::len);
        FormatError::check_limit("payload length in bytes", payload_length, MAX_PAYLOAD_BYTES)
    }

    /// Appends the hashed bytes that precede the previous hash, zero-padded to whole SHA-256
    /// blocks. They do not depend on other entries, so many can be compressed in parallel.
    #[inline(always)]
    pub(crate) fn write_hash_prefix(&self, payload_digest: &Hash, output: &mut Vec<u8>) {
        let start = output.len();
        let Header { flags, pose, .. } = self.header;
        let bits = [
            flags.urgent,
            flags.retained,
            flags.observed,
            pose.is_some(),
            !self.subjects.is_empty(),
            !self.citations.is_empty(),
            flags.delay != EntryDelay::ZERO,
            flags.deferred,
        ];
        let mut fixed_fields = [0; 78];
        let mut fields = &mut fixed_fields[..];
        fields.put_u8(ENTRY_DOMAIN);
        fields.put_u8(bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit)));
        fields.put_u64_le(self.header.sequence);
        fields.put_u32_le(self.header.boot);
        fields.put_u64_le(self.header.monotonic_time);
        fields.put_i64_le(self.header.wall_time);
        fields.put_u64_le(self.header.hlc);
        fields.put_u64_le(self.header.durable_count);
        fields.put_slice(&payload_digest.0);
        output.put_slice(&fixed_fields);
        output.put_name(self.event_type);
        output.put_name(self.zone);
        output.put_name(self.source);
        if let Some(pose) = pose {
            output.put_i32_le(pose.x_mm);
            output.put_i32_le(pose.y_mm);
            output.put_i32_le(pose.heading);
        }
        if !self.subjects.is_empty() {
            output.put_u16_le(self.subjects.len() as u16);
            self.subjects.iter().for_each(|subject| output.put_name(subject));
        }
        if !self.citations.is_empty() {
            output.put_u16_le(self.citations.len() as u16);
            self.citations.iter().for_each(|citation| citation.write(output));
        }
        if flags.delay != EntryDelay::ZERO {
            output.put_u8(flags.delay.0);
        }
        // A fixed length needs no call to `memset`.
        let end = start + (output.len() - start).next_multiple_of(SHA256_BLOCK_BYTES);
        output.put_slice(&[0; SHA256_BLOCK_BYTES]);
        output.truncate(end);
    }

    /// Returns the entry's hash. `previous_hash` is [`Hash::ZERO`] for a genesis entry.
    pub fn compute_hash(&self, previous_hash: &Hash) -> Hash {
        thread_local!(static PREFIX: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        PREFIX.with_borrow_mut(|prefix| {
            prefix.clear();
            self.write_hash_prefix(&self.payload.compute_digest(self.header.sequence), prefix);
            sha256(&[prefix, &previous_hash.0])
        })
    }
}
