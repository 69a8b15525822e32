//! One attempt at a query: it loads what the evaluators request, and assembles the answer.

pub(crate) mod context;
pub(crate) mod deferred_payloads;
mod gather;
pub(crate) mod loader;
#[cfg(test)]
mod prefetch_tests;
pub(crate) mod session;
pub(crate) mod streaming;
pub(crate) mod timing;
