//! Uploads the spool over two lanes, each on its own connections.

mod answer_delays;
mod backlog;
mod connector;
mod link;
mod link_comparison;
mod live;
mod paced_stream;
mod position;
mod probes;
mod unknown_keys;

pub(crate) use backlog::run_backlog_lane;
pub(crate) use live::run_live_lane;
