//! Loopback ports that stay free while a node is down.
//!
//! Ports come from below the ephemeral range, so no outgoing connection takes
//! them. Other clusters avoid them through a symbolic link in the temporary
//! directory, which reserves a block for as long as its node directory exists.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::Path;

use crate::error::{ClusterError, attach_path};

const PORT_RANGE: Range<u16> = 11_000..32_000;
const BLOCK_SIZE: u16 = 3;
const MAX_ATTEMPTS: usize = 1000;

/// Reserves three consecutive free ports for the node in `node_directory`, an absolute path.
pub fn reserve_addresses(node_directory: &Path) -> Result<[SocketAddr; 3], ClusterError> {
    let user_id = rustix::process::getuid().as_raw();
    let reservations = std::env::temp_dir().join(format!("cbb-ports-{user_id}"));
    let mut builder = std::fs::DirBuilder::new();
    (builder.recursive(true).mode(0o700).create(&reservations)).map_err(attach_path(&reservations))?;
    for _ in 0..MAX_ATTEMPTS {
        let first_port = rand::random_range(PORT_RANGE) / BLOCK_SIZE * BLOCK_SIZE;
        let addresses = [0, 1, 2].map(|offset| (Ipv4Addr::LOCALHOST, first_port + offset).into());
        let link = reservations.join(first_port.to_string());
        if link.is_symlink() && !link.exists() {
            // Its node directory is gone. If another process removes it first, `symlink` decides.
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
    Err(ClusterError::NoFreePorts(MAX_ATTEMPTS))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn never_reserves_a_port_twice() {
        let directory = tempfile::tempdir().unwrap();
        let addresses: BTreeSet<_> = (0..300).flat_map(|_| reserve_addresses(directory.path()).unwrap()).collect();
        assert_eq!(addresses.len(), 900);
    }
}
