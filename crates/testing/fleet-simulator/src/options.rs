//! The options of one run of the simulator.

use cbb_api::Client;

use crate::partition::Partition;

/// Where `cbb sim` runs.
pub struct SimOptions {
    /// An administrator's client of the cluster.
    pub client: Client,
    /// The robots of this process.
    pub partition: Partition,
    /// The address at which partition 0 listens for the others. Without it a partition runs alone.
    pub coordinator: Option<String>,
    /// The most threads that run robots.
    pub thread_count: usize,
}
