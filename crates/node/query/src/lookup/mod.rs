//! Searches of one stream's index on a replica, which find the entries that a query needs.

mod expired_holes;
pub(crate) mod expiry;
pub(crate) mod later_chains;
pub(crate) mod lookup_interrupt;
pub(crate) mod lost_ranges;
pub(crate) mod messages;
pub(crate) mod name_search;
pub(crate) mod observer_coverage;
mod pose_neighbours;
pub(crate) mod presence_proof;
pub(crate) mod record_search;
mod retained_search;
pub(crate) mod revoked_keys;
pub(crate) mod scope;
pub(crate) mod statements;
mod type_filter;
pub(crate) mod window_lookup;
pub(crate) mod window_search;
mod zone_search;
