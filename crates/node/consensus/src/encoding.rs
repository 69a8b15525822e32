//! The encoding of messages, and the checksummed frames of the files.
//!
//! A frame is a 4-byte marker, the format version, the payload length, the CRC-32C of those three
//! fields, the CRC-32C of the payload, and the payload. Numbers are 32-bit little-endian.

use std::io;
use std::path::Path;

use bytes::Bytes;
use cbb_platform::{Platform, WorkClass};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ControlError;

const MARKER: [u8; 4] = *b"cbbC";
/// Versions 2 to 4 added fields to the control state and variants to its commands.
const FORMAT_VERSION: u32 = 4;
const HEADER_BYTES: usize = 20;

/// Encodes `value` with postcard.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("serialization to a Vec cannot fail").into()
}

/// Decodes the result of [`encode`].
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        let message = format!("cannot decode {} bytes as {}: {error}", bytes.len(), std::any::type_name::<T>());
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Appends a frame that holds `value` to `output`.
pub(crate) fn append_frame(output: &mut Vec<u8>, value: &impl Serialize) {
    let payload = encode(value);
    let start = output.len();
    output.extend(MARKER);
    output.extend(FORMAT_VERSION.to_le_bytes());
    output.extend(u32::try_from(payload.len()).expect("a frame is smaller than 4 GiB").to_le_bytes());
    output.extend(compute_checksum(&output[start..]).to_le_bytes());
    output.extend(compute_checksum(&payload).to_le_bytes());
    output.extend_from_slice(&payload);
}

/// An intact frame.
pub(crate) struct Frame<'a> {
    pub version: u32,
    payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the frame at the start of `bytes`, or `None` if it is incomplete or damaged.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let fields = header.as_chunks::<4>().0;
        let read_field = |index: usize| u32::from_le_bytes(fields[index]);
        if fields[0] != MARKER || read_field(3) != compute_checksum(&header[..12]) {
            return None;
        }
        let payload = rest.get(..read_field(2) as usize)?;
        (read_field(4) == compute_checksum(payload)).then_some(Self { version: read_field(1), payload })
    }

    /// Returns the size of the frame with its header.
    pub fn get_size(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    /// Decodes the payload. `path` names the frame's file in errors.
    pub fn decode<T: DeserializeOwned>(&self, path: &Path) -> Result<T, ControlError> {
        if !(1..=FORMAT_VERSION).contains(&self.version) {
            return Err(ControlError::UnsupportedVersion {
                path: path.to_owned(),
                actual: self.version,
                expected: FORMAT_VERSION,
            });
        }
        decode(self.payload).map_err(|error| ControlError::storage(path, error))
    }
}

/// Returns the contents of the file at `path`, or `None` if it does not exist. Bad sectors become zeros,
/// and the second value is the offset of the first.
pub(crate) async fn read_optional_file(
    platform: &Platform,
    path: &Path,
) -> Result<Option<(Vec<u8>, Option<u64>)>, ControlError> {
    let (file_system, owned_path) = (platform.file_system.clone(), path.to_owned());
    match platform.run_blocking(WorkClass::Disk, move || file_system.salvage_file(&owned_path)).await {
        Ok(contents) => Ok(Some(contents)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(ControlError::storage(path, error)),
    }
}

/// Durably replaces the file at `path`, creating its directory if needed.
pub(crate) async fn replace_file(platform: &Platform, path: &Path, contents: Bytes) -> io::Result<()> {
    let (file_system, path) = (platform.file_system.clone(), path.to_owned());
    let job = move || {
        file_system.create_directories(path.parent().unwrap_or(&path))?;
        file_system.replace_file(&path, &contents)
    };
    platform.run_blocking(WorkClass::Disk, job).await
}
