//! The timeline's actions on one robot.

use std::sync::Arc;
use std::time::Duration;

use cbb_api::Request;
use cbb_api::access::RobotPlacement;
use cbb_api::robots::{MOVE_ROBOT_PATH, RETIRE_ROBOT_PATH, RetireRobot};
use cbb_format::FindingKind;
use cbb_platform::TaskGroup;
use parking_lot::Mutex;

use super::SimulatedRobot;
use super::enrollment::enroll_robots;
use super::simulated::{Parameter, Recorder, SHUTDOWN_TIMEOUT};
use crate::SimError;
use crate::plan::Action;
use crate::random::{Stream, create_rng};
use crate::robot::movement::Movement;
use crate::robot::simulated::write_corners;
use crate::scenario::seconds_to_ns;
use crate::scenario::timeline::{CutMode, Defect};
use crate::shaping::{Bottleneck, Path};
use crate::truth::ExpectedFinding;
use crate::truth::event_log::EventId;
use crate::workload::arrivals::Arrivals;

/// Shortest time between two stalls of a link.
const MIN_STALL_INTERVAL: Duration = Duration::from_millis(1);

fn to_duration(duration_ns: i64) -> Duration {
    Duration::from_nanos(duration_ns.max(0) as u64)
}

impl SimulatedRobot {
    /// Performs the planned action `action_index`, or returns it if it has to wait for something.
    pub(super) fn perform_action(&mut self, action_index: usize, run_time_ns: i64, time_ns: i64) -> Option<Action> {
        match self.get_plan().actions[action_index].action.clone() {
            Action::SetProfile(profile) => {
                let has_new_link = !profile.has_same_section(&self.profile, "link")
                    || !profile.has_same_section(&self.profile, "sender");
                (self.profile, self.profile_action_index) = (profile, Some(action_index as u32));
                self.restart_arrivals(run_time_ns);
                self.schedule_clock_step(run_time_ns);
                if has_new_link && matches!(self.recorder, Recorder::Online(_)) {
                    self.configure_link();
                }
            }
            Action::Emit(_) => {
                self.emit_event(Some(action_index as u32), run_time_ns, time_ns);
            }
            Action::Cut(mode) => self.set_cut(Some(mode)),
            Action::Reconnect => self.set_cut(None),
            Action::StepClock(step_ns) => {
                self.clock.set_wall_error(time_ns, self.clock.get_wall_error_ns(time_ns) + step_ns)
            }
            Action::ResetClock => self.clock.set_wall_error(time_ns, -time_ns),
            Action::FreezeClock { duration_ns, includes_monotonic } => {
                self.clock.freeze(time_ns, duration_ns, includes_monotonic);
                self.world.truth.lock_robot(self.index).has_unreliable_time |= includes_monotonic;
            }
            Action::Defect(defect @ (Defect::ForgedCitation | Defect::FutureCitation)) => {
                self.citation_defect = Some(defect)
            }
            action => return Some(action),
        }
        None
    }

    /// Performs an action that [`Self::advance`] returned. The robot emits no events meanwhile.
    pub async fn perform_waiting_action(mut self, action: Action) -> Result<Self, SimError> {
        let (world, name) = (self.world.clone(), self.get_plan().name.clone());
        match (action, self.recorder.get_online_robot()) {
            (Action::PowerOn, None) if !self.is_enrolled => {
                enroll_robots(&world.client, &[self.prepare_enrollment()?]).await?;
                self.start_first_boot()?;
                self.start_uploader();
            }
            (Action::PowerOn, None) => self.power_on()?,
            (Action::PowerOff { is_power_loss: true }, Some(_)) => self.cut_power(),
            (Action::PowerOff { is_power_loss: false }, Some(_)) => self.shut_down().await?,
            (Action::Retire, _) => {
                self.shut_down().await?;
                world.client.fetch_bytes(&Request::post(RETIRE_ROBOT_PATH, &RetireRobot { name })).await?;
                self.next_action_index = self.get_plan().actions.len();
            }
            // A full spool refuses the key entry, and the old key stays in use.
            (Action::RotateKey, Some(robot)) => drop(robot.rotate_key().await),
            (Action::NewChain, Some(_)) => {
                self.cut_power();
                self.flash = Arc::new(self.flash.copy_files(|path| !path.iter().any(|part| part == "spool")));
                self.power_on()?;
                self.acknowledgements.lock_state().discard_unsaved_events();
                self.expect_finding(FindingKind::ChainRestart, Some(vec![self.get_boot_entry()]));
                self.allow_incompleteness();
            }
            (Action::MoveSite(site_index), _) => {
                let site = &world.plan.sites[site_index];
                world
                    .client
                    .fetch_bytes(&Request::post(MOVE_ROBOT_PATH, &RobotPlacement { name, site: site.name.clone() }))
                    .await?;
                write_corners(
                    &world,
                    self.site_index,
                    &mut self.movement,
                    &mut world.truth.lock_robot(self.index).track,
                );
                (self.site_index, self.acknowledgements.lock_state().site_index) = (site_index, site_index);
                self.movement = Movement::new(
                    &site.layout,
                    &self.profile.settings.movement,
                    world.get_run_time_ns(),
                    &mut self.rng,
                );
                write_corners(&world, site_index, &mut self.movement, &mut world.truth.lock_robot(self.index).track);
                self.configure_link();
            }
            (Action::Defect(defect), Some(robot)) => self.commit_defect(defect, robot).await?,
            // The robot is already off, or already on.
            _ => {}
        }
        self.restart_arrivals(world.get_run_time_ns());
        Ok(self)
    }

