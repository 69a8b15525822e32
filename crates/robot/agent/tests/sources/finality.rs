//! A covered instant stays covered, unless a declaration names the watermark that its source has contradicted.

use super::*;

/// Returns the source of each declaration that states a contradicted watermark.
fn list_violating_sources(machine: &Machine) -> Vec<String> {
    let entries = machine.list_sealed_entries();
    let declarations = entries.iter().filter(|entry| matches!(entry.system_event, Some(SystemEvent::Loss { .. })));
    let origins = declarations.map(|entry| LossOrigin::parse(&entry.source));
    origins.filter(|origin| origin.contradicted_watermark.is_some()).map(|origin| origin.source.into()).collect()
}

/// Whether any declaration in the chain contains `time`.
fn is_declared(machine: &Machine, time: u64) -> bool {
    machine.list_sealed_entries().iter().any(|entry| {
        matches!(entry.system_event, Some(SystemEvent::Overflow { first_monotonic_time, .. })
            if (first_monotonic_time..=entry.header.monotonic_time).contains(&time))
    })
}

async fn execute_request(machine: &Machine, executor: &mut RequestExecutor, request: Value) {
    let response = execute_writes(machine, executor, &[format!("{request}\n")]).await;
    assert!(response["error"].is_null(), "{request}: {response}");
}

/// Returns a running machine, the executor of a new connection, and a covered time that is 3 s old.
async fn start_with_covered_time() -> (Machine, RequestExecutor, u64) {
    let mut machine = Machine::start();
    machine.run_for(3 * SECOND, &mut []).await;
    let time = machine.get_time();
    machine.run_for(3 * SECOND, &mut []).await;
    assert_eq!(machine.get_coverage(time), Coverage::Covered);
    let executor = RequestExecutor::new(machine.get_robot().clone());
    (machine, executor, time)
}

