//! Cuts the power at random operations. Set `CBB_CRASH_SEEDS` to run more seeds.

use cbb_format::SequenceRange;
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform};
use cbb_storage::{InsertOutcome, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

const ENTRY_COUNT: u64 = 1500;

/// Inserts random records, and removes robot 0 now and then, until the power fails.
async fn run_workload(
    store: &Store,
    chains: &[TestChain],
    random: &mut StdRng,
    confirmed: &mut Vec<(usize, SequenceRange)>,
) {
    for _ in 0..60 {
        let inserts: Vec<_> = (0..random.random_range(1..6))
            .map(|_| {
                let (index, first) = (random.random_range(0..chains.len()), random.random_range(0..ENTRY_COUNT));
                let last = (first + random.random_range(0..40)).min(ENTRY_COUNT - 1);
                let record = chains[index].build_record(first, last);
                let insert = store.insert(vec![record], PRIORITIES[random.random_range(0..2)]);
                (index, SequenceRange::new(first, last), insert)
            })
            .collect();
        for (index, sequences, insert) in inserts {
            if let Ok(outcomes) = insert.await {
                assert!(!matches!(outcomes[0], InsertOutcome::Fork(_)));
                confirmed.push((index, sequences));
            }
        }
        if random.random_ratio(1, 15) {
            confirmed.retain(|(index, _)| *index != 0);
            if store.remove_robot(chains[0].stream.robot).await.is_ok() {
                assert_eq!(store.get_ranges(&chains[0].stream), []);
                let _ = store.collect_garbage().await;
            }
        }
        if store.barrier().await.is_err() {
            return;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn power_loss_keeps_every_confirmed_record_and_reports_no_damage() {
    let seed_count = std::env::var("CBB_CRASH_SEEDS").map_or(80, |text| text.parse().unwrap());
    let chains = [0, 1, 2].map(|robot| TestChain::generate(robot, ENTRY_COUNT));
    let mut kept_log_count = 0;
    for seed in 0..seed_count {
        println!("seed={seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let (mut disk, mut confirmed) = (MemoryFileSystem::default(), Vec::new());
        for _ in 0..4 {
            let max_count = if random.random() { 30 } else { 500 };
            disk.lock_faults().operations_until_power_loss = Some(random.random_range(0..max_count));
            let create_platform = if seed % 80 < 40 { create_memory_platform } else { create_slow_platform };
            let platform = create_platform(&disk, random.random());
            if let Ok(store) = Store::open(platform, create_small_config()).await {
                run_workload(&store, &chains, &mut random, &mut confirmed).await;
                kept_log_count += store.get_stats().kept_log_count;
                assert_eq!(take_damage_kinds(&store), []);
            }
            disk = disk.cut_power(random.random());

            let store = open_store(&disk.copy_after_power_loss(0)).await;
            for (index, sequences) in &confirmed {
                let ranges = store.get_ranges(&chains[*index].stream);
                let is_held = ranges.iter().any(|held| held.sequences.intersect(sequences) == Some(*sequences));
                assert!(is_held, "robot {index} lost {sequences}");
            }
            for chain in &chains {
                assert_consistent(&store, chain).await;
            }
            assert_eq!(store.scrub(|_| ()).await.unwrap().damage, []);
            assert_eq!(take_damage_kinds(&store), []);
        }
    }
    assert!(kept_log_count > 0 || seed_count <= 40);
}
