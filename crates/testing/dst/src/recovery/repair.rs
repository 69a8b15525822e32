//! The end of a recovery run: the operator imports every abandoned disk, and then nothing may be missing.

use std::collections::BTreeSet;
use std::time::Duration;

use cbb_api::robots::{RETIRE_ROBOT_PATH, RetireRobot, RobotInfo};
use cbb_api::status::{CLUSTER_STATUS_PATH, ClusterStatus};
use cbb_api::{Client, Request};
use cbb_evidence::Reason;
use cbb_format::FindingKind;
use cbb_platform::{Clock, MemoryFileSystem};
use cbb_server::import::{ImportError, import_directory};
use rand::seq::SliceRandom;

use super::driver::Driver;
use super::lost_requests::list_lost_requests;
use crate::checks::describe_event;
use crate::cluster::{format_node_name, open_private_backend, parse_node_config};
use crate::health::{check_health, check_nodes};
use crate::investigator::Defect;
use crate::listing::get_genesis_name;
use crate::machine::Machine;
use crate::network::IMPORT_HOST;
use crate::question::{Question, Route};
use crate::simulation::{RECOVERY_TIMEOUT, Simulation};
use crate::site::{OTHER_SITE, SITE};
use crate::truth::{START_TIME, format_robot_name};

/// A healthy cluster has asked its witness within this time.
const WITNESS_DELAY: Duration = Duration::from_secs(8);

