//! Identifiers.

use serde::{Deserialize, Serialize};

/// A type, zone, source or robot name. Up to 24 bytes are stored without allocation.
pub type Name = compact_str::CompactString;

/// The number of hexadecimal digits after the `~` in the name of a namesake.
pub const NAMESAKE_SUFFIX_DIGITS: usize = 12;

/// Returns the name in the genesis entries of the robot that is registered as `name`. An import registers a robot whose
/// name is taken as a namesake: `cart~0123456789ab` has the genesis name `cart`.
pub fn get_genesis_name(name: &str) -> &str {
    let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    let parts = name.rsplit_once('~');
    parts
        .filter(|(_, suffix)| suffix.len() == NAMESAKE_SUFFIX_DIGITS && suffix.bytes().all(is_digit))
        .map_or(name, |parts| parts.0)
}

cbb_crypto::define_byte_array!(
    /// The hash of a chain's genesis entry.
    ChainId,
    32
);
cbb_crypto::define_byte_array!(
    /// A random value that distinguishes one cluster's fleet from all others.
    FleetId,
    16
);

macro_rules! define_numeric_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_numeric_id!(
    /// A robot's number in the registry. It is never reused.
    RobotId
);
define_numeric_id!(
    /// A site's number in the registry.
    SiteId
);
define_numeric_id!(
    /// A shard's number in the shard map.
    ShardId
);
define_numeric_id!(
    /// A node's number in the cluster.
    NodeId
);
