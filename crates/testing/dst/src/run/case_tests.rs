//! Triggers beside the random faults, and the checks that each match has exactly one case, notification and saved copy.
//!
//! The triggers change the schedule of a seed, so these runs are separate from the ordinary ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_api::cases::*;
use cbb_api::status::{CLUSTER_STATUS_PATH, ClusterStatus};
use cbb_api::{Client, Request};
use cbb_archive::Backend;
use cbb_cases::policy::MAX_CASES_PER_HOUR;
use cbb_evidence::{DecodeOptions, Serial, verify_bundle};
use cbb_platform::MemoryFileSystem;
use cbb_server::InjectedHttpClient;
use cbb_transparency::{HttpClient, HttpResponse};
use parking_lot::Mutex;

use super::*;
use crate::checks::describe_event;
use crate::listing::parse_time;
use crate::network::{Link, WITNESS_HOST};
use crate::objects::DiskObjectStore;

/// The receiver of the webhook. It refuses every third request.
#[derive(Default)]
struct Receiver {
    request_count: usize,
    case_names: BTreeSet<String>,
}

struct ReceiverClient {
    receiver: Arc<Mutex<Receiver>>,
    link: Link,
}

#[async_trait::async_trait]
impl HttpClient for ReceiverClient {
    async fn post_bytes(&self, _url: &str, _content_type: &str, body: Vec<u8>) -> Result<HttpResponse, String> {
        let receive = async {
            let receiver = &mut *self.receiver.lock();
            receiver.request_count += 1;
            let is_accepted = !receiver.request_count.is_multiple_of(3);
            let notification: CaseNotification = serde_json::from_slice(&body).unwrap();
            receiver.case_names.extend(is_accepted.then_some(notification.case.name));
            HttpResponse { status: if is_accepted { 200 } else { 500 }, body: Vec::new() }
        };
        self.link.call(receive).await.map_err(|error| error.to_string())
    }

    async fn post_confidential(&self, _: &str, _: cbb_format::PublicKey, _: Vec<u8>) -> Result<HttpResponse, String> {
        unreachable!("these runs have no witness")
    }
}

/// Restarts the nodes with a mirror and a webhook's receiver, and returns both.
fn attach_services(simulation: &mut Simulation) -> (MemoryFileSystem, Arc<Mutex<Receiver>>) {
    let (mirror, receiver) = (MemoryFileSystem::default(), Arc::new(Mutex::new(Receiver::default())));
    for server in &mut simulation.world.servers {
        let (disk, receiver) = (mirror.clone(), receiver.clone());
        server.configure = Some(Box::new(move |machine, config| {
            let link = machine.fabric.create_link(machine.host, WITNESS_HOST);
            let store = DiskObjectStore { disk: disk.clone(), directory: "/mirror".into(), link: Some(link.clone()) };
            config.archive.injected_mirror = Some(Backend::new_shared(Arc::new(store), "fleet"));
            let client = ReceiverClient { receiver: receiver.clone(), link };
            config.injected_attestation_client = Some(InjectedHttpClient(Arc::new(client)));
        }));
        server.crash();
        server.start();
    }
    (mirror, receiver)
}

/// Creates a trigger that is named after `event_type`, and keeps `seconds` on each side of a match.
async fn create_trigger(simulation: &mut Simulation, event_type: &str, seconds: f64) {
    let request = CreateTrigger {
        name: event_type.to_owned(),
        types: vec![event_type.to_owned()],
        before_seconds: seconds,
        after_seconds: seconds,
        webhook: Some("https://receiver.invalid/".to_owned()),
        ..CreateTrigger::default()
    };
    let create = async |simulation: &Simulation| {
        simulation
            .investigator
            .client
            .post_json::<CreatedTrigger>(TRIGGERS_PATH, &request)
            .await
            .map_err(|error| error.to_string())
    };
    simulation.wait_until(create).await;
}

async fn list_cases(client: &Client) -> Result<Vec<CaseInfo>, String> {
    client.get_json::<CaseList>(CASES_PATH).await.map(|list| list.cases).map_err(|error| error.to_string())
}

/// Fails unless each acknowledged event of `event_type` is in exactly one of `cases`, or may be among its counted ones.
fn check_matches(simulation: &Simulation, cases: &[CaseInfo], event_type: &str) -> Result<(), String> {
    let truth = simulation.investigator.truth.lock();
    let cases = Vec::from_iter(cases.iter().filter(|case| case.trigger.as_deref() == Some(event_type)));
    if cases.len() > MAX_CASES_PER_HOUR + 1 {
        return Err(format!("trigger {event_type} has {} cases", cases.len()));
    }
    let mut listed = BTreeSet::new();
    for (case, listed_match) in cases.iter().flat_map(|case| case.events.iter().map(move |event| (case, event))) {
        let index = listed_match.event.hash.parse().ok().and_then(|hash: Hash| truth.indexes.get(&hash));
        let index = *index.ok_or_else(|| format!("{listed_match:?} was never recorded"))?;
        let (event, window) = (&truth.events[index], parse_time(&case.from).unwrap()..=parse_time(&case.to).unwrap());
        let is_held = window.contains(&event.time) || listed_match.time_uncertain || case.overflow;
        if !listed.insert(index) || event.event_type != event_type || !is_held {
            return Err(format!("case {} repeats {}, or must not have it", case.name, describe_event(event)));
        }
    }
    let unlisted_count: usize = cases.iter().map(|case| case.match_count as usize - case.events.len()).sum();
    let mut missing = (truth.events.iter().enumerate())
        .filter(|(index, event)| event.event_type == event_type && event.saved_at.is_some() && !listed.contains(index));
    missing.nth(unlisted_count).map_or(Ok(()), |(_, event)| Err(format!("{} has no case", describe_event(event))))
}

