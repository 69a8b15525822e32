//! Which witnesses and timestamp authorities do not attest the leader's checkpoints, and which of the log's
//! own tasks keep failing.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_control_state::LogSettings;
use cbb_format::ShardId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The party name of the timestamp authority. A witness's name has no space.
pub(crate) const TIMESTAMP_AUTHORITY: &str = "the timestamp authority";
/// A party may give errors for this long, as while it restarts, before it counts as failing.
const ERROR_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The same for silence. A distant witness is waited for only once in 15 s.
const SILENCE_GRACE_PERIOD: Duration = Duration::from_secs(20);

/// For each party, the time of its first request since its last attestation, and the latest error.
#[derive(Default)]
pub(crate) struct Outages(Mutex<BTreeMap<String, (Instant, Option<String>)>>);

impl Outages {
    pub fn note_request(&self, party: &str) {
        self.0.lock().entry(party.to_owned()).or_insert_with(|| (Instant::now(), None));
    }

    pub fn note_error(&self, party: &str, cause: &str) {
        if let Some((_, latest_cause)) = self.0.lock().get_mut(party) {
            *latest_cause = Some(cause.to_owned());
        }
    }

    pub fn note_attestation(&self, party: &str) {
        self.0.lock().remove(party);
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Describes each failing party of `settings`.
    pub fn list_failures(&self, settings: &LogSettings) -> Vec<String> {
        let witnesses = settings.witnesses.iter().map(|witness| ("witness ", witness.key.name()));
        let parties = witnesses.chain(settings.timestamp_service.iter().map(|_| ("", TIMESTAMP_AUTHORITY)));
        let outages = self.0.lock();
        let describe = |(title, party)| {
            let (since, error) = outages.get(party)?;
            let (grace_period, cause) = match error {
                Some(error) => (ERROR_GRACE_PERIOD, error.as_str()),
                None => (SILENCE_GRACE_PERIOD, "it does not answer in time"),
            };
            (since.elapsed() > grace_period).then(|| {
                format!("{title}{party} has attested no checkpoint for {} s: {cause}", since.elapsed().as_secs())
            })
        };
        parties.filter_map(describe).collect()
    }
}

/// A task without which the log does not grow, or proves nothing new.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LogTask {
    /// Gives the leaves to the witness of this name.
    Reading(String),
    Sequencer,
    TreeBuilder(ShardId),
}

/// For each task of this node, the time of its first error since its last success, and the latest error.
#[derive(Default)]
pub(crate) struct TaskFailures(Mutex<BTreeMap<LogTask, (Instant, String)>>);

impl TaskFailures {
    pub fn note_result<T>(&self, task: LogTask, result: &Result<T, impl ToString>) {
        let Err(error) = result else { return self.clear_task(&task) };
        self.0.lock().entry(task).or_insert_with(|| (Instant::now(), String::new())).1 = error.to_string();
    }

    pub fn clear_task(&self, task: &LogTask) {
        self.0.lock().remove(task);
    }

    /// Describes each task that has failed for longer than an election takes.
    pub fn list_failures(&self) -> Vec<String> {
        let describe = |(task, (since, cause)): (&LogTask, &(Instant, String))| {
            let subject = match task {
                LogTask::Reading(name) => format!("witness {name} has read no leaves"),
                LogTask::Sequencer => "the transparency log has stopped".to_owned(),
                LogTask::TreeBuilder(shard) => format!("the transparency log of shard {shard} has stopped"),
            };
            (since.elapsed() > ERROR_GRACE_PERIOD)
                .then(|| format!("{subject} for {} s: {cause}", since.elapsed().as_secs()))
        };
        self.0.lock().iter().filter_map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LogError;

    #[tokio::test(start_paused = true)]
    async fn task_is_reported_only_while_it_keeps_failing() {
        let (failures, task) = (TaskFailures::default(), LogTask::TreeBuilder(ShardId(7)));
        let failure = Err::<(), _>(LogError::Corrupt("a test".to_owned()));
        failures.note_result(task.clone(), &failure);
        assert_eq!(failures.list_failures(), [""; 0]);
        tokio::time::advance(Duration::from_secs(6)).await;
        failures.note_result(task.clone(), &failure);
        let expected = "the transparency log of shard 7 has stopped for 6 s: the transparency log is corrupt: a test";
        assert_eq!(failures.list_failures(), [expected]);
        failures.note_result(task, &Ok::<_, LogError>(()));
        assert_eq!(failures.list_failures(), [""; 0]);
    }
}
