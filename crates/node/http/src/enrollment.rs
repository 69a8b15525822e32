//! Enrolment of robots, by an operator or with a one-use token. Only public keys reach the cluster.

use std::collections::BTreeSet;

use axum::extract::State;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::ErrorCode;
use cbb_api::access::{Permission, RobotPlacement};
use cbb_api::robots::{
    ENROLLMENT_PATH, EnrollRobots, EnrolledRobot, EnrolledRobots, EnrollmentOffer, EnrollmentProof,
    MAX_ROBOTS_PER_REQUEST, NewRobot, RobotKeys,
};
use cbb_control_state::{
    AccessCommand, Command, CommandError, ConditionalCommand, ControlState, DEFAULT_ROBOT_LOAD, Enrollment, Grant,
    Precondition,
};
use cbb_format::PublicKey;
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::authentication::OneUseToken;
use crate::lookup::{find_robot, find_site, get_site_name};
use crate::state::split_by_site;
use crate::{AppState, HttpError, Json, Principal, Query};

/// Robots per command, which bounds the size of a Raft entry.
const ROBOTS_PER_COMMAND: usize = 500;

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(enroll_robots))
}

pub(crate) fn build_one_use_token_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_enrollment_offer, enroll_with_token))
}

/// Checks the size of a request, that no name repeats, and that `principal` may manage every site.
pub(crate) fn authorize_placements<'a>(
    principal: &Principal,
    placements: impl ExactSizeIterator<Item = (&'a str, &'a str)>,
) -> Result<(), HttpError> {
    principal.authorize_any_site(Permission::ManageRobots)?;
    if !(1..=MAX_ROBOTS_PER_REQUEST).contains(&placements.len()) {
        return Err(HttpError::invalid_input(format!(
            "the request has {} robots; expected 1 to {MAX_ROBOTS_PER_REQUEST}",
            placements.len()
        )));
    }
    let mut names = BTreeSet::new();
    for (name, site) in placements {
        principal.authorize_site(Permission::ManageRobots, site)?;
        cbb_control_state::validate_name("robot name", name)?;
        if !names.insert(name) {
            return Err(HttpError::invalid_input(format!("robot {name:?} is listed twice")));
        }
    }
    Ok(())
}

/// Checks that a robot called `name` can be enrolled at `site`, and returns the one that it replaces.
pub(crate) fn check_placement<'a>(
    state: &'a ControlState,
    name: &str,
    site: &str,
    replace: bool,
) -> Result<Option<&'a cbb_control_state::Robot>, HttpError> {
    find_site(state, site)?;
    let Some(robot) = state.robots.get_by_name(name) else {
        check_not_namesake(name)?;
        return Ok(None);
    };
    let cause = if robot.retired_at.is_some() {
        "is retired"
    } else if !replace {
        "is already enrolled; pass --replace to give it a new key and chain"
    } else if get_site_name(state, robot.get_site()) != site {
        "is at another site; move it first"
    } else {
        return Ok(Some(robot));
    };
    Err(HttpError::new(ErrorCode::Conflict, format!("robot {name:?} {cause}")))
}

/// A robot with the name of a namesake could take over the chains of the robot whose name it extends.
fn check_not_namesake(name: &str) -> Result<(), HttpError> {
    match cbb_format::get_genesis_name(name) == name {
        true => Ok(()),
        false => Err(HttpError::invalid_input(format!(
            "robot name {name:?} ends like that of an imported namesake, with `~` and 12 hexadecimal digits"
        ))),
    }
}

fn check_not_revoked(state: &ControlState, public_key: PublicKey) -> Result<(), HttpError> {
    let owner = state.robots.get_by_public_key(&public_key);
    if owner.and_then(|owner| owner.get_key(public_key.get_id())).is_some_and(|key| key.revocation.is_some()) {
        return Err(HttpError::new(
            ErrorCode::Conflict,
            format!("key {} is revoked; enroll into a new directory, with --replace", public_key.get_id()),
        ));
    }
    Ok(())
}

