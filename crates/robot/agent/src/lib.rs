//! Routes from robot software into the robot library, `cbb_client`.
//!
//! - [`serve_stdio`] and [`SocketServer`] serve the JSON Lines protocol of [`messages`].
//! - [`Recorder`] is the blocking interface behind the C and Python bindings. It embeds the
//!   library or talks to an agent's socket.
//! - [`RequestExecutor`] and [`ClientConnection`] are the two ends of that protocol without their I/O, so a
//!   simulation can drive them. [`ArrivalLog`] dates the bytes between them.
//! - `replay` reads MCAP recordings, and `vda5050` observes a fleet's MQTT traffic.

#![allow(clippy::disallowed_methods, reason = "runs only on a real machine")]

mod arrival_log;
mod client;
mod connection_sources;
mod error;
mod executor;
mod lines;
pub mod messages;
mod peer;
mod recorder;
#[cfg(feature = "mcap")]
pub mod replay;
mod request;
mod run_marker;
mod session;
mod socket;
mod socket_age;
mod stamps;
mod stdio;
mod stream;
#[cfg(feature = "vda5050")]
pub mod vda5050;

pub use arrival_log::ArrivalLog;
pub use client::{ClientConnection, RetainedKey, Transport};
pub use error::AgentError;
pub use executor::{ConnectionEnd, RequestExecutor};
pub use recorder::{DEFAULT_RESPONSE_TIMEOUT, DEFAULT_SOCKET_PATH, Recorder};
pub use socket::SocketServer;
pub use stdio::{SavedRanges, serve_stdio};
pub use stream::{InputStream, StreamMonitor};
