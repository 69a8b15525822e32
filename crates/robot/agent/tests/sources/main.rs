//! Sources under stops, crashes, freezes and reboots, with the agent's and the library's own code on a virtual clock.

mod finality;
mod location;
mod machine;

use std::path::Path;
use std::time::Duration;

use cbb_agent::messages::Command;
use cbb_agent::{AgentError, ConnectionEnd, RequestExecutor};
use cbb_client::{Arrival, Event, RobotDirectory, RobotOptions, SourceError, SourceRole};
use cbb_format::system::SystemEvent;
use cbb_format::{EntryDelay, LossOrigin};
use cbb_platform::FileSystem;
use machine::*;
use serde_json::{Value, json};

fn create_event(event_type: &str) -> Event<'_> {
    Event { event_type, ..Event::default() }
}

fn create_schema(payload: &[u8]) -> Event<'_> {
    Event { event_type: "cbb.schema:/drive", payload, retained: true, ..Event::default() }
}

async fn start_with_producer() -> (Machine, Client) {
    let mut machine = Machine::start();
    let mut client = machine.connect_client("planner", SourceRole::Producer);
    machine.run_for(SECOND, &mut [&mut client]).await;
    (machine, client)
}

fn count_entries(machine: &Machine, event_type: &str) -> usize {
    machine.list_sealed_entries().iter().filter(|entry| entry.event_type == event_type).count()
}

#[tokio::test(start_paused = true)]
async fn covers_a_healthy_robot_within_two_seconds_at_any_event_rate_without_writing_its_sources() {
    let (mut machine, mut client) = start_with_producer().await;
    let read_sources = |machine: &Machine| machine.disk.read_file(&Path::new(DIRECTORY).join("sources.json")).unwrap();
    let stored_sources = read_sources(&machine);
    for interval_ms in [10, 130, 370, 590, 870, 1130, 2500] {
        let mut times = Vec::new();
        for step_ms in (0..6000).step_by(10) {
            if step_ms % interval_ms == 0 {
                send_event(&mut client, &create_event("pose")).unwrap();
            }
            if step_ms % 170 == 0 {
                times.push(machine.get_time());
            }
            machine.run_for(SECOND / 100, &mut [&mut client]).await;
            if times.first().is_some_and(|time| machine.get_time() - time >= 1_900_000_000) {
                assert_eq!(machine.get_coverage(times.remove(0)), Coverage::Covered, "interval_ms={interval_ms}");
            }
        }
    }
    assert_eq!(read_sources(&machine), stored_sources);
}

