//! The latency of each command, in virtual time, while one of six nodes is slow, and the requests of a distant client.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_api::parts::{EXPORT_PLAN_PATH, Frame, FrameReader, PART_PATH};
use cbb_api::query::{EXPLAIN_PATH, ExplainRequest, QUERY_PATH, QueryFormat, QueryRequest, SEARCH_PATH, SearchRequest};
use cbb_api::window::format_time;
use cbb_api::{ApiError, Request};
use cbb_control_state::{Command, ImportCommand};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_platform::Clock;
use cbb_retrieval::build_plan_request;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::http::DISTANT_HEADER;
use crate::investigator::{Investigator, Reply};
use crate::load::{Load, STEP};
use crate::machine::{Machine, NORMAL_DISK_DELAY_MS, NORMAL_JOB_DELAY_MS};
use crate::network::PacketDelay;
use crate::question::{Question, Route};
use crate::run::{Variant, run_schedule};
use crate::simulation::{Setup, Simulation};
use crate::truth::{START_TIME, format_robot_name};

/// This seed has six nodes.
const SEED: u64 = 0;
const WARM_UP_DURATION: Duration = Duration::from_secs(6);
/// For how long each node is slow, and then healthy.
const PERIOD: Duration = Duration::from_secs(4);
const STEPS_PER_REQUEST: usize = 7;
/// This window has all of [`BURST`], whose entries are numerous enough to be read in parts.
const LARGE_WINDOW: std::ops::RangeInclusive<i64> =
    START_TIME + NANOSECONDS_PER_SECOND..=START_TIME + 5 * NANOSECONDS_PER_SECOND;
const BURST: std::ops::RangeInclusive<i64> =
    START_TIME + 2 * NANOSECONDS_PER_SECOND..=START_TIME + 7 * NANOSECONDS_PER_SECOND / 2;
/// An answer has parts only if over 20,000 entries lie inside the records at its margins. Their size follows the
/// schedule, so the tests that require parts have twice as many entries as that.
const LONG_BURST: std::ops::RangeInclusive<i64> = *BURST.start()..=*BURST.start() + 9 * NANOSECONDS_PER_SECOND / 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Slowness {
    Disk,
    Processor,
    /// Only the jobs of queries are slow, so the heartbeats are on time.
    QueryThreads,
    PacketLoss,
    Pause,
}

fn set_slowness(machine: &Machine, slowness: Option<Slowness>) {
    let Machine { executor, fabric, host, .. } = machine;
    let disk_delay_ms = if slowness == Some(Slowness::Disk) { 1000 } else { NORMAL_DISK_DELAY_MS };
    let job_delay_ms = if slowness == Some(Slowness::Processor) { 200 } else { NORMAL_JOB_DELAY_MS };
    executor.max_disk_delay_ms.store(disk_delay_ms, Ordering::Relaxed);
    executor.max_job_delay_ms.store(job_delay_ms, Ordering::Relaxed);
    executor.are_queries_throttled.store(slowness == Some(Slowness::QueryThreads), Ordering::Relaxed);
    executor.is_paused.send_replace(slowness == Some(Slowness::Pause));
    fabric.set_silent(*host, slowness == Some(Slowness::Pause));
    let packet_delay = match slowness {
        Some(Slowness::Processor) => Some(PacketDelay { probability: 1.0, max_ms: 100 }),
        Some(Slowness::PacketLoss) => Some(PacketDelay { probability: 0.05, max_ms: 500 }),
        _ => None,
    };
    fabric.set_packet_delay(*host, packet_delay);
}

