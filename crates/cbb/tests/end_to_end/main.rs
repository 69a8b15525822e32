//! Tests of the `cbb` binary against clusters of real node processes.

#![allow(clippy::disallowed_methods, reason = "runs only on a real machine")]

mod access;
mod agent;
mod audit_log;
mod bootstrap;
mod cases;
mod cluster;
mod export_images;
mod export_values;
mod harness;
mod history;
mod http;
mod ingest;
mod investigation;
mod known_issues;
mod login;
mod monitoring;
mod node_clock;
mod node_faults;
mod one_use_tokens;
mod operations;
mod output_files;
mod proxies;
mod recordings;
mod registry;
mod replay_inputs;
mod revocation;
mod robot_faults;
mod robot_session;
mod simulation;
mod site_scope;
mod stream;
mod suspension;
mod transparency;
