//! The encoding of catalogue entries and parity: a CRC-32C, the format version and a postcard value.

use bytes::{Buf, BufMut, Bytes};
use cbb_format::codec::{compute_checksum, verify_checksum};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ArchiveError;

const FORMAT_VERSION: u32 = 1;

pub(crate) fn encode_envelope(value: &impl Serialize) -> Bytes {
    let mut bytes = vec![0; 4];
    bytes.put_u32_le(FORMAT_VERSION);
    let mut bytes = postcard::to_extend(value, bytes).expect("serialization to a Vec cannot fail");
    let checksum = compute_checksum(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes.into()
}

/// Decodes `bytes`, which were read from `path`.
pub(crate) fn decode_envelope<T: DeserializeOwned>(path: &str, mut bytes: &[u8]) -> Result<T, ArchiveError> {
    let describe = |reason: &dyn ToString| ArchiveError::Damaged { path: path.to_owned(), reason: reason.to_string() };
    let checksum = bytes.try_get_u32_le().map_err(|error| describe(&error))?;
    verify_checksum("the content", bytes, checksum).map_err(|error| describe(&error))?;
    match bytes.try_get_u32_le().map_err(|error| describe(&error))? {
        FORMAT_VERSION => postcard::from_bytes(bytes).map_err(|error| describe(&error)),
        actual => Err(ArchiveError::Config(format!(
            "{path} has archive format version {actual}; this release supports only {FORMAT_VERSION}"
        ))),
    }
}
