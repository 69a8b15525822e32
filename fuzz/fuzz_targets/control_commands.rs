//! The commands of the Raft log, their effect on the control state, and placement on that state.

#![no_main]

use cbb_control_state::ControlState;
use cbb_control_state::placement::{ClusterHealth, plan_changes};
use cbb_format::NodeId;
use cbb_fuzz::control::{create_empty_state, list_example_commands};
use cbb_fuzz::{join_parts, split_parts};

fn list_seeds() -> Vec<Vec<u8>> {
    vec![join_parts(list_example_commands().iter().map(|command| postcard::to_stdvec(command).unwrap()))]
}

fn check_input(input: &[u8]) -> Option<()> {
    let mut state = create_empty_state();
    for command in split_parts(input).into_iter().flat_map(postcard::from_bytes) {
        _ = state.apply(command);
    }
    let is_live = |id: &NodeId| state.nodes.get(*id).is_some_and(|node| node.down_since.is_none());
    let (live, dead) = state.nodes.iter().map(|node| node.id).partition(is_live);
    for command in plan_changes(&state, &ClusterHealth { live, dead, ..Default::default() }) {
        _ = state.apply(command);
    }
    let snapshot = postcard::to_stdvec(&state).unwrap();
    assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<ControlState>(&snapshot).unwrap()).unwrap(), snapshot);
    (state.robots.count_enrolled() > 0).then_some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
