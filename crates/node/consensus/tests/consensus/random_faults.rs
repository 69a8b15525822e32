//! Seeded schedules of crashes, disk rollbacks, partitions and membership changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, NewSite};
use cbb_format::NodeId;
use cbb_platform::{MemoryFileSystem, TaskGroup};
use parking_lot::Mutex;

use crate::cluster::*;

const STEP_COUNT: usize = 60;

/// Runs one schedule and checks that no version ever had two states, that no acknowledged command was
/// lost, and that the cluster recovers. Returns the encoded state of each observed version.
async fn run_schedule(seed: u64) -> BTreeMap<u64, Vec<u8>> {
    let node_count = [3, 3, 4, 5, 7][seed as usize % 5];
    let mut cluster = Cluster::start(node_count, seed).await;
    let settings = PlacementSettings { replacement_grace_seconds: 8, ..Default::default() };
    cluster.get_control(1).propose(Command::SetPlacementSettings(settings)).await.unwrap();
    let platform = cluster.platform.clone();
    let draw = |bound: u32| platform.generate_random::<u32>() % bound;
    let acknowledged = Arc::new(Mutex::new(BTreeSet::new()));
    let mut clients: BTreeMap<u32, TaskGroup> = BTreeMap::new();
    let mut old_disks: BTreeMap<u32, MemoryFileSystem> = BTreeMap::new();
    let mut history = BTreeMap::new();
    // The fault model allows one lost disk at a time.
    let mut is_disk_lost = false;

    for step in 0..STEP_COUNT {
        for control in cluster.iter_controls() {
            let state = control.get_state();
            let encoded = postcard::to_stdvec(&state).unwrap();
            assert!(*history.entry(state.version).or_insert(encoded.clone()) == encoded, "version {}", state.version);
            let (control, acknowledged) = (control.clone(), acknowledged.clone());
            let name = format!("site-{step}-{}", control.get_node_id());
            let delay = Duration::from_millis(draw(20).into());
            clients.entry(control.get_node_id().0).or_default().spawn(async move {
                tokio::time::sleep(delay).await;
                let earlier = acknowledged.lock().clone();
                let confirm_version =
                    async { control.confirm_version_without_leader().await || control.confirm_version().await.is_ok() };
                let is_confirmed = match step % 2 {
                    0 => confirm_version.await,
                    _ => control.confirm_for_answers(confirm_version).await,
                };
                if is_confirmed {
                    let state = control.get_state();
                    if !earlier.iter().all(|name: &String| state.sites.get_by_name(name).is_some()) {
                        // No site has this name, so the final check fails.
                        acknowledged.lock().insert(format!("stale read before {name}"));
                    }
                }
                if control.propose(Command::CreateSite(NewSite::new(&name))).await.is_ok() {
                    acknowledged.lock().insert(name);
                }
            });
        }
        tokio::time::sleep(Duration::from_millis(draw(40).into())).await;
        let id = 1 + draw(node_count);
        match draw(12) {
            0 | 1 if cluster.is_running(id) => {
                clients.remove(&id);
                cluster.crash_node(id);
            }
            2 | 3 if !is_disk_lost => {
                is_disk_lost = true;
                clients.remove(&id);
                cluster.restart_with_disk(id, old_disks.remove(&id).unwrap_or_default());
            }
            4 => drop(old_disks.insert(id, cluster.copy_disk(id))),
            5 => cluster.isolate_node(id),
            6 => drop(cluster.network.links.lock().cuts.insert((NodeId(id), NodeId(1 + draw(node_count))))),
            7 => cluster.network.links.lock().loss_rate = 0.05,
            8 => cluster.heal_network(),
            9 => {
                repair_cluster(&mut cluster, node_count).await;
                is_disk_lost = false;
            }
            _ if !cluster.is_running(id) => cluster.start_node(id),
            _ => {}
        }
        tokio::time::sleep(Duration::from_millis([5, 100, 1000, 5000][draw(4) as usize])).await;
    }

    repair_cluster(&mut cluster, node_count).await;
    drop(clients);
    cluster.create_site(1, "last").await.unwrap();
    let state = cluster.assert_convergence().await;
    for name in acknowledged.lock().iter() {
        assert!(state.sites.get_by_name(name).is_some(), "lost {name}");
    }
    history
}

async fn repair_cluster(cluster: &mut Cluster, node_count: u32) {
    cluster.heal_network();
    for id in 1..=node_count {
        if !cluster.is_running(id) {
            cluster.start_node(id);
        }
    }
    cluster.wait_until_healthy().await;
}

fn run_seed(seed: u64) -> BTreeMap<u64, Vec<u8>> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // Otherwise tokio wakes the receivers of a watch channel in a random order.
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(run_schedule(seed))));
    result.unwrap_or_else(|_| {
        panic!("seed {seed} failed; replay: RUSTFLAGS='--cfg tokio_unstable' CBB_SEEDS={seed}..{} cargo test -p cbb-consensus random_faults", seed + 1)
    })
}

#[test]
fn random_faults_lose_no_acknowledged_command() {
    let range = std::env::var("CBB_SEEDS").unwrap_or_else(|_| "0..25".to_owned());
    let (start, end) = range.split_once("..").expect("CBB_SEEDS has the form START..END");
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        run_seed(seed);
    }
}

#[cfg(tokio_unstable)]
#[test]
fn equal_seeds_give_equal_histories() {
    for seed in [3, 4] {
        assert!(run_seed(seed) == run_seed(seed));
    }
}
