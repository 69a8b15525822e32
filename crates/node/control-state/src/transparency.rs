//! The agreed state of the transparency log: its head, its keys and witnesses, and references to
//! the records that hold its history as shard data.

use std::fmt;
use std::sync::Arc;

use cbb_format::{ChainId, PublicKey, ShardId, SigningKey};
use cbb_merkle::{Frontier, KeyKind, LogPolicy, NoteSigner, TimestampAuthority, VerifierKey};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::names::validate_length;
use crate::{Command, CommandError, ControlState};

/// The most witnesses of a log.
pub const MAX_WITNESSES: usize = 32;
/// The most log keys that sign at the same time.
pub const MAX_ACTIVE_LOG_KEYS: usize = 4;
const MAX_URL_BYTES: usize = 2048;

/// An entry in a chain of a shard's recorder robot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordAddress {
    pub shard: ShardId,
    pub chain: ChainId,
    pub sequence: u64,
}

/// One record of a [`History`]. `log_position` and `time_ns` never decrease along a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLink {
    /// Counts the history's records from 1.
    pub number: u64,
    pub address: RecordAddress,
    /// The log index of a shard tree; for any other record, the log size that it reaches.
    pub log_position: u64,
    pub time_ns: i64,
}

/// A skip list of records, oldest first. After record n it links to n and to each number that
/// results from clearing the lowest set bits of n. Each record stores the history before it, so
/// any record is reached in O(log n) reads, with no index to rebuild.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(Vec<RecordLink>);

impl History {
    /// Returns the links, oldest first.
    pub fn get_links(&self) -> &[RecordLink] {
        &self.0
    }

    /// Returns the newest record.
    pub fn get_latest(&self) -> Option<RecordLink> {
        self.0.last().copied()
    }

    /// Returns the `log_position` of the newest record, or 0.
    pub fn get_log_position(&self) -> u64 {
        self.get_latest().map_or(0, |link| link.log_position)
    }

    /// Returns to the history as it was after the second newest link.
    pub fn pop_link(&mut self) {
        self.0.pop();
    }

    /// Appends the record at `address`, which must store the history as it is before this call.
    pub fn push(&mut self, address: RecordAddress, log_position: u64, time_ns: i64) {
        let (number, time_ns) =
            self.get_latest().map_or((1, time_ns), |latest| (latest.number + 1, time_ns.max(latest.time_ns)));
        self.0.retain(|link| link.number <= number & (number - 1));
        self.0.push(RecordLink { number, address, log_position, time_ns });
    }
}

/// The secret of a log key. Only nodes may see it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LogKeySeed(pub [u8; 32]);

impl fmt::Debug for LogKeySeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LogKeySeed(..)")
    }
}

impl LogKeySeed {
    fn derive_recorder_key(&self) -> SigningKey {
        SigningKey::from_seed(cbb_crypto::sha256(&[b"cbb recorder key v1\0", &self.0]).0)
    }
}

/// A key with which the log signs or has signed checkpoints, and the recorder key that is rotated with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogKey {
    /// Its name is the log's origin.
    pub verifier_key: VerifierKey,
    /// Verifies the manifests of bundles.
    pub recorder_key: PublicKey,
    /// Erased when the key is retired.
    seed: Option<LogKeySeed>,
}

impl LogKey {
    fn new(origin: &str, seed: LogKeySeed) -> Self {
        Self {
            verifier_key: build_signer(origin, &seed).verifier_key().clone(),
            recorder_key: seed.derive_recorder_key().get_public_key(),
            seed: Some(seed),
        }
    }

    /// Returns the private key, unless it is retired.
    pub fn get_signer(&self) -> Option<NoteSigner> {
        self.seed.map(|seed| build_signer(self.verifier_key.name(), &seed))
    }

    /// Whether the key signs new checkpoints.
    pub fn is_active(&self) -> bool {
        self.seed.is_some()
    }
}

fn build_signer(origin: &str, seed: &LogKeySeed) -> NoteSigner {
    NoteSigner::new(origin, KeyKind::Log, &seed.0).expect("an origin has only digits, letters and '/'")
}

/// An outside party that cosigns checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub key: VerifierKey,
    /// The witness's submission prefix.
    pub url: String,
}

/// Where and how often checkpoints get an RFC 3161 timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimestampService {
    pub url: String,
    pub authority: TimestampAuthority,
    pub interval_seconds: u32,
}

