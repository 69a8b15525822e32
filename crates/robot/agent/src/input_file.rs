//! Carries the inputs across a restart or a reboot, so that the span until one is open again is declared.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use cbb_client::CLOCK_START_TIME;
use cbb_platform::{Clock, Platform, SystemClock};
use serde::{Deserialize, Serialize};

use crate::relays::RelayNames;

const FILE_NAME: &str = "inputs.json";

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    clock_id: Option<String>,
    /// The monotonic time at which each input ended, or `None` if it is open.
    end_times: HashMap<String, Option<u64>>,
    /// The relays that the next boot of the operating system is expected to start.
    #[serde(default)]
    relays: RelayNames,
}

pub(crate) struct InputFile {
    path: PathBuf,
    clock_id: Option<String>,
}

impl InputFile {
    pub(crate) fn new(robot_directory: &Path) -> Self {
        Self { path: robot_directory.join(FILE_NAME), clock_id: SystemClock.read_monotonic_clock_id() }
    }

    /// Returns the monotonic time from which each input is missing, for an agent that starts at `start_time`,
    /// and after a reboot the expected relays.
    pub(crate) fn read_inputs(&self, start_time: u64) -> (HashMap<String, u64>, RelayNames) {
        let contents = std::fs::read(&self.path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        let Contents { clock_id, end_times, relays } = contents.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(path = ?self.path, %error, "cannot read the inputs of the previous run");
            }
            Contents::default()
        });
        let has_same_clock = clock_id.as_ref().zip(self.clock_id.as_ref()).map(|(stored, current)| stored == current);
        if has_same_clock == Some(false) {
            return (end_times.into_keys().map(|name| (name, CLOCK_START_TIME)).collect(), relays);
        }
        // An input that is still open ended in a crash, whose span is an unclean restart.
        let convert_time = |end_time: Option<u64>| has_same_clock.and(end_time).unwrap_or(start_time);
        (end_times.into_iter().map(|(name, end_time)| (name, convert_time(end_time))).collect(), RelayNames::new())
    }

    pub(crate) fn write_inputs(&self, end_times: HashMap<String, Option<u64>>, relays: RelayNames) {
        let contents = Contents { clock_id: self.clock_id.clone(), end_times, relays };
        let bytes = serde_json::to_vec(&contents).expect("all keys are strings");
        if let Err(error) = Platform::system().file_system.replace_file(&self.path, &bytes) {
            tracing::warn!(path = ?self.path, %error, "cannot save the inputs for the next run");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_the_end_of_an_input_across_a_crash_and_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let open_file =
            |clock_id: &str| InputFile { clock_id: Some(clock_id.into()), ..InputFile::new(directory.path()) };
        assert!(open_file("first").read_inputs(90).0.is_empty());
        open_file("first").write_inputs([("closed".into(), Some(40)), ("open".into(), None)].into(), RelayNames::new());
        assert_eq!(open_file("first").read_inputs(90).0, [("closed".into(), 40), ("open".into(), 90)].into());
        assert_eq!(Vec::from_iter(open_file("second").read_inputs(90).0.into_values()), [CLOCK_START_TIME; 2]);
        let file_without_clock_id = InputFile { clock_id: None, ..open_file("") };
        assert_eq!(file_without_clock_id.read_inputs(90).0["closed"], 90);
    }
}
