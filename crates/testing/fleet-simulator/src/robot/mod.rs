//! Simulated robots. Each runs the real robot library on an injected clock, link and flash.

mod acknowledgements;
mod actions;
pub mod clock;
mod defects;
mod emission;
pub mod enrollment;
pub mod flash;
pub mod link;
pub mod shaping;
mod simulated;
pub mod token_board;

pub use simulated::SimulatedRobot;
