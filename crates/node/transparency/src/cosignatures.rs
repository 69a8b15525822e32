//! The records of attested checkpoints, and the search for those that each witness cosigned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::{AttestationKind, ControlState, History};
use cbb_merkle::{Note, NoteSignature, SignedStatement, VerifierKey};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::LogError;
use crate::error::skip_lost;
use crate::log_service::LogService;
use crate::record_format::{Record, RecordBody};

/// How long an export waits for witnesses that do not cosign what they are sent.
pub const COSIGNATURE_TIMEOUT: Duration = Duration::from_secs(8);
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A checkpoint for which outside parties vouch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AttestedCheckpoint {
    /// The signed note, with any cosignatures.
    pub note: String,
    /// An RFC 3161 token over the note's text, or nothing.
    pub token: Vec<u8>,
    /// For each witness that cosigned an earlier record and not this one: the size that it last cosigned, or
    /// after an unreadable record that record's size.
    /// The key is [`NoteSignature::format_signer`], or only the name in the records of earlier releases.
    pub absent_witnesses: BTreeMap<String, u64>,
    /// For each witness that reads or has read the leaves, under the same key: how far it has come.
    pub readings: BTreeMap<String, Reading>,
}

/// One witness's progress in reading the leaves.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// The index of the first entry that the witness has yet to read. It decreases only after an unreadable record.
    pub size: u64,
    pub baseline: SignedStatement,
    /// The statements about the entries from the previous record's `size` on, in ascending order of log index.
    pub statements: Vec<(u64, SignedStatement)>,
}

impl RecordBody for AttestedCheckpoint {
    const EVENT_TYPE: &'static str = "cbb.log.attestation.v3";
    const PREVIOUS_EVENT_TYPES: &'static [&'static str] = &["cbb.log.attestation.v1", "cbb.log.attestation.v2"];
}

impl AttestedCheckpoint {
    /// Returns the note's lines other than the log's own. They were verified on receipt.
    fn list_cosignatures(&self) -> Vec<NoteSignature> {
        let mut signatures = self.note.parse::<Note>().map(|note| note.signatures).unwrap_or_default();
        signatures.retain(|line| Some(line.get_key_name()) != self.note.lines().next());
        signatures
    }

    /// Returns the name and the key id of each witness that cosigned the note.
    pub fn list_signers(&self) -> BTreeSet<String> {
        self.list_cosignatures().iter().map(NoteSignature::format_signer).collect()
    }

    pub fn is_cosigned_by(&self, key: &VerifierKey) -> bool {
        self.list_cosignatures().iter().any(|line| line.names_key(key))
    }

    /// Returns the size that each signer last signed, if this checkpoint has `size`.
    pub fn list_signed_sizes(&self, size: u64) -> BTreeMap<String, u64> {
        let signers = self.list_signers().into_iter().map(|name| (name, size));
        self.absent_witnesses.clone().into_iter().chain(signers).collect()
    }
}

/// A record and the size of its checkpoint.
pub(crate) type SizedCheckpoint = (u64, Arc<Record<AttestedCheckpoint>>);

/// Asks the leader for how long too few witnesses have cosigned the checkpoints that it sent them.
#[derive(Serialize, Deserialize)]
struct GetWitnessOutage;

impl Rpc for GetWitnessOutage {
    const METHOD: &'static str = "log.get_witness_outage";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Option<Duration>;
}

/// Asks the leader whether enough witnesses have cosigned since its start.
#[derive(Serialize, Deserialize)]
struct IsHistoryWitnessed;

impl Rpc for IsHistoryWitnessed {
    const METHOD: &'static str = "log.is_history_witnessed";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = bool;
}

pub(crate) fn start(log_service: &Arc<LogService>) {
    log_service.register(|log_service, IsHistoryWitnessed| async move {
        log_service.is_history_witnessed.load(Ordering::Relaxed) || log_service.has_enough_answers()
    });
    log_service.register(|log_service, GetWitnessOutage| async move {
        log_service.witness_outage_start.lock().map(|start| start.elapsed())
    });
}

