//! The end of a recovery run: the operator imports every abandoned disk, and then nothing may be missing.

use std::collections::BTreeSet;

use cbb_api::history::{HOLDS_PATH, HoldList};
use cbb_api::operations::{NODES_PATH, NodeList};
use cbb_api::robots::{ROBOTS_PATH, RobotList};
use cbb_api::window::format_time;
use cbb_api::{ApiError, Client, Request};
use cbb_platform::Clock;
use rand::seq::SliceRandom;

use super::driver::Driver;
use crate::administration::{Act, ActKind};
use crate::checks::describe_event;
use crate::cluster::format_node_name;
use crate::health::check_nodes;
use crate::investigator::{Defect, Question, Route};
use crate::listing::get_genesis_name;
use crate::simulation::Simulation;
use crate::site::{OTHER_SITE, SITE};
use crate::truth::{START_TIME, format_robot_name};

impl Driver<'_> {
    pub async fn list_gaps(&mut self) {}

    pub async fn accept_gaps(&mut self) {}

    /// Ends the faults, checks that no confirmed act is silently lost, and imports every abandoned disk.
    pub async fn repair_cluster(&mut self) {
        self.suspend_faults();
        self.load.question_probability /= 2.0;
        self.run_load_until(Self::note_removals).await;
        self.run_load_until(async |driver| driver.check_lost_acts().await).await;
        let mut disks = std::mem::take(&mut self.abandoned_disks);
        disks.shuffle(&mut self.simulation.random);
        for disk in disks {
            drop(disk);
        }
        self.run_load_until(async |driver| check_nodes(&driver.simulation.world).map(drop)).await;
        self.accept_gaps().await;
        if self.has_lost_contacts {
            self.run_load_until(Self::renew_contacts).await;
        }
    }

    /// Learns which of the requested removals have taken effect.
    async fn note_removals(&mut self) -> Result<(), String> {
        if self.simulation.world.servers.iter().all(|server| !server.is_removal_requested) {
            return Ok(());
        }
        let list: NodeList = self.send_request(Request::get(NODES_PATH)).await.ok_or("no node lists the members")?;
        for (index, server) in self.simulation.world.servers.iter_mut().enumerate() {
            server.is_removal_requested &= list.nodes.iter().all(|node| node.name != format_node_name(index));
        }
        Ok(())
    }

    /// Every confirmed act is in force on each member, or that member reports a gap with the act.
    async fn check_lost_acts(&mut self) -> Result<(), String> {
        let now = self.get_time();
        let lost_acts = list_lost_acts(self.simulation, &self.client).await?;
        let administration = &self.lock_truth().administration;
        let unreported = lost_acts.iter().find(|(_, act)| !administration.can_be_unknown(act, now));
        unreported
            .map_or(Ok(()), |(node, act)| Err(format!("gap: node {} lacks {act:?}, and reports no gap", node + 1)))
    }

    /// Gives each robot that reaches no node the members' addresses and keys, as the operator does in `robot.toml`.
    async fn renew_contacts(&mut self) -> Result<(), String> {
        let state = check_nodes(&self.simulation.world)?[0].control.get_state();
        let (fleet, world) = (self.simulation.fleet, &mut self.simulation.world);
        let is_connected = |robot: &cbb_client::Robot| robot.get_status().is_connected;
        for robot in world.robots.iter_mut().filter(|it| it.running.as_ref().is_some_and(|it| !is_connected(it))) {
            robot.complete_enrollment(fleet, cbb_server::identity::list_seeds(&state));
            robot.boot();
            self.simulation.investigator.truth.lock().count("renewed contacts", 1);
        }
        Ok(())
    }
}

