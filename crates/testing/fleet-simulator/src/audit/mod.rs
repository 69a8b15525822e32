//! The audit: compares what the cluster returns through its public interfaces with the simulator's
//! own truth. It never reads a server's counters.

pub mod answer;
pub mod area;
pub mod bundle;
pub mod context;
pub mod coverage;
mod explain;
pub mod findings;
mod json;
mod order;
pub mod question;
mod region;
mod search;
pub mod selection;
#[cfg(test)]
mod tests;
pub mod violation;
