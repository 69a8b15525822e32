//! The addresses and keys with which a node reaches the others.
//!
//! The node's own state may be so old that none of its members is left, or has the key that it
//! lists. Until the node has caught up, it therefore also uses its seeds and the members of the
//! newest state that a peer has reported. If most nodes have moved, no state has their addresses, so it also
//! uses those that an operator has given.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::{ControlState, Node, NodeStatus};
use cbb_format::NodeId;
use cbb_protocol::Peer;
use parking_lot::Mutex;

use crate::member::Member;
use crate::messages::{PendingAddress, ShareAddresses};
use crate::transport::Transport;

/// Returns the address of `node` and the keys with which it may authenticate.
pub fn get_contact(node: &Node) -> Peer {
    Peer {
        id: node.id,
        address: node.address.clone(),
        public_keys: std::iter::once(&node.key).chain(&node.next_key).map(|key| key.public_key).collect(),
    }
}

/// The contacts that may be newer than the node's state.
pub(crate) struct ContactHints {
    seeds: Vec<Peer>,
    reported_version: u64,
    /// The members at `reported_version`.
    reported_members: Vec<Peer>,
}

impl ContactHints {
    pub fn new(seeds: Vec<Peer>) -> Self {
        Self { seeds, reported_version: 0, reported_members: Vec::new() }
    }

    /// Iterates over the hints for a state at `version`, the most reliable last.
    fn iter_at(&self, version: u64) -> impl Iterator<Item = &Peer> {
        self.seeds.iter().chain(self.reported_members.iter().filter(move |_| self.reported_version > version))
    }
}

/// Returns the members of `state`, extended by `hints`. A hint never restores a node that `state`
/// has removed, or a key that it has retired.
pub(crate) fn merge_contacts<'a>(state: &ControlState, hints: impl IntoIterator<Item = &'a Peer>) -> Vec<Peer> {
    let mut contacts: BTreeMap<_, _> = state.nodes.iter_members().map(|node| (node.id, get_contact(node))).collect();
    for hint in hints {
        let node = state.nodes.get(hint.id);
        if node.is_some_and(|node| node.status == NodeStatus::Removed) {
            continue;
        }
        let contact = contacts.entry(hint.id).or_insert_with(|| hint.clone());
        contact.address.clone_from(&hint.address);
        for key in &hint.public_keys {
            let is_in_state = node.is_some_and(|node| node.iter_keys().any(|known| known.public_key == *key));
            if !is_in_state && !contact.public_keys.contains(key) {
                contact.public_keys.push(*key);
            }
        }
    }
    contacts.into_values().collect()
}

/// Keeps the contacts of the transport current.
pub(crate) struct ContactTable {
    member: Arc<Member>,
    transport: Arc<dyn Transport>,
    /// `None` once the node has caught up.
    contact_hints: Mutex<Option<ContactHints>>,
    pending_addresses: Mutex<BTreeMap<NodeId, PendingAddress>>,
}

impl ContactTable {
    pub fn new(member: &Arc<Member>, transport: &Arc<dyn Transport>, seeds: Vec<Peer>) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            transport: transport.clone(),
            contact_hints: Some(ContactHints::new(seeds)).into(),
            pending_addresses: Default::default(),
        })
    }

    /// Passes the present contacts to the transport.
    pub fn update_contacts(&self) {
        // The lock orders concurrent updates, so the last one has the newest state.
        let hints = self.contact_hints.lock();
        let state = self.member.get_state();
        let mut contacts = merge_contacts(&state, hints.iter().flat_map(|hint| hint.iter_at(state.version)));
        let mut pending_addresses = self.pending_addresses.lock();
        pending_addresses
            .retain(|id, pending| state.nodes.get(*id).is_some_and(|node| node.address == pending.registered_address));
        for contact in &mut contacts {
            if let Some(pending) = pending_addresses.get(&contact.id) {
                contact.address.clone_from(&pending.address);
            }
        }
        self.transport.set_contacts(contacts);
    }

    /// Uses `addresses` in place of the registered ones, unless later changes of the same nodes are pending.
    pub fn add_pending_addresses(&self, addresses: impl IntoIterator<Item = PendingAddress>) {
        for address in addresses {
            let mut pending_addresses = self.pending_addresses.lock();
            if pending_addresses.get(&address.node).is_none_or(|known| known.time < address.time) {
                pending_addresses.insert(address.node, address);
            }
        }
        self.update_contacts();
    }

    /// Returns the address of `node` that is in use without being registered.
    pub fn get_pending_address(&self, node: NodeId) -> Option<String> {
        self.pending_addresses.lock().get(&node).map(|pending| pending.address.clone())
    }

    /// Returns every address that this node knows, as a message to a peer.
    pub fn create_address_message(&self) -> ShareAddresses {
        let (state, pending_addresses) =
            (self.member.get_state(), self.pending_addresses.lock().values().cloned().collect());
        ShareAddresses { version: state.version, members: merge_contacts(&state, []), pending_addresses }
    }

    /// Notes that a peer's state at `version` has `members`.
    pub fn add_reported_members(&self, version: u64, members: &[Peer]) {
        match self.contact_hints.lock().as_mut() {
            Some(hints) if version > hints.reported_version && !members.is_empty() => {
                (hints.reported_version, hints.reported_members) = (version, members.to_vec());
            }
            _ => return,
        }
        self.update_contacts();
    }

    /// Waits until the state is as new as every hint, and discards the hints.
    pub async fn discard_contact_hints(&self) {
        let version = self.contact_hints.lock().as_ref().map_or(0, |hints| hints.reported_version);
        self.member.store.wait_for_version(version).await;
        *self.contact_hints.lock() = None;
        self.update_contacts();
    }

    /// Whether the node has recovered, and has the state that its peers had at that time.
    pub fn has_caught_up(&self) -> bool {
        self.contact_hints.lock().is_none()
    }
}
