//! Has the log's head cosigned by witnesses and timestamped, on the Raft leader. A slow or
//! unreachable outside party delays only its own attestations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::{AttestationKind, Command, ControlState, TimestampService, TransparencyCommand, Witness};
use cbb_format::{Finding, FindingKind};
use cbb_merkle::witness::{ADD_CHECKPOINT_PATH, AddCheckpoint};
use cbb_merkle::{Note, NoteSignature, build_timestamp_request, extract_timestamp_token};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::LogError;
use crate::cosignatures::AttestedCheckpoint;
use crate::log_reader::{LogReader, sign_head};
use crate::log_service::LogService;
use crate::outages::TIMESTAMP_AUTHORITY;
use crate::readings::Feeds;

const WITNESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long other witnesses may still answer after the threshold is met.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(300);
/// The same once in each [`SLOW_ROUND_INTERVAL`], so that a distant witness is not always left out.
const SLOW_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
const SLOW_ROUND_INTERVAL: Duration = Duration::from_secs(15);
/// After this long without a new checkpoint, the witnesses are asked again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The delay after a failed timestamp request doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MAX_TOKEN_BYTES: usize = 64 << 10;
/// The limit of [`HttpClient::post_confidential`].
pub const MAX_CONFIDENTIAL_RESPONSE_BYTES: usize = cbb_merkle::reading::MAX_MESSAGE_BYTES;

pub(crate) fn start(log_service: &Arc<LogService>) {
    for kind in [AttestationKind::Cosignatures, AttestationKind::Timestamp] {
        let attester = Attester {
            log_service: log_service.clone(),
            kind,
            witness_sizes: Mutex::default(),
            slow_round_at: Mutex::default(),
            warned_at: Mutex::default(),
        };
        log_service.tasks.spawn(attester.run());
    }
}

struct Attester {
    log_service: Arc<LogService>,
    kind: AttestationKind,
    /// The size that each witness, by name, last cosigned or reported.
    witness_sizes: Mutex<BTreeMap<String, u64>>,
    /// When stragglers were last given [`SLOW_STRAGGLER_TIMEOUT`].
    slow_round_at: Mutex<Option<Instant>>,
    /// When each outside party's failure was last logged.
    warned_at: Mutex<BTreeMap<String, Instant>>,
}

impl Attester {
    async fn run(self) {
        let control = &self.log_service.control;
        let (mut states, mut failure_count, mut feeds) = (control.subscribe(), 0, Feeds::default());
        let job =
            self.log_service.platform.jobs.register("log_attestation", "recording attested checkpoints has failed");
        loop {
            let work = async { states.wait_for(|state| self.has_work(state)).await.map(|state| state.clone()) };
            let state = tokio::select! {
                biased;
                state = work => state,
                () = self.wait_for_absent_witness(&mut feeds), if self.kind == AttestationKind::Cosignatures => continue,
            };
            let Ok(state) = state else { return };
            let service = state.transparency.settings.timestamp_service.clone();
            let delay = if control.is_leader() {
                self.attest_head(state, failure_count, &mut feeds).await
            } else {
                feeds = Feeds::default();
                *self.log_service.witness_outage_start.lock() = None;
                self.log_service.outages.clear();
                Ok(RETRY_DELAY)
            };
            job.record_result(&delay);
            let delay = delay.unwrap_or_else(|error| {
                failure_count += usize::from(matches!(error, LogError::Save(_)));
                tracing::warn!(%error, "cannot record an attested checkpoint");
                RETRY_DELAY
            });
            // The delay can be the interval of timestamp settings that have been replaced since.
            let change = states.wait_for(|state| state.transparency.settings.timestamp_service != service);
            let _ = timeout(delay, change).await;
            if !self.has_work(&control.get_state()) {
                job.clear_failure();
            }
        }
    }

