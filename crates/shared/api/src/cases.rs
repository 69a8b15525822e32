//! Cases, and the triggers that open them.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::query::SelectionRequest;

/// `GET` a [`CaseList`] with a [`CaseFilter`], or `POST` [`CreateCase`] for a [`CreatedCase`].
pub const CASES_PATH: &str = "/v1/cases";
/// `GET` a [`CaseInfo`] with a [`CaseQuery`].
pub const SHOW_CASE_PATH: &str = "/v1/cases/show";
/// `POST` [`AddCaseNote`], for the [`CaseInfo`].
pub const CASE_NOTES_PATH: &str = "/v1/cases/notes";
/// `POST` [`SetCasePin`], for the [`CaseInfo`].
pub const CASE_PINS_PATH: &str = "/v1/cases/pins";
/// `POST` [`ExportCase`], for the bundle.
pub const EXPORT_CASE_PATH: &str = "/v1/cases/export";
/// `POST` a [`NameRequest`], for the [`CaseInfo`].
pub const CLOSE_CASE_PATH: &str = "/v1/cases/close";
/// `GET` a [`TriggerList`], or `POST` [`CreateTrigger`] for a [`CreatedTrigger`].
pub const TRIGGERS_PATH: &str = "/v1/triggers";
/// `POST` a [`NameRequest`], for the [`TriggerInfo`].
pub const DELETE_TRIGGER_PATH: &str = "/v1/triggers/delete";
/// `POST` [`SetWebhookDestination`], for the [`TriggerList`].
pub const WEBHOOK_DESTINATIONS_PATH: &str = "/v1/triggers/destinations";
/// Response header of a case's bundle that was read from a store: when it was saved.
pub const SAVED_AT_HEADER: &str = "cbb-saved-at";

/// Names a case or a trigger.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NameRequest {
    /// The name.
    pub name: String,
}

/// Opens a case, which holds its selection and saves its bundle.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateCase {
    /// A name that no listed case has.
    pub name: String,
    /// What the case is about.
    pub selection: SelectionRequest,
}

/// A new case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedCase {
    /// The case.
    pub case: CaseInfo,
    /// The robots of which a part of the selection had already expired.
    pub expired_robots: Vec<String>,
}

/// Selects cases.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CaseFilter {
    /// Only this site; by default, each site that the caller may read.
    pub site: Option<String>,
    /// Also lists closed cases.
    pub all: bool,
    /// Lists only each case's first event, and neither notes nor pins.
    pub brief: bool,
    /// The `ETag` of an earlier response. If nothing has changed, the status is 204.
    pub known_tag: Option<String>,
}

/// Selects one case.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CaseQuery {
    /// The case's name.
    pub name: String,
    /// As in the list of cases.
    #[serde(default)]
    pub known_tag: Option<String>,
}

/// Appends a note to an open case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddCaseNote {
    /// The case's name.
    pub name: String,
    /// The text.
    pub text: String,
    /// The event that the note is about: `ROBOT:SEQUENCE` or `ROBOT:SEQUENCE@HASH`.
    #[serde(default)]
    pub event: Option<String>,
}

/// Pins an event in an open case, or removes the pin.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetCasePin {
    /// The case's name.
    pub name: String,
    /// `ROBOT:SEQUENCE` or `ROBOT:SEQUENCE@HASH`.
    pub event: String,
    /// False removes the pin.
    pub pinned: bool,
}

/// Asks for the bundle of a case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportCase {
    /// The case's name.
    pub name: String,
    /// Returns the saved bundle. By default that is returned only if a new export lacks a part of it.
    #[serde(default)]
    pub saved: bool,
}

/// An event of a case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CaseEventInfo {
    /// The robot's name.
    pub robot: String,
    /// The sequence number.
    pub sequence: u64,
    /// The entry's hash.
    pub hash: String,
}

/// An event that has opened or joined a case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatchInfo {
    /// The event.
    #[serde(flatten)]
    pub event: CaseEventInfo,
    /// About when it happened.
    pub time: String,
    /// Whether `time` is an estimate, because no anchor bounds the event's time within a minute.
    pub time_uncertain: bool,
    /// Whether `time` is in the case's window. Only an overflow case has other matches.
    pub held: bool,
}

/// A note of a case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NoteInfo {
    /// Who wrote it.
    pub author: String,
    /// When.
    pub time: String,
    /// The text.
    pub text: String,
    /// The event that it is about.
    pub event: Option<CaseEventInfo>,
}

/// What the best evaluation of a case contains.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CaseCoverageInfo {
    /// The listed events, context included.
    pub event_count: u64,
    /// The deferred payloads that robots have uploaded.
    pub captured_payload_count: u64,
    /// The deferred payloads that are still on their robots, or gone.
    pub absent_payload_count: u64,
    /// The covered robots.
    pub covered_count: u64,
    /// The incomplete robots.
    pub incomplete_count: u64,
    /// The names of the first 20 of those.
    pub incomplete_robots: Vec<String>,
    /// Whether the bundle verifies with the cluster's trust root.
    pub verifiable: bool,
}

