//! Robots that break the protocol on purpose, and robots that repeat their segments.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::Request;
use cbb_api::robots::{REVOKE_ROBOT_PATH, RevokeRobot};
use cbb_client::{Lane, Robot, RobotConfig, RobotDirectory};
use cbb_format::{
    Compression, DecodedSegment, Entry, FindingKind, Payload, Segment, SegmentBuilder, SequenceRange, SigningKey,
};
use cbb_platform::Platform;
use cbb_protocol::TlsIdentity;
use cbb_protocol::robot::{NodeMessage, Reader, Refusal, RobotMessage, Writer, connect};
use futures::future::try_join_all;
use rand::Rng;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::SimulatedRobot;
use super::enrollment::ROBOT_DIRECTORY;
use crate::SimError;
use crate::random::{Stream, create_rng};
use crate::scenario::timeline::Defect;
use crate::truth::event_log::EventId;

/// Longest wait for the cluster while a defect is committed.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for a revocation to reach every node.
const REVOCATION_DELAY: Duration = Duration::from_secs(2);
/// Events recorded for a defect to affect.
const DEFECT_EVENT_COUNT: usize = 4;
/// Segments that wait to be sent again; further ones are not duplicated.
const DUPLICATE_QUEUE_LENGTH: usize = 16;

/// Opens connections that bypass the robot library's uploader.
struct RawSender {
    platform: Platform,
    identity: TlsIdentity,
    config: RobotConfig,
}

struct RawConnection(Reader, Writer);

impl RawSender {
    async fn connect(&self, node_index: usize) -> io::Result<RawConnection> {
        let node = &self.config.nodes[node_index % self.config.nodes.len()];
        let (reader, writer) = connect(&self.platform, &self.identity, node, self.config.fleet, Lane::Backlog).await?;
        Ok(RawConnection(reader, writer))
    }

    /// Offers `segment` to each replica in turn. Returns whether one gave a final answer.
    async fn deliver_segment(&self, segment: Bytes) -> bool {
        for node_index in 0..self.config.nodes.len() {
            let attempt = async { self.connect(node_index).await?.send_segment(segment.clone()).await };
            if matches!(timeout(STEP_TIMEOUT, attempt).await, Ok(Ok(true))) {
                return true;
            }
        }
        false
    }

    /// Sends each of `segments` over `connection_count` connections at once.
    async fn send_duplicates(
        &self,
        segments: &mut mpsc::Receiver<Bytes>,
        connection_count: usize,
        mut is_chosen: impl FnMut() -> bool,
    ) {
        let mut connections = Vec::new();
        while let Some(segment) = segments.recv().await {
            if !is_chosen() {
                continue;
            }
            let send_all = async {
                if connections.is_empty() {
                    connections = try_join_all((0..connection_count).map(|index| self.connect(index))).await?;
                }
                try_join_all(connections.iter_mut().map(|connection| connection.send_segment(segment.clone()))).await
            };
            if !matches!(timeout(STEP_TIMEOUT, send_all).await, Ok(Ok(_))) {
                connections.clear();
            }
        }
    }
}

impl RawConnection {
    /// Returns false if the node asks for a retry, and true for any final answer.
    async fn send_segment(&mut self, segment: Bytes) -> io::Result<bool> {
        self.1.queue_frame(&RobotMessage::Segment { is_expedited: false }, Some(segment));
        self.1.flush().await?;
        loop {
            match self.0.read_frame().await?.decode()? {
                NodeMessage::Saved { .. } | NodeMessage::Rejected { .. } => return Ok(true),
                NodeMessage::Refused { refusal, .. } => {
                    return Ok(matches!(refusal, Refusal::Invalid { .. }));
                }
                _ => {}
            }
        }
    }
}

/// Returns `segment` with `defect`, under its original seals, or `None` if it has too few entries.
fn corrupt_segment(segment: &Segment, defect: Defect) -> Option<Bytes> {
    let mut decoded = DecodedSegment::default();
    decoded.decode(segment).ok()?;
    let mut entries: Vec<Entry> = decoded.iter_entries().collect();
    let is_event = |entry: &Entry| !cbb_format::system::is_system_type(entry.event_type);
    let (first, last) = (entries.iter().position(is_event)?, entries.iter().rposition(is_event)?);
    let (mut previous_hash, mut seals) = (segment.previous_hash, segment.seals.clone());
    match (defect, entries[first].payload) {
        (Defect::EditedPayload, Payload::Seeded { seed, .. }) => {
            entries[first].payload = Payload::Seeded { seed, bytes: b"edited" }
        }
        (Defect::Reordered, _) if first < last => entries.swap(first, last),
        (Defect::BadLink, _) => previous_hash.0[0] ^= 1,
        (Defect::BadSignature, _) => seals.last_mut()?.signature.0[0] ^= 1,
        (Defect::UnknownKey, _) => {}
        _ => return None,
    }
    let mut builder = SegmentBuilder::new(segment.chain, segment.sequences.first, previous_hash);
    entries.iter().for_each(|entry| builder.push_entry(entry));
    seals.iter().for_each(|seal| builder.push_seal(seal));
    Some(builder.finish(Compression::default()))
}

impl SimulatedRobot {
    fn create_raw_sender(&self) -> Result<RawSender, SimError> {
        let platform = self.create_platform();
        let directory = RobotDirectory::new(&platform, Path::new(ROBOT_DIRECTORY));
        Ok(RawSender {
            identity: TlsIdentity::new(&directory.read_identity_key()?),
            config: directory.read_config()?,
            platform,
        })
    }