/// Sends request number `index`, which decides the command and the first node, as `cbb` does.
async fn send_request(investigator: Investigator, index: usize) -> Result<(), ApiError> {
    let to = investigator.true_clock.get_wall_time() - NANOSECONDS_PER_SECOND;
    let window = if index.is_multiple_of(55) { LARGE_WINDOW } else { to - NANOSECONDS_PER_SECOND..=to };
    let route = if index.is_multiple_of(5) { Route::ExportInParts } else { Route::QueryInParts };
    let question = Question { nonce: index, ..Question::new(route, window) };
    let search = SearchRequest { selection: question.request.selection.clone(), ..Default::default() };
    let request = match index % 5 {
        // Faults make robots incomplete for a while, and the check records any wrong answer.
        0 | 1 => return investigator.check_answer(question).await.or(Ok(())),
        2 => Request::post(SEARCH_PATH, &SearchRequest { limit: Some(10), ..search }),
        3 => Request::post(SEARCH_PATH, &SearchRequest { count_by: Some(Vec::new()), ..search }),
        _ => {
            let (event, at) = (format_robot_name(0), Some(format_time(to)));
            Request::post(EXPLAIN_PATH, &ExplainRequest { event, at, ..Default::default() })
        }
    };
    investigator.client.with_preferred_endpoint(index).fetch_bytes(&request).await.map(drop)
}

/// Makes each node slow in turn, and returns the sorted latencies of the requests that start meanwhile.
async fn measure_latencies(simulation: &mut Simulation, load: &mut Load, slowness: Option<Slowness>) -> Vec<Duration> {
    let (latencies, mut requests) = (Rc::new(RefCell::new(Vec::new())), JoinSet::new());
    for host in 0..simulation.world.servers.len() {
        set_slowness(&simulation.world.servers[host].machine, slowness);
        let end = Instant::now() + PERIOD;
        while Instant::now() < end {
            let (investigator, latencies, index) = (simulation.investigator.clone(), latencies.clone(), requests.len());
            requests.spawn_local(async move {
                let start = Instant::now();
                send_request(investigator, index).await.unwrap();
                tracing::info!(index, host, elapsed = ?start.elapsed(), "the request has ended");
                latencies.borrow_mut().push(start.elapsed());
            });
            run_load(simulation, load, STEP * STEPS_PER_REQUEST as u32).await;
        }
        // The last requests must end without the help of the node.
        run_load(simulation, load, if slowness.is_some() { PERIOD / 4 } else { Duration::ZERO }).await;
        set_slowness(&simulation.world.servers[host].machine, None);
        run_load(simulation, load, if slowness.is_some() { PERIOD } else { Duration::ZERO }).await;
    }
    requests.join_all().await;
    let mut latencies = latencies.take();
    latencies.sort_unstable();
    latencies
}

async fn run_load(
    Simulation { world, investigator, random, .. }: &mut Simulation,
    load: &mut Load,
    duration: Duration,
) {
    let end = Instant::now() + duration;
    while Instant::now() < end {
        tokio::time::sleep(STEP).await;
        load.run_step(world, investigator, random);
    }
}

async fn start_load(simulation: &mut Simulation, burst: std::ops::RangeInclusive<i64>) -> Load {
    assert_eq!(simulation.world.servers.len(), 6);
    let load = Load::draw(&simulation.world, std::iter::empty(), &mut simulation.random);
    let mut load = Load { fault_probability: 0.0, question_probability: 0.0, burst: Some(burst), ..load };
    run_load(simulation, &mut load, WARM_UP_DURATION).await;
    load
}

/// Asserts that `percent` of the requests end within `limit`.
fn check_latencies(slowness: Slowness, percent: usize, limit: Duration) {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async move |simulation| {
        let mut load = start_load(simulation, LONG_BURST).await;
        for slowness in [None, Some(slowness)] {
            let latencies = measure_latencies(simulation, &mut load, slowness).await;
            let get_percentile = |percent: usize| latencies[(latencies.len() - 1) * percent / 100];
            let [median, p90, p99, worst] = [50, 90, 99, 100].map(get_percentile);
            println!("slowness={slowness:?} median={median:?} p90={p90:?} p99={p99:?} worst={worst:?}");
            assert!(get_percentile(percent) < limit, "the p{percent} exceeds limit={limit:?}");
        }
    });
    assert_eq!(outcome.describe_failure(), None);
}

#[test]
fn requests_do_not_wait_for_a_slow_disk() {
    check_latencies(Slowness::Disk, 99, Duration::from_secs(1));
}

#[test]
fn requests_do_not_wait_for_a_slow_processor() {
    check_latencies(Slowness::Processor, 99, Duration::from_secs(1));
}

