//! A cluster of `cbb node` processes on loopback ports, for `cbb cluster`, the
//! demo, benchmarks and tests.
//!
//! ```text
//! DIR/client.toml  DIR/trust-root.json
//! DIR/node-1/node.toml  identity.json  node.pid  node.log  data/
//! ```
//!
//! Only `data/` is the node's data directory, so a node whose data is deleted or
//! replaced keeps its identity and its addresses.

#![allow(clippy::disallowed_methods, reason = "runs only on a real machine")]

mod cluster;
mod error;
mod options;
mod ports;
mod process;
mod setup;
mod status;

pub use cluster::LocalCluster;
pub use error::ClusterError;
pub use options::{ClusterOptions, Lifetime};
pub use ports::reserve_addresses;
pub use process::format_node_name;
pub use setup::merge_tables;
pub use status::{LocalClusterStatus, LocalNodeStatus};