#[tokio::test(start_paused = true)]
async fn names_a_client_that_ends_while_the_agent_is_stopped() {
    for is_rebooted in [false, true] {
        let (mut machine, mut client) = start_with_producer().await;
        machine.stop_agent().await;
        machine.run_for(10 * SECOND, &mut [&mut client]).await;
        let time = machine.get_time();
        send_event(&mut client, &create_event("brake")).unwrap();
        drop(client);
        if is_rebooted {
            machine.reboot();
        }
        // The first run is too short to give up on the client.
        for duration in [SECOND, 7 * SECOND] {
            machine.start_agent();
            machine.run_for(duration, &mut []).await;
            machine.stop_agent().await;
        }
        let expected = if is_rebooted { Coverage::UncleanRestart } else { Coverage::Lost("planner".into()) };
        assert_eq!(machine.get_coverage(time), expected);
        machine.start_agent();
        assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the buffered event costs its coverage")]
async fn known_issue_downtime_with_a_buffered_event_is_covered() {
    let (mut machine, mut client) = start_with_producer().await;
    machine.stop_agent().await;
    send_event(&mut client, &create_event("brake")).unwrap();
    machine.run_for(SECOND, &mut [&mut client]).await;
    let time = machine.get_time();
    machine.run_for(SECOND, &mut [&mut client]).await;
    machine.start_agent();
    machine.run_for(2 * SECOND, &mut [&mut client]).await;
    assert_eq!(count_entries(&machine, "brake"), 1);
    assert_eq!(machine.get_coverage(time), Coverage::Covered, "the buffered event costs its coverage");
}

#[tokio::test(start_paused = true)]
async fn covers_the_downtime_of_a_client_that_resumes_its_session() {
    let (mut machine, mut client) = start_with_producer().await;
    machine.stop_agent().await;
    let time = machine.get_time();
    machine.run_for(100 * SECOND, &mut [&mut client]).await;
    machine.start_agent();
    assert_eq!(machine.measure_coverage(&mut [&mut client]).await, Coverage::Covered);
    assert_eq!((machine.get_coverage(time), count_entries(&machine, "cbb.overflow")), (Coverage::Covered, 0));
}

#[tokio::test(start_paused = true)]
async fn names_a_client_that_ends_between_its_resumption_and_its_buffer() {
    let (mut machine, mut client) = start_with_producer().await;
    send_event(&mut client, &create_schema(b"v1")).unwrap();
    machine.stop_agent().await;
    machine.run_for(SECOND, &mut [&mut client]).await;
    let time = machine.get_time();
    send_event(&mut client, &create_event("brake")).unwrap();
    machine.start_agent();
    client.poll();
    let stream = machine.take_stream();
    let lines = String::from_utf8(std::mem::take(&mut stream.lock().requests)).unwrap();
    let mut executor = RequestExecutor::new(machine.get_robot().clone());
    let written_lines = String::from_iter(lines.split_inclusive('\n').take_while(|line| !line.contains("brake")));
    executor.execute_chunk(written_lines.as_bytes(), Arrival { earliest: time, latest: time }, &mut Vec::new()).await;
    executor.finish(ConnectionEnd::Closed { has_unread_responses: false }, None);
    machine.run_for(2 * SECOND, &mut []).await;
    assert_eq!(machine.get_coverage(time), Coverage::Lost("planner".into()));
}

#[tokio::test(start_paused = true)]
async fn frozen_producer_is_lost_by_name_and_then_buffers_nothing_without_a_lease() {
    let (mut machine, mut client) = start_with_producer().await;
    let time = machine.get_time();
    machine.run_for(2 * SECOND, &mut []).await;
    assert_eq!(machine.get_coverage(time), Coverage::NotSealed);
    machine.run_for(3 * SECOND, &mut []).await;
    assert_eq!(machine.get_coverage(time), Coverage::Lost("planner".into()));
    assert_eq!(machine.get_robot().get_status().lost_sources, ["planner"]);
    // Only relays and required sources stay lost.
    machine.run_for(6 * SECOND, &mut []).await;
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);

    machine.stop_agent().await;
    assert!(matches!(send_event(&mut client, &create_event("brake")), Err(AgentError::NotRegistered)));
    machine.start_agent();
    machine.run_for(SECOND, &mut [&mut client]).await;
    machine.stop_agent().await;
    send_event(&mut client, &create_event("brake")).unwrap();
}

#[tokio::test(start_paused = true)]
async fn producer_that_wakes_beside_a_running_agent_is_a_source_again() {
    let (mut machine, mut client) = start_with_producer().await;
    machine.run_for(20 * SECOND, &mut []).await;
    send_event(&mut client, &create_event("brake")).unwrap();
    machine.run_for(SECOND, &mut [&mut client]).await;
    assert_eq!(count_entries(&machine, "brake"), 1);
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::NotSealed);
}

async fn advance_relay(machine: &mut Machine, relay: &mut Client, watermark: Option<u64>) {
    for _ in 0..20 {
        relay.advance_watermark(watermark.unwrap_or(machine.get_time()));
        machine.run_for(SECOND / 10, &mut [relay]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn relay_is_expected_from_its_registration_until_it_closes_or_is_removed() {
    for is_closed in [true, false] {
        let mut machine = Machine::start();
        let mut relay = machine.connect_client("can", SourceRole::Relay);
        let time = machine.get_time();
        advance_relay(&mut machine, &mut relay, None).await;
        assert_eq!(machine.get_coverage(time), Coverage::Covered);
        // The library's own thread does not speak for a relay that hangs.
        let time = machine.get_time();
        for _ in 0..6 {
            advance_relay(&mut machine, &mut relay, Some(time)).await;
        }
        assert_eq!(machine.get_coverage(time), Coverage::Lost("can".into()));
        assert!(matches!(machine.get_robot().remove_source("can"), Err(SourceError::Connected(_))));
        if is_closed {
            relay.send_command(&Command::CloseSource {}).unwrap();
        }
        machine.run_for(SECOND, &mut [&mut relay]).await;
        drop(relay);
        machine.run_for(SECOND, &mut []).await;
        machine.cut_power();
        machine.reboot();
        machine.start_agent();
        machine.run_for(10 * SECOND, &mut []).await;
        if !is_closed {
            assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Lost("can".into()));
            machine.get_robot().remove_source("can").unwrap();
            machine.run_for(SECOND, &mut []).await;
        }
        assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);
    }
}

#[tokio::test(start_paused = true)]
async fn producer_does_not_replace_a_relay_of_its_name() {
    for is_producer_first in [true, false] {
        let mut machine = Machine::start();
        let mut relay = machine.connect_client("can", SourceRole::Relay);
        let producer = is_producer_first.then(|| machine.connect_client("can", SourceRole::Producer));
        advance_relay(&mut machine, &mut relay, None).await;
        drop(relay);
        machine.run_for(SECOND / 10, &mut []).await;
        let mut producer = producer.unwrap_or_else(|| machine.connect_client("can", SourceRole::Producer));
        machine.run_for(5 * SECOND, &mut [&mut producer]).await;
        assert_eq!(machine.measure_coverage(&mut [&mut producer]).await, Coverage::Lost("can".into()));
        machine.get_robot().remove_source("can").unwrap();
        machine.run_for(SECOND, &mut [&mut producer]).await;
        assert_eq!(machine.measure_coverage(&mut [&mut producer]).await, Coverage::Covered);
    }
}

#[tokio::test(start_paused = true)]
async fn required_producer_follows_a_relay_that_has_closed_or_is_removed() {
    for is_closed in [true, false] {
        let mut machine = Machine::enroll(RobotOptions::default());
        let directory = RobotDirectory::new(&machine.platform, Path::new(DIRECTORY));
        let mut config = directory.read_config().unwrap();
        config.required_sources.push("can".into());
        directory.write_config(&config).unwrap();
        machine.start_agent();
        let mut relay = machine.connect_client("can", SourceRole::Relay);
        advance_relay(&mut machine, &mut relay, None).await;
        if is_closed {
            relay.send_command(&Command::CloseSource {}).unwrap();
        }
        machine.run_for(SECOND / 10, &mut [&mut relay]).await;
        drop(relay);
        machine.run_for(SECOND, &mut []).await;
        assert_eq!(machine.get_robot().remove_source("can").is_err(), is_closed);
        assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Lost("can".into()));
        let mut producer = machine.connect_client("can", SourceRole::Producer);
        machine.run_for(2 * SECOND, &mut [&mut producer]).await;
        assert_eq!(machine.measure_coverage(&mut [&mut producer]).await, Coverage::Covered);
    }
}