    /// Starts sending the profile's share of segments a second time.
    pub(super) fn start_duplicate_sender(&self) {
        let settings = &self.profile.settings.sender;
        let (share, connection_count) = (settings.duplicate_share, settings.duplicate_connections.unwrap_or(1));
        let sender = (share > 0.0).then(|| self.create_raw_sender().ok()).flatten();
        self.acknowledgements.lock_state().duplicates = sender.map(|sender| {
            let (queue, mut segments) = mpsc::channel(DUPLICATE_QUEUE_LENGTH);
            let mut rng = create_rng(self.content_seed, Stream::Link, self.index);
            self.tasks.spawn(async move {
                sender.send_duplicates(&mut segments, connection_count, || rng.random_bool(share)).await
            });
            queue
        });
    }

    /// Records a few events whose latency is not measured, seals them, and returns the last.
    async fn record_defect_events(&mut self, robot: &Robot) -> Result<Option<EventId>, SimError> {
        let is_link_up = std::mem::replace(&mut self.is_link_up, false);
        let ids = [(); DEFECT_EVENT_COUNT]
            .map(|()| self.emit_event(None, self.world.get_run_time_ns(), self.world.clock.get_time_ns()));
        self.is_link_up = is_link_up;
        robot.flush().await?;
        Ok(ids.into_iter().flatten().last())
    }

    async fn wait_until_saved(&self, robot: &Robot) {
        if self.is_link_up {
            // A defect whose evidence never arrives requires no finding.
            let _ = timeout(STEP_TIMEOUT, robot.wait_until_saved()).await;
        }
    }

    /// Commits `defect`, and writes the finding that it deserves to the truth.
    pub(super) async fn commit_defect(&mut self, defect: Defect, robot: Robot) -> Result<(), SimError> {
        self.wait_until_saved(&robot).await;
        self.acknowledgements.lock_state().pending.clear();
        match defect {
            Defect::Gap => self.discard_segment(&robot).await,
            Defect::Fork => self.restore_old_image(&robot).await,
            Defect::RevokedKey => {
                self.allow_incompleteness();
                let request =
                    RevokeRobot { name: self.get_plan().name.clone(), key: None, reason: "simulated theft".into() };
                self.world.client.fetch_bytes(&Request::post(REVOKE_ROBOT_PATH, &request)).await?;
                tokio::time::sleep(REVOCATION_DELAY).await;
                let evidence = self.record_defect_events(&robot).await?;
                self.expect_finding(FindingKind::AfterRevocation, evidence.map(|id| vec![id]));
                Ok(())
            }
            _ => self.send_invalid_segment(defect, &robot).await,
        }
    }

    async fn discard_segment(&mut self, robot: &Robot) -> Result<(), SimError> {
        self.acknowledgements.lock_state().withheld_segments = Some(Vec::new());
        let lost_event = self.record_defect_events(robot).await?;
        let lost_ranges = lost_event
            .map(|id| robot.discard_unsaved(SequenceRange::new(id.sequence, id.sequence)))
            .unwrap_or_default();
        let lost_count =
            self.world.truth.lock_robot(self.index).boots.last().map_or(0, |boot| boot.count_events(&lost_ranges));
        {
            let mut state = self.acknowledgements.lock_state();
            state.lost_count += lost_count;
            state.withheld_segments = None;
        }
        // New connections forget the segments that the old ones believed they had sent.
        self.link.reset_connections();
        let evidence = self.record_defect_events(robot).await?.filter(|_| lost_count > 0);
        self.expect_finding(FindingKind::Gap, evidence.map(|id| vec![id]));
        Ok(())
    }

    async fn restore_old_image(&mut self, robot: &Robot) -> Result<(), SimError> {
        self.allow_incompleteness();
        self.expect_finding(FindingKind::Fork, None);
        // The library leaves a forked chain at its next boot.
        self.expect_finding(FindingKind::ChainRestart, None);
        let old_image = Arc::new(self.flash.copy_files(|_| true));
        let first_branch = self.record_defect_events(robot).await?;
        self.wait_until_saved(robot).await;
        self.cut_power();
        self.flash = old_image;
        self.power_on()?;
        self.expect_finding(FindingKind::Fork, first_branch.map(|id| vec![id, self.get_boot_entry()]));
        Ok(())
    }

    /// Sends a corrupted copy of a segment before the original, which a node could otherwise
    /// acknowledge as a duplicate.
    async fn send_invalid_segment(&mut self, defect: Defect, robot: &Robot) -> Result<(), SimError> {
        let mut sender = self.create_raw_sender()?;
        let mut kind = FindingKind::InvalidSegment;
        if defect == Defect::UnknownKey {
            (sender.identity, kind) =
                (TlsIdentity::new(&SigningKey::from_seed(rand::random())), FindingKind::UnknownKey);
        }
        self.expect_finding(kind, None);
        self.acknowledgements.lock_state().withheld_segments = Some(Vec::new());
        let last_event = self.record_defect_events(robot).await?;
        let find_segment = || {
            let state = self.acknowledgements.lock_state();
            let mut segments =
                state.withheld_segments.iter().flatten().filter_map(|bytes| Segment::parse(bytes.clone()).ok());
            segments.find(|segment| last_event.is_some_and(|id| segment.sequences.contains(id.sequence)))
        };
        let wait_for_segment = async {
            loop {
                match find_segment() {
                    Some(segment) => break segment,
                    None => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        };
        if let Some(corrupted) =
            timeout(STEP_TIMEOUT, wait_for_segment).await.ok().and_then(|segment| corrupt_segment(&segment, defect))
            && sender.deliver_segment(corrupted).await
        {
            self.expect_finding(kind, Some(Vec::new()));
        }
        self.acknowledgements.lock_state().withheld_segments = None;
        self.link.reset_connections();
        Ok(())
    }
}