/// What an administrator configures. It changes rarely.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSettings {
    /// Oldest first. All active keys have the same origin.
    pub keys: Vec<LogKey>,
    pub witnesses: Vec<Witness>,
    pub witness_threshold: usize,
    pub timestamp_service: Option<TimestampService>,
    /// Every authority that has been used.
    pub timestamp_authorities: Vec<TimestampAuthority>,
}

impl LogSettings {
    /// Returns the present name of the log.
    pub fn get_origin(&self) -> &str {
        self.keys.last().map_or("", |key| key.verifier_key.name())
    }

    /// Returns the key that signs the manifests of bundles: the oldest active one, which every verifier has.
    pub fn derive_recorder_key(&self) -> SigningKey {
        self.keys.iter().find_map(|key| key.seed).expect("the newest key is active").derive_recorder_key()
    }

    /// Returns the log's part of the trust root.
    pub fn build_policy(&self) -> LogPolicy {
        LogPolicy {
            log_keys: self.keys.iter().map(|key| key.verifier_key.clone()).collect(),
            witnesses: self.witnesses.iter().map(|witness| witness.key.clone()).collect(),
            witness_threshold: self.witness_threshold,
            timestamp_authorities: self.timestamp_authorities.clone(),
        }
    }

    /// Applies `change`, and returns its description for the log, without any secret.
    fn apply(&mut self, change: LogSettingsChange) -> Result<String, CommandError> {
        let description = match change {
            LogSettingsChange::AddKey { current_key, seed } => {
                let index = self.keys.iter().position(|key| key.verifier_key == current_key);
                let next_index = index.ok_or_else(|| CommandError::not_found("log key", &current_key))? + 1;
                if next_index == self.keys.len() {
                    self.keys.push(LogKey::new(self.get_origin(), seed));
                }
                let LogKey { verifier_key, recorder_key, .. } = &self.keys[next_index];
                let description = format!("added log key {verifier_key} and recorder key {recorder_key}");
                validate_length(
                    "list of active log keys",
                    self.keys.iter().filter(|key| key.is_active()).count(),
                    MAX_ACTIVE_LOG_KEYS,
                )?;
                description
            }
            LogSettingsChange::AddRetiredKey { verifier_key, recorder_key } => {
                let description = format!("recovered retired log key {verifier_key} and recorder key {recorder_key}");
                if self.keys.iter().all(|key| key.verifier_key != verifier_key) {
                    let index = self.keys.iter().take_while(|key| !key.is_active()).count();
                    self.keys.insert(index, LogKey { verifier_key, recorder_key, seed: None });
                }
                description
            }
            LogSettingsChange::RetireOldKeys => {
                self.keys.iter_mut().rev().skip(1).for_each(|key| key.seed = None);
                "retired all log keys but the newest".to_owned()
            }
            LogSettingsChange::SetWitness(witness) => {
                validate_length("witness URL", witness.url.len(), MAX_URL_BYTES)?;
                let description = format!("set witness {}", witness.key);
                self.witnesses.retain(|other| !other.key.is_same_key(&witness.key));
                self.witnesses.push(witness);
                validate_length("witness list", self.witnesses.len(), MAX_WITNESSES)?;
                self.witness_threshold = self.witness_threshold.max(1);
                description
            }
            LogSettingsChange::RemoveWitness { name } => {
                let index = self.witnesses.iter().position(|witness| witness.key.name() == name);
                let witness = self.witnesses.remove(index.ok_or_else(|| CommandError::not_found("witness", &name))?);
                self.witness_threshold = self.witness_threshold.min(self.witnesses.len());
                format!("removed witness {}", witness.key)
            }
            LogSettingsChange::SetWitnessThreshold(threshold) => {
                self.witness_threshold = threshold;
                format!("set the witness threshold to {threshold}")
            }
            LogSettingsChange::SetTimestampService(service) => {
                self.timestamp_service.clone_from(&service);
                let Some(service) = service else {
                    return Ok("disabled timestamps".to_owned());
                };
                validate_length("timestamp URL", service.url.len(), MAX_URL_BYTES)?;
                let description = format!("set timestamp authority {}", service.authority.get_subject());
                if !self.timestamp_authorities.contains(&service.authority) {
                    self.timestamp_authorities.push(service.authority);
                }
                description
            }
        };
        self.build_policy().validate().map_err(|error| CommandError::invalid("log settings", error.to_string()))?;
        Ok(description)
    }
}

