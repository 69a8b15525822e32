//! The audit: compares what the cluster returns through its public interfaces with the simulator's
//! own truth. It never reads a server's counters.

pub mod answer;
pub mod area;
pub mod bundle;
pub mod coverage;
pub mod findings;
mod order;
mod region;
pub mod selection;
#[cfg(test)]
mod tests;
pub mod violation;
