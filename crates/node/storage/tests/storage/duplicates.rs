//! What a duplicate waits for while its original is not yet durable.

use std::time::Duration;

use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::TestChain;
use cbb_storage::{InsertOutcome, Priority, StoreConfig};
use tokio::time::Instant;

use crate::support::*;

const BULK_COMMIT_INTERVAL: Duration = Duration::from_secs(5);

/// Returns how long a live duplicate of the entries up to `last_sequence` takes while a bulk record is queued.
async fn measure_duplicate(original_priority: Priority, last_sequence: u64) -> Duration {
    let config = StoreConfig { commit_interval: BULK_COMMIT_INTERVAL, ..create_small_config() };
    let store = open_store_with(&MemoryFileSystem::default(), config).await;
    let [backlog_chain, chain] = [1, 2].map(|robot| TestChain::generate(robot, 20));
    insert_one(&store, backlog_chain.build_record(0, 9), Priority::Bulk).await;
    let start = Instant::now();
    let insert_duplicate = async {
        let outcome = insert_one(&store, chain.build_record(0, last_sequence), Priority::Live).await;
        assert_eq!((outcome, store.get_ranges(&chain.stream)), (InsertOutcome::Duplicate, vec![chain.get_range(0, 9)]));
        start.elapsed()
    };
    let insert_backlog = insert_one(&store, backlog_chain.build_record(10, 19), Priority::Bulk);
    let insert_original = insert_one(&store, chain.build_record(0, 9), original_priority);
    tokio::join!(biased; insert_backlog, insert_original, insert_duplicate).2
}

#[tokio::test(start_paused = true)]
async fn duplicate_waits_for_the_bulk_queue_only_if_its_original_is_there() {
    for last_sequence in [9, 4] {
        assert_eq!(measure_duplicate(Priority::Live, last_sequence).await, Duration::ZERO);
        assert_eq!(measure_duplicate(Priority::Bulk, last_sequence).await, BULK_COMMIT_INTERVAL);
    }
}
