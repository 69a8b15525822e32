//! The outer structure of a bundle: magic bytes, then sections, each with a kind and a length.

use bytes::{BufMut, Bytes};
use cbb_crypto::sha256;
use cbb_format::codec::Reader;
use cbb_format::{FormatError, Hash};

use crate::{BundleVersion, VerifyError};

/// The first bytes of a bundle of any version.
pub const MAGIC: &[u8] = b"cbb bundle\n";
/// The kind and the length.
pub(super) const SECTION_PREFIX_BYTES: usize = 9;
/// An export writes one section for each robot, or for about 1 MiB of a large one.
const MAX_SECTION_COUNT: usize = 1 << 22;
/// A longer block is not compressed, so a small file cannot make a reader allocate more than this.
const MAX_BLOCK_BYTES: usize = 256 << 20;

/// The first byte of a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum SectionKind {
    /// The segments of one robot.
    Segments = 1,
    /// The header, and the records, findings and presence seals of all robots.
    Registry = 2,
    /// Proofs from the transparency log.
    LogProofs = 3,
    /// The signed manifest.
    Manifest = 4,
    /// The excerpts of one robot.
    Excerpts = 5,
    /// Segments of one chain that a replica has signed.
    Part = 6,
    /// Deferred payloads, from version 5.
    Payloads = 7,
}

/// One encoded section of a bundle.
#[derive(Clone, Debug)]
pub struct Section {
    /// The kind, the length and the body.
    pub bytes: Bytes,
    /// The SHA-256 digest of `bytes`.
    pub digest: Hash,
}

impl Section {
    /// Encodes a section whose body `write_body` appends.
    pub(super) fn new(kind: SectionKind, capacity: usize, write_body: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(SECTION_PREFIX_BYTES + capacity);
        bytes.put_u8(kind as u8);
        bytes.put_u64_le(0);
        write_body(&mut bytes);
        let body_length = (bytes.len() - SECTION_PREFIX_BYTES) as u64;
        bytes[1..SECTION_PREFIX_BYTES].copy_from_slice(&body_length.to_le_bytes());
        Self { digest: sha256(&[&bytes]), bytes: cbb_spill::retain_bytes(bytes.into()) }
    }
}

/// Returns the bytes that start a bundle.
/// Returns the first bytes of a bundle of `version`.
pub fn get_preamble(version: BundleVersion) -> Bytes {
    [MAGIC, &[version.into()]].concat().into()
}

/// Returns the version of `file` and its sections, each with its prefix.
pub(super) fn split_sections(file: &Bytes) -> Result<(BundleVersion, Vec<Bytes>), VerifyError> {
    let mut reader = Reader::new("the file", file.strip_prefix(MAGIC).ok_or(VerifyError::NotBundle)?);
    let version = BundleVersion::try_from(reader.read_u8()?)?;
    let mut sections = Vec::new();
    while !reader.get_remaining().is_empty() {
        let start = reader.get_remaining();
        let kind = reader.read_u8()?;
        let body_length = usize::try_from(reader.read_u64()?).unwrap_or(usize::MAX);
        // The list of sections is several times larger than a file of tiny ones.
        FormatError::check_limit("the number of sections", sections.len() + 1, MAX_SECTION_COUNT)?;
        if body_length == 0 {
            let cause = format!("section {} of kind {kind} is empty", sections.len());
            return Err(FormatError::malformed("the file", cause).into());
        }
        reader.read_bytes(body_length)?;
        sections.push(file.slice_ref(&start[..SECTION_PREFIX_BYTES + body_length]));
    }
    Ok((version, sections))
}

/// Removes the last of `sections`, which must be of the given `kind`, and returns its body.
pub(super) fn pop_body(sections: &mut Vec<Bytes>, kind: SectionKind) -> Result<Bytes, FormatError> {
    get_body(&sections.pop().ok_or(FormatError::Truncated { field: "the file" })?, kind)
}

/// Returns the body of a `section`, which must be of the given `kind`.
pub(super) fn get_body(section: &Bytes, kind: SectionKind) -> Result<Bytes, FormatError> {
    if section.len() < SECTION_PREFIX_BYTES {
        return Err(FormatError::Truncated { field: "a section" });
    }
    if section[0] != kind as u8 {
        return Err(FormatError::malformed(
            "the file",
            format!("expected section kind {}, found {}", kind as u8, section[0]),
        ));
    }
    Ok(section.slice(SECTION_PREFIX_BYTES..))
}

/// Appends the length of `content` and one zstd frame or, above [`MAX_BLOCK_BYTES`], `content` itself.
pub(super) fn write_compressed(content: &[u8], output: &mut Vec<u8>) {
    output.put_u64_le(content.len() as u64);
    if content.len() > MAX_BLOCK_BYTES {
        return output.put_slice(content);
    }
    output.extend(zstd::bulk::compress(content, 1).expect("compression into a Vec cannot fail"));
}

/// Reads the result of [`write_compressed`].
pub(super) fn read_compressed(field: &'static str, body: &[u8]) -> Result<Vec<u8>, FormatError> {
    let mut reader = Reader::new(field, body);
    let length = usize::try_from(reader.read_u64()?).unwrap_or(usize::MAX);
    if length > MAX_BLOCK_BYTES && length == reader.get_remaining().len() {
        return Ok(reader.get_remaining().to_vec());
    }
    FormatError::check_limit(field, length, MAX_BLOCK_BYTES)?;
    match zstd::bulk::decompress(reader.get_remaining(), length) {
        Ok(content) if content.len() == length => Ok(content),
        _ => Err(FormatError::malformed(field, format!("it does not decompress to the declared {length} bytes"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_every_block_that_it_writes_and_decompresses_none_above_the_limit() {
        let content = vec![7; MAX_BLOCK_BYTES + 1];
        for length in [0, MAX_BLOCK_BYTES, MAX_BLOCK_BYTES + 1] {
            let mut block = Vec::new();
            write_compressed(&content[..length], &mut block);
            assert!(read_compressed("a block", &block).unwrap() == content[..length], "length={length}");
            assert!(read_compressed("a block", &block[..block.len() - 1]).is_err(), "length={length}");
        }
        let frame = zstd::bulk::compress(&content, 1).unwrap();
        let block = [&(content.len() as u64).to_le_bytes()[..], &frame].concat();
        assert!(read_compressed("a block", &block).is_err_and(|error| error.to_string().contains("above the limit")));
    }
}
