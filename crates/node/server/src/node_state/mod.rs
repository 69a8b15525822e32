//! The state that a [`Node`](crate::Node) keeps for its background tasks. Nothing here refers to the node.

pub(crate) mod archiver;
pub(crate) mod history;
pub(crate) mod samples;
pub(crate) mod uploads;
