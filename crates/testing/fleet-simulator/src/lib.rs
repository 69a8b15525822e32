//! The fleet simulator: scenarios, simulated robots on the real robot library, ground truth, the
//! audit and the benchmark driver. `docs/scenarios.md` describes the scenario file and the report.

#![allow(clippy::disallowed_methods, reason = "runs only on a real machine")]

mod audit;
mod bench;
mod demo;
mod error;
mod latency;
mod measurements;
mod partition;
mod plan;
mod random;
mod report;
mod robot;
mod run;
mod scenario;
mod truth;
mod workload;
mod world;

pub use bench::node_faults::NodeFaults;
pub use bench::node_faults::create_faulty_platform;
pub use bench::{BenchOptions, run_bench};
pub use demo::{Incident, Warehouse};
pub use error::SimError;
pub use partition::Partition;
pub use plan::Plan;
pub use report::Report;
pub use run::{SimOptions, run_sim};
pub use scenario::{Scenario, ScenarioError};
pub use workload::payload::{PayloadGenerator, RecordingCache};
