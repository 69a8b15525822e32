//! Simulated robots. Each runs the real robot library on an injected clock, link and flash.

mod acknowledgements;
mod actions;
mod defects;
mod emission;
pub mod enrollment;
pub mod flash;
pub mod link;
mod movement;
mod simulated;

pub use simulated::SimulatedRobot;