#[tokio::test(start_paused = true)]
async fn required_source_is_expected_before_its_start_and_after_its_end() {
    let mut machine = Machine::enroll(RobotOptions::default());
    let directory = RobotDirectory::new(&machine.platform, Path::new(DIRECTORY));
    let mut config = directory.read_config().unwrap();
    config.required_sources.push("locator".into());
    directory.write_config(&config).unwrap();
    machine.start_agent();
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Lost("locator".into()));
    assert!(matches!(machine.get_robot().remove_source("locator"), Err(SourceError::Required(_))));
    let mut client = machine.connect_client("locator", SourceRole::Producer);
    send_event(&mut client, &Event { zone: Some("aisle"), ..create_event("enter") }).unwrap();
    machine.run_for(SECOND, &mut [&mut client]).await;
    send_event(&mut client, &Event { zone: Some("dock"), ..create_event("enter") }).unwrap();
    assert_eq!(machine.measure_coverage(&mut [&mut client]).await, Coverage::Covered);
    assert_eq!(machine.get_robot().get_status().zone, "dock");
    drop(client);
    machine.run_for(10 * SECOND, &mut []).await;
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Lost("locator".into()));
    assert_eq!(machine.get_robot().get_status().zone, "");
}

#[tokio::test(start_paused = true)]
async fn power_cut_that_loses_a_declaration_leaves_its_span_uncovered() {
    for fault in ["none", "stalled spool", "full spool"] {
        let mut machine = Machine::enroll(RobotOptions { spool_limit_bytes: 256 << 10, ..RobotOptions::default() });
        machine.start_agent();
        let mut client = machine.connect_client("planner", SourceRole::Producer);
        machine.run_for(SECOND, &mut [&mut client]).await;
        let mut payload = vec![0; if fault == "full spool" { 1 << 12 } else { 0 }];
        while !payload.is_empty() {
            payload.fill_with(|| machine.platform.generate_random());
            if machine.get_robot().record(&Event { payload: &payload, urgent: true, ..create_event("scan") }).is_err() {
                payload.truncate(payload.len() / 2);
            }
            machine.run_for(SECOND / 100, &mut [&mut client]).await;
        }
        let time = machine.get_time();
        machine.run_for(SECOND / 5, &mut [&mut client]).await;
        // An entry after the lost event is sealed before the loss is reported.
        let _ = machine.get_robot().record(&Event { urgent: true, ..create_event("tick") });
        machine.run_for(SECOND / 5, &mut [&mut client]).await;
        machine.disk.lock_faults().fail_sync = fault == "stalled spool";
        client.report_loss(1, Some(time), Duration::ZERO);
        machine.run_for(if fault == "none" { SECOND / 100 } else { 3 * SECOND }, &mut [&mut client]).await;
        machine.cut_power();
        machine.disk.lock_faults().fail_sync = false;
        drop(client);
        machine.start_agent();
        machine.run_for(7 * SECOND, &mut []).await;
        let coverage = machine.get_coverage(time);
        assert!(
            matches!(coverage, Coverage::UncleanRestart | Coverage::Lost(_)),
            "fault={fault} coverage={coverage:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn missing_relay_is_noticed_after_a_copy_of_the_sources_is_deleted_or_damaged() {
    let [original, copy] = ["sources.json", "spool/sources.copy"].map(|name| Path::new(DIRECTORY).join(name));
    for is_deleted in [true, false] {
        let mut machine = Machine::start();
        let mut relay = machine.connect_client("can", SourceRole::Relay);
        advance_relay(&mut machine, &mut relay, None).await;
        // Each run repairs the other copy.
        for path in [&original, &copy, &original] {
            machine.stop_agent().await;
            let time = machine.get_time();
            if is_deleted { machine.disk.remove_file(path) } else { machine.disk.replace_file(path, b"{") }.unwrap();
            machine.start_agent();
            machine.run_for(6 * SECOND, &mut []).await;
            assert_eq!(machine.get_coverage(time), Coverage::Lost("can".into()));
            assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Lost("can".into()));
        }
    }
}

/// Returns a machine whose relay has not returned after both copies of the sources were deleted.
async fn restart_without_source_files() -> Machine {
    let mut machine = Machine::start();
    let mut relay = machine.connect_client("can", SourceRole::Relay);
    advance_relay(&mut machine, &mut relay, None).await;
    machine.stop_agent().await;
    for name in ["sources.json", "spool/sources.copy"] {
        machine.disk.remove_file(&Path::new(DIRECTORY).join(name)).unwrap();
    }
    machine.start_agent();
    machine.run_for(6 * SECOND, &mut []).await;
    machine
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the missing relay goes unnoticed")]
async fn known_issue_missing_relay_is_noticed_after_both_copies_of_the_sources_are_deleted() {
    let mut machine = restart_without_source_files().await;
    assert_ne!(machine.measure_coverage(&mut []).await, Coverage::Covered, "the missing relay goes unnoticed");
}

#[tokio::test(start_paused = true)]
async fn source_list_omits_a_relay_after_both_copies_of_the_sources_are_deleted() {
    let machine = restart_without_source_files().await;
    // An answer names the sources of these lists, which its coverage concerns.
    let entries = machine.list_sealed_entries();
    let last_boot = entries.last().unwrap().header.boot;
    let boots_with_relay = Vec::from_iter(entries.iter().filter_map(|entry| match &entry.system_event {
        Some(SystemEvent::Sources(list)) => {
            list.sources.iter().any(|source| source.name == "can").then_some(entry.header.boot)
        }
        _ => None,
    }));
    assert_eq!(boots_with_relay, [last_boot - 1]);
    assert!(entries.iter().any(|entry| entry.header.boot == last_boot && entry.event_type == "cbb.sources"));
}

#[tokio::test(start_paused = true)]
async fn robot_without_a_readable_copy_of_its_sources_is_incomplete_until_an_operator_confirms_them() {
    let (mut machine, client) = start_with_producer().await;
    machine.stop_agent().await;
    let time = machine.get_time();
    drop(client);
    for name in ["sources.json", "spool/sources.copy"] {
        machine.disk.replace_file(&Path::new(DIRECTORY).join(name), b"{\"sour").unwrap();
    }
    tokio::time::sleep(SECOND).await;
    for _ in 0..2 {
        machine.start_agent();
        machine.run_for(SECOND, &mut []).await;
        assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Lost("sources.json".into()));
        machine.stop_agent().await;
    }
    assert_eq!(machine.get_coverage(time), Coverage::UncleanRestart);
    assert_eq!(count_entries(&machine, "cbb.recovery"), 1);
    machine.start_agent();
    machine.get_robot().remove_source("sources.json").unwrap();
    machine.run_for(SECOND, &mut []).await;
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);
}