/// Fails unless the saved bundle of `case` verifies, and has each of its matches.
async fn check_saved_bundle(simulation: &Simulation, case: &CaseInfo) -> Result<(), String> {
    let investigator = &simulation.investigator;
    let request = Request::post(EXPORT_CASE_PATH, &ExportCase { name: case.name.clone(), saved: true });
    let bytes = investigator.client.fetch_bytes(&request).await.map_err(|error| error.to_string())?;
    let bundle = verify_bundle(bytes, &investigator.trust_root.lock(), DecodeOptions::default(), &Serial);
    let answer = bundle.map_err(|error| format!("the saved bundle of {} does not verify: {error}", case.name))?.answer;
    let hashes = BTreeSet::from_iter(answer.events().map(|event| event.hash().to_string()));
    let truth = investigator.truth.lock();
    let is_required = |info: &&MatchInfo| {
        let event = &truth.events[truth.indexes[&info.event.hash.parse::<Hash>().unwrap()]];
        event.saved_at.is_some() && !info.time_uncertain && !case.overflow
    };
    let missing = case.events.iter().filter(is_required).find(|event| !hashes.contains(&event.event.hash));
    missing.map_or(Ok(()), |expected| {
        Err(format!("the saved bundle lacks {expected:?}: {:?}", answer.get_summary().incomplete))
    })
}

/// Runs the schedule of `seed` with a trigger whose matches share cases, and one that exceeds its quota.
fn run_with_triggers(seed: u64) -> Outcome {
    let setup = Setup { has_archive: seed.is_multiple_of(2), ..Setup::default() };
    run_schedule(seed, Variant::default(), setup, async move |simulation| {
        let (mirror, receiver) = attach_services(simulation);
        create_trigger(simulation, EVENT_TYPES[2], 1.0).await;
        create_trigger(simulation, EVENT_TYPES[1], 0.0).await;
        simulation.run(false).await;
        let check_cases = async |simulation: &Simulation| {
            let cases = list_cases(&simulation.investigator.client).await?;
            EVENT_TYPES[1..].iter().try_for_each(|event_type| check_matches(simulation, &cases, event_type))?;
            for case in &cases {
                if !case.bundle_saved || !receiver.lock().case_names.contains(&case.name) {
                    return Err(format!(
                        "case {} is not saved or not notified: {:?}",
                        case.name,
                        (&case.error, &case.coverage)
                    ));
                }
                check_saved_bundle(simulation, case).await?;
            }
            Ok(cases)
        };
        let Some(cases) = simulation.wait_until(check_cases).await else { return };
        for CaseInfo { name, events, overflow, .. } in cases {
            simulation.investigator.client.post_json::<CaseInfo>(CLOSE_CASE_PATH, &NameRequest { name }).await.unwrap();
            let mut truth = simulation.investigator.truth.lock();
            truth.count(if overflow { "overflow cases" } else { "cases" }, 1);
            truth.count("matches listed in cases", events.len());
        }
        let check_deletion = async |simulation: &Simulation| {
            let mut files = simulation.services.archive.iter().chain([&mirror]).flat_map(|disk| disk.list_files());
            let remainder =
                files.find(|(path, _)| path.iter().any(|part| part == "cases") && path.extension().is_none());
            remainder.map_or(Ok(()), |(path, _)| Err(format!("{} outlives its case", path.display())))
        };
        simulation.wait_until(check_deletion).await;
    })
}

/// `CBB_CASE_SEEDS=FIRST..END` replaces the seeds, for a sweep or a replay.
#[test]
fn each_match_has_one_case_with_a_notification_and_a_saved_bundle() {
    let seeds = super::tests::read_seeds("CBB_CASE_SEEDS").unwrap_or(0..4);
    let (mut counts, mut failures) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in seeds {
        let outcome = run_with_triggers(seed);
        failures.extend(outcome.violations.first().map(|violation| format!("seed {seed}: {violation}")));
        let case_counts =
            outcome.counts.into_iter().filter(|(name, _)| name.contains("cases") || name.contains("leak"));
        case_counts.for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    eprintln!("{counts:?}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(counts["cases"] > 0 && counts["overflow cases"] > 0 && !counts.contains_key("leaked runs"));
}

#[test]
fn cursor_that_cannot_advance_is_a_problem_in_the_status() {
    let outcome = run_schedule(0, Variant::default(), Setup::default(), async |simulation| {
        create_trigger(simulation, EVENT_TYPES[2], 1.0).await;
        let has_stall = async |simulation: &Simulation| {
            let status = simulation.investigator.client.get_json::<ClusterStatus>(CLUSTER_STATUS_PATH).await;
            status.map(|status| status.problems.iter().any(|problem| problem.contains("trigger brake is stalled"))).ok()
        };
        tokio::time::sleep(Duration::from_secs(70)).await;
        assert_eq!(has_stall(simulation).await, Some(false));
        let other_nodes = 1..simulation.world.servers.len();
        other_nodes.clone().for_each(|index| simulation.world.servers[index].crash());
        tokio::time::sleep(Duration::from_secs(70)).await;
        assert_eq!(has_stall(simulation).await, Some(true));
        other_nodes.for_each(|index| simulation.world.servers[index].start());
        let check_progress = async |simulation: &Simulation| {
            (has_stall(simulation).await == Some(false)).then_some(()).ok_or("stalled".into())
        };
        simulation.wait_until(check_progress).await;
    });
    assert_eq!(outcome.describe_failure(), None);
}
