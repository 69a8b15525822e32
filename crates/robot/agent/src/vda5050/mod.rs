//! Observes VDA 5050 (2.x and 3.x) traffic on an MQTT broker.
//!
//! Every entry is in the bridge's own chain and has the flag `observed`: a vehicle signed none of it.
//! The bridge is one source of that chain. Its watermark is the minimum of the vehicles' and the broker's.

mod checkpoint;
mod continuity;
mod document;
mod mapper;
mod message;
mod probe;
mod sink;
mod source;
mod subscriber;
#[cfg(test)]
mod tests;
mod timestamp;

pub use mapper::{MapError, MessageMapper};
pub use message::MqttMessage;
pub use sink::EventSink;
pub use subscriber::{Bridge, BridgeOptions};

/// Returns the present reading of the clock that dates entries, in nanoseconds.
fn read_clock() -> i64 {
    crate::Recorder::read_clock().cast_signed()
}
