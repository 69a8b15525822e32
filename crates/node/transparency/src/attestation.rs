//! Has the log's head cosigned by witnesses and timestamped, on the Raft leader. A slow or
//! unreachable outside party delays only its own attestations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::{AttestationKind, Command, ControlState, TimestampService, TransparencyCommand, Witness};
use cbb_format::{Finding, FindingKind, PublicKey};
use cbb_merkle::witness::{ADD_CHECKPOINT_PATH, AddCheckpoint};
use cbb_merkle::{Note, NoteSignature, build_timestamp_request, extract_timestamp_token};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::LogError;
use crate::context::Context;
use crate::cosignatures::AttestedCheckpoint;
use crate::log_reader::{LogReader, sign_head};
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
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const QUOTED_CHARACTER_COUNT: usize = 200;
const MAX_TOKEN_BYTES: usize = 64 << 10;
/// The limit of [`HttpClient::post_confidential`].
pub const MAX_CONFIDENTIAL_RESPONSE_BYTES: usize = cbb_merkle::reading::MAX_MESSAGE_BYTES;

/// The answer of a server outside the cluster.
#[derive(Debug, Clone)]
pub struct HttpResponse {
    /// The HTTP status code.
    pub status: u16,
    /// The body.
    pub body: Vec<u8>,
}

impl HttpResponse {
    /// Returns the body of a success, and otherwise the status and the start of the body.
    pub(crate) fn into_body(self) -> Result<Vec<u8>, String> {
        if self.status == 200 { Ok(self.body) } else { Err(self.describe_failure()) }
    }

    fn describe_failure(&self) -> String {
        let text = String::from_utf8_lossy(&self.body);
        format!("status {}: {:?}", self.status, text.chars().take(QUOTED_CHARACTER_COUNT).collect::<String>())
    }
}

/// Sends requests to witnesses and timestamp authorities.
#[async_trait::async_trait]
pub trait HttpClient: Send + Sync {
    /// Posts `body`, with a timeout and a limit on the response's size. The error names the cause.
    async fn post_bytes(&self, url: &str, content_type: &str, body: Vec<u8>) -> Result<HttpResponse, String>;

    /// Posts `body` over TLS. For an `http` URL, the server on that port must present `server_key`.
    async fn post_confidential(&self, url: &str, server_key: PublicKey, body: Vec<u8>) -> Result<HttpResponse, String>;
}

pub(crate) fn start(context: &Arc<Context>) {
    for kind in [AttestationKind::Cosignatures, AttestationKind::Timestamp] {
        let attester = Attester {
            context: context.clone(),
            kind,
            witness_sizes: Mutex::default(),
            slow_round_at: Mutex::default(),
            warned_at: Mutex::default(),
        };
        context.tasks.spawn(attester.run());
    }
}