    /// Waits until a witness that missed the latest checkpoint answers, and then has the log extended.
    /// An idle log would otherwise never record a cosignature of that witness over its last entries.
    /// The others are asked too, so that an idle cluster notices a dead witness, or its own rollback.
    async fn wait_for_absent_witness(&self, feeds: &mut Feeds) {
        let log_service = &self.log_service;
        loop {
            sleep(IDLE_TIMEOUT).await;
            let state = log_service.control.get_state();
            let witnesses = &state.transparency.settings.witnesses;
            if !log_service.control.is_leader() || witnesses.is_empty() {
                if !log_service.control.is_leader() {
                    log_service.outages.clear();
                }
                *feeds = Feeds::default();
                continue;
            }
            let (latest, note) = (log_service.read_latest_cosigned(&state).await.ok().flatten(), sign_head(&state));
            let mut requests = FuturesUnordered::new();
            for witness in witnesses {
                let is_absent = latest.as_ref().is_some_and(|(size, latest)| {
                    // A new leader has no task for the entries that its predecessor left unread.
                    let read_size = latest.readings.get(&witness.key.format_signer()).map(|reading| reading.size);
                    let is_stopped = read_size < Some(*size) && witness.key.reads_leaves() && !feeds.has_task(witness);
                    is_stopped || !latest.is_cosigned_by(&witness.key)
                });
                let request = timeout(WITNESS_TIMEOUT, self.ask_witness(&state, witness, &note));
                requests.push(async move { matches!(request.await, Ok(Some(_))) && is_absent });
            }
            while let Some(has_returned) = requests.next().await {
                if has_returned {
                    *self.slow_round_at.lock() = None;
                    log_service.inbox.lock().are_rosters_requested = true;
                    return;
                }
            }
        }
    }

    fn has_work(&self, state: &ControlState) -> bool {
        let log = &state.transparency;
        let is_enabled = match self.kind {
            AttestationKind::Cosignatures => !log.settings.witnesses.is_empty(),
            AttestationKind::Timestamp => log.settings.timestamp_service.is_some(),
        };
        is_enabled && log.get_attestations(self.kind).get_log_position() < log.frontier.get_size()
    }

    /// Attests the head of `state`, and returns the delay until the next attempt.
    async fn attest_head(
        &self,
        state: Arc<ControlState>,
        failure_count: usize,
        feeds: &mut Feeds,
    ) -> Result<Duration, LogError> {
        let (log_service, log, note) = (&self.log_service, &state.transparency, sign_head(&state));
        let (attested, delay) = match (self.kind, &log.settings.timestamp_service) {
            (AttestationKind::Timestamp, Some(service)) => {
                log_service.outages.record_request(TIMESTAMP_AUTHORITY);
                let token = self
                    .request_timestamp(service, &note)
                    .await
                    .inspect(|_| log_service.outages.record_attestation(TIMESTAMP_AUTHORITY))
                    .map_err(|cause| self.record_failure(TIMESTAMP_AUTHORITY, &cause));
                let (note, absent_witnesses, readings) = (note.to_string(), BTreeMap::new(), BTreeMap::new());
                let attested = token.ok().map(|token| AttestedCheckpoint { note, token, absent_witnesses, readings });
                let interval = Duration::from_secs(service.interval_seconds.into());
                let retry_delay = log_service
                    .outages
                    .get_duration(TIMESTAMP_AUTHORITY)
                    .map(|duration| duration.clamp(RETRY_DELAY, MAX_RETRY_DELAY));
                (attested, retry_delay.map_or(interval, |delay| delay.min(interval)))
            }
            _ => {
                let mut absent_witnesses = log_service.read_signed_sizes(&state).await?;
                let (readings, started_at) = (log_service.read_latest_readings(&state).await?, Instant::now());
                let mut attested = None;
                if let Some(note) = self.collect_cosignatures(&state, note).await {
                    absent_witnesses
                        .retain(|signer, _| note.signatures.iter().all(|line| line.format_signer() != *signer));
                    let readings = feeds.collect_readings(log_service, &state, &note, readings).await;
                    let (note, token) = (note.to_string(), Vec::new());
                    attested = Some(AttestedCheckpoint { note, token, absent_witnesses, readings });
                }
                let mut outage_start = log_service.witness_outage_start.lock();
                *outage_start = attested.is_none().then(|| outage_start.unwrap_or(started_at));
                let delay = if attested.is_some() { Duration::ZERO } else { RETRY_DELAY };
                (attested, delay)
            }
        };
        if let Some((attested, shard)) = attested.zip(log_service.choose_log_shard(failure_count)) {
            let history = log.get_attestations(self.kind);
            let address = log_service.save_record(shard, history, attested).await?;
            let command = TransparencyCommand::Attest {
                kind: self.kind,
                expected_size: history.get_log_position(),
                size: log.frontier.get_size(),
                address,
                time_ns: log_service.get_time(),
            };
            log_service.control.propose(Command::Transparency(command)).await?;
        }
        Ok(delay)
    }