#[tokio::test(start_paused = true)]
async fn event_or_report_from_a_covered_time_before_its_source_is_a_violation() {
    let event = json!({"type": "brake", "age_ms": 3500});
    let report = json!({"command": "report_dropped_events", "event_count": 1, "age_ms": 3500});
    let registration = json!({"command": "register_source", "name": "stdin", "max_age_ms": 5000});
    let input = json!({"command": "open_input", "name": "can"});
    for requests in [&[&event][..], &[&report], &[&registration, &event], &[&registration, &report], &[&input, &event]]
    {
        let (mut machine, mut executor, time) = start_with_covered_time().await;
        for &request in requests {
            execute_request(&machine, &mut executor, request.clone()).await;
        }
        machine.run_for(SECOND, &mut []).await;
        assert!(is_declared(&machine, time), "{requests:?}");
        assert_eq!(list_violating_sources(&machine), ["stdin"], "{requests:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn event_from_a_covered_time_of_an_earlier_run_is_a_violation() {
    for fault in ["stop", "power cut", "reboot"] {
        let (mut machine, ..) = start_with_covered_time().await;
        // The second seal has no watermark.
        for _ in 0..2 {
            machine.get_robot().record(&Event { urgent: true, ..create_event("tick") }).unwrap();
            machine.run_for(SECOND / 100, &mut []).await;
        }
        match fault {
            "stop" => machine.stop_agent().await,
            _ => machine.cut_power(),
        }
        let mut age = 3 * SECOND;
        if fault == "reboot" {
            machine.reboot();
            age += Duration::from_nanos(machine.get_time());
        }
        machine.start_agent();
        let mut executor = RequestExecutor::new(machine.get_robot().clone());
        execute_request(&machine, &mut executor, json!({"type": "brake", "age_ms": age.as_millis()})).await;
        assert!(list_violating_sources(&machine).contains(&"stdin".into()), "fault={fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn source_that_keeps_a_long_max_age_retracts_nothing_also_after_a_freeze() {
    let (mut machine, mut executor, _) = start_with_covered_time().await;
    let registration = json!({"command": "register_source", "name": "log", "max_age_ms": 5000, "session": "a"});
    execute_request(&machine, &mut executor, registration).await;
    for freeze_duration in [Duration::ZERO, 20 * SECOND] {
        for _ in 0..10 {
            execute_request(&machine, &mut executor, json!({"command": "advance_watermark", "age_ms": 5000})).await;
            machine.run_for(SECOND / 2, &mut []).await;
        }
        machine.run_for(freeze_duration, &mut []).await;
        assert_ne!(machine.get_coverage(machine.get_time() - 3_500_000_000), Coverage::Covered);
        execute_request(&machine, &mut executor, json!({"type": "brake", "age_ms": 3500})).await;
    }
    machine.run_for(SECOND, &mut []).await;
    assert_eq!((count_entries(&machine, "brake"), list_violating_sources(&machine)), (2, vec![]));
}

#[tokio::test(start_paused = true)]
async fn frozen_producer_stays_a_source_while_it_has_a_backlog() {
    for is_queued in [true, false] {
        let (mut machine, mut executor, _) = start_with_covered_time().await;
        let registration = json!({"command": "register_source", "name": "planner", "session": "a"});
        execute_request(&machine, &mut executor, registration).await;
        execute_request(&machine, &mut executor, json!({"type": "pose", "queued": is_queued})).await;
        machine.run_for(18 * SECOND, &mut []).await;
        assert_eq!(machine.measure_coverage(&mut []).await == Coverage::Covered, !is_queued);
        // The first event lies in the declared span. The second one is from after the producer can have become dormant.
        assert_eq!(machine.get_coverage(machine.get_time() - 20_000_000_000), Coverage::Lost("planner".into()));
        execute_request(&machine, &mut executor, json!({"type": "brake", "age_ms": 20_000})).await;
        machine.run_for(SECOND, &mut []).await;
        assert!(list_violating_sources(&machine).is_empty());
        let event_time = machine.get_time() - 10_000_000_000;
        assert_eq!(machine.get_coverage(event_time) == Coverage::Covered, !is_queued);
        execute_request(&machine, &mut executor, json!({"type": "brake", "age_ms": 10_000})).await;
        machine.run_for(SECOND, &mut []).await;
        assert!(is_declared(&machine, event_time));
        assert_eq!(list_violating_sources(&machine).is_empty(), is_queued);
    }
}

#[tokio::test(start_paused = true)]
async fn relay_that_returns_contradicts_nothing_with_an_event_of_its_declared_absence() {
    let (mut machine, mut executor, _) = start_with_covered_time().await;
    let registration = json!({"command": "register_source", "name": "can", "relay": true});
    execute_request(&machine, &mut executor, registration.clone()).await;
    executor.finish(ConnectionEnd::Closed { has_unread_responses: false }, None);
    machine.run_for(5 * SECOND, &mut []).await;
    machine.stop_agent().await;
    machine.start_agent();
    machine.run_for(2 * SECOND, &mut []).await;
    let mut executor = RequestExecutor::new(machine.get_robot().clone());
    execute_request(&machine, &mut executor, registration).await;
    execute_request(&machine, &mut executor, json!({"type": "frame", "age_ms": 5000})).await;
    machine.run_for(SECOND, &mut []).await;
    assert_eq!((count_entries(&machine, "frame"), list_violating_sources(&machine)), (1, vec![]));
}

#[tokio::test(start_paused = true)]
async fn queued_event_holds_the_watermark_of_a_stream_until_its_response_is_read() {
    for is_read in [true, false] {
        let (mut machine, mut executor, _) = start_with_covered_time().await;
        execute_request(&machine, &mut executor, json!({"type": "brake", "queued": true})).await;
        let time = machine.get_time();
        for _ in 0..50 {
            machine.run_for(SECOND / 10, &mut []).await;
            if is_read {
                executor.handle_idle_stream();
            }
        }
        let expected = if is_read { Coverage::Covered } else { Coverage::Lost("stdin".into()) };
        assert_eq!(machine.get_coverage(time), expected);
        let end = match is_read {
            true => ConnectionEnd::Interrupted { executed_time: machine.get_time() },
            false => ConnectionEnd::Closed { has_unread_responses: true },
        };
        executor.finish(end, None);
        machine.stop_agent().await;
        assert_eq!((is_declared(&machine, time), list_violating_sources(&machine)), (!is_read, vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn power_cut_at_the_response_to_a_violation_leaves_its_span_declared() {
    for mut request in [json!({"type": "brake"}), json!({"command": "report_dropped_events", "event_count": 1})] {
        let (mut machine, mut executor, time) = start_with_covered_time().await;
        request["age_ms"] = 3500.into();
        let arrival = Arrival { earliest: machine.get_time(), latest: machine.get_time() };
        executor.execute_chunk(format!("{request}\n").as_bytes(), arrival, &mut Vec::new()).await;
        machine.cut_power();
        assert!(is_declared(&machine, time), "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn loss_after_a_reboot_reaches_no_boot_of_the_earlier_clock() {
    let (mut machine, _) = start_with_producer().await;
    let mut boot_counts = Vec::new();
    for is_rebooted in [false, true, false] {
        machine.cut_power();
        if is_rebooted {
            machine.reboot();
        }
        machine.start_agent();
        machine.get_robot().report_dropped_events(1, SECOND / 2);
        machine.run_for(2 * SECOND, &mut []).await;
        boot_counts.extend(machine.list_sealed_entries().iter().rev().find_map(|entry| match entry.system_event {
            Some(SystemEvent::Loss { boot_count, .. }) => Some(boot_count),
            _ => None,
        }));
    }
    assert_eq!(boot_counts, [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn client_awaits_the_last_responses_of_a_stopping_agent() {
    let machine = Machine::start();
    let mut client = machine.connect_client("planner", SourceRole::Producer);
    let (stream, time) = (machine.take_stream(), machine.get_time());
    let id = send_event(&mut client, &create_event("brake")).unwrap();
    stream.lock().is_read_shut_down = true;
    // The registration is unanswered, so the client has no lease.
    assert!(matches!(send_event(&mut client, &create_event("stop")), Err(AgentError::NotRegistered)));
    let (requests, mut responses) = (stream.lock().requests.clone(), Vec::new());
    let mut executor = RequestExecutor::new(machine.get_robot().clone());
    executor.execute_chunk(&requests, Arrival { earliest: time, latest: time }, &mut responses).await;
    stream.lock().responses = responses;
    client.poll();
    assert!(client.has_response(id));
}

#[tokio::test(start_paused = true)]
async fn backlog_of_a_frozen_producer_leaves_later_coverage_final() {
    for (is_crash, restart_count) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let (mut machine, mut client) = start_with_producer().await;
        if is_crash {
            // This event stays unanswered, so the library reports it as dropped.
            send_event(&mut client, &create_event("stop")).unwrap();
            machine.cut_power();
        } else {
            machine.stop_agent().await;
        }
        let event_time = machine.get_time();
        send_event(&mut client, &create_event("brake")).unwrap();
        machine.run_for(SECOND, &mut []).await;
        let start_time = machine.get_time();
        machine.start_agent();
        machine.run_for(10 * SECOND, &mut []).await;
        let time = machine.get_time();
        assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);
        for _ in 0..restart_count {
            machine.stop_agent().await;
            machine.start_agent();
            machine.run_for(SECOND, &mut []).await;
        }
        machine.run_for(2 * SECOND, &mut [&mut client]).await;
        assert_eq!((is_declared(&machine, time), list_violating_sources(&machine)), (false, vec![]));
        // After a crash, the unclean restart names the downtime, and the declared loss starts with the next run.
        let (expected_coverage, loss_start) = match is_crash {
            true => (Coverage::UncleanRestart, start_time),
            false => (Coverage::Lost("planner".into()), event_time),
        };
        assert_eq!((machine.get_coverage(event_time), is_declared(&machine, loss_start)), (expected_coverage, true));
        assert_eq!(machine.get_robot().get_status().refused_event_count, u64::from(is_crash));

        // The event has no lower bound, because no loss of its boot names a source or the last loss names none.
        let entries = machine.list_sealed_entries();
        let index = entries.iter().position(|entry| entry.event_type == "brake").unwrap();
        assert_eq!(entries[index].header.flags.delay, cbb_format::EntryDelay::MAX);
        let mut boot_entries = entries[..index].iter().filter(|entry| entry.header.boot == entries[index].header.boot);
        let last_loss = boot_entries.rfind(|entry| matches!(entry.system_event, Some(SystemEvent::Loss { .. })));
        assert!(last_loss.is_none_or(|entry| entry.source.is_empty()));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the event has no lower bound")]
async fn known_issue_late_event_of_an_ended_loss_has_a_lower_bound() {
    let (mut machine, mut client) = start_with_producer().await;
    machine.stop_agent().await;
    let event_time = machine.get_time();
    send_event(&mut client, &create_event("brake")).unwrap();
    machine.run_for(SECOND, &mut []).await;
    machine.start_agent();
    machine.run_for(10 * SECOND, &mut []).await;
    let time = machine.get_time();
    assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);
    machine.run_for(2 * SECOND, &mut [&mut client]).await;
    assert!(!is_declared(&machine, time), "final coverage is withdrawn");

    // A reader takes the bound from the last loss before the event in its segment, if that loss names a source.
    let entries = machine.list_sealed_entries();
    let index = entries.iter().position(|entry| entry.event_type == "brake").unwrap();
    let segment = entries[..index].iter().filter(|entry| entry.segment_index == entries[index].segment_index);
    let last_loss = segment.rev().find_map(|entry| match entry.system_event {
        Some(SystemEvent::Loss { first_monotonic_time, .. }) => Some((first_monotonic_time, &entry.source)),
        _ => None,
    });
    let has_bound = last_loss.is_some_and(|(start_time, source)| start_time <= event_time && !source.is_empty());
    assert!(has_bound, "the event has no lower bound");
}

#[tokio::test(start_paused = true)]
async fn event_or_report_that_reaches_beyond_an_ended_loss_is_a_violation() {
    for mut request in [json!({"type": "brake"}), json!({"command": "report_dropped_events", "event_count": 1})] {
        let (mut machine, _frozen_client) = start_with_producer().await;
        let lost_time = machine.get_time() + 1_000_000_000;
        machine.run_for(10 * SECOND, &mut []).await;
        let time = machine.get_time();
        assert_eq!(machine.measure_coverage(&mut []).await, Coverage::Covered);
        let mut executor = RequestExecutor::new(machine.get_robot().clone());
        let registration = json!({"command": "register_source", "name": "log", "clock": "chain"});
        execute_request(&machine, &mut executor, registration).await;
        (request["earliest_ns"], request["latest_ns"]) = (lost_time.into(), time.into());
        execute_request(&machine, &mut executor, request).await;
        machine.run_for(SECOND, &mut []).await;
        assert_eq!((is_declared(&machine, time), list_violating_sources(&machine)), (true, vec!["log".into()]));
    }
}

#[tokio::test(start_paused = true)]
async fn source_that_is_lost_at_a_stop_stays_lost_until_after_a_reboot() {
    for (role, is_required) in [(SourceRole::Relay, false), (SourceRole::Relay, true), (SourceRole::Producer, true)] {
        for has_closed in [false, true] {
            let mut machine = Machine::enroll(RobotOptions::default());
            let directory =
                cbb_client::RobotDirectory::new(&machine.platform, std::path::Path::new(machine::DIRECTORY));
            let mut config = directory.read_config().unwrap();
            config.required_sources.extend(is_required.then(|| "can".into()));
            directory.write_config(&config).unwrap();
            machine.start_agent();
            // This lost producer never starts.
            if has_closed || role == SourceRole::Relay {
                let mut client = machine.connect_client("can", role);
                machine.run_for(SECOND, &mut [&mut client]).await;
                if has_closed {
                    client.send_command(&cbb_agent::messages::Command::CloseSource {}).unwrap();
                    machine.run_for(SECOND, &mut [&mut client]).await;
                }
            }
            machine.run_for(SECOND, &mut []).await;
            machine.stop_agent().await;
            machine.reboot();
            machine.start_agent();
            machine.run_for(2 * SECOND, &mut []).await;
            // Only a loss from the time 0 reaches back beyond the start of the new clock.
            let downtime_losses =
                machine.list_sealed_entries().into_iter().filter_map(|entry| match entry.system_event {
                    Some(SystemEvent::Loss { first_monotonic_time: 0, boot_count, .. }) => {
                        Some((entry.source, boot_count))
                    }
                    _ => None,
                });
            let expected = Vec::from_iter((!has_closed).then(|| ("can".to_owned(), 1)));
            assert_eq!(Vec::from_iter(downtime_losses), expected, "role={role:?}, is_required={is_required}");
            assert!(machine.get_robot().get_status().follows_shutdown);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn downtime_before_a_reboot_is_covered_only_if_the_expected_source_has_announced_its_exit() {
    for role in [SourceRole::Producer, SourceRole::Relay] {
        for (command, stop_delay, is_lost) in [
            (None, SECOND, true),
            (Some(Command::AnnounceExit {}), SECOND, false),
            // An earlier library closes with a flush.
            (Some(Command::Flush {}), SECOND, false),
            (Some(Command::AnnounceExit {}), 200 * SECOND, role == SourceRole::Relay),
        ] {
            let mut machine = Machine::enroll(RobotOptions::default());
            let directory = RobotDirectory::new(&machine.platform, Path::new(DIRECTORY));
            let mut config = directory.read_config().unwrap();
            config.required_sources.extend((role == SourceRole::Producer).then(|| "can".into()));
            directory.write_config(&config).unwrap();
            machine.start_agent();
            let mut client = machine.connect_client("can", role);
            for (command, duration) in [(Some(&Command::Flush {}), 2 * SECOND), (command.as_ref(), SECOND / 10)] {
                command.into_iter().for_each(|command| _ = client.send_command(command).unwrap());
                machine.run_for(duration, &mut [&mut client]).await;
            }
            drop(client);
            machine.run_for(stop_delay, &mut []).await;
            machine.stop_agent().await;
            machine.reboot();
            machine.start_agent();
            machine.run_for(2 * SECOND, &mut []).await;
            let includes_downtime = |entry: &SealedEntry| {
                matches!(entry.system_event, Some(SystemEvent::Loss { first_monotonic_time: 0, .. }))
            };
            let is_declared = machine.list_sealed_entries().iter().any(includes_downtime);
            assert_eq!(is_declared, is_lost, "role={role:?}, command={command:?}, stop_delay={stop_delay:?}");
        }
    }
}