#[tokio::test(start_paused = true)]
async fn interval_of_each_event_contains_its_stamp_and_only_a_broken_promise_is_blamed() {
    let (mut machine, mut client) = start_with_producer().await;
    let mut event_times = Vec::new();
    let mut record_events = |machine: &Machine, client: &mut Client, age: Duration, payload_bytes: usize| {
        for _ in 0..3 {
            event_times.push(machine.get_time() - age.as_nanos() as u64);
            send_event(client, &Event { age, payload: &vec![0; payload_bytes], ..create_event("frame") }).unwrap();
        }
    };
    for age_ms in [0, 1, 7, 120, 480] {
        record_events(&machine, &mut client, Duration::from_millis(age_ms), 0);
        machine.run_for(SECOND, &mut [&mut client]).await;
    }
    assert_eq!(count_entries(&machine, "cbb.overflow"), 0);
    // These events wait for a restart, and each of them fills a segment.
    machine.stop_agent().await;
    record_events(&machine, &mut client, Duration::ZERO, 300 << 10);
    machine.run_for(3 * SECOND, &mut [&mut client]).await;
    machine.start_agent();
    machine.run_for(10 * SECOND, &mut [&mut client]).await;
    let is_blamed = |machine: &Machine| {
        machine
            .list_sealed_entries()
            .iter()
            .any(|entry| LossOrigin::parse(&entry.source).contradicted_watermark.is_some())
    };
    assert!(!is_blamed(&machine));
    record_events(&machine, &mut client, 5 * SECOND, 0);
    machine.run_for(SECOND, &mut [&mut client]).await;
    assert!(is_blamed(&machine));

    let (mut declaration, mut intervals) = (None, Vec::new());
    for entry in machine.list_sealed_entries() {
        let (latest, delay) = (entry.header.monotonic_time, entry.header.flags.delay);
        if let Some(SystemEvent::Loss { first_monotonic_time, .. }) = entry.system_event {
            assert_eq!(LossOrigin::parse(&entry.source).source, "planner");
            declaration = Some((entry.segment_index, first_monotonic_time));
        } else if entry.event_type == "frame" && delay == EntryDelay::MAX {
            intervals.push(declaration.filter(|(index, _)| *index == entry.segment_index).unwrap().1..=latest);
        } else if entry.event_type == "frame" {
            intervals.push(latest - delay.to_nanoseconds() as u64..=latest);
        }
    }
    assert_eq!(intervals.len(), event_times.len());
    assert!(
        intervals.iter().zip(&event_times).all(|(interval, time)| interval.contains(time)),
        "{intervals:?} {event_times:?}"
    );
}