#[test]
fn requests_do_not_wait_for_a_node_that_throttles_its_queries() {
    check_latencies(Slowness::QueryThreads, 99, Duration::from_secs(1));
}

#[test]
fn export_is_repeated_only_if_another_node_is_faster() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async |simulation| {
        start_load(simulation, LONG_BURST).await;
        let Simulation { world, investigator, .. } = simulation;
        let no_delay = PacketDelay { probability: 0.0, max_ms: 0 };
        for (slow_count, has_sole_endpoint, expected_count) in [(1, false, 2), (1, true, 1), (6, false, 1)] {
            for (host, server) in world.servers.iter().enumerate() {
                set_slowness(&server.machine, (host < slow_count).then_some(Slowness::QueryThreads));
                world.fabric.set_packet_delay(host, Some(no_delay));
            }
            tokio::time::sleep(PERIOD).await;
            let ((sender, paths), network) = (std::sync::mpsc::channel(), investigator.network.clone());
            let client = investigator.client.clone().with_transport(Arc::new(move |request| {
                let network = network.clone();
                sender.send(request.url().path().to_owned()).unwrap();
                Box::pin(async move {
                    crate::http::send_request(&*network, request).await.map_err(|error| error.to_string())
                })
            }));
            let client =
                if has_sole_endpoint { client.with_single_endpoint(0) } else { client.with_preferred_endpoint(0) };
            cbb_retrieval::fetch_bundle(&client, &Question::new(Route::ExportInParts, LARGE_WINDOW).request)
                .await
                .unwrap();
            let plan_count = paths.try_iter().filter(|path| path == EXPORT_PLAN_PATH).count();
            assert_eq!(plan_count, expected_count, "slow_count={slow_count} has_sole_endpoint={has_sole_endpoint}");
        }
        world.servers.iter().for_each(|server| set_slowness(&server.machine, None));
    });
    assert_eq!(outcome.describe_failure(), None);
}

#[test]
fn most_requests_do_not_wait_for_a_node_that_loses_packets() {
    // A request that the lossy node itself plans waits for the retransmissions, which puts the p99 near 1 s.
    check_latencies(Slowness::PacketLoss, 90, Duration::from_millis(450));
}

#[test]
fn requests_do_not_wait_for_a_paused_node() {
    check_latencies(Slowness::Pause, 99, Duration::from_secs(1));
}

/// Returns the first URL of each part in the plan that `host` makes for an export of [`LARGE_WINDOW`].
async fn list_part_urls(investigator: &Investigator, host: usize) -> Vec<String> {
    let request = build_plan_request(EXPORT_PLAN_PATH, &Question::new(Route::ExportInParts, LARGE_WINDOW).request);
    let response = investigator.client.with_single_endpoint(host).send_request(&request).await.unwrap();
    let (Frame::Prefetch(list) | Frame::Parts(list)) = FrameReader::new(response).read_frame().await.unwrap().0 else {
        panic!("the plan of host={host} does not start with its parts")
    };
    list.parts.into_iter().map(|part| part.urls[0].clone()).collect()
}

#[test]
fn replica_with_a_slow_disk_gets_no_part() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async |simulation| {
        let mut load = start_load(simulation, LONG_BURST).await;
        let nodes = Vec::from_iter(simulation.world.servers.iter().map(|server| server.get_node().unwrap()));
        let state = nodes[0].control.get_state();
        let get_url = |host: usize| format!("https://{}", state.nodes.get(nodes[host].id).unwrap().api_address);
        let healthy_urls = list_part_urls(&simulation.investigator, 0).await;
        let slow_host = (1..nodes.len()).find(|&host| healthy_urls.contains(&get_url(host))).unwrap();

        set_slowness(&simulation.world.servers[slow_host].machine, Some(Slowness::Disk));
        let deadline = Instant::now() + 5 * PERIOD;
        while !nodes[slow_host].platform.scheduler.is_slow() {
            assert!(Instant::now() < deadline, "host={slow_host} has not noticed its slow disk");
            run_load(simulation, &mut load, STEP).await;
        }
        let urls = list_part_urls(&simulation.investigator, 0).await;
        assert!(!urls.is_empty() && !urls.contains(&get_url(slow_host)), "slow_host={slow_host}, urls={urls:?}");
        set_slowness(&simulation.world.servers[slow_host].machine, None);
    });
    assert_eq!(outcome.describe_failure(), None);
}

