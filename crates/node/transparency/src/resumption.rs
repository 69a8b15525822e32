//! Finds the head from which a restored log continues.
//!
//! The restored control state can be older or newer than the records that the archive and the disks still have.
//! So the leader takes the latest round that survives, with the trees and attestations that belong to it.
//! After a rollback the rounds have two branches, and it takes the one that the witnesses cosigned.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{
    AttestationKind, ControlState, History, RecordAddress, RecordLink, SurvivingHead, TransparencyCommand,
};
use cbb_format::{NANOSECONDS_PER_SECOND, RobotId, SequenceRange, ShardId};
use cbb_merkle::{Checkpoint, LogEntry, Note};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::StoreError;
use serde::{Deserialize, Serialize};

use crate::LogError;
use crate::cosignatures::AttestedCheckpoint;
use crate::error::skip_lost;
use crate::log_reader::LogReader;
use crate::log_service::LogService;
use crate::record_format::{Record, RecordBody};
use crate::records::{decode_entry, decode_payload};
use crate::sequencer::Round;
use crate::shard_tree::ShardTree;

const SCAN_TIMEOUT: Duration = Duration::from_secs(120);
/// A scan reads this many of a shard's latest chains. Earlier records are reached through links.
const SCANNED_CHAIN_COUNT: usize = 8;
const SCANNED_RECORDS_PER_CHAIN: u64 = 512;
const SCAN_PAGE_BYTES: usize = 8 << 20;
/// How many rounds from about a tree's time are searched for its root.
const MAX_ROOT_SEARCH_ROUNDS: usize = 64;
/// How many of a history's last cosignatures are tried. Their rounds can be lost.
const MAX_COSIGNATURE_SEARCH_RECORDS: usize = 64;
/// A finding that is this much older than a round is taken to be logged.
const FINDING_DELAY_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;

/// Names one skip list of the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum HistoryKind {
    Rounds,
    Trees(ShardId),
    Cosignatures,
    Timestamps,
}

type LastRecords = Vec<(HistoryKind, RecordAddress)>;

/// Asks an up-to-date replica for the last record of each kind in the latest chains of the recorder `robot`.
#[derive(Serialize, Deserialize)]
struct ListLastRecords {
    shard: ShardId,
    robot: RobotId,
    version: u64,
}

impl Rpc for ListLastRecords {
    const METHOD: &'static str = "log.list_last_records";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<LastRecords, String>;
}

pub(crate) fn start(log_service: &Arc<LogService>) {
    log_service.register(|log_service, ListLastRecords { shard, robot, version }| async move {
        if log_service.control.get_state().version < version || !log_service.replica.is_up_to_date(shard) {
            return Err(format!("node {} is recovering", log_service.mesh.get_node_id()));
        }
        log_service.scan_chains(shard, robot).await.map_err(|error| error.to_string())
    });
}

fn classify_record(segment: bytes::Bytes, address: RecordAddress) -> Option<HistoryKind> {
    let (event_type, payload) = decode_entry(segment, address).ok()?;
    Some(match event_type.as_str() {
        Round::EVENT_TYPE => HistoryKind::Rounds,
        name if name == ShardTree::EVENT_TYPE || ShardTree::PREVIOUS_EVENT_TYPES.contains(&name) => {
            HistoryKind::Trees(address.shard)
        }
        other if decode_payload::<AttestedCheckpoint>(other, &payload).ok()?.0.token.is_empty() => {
            HistoryKind::Cosignatures
        }
        _ => HistoryKind::Timestamps,
    })
}

/// A record that may or may not belong to a given log.
trait Positioned: RecordBody {
    /// Returns the `log_position` and `time_ns` of the record's link, if it belongs to the log of `reader`.
    /// `link` is the one that a later record has to it.
    async fn find_position(
        &self,
        reader: &mut LogReader<'_>,
        link: Option<RecordLink>,
    ) -> Result<Option<(u64, i64)>, LogError>;
}

impl Positioned for Round {
    /// The log gets a new origin, so it may also continue from a round that was never committed.
    async fn find_position(
        &self,
        _: &mut LogReader<'_>,
        _: Option<RecordLink>,
    ) -> Result<Option<(u64, i64)>, LogError> {
        let get_time = |entry: &LogEntry| match entry {
            LogEntry::ShardRoot(root) => root.time_ns,
            LogEntry::Roster(commitment) => commitment.time_ns,
            _ => 0,
        };
        Ok(self.entries.iter().map(get_time).max().map(|time_ns| (self.get_extension().get_indexes().end, time_ns)))
    }
}

