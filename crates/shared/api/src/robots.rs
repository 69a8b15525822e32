//! Enrolment and the life cycle of robots.

use cbb_format::{ChainId, FleetId, KeyId, PublicKey, RobotId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::access::RobotPlacement;
use crate::nodes::NodeContact;

/// `GET` the [`FleetInfo`].
pub const FLEET_PATH: &str = "/v1/fleet";
/// `GET` the contents of `trust-root.json`.
pub const TRUST_ROOT_PATH: &str = "/v1/trust-root";
/// `GET` a [`RobotList`], optionally of one `site`, or `POST` [`EnrollRobots`].
pub const ROBOTS_PATH: &str = "/v1/robots";
/// `POST` a [`RobotPlacement`].
pub const MOVE_ROBOT_PATH: &str = "/v1/robots/move";
/// `POST` [`LocateRobot`].
pub const LOCATE_ROBOT_PATH: &str = "/v1/robots/locate";
/// `POST` [`RevokeRobot`].
pub const REVOKE_ROBOT_PATH: &str = "/v1/robots/revoke";
/// `POST` [`RetireRobot`].
pub const RETIRE_ROBOT_PATH: &str = "/v1/robots/retire";
/// `POST` [`ChangeService`].
pub const SUSPEND_ROBOT_PATH: &str = "/v1/robots/suspend";
/// `POST` [`ChangeService`].
pub const RESUME_ROBOT_PATH: &str = "/v1/robots/resume";
/// With an enrolment token as the credential: `GET` the [`EnrollmentOffer`], then `POST` [`RobotKeys`].
pub const ENROLLMENT_PATH: &str = "/v1/enrollment";

/// The most robots in one request.
pub const MAX_ROBOTS_PER_REQUEST: usize = 10_000;

/// The fleet that a cluster records.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FleetInfo {
    /// Its name.
    pub name: String,
    /// The id that genesis entries name.
    #[schema(value_type = String)]
    pub id: FleetId,
    /// Base URLs of the cluster's current nodes.
    pub endpoints: Vec<String>,
    /// The PEM certificate of the API's current authority.
    pub ca_certificate: String,
}

/// The public half of what a robot generates for itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RobotKeys {
    /// Its Ed25519 key.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// The hash of its genesis entry.
    #[schema(value_type = String)]
    pub chain: ChainId,
}

impl RobotKeys {
    /// Returns what [`EnrollmentProof::signature`] signs.
    pub fn build_enrollment_message(&self) -> Vec<u8> {
        [&b"cbb enrollment request v1\0"[..], &self.chain.0].concat()
    }
}

/// The query parameters of an enrolment with a token.
#[derive(Clone, Debug, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EnrollmentProof {
    /// The key's signature of `cbb enrollment request v1`, a zero byte and the chain id. If the first request has
    /// it, a repetition needs it too.
    #[param(value_type = Option<String>)]
    pub signature: Option<cbb_format::Signature>,
}

/// A robot to enroll.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRobot {
    /// A unique name.
    pub name: String,
    /// The name of its site.
    pub site: String,
    /// Its key and chain.
    pub keys: RobotKeys,
    /// The start of its service in nanoseconds since 1970, if that is before now.
    pub in_service_from_ns: Option<i64>,
    /// Its expected events per second, by which shards are balanced.
    pub events_per_second: Option<u32>,
}

/// Enrolls robots. Every name and site is checked before any is enrolled, and the request may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrollRobots {
    /// At most [`MAX_ROBOTS_PER_REQUEST`] robots.
    pub robots: Vec<NewRobot>,
    /// Gives a robot that exists already the new key and chain, and revokes its other keys.
    #[serde(default)]
    pub replace: bool,
}

/// What an enrolled robot needs to connect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrolledRobot {
    /// Its id.
    #[schema(value_type = u32)]
    pub id: RobotId,
    /// The replicas of its shard.
    #[schema(value_type = Vec<Object>)]
    pub nodes: Vec<NodeContact>,
    /// The position of the control state that has it, which it stores and presents to the nodes.
    #[serde(default)]
    pub position_base64: String,
}

impl EnrolledRobot {
    /// Returns the position, which is empty if a node of an earlier release has answered.
    pub fn decode_position(&self) -> Vec<u8> {
        base64::Engine::decode(&base64::prelude::BASE64_STANDARD, &self.position_base64).unwrap_or_default()
    }
}

/// The result of [`EnrollRobots`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrolledRobots {
    /// The robots, in the order of the request.
    pub robots: Vec<EnrolledRobot>,
}

/// What an enrolment token is for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrollmentOffer {
    /// The id that the genesis entry must name.
    #[schema(value_type = String)]
    pub fleet: FleetId,
    /// The robot's name and site.
    pub robot: RobotPlacement,
    /// Whether the token replaces the keys of a robot that is already enrolled.
    pub replace: bool,
}

/// Revokes a robot's keys. What it uploads afterwards is saved, marked, and gives no coverage.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeRobot {
    /// The robot's name.
    pub name: String,
    /// One key; by default all.
    #[schema(value_type = Option<String>)]
    pub key: Option<KeyId>,
    /// Why.
    pub reason: String,
}

/// Registers where a fixed machine is. With neither a zone nor a position, it ends the registered location.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LocateRobot {
    /// The machine's name.
    pub name: String,
    /// Its zone.
    pub zone: Option<String>,
    /// Its `x` and `y` in metres.
    pub position: Option<[f64; 2]>,
}

/// Ends a robot's service, so that later windows no longer expect it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetireRobot {
    /// The robot's name.
    pub name: String,
}

/// Takes a robot out of service, or puts it back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeService {
    /// The robot's name.
    pub name: String,
}

/// One of a robot's keys.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RobotKeyInfo {
    /// Its id.
    #[schema(value_type = String)]
    pub id: KeyId,
    /// When it was registered.
    pub added_at: String,
    /// When it was revoked.
    pub revoked_at: Option<String>,
}

/// An enrolled robot.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RobotInfo {
    /// Its name.
    pub name: String,
    /// Its latest site.
    pub site: String,
    /// `active`, `suspended`, `revoked` or `retired`.
    pub state: String,
    /// The user who registered the suspension that is in force.
    pub suspended_by: Option<String>,
    /// The start of that suspension.
    pub suspended_at: Option<String>,
    /// The shard that stores its data.
    pub shard: u32,
    /// The names of that shard's nodes.
    pub replicas: Vec<String>,
    /// The start of its service.
    pub enrolled_at: String,
    /// Its keys, oldest first.
    pub keys: Vec<RobotKeyInfo>,
}

/// The robots that the caller can access.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RobotList {
    /// The robots, in the order of enrolment.
    pub robots: Vec<RobotInfo>,
}
