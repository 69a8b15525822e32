//! The format of cold objects, and reads of their extents. `cold` adds them to the store.

pub(crate) mod chunks;
pub(crate) mod object;
pub(crate) mod read;
pub(crate) mod tier;
