//! The frames of the control plane's files, the encoded control state, and backups.

#![no_main]

#[expect(dead_code, reason = "the target uses only the module's frames")]
#[path = "../../crates/node/consensus/src/encoding.rs"]
mod encoding;
#[path = "../../crates/node/consensus/src/error.rs"]
pub mod error;

use std::path::Path;

use cbb_control_state::ControlState;
use cbb_fuzz::control::{create_empty_state, list_example_commands};
use cbb_server::operations::backup::Backup;
use error::ControlError;

fn list_seeds() -> Vec<Vec<u8>> {
    let (mut state, mut frame) = (create_empty_state(), Vec::new());
    list_example_commands().into_iter().for_each(|command| _ = state.apply(command));
    encoding::append_frame(&mut frame, &state);
    vec![frame]
}

fn check_input(input: &[u8]) -> Option<()> {
    _ = Backup::decode(input);
    let frame = encoding::Frame::parse(input)?;
    _ = frame.decode::<Backup>(Path::new("backup"));
    frame.decode::<ControlState>(Path::new("snapshot")).ok().map(drop)
}

cbb_fuzz::define_target!(list_seeds, check_input);