struct Attester {
    context: Arc<Context>,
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
        let control = &self.context.control;
        let (mut states, mut failure_count, mut feeds) = (control.subscribe(), 0, Feeds::default());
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
                *self.context.witness_outage_start.lock() = None;
                self.context.outages.clear();
                Ok(RETRY_DELAY)
            };
            let delay = delay.unwrap_or_else(|error| {
                failure_count += usize::from(matches!(error, LogError::Save(_)));
                tracing::warn!(%error, "cannot record an attested checkpoint");
                RETRY_DELAY
            });
            // The delay can be the interval of timestamp settings that have been replaced since.
            let change = states.wait_for(|state| state.transparency.settings.timestamp_service != service);
            let _ = timeout(delay, change).await;
        }
    }

    /// Waits until a witness that missed the latest checkpoint answers, and then has the log extended.
    /// An idle log would otherwise never record a cosignature of that witness over its last entries.
    /// The others are asked too, so that an idle cluster notices a dead witness, or its own rollback.
    async fn wait_for_absent_witness(&self, feeds: &mut Feeds) {
        let context = &self.context;
        loop {
            sleep(IDLE_TIMEOUT).await;
            let state = context.control.get_state();
            let witnesses = &state.transparency.settings.witnesses;
            if !context.control.is_leader() || witnesses.is_empty() {
                context.outages.clear();
                *feeds = Feeds::default();
                continue;
            }
            let (latest, note) = (context.read_latest_cosigned(&state).await.ok().flatten(), sign_head(&state));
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
                    context.inbox.lock().are_rosters_requested = true;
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
        let (context, log, note) = (&self.context, &state.transparency, sign_head(&state));
        let (attested, delay) = match (self.kind, &log.settings.timestamp_service) {
            (AttestationKind::Timestamp, Some(service)) => {
                context.outages.note_request(TIMESTAMP_AUTHORITY);
                let token = self
                    .request_timestamp(service, &note)
                    .await
                    .inspect(|_| context.outages.note_attestation(TIMESTAMP_AUTHORITY))
                    .map_err(|cause| self.note_failure(TIMESTAMP_AUTHORITY, &cause));
                let (note, absent_witnesses, readings) = (note.to_string(), BTreeMap::new(), BTreeMap::new());
                let attested = token.ok().map(|token| AttestedCheckpoint { note, token, absent_witnesses, readings });
                (attested, Duration::from_secs(service.interval_seconds.into()))
            }
            _ => {
                let mut absent_witnesses = context.read_signed_sizes(&state).await?;
                let (readings, started_at) = (context.read_latest_readings(&state).await?, Instant::now());
                let mut attested = None;
                if let Some(note) = self.collect_cosignatures(&state, note).await {
                    absent_witnesses
                        .retain(|signer, _| note.signatures.iter().all(|line| line.format_signer() != *signer));
                    let readings = feeds.collect_readings(context, &state, &note, readings).await;
                    let (note, token) = (note.to_string(), Vec::new());
                    attested = Some(AttestedCheckpoint { note, token, absent_witnesses, readings });
                }
                let mut outage_start = context.witness_outage_start.lock();
                *outage_start = attested.is_none().then(|| outage_start.unwrap_or(started_at));
                let delay = if attested.is_some() { Duration::ZERO } else { RETRY_DELAY };
                (attested, delay)
            }
        };
        if let Some((attested, shard)) = attested.zip(context.choose_log_shard(failure_count)) {
            let history = log.get_attestations(self.kind);
            let address = context.save_record(shard, history, attested).await?;
            let command = TransparencyCommand::Attest {
                kind: self.kind,
                expected_size: history.get_log_position(),
                size: log.frontier.get_size(),
                address,
                time_ns: context.get_time(),
            };
            context.control.propose(Command::Transparency(command)).await?;
        }
        Ok(delay)
    }

    async fn request_timestamp(&self, service: &TimestampService, note: &Note) -> Result<Vec<u8>, String> {
        let request = build_timestamp_request(note.text.as_bytes());
        let response = self.context.http.post_bytes(&service.url, "application/timestamp-query", request).await?;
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
            self.note_failure(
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
        let (name, outages) = (witness.key.name(), &self.context.outages);
        outages.note_request(name);
        let result = self.request_cosignature(state, witness, note).await;
        self.context.consistent_witnesses.lock().extend(result.is_ok().then(|| name.to_owned()));
        result.inspect(|_| outages.note_attestation(name)).map_err(|cause| self.note_failure(name, &cause)).ok()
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
            let proof = LogReader::new(&self.context, state.clone())
                .prove_consistency(old_size, size)
                .await
                .map_err(|error| error.to_string())?;
            let request = AddCheckpoint { old_size, proof, note: note.clone() };
            let response = self.context.http.post_bytes(&url, "text/plain", request.to_string().into_bytes()).await?;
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
        let control = &self.context.control;
        control.confirm_version().await.is_ok() && size > control.get_state().transparency.frontier.get_size()
    }

    /// Records a finding, once for each size at which the witness has stopped. Returns its text.
    async fn report_refusal(&self, witness: &Witness, witness_size: u64, request: &AddCheckpoint) -> String {
        let context = &self.context;
        let detail = format!(
            "witness {} refuses the log as inconsistent with the checkpoint of size {witness_size} that it cosigned",
            witness.key.name()
        );
        let evidence = request.note.to_string().into_bytes();
        let finding = Finding {
            discriminator: u64::from_le_bytes(*witness.key.public_key().first_chunk().expect("a key has 32 bytes"))
                ^ witness_size,
            evidence: evidence[..evidence.len().min(Finding::MAX_EVIDENCE_BYTES)].to_vec().into(),
            ..Finding::new(FindingKind::WitnessRefusal, context.mesh.get_node_id(), context.get_time(), detail.clone())
        };
        let discriminator = finding.discriminator;
        let result = context.control.report_finding(finding).await;
        match result.and(context.control.report_witness_refusal(discriminator, witness.key.name().to_owned()).await) {
            Ok(()) => detail,
            Err(error) => format!("{detail}; cannot record the finding: {error}"),
        }
    }

    fn note_failure(&self, party: &str, cause: &str) {
        self.context.stats.attestation_failure_count.fetch_add(1, Ordering::Relaxed);
        self.context.outages.note_error(party, cause);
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
