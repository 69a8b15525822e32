//! Tests of evaluation, bundles and the verifier, on chains built entry by entry.

mod bundle;
mod evaluation;
mod first_start;
mod incident;
mod intervals;
mod location;
mod parts;
mod random_fleet;
mod recorder;
mod robot;
mod service;
mod suspension;
mod tampering;
mod unanchored;
mod vectors;
mod watermarks;
mod zone_names;

const MILLISECOND: i64 = 1_000_000;
const SECOND: i64 = 1000 * MILLISECOND;
/// 2027-01-15T08:00:00Z, the time at which the test robots are enrolled.
const START: i64 = 1_800_000_000 * SECOND;

/// Returns the time `milliseconds` after [`START`].
const fn at(milliseconds: i64) -> i64 {
    START + milliseconds * MILLISECOND
}