/// Returns the payload of each `/drive` event with the payload of the schema entry that precedes it.
fn list_decoded_events(machine: &Machine) -> Vec<String> {
    let (mut schema, mut events) = (String::new(), Vec::new());
    for entry in machine.list_sealed_entries() {
        match &*entry.event_type {
            "cbb.schema:/drive" => schema = String::from_utf8(entry.payload).unwrap(),
            "/drive" => events.push(format!("{}:{schema}", String::from_utf8(entry.payload).unwrap())),
            _ => {}
        }
    }
    events
}

#[tokio::test(start_paused = true)]
async fn event_follows_the_schema_of_its_own_source_or_one_that_no_loss_can_have_replaced() {
    let mut machine = Machine::start();
    let mut clients = ["old", "new", "plain"].map(|name| (name, machine.connect_client(name, SourceRole::Producer)));
    send_event(&mut clients[0].1, &create_schema(b"v1")).unwrap();
    send_event(&mut clients[1].1, &create_schema(b"v2")).unwrap();
    let mut run_clients = async |machine: &mut Machine, indexes: &[usize]| {
        for &index in indexes {
            machine.run_for(SECOND / 5, &mut clients.each_mut().map(|(_, client)| client)).await;
            let (name, client) = &mut clients[index];
            send_event(client, &Event { payload: name.as_bytes(), ..create_event("/drive") }).unwrap();
        }
        machine.run_for(SECOND / 5, &mut clients.each_mut().map(|(_, client)| client)).await;
    };
    run_clients(&mut machine, &[2, 0, 0, 1]).await;
    machine.stop_agent().await;
    machine.start_agent();
    run_clients(&mut machine, &[0, 1, 2]).await;
    machine.get_robot().report_dropped_events(1, Duration::ZERO);
    run_clients(&mut machine, &[1, 2, 0]).await;
    let expected = "plain:v2 old:v1 old:v1 new:v2 old:v1 new:v2 plain:v2 new:v2 plain: old:v1";
    assert_eq!(list_decoded_events(&machine).join(" "), expected);
}

#[tokio::test(start_paused = true)]
async fn schema_that_a_full_spool_refused_replaces_its_predecessor_also_through_a_power_cut() {
    for is_power_cut in [false, true] {
        let mut machine = Machine::enroll(RobotOptions { spool_limit_bytes: 256 << 10, ..RobotOptions::default() });
        machine.start_agent();
        machine.get_robot().record(&create_schema(b"v1")).unwrap();
        machine.run_for(SECOND, &mut []).await;
        assert!(machine.get_robot().record(&create_schema(&[b'2'; 300 << 10])).unwrap_err().is_overflow());
        if is_power_cut {
            machine.cut_power();
            machine.start_agent();
        }
        let mut client = machine.connect_client("plain", SourceRole::Producer);
        send_event(&mut client, &Event { payload: b"plain", ..create_event("/drive") }).unwrap();
        machine.run_for(SECOND, &mut [&mut client]).await;
        assert_eq!(list_decoded_events(&machine), ["plain:"]);
    }
}

