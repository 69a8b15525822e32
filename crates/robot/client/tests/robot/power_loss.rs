//! Seeded power cuts, crashes and disk errors at every kind of write.

use std::sync::Arc;
use std::time::Duration;

use cbb_client::{Event, OfflineRobot, Robot, RobotOptions};
use cbb_format::Token;
use cbb_format::system::SystemEvent;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::fake_cluster::FakeCluster;
use crate::fixture::*;

const DEFAULT_SEED_COUNT: u64 = 150;
const BOOT_COUNT: usize = 8;

/// Everything that left the robot, or that it promised.
#[derive(Default)]
struct History {
    tokens: Vec<Token>,
    /// The tokens that a successful flush covered.
    flushed_tokens: Vec<Token>,
}

async fn run_boot(robot: &Robot, machine: &TestRobot, random: &mut StdRng, history: &mut History) {
    let first_index = history.tokens.len();
    for _ in 0..random.random_range(0..300) {
        let payload = generate_payload(random.random(), if random.random_ratio(1, 50) { 20_000 } else { 300 });
        let zone = random.random_ratio(1, 40).then(|| ["dock", "aisle"][random.random_range(0..2)]);
        let event = Event { zone, urgent: random.random_ratio(1, 60), ..create_event(&payload) };
        history.tokens.extend(robot.record(&event).map(|receipt| receipt.token));
        match random.random_range(0..200) {
            0..4 => {
                if let Ok(Ok(())) = timeout(Duration::from_secs(1), robot.flush()).await {
                    history.flushed_tokens.extend(history.tokens[first_index..].last());
                }
            }
            4 => drop(timeout(Duration::from_secs(1), robot.rotate_key()).await),
            5..7 => robot.set_upload_paused(random.random()),
            7 => machine.disk.lock_faults().fail_sync = true,
            8..30 => machine.disk.lock_faults().fail_sync = false,
            _ => sleep(Duration::from_millis(random.random_range(0..40))).await,
        }
    }
}

async fn run_schedule(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let cluster = FakeCluster::start().await;
    // A small spool has small files, so that they are often rotated, rebatched and removed.
    let options = RobotOptions { spool_limit_bytes: 1 << 20, sync_tail: random.random(), ..RobotOptions::default() };
    let mut machine = TestRobot::enroll_with(&cluster, seed, options);
    let mut history = History::default();
    for _ in 0..BOOT_COUNT {
        let operation_limit = if random.random_ratio(1, 4) { 12 } else { 400 };
        machine.disk.lock_faults().operations_until_power_loss = Some(random.random_range(0..operation_limit));
        if let Ok(robot) = OfflineRobot::open(machine.platform.clone(), get_robot_directory()) {
            let robot = robot.with_upload_paused(random.random()).start(Arc::new(()));
            run_boot(&robot, &machine, &mut random, &mut history).await;
            if random.random_ratio(1, 4) {
                let _ = robot.shutdown(Duration::from_secs(2)).await;
            }
        }
        sleep(Duration::from_millis(50)).await;
        // Otherwise only the process died, and its unsynced writes are still in the page cache.
        if random.random_ratio(2, 3) {
            machine.cut_power(random.random());
        }
        *machine.disk.lock_faults() = Default::default();
    }
    assert_eq!(machine.drain().await, machine.chain, "the robot abandoned its chain");

    let store = cluster.lock_store();
    let entries = store.verify_chain(machine.chain);
    for token in &history.flushed_tokens {
        assert_eq!(entries[token.sequence as usize].hash, token.hash, "a flushed entry was lost");
    }
    for token in &history.tokens {
        // An entry may be lost only with a tail that was neither sealed nor declared durable.
        let boot_end = entries.partition_point(|entry| entry.header.boot <= token.boot) as u64;
        assert!(token.durable_count <= boot_end, "an entry that was declared durable was lost");
        assert!(
            token.sequence >= boot_end || entries[token.sequence as usize].hash == token.hash,
            "a boot number was reused"
        );
        if token.sequence >= boot_end {
            assert_ne!(entries[boot_end as usize - 1].system_event, Some(SystemEvent::Shutdown), "a loss was hidden");
        }
    }
}

/// `CBB_SEEDS=FIRST..END` selects other seeds.
#[test]
fn never_forks_or_loses_a_durable_entry() {
    let seeds = std::env::var("CBB_SEEDS").map_or(0..DEFAULT_SEED_COUNT, |text| {
        let (first, end) = text.split_once("..").expect("CBB_SEEDS has the form FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(run_schedule(seed))));
        assert!(result.is_ok(), "replay with: CBB_SEEDS={seed}..{} cargo test -p cbb-client never_forks", seed + 1);
    }
}
