//! The Raft log, vote and commit position, held in memory and in one journal file.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use serde::{Deserialize, Serialize};

use super::{Entry, LogId, Types, Vote};
use crate::journal::{Journal, JournalState};

/// The name of the log's file in the control directory.
pub(crate) const LOG_FILE_NAME: &str = "raft.log";
/// A message stops taking entries once their commands exceed this size.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most entries in one message.
const MAX_MESSAGE_ENTRIES: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(crate) enum LogRecord {
    Vote(Vote),
    Entry(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    /// All entries up to this one were applied, and may have been published.
    Applied(LogId),
    /// Discards all entries; the log continues after the given id.
    Reset(Option<LogId>),
}

#[derive(Default)]
pub(crate) struct Log {
    pub vote: Option<Vote>,
    /// The vote of the last leader that this node followed. Its log holds all applied entries.
    pub leader_vote: Option<Vote>,
    pub applied: Option<LogId>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

impl Log {
    pub fn get_last_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    pub fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(&index)
    }

    pub fn get_entry_id(&self, index: u64) -> Option<LogId> {
        self.entries.get(&index).map(|entry| entry.log_id)
    }

    /// Whether the log holds `id` or starts right after it.
    pub fn continues_from(&self, id: Option<LogId>) -> bool {
        self.purged == id || id.is_some_and(|id| self.entries.get(&id.index).is_some_and(|entry| entry.log_id == id))
    }

    /// Returns as many entries from index `start` to before `end` as fit into one message.
    pub fn read_message(&self, start: u64, end: u64) -> Vec<Entry> {
        let mut size = 0;
        let entries = self.entries.range(start..end.max(start)).map(|(_, entry)| entry).take_while(|entry| {
            let fits = size < MAX_MESSAGE_BYTES;
            if let EntryPayload::Normal(proposal) = &entry.payload {
                size += proposal.get_size();
            }
            fits
        });
        entries.take(MAX_MESSAGE_ENTRIES).cloned().collect()
    }
}

impl JournalState for Log {
    type Record = LogRecord;

    // An intact prefix is what an older disk would hold, and recovery covers that case.
    const HAS_INDEPENDENT_RECORDS: bool = false;

    fn apply(&mut self, record: LogRecord) {
        match record {
            LogRecord::Vote(vote) => {
                self.vote = Some(vote);
                if vote.committed {
                    self.leader_vote = Some(vote);
                }
            }
            LogRecord::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            LogRecord::TruncateAfter(id) => drop(self.entries.split_off(&id.next_index())),
            LogRecord::Purge(id) => {
                self.entries = self.entries.split_off(&(id.index + 1));
                self.purged = Some(id);
            }
            LogRecord::Applied(id) => self.applied = Some(id),
            LogRecord::Reset(id) => (self.entries, self.purged, self.applied) = (BTreeMap::new(), id, id),
        }
    }

    fn list_records(&self) -> Vec<LogRecord> {
        (self.leader_vote.into_iter().chain(self.vote).map(LogRecord::Vote))
            .chain(self.purged.map(LogRecord::Purge))
            .chain(self.entries.values().cloned().map(LogRecord::Entry))
            .chain(self.applied.map(LogRecord::Applied))
            .collect()
    }
}

/// Adapts the journal to openraft.
#[derive(Clone)]
pub(crate) struct LogStore(pub Arc<Journal<Log>>);

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let log = self.0.lock();
        let entries = log.entries.range((range.start_bound(), Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.0.lock().read_message(start, end))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.0.lock();
        Ok(LogState { last_purged_log_id: log.purged, last_log_id: log.get_last_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.append(LogRecord::Vote(*vote));
        self.0.sync().await;
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.0.lock().applied)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        entries.into_iter().for_each(|entry| self.0.append(LogRecord::Entry(entry)));
        self.0.call_when_durable(move || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.0.append(LogRecord::TruncateAfter(last_log_id));
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.0.append(LogRecord::Purge(log_id));
        Ok(())
    }
}
