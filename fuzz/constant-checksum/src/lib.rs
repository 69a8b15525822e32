//! Replaces `crc-fast` in fuzz builds. Every checksum is 0, so a mutated input reaches its decoder.

pub enum CrcAlgorithm {
    Crc32Iscsi,
    Crc64Nvme,
}

/// The incremental interface, which `object_store` uses.
pub struct Digest;

impl Digest {
    pub fn new(_algorithm: CrcAlgorithm) -> Self {
        Self
    }

    pub fn update(&mut self, _bytes: &[u8]) {}

    pub fn finalize(&self) -> u64 {
        0
    }
}

pub fn checksum(_algorithm: CrcAlgorithm, _bytes: &[u8]) -> u64 {
    0
}
