//! Reads entries, checkpoints and Merkle proofs from the committed rounds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cbb_control_state::{ControlState, RecordLink};
use cbb_merkle::merkle::{list_consistency_nodes, list_inclusion_nodes};
use cbb_merkle::{Checkpoint, Frontier, Hash, LogEntry, Note};

use crate::LogError;
use crate::log_service::LogService;
use crate::record_format::Record;
use crate::sequencer::Round;

/// Returns the checkpoint of `frontier`, which must be committed, signed with every active key.
pub(crate) fn sign_frontier(state: &ControlState, frontier: &Frontier) -> Note {
    let settings = &state.transparency.settings;
    let checkpoint = Checkpoint {
        origin: settings.get_origin().to_owned(),
        size: frontier.get_size(),
        root: frontier.compute_root(),
    };
    checkpoint.sign_note(&settings.keys.iter().filter_map(|key| key.get_signer()).collect::<Vec<_>>())
}

/// Returns the signed checkpoint of the head in `state`.
pub fn sign_head(state: &ControlState) -> Note {
    sign_frontier(state, &state.transparency.frontier)
}

/// A view of the log as one control state has it.
pub(crate) struct LogReader<'a> {
    pub log_service: &'a LogService,
    pub state: Arc<ControlState>,
    /// The rounds read so far, by the log size that each reaches.
    rounds: BTreeMap<u64, Arc<Record<Round>>>,
}

impl<'a> LogReader<'a> {
    pub fn new(log_service: &'a LogService, state: Arc<ControlState>) -> Self {
        Self { log_service, state, rounds: BTreeMap::new() }
    }

    /// Returns the first round whose link satisfies the monotone `predicate`.
    pub async fn find_round(
        &mut self,
        predicate: impl Fn(&RecordLink) -> bool,
    ) -> Result<Option<Arc<Record<Round>>>, LogError> {
        let found = self.log_service.find_first_record::<Round>(&self.state.transparency.rounds, predicate).await?;
        Ok(found.map(|(link, round)| self.rounds.entry(link.log_position).or_insert(round).clone()))
    }

    /// Returns the round that holds entry `index`.
    pub async fn read_round(&mut self, index: u64) -> Result<Arc<Record<Round>>, LogError> {
        let known = self.rounds.range(index + 1..).next().filter(|(_, round)| round.start.get_size() <= index);
        if let Some((_, round)) = known {
            return Ok(round.clone());
        }
        let round = self.find_round(|link| link.log_position > index).await?;
        round
            .filter(|round| round.get_extension().get_indexes().contains(&index))
            .ok_or_else(|| LogError::Corrupt(format!("no round holds entry {index}")))
    }

    /// Returns the entries from `indexes` that exist.
    pub async fn read_entries(&mut self, indexes: Range<u64>) -> Result<Vec<LogEntry>, LogError> {
        let mut entries = Vec::new();
        for index in indexes.start..indexes.end.min(self.state.transparency.frontier.get_size()) {
            let round = self.read_round(index).await?;
            entries.push(round.entries[(index - round.start.get_size()) as usize].clone());
        }
        Ok(entries)
    }

    /// Returns the inclusion proof of entry `index` in the checkpoint of `size`.
    pub async fn prove_inclusion(&mut self, index: u64, size: u64) -> Result<Vec<Hash>, LogError> {
        self.hash_nodes(list_inclusion_nodes(index, size)?, index).await
    }

    /// Returns the proof that the checkpoint of `new_size` extends that of `old_size`.
    pub async fn prove_consistency(&mut self, old_size: u64, new_size: u64) -> Result<Vec<Hash>, LogError> {
        // The first new entry's round has the old frontier, so no earlier round is read from the archive.
        self.hash_nodes(list_consistency_nodes(old_size, new_size)?, old_size).await
    }

    /// Hashes the nodes of a proof about entry `index`. Those to its left are in the frontier of its
    /// round; any other is computed from the round in which it ends.
    async fn hash_nodes(&mut self, nodes: Vec<Range<u64>>, index: u64) -> Result<Vec<Hash>, LogError> {
        let mut hashes = Vec::with_capacity(nodes.len());
        for node in nodes {
            let round = self.read_round(index.max(node.end - 1)).await?;
            let hash = round.get_extension().hash_node(node.clone());
            hashes.push(hash.ok_or_else(|| LogError::Corrupt(format!("no round yields the tree node over {node:?}")))?);
        }
        Ok(hashes)
    }
}
