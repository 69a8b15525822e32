//! An enrolled robot on an in-memory disk.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_client::{Enrollment, Event, OfflineRobot, Receipt, Robot, RobotOptions};
use cbb_format::{ChainId, FleetId, PublicKey};
use cbb_platform::{Clock, InlineExecutor, MemoryFileSystem, Platform, TokioClock};
use rand::{RngCore, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::fake_cluster::FakeCluster;

pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(600);
/// About 150 events/s, in the whole milliseconds of the virtual clock.
pub const EVENT_INTERVAL: Duration = Duration::from_millis(7);

/// A clock that can be set back, to generate history, and whose wall time can be wrong.
pub struct RobotClock {
    true_clock: TokioClock,
    pub lag_ns: AtomicU64,
    pub wall_error_ns: AtomicI64,
    pub clock_id: OnceLock<String>,
}

impl Clock for RobotClock {
    fn get_monotonic_time(&self) -> u64 {
        (1 << 50) + self.true_clock.get_monotonic_time() - self.lag_ns.load(Ordering::Relaxed)
    }

    fn get_wall_time(&self) -> i64 {
        self.true_clock.get_wall_time() - self.lag_ns.load(Ordering::Relaxed) as i64
            + self.wall_error_ns.load(Ordering::Relaxed)
    }

    fn read_monotonic_clock_id(&self) -> Option<String> {
        self.clock_id.get().cloned()
    }
}

#[derive(Clone)]
pub struct TestRobot {
    pub platform: Platform,
    pub disk: MemoryFileSystem,
    pub clock: Arc<RobotClock>,
    pub chain: ChainId,
    pub public_key: PublicKey,
}

pub fn get_robot_directory() -> &'static Path {
    Path::new("/robot")
}

/// Returns `byte_count` bytes that do not compress.
pub fn generate_payload(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut payload = vec![0; byte_count];
    rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut payload);
    payload
}

pub fn create_event(payload: &[u8]) -> Event<'_> {
    Event { event_type: "pose", payload, ..Event::default() }
}

/// Records 130-byte events for `duration`, and returns each with its time.
pub async fn record_for(robot: &Robot, duration: Duration) -> Vec<(Receipt, Instant)> {
    let (start, mut receipts) = (Instant::now(), Vec::new());
    while start.elapsed() < duration {
        let payload = generate_payload(receipts.len() as u64, 130);
        receipts.push((robot.record(&create_event(&payload)).unwrap(), Instant::now()));
        sleep(EVENT_INTERVAL).await;
    }
    receipts
}

/// Returns the sorted times from recording to saving.
pub fn list_latencies(cluster: &FakeCluster, receipts: &[(Receipt, Instant)]) -> Vec<Duration> {
    let store = cluster.lock_store();
    let mut latencies: Vec<_> = (receipts.iter())
        .map(|(receipt, recorded_at)| store.entries[&(receipt.token.chain, receipt.sequence)].saved_at - *recorded_at)
        .collect();
    latencies.sort();
    latencies
}

impl TestRobot {
    pub fn enroll(cluster: &FakeCluster, seed: u64) -> Self {
        Self::enroll_with(cluster, seed, RobotOptions::default())
    }

    pub fn enroll_with(cluster: &FakeCluster, seed: u64, options: RobotOptions) -> Self {
        let disk = MemoryFileSystem::default();
        let clock = Arc::new(RobotClock {
            true_clock: cluster.clock,
            lag_ns: 0.into(),
            wall_error_ns: 0.into(),
            clock_id: OnceLock::new(),
        });
        let mut platform = Platform::system().with_seed(seed);
        (platform.file_system, platform.clock) = (Arc::new(disk.clone()), clock.clone());
        (platform.network, platform.executor) = (Arc::new(cluster.network.clone()), Arc::new(InlineExecutor));
        let enrollment = Enrollment::prepare(&platform, get_robot_directory(), FleetId::ZERO, "cart").unwrap();
        enrollment.complete(cluster.nodes.clone(), options).unwrap();
        Self { platform, disk, clock, chain: enrollment.chain, public_key: enrollment.public_key }
    }

    pub fn open(&self) -> OfflineRobot {
        OfflineRobot::open(self.platform.clone(), get_robot_directory()).unwrap()
    }

    pub fn start(&self) -> Robot {
        self.open().start(Arc::new(()))
    }

    pub fn start_paused(&self) -> Robot {
        self.open().with_upload_paused(true).start(Arc::new(()))
    }

    /// Opens the robot with a backlog of 130-byte events that were recorded during the last `duration`.
    pub fn open_with_backlog(&self, duration: Duration) -> OfflineRobot {
        self.clock.lag_ns.store(duration.as_nanos() as u64, Ordering::Relaxed);
        let mut robot = self.open();
        for lag_ns in (0..duration.as_nanos() as usize)
            .step_by(EVENT_INTERVAL.as_nanos() as usize)
            .rev()
            .map(|lag_ns| lag_ns as u64)
        {
            self.clock.lag_ns.store(lag_ns, Ordering::Relaxed);
            robot.record(&create_event(&generate_payload(lag_ns, 130))).unwrap();
        }
        robot.flush().unwrap();
        robot
    }

    /// Boots, uploads everything and shuts down. Returns the chain of that boot.
    pub async fn drain(&self) -> ChainId {
        let robot = self.start();
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap(), "{:?}", robot.get_status());
        robot.get_chain()
    }

    pub fn replace_disk(&mut self, disk: MemoryFileSystem) {
        self.platform.file_system = Arc::new(disk.clone());
        self.disk = disk;
    }

    pub fn cut_power(&mut self, seed: u64) {
        self.replace_disk(self.disk.cut_power(seed));
    }

    /// Returns the spool's files of segments, oldest first, with their lengths.
    pub fn list_spool_files(&self) -> Vec<(PathBuf, u64)> {
        let holds_segments =
            |path: &Path| path.extension().is_some_and(|extension| extension == "journal" || extension == "backlog");
        self.disk.list_files().into_iter().filter(|(path, _)| holds_segments(path)).collect()
    }
}
