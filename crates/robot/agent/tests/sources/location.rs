//! A zone or a pose ends with its source, unless the robot records nothing more.

use cbb_format::Pose;

use super::*;

/// Returns the zones of the chain since its last `locate` event, without repetitions.
fn list_zones(machine: &Machine) -> Vec<String> {
    let entries = machine.list_sealed_entries();
    let index = entries.iter().rposition(|entry| entry.event_type == "locate").unwrap();
    let mut zones = Vec::from_iter(entries[index..].iter().map(|entry| entry.zone.clone()));
    zones.dedup();
    zones
}

/// Returns a machine with the clients `safety` and `locator`. The latter has reported `zone` and a pose.
async fn start_with_locator(zone: Option<&str>) -> (Machine, Client, Client) {
    let mut machine = Machine::start();
    let [mut safety, mut locator] =
        ["safety", "locator"].map(|name| machine.connect_client(name, SourceRole::Producer));
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    let pose = Pose::from_metres(38.0, 5.0, 0.0).ok();
    send_event(&mut locator, &Event { zone, pose, ..create_event("locate") }).unwrap();
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    (machine, safety, locator)
}

async fn close_client(machine: &mut Machine, mut client: Client) {
    client.send_command(&Command::AnnounceExit {}).unwrap();
    machine.run_for(SECOND / 50, &mut [&mut client]).await;
}

