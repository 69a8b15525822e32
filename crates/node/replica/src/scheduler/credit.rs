//! Decides which live segment a node processes next, and how much each robot may send. No I/O.
//!
//! A node has one window of bytes in progress. Further segments wait in self-clocked fair queueing with one account for
//! each robot. A robot below its share has unspent credit, so its segment is the next. A robot above its share waits
//! for one round of all such robots, and merges what it seals meanwhile. Most of a small segment's cost is per
//! segment, so a longer round makes each event cheaper. journal/decisions/credit.md has the reasons and the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_format::RobotId;
use tokio::time::Instant;

use super::get_cost;

/// A larger segment takes no more of the window than this, so that one large event starts no queue.
const MAX_WINDOW_COST_BYTES: usize = 128 << 10;
/// The bytes that cost a node as much CPU as a segment's signature, messages and index entry.
const SEGMENT_OVERHEAD_BYTES: usize = 4 << 10;
/// An idle account accumulates the credit of one round, and at least this, which pays for about four small segments.
const MIN_BURST_BYTES: usize = 16 << 10;
/// Small segments of accounts with unspent credit may exceed the window by one part in this many, and by one large
/// segment. A slow disk frees the window only with each commit, and such a segment would wait for two.
const RESERVE_DIVISOR: usize = 4;
const MAX_RESERVE_SEGMENT_BYTES: usize = 4 << 10;
/// Urgent segments that pass the queue get at most one part in this many of the bytes that the queue admits. So do the
/// segments of quiet accounts.
const BYPASS_DIVISOR: usize = 8;
/// An account is quiet while it stays below this rate, at which a segment counts as at least [`MIN_QUIET_COST_BYTES`].
/// That allows a heartbeat and one small event in each second, whose overheads alone can exceed a fair share.
const QUIET_BYTES_PER_SECOND: f64 = 2048.0;
const MIN_QUIET_COST_BYTES: usize = 1 << 10;
/// A quiet account may be this far ahead of that rate. Any account is quiet again after [`MAX_QUIET_DEBT`] at that rate.
const QUIET_BURST: Duration = Duration::from_secs(2);
const MAX_QUIET_DEBT: Duration = Duration::from_secs(30);
/// The flat price is at least one part in this many of the batch limit.
const FLAT_PRICE_DIVISOR: usize = 8;
/// A round of full batches is this many windows, which is 10 to 20 s.
const WINDOWS_PER_ROUND: usize = 64;
/// The bounds of the batch limit. A smaller batch would cost much more per event.
const MIN_BATCH_BYTES: usize = 64 << 10;
const MAX_BATCH_BYTES: usize = 2 << 20;
/// The memory for waiting segments, which the batch limits of all connections add up to.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// The part of the longest wait that is remembered from one tick to the next, which gives about 3 s.
const WAIT_DECAY: f64 = 0.97;

/// The account that a segment is charged to. A robot's urgent segments have a separate account. They therefore overtake
/// the robot's other segments, and a flood of urgent segments gets only one account's share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AccountId {
    pub robot: RobotId,
    pub is_urgent: bool,
}

/// The virtual time at which a segment is paid for, and the segment's arrival index.
type QueueKey = (u64, u64);

#[derive(Default)]
struct Account {
    /// The key of the latest segment.
    last_key: QueueKey,
    /// The virtual time at which the latest batch started, and the bytes and overheads of its segments.
    batch_start_time: u64,
    batch_bytes: usize,
    last_wait: Duration,
    /// When the segments so far would have been sent at [`QUIET_BYTES_PER_SECOND`].
    quiet_paid_until: Option<Instant>,
}

impl Account {
    /// Counts a segment of `length` bytes towards the account's rate, and returns whether the account is still quiet.
    fn update_rate(&mut self, length: usize, now: Instant) -> bool {
        let cost = Duration::from_secs_f64(length.max(MIN_QUIET_COST_BYTES) as f64 / QUIET_BYTES_PER_SECOND);
        let debt = self.quiet_paid_until.map_or(Duration::ZERO, |time| time.saturating_duration_since(now)) + cost;
        self.quiet_paid_until = Some(now + debt.min(MAX_QUIET_DEBT));
        debt < QUIET_BURST
    }
}

struct WaitingSegment<T> {
    account: AccountId,
    length: usize,
    queued_at: Instant,
    item: T,
}

