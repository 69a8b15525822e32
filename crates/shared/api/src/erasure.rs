//! Erasing the payloads of a selection.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::SelectionRequest;
use crate::{ApiError, Client};

/// `POST` [`EraseRequest`], for an [`ErasureReport`].
pub const ERASE_PATH: &str = "/v1/erase";

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Erases the payloads of a selection. Repeat the request until its report is `finished`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EraseRequest {
    /// A random number that the caller chooses. A request with the same number starts nothing new.
    pub id: u64,
    /// The events of this query are erased, without its context.
    pub selection: SelectionRequest,
    /// Why. It is written to the audit log and the transparency log.
    pub reason: String,
    /// Changes nothing, and reports what would be erased and kept.
    #[serde(default)]
    pub dry_run: bool,
}

/// A hold that keeps selected events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeepingHold {
    /// The hold's name, or `null` if the caller has no access to its site.
    pub name: Option<String>,
    /// The number of selected events that it keeps.
    pub event_count: u64,
}

/// The noncurrent versions below one prefix of the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NoncurrentVersions {
    /// The start of their keys.
    pub prefix: String,
    /// Their number, or `null` if the store refuses to list them.
    pub count: Option<u64>,
}

/// What an erasure has done, or in a dry run would do.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ErasureReport {
    /// Whether the erasure has ended. The other fields are empty until then.
    pub finished: bool,
    /// The number of events whose payloads it erases.
    pub erased_events: u64,
    /// That number for each robot.
    pub robots: BTreeMap<String, u64>,
    /// The number of selected events that had no payload any more.
    pub previously_expired_events: u64,
    /// The number of selected events that holds keep. Their payloads are erased when those holds end.
    pub held_events: u64,
    /// Those holds.
    pub holds: Vec<KeepingHold>,
    /// The number of results whose selection depends on backlog. They are erased or served when that has arrived.
    pub undecided_events: u64,
    /// The number of selected retained events of each type. They never expire.
    pub retained_events: BTreeMap<String, u64>,
    /// The cases whose saved bundles can have selected payloads; `null` for one of a site without access.
    pub case_bundles: Vec<Option<String>>,
    /// Where a store with versioning keeps objects that can have selected payloads.
    pub noncurrent_versions: Vec<NoncurrentVersions>,
    /// The robots that can still upload events of the window.
    pub pending_robots: Vec<String>,
    /// The selected types that no robot has recorded.
    pub unrecorded_types: Vec<String>,
    /// Why a copy of an erased payload can remain. Reads do not serve it.
    pub errors: Vec<String>,
}

/// An erasure that is in force.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErasureInfo {
    /// What it erases, with times in RFC 3339.
    pub selection: SelectionRequest,
    /// Why.
    pub reason: String,
    /// Who created it.
    pub created_by: String,
    /// When.
    pub created_at: String,
}

impl Client {
    /// Sends `request` until its erasure has ended.
    pub async fn erase_payloads(&self, request: &EraseRequest) -> Result<ErasureReport, ApiError> {
        loop {
            let report: ErasureReport = self.post_json(ERASE_PATH, request).await?;
            if report.finished {
                return Ok(report);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
