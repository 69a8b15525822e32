//! Follows one robot's acknowledgements: writes them to the truth and measures their latency.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cbb_client::{Lane, Observer};
use cbb_format::{ChainId, ChainRange, SequenceRange, SequenceSet};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc::Sender;

use crate::measurements::{BacklogUpload, Goodput, Measurements, SLICE_NS};
use crate::truth::RobotTruth;
use crate::world::World;

/// An event that was recorded while the link was up and is not acknowledged yet.
pub struct PendingEvent {
    /// Its sequence number in the current chain.
    pub sequence: u64,
    /// The run time for which it was scheduled.
    pub scheduled_ns: i64,
    /// Whether the robot had no backlog then.
    pub is_live: bool,
    /// Whether it is urgent.
    pub is_urgent: bool,
}

/// What one robot still waits for.
#[derive(Default)]
pub struct AcknowledgementState {
    /// Events recorded.
    pub recorded_count: u64,
    /// Events acknowledged.
    pub saved_count: u64,
    /// Events that the robot itself has lost or discarded.
    pub lost_count: u64,
    /// Events whose latency is being measured, by sequence.
    pub pending: VecDeque<PendingEvent>,
    /// Whether any entry was acknowledged.
    pub has_connected: bool,
    /// The slice of the latest acknowledgement.
    pub acknowledged_slice: Option<usize>,
    /// The site to which latencies are attributed.
    pub site_index: usize,
    /// Receives a copy of each segment that is sent.
    pub duplicates: Option<Sender<Bytes>>,
    /// While this is set, segments end up here instead of on the network.
    pub withheld_segments: Option<Vec<Bytes>>,
}

impl AcknowledgementState {
    /// Returns the number of events that the robot holds.
    pub fn count_unsaved_events(&self) -> u64 {
        (self.recorded_count - self.saved_count).saturating_sub(self.lost_count)
    }

    /// Counts every unsaved event as lost.
    pub fn discard_unsaved_events(&mut self) {
        self.lost_count = self.recorded_count - self.saved_count;
    }

    /// Returns the number of unsaved events that it recorded while its link was down.
    pub fn count_backlog_events(&self) -> u64 {
        self.count_unsaved_events().saturating_sub(self.pending.len() as u64)
    }
}

/// The robot library's observer of one robot.
pub struct Acknowledgements {
    world: Arc<World>,
    robot_index: usize,
    state: Mutex<AcknowledgementState>,
    /// Shared by the robots of one worker thread.
    pub measurements: Arc<Mutex<Measurements>>,
}

impl Acknowledgements {
    /// Creates the observer of the robot `robot_index`.
    pub fn new(world: Arc<World>, robot_index: usize, measurements: Arc<Mutex<Measurements>>) -> Self {
        let state =
            AcknowledgementState { site_index: world.plan.robots[robot_index].site_index, ..Default::default() };
        Self { world, robot_index, state: Mutex::new(state), measurements }
    }

    /// Locks the state.
    pub fn lock_state(&self) -> MutexGuard<'_, AcknowledgementState> {
        self.state.lock()
    }

    /// Counts the events that were never acknowledged with their latency so far.
    pub fn record_outstanding_latencies(&self) {
        self.record_latencies(&mut self.lock_state(), SequenceRange::ALL);
    }

    fn record_goodput(&self, state: &mut AcknowledgementState, event_count: u64, lane: Lane) {
        let now_ns = self.world.get_run_time_ns();
        let Ok(slice) = usize::try_from(now_ns.div_euclid(SLICE_NS)) else {
            return;
        };
        let mut measurements = self.measurements.lock();
        if lane == Lane::Backlog && event_count > 0 {
            let now_seconds = now_ns as f64 / 1e9;
            let new_upload = BacklogUpload { events: 0, first_ack_seconds: now_seconds, last_ack_seconds: now_seconds };
            let upload = measurements.backlog_uploads.entry(self.robot_index).or_insert(new_upload);
            upload.events += event_count;
            upload.last_ack_seconds = now_seconds;
        }
        *measurements.goodput.entry((slice, state.site_index)).or_default() += Goodput {
            event_count,
            backlog_event_count: if lane == Lane::Backlog { event_count } else { 0 },
            robot_count: u64::from(state.acknowledged_slice.replace(slice) != Some(slice)),
        };
    }

    fn record_latencies(&self, state: &mut AcknowledgementState, sequences: SequenceRange) {
        let start = state.pending.partition_point(|event| event.sequence < sequences.first);
        let end = state.pending.partition_point(|event| event.sequence <= sequences.last);
        let (now_ns, mut measurements) = (self.world.get_run_time_ns(), self.measurements.lock());
        for event in state.pending.drain(start..end) {
            let latency_ns = now_ns - event.scheduled_ns;
            if !event.is_live {
                measurements.recovering_ack.record_latency(latency_ns);
                continue;
            }
            measurements
                .live_ack_by_slice
                .get_histogram((event.scheduled_ns / SLICE_NS) as usize)
                .record_latency(latency_ns);
            if event.scheduled_ns >= self.world.plan.warm_up_end_ns {
                measurements.live_ack_by_site.get_histogram(state.site_index).record_latency(latency_ns);
                if event.is_urgent {
                    measurements.urgent_ack.record_latency(latency_ns);
                }
            }
        }
    }
}

/// Marks `sequences` of `chain` as saved, and returns the number of events that were not yet. Where
/// boots overlap, as after a power loss, the spool holds the entries of the later one.
fn mark_saved(robot: &mut RobotTruth, chain: ChainId, mut sequences: SequenceRange) -> u64 {
    let mut saved_count = 0;
    for boot in robot.boots.iter_mut().rev().filter(|boot| boot.chain == chain) {
        if let Some(part) = sequences.intersect(&SequenceRange::new(boot.first_sequence, u64::MAX)) {
            saved_count += boot.count_events(&SequenceSet::from(vec![part]).subtract(&boot.saved));
            boot.saved.insert(part);
        }
        if boot.first_sequence <= sequences.first {
            break;
        }
        sequences.last = sequences.last.min(boot.first_sequence - 1);
    }
    saved_count
}

impl Observer for Acknowledgements {
    fn on_saved(&self, chain: ChainId, range: &ChainRange, lane: Lane) {
        let mut robot = self.world.truth.lock_robot(self.robot_index);
        let saved_count = mark_saved(&mut robot, chain, range.sequences);
        let is_current_chain = robot.boots.last().is_some_and(|boot| boot.chain == chain);
        drop(robot);
        let mut state = self.lock_state();
        state.saved_count += saved_count;
        state.has_connected = true;
        self.record_goodput(&mut state, saved_count, lane);
        if is_current_chain {
            self.record_latencies(&mut state, range.sequences);
        }
    }

    fn intercept_segment(&self, segment: Bytes, _: Lane, send: &mut dyn FnMut(Bytes)) {
        let mut state = self.lock_state();
        if let Some(withheld_segments) = &mut state.withheld_segments {
            return withheld_segments.push(segment);
        }
        if let Some(permit) = state.duplicates.as_ref().and_then(|queue| queue.try_reserve().ok()) {
            permit.send(segment.clone());
        }
        drop(state);
        send(segment);
    }
}
