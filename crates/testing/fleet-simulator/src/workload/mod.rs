//! What robots do: when they emit events, what the events contain, and where the robots drive.

pub mod arrivals;
pub mod payload;
