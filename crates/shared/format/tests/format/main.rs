//! Tests of the record format through its public interface.

mod fixture;
mod invalid_segments;
mod round_trip;
mod vectors;