/// Returns each confirmed act that is not in force on a member, with the index of that member.
async fn list_lost_acts(simulation: &Simulation, client: &Client) -> Result<Vec<(usize, Act)>, String> {
    let acts = simulation.investigator.truth.lock().administration.acts.clone();
    let mut lost_acts = Vec::new();
    for node in simulation.world.iter_members().map(|server| server.machine.host) {
        let client = client.with_single_endpoint(node);
        let describe_error = |error: ApiError| format!("node {} does not list its registry: {error}", node + 1);
        let robots = client.get_json::<RobotList>(ROBOTS_PATH).await.map_err(describe_error)?.robots;
        let mut holds = client.get_json::<HoldList>(HOLDS_PATH).await.map_err(describe_error)?.holds;
        if matches!(simulation.investigator.defect, Some(Defect::MissingHolds)) {
            holds.clear();
        }
        for act in acts.iter().filter(|act| act.confirmed_at.is_some()) {
            let list_keys = |robot: usize| {
                let name = format_robot_name(robot);
                robots.iter().filter(move |it| get_genesis_name(&it.name) == name).flat_map(|it| &it.keys)
            };
            let is_in_force = match &act.kind {
                ActKind::Enrollment { robot, key, .. } => list_keys(*robot).any(|it| it.id == *key),
                ActKind::KeyRevocation { robot, key, .. } => {
                    list_keys(*robot).any(|it| it.id == *key && it.revoked_at.is_some())
                }
                ActKind::TokenRevocation { token, .. } => !simulation.investigator.is_token_accepted(token, node).await,
                ActKind::Hold { window, .. } => holds.iter().any(|hold| {
                    let expected = [window.start(), window.end()].map(|time| format_time(*time));
                    [&hold.selection.from, &hold.selection.to] == expected.each_ref() && hold.released_at.is_none()
                }),
                ActKind::RetentionPass => true,
            };
            lost_acts.extend((!is_in_force).then(|| (node, act.clone())));
        }
    }
    Ok(lost_acts)
}

/// Every acknowledged event up to `end_time` is in an export of one of the sites, unless retention has deleted it.
async fn check_served_events(simulation: &Simulation, end_time: i64) -> Result<(), String> {
    let (investigator, mut hashes) = (&simulation.investigator, BTreeSet::new());
    for site in [SITE, OTHER_SITE] {
        let mut question = Question::new(Route::ExportInParts, START_TIME..=end_time);
        (question.nonce, question.request.selection.site) = (simulation.get_first_member(), site.to_owned());
        let reply =
            investigator.fetch_reply(&question).await.map_err(|error| format!("no export of {site}: {error}"))?;
        let listing = investigator.read_reply(reply, question.nonce).map_err(|error| error.to_string())?;
        hashes.extend(listing.events.iter().map(|event| event.hash));
    }
    let mut truth = investigator.truth.lock();
    let mut owed_events = truth.events.iter().filter(|event| event.saved_at.is_some() && !truth.can_lack_header(event));
    if let Some(event) = owed_events.find(|event| !hashes.contains(&event.token.hash)) {
        return Err(format!("P1: the acknowledged {} is not served after the imports", describe_event(event)));
    }
    let expired_count = truth.administration.expired_events.len();
    truth.count("events that must stay expired", expired_count);
    let held_count = truth
        .events
        .iter()
        .filter(|it| truth.is_held(it) && truth.expiry.is_some_and(|expiry| it.time < expiry.cutoff))
        .count();
    truth.count("held events past their age", held_count);
    Ok(())
}

/// Waits until the cluster is healthy and serves everything. From then on no disaster excuses anything.
pub async fn check_repaired_cluster(simulation: &mut Simulation, client: &Client, end_time: i64) -> Option<()> {
    simulation.wait_until(async |simulation| simulation.check_recovery(end_time).await).await?;
    simulation.wait_until(async |simulation| check_served_events(simulation, end_time).await).await?;
    simulation
        .wait_until(async |simulation| match list_lost_acts(simulation, client).await?.first() {
            Some((node, act)) => Err(format!("after the imports, node {} lacks {act:?}", node + 1)),
            None => Ok(()),
        })
        .await?;
    let investigator = simulation.investigator.clone();
    investigator.truth.lock().administration.repaired_at = Some(investigator.true_clock.get_wall_time());
    let members = Vec::from_iter(simulation.world.iter_members().map(|server| server.machine.host));
    for (node, route) in members.into_iter().zip([Route::ExportFromNode, Route::QueryFromNode, Route::QueryInParts]) {
        let question = Question { nonce: node, ..Question::new(route, START_TIME + 1..=end_time) };
        simulation.wait_until(async |_| investigator.clone().check_answer(question.clone()).await).await?;
    }
    Some(())
}
