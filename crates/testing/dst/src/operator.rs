//! What an operator does in an extended run: moves and retires robots, archives, and applies retention.

use cbb_api::access::RobotPlacement;
use cbb_api::history::{ChangeRetention, JobKind, RETENTION_PATH, RetentionPolicy};
use cbb_api::robots::{MOVE_ROBOT_PATH, RETIRE_ROBOT_PATH, RetireRobot, RobotInfo};
use cbb_api::{ApiError, Client};
use cbb_platform::{Clock, TokioClock};
use rand::Rng;
use rand::rngs::StdRng;

use crate::investigator::Investigator;
use crate::site::{OTHER_SITE, SITE};
use crate::truth::format_robot_name;
use crate::truth::{Expiry, SharedTruth};

#[derive(Clone)]
pub struct Operator {
    pub client: Client,
    pub truth: SharedTruth,
    pub true_clock: TokioClock,
}

impl Operator {
    pub fn new(investigator: &Investigator) -> Self {
        let Investigator { client, truth, true_clock, .. } = investigator.clone();
        Self { client, truth, true_clock }
    }

    /// Moves robot 0 or 1, retires robot 1 or 2, or archives. The faults can make that fail.
    pub async fn run_random_operation(self, mut random: StdRng) -> Result<(), String> {
        let robot = random.random_range(0..2);
        let result = match random.random_range(0..8) {
            0..4 => {
                let site = if random.random() { SITE } else { OTHER_SITE }.to_owned();
                let request = RobotPlacement { name: format_robot_name(robot), site };
                self.change_robot(robot, MOVE_ROBOT_PATH, &request, "moves").await
            }
            4 => {
                let request = RetireRobot { name: format_robot_name(robot + 1) };
                self.change_robot(robot + 1, RETIRE_ROBOT_PATH, &request, "retirements").await
            }
            _ => {
                let kind = JobKind::Archive { min_age_seconds: random.random_range(0..6) };
                return self.rewrite_records(kind, &mut random).await;
            }
        };
        result.map_err(|error| error.to_string())
    }

    async fn change_robot(
        &self,
        robot: usize,
        path: &str,
        request: &impl serde::Serialize,
        counter: &'static str,
    ) -> Result<(), ApiError> {
        let time = self.true_clock.get_wall_time();
        self.truth.lock().first_change_times.entry(robot).or_insert(time);
        let RobotInfo { site, state, .. } = self.client.post_json(path, request).await?;
        tracing::info!(robot, site, state, time, "the operator changed a robot");
        self.truth.lock().count(counter, 1);
        Ok(())
    }

    /// Sets a rule for `expiry`, and applies it.
    pub async fn expire_events(&self, mut expiry: Expiry, random: &mut StdRng) -> Result<(), String> {
        let started_at = self.true_clock.get_wall_time();
        let change = ChangeRetention {
            site: None,
            types: expiry.event_type.into_iter().map(String::from).collect(),
            max_age_seconds: Some(started_at.abs_diff(expiry.cutoff).div_ceil(1_000_000_000)),
            allow_unrecorded_types: true,
        };
        let _: RetentionPolicy =
            self.client.post_json(RETENTION_PATH, &change).await.map_err(|error| error.to_string())?;
        let result = self.rewrite_records(JobKind::Expire, random).await;
        expiry.cutoff += self.true_clock.get_wall_time() - started_at;
        tracing::info!(?expiry, "the operator applied retention");
        self.truth.lock().expiry = Some(expiry);
        result
    }

    /// Runs a job of `kind`, and has every node drop the replaced copies, as `cbb` does.
    pub async fn rewrite_records(&self, kind: JobKind, random: &mut StdRng) -> Result<(), String> {
        for kind in [kind, JobKind::ReleaseCopies] {
            let status = self.client.run_job(random.random(), kind.clone(), |_| ()).await;
            for node in status.map_err(|error| error.to_string())?.nodes {
                if let Some(error) = node.error {
                    return Err(format!("{kind:?} failed on {}: {error}", node.node));
                }
                let mut truth = self.truth.lock();
                truth.count("archived entries", node.written_entries as usize);
                truth.count("expired entries", (node.redacted_events + node.deleted_entries) as usize);
            }
        }
        Ok(())
    }
}
