//! The fleet simulator: scenarios, simulated robots on the real robot library, ground truth, the
//! audit and the benchmark driver. `docs/scenarios.md` describes the scenario file and the report.

#![allow(clippy::disallowed_methods, reason = "runs only on a real machine")]

mod audit;
mod bench;
mod clock;
mod demo;
mod error;
mod latency;
mod load_result;
mod measurements;
mod options;
mod partition;
mod plan;
mod random;
mod report;
mod resources;
mod robot;
mod run;
mod scenario;
mod shaping;
mod token_board;
mod truth;
mod workload;
mod world;

pub use bench::node_faults::{NodeFaults, create_faulty_platform};
pub use bench::{BenchOptions, run_bench};
pub use demo::{Incident, Warehouse};
pub use error::SimError;
pub use options::SimOptions;
pub use partition::Partition;
pub use plan::Plan;
pub use report::Report;
pub use run::run_sim;
pub use scenario::{Scenario, ScenarioError};
pub use workload::payload::{PayloadGenerator, RecordingCache};