/// A retired robot repeats no enrolment, because it would stay retired.
fn is_in_service_as(robot: &cbb_control_state::Robot, name: &str) -> bool {
    robot.name == name && robot.retired_at.is_none()
}

fn build_enroll_command(
    state: &ControlState,
    robot: &NewRobot,
    replace: bool,
    now: i64,
) -> Result<ConditionalCommand, HttpError> {
    let RobotKeys { public_key, chain } = robot.keys;
    check_not_revoked(state, public_key)?;
    let is_repeated =
        state.robots.get_by_public_key(&public_key).is_some_and(|owner| is_in_service_as(owner, &robot.name));
    if !is_repeated && let Some(existing) = check_placement(state, &robot.name, &robot.site, replace)? {
        let (robot, time) = (existing.id, now);
        let replace_keys = Command::ReplaceRobotKeys { robot, public_key, time };
        let preconditions =
            [Precondition::RobotIsInService(robot), Precondition::RobotIsAtSite { robot, site: existing.get_site() }];
        return Ok(
            Command::Atomic(vec![replace_keys, Command::RegisterChain { robot, chain, time }]).require(preconditions)
        );
    }
    Ok(Command::EnrollRobot(Enrollment {
        name: robot.name.clone(),
        site: find_site(state, &robot.site)?.id,
        public_key,
        chain: Some(chain),
        time: robot.in_service_from_ns.map_or(now, |time| time.min(now)),
        load: robot.events_per_second.unwrap_or(DEFAULT_ROBOT_LOAD),
    })
    .into())
}

fn describe_enrolled_robot(state: &ControlState, name: &str) -> Result<EnrolledRobot, HttpError> {
    let robot = find_robot(state, name)?;
    let shard = state.shards.get(robot.shard).ok_or_else(|| CommandError::not_found("shard", robot.shard))?;
    let nodes = shard.replicas.iter().filter_map(|node| state.nodes.get(*node));
    Ok(EnrolledRobot {
        id: robot.id,
        nodes: nodes.map(|node| cbb_consensus::get_contact(node)).collect(),
        position_base64: BASE64_STANDARD.encode(cbb_consensus::seal_position(state)),
    })
}

/// Enrolls robots whose keys the caller has generated.
#[utoipa::path(post, path = "/v1/robots", tag = "registry", request_body = EnrollRobots, responses((status = 200, body = EnrolledRobots)))]
async fn enroll_robots(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<EnrollRobots>,
) -> Result<Json<EnrolledRobots>, HttpError> {
    authorize_placements(&principal, request.robots.iter().map(|robot| (&*robot.name, &*robot.site)))?;
    let registry = state.get_confirmed_state().await?;
    let now = state.get_confirmed_time().await?;
    let commands = request.robots.iter().map(|robot| build_enroll_command(&registry, robot, request.replace, now));
    let commands = commands.collect::<Result<Vec<_>, _>>()?;
    for (robots, commands) in request.robots.chunks(ROBOTS_PER_COMMAND).zip(commands.chunks(ROBOTS_PER_COMMAND)) {
        let robots = robots.iter().map(|robot| ([robot.site.clone()].into(), robot));
        let actions = split_by_site(robots, |robots| json!({ "robots": robots, "replace": request.replace }));
        let command = Command::Atomic(commands.iter().map(|part| part.command.clone()).collect())
            .require(commands.iter().flat_map(|part| part.preconditions.clone()));
        state.propose_audited_actions(&principal, "robot.enroll", actions, command).await?;
    }
    let registry = state.node.control.get_state();
    let robots = request.robots.iter().map(|robot| describe_enrolled_robot(&registry, &robot.name));
    Ok(Json(EnrolledRobots { robots: robots.collect::<Result<_, _>>()? }))
}

