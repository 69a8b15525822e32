//! Schedules that the random faults do not produce.

use cbb_control_state::Command;
use cbb_evidence::Reason;
use rand::rngs::StdRng;

use super::*;
use crate::cluster::Server;
use crate::faults::World;
use crate::machine::Machine;
use crate::question::Route;

const MOVE_DURATION: Duration = Duration::from_secs(2);
/// Longer than a move of the shard, and shorter than the timeouts of a query.
const LINK_DELAY: Duration = Duration::from_millis(200);

/// Moves the first shard among `servers` again as soon as its last move has ended.
async fn move_shard(servers: &[Server], random: &mut StdRng) {
    let nodes = Vec::from_iter(servers.iter().filter_map(Server::get_node));
    loop {
        let shard = nodes[0].control.get_state().shards.iter().next().unwrap().clone();
        if shard.previous.is_empty() {
            let replicas = Vec::from_iter(nodes.choose_multiple(random, 3).map(|node| node.id)).try_into().unwrap();
            let command = Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas };
            _ = nodes[0].control.change_layout(command).await;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Delays the packets from `source` to `destinations` by up to [`LINK_DELAY`].
async fn delay_links(source: &Server, destinations: &[Server]) {
    let Machine { fabric, host, .. } = &source.machine;
    loop {
        for (is_blocked, duration) in [(true, LINK_DELAY), (false, Duration::from_millis(5))] {
            destinations.iter().for_each(|server| fabric.set_blocked(*host, server.machine.host, is_blocked));
            tokio::time::sleep(duration).await;
        }
    }
}

#[test]
fn query_outlasts_more_shard_moves_than_it_has_attempts() {
    let outcome = run_schedule(0, Variant::default(), Setup::default(), async |simulation| {
        let Simulation { world: World { servers, .. }, investigator, random, .. } = simulation;
        assert!(servers.len() >= 5, "the seed has too few nodes to move a shard");
        tokio::time::sleep(ANCHORING_DURATION).await;
        let (query_server, other_servers) = servers.split_last().unwrap();
        let window = START_TIME..=START_TIME + NANOSECONDS_PER_SECOND;
        let question = Question { nonce: other_servers.len(), ..Question::new(Route::QueryFromNode, window) };
        let get_epoch = || servers[0].get_node().unwrap().control.get_state().shards.iter().next().unwrap().epoch;
        for _ in 0..10 {
            let (first_epoch, end) = (get_epoch(), Instant::now() + MOVE_DURATION);
            let apply_faults = async {
                let faults = async {
                    tokio::join!(biased; move_shard(other_servers, random), delay_links(query_server, other_servers))
                };
                _ = tokio::time::timeout_at(end, faults).await;
                query_server.machine.fabric.heal();
            };
            let check_answers = async {
                while Instant::now() < end {
                    let reply = investigator.fetch_reply(&question).await.unwrap();
                    let spans = investigator.read_reply(reply, 0).unwrap().summary.incomplete;
                    assert!(spans.iter().all(|span| span.reason != Reason::ReplicasUnavailable), "{spans:?}");
                }
            };
            tokio::join!(biased; apply_faults, check_answers);
            assert!(get_epoch() > first_epoch + 3);
        }
    });
    assert_eq!(outcome.describe_failure(), None);
}

/// Returns the seeds of the environment variable `name`, which is `FIRST..END`.
pub(super) fn read_seeds(name: &str) -> Option<std::ops::Range<u64>> {
    let text = std::env::var(name).ok()?;
    let seeds = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    Some(seeds.expect("expected FIRST..END"))
}
