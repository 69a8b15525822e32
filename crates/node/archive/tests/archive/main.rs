//! Tests of the codec, and of passes on one store. `crates/cbb/tests` has those on whole clusters.

mod bad_sectors;
mod codec;
mod expiry_set;
mod faulty_store;
mod forks;
mod full_store;
mod lagging_import;
mod losses;
mod passes;
mod retention;
mod single_node;
