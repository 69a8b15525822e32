//! Independent random streams derived from the scenario's seed.

use rand::{SeedableRng, rngs::SmallRng};

/// What a stream is used for. Separate streams keep one setting from changing another's samples.
#[derive(Clone, Copy)]
pub enum Stream {
    /// Site sizes and layouts.
    Site,
    /// Class and group membership.
    Membership,
    /// Delays and parameters of timeline actions.
    Timeline,
    /// Values drawn once per robot.
    Robot,
    /// The contents of a robot's events.
    Content,
    /// A robot's arrivals, movement and citations.
    Behaviour,
    /// Jitter and stalls of a link.
    Link,
    /// Selections and windows of queries.
    Query,
    /// The nodes that server faults hit.
    ServerFault,
}

/// Mixes `index` into `seed` with the SplitMix64 finalizer.
pub fn derive_seed(seed: u64, index: u64) -> u64 {
    let mut value = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns the seed of item `index` of `stream`.
pub fn derive_stream_seed(seed: u64, stream: Stream, index: usize) -> u64 {
    derive_seed(derive_seed(seed, stream as u64), index as u64)
}

/// Returns the generator of item `index` of `stream`.
pub fn create_rng(seed: u64, stream: Stream, index: usize) -> SmallRng {
    SmallRng::seed_from_u64(derive_stream_seed(seed, stream, index))
}