/// Admits segments, each of which is a `T`, and refuses none.
pub(super) struct CreditQueue<T> {
    window_bytes: usize,
    used_window_bytes: usize,
    batch_limit_bytes: usize,
    /// The price of every batch from this size up to the limit, and so an account's credit per round. It is half of
    /// the mean waiting batch, and rises to the whole as that mean reaches the limit. Robots of different rates
    /// then wait equally long, which merges the most events for a given delay.
    flat_price_bytes: usize,
    /// The start time of an idle account's next batch. It follows the admitted segments' keys at the distance of a burst.
    virtual_time: u64,
    /// Urgent segments may pass the queue and the window while this is positive.
    bypass_bytes: isize,
    /// The same for the segments of quiet accounts, which a flood of urgent segments must not delay.
    quiet_bypass_bytes: isize,
    accounts: BTreeMap<AccountId, Account>,
    waiting_segments: BTreeMap<QueueKey, WaitingSegment<T>>,
    waiting_bytes: usize,
    arrival_count: u64,
    longest_wait: Duration,
}

pub(super) fn get_window_cost(length: usize) -> usize {
    get_cost(length).min(MAX_WINDOW_COST_BYTES)
}

impl<T> CreditQueue<T> {
    pub fn new(window_bytes: usize) -> Self {
        Self {
            window_bytes,
            used_window_bytes: 0,
            batch_limit_bytes: MIN_BATCH_BYTES,
            flat_price_bytes: MIN_BATCH_BYTES / FLAT_PRICE_DIVISOR,
            virtual_time: 0,
            bypass_bytes: (window_bytes / RESERVE_DIVISOR) as isize,
            quiet_bypass_bytes: (window_bytes / RESERVE_DIVISOR) as isize,
            accounts: BTreeMap::new(),
            waiting_segments: BTreeMap::new(),
            waiting_bytes: 0,
            arrival_count: 0,
            longest_wait: Duration::ZERO,
        }
    }

    /// Returns the segment that is admitted now, if any. Unless that is `item`, [`Self::pop_segment`] returns `item` later.
    pub fn push_segment(&mut self, id: AccountId, length: usize, item: T, now: Instant) -> Option<T> {
        if self.waiting_segments.is_empty() && self.used_window_bytes < self.window_bytes {
            self.used_window_bytes += get_window_cost(length);
            return Some(item);
        }
        let account = self.accounts.entry(id).or_default();
        let is_waiting = self.waiting_segments.contains_key(&account.last_key);
        // The account is not charged, so it keeps its credit for the time when too many accounts are quiet.
        if account.update_rate(length, now) && self.quiet_bypass_bytes > 0 && !is_waiting {
            self.quiet_bypass_bytes -= (SEGMENT_OVERHEAD_BYTES + length) as isize;
            self.used_window_bytes += get_window_cost(length);
            account.last_wait = Duration::ZERO;
            return Some(item);
        }
        let can_bypass = id.is_urgent
            && self.bypass_bytes > 0
            && account.last_key.0 <= self.virtual_time + self.flat_price_bytes as u64
            && !is_waiting;
        // A robot splits a batch at a hole or at the size limit of a segment. The parts wait for one round together.
        if !is_waiting || account.batch_bytes >= self.batch_limit_bytes {
            (account.batch_start_time, account.batch_bytes) = (account.last_key.0.max(self.virtual_time), 0);
        }
        account.batch_bytes += SEGMENT_OVERHEAD_BYTES + length;
        let proportional_price = account.batch_bytes * self.flat_price_bytes / self.batch_limit_bytes;
        // The discount puts a large urgent segment ahead of the other large ones, and leaves small segments ahead of it.
        let flat_price = if id.is_urgent { self.flat_price_bytes * 3 / 4 } else { self.flat_price_bytes };
        let price = account.batch_bytes.min(flat_price.max(proportional_price));
        self.arrival_count += 1;
        account.last_key = ((account.batch_start_time + price as u64).max(account.last_key.0), self.arrival_count);
        if can_bypass {
            self.bypass_bytes -= (SEGMENT_OVERHEAD_BYTES + length) as isize;
            self.used_window_bytes += get_window_cost(length);
            return Some(item);
        }
        self.waiting_bytes += length;
        self.waiting_segments.insert(account.last_key, WaitingSegment { account: id, length, queued_at: now, item });
        self.pop_segment(now)
    }

