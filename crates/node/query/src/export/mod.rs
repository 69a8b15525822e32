//! Bundles: their evidence and log proofs, and the parts that a client fetches from the replicas.

mod alignment;
mod bundle_body;
mod early_proofs;
pub(crate) mod evidence;
pub(crate) mod parts;
mod proof_source;
mod scope_filter;
pub(crate) mod seal_proofs;
mod stranded_branches;
mod tickets;