impl LogService {
    /// Whether the witnesses' answers to this process rule out a rollback that they could reveal.
    ///
    /// A witness that refuses the log can never cosign it, so with an archive the others suffice. An earlier refusal does
    /// not count, because that witness can have cosigned the log of a restore since.
    fn has_enough_answers(&self) -> bool {
        let state = self.control.get_state();
        let (settings, refusing) = (&state.transparency.settings, self.refusing_witnesses.lock().clone());
        let mut threshold = settings.witness_threshold.max(1);
        if state.archive_id.is_some() {
            let names = settings.witnesses.iter().map(|witness| witness.key.name());
            threshold = threshold.min(names.filter(|name| !refusing.contains(*name)).count());
        }
        self.consistent_witnesses.lock().len() >= threshold
    }

    /// As [`crate::Transparency::awaits_witnesses`].
    pub async fn awaits_witnesses(&self) -> bool {
        let has_witness = !self.control.get_state().transparency.settings.witnesses.is_empty();
        if !has_witness || self.is_history_witnessed.load(Ordering::Relaxed) {
            return false;
        }
        let Some(leader) = self.control.get_status().leader else { return true };
        let is_witnessed = self.mesh.call(leader, &IsHistoryWitnessed, COSIGNATURE_TIMEOUT).await == Ok(true);
        self.is_history_witnessed.fetch_or(is_witnessed, Ordering::Relaxed);
        !is_witnessed
    }

    /// Returns the latest cosigned checkpoint of `state`, unless it has none or that record is lost.
    pub async fn read_latest_cosigned(&self, state: &ControlState) -> Result<Option<SizedCheckpoint>, LogError> {
        let Some(link) = state.transparency.get_attestations(AttestationKind::Cosignatures).get_latest() else {
            return Ok(None);
        };
        match self.read_record(link.address).await {
            // A missing object must not prevent all later cosignatures.
            Err(LogError::Unavailable { .. }) if self.is_record_archived(link.address) => Ok(None),
            result => Ok(skip_lost(result)?.map(|record| (link.log_position, record))),
        }
    }

    /// Returns the size that each witness last cosigned. If the latest record is unreadable, any may have cosigned that.
    pub async fn read_signed_sizes(&self, state: &ControlState) -> Result<BTreeMap<String, u64>, LogError> {
        if let Some((size, latest)) = self.read_latest_cosigned(state).await? {
            return Ok(latest.list_signed_sizes(size));
        }
        let log = &state.transparency;
        let link = log.get_attestations(AttestationKind::Cosignatures).get_latest();
        let signers = log.settings.witnesses.iter().map(|witness| witness.key.format_signer());
        Ok(signers.filter_map(|signer| Some((signer, link?.log_position))).collect())
    }

    /// Returns the readings of the latest record, without their statements.
    pub async fn read_latest_readings(&self, state: &ControlState) -> Result<BTreeMap<String, Reading>, LogError> {
        let latest = self.read_latest_cosigned(state).await?;
        let copy_reading = |(signer, Reading { size, baseline, .. }): (&String, &Reading)| {
            (signer.clone(), Reading { size: *size, baseline: baseline.clone(), statements: Vec::new() })
        };
        Ok(latest.iter().flat_map(|(_, record)| &record.readings).map(copy_reading).collect())
    }

    /// Returns whether enough of the witnesses that read the leaves have passed entry `index`, or that cannot be known.
    async fn is_entry_read(&self, state: &ControlState, index: Option<u64>) -> bool {
        let policy = state.transparency.settings.build_policy();
        if policy.count_required_readers() == 0 {
            return true;
        }
        let Ok(readings) = self.read_latest_readings(state).await else { return true };
        let readers = policy.witnesses.iter().filter(|key| key.reads_leaves());
        let sizes = readers.filter_map(|key| readings.get(&key.format_signer())).map(|reading| reading.size);
        sizes.filter(|&size| index < Some(size)).count() >= policy.count_required_readers()
    }

    /// Returns the checkpoints after `first` that a trust root with other witnesses or another threshold
    /// needs: the next one of each witness that missed `first`, and the latest if no other has all its signers.
    pub async fn list_later_checkpoints(
        &self,
        state: &ControlState,
        (first_size, first): &SizedCheckpoint,
    ) -> Result<Vec<SizedCheckpoint>, LogError> {
        let Some((latest_size, latest)) = self.read_latest_cosigned(state).await? else {
            return Ok(Vec::new());
        };
        let history = state.transparency.get_attestations(AttestationKind::Cosignatures);
        let (signers, mut later) = (first.list_signers(), BTreeMap::new());
        for (name, size) in latest.list_signed_sizes(latest_size) {
            if size > *first_size && !signers.contains(&name) {
                later.extend(skip_lost(self.find_next_cosigned(history, &name, *first_size).await)?.flatten());
            }
        }
        if !later.values().chain([first]).any(|record| record.list_signers().is_superset(&latest.list_signers())) {
            later.insert(latest_size, latest);
        }
        Ok(later.into_iter().collect())
    }

