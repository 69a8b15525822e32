//! Assembly of a node's components.

/// The running components of one node.
pub struct Node {}
