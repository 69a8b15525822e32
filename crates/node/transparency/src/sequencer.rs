//! Appends rounds of entries to the log, on the Raft leader.
//!
//! A round is saved first and then committed if the log still has the size that it extends. Nodes
//! sign only committed heads, so two nodes that both believe to lead cannot sign two views.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_control_state::{
    Command, ControlState, FindingRecord, LogAdvance, PendingChange, RecordAddress, TransparencyCommand,
};
use cbb_format::ShardId;
use cbb_merkle::{Extension, Frontier, LogEntry};
use cbb_platform::Platform;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::LogError;
use crate::inbox::{Inbox, Submission};
use crate::log_service::{LogService, create_timer};
use crate::outages::ERROR_GRACE_PERIOD;
use crate::record_format::RecordBody;
use crate::rosters::{RosterLogger, RosterSource};

/// When a primary dies, its data waits this long twice (`journal/decisions/transparency-log.md`). A tick without entries costs nothing.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the findings of one round, and likewise its registry changes.
const MAX_DESCRIPTION_BYTES_PER_ROUND: usize = 1 << 20;
/// A larger change, such as a site's map, is logged as its digest.
const MAX_CHANGE_BYTES: usize = 16 << 10;

/// Consecutive entries of the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Round {
    /// The log before this round.
    pub start: Frontier,
    pub entries: Vec<LogEntry>,
    /// Where the bytes of each [`LogEntry::Roster`] are, by site id.
    pub(crate) rosters: BTreeMap<u32, RosterSource>,
    #[serde(skip)]
    extension: OnceLock<Extension>,
}

impl RecordBody for Round {
    const EVENT_TYPE: &'static str = "cbb.log.round.v1";
}

impl Round {
    /// Returns the tree nodes that this round completes.
    pub fn get_extension(&self) -> &Extension {
        self.extension.get_or_init(|| {
            Extension::new(self.start.clone(), self.entries.iter().map(LogEntry::compute_leaf_hash).collect())
        })
    }
}

/// Asks the leader to log the rosters in its next round, because an export waits for them.
#[derive(Serialize, Deserialize)]
pub(crate) struct RequestRosters;

