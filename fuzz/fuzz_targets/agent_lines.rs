//! The agent's request lines. Whatever it records from them must pass a node's verification.

#![no_main]

use std::io::Write;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use cbb_agent::{SavedRanges, StreamMonitor, serve_stdio};
use cbb_client::SalvagedSpool;
use cbb_format::{Citation, DecodedSegment, Segment, Token};
use cbb_fuzz::block_on;
use cbb_fuzz::robot::{ROBOT_DIRECTORY, create_robot};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::create_memory_platform;
use serde_json::json;

static MONITOR: LazyLock<Arc<StreamMonitor>> = LazyLock::new(|| StreamMonitor::start().unwrap());

fn list_seeds() -> Vec<Vec<u8>> {
    let token = Citation::from(Token::new(Default::default(), &Default::default(), Default::default())).to_string();
    let requests = [
        json!({"type": "pose", "payload": "text", "zone": "dock-7", "pose": {"x": 1.5, "y": -2e3, "heading": 3.1}}),
        json!({"type": "brake", "payload_base64": "AAEC", "citations": [token], "urgent": true, "sign_token": true}),
        json!({"type": "map", "subjects": ["robot-2"], "source": "planner", "retained": true, "observed": true}),
        json!({"command": "flush"}),
        json!({"command": "register_source", "name": "planner", "session": "1", "relay": true, "clock": "chain"}),
        json!({"type": "scan", "earliest_ns": -5, "latest_ns": 0}),
        json!({"command": "rotate_key"}),
        json!({"command": "set_upload_limit", "bytes_per_second": 1000}),
        json!({"command": "report_dropped_events", "event_count": u64::MAX / 2, "age_ms": 1_000_000_000_000_u64}),
    ];
    requests.iter().map(|request| format!("\u{feff}{request}\r\n{}\n", requests[0]).into()).collect()
}

fn check_input(input: &[u8]) -> Option<()> {
    let ((reader, mut writer), bytes) = (std::io::pipe().unwrap(), input.to_vec());
    std::thread::spawn(move || writer.write_all(&bytes));
    let input = MONITOR.add_stream(reader.into(), 0).unwrap();
    block_on(async {
        let platform = create_memory_platform(&MemoryFileSystem::default(), 1);
        let robot = create_robot(platform.clone());
        let saved_ranges = Arc::new(SavedRanges::new(robot.get_chain()));
        let (robot, mut output) = (robot.start(saved_ranges.clone()), Vec::new());
        serve_stdio(&robot, &saved_ranges, input, &mut output, std::future::pending(), Duration::ZERO).await.unwrap();
        for salvaged in SalvagedSpool::open(&platform, Path::new(ROBOT_DIRECTORY)).unwrap().iter_sealed_segments() {
            let segment = Segment::parse(salvaged.unwrap().bytes.unwrap()).unwrap();
            DecodedSegment::default().decode(&segment).unwrap();
        }
        (!String::from_utf8(output).unwrap().contains(r#""error""#)).then_some(())
    })
}

cbb_fuzz::define_target!(list_seeds, check_input);