#[tokio::test(start_paused = true)]
async fn library_states_ages_and_opens_an_input_if_the_agent_knows_no_sources() {
    let machine = Machine::start();
    let mut relay = machine.connect_client("can", SourceRole::Relay);
    let stream = machine.take_stream();
    stream.lock().requests.clear();
    stream.lock().responses.extend(b"{\"error\": \"invalid command: unknown variant `register_source`\"}\n");
    relay.poll();
    send_event(&mut relay, &Event { age: SECOND / 250, ..create_event("frame") }).unwrap();
    relay.advance_watermark(machine.get_time());
    relay.send_command(&Command::CloseSource {}).unwrap();
    relay.poll();
    let requests = stream.lock().requests.clone();
    let expected = [
        json!({"command": "set_input_timeout", "timeout_ms": 2000}),
        json!({"command": "open_input", "name": "can"}),
        json!({"age_ms": 4, "type": "frame", "payload_base64": ""}),
        json!({"command": "get_status"}),
        json!({"command": "close_input"}),
    ];
    assert_eq!(
        Vec::from_iter(serde_json::Deserializer::from_slice(&requests).into_iter::<Value>().map(Result::unwrap)),
        expected
    );
}

/// Executes each of `writes` 10 ms after the previous one, and returns the last response.
async fn execute_writes(machine: &Machine, executor: &mut RequestExecutor, writes: &[String]) -> Value {
    let mut output = Vec::new();
    for lines in writes {
        // The lines of one write wait for each other.
        let time = machine.get_time();
        for line in lines.split_inclusive('\n') {
            tokio::time::sleep(SECOND / 1000).await;
            output.clear();
            executor.execute_chunk(line.as_bytes(), Arrival { earliest: time, latest: time }, &mut output).await;
        }
        tokio::time::sleep(SECOND / 100).await;
    }
    serde_json::from_slice(&output).unwrap_or_default()
}

