//! The versions of the bundle format.

use serde::{Deserialize, Serialize};

use crate::VerifyError;

/// Selects the rules by which evidence is evaluated. The default is the version that this release writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum BundleVersion {
    /// Written by release 0.1.0.
    V1 = 1,
    /// Keeps a location in force across a discontinuity, and covers a robot without a quorum.
    V2 = 2,
    /// Covers a robot that has declared no loss, and locates it by the times of its entries.
    V3 = 3,
    /// Has no suspensions and no deferred payloads, and omits a late event from before its robot's enrolment.
    V4 = 4,
    /// Counts the lead of a presence record's first zone from the enrolment only if boot 1 certainly followed that.
    V5 = 5,
    /// The current version.
    #[default]
    V6 = 6,
}

impl BundleVersion {
    /// Returns the version of a header that states none.
    pub(crate) fn get_unstated() -> Self {
        Self::V1
    }
}

impl From<BundleVersion> for u8 {
    fn from(version: BundleVersion) -> Self {
        version as u8
    }
}

impl TryFrom<u8> for BundleVersion {
    type Error = VerifyError;

    fn try_from(actual: u8) -> Result<Self, VerifyError> {
        match actual {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            6 => Ok(Self::V6),
            _ => Err(VerifyError::UnsupportedVersion { actual, supported: Self::default().into() }),
        }
    }
}
