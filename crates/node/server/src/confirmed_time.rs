//! Waits for two clocks to agree before a request uses the time.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Node;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Node {
    /// Returns the time if two clocks confirm it. A sole voter, which has no peers yet, has only its own clock.
    pub fn get_confirmed_time(&self) -> Option<i64> {
        let is_confirmed = self.replica.get_time_interval().is_some() || self.control.get_status().has_sole_voter;
        is_confirmed.then(|| self.get_wall_time())
    }

    /// Like [`Self::get_confirmed_time`], but waits briefly for a confirmation.
    pub async fn wait_for_confirmed_time(&self) -> Option<i64> {
        self.wait_for_confirmation(Instant::now() + CONFIRMATION_TIMEOUT).await;
        self.get_confirmed_time()
    }

    /// Waits briefly if the node has just started and has not compared its clock with a peer's yet.
    pub async fn wait_for_first_confirmation(&self) {
        self.wait_for_confirmation(self.started_at + CONFIRMATION_TIMEOUT).await;
    }

    async fn wait_for_confirmation(&self, deadline: Instant) {
        while Instant::now() < deadline && self.get_confirmed_time().is_none() {
            sleep(POLL_INTERVAL).await;
        }
    }
}
