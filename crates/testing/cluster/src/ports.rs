//! Loopback ports that stay free while a node is down.
//!
//! Ports come from outside the kernel's ephemeral range, so no outgoing connection takes
//! them. Other clusters avoid them through a symbolic link in the temporary
//! directory, which reserves a block for as long as its node directory exists.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::Path;

use rand::seq::SliceRandom;

use crate::error::{ClusterError, attach_path};

const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Covers the defaults of Linux, macOS and the BSDs.
const DEFAULT_EPHEMERAL_RANGE: RangeInclusive<u16> = 32_768..=u16::MAX;
/// Services commonly listen below this port.
const FIRST_PREFERRED_PORT: u16 = 11_000;
/// The first multiple of [`BLOCK_SIZE`] that needs no privilege.
const FIRST_PORT: u16 = 1026;
const BLOCK_SIZE: u16 = 3;

fn read_ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_PATH).ok()?;
    let mut ports = text.split_whitespace().map(|port| port.parse().ok());
    Some(ports.next()??..=ports.next()??)
}

/// Returns the first port of every block, in the order in which to try them: those that overlap
/// `ephemeral_range` last, because it may cover all ports.
fn list_blocks(ephemeral_range: &RangeInclusive<u16>) -> Vec<u16> {
    let mut blocks: Vec<u16> = (FIRST_PORT..=u16::MAX - BLOCK_SIZE).step_by(BLOCK_SIZE.into()).collect();
    blocks.shuffle(&mut rand::rng());
    blocks.sort_by_key(|&first_port| {
        let is_ephemeral = first_port <= *ephemeral_range.end() && *ephemeral_range.start() < first_port + BLOCK_SIZE;
        (is_ephemeral, first_port < FIRST_PREFERRED_PORT)
    });
    blocks
}

/// Reserves three consecutive free ports for the node in `node_directory`, an absolute path.
pub fn reserve_addresses(node_directory: &Path) -> Result<[SocketAddr; 3], ClusterError> {
    let user_id = rustix::process::getuid().as_raw();
    let reservations = std::env::temp_dir().join(format!("cbb-ports-{user_id}"));
    let mut builder = std::fs::DirBuilder::new();
    (builder.recursive(true).mode(0o700).create(&reservations)).map_err(attach_path(&reservations))?;
    // Without the lock, two processes could each replace the same dangling link.
    let lock = std::fs::File::open(&reservations).map_err(attach_path(&reservations))?;
    lock.lock().map_err(attach_path(&reservations))?;
    let blocks = list_blocks(&read_ephemeral_range().unwrap_or(DEFAULT_EPHEMERAL_RANGE));
    for &first_port in &blocks {
        let addresses = [0, 1, 2].map(|offset| (Ipv4Addr::LOCALHOST, first_port + offset).into());
        let link = reservations.join(first_port.to_string());
        if link.is_symlink() && !link.exists() {
            // Its node directory is gone.
            let _ = std::fs::remove_file(&link);
        }
        match symlink(node_directory, &link) {
            Ok(()) if addresses.iter().all(|address| TcpListener::bind(address).is_ok()) => {
                return Ok(addresses);
            }
            Ok(()) => {}
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => {}
            Err(error) => return Err(attach_path(&link)(error)),
        }
    }
    Err(ClusterError::NoFreePorts(blocks.len()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn tries_ports_outside_the_ephemeral_range_first() {
        for (range, outside_count) in [(32_768..=60_999, 12_000), (16_000..=65_535, 4900), (1024..=65_000, 170)] {
            let ports = list_blocks(&range).into_iter().take(outside_count).flat_map(|port| port..port + BLOCK_SIZE);
            assert_eq!(ports.filter(|port| range.contains(port)).count(), 0, "{range:?}");
        }
        assert!(list_blocks(&(1024..=65_535))[0] >= FIRST_PREFERRED_PORT);
    }

    #[test]
    fn never_reserves_a_port_twice() {
        let directory = tempfile::tempdir().unwrap();
        let addresses: BTreeSet<_> = (0..300).flat_map(|_| reserve_addresses(directory.path()).unwrap()).collect();
        assert_eq!(addresses.len(), 900);
    }
}