impl Rpc for RequestRosters {
    const METHOD: &'static str = "log.request_rosters";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

pub(crate) fn start(log_service: &Arc<LogService>) {
    log_service.register(|log_service, submission: Submission| async move {
        log_service.inbox.lock().submissions.insert(submission.address.shard, submission);
    });
    log_service
        .register(|log_service, RequestRosters| async move { log_service.inbox.lock().are_rosters_requested = true });
    let context_of_task = log_service.clone();
    log_service.tasks.spawn(async move {
        let log_service = context_of_task;
        let (mut sequencer, mut failure_count) = (Sequencer::default(), 0);
        let mut timer = create_timer(ROUND_INTERVAL);
        let job = log_service.platform.jobs.register("log_sequencer", "the transparency log has stopped");
        let job = job.with_grace_period(ERROR_GRACE_PERIOD);
        loop {
            timer.tick().await;
            if !log_service.control.is_leader() {
                // Releases the state that it compares against.
                sequencer = Sequencer::default();
                job.clear_failure();
            } else if let Some(shard) = log_service.choose_log_shard(failure_count)
                && let Err(error) = job.run(append_round(&log_service, shard, &mut sequencer)).await
            {
                failure_count += usize::from(matches!(error, LogError::Save(_)));
                tracing::warn!(%error, "cannot extend the transparency log");
            }
        }
    });
}

async fn append_round(log_service: &LogService, shard: ShardId, sequencer: &mut Sequencer) -> Result<(), LogError> {
    let inbox = std::mem::take(&mut *log_service.inbox.lock());
    let (time_ns, state) = (log_service.get_time(), log_service.control.get_state());
    if state.transparency.is_suspended() {
        let command = Command::Transparency(log_service.create_resume_command(&state).await?);
        return Ok(log_service.control.propose(command).await.map(drop)?);
    }
    let save_round = |round| log_service.save_record(shard, &state.transparency.rounds, round);
    if let Some(command) = sequencer.prepare_round(&log_service.platform, &state, time_ns, inbox, save_round).await? {
        log_service.control.propose(command).await?;
    }
    Ok(())
}

/// What a leader remembers between its rounds.
#[derive(Default)]
pub struct Sequencer {
    roster_logger: RosterLogger,
}

impl Sequencer {
    /// Builds the round that extends the log of `state`, if there is anything to log, and passes it
    /// to `save_round`. Returns the command that commits it.
    pub async fn prepare_round<F: Future<Output = Result<RecordAddress, LogError>>>(
        &mut self,
        platform: &Platform,
        state: &Arc<ControlState>,
        time_ns: i64,
        Inbox { submissions, are_rosters_requested }: Inbox,
        save_round: impl FnOnce(Round) -> F,
    ) -> Result<Option<Command>, LogError> {
        let log = &state.transparency;
        let is_successor =
            |submission: &Submission| log.get_trees(submission.address.shard).get_latest() == submission.previous;
        let submissions: Vec<Submission> = submissions.into_values().filter(is_successor).collect();
        let findings = take_descriptions(
            (log.logged_finding_count..)
                .map_while(|index| state.findings.get_by_index(index))
                .map(|record| describe_finding(record)),
        );
        let changes = take_descriptions(log.pending_changes.iter().map(|change| describe_change(change.0, &change.1)));
        let (finding_count, change_count) = (findings.len(), changes.len());

        let mut entries: Vec<LogEntry> =
            submissions.iter().map(|submission| LogEntry::ShardRoot(submission.root)).collect();
        entries.extend(findings.into_iter().map(|description| LogEntry::Finding { description }));
        entries.extend(changes.into_iter().map(|description| LogEntry::RegistryChange { description }));
        let mut rosters = BTreeMap::new();
        if self.roster_logger.is_due(log, !entries.is_empty()) || are_rosters_requested {
            rosters = self.roster_logger.append_rosters(platform, state, time_ns, &mut entries).await;
        }
        if entries.is_empty() {
            return Ok(None);
        }

        let round = Round { start: Frontier::clone(&log.frontier), entries, rosters, extension: OnceLock::new() };
        let (frontier, has_rosters) = (round.get_extension().compute_frontier(), !round.rosters.is_empty());
        let address = save_round(round).await?;
        if has_rosters {
            self.roster_logger.record_saved_round(address);
        }
        let trees = submissions.iter().map(|submission| log.abbreviate_address(submission.address)).collect();
        let advance = LogAdvance {
            expected_size: log.frontier.get_size(),
            frontier,
            address,
            time_ns,
            trees,
            finding_count,
            change_count,
            has_rosters,
        };
        Ok(Some(Command::Transparency(TransparencyCommand::Advance(advance))))
    }
}

/// Returns the first of `descriptions` that fit one round.
fn take_descriptions(descriptions: impl Iterator<Item = String>) -> Vec<String> {
    let mut byte_count = 0;
    let has_capacity = |description: &String| {
        byte_count += description.len();
        byte_count <= MAX_DESCRIPTION_BYTES_PER_ROUND
    };
    descriptions.take_while(has_capacity).collect()
}

fn describe_finding(FindingRecord { id, finding, .. }: &FindingRecord) -> String {
    json!({
        "id": id,
        "kind": finding.kind,
        "robot": finding.robot,
        "chain": finding.chain,
        "sequences": finding.sequences,
        "other_robot": finding.other_robot,
        "blames_robot": finding.blames_robot,
        "detail": finding.detail,
        "reported_at": finding.reported_at,
        "evidence_sha256": cbb_crypto::sha256(&[&finding.evidence]),
    })
    .to_string()
}

fn describe_change(version: u64, change: &PendingChange) -> String {
    let description = match change {
        PendingChange::Command(command) => json!({"version": version, "command": command}),
        PendingChange::LogSettings(text) => json!({"version": version, "log_settings": text}),
        PendingChange::Restoration => json!({"version": version, "log_settings": "suspended the log for a restore"}),
    };
    match description.to_string() {
        text if text.len() <= MAX_CHANGE_BYTES => text,
        text => json!({"version": version, "sha256": cbb_crypto::sha256(&[text.as_bytes()])}).to_string(),
    }
}
