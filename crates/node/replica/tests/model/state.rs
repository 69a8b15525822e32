//! The state of the model: one shard, one record and four nodes.

pub const CLUSTER_SIZE: usize = 4;
/// Each of up to two moves makes a version that announces it, one that starts it and one that clears `previous`.
const MAX_VERSION_COUNT: usize = 7;

/// A set of node indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct NodeSet(u8);

impl NodeSet {
    pub const fn new(nodes: [usize; 3]) -> Self {
        Self(1 << nodes[0] | 1 << nodes[1] | 1 << nodes[2])
    }

    pub fn contains(self, node: usize) -> bool {
        self.0 & 1 << node != 0
    }

    pub fn with(self, node: usize) -> Self {
        Self(self.0 | 1 << node)
    }

    pub fn without(self, node: usize) -> Self {
        Self(self.0 & !(1 << node))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..CLUSTER_SIZE).filter(move |node| self.contains(*node))
    }

    /// Whether `predicate` holds for two members.
    pub fn has_quorum(self, predicate: impl Fn(usize) -> bool) -> bool {
        self.iter().filter(|node| predicate(*node)).count() >= 2
    }
}

impl FromIterator<usize> for NodeSet {
    fn from_iter<I: IntoIterator<Item = usize>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self::default(), Self::with)
    }
}

/// One version of the control state, as `cbb_control_state::Shard` holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    pub epoch: u8,
    pub replicas: NodeSet,
    pub previous: [Option<NodeSet>; 2],
    pub is_move_announced: bool,
    /// The nodes that, at some moment since the acknowledgement, would have told a query that uses
    /// this version that the record is absent. A query may collect its replies at any such moments.
    pub deniers: NodeSet,
}

impl Shard {
    pub fn iter_previous(self) -> impl Iterator<Item = NodeSet> {
        self.previous.into_iter().flatten()
    }

    pub fn iter_sets(self) -> impl Iterator<Item = NodeSet> {
        self.iter_previous().chain([self.replicas])
    }

    pub fn list_nodes(&self) -> NodeSet {
        self.iter_sets().flat_map(NodeSet::iter).collect()
    }
}

/// A node's copy of the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Storage {
    Missing,
    /// Accepted by `insert_records`, and not yet synced.
    Unsynced,
    Durable,
}

/// The progress of `recover_from_peers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Recovery {
    Idle,
    Announcing { announced: NodeSet, latest_version: u8 },
    Listing { version: u8, unlisted: NodeSet, sources: NodeSet, up_to_date_sources: NodeSet },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    /// The durable version of the control state.
    pub version: u8,
    pub copy: Storage,
    pub is_up_to_date: bool,
    /// Whether `version` has, since the start, reached every version that the node ever had.
    pub is_version_recovered: bool,
    /// The peers that have told their version since the start, and the highest of those versions.
    pub probed_peers: (NodeSet, u8),
    /// Whether the node is gone for good, and an operator has declared that.
    pub is_lost: bool,
    pub recovery: Recovery,
}

/// What the coordinator knows of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    /// The node is no replica, refused the record, or its confirmation no longer counts.
    Absent,
    /// The record is on its way.
    Sent,
    /// The node confirms when it has synced.
    Accepted,
    Confirmed,
    /// The node confirmed and then restarted, and has not yet announced its new incarnation.
    ConfirmedBeforeRestart,
}

/// The progress of `write_records`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Write {
    NotStarted,
    Fencing { coordinator: u8, version: u8, fenced: NodeSet },
    Replicating { coordinator: u8, version: u8, targets: [Target; CLUSTER_SIZE] },
    Acknowledged { epoch: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The committed versions of the control state. Raft is assumed to be correct.
    pub versions: [Shard; MAX_VERSION_COUNT],
    pub latest_version: u8,
    /// The replicas of the latest epoch that have reported their copy.
    pub copied_by: NodeSet,
    /// The nodes that have at some moment stored the announcement of the next move.
    pub informed_nodes: NodeSet,
    pub nodes: [Node; CLUSTER_SIZE],
    pub write: Write,

    pub move_count: u8,
    pub restart_count: u8,
    /// Whether a disk was rolled back or lost. The fault model allows one.
    pub has_disk_fault: bool,
}

impl State {
    pub fn is_acknowledged(&self) -> bool {
        matches!(self.write, Write::Acknowledged { .. })
    }

    /// Returns the nodes that have synced the record.
    pub fn list_holders(&self) -> NodeSet {
        (0..CLUSTER_SIZE).filter(|node| self.nodes[*node].copy == Storage::Durable).collect()
    }

    pub fn get_shard(&self, version: u8) -> Shard {
        self.versions[usize::from(version)]
    }

    /// Returns the shard as `node` knows it.
    pub fn get_known_shard(&self, node: usize) -> Shard {
        self.get_shard(self.nodes[node].version)
    }

    pub fn get_latest_shard(&self) -> Shard {
        self.get_shard(self.latest_version)
    }

    pub fn commit_version(&mut self, shard: Shard) {
        self.latest_version += 1;
        self.versions[usize::from(self.latest_version)] = Shard { deniers: NodeSet::default(), ..shard };
    }
}