    fn restart_arrivals(&mut self, run_time_ns: i64) {
        let emission = &self.profile.settings.emission;
        self.rate_hz = self.draw_parameter(Parameter::Rate, &emission.rate_hz);
        let is_powered = !matches!(self.recorder, Recorder::PoweredOff);
        self.arrivals =
            Arrivals::new(emission, if is_powered { self.rate_hz } else { 0.0 }, run_time_ns, &mut self.rng);
    }

    fn set_cut(&mut self, cut: Option<CutMode>) {
        self.is_link_up = cut.is_none();
        self.link.set_cut(cut);
        self.world.board.set_offline(self.index, cut.is_some());
        if cut.is_some() {
            self.acknowledgements.lock_state().pending.clear();
        } else if let Some(robot) = self.recorder.get_online_robot()
            && self.profile.settings.link.notify_on_reconnect != Some(false)
        {
            robot.set_upload_paused(false);
        }
    }

    /// Applies the link and sender settings of the current profile and site.
    pub(super) fn configure_link(&mut self) {
        let (settings, site_links) = (&self.profile.settings.link, &self.world.site_links[self.site_index]);
        let bandwidth =
            settings.bandwidth_mbit_s.as_ref().map(|mbit_s| self.draw_parameter(Parameter::Bandwidth, mbit_s));
        let radio = bandwidth.map(|mbit_s| Arc::new(Bottleneck::new(mbit_s, settings.queue_ms)));
        let local_index = self.index / self.world.partition.count;
        let access_point = local_index
            .checked_rem(site_links.access_points.len())
            .map(|index| site_links.access_points[index].clone());
        let delay_ms =
            settings.delay_ms.as_ref().map_or(0.0, |delay_ms| self.draw_parameter(Parameter::Delay, delay_ms));
        let mut rng = create_rng(self.world.plan.get_seed(), Stream::Link, self.index);
        let path = Path {
            bottlenecks: [radio, access_point, site_links.uplink.clone()].into_iter().flatten().collect(),
            delay: to_duration(seconds_to_ns(delay_ms / 1e3)),
            jitter_ms: settings.jitter_ms.clone(),
            rng: Mutex::new(rng.clone()),
        };
        self.link.set_path(
            Some(path).filter(|path| !path.bottlenecks.is_empty() || delay_ms > 0.0 || path.jitter_ms.is_some()),
        );
        self.link.set_stalled(false);
        self.tasks = TaskGroup::default();
        if let (Some(interval_s), Some(stall_ms)) = (settings.stall_interval_s.clone(), settings.stall_ms.clone()) {
            let link = self.link.clone();
            self.tasks.spawn(async move {
                loop {
                    tokio::time::sleep(to_duration(interval_s.sample_seconds_as_ns(&mut rng)).max(MIN_STALL_INTERVAL))
                        .await;
                    link.set_stalled(true);
                    tokio::time::sleep(to_duration(stall_ms.sample_ms_as_ns(&mut rng))).await;
                    link.set_stalled(false);
                }
            });
        }
        self.start_duplicate_sender();
    }

    /// Stops the robot at once. Its later boots see the flash as it is now.
    pub(super) fn cut_power(&mut self) {
        if let Recorder::Online(robot) = std::mem::replace(&mut self.recorder, Recorder::PoweredOff) {
            robot.abort();
        }
        self.tasks.stop();
        self.flash = Arc::new(self.flash.copy_files(|_| true));
        self.acknowledgements.lock_state().pending.clear();
        self.expect_finding(FindingKind::LostTail, None);
    }

    async fn shut_down(&mut self) -> Result<(), SimError> {
        if let Recorder::Online(robot) = std::mem::replace(&mut self.recorder, Recorder::PoweredOff) {
            robot.shutdown(if self.is_link_up { SHUTDOWN_TIMEOUT } else { Duration::ZERO }).await?;
        }
        self.tasks.stop();
        self.acknowledgements.record_outstanding_latencies();
        Ok(())
    }

    pub(super) fn power_on(&mut self) -> Result<(), SimError> {
        let time_ns = self.world.clock.get_time_ns();
        self.clock.restart_monotonic_clock(time_ns);
        // The wrong wall clock of a boot that ends without an anchor is reported, and dates nothing.
        let is_wall_clock_wrong = self.clock.get_wall_error_ns(time_ns).abs()
            > self.world.plan.sites[self.site_index].get_clock_error_bound_ns();
        self.world.truth.lock_robot(self.index).has_wrong_wall_clock |= is_wall_clock_wrong && !self.is_link_up;
        self.start_boot()?;
        self.start_uploader();
        Ok(())
    }

    /// Returns the first entry of the current boot.
    pub(super) fn get_boot_entry(&self) -> EventId {
        let truth = self.world.truth.lock_robot(self.index);
        let boot_index = truth.boots.len() - 1;
        EventId {
            robot_index: self.index as u32,
            boot_index: boot_index as u32,
            sequence: truth.boots[boot_index].first_sequence,
        }
    }

    /// Permits a finding of `kind`, and requires it once all of `evidence` is saved.
    pub(super) fn expect_finding(&self, kind: FindingKind, evidence: Option<Vec<EventId>>) {
        self.world.truth.lock_robot(self.index).expected_findings.push(ExpectedFinding { kind, evidence });
    }

    /// Lets any answer call the robot incomplete.
    pub(super) fn allow_incompleteness(&self) {
        self.world.truth.lock_robot(self.index).disruptions.push(i64::MIN..=i64::MAX);
    }
}
