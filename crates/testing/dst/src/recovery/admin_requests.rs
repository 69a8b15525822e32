//! What the administrator does through the HTTP API: enrols, revokes, holds and applies retention.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use cbb_api::access::{CreateApiToken, CreatedTokens, REVOKE_TOKEN_PATH, RevokeToken, Role, TOKENS_PATH, TokenInfo};
use cbb_api::gaps::UNARCHIVED_HEADER;
use cbb_api::history::{
    ChangeRetention, CreateHold, CreatedHold, HOLDS_PATH, JobKind, RETENTION_PATH, RetentionPolicy,
};
use cbb_api::query::SelectionRequest;
use cbb_api::robots::{
    EnrollRobots, EnrolledRobots, NewRobot, REVOKE_ROBOT_PATH, ROBOTS_PATH, RevokeRobot, RobotInfo, RobotKeys,
    RobotList,
};
use cbb_api::{ApiError, Request};
use cbb_format::NANOSECONDS_PER_SECOND;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::driver::{Driver, RetentionRule};
use crate::administration::{AdminRequest, AdminRequestKind, AnsweredRequest};
use crate::fleet::EVENT_TYPES;
use crate::listing::get_genesis_name;
use crate::operator::Operator;
use crate::question::{Question, Route};
use crate::site::{OTHER_SITE, SITE};
use crate::truth::{Expiry, START_TIME, format_robot_name};

/// The administrator gives up a request after this time. The request can still take effect.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const PASS_TIMEOUT: Duration = Duration::from_secs(15);
/// A pass that was given up can still start this much later, on a node that was paused or cut off.
const LATE_PASS_NS: i64 = 15 * NANOSECONDS_PER_SECOND;
/// Covers the rounding of ages, and the error of the nodes' clocks.
const EXPIRY_MARGIN_NS: i64 = NANOSECONDS_PER_SECOND;
/// An event ages with its block, which has up to `max_log_age_ms` of later records.
const BLOCK_NS: i64 = 2 * NANOSECONDS_PER_SECOND;
/// The clocks of a new cluster agree within this time.
const CLOCK_AGREEMENT_NS: i64 = 2 * NANOSECONDS_PER_SECOND;
/// A node needs this long to connect to a peer again.
const RECONNECT_DURATION: Duration = Duration::from_secs(3);
const TOKEN_COUNT: usize = 3;