fn get_enrollment_grant(token: &OneUseToken) -> Result<(RobotPlacement, bool), HttpError> {
    match &token.0.grant {
        Grant::EnrollRobot { site, replace } => {
            Ok((RobotPlacement { name: token.0.name.clone(), site: site.clone() }, *replace))
        }
        _ => Err(HttpError::new(ErrorCode::Forbidden, "the token is not an enrolment token")),
    }
}

/// Tells the holder of an enrolment token which robot it is.
#[utoipa::path(get, path = "/v1/enrollment", tag = "registry", responses((status = 200, body = EnrollmentOffer)))]
async fn get_enrollment_offer(
    State(state): State<AppState>,
    token: OneUseToken,
) -> Result<Json<EnrollmentOffer>, HttpError> {
    let (robot, replace) = get_enrollment_grant(&token)?;
    Ok(Json(EnrollmentOffer { fleet: state.node.control.get_state().fleet.id, robot, replace }))
}

/// Returns what a token records as its use by a proven holder of `public_key`. Agents before this proof existed
/// repeat their enrolment without it, so their tokens record the key itself.
fn derive_proven_key(public_key: PublicKey) -> PublicKey {
    PublicKey(cbb_crypto::sha256(&[b"cbb proven key v1\0", &public_key.0]).0)
}

/// Spends an enrolment token on a robot's own key.
#[utoipa::path(post, path = "/v1/enrollment", tag = "registry", params(EnrollmentProof), request_body = RobotKeys, responses((status = 200, body = EnrolledRobot)))]
async fn enroll_with_token(
    State(state): State<AppState>,
    token: OneUseToken,
    Query(proof): Query<EnrollmentProof>,
    Json(keys): Json<RobotKeys>,
) -> Result<Json<EnrolledRobot>, HttpError> {
    let (RobotPlacement { name, site }, replace) = get_enrollment_grant(&token)?;
    let robot = NewRobot { name, site, keys, in_service_from_ns: None, events_per_second: None };
    let registry = state.get_confirmed_state().await?;
    let is_proven =
        proof.signature.map(|signature| keys.public_key.verify(&keys.build_enrollment_message(), &signature));
    let spending_key = if is_proven == Some(true) { derive_proven_key(keys.public_key) } else { keys.public_key };
    let use_token = Command::Access(AccessCommand::UseToken { digest: token.0.digest, public_key: spending_key });
    // Public keys are in every bundle, so naming a registered one proves nothing and must change nothing.
    let owner = registry.robots.get_by_public_key(&keys.public_key);
    let is_repeated = owner.is_some_and(|owner| {
        is_in_service_as(owner, &robot.name) && owner.chains.iter().any(|chain| chain.id == keys.chain)
    });
    match token.find_spending_key(&registry) {
        Some(key) if [keys.public_key, spending_key].contains(&key) && is_repeated => {
            check_not_revoked(&registry, keys.public_key)?;
            return describe_enrolled_robot(&registry, &robot.name).map(Json);
        }
        Some(_) => return token.refuse_reuse(&state, ENROLLMENT_PATH).await,
        None if is_proven == Some(false) => {
            return Err(HttpError::invalid_input("the signature is not that of public_key for this chain"));
        }
        None if owner.is_some() && !is_repeated => {
            let key_id = keys.public_key.get_id();
            let message =
                format!("key {key_id} is registered with another robot or chain; enroll into a new directory");
            return Err(HttpError::new(ErrorCode::Conflict, message));
        }
        None => {}
    }
    let enroll = build_enroll_command(&registry, &robot, replace, state.get_confirmed_time().await?)?;
    let details = json!({ "robots": [&robot], "replace": replace, "invited_by": token.0.created_by });
    state
        .propose_audited(
            &token.to_principal(),
            "robot.enroll",
            Some(&robot.site),
            &details,
            Command::Atomic(vec![use_token, enroll.command]).require(enroll.preconditions),
        )
        .await?;
    describe_enrolled_robot(&state.node.control.get_state(), &robot.name).map(Json)
}