impl Driver<'_> {
    /// Ends the faults, checks that no confirmed act is silently lost, and imports every abandoned disk.
    pub async fn repair_cluster(&mut self) {
        self.suspend_faults();
        self.load.question_probability /= 2.0;
        self.run_load_until(Self::record_removal).await;
        self.run_load_until(async |driver| driver.check_lost_requests().await).await;
        let (mut disks, defect) = (std::mem::take(&mut self.abandoned_disks), self.simulation.investigator.defect);
        disks.shuffle(&mut self.simulation.random);
        for disk in disks.iter().filter(|_| !matches!(defect, Some(Defect::SkippedImports))) {
            self.run_load_until(async |driver| driver.import_disk(disk).await).await;
        }
        self.run_load_until(async |driver| check_nodes(&driver.simulation.world).map(drop)).await;
        if self.simulation.services.witness.is_some() && !disks.is_empty() {
            self.run_load(WITNESS_DELAY).await;
        }
        self.run_load_until(Self::end_gaps).await;
        if self.has_lost_contacts {
            self.run_load_until(Self::renew_contacts).await;
        }
        self.run_load_until(Self::end_hold_waits).await;
    }

    /// Learns whether a removal that reported no success has taken effect.
    async fn record_removal(&mut self) -> Result<(), String> {
        let Some(index) = self.unconfirmed_removal else { return Ok(()) };
        let member =
            self.simulation.world.iter_members().find_map(|server| server.get_node()).ok_or("no member runs")?;
        let confirmation = self.run_load_during(RECOVERY_TIMEOUT, member.control.confirm_version()).await;
        confirmation.and_then(Result::ok).ok_or("the members have no leader")?;
        self.get_server(index).is_removal_requested =
            member.control.get_state().nodes.get_by_name(&format_node_name(index)).is_none();
        Ok(())
    }

    async fn import_disk(&mut self, disk: &MemoryFileSystem) -> Result<(), String> {
        let (client, Simulation { world, investigator, random, .. }) = (self.choose_client(), &mut *self.simulation);
        let mut machine = Machine::new(IMPORT_HOST, world.fabric.clone(), investigator.true_clock, random);
        machine.disk = disk.clone();
        let (platform, directory) = (machine.start_process(), parse_node_config().data_directory);
        let import = import_directory(&platform, &directory, open_private_backend(disk), &client, |_| ());
        match self.run_load_during(RECOVERY_TIMEOUT, import).await.ok_or("an import does not end")? {
            Ok(report) => {
                tracing::info!(report.saved_entries, report.known_entries, ?report.omissions, "imported a disk");
                self.lock_truth().count("imported entries", report.saved_entries as usize);
                self.count("imports");
                Ok(())
            }
            Err(ImportError::NoNodeDirectory { .. }) => Ok(()),
            Err(error) => Err(format!("an import fails: {error}")),
        }
    }

    /// Fails while a gap is open. A log that the witness refuses can only be replaced, which a restore does.
    async fn end_gaps(&mut self) -> Result<(), String> {
        let state = check_nodes(&self.simulation.world)?[0].control.get_state();
        let restored_at = self.restored_at;
        let mut findings = state.findings.iter().map(|record| &record.finding);
        if findings.any(|finding| finding.kind == FindingKind::WitnessRefusal && finding.reported_at > restored_at) {
            self.restore_in_place().await;
            return Err("the witness refuses the log".into());
        }
        let gaps = self.list_open_gaps().await.ok_or("no node lists the gaps")?;
        gaps.first().map_or(Ok(()), |gap| Err(format!("every disk is imported, and {gap:?} is open")))
    }

    /// Fails while imported expiries are deferred. Retires each robot that the status names as the cause, if its key is
    /// revoked or its spool is wiped. No upload ends a hold's wait for such a robot (`docs/storage.md`).
    async fn end_hold_waits(&mut self) -> Result<(), String> {
        if !check_nodes(&self.simulation.world)?[0].control.get_state().imports.deferred_expiries.has_pending_changes()
        {
            return Ok(());
        }
        let status: ClusterStatus = self.send_request(Request::get(CLUSTER_STATUS_PATH)).await.ok_or("no status")?;
        let state = check_nodes(&self.simulation.world)?[0].control.get_state();
        let waits =
            Vec::from_iter(status.problems.iter().filter(|problem| problem.contains("retire each of those robots")));
        for index in 0..self.simulation.world.robots.len() {
            let is_revoked = self.lock_truth().administration.is_revoked(index);
            if !is_revoked && !self.lock_truth().administration.replaced_robots.contains(&index) {
                continue;
            }
            for robot in state.robots.iter().filter(|robot| get_genesis_name(&robot.name) == format_robot_name(index)) {
                if waits.iter().any(|problem| problem.contains(&robot.name)) {
                    let (time, request) = (self.get_time(), RetireRobot { name: robot.name.clone() });
                    self.lock_truth().first_change_times.entry(index).or_insert(time);
                    self.send_request::<RobotInfo>(Request::post(RETIRE_ROBOT_PATH, &request)).await;
                    self.count("retirements for a hold");
                }
            }
        }
        Err(format!("the expiries of an imported history are still deferred: {:?}", status.problems))
    }

    /// Gives each robot that reaches no node the members' addresses and keys, as the operator does in `robot.toml`.
    async fn renew_contacts(&mut self) -> Result<(), String> {
        let state = check_nodes(&self.simulation.world)?[0].control.get_state();
        let (fleet, world) = (self.simulation.fleet, &mut self.simulation.world);
        let is_connected = |robot: &cbb_client::Robot| robot.get_status().is_connected;
        for robot in
            world.robots.iter_mut().filter(|robot| robot.running.as_ref().is_some_and(|running| !is_connected(running)))
        {
            robot.complete_enrollment(fleet, cbb_server::identity::list_seeds(&state), &[]);
            robot.boot();
            self.simulation.investigator.truth.lock().count("renewed contacts", 1);
        }
        Ok(())
    }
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
        if let Some(error) = listing.witness_error {
            return Err(format!("P6: the bundle of {site} does not verify with the witness: {error}"));
        }
        if let Some(span) = listing.summary.incomplete.iter().find(|span| span.reason == Reason::RecorderLoss) {
            return Err(format!("every disk is imported, and the bundle of {site} has {span:?}"));
        }
        hashes.extend(listing.events.iter().map(|event| event.hash));
    }
    let mut truth = investigator.truth.lock();
    let mut owed_events = truth.events.iter().filter(|event| event.saved_at.is_some() && !truth.can_lack_header(event));
    if let Some(event) = owed_events.find(|event| !hashes.contains(&event.token.hash)) {
        return Err(format!("P1: the acknowledged {} is not served after the imports", describe_event(event)));
    }
    truth.count("witnessed final exports", usize::from(simulation.services.witness.is_some()));
    let expired_count = truth.administration.expired_events.len();
    truth.count("events that must stay expired", expired_count);
    let held_count = truth
        .events
        .iter()
        .filter(|event| truth.is_held(event) && truth.expiry.is_some_and(|expiry| event.time < expiry.cutoff))
        .count();
    truth.count("held events past their age", held_count);
    Ok(())
}

/// Waits until the cluster is healthy and serves everything. From then on no disaster excuses anything.
pub async fn check_repaired_cluster(simulation: &mut Simulation, client: &Client, end_time: i64) -> Option<()> {
    // A lost event is worse than a span with a wrong reason, so it is reported first.
    simulation
        .wait_until(async |simulation| check_health(&simulation.world, &simulation.investigator.truth.lock()))
        .await?;
    simulation.wait_until(async |simulation| check_served_events(simulation, end_time).await).await?;
    simulation.wait_until(async |simulation| simulation.check_recovery(end_time).await).await?;
    simulation
        .wait_until(async |simulation| match list_lost_requests(simulation, client).await?.first() {
            Some((node, admin_request)) => Err(format!("after the imports, node {} lacks {admin_request:?}", node + 1)),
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