impl Positioned for ShardTree {
    async fn find_position(
        &self,
        reader: &mut LogReader<'_>,
        link: Option<RecordLink>,
    ) -> Result<Option<(u64, i64)>, LogError> {
        let is_reached = |round: &RecordLink| match link {
            Some(link) => round.log_position > link.log_position,
            None => round.time_ns >= self.time_ns.saturating_sub(NANOSECONDS_PER_SECOND),
        };
        let (mut next_round, root) = (reader.find_round(is_reached).await?, LogEntry::ShardRoot(self.get_root()));
        for _ in 0..MAX_ROOT_SEARCH_ROUNDS {
            let Some(round) = next_round else { break };
            let indexes = round.get_extension().get_indexes();
            if let Some(offset) = round.entries.iter().position(|entry| *entry == root) {
                return Ok(Some((indexes.start + offset as u64, self.time_ns)));
            }
            next_round = reader.find_round(|later| later.log_position > indexes.end).await?;
        }
        Ok(None)
    }
}

impl Positioned for AttestedCheckpoint {
    async fn find_position(
        &self,
        reader: &mut LogReader<'_>,
        _: Option<RecordLink>,
    ) -> Result<Option<(u64, i64)>, LogError> {
        let checkpoint = self.note.parse::<Note>().and_then(|note| note.text.parse::<Checkpoint>());
        let Checkpoint { origin, size, root } = checkpoint.map_err(|error| LogError::Corrupt(error.to_string()))?;
        let log = &reader.state.transparency;
        let is_trusted = log.settings.keys.iter().any(|key| key.verifier_key.name() == origin);
        let round =
            reader.log_service.find_first_record::<Round>(&log.rounds, |link| link.log_position >= size).await?;
        let round =
            round.filter(|(_, round)| is_trusted && round.get_extension().compute_frontier().compute_root() == root);
        Ok(round.map(|(link, _)| (size, link.time_ns)))
    }
}

/// Chooses among the histories that the restored state and the surviving records name.
struct HeadSearch<'a> {
    reader: LogReader<'a>,
    last_records: LastRecords,
}

