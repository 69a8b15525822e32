//! Runs the control plane on simulated time, disks and network.

mod cluster;
mod membership;
mod network;
mod outbox;
mod preconditions;
mod random_faults;
mod recovery;
mod replication;
mod rollback;
mod storage;
