//! Gives the log to the witnesses that read the leaves, and collects their statements, on the Raft leader.
//!
//! One task for each witness follows the checkpoints that the witness has cosigned. The statements wait in memory
//! for the next record of cosignatures, which also says how far each witness has read. A new leader continues there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Witness};
use cbb_format::PublicKey;
use cbb_merkle::reading::{EntryBatch, READ_ENTRIES_PATH, ReadRequest, ReadResponse};
use cbb_merkle::{Note, SignedStatement, Statement, parse_log_scope};
use cbb_platform::{TaskGroup, WorkClass};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::batch_sizing::BatchSizing;
use crate::cosignatures::Reading;
use crate::entry_batches::BatchBuilder;
use crate::http_client::HttpResponse;
use crate::log_service::LogService;
use crate::outages::ERROR_GRACE_PERIOD;

/// How long a record of cosignatures waits for the statements of a witness that has kept up so far.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A task pauses while this many of its statements are in no record.
const MAX_PENDING_STATEMENTS: usize = 16_384;
/// A new witness reads a log from its start if that adds at most this many entries, so that none is unchecked.
const MAX_EARLIER_ENTRIES: u64 = 1024;

/// What a task is to read.
#[derive(Clone)]
struct Target {
    state: Arc<ControlState>,
    witness: Witness,
    /// The head of `state`, with the witness's cosignature.
    note: Note,
}

/// What a task has read.
#[derive(Default)]
struct Progress {
    /// The index of the next entry, unless that is yet to be agreed with the witness.
    size: Option<u64>,
    baseline: Option<SignedStatement>,
    /// The statements about the entries from the last record's size to `size`.
    statements: Vec<(u64, SignedStatement)>,
    /// Whether records do not wait for this task, and so lack the statements about their last entries.
    is_behind: bool,
}

struct Feed {
    target: watch::Sender<Target>,
    progress: watch::Sender<Progress>,
    /// Dropping it ends the task.
    _tasks: TaskGroup,
}

/// The tasks of one term of leadership, by [`cbb_merkle::VerifierKey::format_signer`].
#[derive(Default)]
pub(crate) struct Feeds(BTreeMap<String, Feed>);

impl Feeds {
    pub fn has_task(&self, witness: &Witness) -> bool {
        self.0.contains_key(&witness.key.format_signer())
    }

    /// Has the witnesses that cosigned `note`, the head of `state`, read up to that head. Returns the readings
    /// for the next record, which continue those of the latest one, `recorded`.
    pub async fn collect_readings(
        &mut self,
        log_service: &Arc<LogService>,
        state: &Arc<ControlState>,
        note: &Note,
        mut recorded: BTreeMap<String, Reading>,
    ) -> BTreeMap<String, Reading> {
        let readers = state.transparency.settings.witnesses.iter().filter(|witness| witness.key.reads_leaves());
        let readers = BTreeMap::from_iter(readers.map(|witness| (witness.key.format_signer(), witness)));
        self.0.retain(|signer, _| readers.contains_key(signer));
        let mut awaited = Vec::new();
        for (signer, witness) in readers {
            if note.signatures.iter().any(|line| line.names_key(&witness.key)) {
                let target = Target { state: state.clone(), witness: witness.clone(), note: note.clone() };
                let feed = self.0.entry(signer.clone()).or_insert_with(|| Feed::start(log_service, target.clone()));
                feed.discard_recorded(recorded.get(&signer));
                feed.target.send_replace(target);
                awaited.push(feed.progress.clone());
            }
        }
        let (size, deadline) = (Some(state.transparency.frontier.get_size()), Instant::now() + STATEMENT_TIMEOUT);
        for progress in &awaited {
            let _ = timeout_at(deadline, progress.subscribe().wait_for(|state| state.is_behind || state.size >= size))
                .await;
        }
        awaited.iter().for_each(|progress| progress.send_modify(|progress| progress.is_behind = progress.size < size));
        for (signer, feed) in &self.0 {
            feed.discard_recorded(recorded.get(signer));
            let progress = feed.progress.borrow();
            if let (Some(size), Some(baseline)) = (progress.size, progress.baseline.clone()) {
                recorded.insert(signer.clone(), Reading { size, baseline, statements: progress.statements.clone() });
            }
        }
        recorded
    }
}

impl Feed {
    fn start(log_service: &Arc<LogService>, target: Target) -> Self {
        let (target, progress, tasks) = (watch::Sender::new(target), watch::Sender::default(), TaskGroup::default());
        tasks.spawn(run_feed(log_service.clone(), target.subscribe(), progress.clone()));
        Self { target, progress, _tasks: tasks }
    }

    fn discard_recorded(&self, recorded: Option<&Reading>) {
        let Some(recorded) = recorded else { return };
        self.progress.send_modify(|progress| {
            progress.statements.retain(|(index, _)| *index >= recorded.size);
            progress.size = progress.size.max(Some(recorded.size));
            progress.baseline.get_or_insert_with(|| recorded.baseline.clone());
        });
    }
}