/// A change of [`LogSettings`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogSettingsChange {
    /// Adds a key, which signs beside the others, unless `current_key` already has a successor.
    AddKey {
        current_key: VerifierKey,
        seed: LogKeySeed,
    },
    /// Erases the secrets of all keys but the newest.
    RetireOldKeys,
    /// Adds a witness or changes its URL. The first one raises the threshold to 1.
    SetWitness(Witness),
    /// Removes a witness, and lowers the threshold if too few remain.
    RemoveWitness {
        name: String,
    },
    SetWitnessThreshold(usize),
    SetTimestampService(Option<TimestampService>),
    /// Lists the public keys with which the cluster signed before a restore. Idempotent.
    AddRetiredKey {
        verifier_key: VerifierKey,
        recorder_key: PublicKey,
    },
}

/// A committed change that waits to enter the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PendingChange {
    Command(Command),
    LogSettings(String),
    /// A restore. While it is the first change, the log waits for [`TransparencyCommand::Resume`].
    Restoration,
}

/// The latest head of the log whose records have survived a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurvivingHead {
    pub frontier: Frontier,
    pub rounds: History,
    pub trees: Vec<(ShardId, History)>,
    pub cosignatures: History,
    pub timestamps: History,
    pub logged_finding_count: usize,
}

/// The address of a shard's next tree. Every node receives one per shard every two seconds, so it
/// omits the chain's id where it can (`journal/control-plane.md`).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TreeAddress {
    shard: ShardId,
    /// `None` stands for the chain of the shard's latest tree.
    chain: Option<ChainId>,
    sequence: u64,
}

/// One step of the log. Its record is saved before it is proposed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogAdvance {
    /// The size that the round extends.
    pub expected_size: u64,
    pub frontier: Frontier,
    pub address: RecordAddress,
    pub time_ns: i64,
    /// The shard trees whose roots are the round's first entries, in order.
    pub trees: Vec<TreeAddress>,
    pub finding_count: usize,
    pub change_count: usize,
    pub has_rosters: bool,
}

/// Who vouches for a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttestationKind {
    Cosignatures,
    Timestamp,
}

/// A change of the transparency log's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransparencyCommand {
    /// Appends a round, if the log still has the expected size. Only its result is ever signed.
    Advance(LogAdvance),
    /// Records an attested checkpoint of `size`, if the latest of its kind has `expected_size`.
    Attest {
        kind: AttestationKind,
        expected_size: u64,
        size: u64,
        address: RecordAddress,
        time_ns: i64,
    },
    Configure(LogSettingsChange),
    /// Continues a log that a restore has suspended.
    Resume(Box<SurvivingHead>),
}

/// The replicated state of the transparency log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transparency {
    pub settings: Arc<LogSettings>,
    pub frontier: Arc<Frontier>,
    /// The batches of log entries.
    pub rounds: Arc<History>,
    /// The latest round that has rosters.
    pub roster_round: Option<RecordLink>,
    /// Each shard's trees. A split shard starts with its parent's.
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub trees: OrdMap<ShardId, Arc<History>>,
    cosignatures: Arc<History>,
    timestamps: Arc<History>,
    /// The findings before this index are in the log.
    pub logged_finding_count: usize,
    /// Each with the version that made it.
    pub pending_changes: Vector<Arc<(u64, PendingChange)>>,
}

impl Transparency {
    /// Returns the attested checkpoints of `kind`.
    pub fn get_attestations(&self, kind: AttestationKind) -> &Arc<History> {
        match kind {
            AttestationKind::Cosignatures => &self.cosignatures,
            AttestationKind::Timestamp => &self.timestamps,
        }
    }

    /// Returns the trees of `shard`.
    pub fn get_trees(&self, shard: ShardId) -> Arc<History> {
        self.trees.get(&shard).cloned().unwrap_or_default()
    }

    /// Returns `address` in the form that a [`LogAdvance`] from this state takes.
    pub fn abbreviate_address(&self, RecordAddress { shard, chain, sequence }: RecordAddress) -> TreeAddress {
        let latest_chain = self.get_trees(shard).get_latest().map(|link| link.address.chain);
        TreeAddress { shard, chain: (latest_chain != Some(chain)).then_some(chain), sequence }
    }

    /// Whether the cluster has been restored, and the head may name records that are lost. Nothing signs that head.
    pub fn is_suspended(&self) -> bool {
        self.pending_changes.front().is_some_and(|change| matches!(change.1, PendingChange::Restoration))
    }

