//! Marks the responses of a node that could not reach its peers, so that a client can prefer another's.

use reqwest::header::HeaderMap;

const CAUSE_HEADER: &str = "cbb-degraded";
const VERSION_HEADER: &str = "cbb-registry-version";
/// Marks a degraded response or a status 404 of a node that reaches no majority of the voters.
pub const MINORITY_HEADER: &str = "cbb-minority";

/// What a degraded response rests on. Of two responses, the greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Degradation {
    /// Whether a quorum answered, so that only the registry is in doubt.
    pub has_quorum: bool,
    /// The version of the node's registry.
    pub registry_version: u64,
}

impl Degradation {
    /// Returns the name and value of each header.
    pub fn to_headers(self) -> [(&'static str, String); 2] {
        let cause = if self.has_quorum { "registry" } else { "replicas" };
        [(CAUSE_HEADER, cause.to_owned()), (VERSION_HEADER, self.registry_version.to_string())]
    }

    /// Returns `None` for a response that is not degraded.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        Some(Self {
            has_quorum: headers.get(CAUSE_HEADER)? == "registry",
            registry_version: headers.get(VERSION_HEADER)?.to_str().ok()?.parse().ok()?,
        })
    }
}