impl HeadSearch<'_> {
    async fn read_surviving<T: RecordBody>(&self, address: RecordAddress) -> Result<Option<Arc<Record<T>>>, LogError> {
        skip_lost(self.reader.log_service.read_record(address).await)
    }

    fn list_last_addresses(&self, kind: HistoryKind) -> Vec<RecordAddress> {
        self.last_records.iter().filter(|(other, _)| *other == kind).map(|(_, address)| *address).collect()
    }

    fn set_rounds(&mut self, rounds: &History) {
        let mut state = self.reader.state.clone();
        Arc::make_mut(&mut state).transparency.rounds = Arc::new(rounds.clone());
        self.reader = LogReader::new(self.reader.log_service, state);
    }

    /// Returns the most recent rounds among those that have the most recently cosigned one. What only other rounds
    /// have is logged again, and would lose the time at which it was witnessed. Also returns whether other rounds are later.
    async fn select_rounds(&mut self) -> Result<(History, bool), LogError> {
        let log = self.reader.state.transparency.clone();
        let mut histories = self.list_histories::<Round>(HistoryKind::Rounds, &log.rounds, u64::MAX).await?;
        // An earlier restore can have left rounds with higher positions, which its log did not continue.
        histories.sort_by_key(|history| history.get_latest().map(|link| (link.time_ns, link.number)));
        histories.reverse();
        let mut addresses = self.list_last_addresses(HistoryKind::Cosignatures);
        addresses.extend(log.get_attestations(AttestationKind::Cosignatures).get_latest().map(|link| link.address));
        let mut matches = Vec::new();
        for address in addresses {
            matches.extend(self.find_cosigned_rounds(&histories, address).await?);
        }
        let latest = matches.into_iter().max_by_key(|&(time_ns, index)| (time_ns, Reverse(index)));
        let index = latest.map_or(0, |(_, index)| index);
        Ok((histories.swap_remove(index), index > 0))
    }

    /// Returns the time of each shard's latest surviving tree, whichever branch of the log has it.
    async fn list_tree_times(&self) -> Result<BTreeMap<ShardId, i64>, LogError> {
        let mut times = BTreeMap::new();
        for &(kind, address) in &self.last_records {
            if let HistoryKind::Trees(shard) = kind
                && let Some(tree) = self.read_surviving::<ShardTree>(address).await?
            {
                let time = times.entry(shard).or_insert(i64::MIN);
                *time = tree.time_ns.max(*time);
            }
        }
        Ok(times)
    }

    /// Returns the time of the last round that the cosignatures up to `address` cover, and the index of the first of
    /// `histories` that has it.
    async fn find_cosigned_rounds(
        &mut self,
        histories: &[History],
        mut address: RecordAddress,
    ) -> Result<Option<(i64, usize)>, LogError> {
        for _ in 0..MAX_COSIGNATURE_SEARCH_RECORDS {
            let Some(record) = self.read_surviving::<AttestedCheckpoint>(address).await? else { break };
            for (index, rounds) in histories.iter().enumerate() {
                self.set_rounds(rounds);
                let position = skip_lost(record.body.find_position(&mut self.reader, None).await)?.flatten();
                if let Some((_, time_ns)) = position {
                    return Ok(Some((time_ns, index)));
                }
            }
            let Some(previous) = record.history.get_latest() else { break };
            address = previous.address;
        }
        Ok(None)
    }

    /// Returns the longest of [`Self::list_histories`].
    async fn select_history<T: Positioned>(
        &mut self,
        kind: HistoryKind,
        restored: &History,
        end_position: u64,
    ) -> Result<History, LogError> {
        let histories = self.list_histories::<T>(kind, restored, end_position).await?.into_iter();
        Ok(histories.max_by_key(|history| history.get_latest().map(|link| link.log_position)).unwrap_or_default())
    }

    /// Returns at least one history of `kind`. Each is empty, or ends with a surviving record of the log before
    /// `end_position`.
    async fn list_histories<T: Positioned>(
        &mut self,
        kind: HistoryKind,
        restored: &History,
        end_position: u64,
    ) -> Result<Vec<History>, LogError> {
        let mut histories = vec![self.truncate_history::<T>(restored.clone(), end_position).await?];
        for address in self.list_last_addresses(kind) {
            let Some(record) = self.read_surviving::<T>(address).await? else { continue };
            let mut history = record.history.clone();
            match skip_lost(record.body.find_position(&mut self.reader, None).await)?.flatten() {
                Some((log_position, time_ns)) => history.push(address, log_position, time_ns),
                None => history = self.truncate_history::<T>(history, end_position).await?,
            }
            histories.push(history);
        }
        Ok(histories)
    }

    async fn truncate_history<T: Positioned>(
        &mut self,
        mut history: History,
        end_position: u64,
    ) -> Result<History, LogError> {
        while let Some(link) = history.get_latest() {
            match self.read_surviving::<T>(link.address).await? {
                Some(record) if link.log_position < end_position => {
                    if skip_lost(record.body.find_position(&mut self.reader, Some(link)).await)?.flatten().is_some() {
                        break;
                    }
                    history.pop_link();
                }
                record => {
                    history.pop_link();
                    if let Some(record) = record.filter(|_| history.get_log_position() < end_position) {
                        history = record.history.clone();
                    }
                }
            }
        }
        Ok(history)
    }
}

impl LogService {
    async fn scan_chains(&self, shard: ShardId, robot: RobotId) -> Result<LastRecords, StoreError> {
        let (mut chains, logs) = (Vec::new(), self.control.get_state().imports.logs.clone());
        // The trees in a relocated chain belong to another shard.
        let is_relocated = |chain| logs.get_location(&chain).is_some_and(|location| location.is_relocated);
        for status in self.store.list_streams(robot).into_iter().filter(|status| !is_relocated(status.key.chain)) {
            let Some(last) = status.ranges.last().map(|range| range.sequences.last) else { continue };
            let page = self.store.read_metadata(&status.key, SequenceRange::new(last, last), usize::MAX).await?;
            chains.push((page.records.last().map(|record| record.summary.last.wall_time), status.key, last));
        }
        chains.sort_unstable();
        let mut found = Vec::new();
        for (_, stream, last) in chains.into_iter().rev().take(SCANNED_CHAIN_COUNT) {
            let (mut next_sequence, mut last_records) =
                (Some(last.saturating_sub(SCANNED_RECORDS_PER_CHAIN)), BTreeMap::new());
            while let Some(first) = next_sequence {
                let page = self.store.read_records(&stream, SequenceRange::new(first, last), SCAN_PAGE_BYTES).await?;
                next_sequence = page.next_sequence;
                let classify_page = move || {
                    let mut kinds = Vec::new();
                    for record in page.records {
                        let sequences = record.get_summary().range.sequences;
                        for sequence in sequences.first.max(first)..=sequences.last {
                            let address = RecordAddress { shard, chain: stream.chain, sequence };
                            kinds.extend(classify_record(record.segment.clone(), address).map(|kind| (kind, address)));
                        }
                    }
                    kinds
                };
                last_records.extend(self.platform.run_blocking(WorkClass::Query, classify_page).await);
            }
            found.extend(last_records);
        }
        Ok(found)
    }

