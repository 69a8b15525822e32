//! One recorder node: its configuration, the assembly of its components, and
//! the HTTP API.

mod attestation_client;
pub mod audit;
pub mod bootstrap;
mod certificates;
pub mod config;
mod credentials;
mod findings;
mod history;
pub mod http;
mod identity;
mod metrics;
mod node;
pub mod operations;
pub mod pid_file;
pub mod process;
mod revocations;
mod status;
mod trust_root;
mod webhook;

pub use credentials::create_node_credential;
pub use identity::{IdentityFile, NodeIdentity};
pub use node::{Node, StartError};
pub use trust_root::build_trust_root;
