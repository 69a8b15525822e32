//! One recorder node: its configuration and the assembly of its components. `cbb-http` serves its API.

mod attestation_client;
pub mod audit;
pub mod bootstrap;
mod case_host;
pub mod certificates;
pub mod config;
pub mod config_check;
mod confirmed_time;
pub mod credentials;
pub mod finding_scope;
pub mod findings;
pub mod founding_secret;
pub mod history;
pub mod identity;
pub mod import;
pub mod metrics;
mod node;
mod node_state;
pub mod operations;
pub mod pid_file;
pub mod process;
mod revocation_file;
pub mod revocations;
mod startup;
pub mod status;
mod trust_root;
mod webhook;

pub use attestation_client::InjectedHttpClient;
pub use credentials::create_node_credential;
pub use identity::{IdentityFile, NodeIdentity};
pub use node::Node;
pub use startup::StartError;
pub use trust_root::build_trust_root;
