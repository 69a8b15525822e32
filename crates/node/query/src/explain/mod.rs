//! Explanations: the ancestors of one event, and the order of two events.

mod ancestor_loader;
pub(crate) mod ancestors;
mod caveats;
pub(crate) mod path_search;
pub(crate) mod question;
