//! Observes VDA 5050 (2.x and 3.x) traffic on an MQTT broker.
//!
//! Every entry is in the bridge's own chain and has the flag `observed`: a vehicle signed none of it.

mod checkpoint;
mod continuity;
mod document;
mod mapper;
mod probe;
mod subscriber;
#[cfg(test)]
mod tests;
mod topic_clock;

pub use mapper::{EventSink, MapError, MessageMapper, MqttMessage};
pub use subscriber::{BridgeOptions, run_bridge};
