//! Tests of the `cbb` binary against clusters of real node processes.

mod cluster;
mod harness;
mod ingest;