    async fn request_timestamp(&self, service: &TimestampService, note: &Note) -> Result<Vec<u8>, String> {
        let request = build_timestamp_request(note.text.as_bytes());
        let response = self.log_service.http.post_bytes(&service.url, "application/timestamp-query", request).await?;
        if response.status != 200 || response.body.len() > MAX_TOKEN_BYTES {
            return Err(format!("status {} with {} bytes", response.status, response.body.len()));
        }
        let token = extract_timestamp_token(&response.body).map_err(|error| error.to_string())?;
        service.authority.verify_token(&token, note.text.as_bytes()).map_err(|error| error.to_string())?;
        Ok(token)
    }

    /// Returns `note` with its cosignatures, if they meet the threshold.
    async fn collect_cosignatures(&self, state: &Arc<ControlState>, note: Note) -> Option<Note> {
        let settings = &state.transparency.settings;
        let threshold = settings.witness_threshold.max(1);
        let mut cosigned = note.clone();
        let note = &note;
        let request = |witness| async move { self.ask_witness(state, witness, note).await };
        let mut requests: FuturesUnordered<_> = settings.witnesses.iter().map(request).collect();
        let (mut deadline, mut cosignature_count) = (Instant::now() + WITNESS_TIMEOUT, 0);
        while let Ok(Some(cosignature)) = timeout_at(deadline, requests.next()).await {
            let Some(cosignature) = cosignature else { continue };
            cosigned.signatures.push(cosignature);
            cosignature_count += 1;
            if cosignature_count == threshold {
                deadline = Instant::now() + self.choose_straggler_timeout();
            }
        }
        if cosignature_count < threshold && !requests.is_empty() {
            self.record_failure(
                "the witnesses",
                &format!("{} did not answer within {WITNESS_TIMEOUT:?}", requests.len()),
            );
        }
        (cosignature_count >= threshold).then_some(cosigned)
    }

    fn choose_straggler_timeout(&self) -> Duration {
        let mut slow_round_at = self.slow_round_at.lock();
        if slow_round_at.is_some_and(|time| time.elapsed() < SLOW_ROUND_INTERVAL) {
            return STRAGGLER_TIMEOUT;
        }
        *slow_round_at = Some(Instant::now());
        SLOW_STRAGGLER_TIMEOUT
    }

    /// Returns the cosignature of `witness`, and notes the outcome for the status.
    async fn ask_witness(&self, state: &Arc<ControlState>, witness: &Witness, note: &Note) -> Option<NoteSignature> {
        let (name, outages) = (witness.key.name(), &self.log_service.outages);
        outages.record_request(name);
        let result = self.request_cosignature(state, witness, note).await;
        if result.is_ok() {
            self.log_service.consistent_witnesses.lock().insert(name.to_owned());
            self.log_service.refusing_witnesses.lock().remove(name);
        }
        result.inspect(|_| outages.record_attestation(name)).map_err(|cause| self.record_failure(name, &cause)).ok()
    }