async fn run_feed(
    log_service: Arc<LogService>,
    mut targets: watch::Receiver<Target>,
    progress: watch::Sender<Progress>,
) {
    let consequence = format!("witness {} has read no leaves", targets.borrow().witness.key.name());
    let job = log_service.platform.jobs.register("witness_reading", consequence).with_grace_period(ERROR_GRACE_PERIOD);
    let (mut builder, mut changes) = (BatchBuilder::default(), progress.subscribe());
    loop {
        let _ = changes.wait_for(|progress| progress.statements.len() < MAX_PENDING_STATEMENTS).await;
        let (target, first_index) = (targets.borrow_and_update().clone(), progress.borrow().size);
        if first_index >= Some(target.state.transparency.frontier.get_size()) {
            if targets.changed().await.is_err() {
                return;
            }
            continue;
        }
        let result = job.run(read_next_entries(&log_service, &mut builder, &target, first_index)).await;
        let Ok((size, response)) = result else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        progress.send_modify(|progress| {
            // Another leader's record can have passed `first_index` meanwhile.
            let is_new = |(index, _): &(u64, _)| Some(*index) >= progress.size;
            progress.statements.extend(Vec::from_iter(response.statements.into_iter().filter(is_new)));
            (progress.size, progress.baseline) = (progress.size.max(Some(size)), Some(response.baseline));
            // Only a larger log gets another record.
            log_service.inbox.lock().are_rosters_requested |= progress.is_behind;
            if first_index.is_some() {
                progress.is_behind = size < target.state.transparency.frontier.get_size();
            }
        });
    }
}

/// Sends the next batch, or without a `first_index` asks where to start. Returns the index after the batch.
async fn read_next_entries(
    log_service: &LogService,
    builder: &mut BatchBuilder,
    target: &Target,
    first_index: Option<u64>,
) -> Result<(u64, ReadResponse), String> {
    let log = &target.state.transparency;
    let Some(first_index) = first_index else {
        let response = send_request(log_service, target, None, &mut builder.sizing).await?;
        return Ok((choose_first_index(&response, log.settings.get_origin()).min(log.frontier.get_size()), response));
    };
    let batch =
        builder.build_batch(log_service, &target.state, first_index).await.map_err(|error| error.to_string())?;
    if batch.entries.is_empty() {
        return Ok((log.frontier.get_size(), send_request(log_service, target, None, &mut builder.sizing).await?));
    }
    let size = batch.start.get_size() + batch.entries.len() as u64;
    Ok((size, send_request(log_service, target, Some(batch), &mut builder.sizing).await?))
}

/// Returns where to start with a witness of which no record says how far it has read.
fn choose_first_index(response: &ReadResponse, origin: &str) -> u64 {
    let Statement::Baseline { sizes } = &response.baseline.statement else { return response.read_size };
    let baseline_size = sizes.iter().find(|(name, _)| name == origin).map_or(0, |(_, size)| *size);
    let next_index = baseline_size.max(response.read_size);
    [0, baseline_size].into_iter().find(|start| next_index - start <= MAX_EARLIER_ENTRIES).unwrap_or(next_index)
}

async fn send_request(
    log_service: &LogService,
    target: &Target,
    batch: Option<EntryBatch>,
    sizing: &mut BatchSizing,
) -> Result<ReadResponse, String> {
    let (request, settings) =
        (ReadRequest { note: target.note.to_string(), batch }, &target.state.transparency.settings);
    let (signers, scope) =
        (settings.keys.iter().filter_map(|key| key.get_signer()), parse_log_scope(settings.get_origin()));
    let (signers, scope, key) = (Vec::from_iter(signers), scope.to_owned(), target.witness.key.clone());
    let body = log_service.platform.run_blocking(WorkClass::Reserved, move || request.encode(&signers)).await;
    let url = format!("{}/{READ_ENTRIES_PATH}", target.witness.url.trim_end_matches('/'));
    let (body_bytes, start) = (body.len() as u64, Instant::now());
    let duration = sizing.get_timeout(body_bytes);
    let response = timeout(duration, log_service.http.post_confidential(&url, PublicKey(*key.public_key()), body));
    let response =
        response.await.unwrap_or_else(|_| Err(format!("no response to {body_bytes} bytes within {duration:?}")));
    let body = response.and_then(HttpResponse::into_body).inspect_err(|_| sizing.record_failure())?;
    sizing.record_success(body_bytes, start.elapsed());
    let decode_response = move || {
        let response: ReadResponse =
            postcard::from_bytes(&body).map_err(|error| format!("invalid response: {error}"))?;
        // An invalid statement would make every bundle that has it invalid.
        let is_valid = (response.statements.iter().map(|(_, statement)| statement).chain([&response.baseline]))
            .all(|statement| statement.key_id == key.compute_key_id() && statement.is_signed_by(&key, &scope));
        is_valid.then_some(response).ok_or_else(|| "the response has a statement with an invalid signature".to_owned())
    };
    log_service.platform.run_blocking(WorkClass::Reserved, decode_response).await
}