    pub(crate) fn suspend_log(&mut self, version: u64) {
        if !self.is_suspended() {
            self.pending_changes.push_front(Arc::new((version, PendingChange::Restoration)));
        }
        (self.frontier, self.roster_round) = Default::default();
    }

    fn resume_log(&mut self, head: SurvivingHead, version: u64) -> Result<(), CommandError> {
        if !self.is_suspended() {
            return Err(CommandError::Conflict("the log is not suspended".to_owned()));
        }
        self.pending_changes.pop_front();
        let description = format!("resumed the log at size {} after a restore", head.frontier.get_size());
        self.queue_change(version, PendingChange::LogSettings(description));
        (self.frontier, self.rounds) = (head.frontier.into(), head.rounds.into());
        (self.cosignatures, self.timestamps) = (head.cosignatures.into(), head.timestamps.into());
        self.trees = head.trees.into_iter().map(|(shard, history)| (shard, Arc::new(history))).collect();
        self.logged_finding_count = head.logged_finding_count;
        Ok(())
    }

    pub(crate) fn queue_change(&mut self, version: u64, change: PendingChange) {
        self.pending_changes.push_back(Arc::new((version, change)));
    }

    pub(crate) fn apply(&mut self, command: TransparencyCommand, version: u64) -> Result<(), CommandError> {
        match command {
            TransparencyCommand::Advance(advance) => {
                let size = advance.frontier.get_size();
                check_growth(self.frontier.get_size(), advance.expected_size, size)?;
                validate_length("list of logged changes", advance.change_count, self.pending_changes.len())?;
                for (log_index, TreeAddress { shard, chain, sequence }) in (advance.expected_size..).zip(advance.trees)
                {
                    let history = Arc::make_mut(self.trees.entry(shard).or_default());
                    let chain = chain.or(history.get_latest().map(|link| link.address.chain));
                    let chain = chain.ok_or_else(|| CommandError::not_found("latest tree of shard", shard))?;
                    history.push(RecordAddress { shard, chain, sequence }, log_index, advance.time_ns);
                }
                Arc::make_mut(&mut self.rounds).push(advance.address, size, advance.time_ns);
                if advance.has_rosters {
                    self.roster_round = self.rounds.get_latest();
                }
                self.frontier = Arc::new(advance.frontier);
                self.logged_finding_count += advance.finding_count;
                self.pending_changes = self.pending_changes.skip(advance.change_count);
            }
            TransparencyCommand::Attest { kind, expected_size, size, address, time_ns } => {
                let history = match kind {
                    AttestationKind::Cosignatures => &mut self.cosignatures,
                    AttestationKind::Timestamp => &mut self.timestamps,
                };
                check_growth(history.get_log_position(), expected_size, size)?;
                Arc::make_mut(history).push(address, size, time_ns);
            }
            TransparencyCommand::Resume(head) => self.resume_log(*head, version)?,
            TransparencyCommand::Configure(change) => {
                let description = Arc::make_mut(&mut self.settings).apply(change)?;
                self.queue_change(version, PendingChange::LogSettings(description));
            }
        }
        Ok(())
    }
}

fn check_growth(size: u64, expected_size: u64, new_size: u64) -> Result<(), CommandError> {
    if size != expected_size || new_size <= size {
        return Err(CommandError::Conflict(format!(
            "the log has size {size} and cannot advance from {expected_size} to {new_size}"
        )));
    }
    Ok(())
}

impl ControlState {
    /// Retires all log keys and continues the log under a new origin. A state restored from a backup
    /// needs this: it has lost later heads, and would otherwise sign a second view of the same log.
    pub(crate) fn start_log_origin(&mut self) {
        let origin = match self.restorations.last() {
            None => format!("cbb/{}", self.fleet.id),
            Some(restoration) => format!("cbb/{}/{:016x}", self.fleet.id, restoration.id),
        };
        let settings = Arc::make_mut(&mut self.transparency.settings);
        let secret = settings.keys.last().and_then(|key| key.seed).map_or(self.fleet.secret_seed, |seed| seed.0);
        let seed = cbb_crypto::sha256(&[b"cbb log key v1\0", &secret, origin.as_bytes()]);
        settings.keys.iter_mut().for_each(|key| key.seed = None);
        settings.keys.push(LogKey::new(&origin, LogKeySeed(seed.0)));
    }
}