    async fn request_cosignature(
        &self,
        state: &Arc<ControlState>,
        witness: &Witness,
        note: &Note,
    ) -> Result<NoteSignature, String> {
        let (name, size) = (witness.key.name(), state.transparency.frontier.get_size());
        let url = format!("{}/{ADD_CHECKPOINT_PATH}", witness.url.trim_end_matches('/'));
        let mut old_size =
            self.witness_sizes.lock().get(name).copied().filter(|&known_size| known_size <= size).unwrap_or(0);
        // The first attempt may only learn the witness's size.
        for _ in 0..2 {
            let proof = LogReader::new(&self.log_service, state.clone())
                .prove_consistency(old_size, size)
                .await
                .map_err(|error| error.to_string())?;
            let request = AddCheckpoint { old_size, proof, note: note.clone() };
            let response =
                self.log_service.http.post_bytes(&url, "text/plain", request.to_string().into_bytes()).await?;
            let text = String::from_utf8_lossy(&response.body);
            match (response.status, text.trim_end().parse::<u64>()) {
                (200, _) => {
                    self.witness_sizes.lock().insert(name.to_owned(), size);
                    return extract_cosignature(witness, note, &text);
                }
                (409, Ok(witness_size)) if witness_size != old_size && witness_size <= size => {
                    old_size = witness_size;
                    self.witness_sizes.lock().insert(name.to_owned(), old_size);
                }
                (409, Ok(witness_size)) if witness_size > size && !self.is_beyond_log(witness_size).await => {
                    break;
                }
                (409 | 422, witness_size) => {
                    return Err(self.report_refusal(witness, witness_size.unwrap_or(old_size), &request).await);
                }
                _ => return Err(response.describe_failure()),
            }
        }
        Err("another node is submitting checkpoints".to_owned())
    }

    /// Whether `size` certainly exceeds the log's. A deposed leader sees such sizes too.
    async fn is_beyond_log(&self, size: u64) -> bool {
        let control = &self.log_service.control;
        control.confirm_version().await.is_ok() && size > control.get_state().transparency.frontier.get_size()
    }

    /// Records a finding, once for each size at which the witness has stopped. Returns its text.
    async fn report_refusal(&self, witness: &Witness, witness_size: u64, request: &AddCheckpoint) -> String {
        let log_service = &self.log_service;
        let detail = format!(
            "witness {} refuses the log as inconsistent with the checkpoint of size {witness_size} that it cosigned",
            witness.key.name()
        );
        let evidence = request.note.to_string().into_bytes();
        let finding = Finding {
            discriminator: u64::from_le_bytes(*witness.key.public_key().first_chunk().expect("a key has 32 bytes"))
                ^ witness_size,
            evidence: evidence[..evidence.len().min(Finding::MAX_EVIDENCE_BYTES)].to_vec().into(),
            ..Finding::new(
                FindingKind::WitnessRefusal,
                log_service.mesh.get_node_id(),
                log_service.get_time(),
                detail.clone(),
            )
        };
        let discriminator = finding.discriminator;
        let result = log_service.control.report_finding(finding).await;
        match result.and(
            log_service
                .control
                .report_witness_refusal(discriminator, witness.key.name().to_owned(), witness_size)
                .await,
        ) {
            Ok(()) => {
                log_service.refusing_witnesses.lock().insert(witness.key.name().to_owned());
                detail
            }
            Err(error) => format!("{detail}; cannot record the finding: {error}"),
        }
    }

    fn record_failure(&self, party: &str, cause: &str) {
        self.log_service.stats.attestation_failure_count.fetch_add(1, Ordering::Relaxed);
        self.log_service.outages.record_error(party, cause);
        let mut warned_at = self.warned_at.lock();
        if warned_at.get(party).is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            warned_at.insert(party.to_owned(), Instant::now());
            tracing::warn!(party, cause, "a checkpoint was not attested");
        }
    }
}

/// Returns the valid cosignature of `witness` among the signature `lines`.
fn extract_cosignature(witness: &Witness, note: &Note, lines: &str) -> Result<NoteSignature, String> {
    let signatures = NoteSignature::parse_lines(lines).map_err(|error| error.to_string())?;
    let cosignature = signatures
        .into_iter()
        .find(|line| line.names_key(&witness.key))
        .ok_or("the response has no cosignature by the configured key")?;
    Note { text: note.text.clone(), signatures: vec![cosignature.clone()] }
        .verify_key(&witness.key)
        .map_err(|error| error.to_string())?;
    Ok(cosignature)
}
