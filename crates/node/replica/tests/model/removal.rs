//! A model of replicas that are cut off, declared lost, removed and imported, while they still acknowledge a record.
//!
//! No disk is rolled back here. `protocol.rs` shows that the nodes which answer have forgotten nothing.

use stateright::{Model, Property};

use crate::state::{CLUSTER_SIZE, NodeSet};

const FIRST_REPLICAS: NodeSet = NodeSet::new([0, 1, 2]);
const SPARE_NODE: usize = 3;
pub const IS_AWAITED: &str = "a record that a read quorum denies has a pending import";

/// A defect to plant. Each removes one rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemovalDefect {
    CopyBeforeLossIsCommitted,
    AwaitCurrentSetOnly,
    ResolveBeforeSave,
    ResolveByAnyDisk,
}

pub struct Removal(pub Option<RemovalDefect>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: NodeSet,
    previous: Option<NodeSet>,
    copied_by: NodeSet,
    /// The nodes that have confirmed the epoch of the move, and so refuse a write of the first epoch.
    fenced: NodeSet,
    /// The nodes that reach only each other.
    cut_off: NodeSet,
    /// The nodes with a declaration, which can still be in an outbox.
    declared: NodeSet,
    /// The nodes whose declaration is committed.
    lost: NodeSet,
    removed: NodeSet,
    /// The nodes that have stopped for an import, or that have learned of their removal.
    stopped: NodeSet,
    /// `PendingImport::lost_nodes`. The import is pending while these are a quorum.
    awaited: NodeSet,
    /// The nodes that have the record. A write is acknowledged at once.
    replica_nodes: NodeSet,
    is_acknowledged_after_removal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    CutOff { node: usize },
    Write { nodes: [usize; 2] },
    Declare { node: usize },
    CommitLoss { node: usize },
    Replace { node: usize },
    Copy { node: usize },
    Remove { node: usize },
    Import { node: usize },
}

impl State {
    fn iter_sets(self) -> impl Iterator<Item = NodeSet> {
        self.previous.into_iter().chain([self.replicas])
    }

    fn is_import_pending(&self) -> bool {
        self.awaited.has_quorum(|_| true)
    }

    /// Whether a query has, in each replica set, a quorum without the acknowledged record.
    fn is_denied(&self) -> bool {
        let denies = |node| !self.cut_off.contains(node) && !self.replica_nodes.contains(node);
        self.replica_nodes != NodeSet::default() && self.iter_sets().all(|set| set.has_quorum(denies))
    }
}

impl Removal {
    /// `Command::SetNodeStatus` with `ImportCommand::AwaitLostReplicas`.
    fn commit_loss(&self, state: &mut State, node: usize) {
        state.lost = state.lost.with(node);
        let previous = state.previous.filter(|_| self.0 != Some(RemovalDefect::AwaitCurrentSetOnly));
        for set in previous.into_iter().chain([state.replicas]) {
            if set.contains(node) && set.has_quorum(|node| state.lost.contains(node)) {
                let lost_nodes = set.iter().filter(|node| state.lost.contains(*node));
                state.awaited = state.awaited.iter().chain(lost_nodes).collect();
            }
        }
    }

    /// `recover_shard` and `Command::ShardCopied`.
    fn copy_shard(&self, state: &mut State, node: usize) -> Option<()> {
        let previous = state.previous.filter(|_| state.replicas.contains(node) && !state.cut_off.contains(node))?;
        let sources = NodeSet::from_iter((0..CLUSTER_SIZE).filter(|node| !state.cut_off.contains(*node)));
        let excused =
            if self.0 == Some(RemovalDefect::CopyBeforeLossIsCommitted) { state.declared } else { state.lost };
        let is_covered = previous.has_quorum(|node| sources.contains(node))
            || previous.iter().all(|node| sources.contains(node) || excused.contains(node));
        is_covered.then_some(())?;
        state.fenced = state.fenced.iter().chain(sources.iter()).collect();
        if sources.iter().any(|source| state.replica_nodes.contains(source)) {
            state.replica_nodes = state.replica_nodes.with(node);
        }
        state.copied_by = state.copied_by.with(node);
        state.previous = state.previous.filter(|_| !state.copied_by.has_quorum(|_| true));
        Some(())
    }

    /// `cbb node import` or a hand-off, up to `ImportCommand::ResolveDisk`.
    fn import_disk(&self, state: &mut State, node: usize) -> Option<()> {
        if state.replica_nodes.contains(node) && self.0 != Some(RemovalDefect::ResolveBeforeSave) {
            let targets = NodeSet::from_iter(state.replicas.iter().filter(|node| !state.cut_off.contains(*node)));
            targets.has_quorum(|_| true).then_some(())?;
            state.replica_nodes = state.replica_nodes.iter().chain(targets.iter()).collect();
        }
        state.stopped = state.stopped.with(node);
        state.awaited = match self.0 {
            Some(RemovalDefect::ResolveByAnyDisk) => NodeSet::default(),
            _ => state.awaited.without(node),
        };
        Some(())
    }
}

impl Model for Removal {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { replicas: FIRST_REPLICAS, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([[0, 1], [0, 2], [1, 2]].map(|nodes| Write { nodes }));
        actions.extend((0..CLUSTER_SIZE).map(|node| Copy { node }));
        actions.extend(FIRST_REPLICAS.iter().flat_map(|node| [CutOff { node }, Import { node }]));
        actions.extend(state.cut_off.iter().map(|node| Declare { node }));
        actions
            .extend(state.declared.iter().filter(|node| !state.lost.contains(*node)).map(|node| CommitLoss { node }));
        actions.extend(state.lost.iter().flat_map(|node| [Replace { node }, Remove { node }]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::CutOff { node } => next.cut_off = state.cut_off.with(node),
            Action::Write { nodes: nodes @ [first, second] } => {
                let accepts = |node| !state.fenced.contains(node) && !state.stopped.contains(node);
                let are_connected = state.cut_off.contains(first) == state.cut_off.contains(second);
                (state.replica_nodes == NodeSet::default() && are_connected && nodes.into_iter().all(accepts))
                    .then_some(())?;
                next.replica_nodes = nodes.into_iter().collect();
                next.is_acknowledged_after_removal = nodes.into_iter().any(|node| state.removed.contains(node));
            }
            Action::Declare { node } => next.declared = state.declared.with(node),
            Action::CommitLoss { node } => self.commit_loss(&mut next, node),
            Action::Replace { node } => {
                (state.replicas == FIRST_REPLICAS).then_some(())?;
                (next.previous, next.replicas) = (Some(state.replicas), state.replicas.without(node).with(SPARE_NODE));
            }
            Action::Copy { node } => self.copy_shard(&mut next, node)?,
            Action::Remove { node } => {
                state.iter_sets().all(|set| !set.contains(node)).then_some(())?;
                next.removed = state.removed.with(node);
            }
            Action::Import { node } => self.import_disk(&mut next, node)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IS_AWAITED, |_, state| !state.is_denied() || state.is_import_pending()),
            // These fail if a mistake in the model blocks the protocol, which would make it trivially safe.
            Property::<Self>::sometimes("only nodes outside the cluster have the record", |_, state| state.is_denied()),
            Property::<Self>::sometimes("an import saves what a removed node has acknowledged", |_, state| {
                state.is_acknowledged_after_removal
                    && state.replica_nodes.contains(SPARE_NODE)
                    && !state.is_import_pending()
            }),
        ]
    }
}