    /// Returns the first record of `history` that is larger than `size` and that `witness` cosigned.
    pub async fn find_next_cosigned(
        &self,
        history: &History,
        witness: &str,
        mut size: u64,
    ) -> Result<Option<SizedCheckpoint>, LogError> {
        loop {
            let has_signed =
                |own_size, it: &AttestedCheckpoint| it.list_signed_sizes(own_size).get(witness) > Some(&size);
            let found = self.find_next_record(history, size, has_signed).await?;
            match found.as_ref().and_then(|(_, record)| record.absent_witnesses.get(witness)) {
                // That record only assumed a cosignature of its unreadable predecessor.
                Some(&assumed_size) if assumed_size > size => size = assumed_size,
                _ => return Ok(found),
            }
        }
    }

    /// Returns the first record of `history` that is larger than `size` and satisfies the monotone `predicate`,
    /// which gets the record's size too.
    pub async fn find_next_record(
        &self,
        history: &History,
        size: u64,
        predicate: impl Fn(u64, &AttestedCheckpoint) -> bool,
    ) -> Result<Option<SizedCheckpoint>, LogError> {
        let (mut links, mut searched_size, mut found) = (history.get_links().to_vec(), size, None);
        while let Some(link) = links.iter().copied().find(|link| link.log_position > searched_size) {
            let record = self.read_record::<AttestedCheckpoint>(link.address).await?;
            if predicate(link.log_position, &record) {
                links = record.history.get_links().to_vec();
                found = Some((link.log_position, record));
            } else {
                searched_size = link.log_position;
            }
        }
        Ok(found)
    }

    /// Waits until entry `index` is cosigned and read, the witnesses are known to fail, or `deadline`.
    pub async fn wait_until_cosigned(&self, index: Option<u64>, deadline: Instant) {
        let is_cosigned = |state: &Arc<ControlState>| {
            let log = &state.transparency;
            log.settings.witnesses.is_empty()
                || index < Some(log.get_attestations(AttestationKind::Cosignatures).get_log_position())
        };
        let get_outage = || async move {
            let leader = self.control.get_status().leader?;
            self.mesh.call(leader, &GetWitnessOutage, OUTAGE_POLL_INTERVAL).await.ok()?
        };
        let mut states = self.control.subscribe();
        let wait_until_read = async {
            while let Ok(state) = states.wait_for(is_cosigned).await.map(|state| state.clone()) {
                if self.is_entry_read(&state, index).await || states.changed().await.is_err() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            _ = timeout_at(deadline, wait_until_read) => {}
            () = wait_for_witness_outage(get_outage) => {}
        }
    }
}

/// Returns after [`COSIGNATURE_TIMEOUT`], once the leader's requests to the witnesses have failed for as
/// long. An election or a slow replica delays cosignatures too, and must not end an export's wait.
async fn wait_for_witness_outage<F: Future<Output = Option<Duration>>>(get_outage: impl Fn() -> F) {
    sleep(COSIGNATURE_TIMEOUT).await;
    while get_outage().await < Some(COSIGNATURE_TIMEOUT) {
        sleep(OUTAGE_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::decode_payload;

    #[tokio::test(start_paused = true)]
    async fn time_without_requests_to_the_witnesses_does_not_count_as_their_outage() {
        for (outage_start_s, expected_s) in [(0, 8), (9, 17)] {
            let start = Instant::now();
            let get_outage = || async move { start.elapsed().checked_sub(Duration::from_secs(outage_start_s)) };
            wait_for_witness_outage(get_outage).await;
            assert_eq!(start.elapsed().as_secs(), expected_s);
        }
    }

    #[test]
    fn opens_a_version_1_record() {
        let payload = postcard::to_stdvec(&(History::default(), "note", &b"token"[..])).unwrap();
        let (record, _) = decode_payload::<AttestedCheckpoint>("cbb.log.attestation.v1", &payload).unwrap();
        assert_eq!((&*record.note, &*record.token, record.absent_witnesses.len()), ("note", &b"token"[..], 0));
    }
}
