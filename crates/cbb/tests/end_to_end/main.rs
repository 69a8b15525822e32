//! Tests of the `cbb` binary against clusters of real node processes.

mod agent;
mod cluster;
mod harness;
mod ingest;
mod operations;
mod recordings;
mod robot_faults;
mod robot_session;
