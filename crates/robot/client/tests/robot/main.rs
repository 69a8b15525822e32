//! Tests of the robot library on a virtual clock, an in-memory disk and a simulated cluster.

mod chain;
mod credit;
mod erasure;
mod fake_cluster;
mod fake_network;
mod fixture;
mod lanes;
mod pacing;
mod payloads;
mod power_loss;
mod redelivery;
mod restart;
mod slow_nodes;
mod spool;
