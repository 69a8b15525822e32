//! The robot library: records events into a hash chain, keeps them in a crash-safe spool, and
//! uploads them until the cluster has saved them. `docs/robot.md` describes its behaviour.
//!
//! ```no_run
//! use std::{sync::Arc, time::Duration};
//! use cbb_client::{Event, OfflineRobot};
//!
//! # async fn example() -> Result<(), cbb_client::ClientError> {
//! let platform = cbb_platform::Platform::system();
//! let robot = OfflineRobot::open(platform, "/var/lib/cbb-robot".as_ref())?.start(Arc::new(()));
//! let receipt = robot.record(&Event { event_type: "brake", ..Event::default() })?;
//! println!("{}", receipt.token.hash);
//! robot.shutdown(Duration::from_secs(30)).await?;
//! # Ok(()) }
//! ```

mod arrival;
mod chain_writer;
mod clock_file;
mod config;
mod directory;
mod enrollment;
mod error;
mod event;
mod jitter_filter;
mod locators;
mod lost_spans;
mod observer;
mod offline;
mod pacer;
mod payload_task;
mod payloads;
mod robot;
mod salvage;
mod shared;
mod source;
mod source_file;
mod source_list;
mod source_table;
mod spool;
mod time_bounds;
mod uplink;
mod writer;

pub use arrival::{Arrival, CLOCK_START_TIME, EventTime, InputQueue, MAX_EVENT_DELAY};
pub use cbb_protocol::robot::{Lane, NodeContact};
pub use config::{DeferralOptions, RobotConfig, RobotOptions};
pub use directory::RobotDirectory;
pub use enrollment::Enrollment;
pub use error::{ClientError, RecordError, SourceError};
pub use event::{Event, Omissions, Receipt};
pub use observer::{Observer, RobotStatus};
pub use offline::OfflineRobot;
pub use robot::Robot;
pub use salvage::{SalvagedPayloads, SalvagedSegment, SalvagedSpool, UnanchoredBoots};
pub use source::Source;
pub use source_table::{MAX_SOURCE_LAG_MS, RESUME_TIMEOUT_NS, Registration, SourceRole};