#[test]
fn node_with_a_slow_disk_names_an_import_that_it_has_yet_to_apply() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async |simulation| {
        start_load(simulation, BURST).await;
        let Simulation { world, investigator, .. } = simulation;
        let nodes = Vec::from_iter(world.servers.iter().map(|server| server.get_node().unwrap()));
        let leader = nodes.iter().find(|node| node.control.is_leader()).unwrap();
        for host in (0..nodes.len()).filter(|host| nodes[*host].id != leader.id) {
            // The window has not ended, so no robot's run spans it.
            let question =
                Question::new(Route::QueryFromNode, *BURST.end()..=START_TIME + 900 * NANOSECONDS_PER_SECOND);
            let request = Request::post(QUERY_PATH, &QueryRequest::new(question.request.selection, QueryFormat::Jsonl));
            let fetch_reasons = async || {
                let body = investigator.client.with_single_endpoint(host).fetch_bytes(&request).await.unwrap();
                let spans = investigator.read_reply(Reply::JsonLines(body), 0).unwrap().summary.incomplete;
                Vec::from_iter(spans.into_iter().map(|span| span.reason))
            };
            // Replicas report an import that the query's node lacks, unless they lack it too.
            let followers = world.servers.iter().filter(|server| nodes[server.machine.host].id != leader.id);
            let (name, robots) = ("disk".to_owned(), [format_robot_name(0)].into());
            let reasons_without_import = fetch_reasons().await;
            followers.clone().for_each(|server| set_slowness(&server.machine, Some(Slowness::Disk)));
            let begin = ImportCommand::Begin { name: name.clone(), robots, time: START_TIME };
            leader.control.propose(Command::Import(begin)).await.unwrap();
            let reasons = fetch_reasons().await;
            followers.for_each(|server| set_slowness(&server.machine, None));
            tokio::time::sleep(PERIOD).await;
            assert_eq!(reasons, fetch_reasons().await, "host={host}");
            assert_ne!(reasons, reasons_without_import, "host={host}");
            leader.control.propose(Command::Import(ImportCommand::Finish { name })).await.unwrap();
        }
    });
    assert_eq!(outcome.describe_failure(), None);
}

#[test]
fn only_a_distant_client_opens_connections_beside_the_plan_of_a_large_answer() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async |simulation| {
        start_load(simulation, LONG_BURST).await;
        tokio::time::sleep(Duration::from_secs(60)).await;
        let long_window = *BURST.start()..=START_TIME + 62 * NANOSECONDS_PER_SECOND;
        for route in [Route::ExportInParts, Route::QueryInParts] {
            for (is_distant, window) in [(false, &long_window), (true, &LARGE_WINDOW), (true, &long_window)] {
                let ((sender, paths), network) = (std::sync::mpsc::channel(), simulation.investigator.network.clone());
                let client = simulation.investigator.client.clone().with_transport(Arc::new(move |mut request| {
                    let network = network.clone();
                    sender.send(request.url().path().to_owned()).unwrap();
                    if is_distant {
                        request.headers_mut().insert(DISTANT_HEADER, 1.into());
                    }
                    Box::pin(async move {
                        crate::http::send_request(&*network, request).await.map_err(|error| error.to_string())
                    })
                }));
                let investigator = Investigator { client, ..simulation.investigator.clone() };
                investigator.check_answer(Question::new(route, window.clone())).await.unwrap();
                let paths = Vec::from_iter(paths.try_iter());
                let first_part_index = paths.iter().position(|path| path == PART_PATH);
                let first_part_index =
                    first_part_index.unwrap_or_else(|| panic!("{route:?} of {window:?} has no part: {paths:?}"));
                let has_opened_connections = paths[..first_part_index].iter().any(|path| path == "/health");
                assert_eq!(has_opened_connections, is_distant && *window == long_window, "{route:?}: {paths:?}");
            }
        }
    });
    assert_eq!(outcome.describe_failure(), None);
}
