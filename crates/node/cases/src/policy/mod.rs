//! The decisions about triggers and cases. Nothing here performs I/O or reads a clock.

mod gone_payloads;
mod holds;
mod match_time;
mod matching;
mod objects;
mod problems;
mod progress;
mod schedule;

pub use gone_payloads::{RECORDER_AUTHOR, create_gone_payload_note};
pub use holds::list_held_selections;
pub use match_time::{Match, TimeEstimate};
pub use matching::{BatchPlanner, MAX_CASES_PER_HOUR, MAX_OPEN_CASES_PER_SITE};
pub use objects::{BundleVersion, CASES_PREFIX, PART_BYTES, StoredVersion, format_case_prefix, group_paths};
pub use problems::list_problems;
pub use progress::{ReadOutcome, advance_progress};
pub use schedule::{Job, JobHistory, is_bundle_saved, list_jobs};