    /// Admits the next waiting segment if the window is not full.
    pub fn pop_segment(&mut self, now: Instant) -> Option<T> {
        let (entry, burst_bytes) = (self.waiting_segments.first_entry()?, self.flat_price_bytes.max(MIN_BURST_BYTES));
        let (paid_time, _) = *entry.key();
        let is_prepaid =
            paid_time < self.virtual_time + burst_bytes as u64 && entry.get().length <= MAX_RESERVE_SEGMENT_BYTES;
        let reserve_bytes = if is_prepaid { self.window_bytes / RESERVE_DIVISOR + MAX_WINDOW_COST_BYTES } else { 0 };
        if self.used_window_bytes >= self.window_bytes + reserve_bytes {
            return None;
        }
        let segment = entry.remove();
        let wait = now.saturating_duration_since(segment.queued_at);
        self.virtual_time = self.virtual_time.max(paid_time.saturating_sub(burst_bytes as u64));
        self.used_window_bytes += get_window_cost(segment.length);
        self.waiting_bytes -= segment.length;
        let earned_bytes = ((SEGMENT_OVERHEAD_BYTES + segment.length) / BYPASS_DIVISOR) as isize;
        self.bypass_bytes += earned_bytes;
        self.quiet_bypass_bytes += earned_bytes;
        self.longest_wait = self.longest_wait.max(wait);
        self.accounts.entry(segment.account).or_default().last_wait = wait;
        Some(segment.item)
    }

    /// Frees the window of admitted segments. `window_cost` is the sum of their [`get_window_cost`].
    pub fn release_window(&mut self, window_cost: usize) {
        self.used_window_bytes -= window_cost;
    }

    /// Drops the waiting segments for which `should_drop` is true. Their accounts stay charged.
    pub fn drop_segments(&mut self, should_drop: impl Fn(&T) -> bool) {
        let dropped_segments = self.waiting_segments.extract_if(.., |_, segment| should_drop(&segment.item));
        self.waiting_bytes -= dropped_segments.map(|(_, segment)| segment.length).sum::<usize>();
    }

    /// Sets the window, and divides the credit among `connection_count` connections. Call it once per tick.
    pub fn update_limits(&mut self, window_bytes: usize, connection_count: usize) {
        let waiting_count = self.accounts.values().filter(|account| self.is_waiting(account)).count();
        let share_bytes = window_bytes * WINDOWS_PER_ROUND / waiting_count.max(1);
        let memory_share_bytes = MAX_WAITING_BYTES / connection_count.max(1);
        self.batch_limit_bytes = share_bytes.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES).min(memory_share_bytes);
        let mean_batch_bytes = (self.waiting_bytes / waiting_count.max(1)).min(self.batch_limit_bytes);
        let price_bytes = mean_batch_bytes * (self.batch_limit_bytes + mean_batch_bytes) / (2 * self.batch_limit_bytes);
        self.flat_price_bytes = price_bytes.max(self.batch_limit_bytes / FLAT_PRICE_DIVISOR);
        self.window_bytes = window_bytes;
        for bypass_bytes in [&mut self.bypass_bytes, &mut self.quiet_bypass_bytes] {
            *bypass_bytes = (*bypass_bytes).min((window_bytes / RESERVE_DIVISOR) as isize);
        }
        self.longest_wait = self.longest_wait.mul_f64(WAIT_DECAY);
    }

    /// Forgets all debts. Call it when nothing has waited for some time.
    pub fn clear_accounts(&mut self) {
        self.accounts.clear();
    }

    fn is_waiting(&self, account: &Account) -> bool {
        self.waiting_segments.contains_key(&account.last_key)
    }

    /// Returns how long a batch of `robot` can expect to wait.
    pub fn estimate_wait(&self, robot: RobotId) -> Duration {
        match self.accounts.get(&AccountId { robot, is_urgent: false }) {
            Some(account) if !self.is_waiting(account) => account.last_wait.min(self.longest_wait),
            _ => self.longest_wait,
        }
    }

    /// Returns the bytes that a connection may have unanswered.
    pub fn get_batch_limit(&self) -> usize {
        self.batch_limit_bytes
    }

    /// Whether a connection may have `unanswered_bytes`. It may exceed its credit while the queue has free memory.
    pub fn has_memory_for(&self, unanswered_bytes: usize) -> bool {
        unanswered_bytes <= self.batch_limit_bytes || self.waiting_bytes < MAX_WAITING_BYTES
    }

    pub fn has_waiting_segment(&self) -> bool {
        !self.waiting_segments.is_empty()
    }

    pub fn has_admitted_segment(&self) -> bool {
        self.used_window_bytes > 0
    }
}

#[cfg(test)]
mod tests;