    async fn list_last_records(
        &self,
        state: &ControlState,
        shard: &cbb_control_state::Shard,
    ) -> Result<LastRecords, LogError> {
        let request = ListLastRecords { shard: shard.id, robot: shard.recorder_robot, version: state.version };
        let mut result = Ok(Vec::new());
        for node in shard.list_nodes() {
            if self.control.is_declared_lost(node) {
                continue;
            }
            let response = match self.control.is_node_live(node) {
                true => self.mesh.call(node, &request, SCAN_TIMEOUT).await.map_err(|error| error.to_string()).flatten(),
                false => Err(format!("node {node} is down")),
            };
            result =
                response.map_err(|cause| LogError::Suspended(format!("shard {} has not recovered: {cause}", shard.id)));
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Returns the command that continues the suspended log of `state` from its surviving head.
    pub async fn create_resume_command(&self, state: &Arc<ControlState>) -> Result<TransparencyCommand, LogError> {
        let scans = Vec::from_iter(state.shards.iter().map(|shard| self.list_last_records(state, shard)));
        let last_records = futures::future::try_join_all(scans).await?.concat();
        if state.is_being_restored() {
            return Err(LogError::Suspended("a disk may still return a shard with later records".to_owned()));
        }
        let (log, mut search) =
            (&state.transparency, HeadSearch { reader: LogReader::new(self, state.clone()), last_records });
        let (rounds, has_later_branch) = search.select_rounds().await?;
        let frontier = match rounds.get_latest() {
            Some(link) => self.read_record::<Round>(link.address).await?.get_extension().compute_frontier(),
            None => Default::default(),
        };
        search.set_rounds(&rounds);

        let (size, mut trees) = (frontier.get_size(), Vec::new());
        for shard in Vec::from_iter(state.shards.iter().map(|shard| shard.id)) {
            trees.push((
                shard,
                search.select_history::<ShardTree>(HistoryKind::Trees(shard), &log.get_trees(shard), size).await?,
            ));
        }
        let [cosignatures, timestamps] =
            [AttestationKind::Cosignatures, AttestationKind::Timestamp].map(|kind| log.get_attestations(kind));
        let cosignatures =
            search.select_history::<AttestedCheckpoint>(HistoryKind::Cosignatures, cosignatures, size + 1).await?;
        let timestamps =
            search.select_history::<AttestedCheckpoint>(HistoryKind::Timestamps, timestamps, size + 1).await?;

        let mut logged_finding_count = log.logged_finding_count;
        let is_reached = |link: &RecordLink| link.log_position >= log.rounds.get_log_position();
        let reached = skip_lost(self.find_first_record::<Round>(&rounds, is_reached).await)?.flatten();
        // Findings that only the restored rounds have are logged again.
        if reached.map(|(link, _)| link.address) != log.rounds.get_latest().map(|link| link.address) {
            let cutoff = rounds.get_latest().map_or(i64::MIN, |link| link.time_ns.saturating_sub(FINDING_DELAY_NS));
            let findings = (0..logged_finding_count).map_while(|index| state.findings.get_by_index(index));
            logged_finding_count = findings.take_while(|record| record.finding.reported_at < cutoff).count();
        }
        let head = Box::new(SurvivingHead { frontier, rounds, trees, cosignatures, timestamps, logged_finding_count });
        Ok(match has_later_branch {
            true => TransparencyCommand::ResumeEarlierBranch { head, tree_times: search.list_tree_times().await? },
            false => TransparencyCommand::Resume(head),
        })
    }
}
