//! The fleet simulator: scenarios, simulated robots on the real robot library, ground truth, the
//! audit and the benchmark driver. `docs/scenarios.md` describes the scenario file and the report.

pub mod audit;
pub mod latency;
pub mod plan;
pub mod random;
pub mod robot;
pub mod scenario;
pub mod truth;
pub mod workload;