#[tokio::test(start_paused = true)]
async fn location_ends_at_the_first_event_after_its_source_without_a_loss() {
    for (zone, expected) in [(Some("aisle"), &["aisle", ""][..]), (None, &["", "cbb.unlocated", ""])] {
        for is_closed in [false, true] {
            let (mut machine, mut safety, locator) = start_with_locator(zone).await;
            if is_closed {
                close_client(&mut machine, locator).await
            } else {
                drop(locator)
            }
            machine.run_for(SECOND, &mut [&mut safety]).await;
            assert_eq!(list_zones(&machine), expected[..1]);
            for _ in 0..2 {
                send_event(&mut safety, &create_event("collision")).unwrap();
                machine.run_for(SECOND, &mut [&mut safety]).await;
            }
            assert_eq!(list_zones(&machine), expected);
            let entries = machine.list_sealed_entries();
            assert!(entries.iter().all(|entry| entry.event_type != "collision" || entry.zone.is_empty()));
            assert_eq!(count_entries(&machine, "cbb.overflow"), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_robot_keeps_only_the_location_of_a_source_that_has_announced_its_exit() {
    for (is_closed, expected) in [(false, &["aisle", ""][..]), (true, &["aisle"])] {
        let (mut machine, mut safety, locator) = start_with_locator(Some("aisle")).await;
        if is_closed {
            close_client(&mut machine, locator).await
        } else {
            drop(locator)
        }
        machine.run_for(8 * SECOND, &mut [&mut safety]).await;
        assert_eq!(list_zones(&machine), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn location_outlasts_a_shutdown_and_then_needs_its_source() {
    for (has_locator, expected) in [(false, &["aisle", ""][..]), (true, &["aisle"])] {
        let (mut machine, safety, locator) = start_with_locator(Some("aisle")).await;
        drop((safety, locator));
        machine.run_for(2 * SECOND, &mut []).await;
        machine.stop_agent().await;
        machine.reboot();
        machine.start_agent();
        let names = ["safety", if has_locator { "locator" } else { "camera" }];
        let mut clients = names.map(|name| machine.connect_client(name, SourceRole::Producer));
        machine.run_for(SECOND, &mut clients.each_mut()).await;
        assert_eq!(list_zones(&machine), ["aisle"]);
        send_event(&mut clients[0], &create_event("collision")).unwrap();
        machine.run_for(SECOND, &mut clients.each_mut()).await;
        assert_eq!(list_zones(&machine), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn location_outlasts_a_restart_of_the_agent_and_the_end_of_another_source() {
    let (mut machine, mut safety, mut locator) = start_with_locator(Some("aisle")).await;
    machine.stop_agent().await;
    machine.start_agent();
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    drop(safety);
    machine.run_for(8 * SECOND, &mut [&mut locator]).await;
    send_event(&mut locator, &create_event("tick")).unwrap();
    machine.run_for(SECOND, &mut [&mut locator]).await;
    assert_eq!(list_zones(&machine), ["aisle"]);
}

#[tokio::test(start_paused = true)]
async fn locator_of_an_earlier_run_does_not_end_a_later_location() {
    let (mut machine, safety, locator) = start_with_locator(Some("aisle")).await;
    drop((safety, locator));
    for event in [Event { zone: Some("dock"), ..create_event("locate") }, create_event("collision")] {
        machine.run_for(2 * SECOND, &mut []).await;
        machine.stop_agent().await;
        machine.start_agent();
        machine.get_robot().record(&event).unwrap();
    }
    machine.run_for(SECOND, &mut []).await;
    assert_eq!(list_zones(&machine), ["dock"]);
}

/// Returns a machine with two clients of one name. The second has reported the zone `aisle`.
async fn start_with_shared_name() -> (Machine, Client, Client) {
    let mut machine = Machine::start();
    let [mut safety, mut locator] = ["python3"; 2].map(|name| machine.connect_client(name, SourceRole::Producer));
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    send_event(&mut locator, &Event { zone: Some("aisle"), ..create_event("locate") }).unwrap();
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    (machine, safety, locator)
}

#[tokio::test(start_paused = true)]
async fn source_of_the_same_name_does_not_continue_a_location_after_a_restart() {
    for is_reboot in [false, true] {
        let (mut machine, mut safety, locator) = start_with_shared_name().await;
        drop(locator);
        machine.run_for(SECOND, &mut [&mut safety]).await;
        if is_reboot {
            close_client(&mut machine, safety).await;
            machine.stop_agent().await;
            machine.reboot();
            machine.start_agent();
            safety = machine.connect_client("python3", SourceRole::Producer);
        } else {
            machine.stop_agent().await;
            machine.start_agent();
        }
        machine.run_for(SECOND, &mut [&mut safety]).await;
        send_event(&mut safety, &create_event("collision")).unwrap();
        machine.run_for(SECOND, &mut [&mut safety]).await;
        assert_eq!(list_zones(&machine), ["aisle", ""], "is_reboot={is_reboot}");
    }
}

#[tokio::test(start_paused = true)]
async fn location_outlasts_a_restart_and_the_end_of_another_source_of_the_same_name() {
    let (mut machine, mut safety, mut locator) = start_with_shared_name().await;
    machine.stop_agent().await;
    machine.start_agent();
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    drop(safety);
    machine.run_for(8 * SECOND, &mut [&mut locator]).await;
    assert_eq!(list_zones(&machine), ["aisle"]);
}

#[tokio::test(start_paused = true)]
async fn location_of_a_failed_source_ends_on_an_idle_robot_after_a_restart_of_the_agent() {
    let (mut machine, mut safety, locator) = start_with_locator(Some("aisle")).await;
    drop(locator);
    machine.run_for(SECOND, &mut [&mut safety]).await;
    machine.stop_agent().await;
    machine.start_agent();
    machine.run_for(8 * SECOND, &mut [&mut safety]).await;
    assert_eq!(list_zones(&machine), ["aisle", ""]);
}

#[tokio::test(start_paused = true)]
async fn location_that_an_earlier_release_has_recorded_ends_after_an_upgrade() {
    for (zone, expected) in [(Some("aisle"), &["aisle", ""][..]), (None, &["", "cbb.unlocated", ""])] {
        let (mut machine, safety, locator) = start_with_locator(zone).await;
        drop((safety, locator));
        machine.run_for(SECOND, &mut []).await;
        machine.stop_agent().await;
        // An earlier release writes neither copy if it has no source to store.
        for name in ["sources.json", "spool/sources.copy"] {
            machine.platform.file_system.remove_file(&std::path::Path::new(DIRECTORY).join(name)).unwrap();
        }
        machine.start_agent();
        machine.run_for(8 * SECOND, &mut []).await;
        assert_eq!(list_zones(&machine), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_robot_keeps_only_the_location_of_a_stream_that_has_announced_its_exit() {
    for (is_closed, expected) in [(false, &["aisle", ""][..]), (true, &["aisle"])] {
        let mut machine = Machine::start();
        let mut stream = machine.connect_stream();
        send_event(&mut stream, &Event { zone: Some("aisle"), ..create_event("locate") }).unwrap();
        machine.run_for(SECOND, &mut [&mut stream]).await;
        if is_closed {
            close_client(&mut machine, stream).await
        } else {
            drop(stream)
        }
        machine.run_for(8 * SECOND, &mut []).await;
        assert_eq!(list_zones(&machine), expected);
        assert_eq!(count_entries(&machine, "cbb.overflow"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn redelivered_zone_does_not_replace_that_of_another_source_after_a_restart() {
    let (mut machine, mut safety, mut locator) = start_with_locator(Some("aisle")).await;
    machine.stop_agent().await;
    machine.start_agent();
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    send_event(&mut safety, &Event { zone: Some("dock"), redelivered: true, ..create_event("zone") }).unwrap();
    machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
    assert_eq!(list_zones(&machine), ["aisle", "dock", ""]);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_pose_after_the_end_of_a_pose_follows_a_change_of_zone() {
    let pose = Pose::from_metres(38.0, 6.0, 0.0).ok();
    for (zone, is_restarted) in [(None, false), (None, true), (Some("dock"), false)] {
        let (mut machine, mut safety, mut locator) = start_with_locator(None).await;
        send_event(&mut safety, &Event { zone, ..create_event("enter") }).unwrap();
        machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
        drop(locator);
        machine.run_for(SECOND, &mut [&mut safety]).await;
        send_event(&mut safety, &create_event("collision")).unwrap();
        machine.run_for(SECOND, &mut [&mut safety]).await;
        if let Some(zone) = zone {
            assert_eq!(list_zones(&machine), ["", zone], "the zone has already replaced the pose");
        }
        send_event(&mut safety, &create_event("locate")).unwrap();
        machine.run_for(SECOND, &mut [&mut safety]).await;
        if is_restarted {
            machine.stop_agent().await;
            machine.start_agent();
        }
        let mut locator = machine.connect_client("locator", SourceRole::Producer);
        for _ in 0..3 {
            machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
            send_event(&mut locator, &Event { pose, ..create_event("pose") }).unwrap();
        }
        let zone = zone.unwrap_or_default();
        assert_eq!(list_zones(&machine), [zone, "cbb.unlocated", zone], "is_restarted={is_restarted}");
    }
}

#[tokio::test(start_paused = true)]
async fn redelivered_pose_is_outdated_only_beside_another_source_of_the_same_machine() {
    let event = Event { pose: Pose::from_metres(5.0, 5.0, 0.0).ok(), redelivered: true, ..create_event("position") };
    let subjects = ["forklift".into()];
    let observed_event = Event { observed: true, subjects: &subjects, source: Some("broker"), ..event };
    for is_restarted in [false, true] {
        for (event, is_from_locator, overflow_count) in
            [(event, false, 1), (event, true, 0), (observed_event, false, 0)]
        {
            let (mut machine, mut safety, mut locator) = start_with_locator(None).await;
            if is_restarted {
                machine.stop_agent().await;
                machine.start_agent();
                machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
            }
            send_event(if is_from_locator { &mut locator } else { &mut safety }, &event).unwrap();
            machine.run_for(SECOND, &mut [&mut safety, &mut locator]).await;
            assert_eq!(count_entries(&machine, "cbb.overflow"), overflow_count, "is_restarted={is_restarted}");
        }
    }
}