#[tokio::test(start_paused = true)]
async fn declares_the_buffer_of_an_ended_stream_behind_waiting_commands() {
    let [event, queued_event, flush] =
        [json!({"type": "brake"}), json!({"type": "brake", "queued": true}), json!({"command": "flush"})]
            .map(|request| format!("{request}\n"));
    for (writes, is_declared) in [
        (vec![queued_event.clone() + &flush], true),
        (vec![event.clone() + &flush.repeat(40)], true),
        (vec![event.clone() + &flush], false),
        (vec![queued_event.clone() + &flush, flush.clone()], false),
        (vec![queued_event.clone() + &flush, "{\"command\": \"get_status\"}\n".into()], false),
        (vec![flush.repeat(40) + &event], false),
        (vec![flush.clone(); 40], false),
    ] {
        let machine = Machine::start();
        let mut executor = RequestExecutor::new(machine.get_robot().clone());
        execute_writes(&machine, &mut executor, &writes).await;
        executor.finish(ConnectionEnd::Closed { has_unread_responses: true }, None);
        tokio::time::sleep(2 * SECOND).await;
        assert_eq!(count_entries(&machine, "cbb.overflow") > 0, is_declared, "{writes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stream_keeps_the_schema_of_its_program_across_a_restart_and_any_source_a_confirmed_one() {
    for is_confirmed in [false, true] {
        let mut machine = Machine::start();
        let schema = json!({"type": "cbb.schema:/drive", "payload": "v1", "retained": true});
        for request in [schema, json!({"type": "/drive", "payload": "stream"})] {
            let mut executor = RequestExecutor::new(machine.get_robot().clone());
            execute_writes(&machine, &mut executor, &[format!("{request}\n")]).await;
            executor.finish(ConnectionEnd::Interrupted { executed_time: machine.get_time() }, None);
            machine.stop_agent().await;
            machine.start_agent();
        }
        if is_confirmed {
            machine
                .get_robot()
                .record(&Event { retained: true, ..create_event("cbb.confirm:cbb.schema:/drive") })
                .unwrap();
        }
        machine.get_robot().record(&Event { payload: b"other", ..create_event("/drive") }).unwrap();
        machine.stop_agent().await;
        assert_eq!(list_decoded_events(&machine), ["stream:v1", if is_confirmed { "other:v1" } else { "other:" }]);
    }
}

#[tokio::test(start_paused = true)]
async fn unregistered_stream_holds_the_watermark_at_a_partial_line_and_at_a_stop() {
    let mut machine = Machine::start();
    let mut executor = RequestExecutor::new(machine.get_robot().clone());
    let time = machine.get_time();
    execute_writes(&machine, &mut executor, &["{\"type\": ".into()]).await;
    machine.run_for(6 * SECOND, &mut []).await;
    assert_eq!(machine.get_coverage(time), Coverage::Lost("stdin".into()));
    execute_writes(&machine, &mut executor, &["\"brake\"}\n".into()]).await;
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);

    let stop_time = machine.get_time();
    executor.finish(ConnectionEnd::Interrupted { executed_time: stop_time }, None);
    machine.stop_agent().await;
    tokio::time::sleep(SECOND).await;
    machine.start_agent();
    machine.run_for(2 * SECOND, &mut []).await;
    assert_eq!(
        [stop_time - 1, stop_time].map(|time| machine.get_coverage(time)),
        [Coverage::Covered, Coverage::Lost("stdin".into())]
    );
}

#[tokio::test(start_paused = true)]
async fn names_the_cause_of_an_invalid_registration_watermark_or_stamp() {
    let machine = Machine::start();
    let (mut executor, now) = (RequestExecutor::new(machine.get_robot().clone()), machine.get_time());
    for (request, field, cause) in [
        (json!({"command": "advance_watermark", "age_ms": 0}), "error", "register_source"),
        (json!({"command": "register_source"}), "error", "name"),
        (json!({"command": "register_source", "name": "a", "max_age_ms": u64::MAX}), "error", "max_age_ms"),
        (json!({"command": "register_source", "name": "a", "timeout": 1}), "error", "unknown field"),
        (json!({"command": "register_source", "name": "a", "clock": "chain"}), "status", "lost_sources"),
        (json!({"command": "advance_watermark", "time_ns": 2 * now}), "error", "future"),
        (json!({"type": "brake", "earliest_ns": 2 * now}), "warning", "future"),
        (json!({"type": "brake", "earliest_ns": now, "latest_ns": now - 1}), "warning", "after latest_ns"),
        (json!({"type": "brake", "latest_ns": now}), "warning", "needs earliest_ns"),
        (json!({"type": "brake", "earliest_ns": i64::MIN}), "token", ""),
    ] {
        let response = execute_writes(&machine, &mut executor, &[format!("{request}\n")]).await;
        assert!(response.get(field).is_some_and(|value| value.to_string().contains(cause)), "{request}: {response}");
    }
}

#[tokio::test(start_paused = true)]
async fn declares_a_reported_loss_also_if_the_report_is_invalid() {
    for (fields, is_accepted) in [
        (r#""command": "report_dropped_events", "event_count": 3, "age_ms": 200.5"#, true),
        (r#""command": "report_dropped_events", "event_count": -1, "age_ms": 200"#, false),
        (r#""command": "report_dropped_events", "event_count": 3, "age_ms": "200""#, false),
        (r#""command": "report_dropped_events", "event_count": 3, "earliest_ns": 9000000000000000000"#, false),
        (r#""command": "report_drops", "event_count": 3, "age_ms": 200"#, false),
    ] {
        let mut machine = Machine::start();
        machine.run_for(2 * SECOND, &mut []).await;
        let (mut executor, time) =
            (RequestExecutor::new(machine.get_robot().clone()), machine.get_time() - 200_000_000);
        let response = execute_writes(&machine, &mut executor, &[format!("{{{fields}}}\n")]).await;
        machine.run_for(2 * SECOND, &mut []).await;
        assert_eq!(
            (response["error"].is_null(), machine.get_coverage(time)),
            (is_accepted, Coverage::Lost("stdin".into())),
            "{fields}"
        );
    }
}

#[test]
fn refuses_a_setting_that_is_appended_to_the_last_node() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (_guard, path) = (runtime.enter(), Path::new(DIRECTORY).join("robot.toml"));
    let machine = Machine::enroll(RobotOptions::default());
    let text = String::from_utf8(machine.disk.read_file(&path).unwrap().to_vec()).unwrap().replace("nodes = []", "");
    let read_config = |suffix: &str| {
        let text = format!("{text}[[nodes]]\nid = 1\naddress = \"node:7400\"\npublic_keys = []\n{suffix}");
        machine.disk.replace_file(&path, text.as_bytes()).unwrap();
        RobotDirectory::new(&machine.platform, Path::new(DIRECTORY)).read_config()
    };
    read_config("").unwrap();
    assert!(read_config("required_sources = [\"locator\"]").unwrap_err().to_string().contains("required_sources"));
}

#[tokio::test(start_paused = true)]
async fn library_counts_the_events_that_are_refused_after_their_calls() {
    let mut machine = Machine::enroll(RobotOptions { spool_limit_bytes: 256 << 10, ..RobotOptions::default() });
    machine.start_agent();
    let mut client = machine.connect_client("replay", SourceRole::Producer);
    for payload_bytes in [10, 300 << 10] {
        let id = send_event(&mut client, &Event { payload: &vec![0; payload_bytes], ..create_event("image") }).unwrap();
        assert!(client.take_response(id).is_none());
    }
    machine.run_for(SECOND, &mut [&mut client]).await;
    assert_eq!(client.get_late_refusal_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn relay_or_input_that_closes_while_the_agent_restarts_is_not_expected() {
    for (role, command) in
        [(SourceRole::Relay, Command::CloseSource {}), (SourceRole::Producer, Command::CloseInput {})]
    {
        let mut machine = Machine::start();
        let mut client = machine.connect_client("can", role);
        if role == SourceRole::Producer {
            client.send_command(&Command::OpenInput { name: "bus".into() }).unwrap();
        }
        advance_relay(&mut machine, &mut client, None).await;
        machine.stop_agent().await;
        let id = client.send_command(&command).unwrap();
        machine.run_for(SECOND, &mut [&mut client]).await;
        machine.start_agent();
        machine.run_for(7 * SECOND, &mut [&mut client]).await;
        assert!(client.has_response(id));
        assert_eq!(machine.measure_coverage(&mut [&mut client]).await, Coverage::Covered, "role={role:?}");
    }
}

fn register_relay(machine: &Machine, name: String, sporadic_topics: Vec<String>) -> cbb_client::Source {
    let description = cbb_format::SourceDescription { name, timeout_ms: 2000, sporadic_topics, ..Default::default() };
    let registration = cbb_client::Registration { description, role: SourceRole::Relay, session: None };
    machine.get_robot().register_source(registration, machine.get_time()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn names_each_lost_source_or_says_that_there_are_further_ones() {
    for relay_count in [9, 64, 65] {
        let mut machine = Machine::start();
        let mut names = Vec::from_iter((0..relay_count).map(|index| format!("relay-{index}")));
        names.iter().for_each(|name| drop(register_relay(&machine, name.clone(), Vec::new())));
        names.iter_mut().skip(64).for_each(|name| *name = "(further sources)".into());
        machine.run_for(3 * SECOND, &mut []).await;
        assert_eq!(machine.get_robot().get_status().lost_sources, names);
        let declarations = machine.list_sealed_entries().into_iter().filter(|entry| entry.event_type == "cbb.overflow");
        assert!(Vec::from_iter(declarations.map(|entry| entry.source)).ends_with(&names), "relay_count={relay_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn source_list_fits_a_payload_and_says_what_it_omits() {
    for (relay_count, topic_count, last_text) in [(36, 1024, "(1024 topics)"), (1000, 0, "(further sources)")] {
        let mut machine = Machine::start();
        // JSON escapes each of these characters in six bytes.
        let format_name = |index| format!("{index}{}", "\u{1}".repeat(190));
        let register = |index| register_relay(&machine, format_name(index), vec!["t".repeat(255); topic_count]);
        let _relays = Vec::from_iter((0..relay_count).map(register));
        machine.get_robot().record(&create_event("tick")).unwrap();
        machine.run_for(SECOND, &mut []).await;
        let entry = machine.list_sealed_entries().into_iter().rfind(|entry| entry.event_type == "cbb.sources").unwrap();
        assert!(entry.payload.len() < 2 << 20 && String::from_utf8(entry.payload).unwrap().contains(last_text));
    }
}

#[tokio::test(start_paused = true)]
async fn confirms_a_retained_value_after_a_restart_only_if_no_event_was_lost() {
    for fault in ["none", "loss before the stop", "loss during the stop", "power cut"] {
        let (mut machine, mut client) = start_with_producer().await;
        send_event(&mut client, &Event { retained: true, source: Some("planner"), ..create_event("version") }).unwrap();
        machine.run_for(SECOND, &mut [&mut client]).await;
        if fault == "loss before the stop" {
            machine.get_robot().report_dropped_events(1, Duration::ZERO);
        }
        if fault == "power cut" {
            machine.cut_power()
        } else {
            machine.stop_agent().await
        }
        send_event(&mut client, &create_event("plan")).unwrap();
        if fault == "loss during the stop" {
            client.report_loss(1, None, Duration::ZERO);
        }
        machine.run_for(2 * SECOND, &mut [&mut client]).await;
        machine.start_agent();
        machine.run_for(5 * SECOND, &mut [&mut client]).await;
        let entries = machine.list_sealed_entries();
        let later_entries = entries.iter().rev().take_while(|entry| entry.event_type != "cbb.overflow");
        let confirmations =
            later_entries.filter(|entry| entry.event_type == "cbb.confirm:version" && entry.source == "planner");
        assert_eq!(
            (confirmations.count(), count_entries(&machine, "plan")),
            (usize::from(fault == "none"), 1),
            "{fault}"
        );
    }
}
