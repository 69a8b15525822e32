//! Calls to the replicas of a shard: quorums, hedging and errors. The requests themselves are defined where they are used.

pub(crate) mod busy_replicas;
pub(crate) mod cluster;
pub(crate) mod hedge;
pub(crate) mod query_cores;
pub(crate) mod reconcile;
pub(crate) mod replica_client;
pub(crate) mod service_error;
pub(crate) mod shard_client;
pub(crate) mod shard_request;
