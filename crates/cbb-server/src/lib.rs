//! One recorder node: its configuration, the assembly of its components, and
//! the HTTP API.

pub mod http;
mod node;

pub use node::Node;