/// The saved bundle of a case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SavedBundleInfo {
    /// When it was exported.
    pub saved_at: String,
    /// The SHA-256 of the file.
    pub sha256: String,
    /// The size of the file.
    pub byte_count: u64,
    /// The stores that have it: `archive`, `mirror` or both.
    pub stores: Vec<String>,
}

/// A case.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CaseInfo {
    /// Its name.
    pub name: String,
    /// Its site.
    pub site: String,
    /// The start of its window.
    pub from: String,
    /// The end of its window.
    pub to: String,
    /// What it holds and exports.
    pub selection: SelectionRequest,
    /// The trigger that has opened it.
    pub trigger: Option<String>,
    /// Whether it collects the matches of its site that exceed the trigger's quota.
    pub overflow: bool,
    /// The first 500 matches of the trigger.
    pub events: Vec<MatchInfo>,
    /// The number of all matches.
    pub match_count: u64,
    /// Whether an evaluation of the present selection is known to lack nothing.
    pub complete: bool,
    /// Whether every configured store has the bundle of the latest evaluation. It is false without a store.
    pub bundle_saved: bool,
    /// The latest evaluation. There is none until the window has ended.
    pub coverage: Option<CaseCoverageInfo>,
    /// The bundle in the stores.
    pub bundle: Option<SavedBundleInfo>,
    /// Whether the trigger's webhook has yet to accept the case.
    pub webhook_pending: bool,
    /// Why the last evaluation, save or deletion has failed.
    pub error: Option<String>,
    /// Oldest first.
    pub notes: Vec<NoteInfo>,
    /// The events that users have marked.
    pub pins: Vec<CaseEventInfo>,
    /// The user who may close it, besides an administrator.
    pub owner: String,
    /// When it was opened.
    pub opened_at: String,
    /// When it was closed.
    pub closed_at: Option<String>,
}

/// The cases of the caller's sites.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CaseList {
    /// In the order of opening.
    pub cases: Vec<CaseInfo>,
}

/// The body of a request to a trigger's webhook.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CaseNotification {
    /// `case.opened`, or `case.extended` after further matches.
    pub kind: String,
    /// One line for people.
    pub text: String,
    /// The case, without notes and pins.
    pub case: CaseInfo,
}

/// Opens a case for each matching event that is saved from now on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTrigger {
    /// A name that no trigger has.
    pub name: String,
    /// The event types that match.
    pub types: Vec<String>,
    /// Only this site; by default, each site that the caller may read.
    #[serde(default)]
    pub site: Option<String>,
    /// Conditions on the payload, as in a search.
    #[serde(default)]
    pub fields: Vec<String>,
    /// A case starts this long before its match.
    pub before_seconds: f64,
    /// A case ends this long after its match.
    pub after_seconds: f64,
    /// In metres around the matching robot. Without it, a case has the zone of its match, or else the site.
    #[serde(default)]
    pub radius: Option<f64>,
    /// A URL that gets each case as a [`CaseNotification`].
    #[serde(default)]
    pub webhook: Option<String>,
}

/// A trigger.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TriggerInfo {
    /// Its name.
    pub name: String,
    /// The event types that match.
    pub types: Vec<String>,
    /// Its only site.
    pub site: Option<String>,
    /// Conditions on the payload.
    pub fields: Vec<String>,
    /// A case starts this long before its match.
    pub before_seconds: f64,
    /// A case ends this long after its match.
    pub after_seconds: f64,
    /// In metres around the matching robot.
    pub radius: Option<f64>,
    /// The scheme, host and port of its webhook.
    pub webhook: Option<String>,
    /// The user who owns its cases.
    pub owner: String,
    /// When it was created.
    pub created_at: String,
    /// The time of saving up to which it has read every shard.
    pub read_until: String,
    /// The open cases at the caller's sites.
    pub open_case_count: u64,
    /// The matches in the open overflow cases among those.
    pub overflow_match_count: u64,
    /// The number of all matches, if the caller may read every site of the trigger.
    pub match_count: Option<u64>,
    /// How often the event stream has reported that it cannot deliver something.
    pub gap_count: u64,
    /// The latest such report, if the caller may read every site of the trigger.
    pub last_gap: Option<String>,
}

/// A new trigger.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedTrigger {
    /// The trigger.
    pub trigger: TriggerInfo,
    /// Its types that no robot has recorded yet. Only a caller of all sites gets them.
    pub unrecorded_types: Vec<String>,
}

/// The triggers that read one of the caller's sites.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TriggerList {
    /// In name order.
    pub triggers: Vec<TriggerInfo>,
    /// The destinations that every user's triggers may call.
    pub webhook_destinations: Vec<String>,
}

/// Allows or forbids webhooks to one scheme, host and port.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetWebhookDestination {
    /// Such as `https://pager.example`.
    pub destination: String,
    /// False also stops the calls of the triggers that relied on the destination.
    pub allowed: bool,
}
