//! A robot's spool files, keys and configuration, through salvage and a restart.

#![no_main]

use std::path::Path;

use cbb_client::{Event, OfflineRobot, SalvagedSpool};
use cbb_fuzz::block_on;
use cbb_fuzz::directory::{pack_files, unpack_files};
use cbb_fuzz::robot::{ROBOT_DIRECTORY, create_robot};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::create_memory_platform;

fn create_event(zone: &str) -> Event<'_> {
    Event { event_type: "pose", payload: b"payload", zone: Some(zone), ..Event::default() }
}

fn list_seeds() -> Vec<Vec<u8>> {
    block_on(async {
        let disk = MemoryFileSystem::default();
        let mut robot = create_robot(create_memory_platform(&disk, 1));
        let mut seeds = vec![pack_files(&disk)];
        for zone in ["dock-1", "dock-2"] {
            robot.record(&create_event(zone)).unwrap();
            robot.flush().unwrap();
            seeds.push(pack_files(&disk));
        }
        robot.shutdown().unwrap();
        seeds.push(pack_files(&disk));
        seeds
    })
}

fn check_input(input: &[u8]) -> Option<()> {
    block_on(async {
        let (platform, path) = (create_memory_platform(&unpack_files(input)?, 1), Path::new(ROBOT_DIRECTORY));
        if let Ok(spool) = SalvagedSpool::open(&platform, path) {
            std::hint::black_box((spool.iter_sealed_segments().count(), spool.get_unsealed_tail()));
        }
        let mut robot = OfflineRobot::open(platform, path).ok()?;
        robot.record(&create_event("dock-3")).ok()?;
        robot.shutdown().ok()
    })
}

cbb_fuzz::define_target!(list_seeds, check_input);
