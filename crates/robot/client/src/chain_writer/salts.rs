//! Derives the salts of payloads from a secret that exists only during one boot.

use cbb_format::{SALT_RUN_LENGTH, Salt, SaltSeed};

pub(super) struct SaltSource {
    boot_secret: [u8; 32],
    /// The index of the run of sequence numbers that `seed` belongs to.
    run_index: u64,
    seed: SaltSeed,
}

impl SaltSource {
    pub fn new(boot_secret: [u8; 32]) -> Self {
        Self { boot_secret, run_index: u64::MAX, seed: SaltSeed([0; 16]) }
    }

    /// Returns the seed of the entry at `sequence`.
    pub fn get_seed(&mut self, sequence: u64) -> SaltSeed {
        if self.run_index != sequence / SALT_RUN_LENGTH {
            (self.run_index, self.seed) = (sequence / SALT_RUN_LENGTH, SaltSeed::derive(&self.boot_secret, sequence));
        }
        self.seed
    }

    /// Returns the salt of the deferred payload of the entry at `sequence`.
    pub fn derive_deferred_salt(&self, sequence: u64) -> Salt {
        Salt::derive_deferred(&self.boot_secret, sequence)
    }
}
