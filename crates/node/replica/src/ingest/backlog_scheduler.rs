//! Decides which backlog connections have credit.
//!
//! An uploading robot probes the round trip, and slows down if that is long, which makes more probes
//! per byte. So a node that is short of CPU lets a few robots upload fast, in turns, instead of all slowly.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::SiteId;
use cbb_protocol::robot::NodeMessage;
use tokio::time::Instant;

use super::session_table::Session;

const MIN_ACTIVE_COUNT: usize = 16;
const MAX_ACTIVE_COUNT: usize = 4096;
/// How long a connection keeps its credit while others wait.
const TIME_SLICE: Duration = Duration::from_secs(5);
const MIN_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;

struct ActiveSession {
    session: Arc<Session>,
    site: Option<SiteId>,
    started_at: Instant,
    window_bytes: usize,
}

pub(super) struct BacklogScheduler {
    budget_bytes: usize,
    active_limit: usize,
    /// The oldest first.
    active: VecDeque<ActiveSession>,
    /// No queue is empty.
    waiting: BTreeMap<Option<SiteId>, VecDeque<Arc<Session>>>,
    /// The sites of `waiting`, in the order in which they are served.
    site_order: VecDeque<Option<SiteId>>,
}

impl BacklogScheduler {
    /// The active connections share a credit of `budget_bytes`.
    pub fn new(budget_bytes: usize) -> Self {
        let (active, waiting, site_order) = Default::default();
        Self { budget_bytes, active_limit: MAX_ACTIVE_COUNT, active, waiting, site_order }
    }

    pub fn add_session(&mut self, session: Arc<Session>, site: Option<SiteId>) {
        self.enqueue_session(session, site);
        self.grant_credit();
    }

    pub fn remove_session(&mut self, session: &Arc<Session>) {
        self.active.retain(|active| !Arc::ptr_eq(&active.session, session));
        self.waiting.retain(|_, queue| {
            queue.retain(|other| !Arc::ptr_eq(other, session));
            !queue.is_empty()
        });
        self.site_order.retain(|site| self.waiting.contains_key(site));
        self.grant_credit();
    }

    pub fn has_waiting_session(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Adapts the number of active connections, and ends the time slices that are over. Call it ten times a second.
    pub fn reschedule_sessions(&mut self, is_congested: bool) {
        let limit = match is_congested {
            true => self.active.len() * 4 / 5,
            false => self.active_limit + self.active_limit.div_ceil(16),
        };
        self.active_limit = limit.clamp(MIN_ACTIVE_COUNT, MAX_ACTIVE_COUNT);
        let expired_count = self.active.partition_point(|active| active.started_at.elapsed() >= TIME_SLICE);
        let waiting_count = self.waiting.values().map(VecDeque::len).sum();
        let ended_count = expired_count.min(waiting_count).max(self.active.len().saturating_sub(self.active_limit));
        for ActiveSession { session, site, .. } in self.active.drain(..ended_count).collect::<Vec<_>>() {
            session.send(NodeMessage::Credit { window_bytes: 0 }, 0);
            self.enqueue_session(session, site);
        }
        self.grant_credit();
    }

    fn enqueue_session(&mut self, session: Arc<Session>, site: Option<SiteId>) {
        let queue = self.waiting.entry(site).or_default();
        if queue.is_empty() {
            self.site_order.push_back(site);
        }
        queue.push_back(session);
    }

    fn grant_credit(&mut self) {
        while self.active.len() < self.active_limit
            && let Some(site) = self.site_order.pop_front()
            && let Some(mut queue) = self.waiting.remove(&site)
            && let Some(session) = queue.pop_front()
        {
            self.active.push_back(ActiveSession { session, site, started_at: Instant::now(), window_bytes: 0 });
            if !queue.is_empty() {
                self.waiting.insert(site, queue);
                self.site_order.push_back(site);
            }
        }
        // Powers of two keep the credit from changing with every connection.
        let equal_share = self.budget_bytes / self.active.len().max(1);
        let window_bytes = equal_share.next_power_of_two().clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        for active in self.active.iter_mut().filter(|active| active.window_bytes != window_bytes) {
            active.window_bytes = window_bytes;
            active.session.send(NodeMessage::Credit { window_bytes: window_bytes as u32 }, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cbb_format::RobotId;
    use cbb_protocol::robot::Lane;

    use super::*;

    fn list_robots_with_credit(sessions: &[Arc<Session>]) -> Vec<u32> {
        let has_credit = |session: &&Arc<Session>| {
            session.outbound.lock().last().is_some_and(|last| last.message != NodeMessage::Credit { window_bytes: 0 })
        };
        sessions.iter().filter(has_credit).map(|session| session.robot.0).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn rotates_credit_equally_between_sites_only_while_congested() {
        let mut scheduler = BacklogScheduler::new(64 << 20);
        let sessions: Vec<_> = (0..100).map(|id| Session::new(RobotId(id), Lane::Backlog, String::new())).collect();
        for session in &sessions {
            scheduler.add_session(session.clone(), Some(SiteId(u32::from(session.robot.0 < 20))));
        }
        assert_eq!(list_robots_with_credit(&sessions).len(), 100);

        (0..20).for_each(|_| scheduler.reschedule_sessions(true));
        let mut served_robots = BTreeSet::new();
        for _ in 0..10 {
            tokio::time::advance(TIME_SLICE).await;
            scheduler.reschedule_sessions(true);
            let robots = list_robots_with_credit(&sessions);
            assert_eq!((robots.len(), robots.iter().filter(|id| **id < 20).count()), (16, 8));
            served_robots.extend(robots);
        }
        assert_eq!(served_robots.len(), 100);

        sessions[..50].iter().for_each(|session| scheduler.remove_session(session));
        (0..30).for_each(|_| scheduler.reschedule_sessions(false));
        assert_eq!((list_robots_with_credit(&sessions[50..]).len(), scheduler.has_waiting_session()), (50, false));
    }
}