impl Driver<'_> {
    /// Sends `request`. Returns `None` after any failure, which the faults can cause.
    pub async fn send_request<T: DeserializeOwned>(&mut self, request: Request) -> Option<T> {
        let client = self.choose_client();
        let result = self.run_load_during(REQUEST_TIMEOUT, client.fetch_json(&request)).await?;
        result.inspect_err(|error| tracing::info!(%error, "the administrator's request failed")).ok()
    }

    /// Posts `body` to `path`, and records that as an act of `kind`. `marker` identifies the audit entry of `action`.
    async fn send_admin_request<T: DeserializeOwned>(
        &mut self,
        kind: AdminRequestKind,
        (action, marker): (&'static str, String),
        (path, body): (&str, &impl Serialize),
    ) -> Option<T> {
        let (requested_at, client, request) = (self.get_time(), self.choose_client(), Request::post(path, body));
        tracing::info!(?kind, requested_at, "the administrator requests an act");
        self.lock_truth().administration.admin_requests.push(AdminRequest { kind, requested_at, confirmed_at: None });
        let send = async {
            let mut response = client.send_request(&request).await?;
            let is_confirmed = !response.headers().contains_key(UNARCHIVED_HEADER);
            Ok::<_, ApiError>((is_confirmed, response.read_to_end().await?))
        };
        let result = self.run_load_during(REQUEST_TIMEOUT, send).await?;
        let (is_confirmed, body) = result.inspect_err(|error| tracing::info!(%error, "the act failed")).ok()?;
        let (answered_at, mut truth) = (self.get_time(), self.lock_truth());
        let administration = &mut truth.administration;
        administration.admin_requests.last_mut()?.confirmed_at = is_confirmed.then_some(answered_at);
        let period = requested_at..=answered_at;
        administration.answered_requests.push(AnsweredRequest { action, markers: vec![marker], node: None, period });
        Some(serde_json::from_slice(&body).expect("the response is valid"))
    }

    /// Creates the tokens, chooses the retention rule, and copies a robot's flash that has a backlog.
    pub async fn prepare_admin_requests(&mut self) {
        let fault_probability = self.suspend_faults();
        self.run_load(Duration::from_secs(1)).await;
        for index in 0..TOKEN_COUNT {
            let (name, role) = (format!("user-{index}"), Role::Investigator);
            let body = CreateApiToken { name, role, sites: Default::default(), lifetime_seconds: 3600 };
            let created: Option<CreatedTokens> = self.send_request(Request::post(TOKENS_PATH, &body)).await;
            self.tokens.extend(created.into_iter().flat_map(|created| created.tokens));
        }
        if self.draw_chance(0.5) {
            let random = &mut self.simulation.random;
            let event_type = EVENT_TYPES.choose(random).copied().filter(|_| random.random_bool(0.6));
            self.retention_rule = Some(RetentionRule { event_type, max_age_seconds: random.random_range(2..10) });
        }
        if self.retention_rule.is_some() && self.draw_chance(0.5) {
            let robot = self.simulation.random.random_range(0..3);
            let host = self.simulation.world.robots[robot].machine.host;
            self.simulation.world.fabric.set_silent(host, true);
            self.run_load(Duration::from_secs(2)).await;
            self.old_spool = Some((robot, self.simulation.world.robots[robot].machine.disk.copy_after_power_loss(0)));
            self.simulation.world.fabric.set_silent(host, false);
        }
        self.load.fault_probability = fault_probability;
    }

    /// Makes random acts for a random time of `range_ms`, or until the last one ends.
    pub async fn administer(&mut self, range_ms: Range<u64>) {
        let end = Instant::now() + self.draw_duration(range_ms);
        while Instant::now() < end && !self.simulation.has_violation() {
            let delay = self.draw_duration(0..1500);
            self.run_load(delay).await;
            self.list_open_gaps().await;
            let is_made = match self.simulation.random.random_range(0..12) {
                0 | 1 => self.enroll_new_robot().await,
                2..5 => self.enroll_lost_robot().await,
                5 => self.revoke_key().await,
                6 => self.revoke_token().await,
                7 => self.create_hold().await,
                8 | 9 => self.apply_retention().await,
                10 => self.restore_old_spool(),
                _ => self.probe_token().await,
            };
            tracing::info!(is_made = is_made.is_some(), time = self.get_time());
        }
    }

    /// Enrols the directory of `robot` at `site`, and boots the robot if that succeeds.
    pub async fn enroll_robot(&mut self, robot: usize, site: &'static str) -> Option<()> {
        let (fleet, name) = (self.simulation.fleet, format_robot_name(robot));
        let enrollment = self.simulation.world.robots[robot].prepare_enrollment(fleet);
        let (public_key, chain) = (enrollment.public_key, enrollment.chain);
        let keys = RobotKeys { public_key, chain };
        let new_robot = NewRobot { name, site: site.into(), keys, in_service_from_ns: None, events_per_second: None };
        let request = EnrollRobots { robots: vec![new_robot], replace: false };
        // Until the robot boots, nothing of its directory is uploaded.
        let had_one_history = self.lock_truth().administration.replaced_robots.insert(robot);
        let (kind, audit) = (
            AdminRequestKind::Enrollment { robot, key: public_key.get_id(), chain, site },
            ("robot.enroll", chain.to_string()),
        );
        let mut reply: EnrolledRobots = self.send_admin_request(kind, audit, (ROBOTS_PATH, &request)).await?;
        let world = &mut self.simulation.world;
        let enrolled = reply.robots.pop()?;
        world.robots[robot].complete_enrollment(fleet, enrolled.nodes.clone(), &enrolled.decode_position());
        self.load.injector.renew_image(world, robot);
        world.robots[robot].boot();
        if had_one_history {
            self.lock_truth().administration.replaced_robots.remove(&robot);
        }
        Some(())
    }

    pub fn find_unused_robot(&self) -> Option<usize> {
        let administration = &self.lock_truth().administration;
        administration
            .late_robots
            .iter()
            .copied()
            .find(|robot| administration.iter_enrollments(*robot).next().is_none())
    }

    pub async fn enroll_new_robot(&mut self) -> Option<()> {
        self.enroll_robot(self.find_unused_robot()?, SITE).await?;
        self.count("enrolments");
        Some(())
    }

    /// Enrols a robot that the cluster no longer lists: its own directory, its name, or its key under another name.
    async fn enroll_lost_robot(&mut self) -> Option<()> {
        self.lock_truth().administration.disasters.first()?;
        let list: RobotList = self.send_request(Request::get(ROBOTS_PATH)).await?;
        let is_listed = |robot| {
            list.robots.iter().any(|other_robot| get_genesis_name(&other_robot.name) == format_robot_name(robot))
        };
        let robots = &self.simulation.world.robots;
        let lost_robots = (0..robots.len()).filter(|robot| robots[*robot].is_in_service && !is_listed(*robot));
        let robot = lost_robots.choose(&mut self.simulation.random)?;
        self.accept_gaps().await;
        let variant = self.simulation.random.random_range(0..4);
        self.enroll_again(robot, variant).await
    }

    /// Enrols the directory of `robot` for `variant` 0, its key for 1, its name at another site for 2, and else its name.
    pub async fn enroll_again(&mut self, robot: usize, variant: i32) -> Option<()> {
        let unused_robot = self.find_unused_robot();
        if variant == 0 {
            self.enroll_robot(robot, SITE).await?;
            self.count("enrolments of the same directory");
            return Some(());
        }
        let time = self.get_time();
        self.lock_truth().administration.replaced_robots.insert(robot);
        let robots = &mut self.simulation.world.robots;
        let key = robots[robot].read_key();
        robots[robot].erase_flash(None);
        let (robot, site, counter) = match (variant, unused_robot) {
            (1, Some(unused_robot)) => {
                robots[unused_robot].erase_flash(Some(&key));
                // An import retires a robot at the time at which its key was enrolled under another name.
                self.lock_truth().first_change_times.entry(robot).or_insert(time);
                (unused_robot, SITE, "reused keys")
            }
            (2, _) => {
                self.lock_truth().first_change_times.entry(robot).or_insert(time);
                (robot, OTHER_SITE, "names reused at another site")
            }
            _ => (robot, SITE, "reused names"),
        };
        self.enroll_robot(robot, site).await?;
        self.count(counter);
        Some(())
    }

    /// Revokes the keys of a random robot, once in a run.
    async fn revoke_key(&mut self) -> Option<()> {
        let robot_count = self.simulation.world.robots.len();
        let robot = self.simulation.random.random_range(0..robot_count);
        if (0..robot_count).any(|robot| self.lock_truth().administration.is_revoked(robot)) {
            return None;
        }
        self.revoke_robot(robot).await
    }

    /// Revokes the keys of `robot` if it is running. The robot goes on recording.
    pub async fn revoke_robot(&mut self, robot: usize) -> Option<()> {
        let robots = &self.simulation.world.robots;
        let (key, chain) = (robots[robot].key?, robots[robot].running.as_ref()?.get_chain());
        let request = RevokeRobot { name: format_robot_name(robot), key: None, reason: "stolen".into() };
        let (kind, audit) =
            (AdminRequestKind::KeyRevocation { robot, key, chain }, ("robot.revoke", request.name.clone()));
        let _: RobotInfo = self.send_admin_request(kind, audit, (REVOKE_ROBOT_PATH, &request)).await?;
        self.count("key revocations");
        Some(())
    }

    pub async fn revoke_token(&mut self) -> Option<()> {
        let token = self.tokens.pop()?;
        let (request, audit) = (RevokeToken { id: token.id.clone() }, ("token.revoke", token.id.clone()));
        let kind = AdminRequestKind::TokenRevocation { id: token.id, token: token.token };
        let _: TokenInfo = self.send_admin_request(kind, audit, (REVOKE_TOKEN_PATH, &request)).await?;
        self.count("token revocations");
        self.probe_token().await
    }

    /// Uses a revoked token at one node. The node may accept it only if it reaches no node that knows the revocation,
    /// which is the limit "stale node".
    async fn probe_token(&mut self) -> Option<()> {
        let admin_requests = self.lock_truth().administration.admin_requests.clone();
        let revocations = admin_requests
            .iter()
            .filter(|admin_request| admin_request.confirmed_at.is_some())
            .filter_map(|admin_request| match &admin_request.kind {
                AdminRequestKind::TokenRevocation { id, token } => Some((id, token)),
                _ => None,
            });
        let (id, token) = revocations.choose(&mut self.simulation.random)?;
        let world = &self.simulation.world;
        let host = world.iter_members().choose(&mut self.simulation.random)?.machine.host;
        let nodes = world.iter_members().filter_map(|server| Some((server.machine.host, server.get_node()?)));
        let informed_hosts = Vec::from_iter(nodes.filter_map(|(host, node)| {
            let is_revoked = node.control.get_state().access.tokens.values().any(|token| {
                token.revoked_at.is_some() && cbb_server::credentials::format_token_id(&token.digest) == *id
            });
            is_revoked.then_some(host)
        }));
        let stable_since = Instant::now() - RECONNECT_DURATION;
        let probe = self.simulation.investigator.is_token_accepted(token, host);
        let is_accepted = self.run_load_during(REQUEST_TIMEOUT, probe).await?;
        self.count("uses of a revoked token");
        let fabric = &self.simulation.world.fabric;
        let informed_host = informed_hosts
            .into_iter()
            .find(|informed_host| fabric.is_connected_since([host, *informed_host], stable_since));
        if let Some(informed_host) = informed_host.filter(|_| is_accepted) {
            let (node, peer, time) = (host + 1, informed_host + 1, self.get_time());
            let violation =
                format!("revocation: node {node} accepts a token at {time}, which node {peer} knows as revoked");
            self.simulation.report_violation(violation);
        }
        Some(())
    }

    /// Holds an earlier second of the whole site, at most twice in a run.
    async fn create_hold(&mut self) -> Option<()> {
        let is_hold = |admin_request: &&AdminRequest| matches!(admin_request.kind, AdminRequestKind::Hold { .. });
        let hold_count = Some(self.lock_truth().administration.admin_requests.iter().filter(is_hold).count())
            .filter(|count| *count < 2)?;
        let now = self.get_time();
        let to = self.simulation.random.random_range(START_TIME + NANOSECONDS_PER_SECOND..=now);
        let window = to - NANOSECONDS_PER_SECOND..=to;
        // After a rollback, the name can be that of a lost hold.
        let name = format!("case-{}", self.simulation.random.random_range(0..=hold_count));
        self.hold_window(window, name).await
    }

    pub async fn hold_window(&mut self, window: RangeInclusive<i64>, name: String) -> Option<()> {
        let selection = SelectionRequest::new(SITE, *window.start(), *window.end());
        let (audit, request) =
            (("hold.create", selection.to.clone()), CreateHold { name, selection, reason: "".into() });
        let kind = AdminRequestKind::Hold { window: window.clone(), expired_robots: Default::default() };
        let reply: CreatedHold = self.send_admin_request(kind, audit, (HOLDS_PATH, &request)).await?;
        let expired_robots = reply.expired_robots.iter().map(|name| get_genesis_name(name).to_owned()).collect();
        self.lock_truth().administration.admin_requests.last_mut()?.kind =
            AdminRequestKind::Hold { window, expired_robots };
        self.count("holds");
        Some(())
    }

    /// Sets the run's rule, applies it, and asks which payloads are gone.
    pub async fn apply_retention(&mut self) -> Option<()> {
        let RetentionRule { event_type, max_age_seconds } = self.retention_rule?;
        let (types, max_age_ns) =
            (event_type.into_iter().map(String::from).collect(), max_age_seconds as i64 * NANOSECONDS_PER_SECOND);
        let change =
            ChangeRetention { site: None, types, max_age_seconds: Some(max_age_seconds), allow_unrecorded_types: true };
        let _: RetentionPolicy = self.send_request(Request::post(RETENTION_PATH, &change)).await?;
        let requested_at = self.get_time();
        let previous_cutoff = self.lock_truth().expiry.map_or(i64::MIN, |expiry| expiry.cutoff);
        self.lock_truth().expiry = Some(Expiry { event_type, cutoff: i64::MAX });
        self.lock_truth().administration.admin_requests.push(AdminRequest {
            kind: AdminRequestKind::RetentionPass,
            requested_at,
            confirmed_at: None,
        });
        let operator = Operator { client: self.choose_client(), ..Operator::new(&self.simulation.investigator) };
        let mut random = StdRng::from_rng(&mut self.simulation.random);
        let result = self.run_load_during(PASS_TIMEOUT, operator.rewrite_records(JobKind::Expire, &mut random)).await;
        tracing::info!(?result, ?self.retention_rule, requested_at, "the retention pass has ended");
        let (is_complete, ended_at) = (matches!(result, Some(Ok(()))), self.get_time());
        self.count(if is_complete { "retention passes" } else { "incomplete retention passes" });
        {
            let truth = &mut *self.lock_truth();
            let cutoff = ended_at - max_age_ns + EXPIRY_MARGIN_NS + if is_complete { 0 } else { LATE_PASS_NS };
            truth.expiry = Some(Expiry { event_type, cutoff: cutoff.max(previous_cutoff) });
            let administration = &mut truth.administration;
            administration.admin_requests.last_mut()?.confirmed_at = is_complete.then_some(ended_at);
            // A hold also keeps its margins and what it cites, and a stranded event is not there to be expired.
            let has_hold = administration
                .admin_requests
                .iter()
                .any(|admin_request| matches!(admin_request.kind, AdminRequestKind::Hold { .. }));
            if is_complete && !has_hold && administration.disasters.is_empty() {
                // An event that arrives while no two clocks agree ages from the next pass.
                let (latest, first_fault_at) =
                    (requested_at - max_age_ns - EXPIRY_MARGIN_NS - BLOCK_NS, self.load.first_fault_at);
                let earlier_passes = administration.iter_passes().filter(|pass| pass.is_confirmed_before(latest));
                let dated_until = earlier_passes.map(|pass| pass.requested_at).max().unwrap_or(i64::MIN);
                let due_events = truth.events.iter().enumerate().filter(|(_, event)| {
                    let is_dated = |time| {
                        time < dated_until || (event.time > START_TIME + CLOCK_AGREEMENT_NS && time < first_fault_at)
                    };
                    event.saved_at.is_some_and(|time| time < latest && is_dated(time))
                        && event_type.is_none_or(|name| name == event.event_type)
                });
                due_events.for_each(|(index, _)| _ = administration.expired_events.entry(index).or_insert(ended_at));
            }
        }
        let question =
            Question { nonce: random.random_range(0..6), ..Question::new(Route::QueryInParts, START_TIME..=ended_at) };
        self.load.questions.spawn_local(self.simulation.investigator.clone().check_answer(question));
        Some(())
    }

    /// Boots a robot from the flash that it had before its backlog expired, so that it uploads that backlog again.
    fn restore_old_spool(&mut self) -> Option<()> {
        self.lock_truth().administration.expired_events.first_key_value()?;
        let (robot, image) = self.old_spool.take()?;
        self.simulation.world.robots[robot].restore_image(image)?;
        self.simulation.world.robots[robot].boot();
        self.count("old spools after an expiry");
        Some(())
    }
}
