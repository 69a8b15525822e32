//! An in-memory network with random delays and directed cuts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_consensus::{RequestHandler, Transport};
use cbb_format::{NodeId, PublicKey};
use cbb_platform::Platform;
use cbb_protocol::Peer;
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// The mutable state of a [`Network`].
#[derive(Default)]
pub struct Links {
    /// The request handler and the incarnation of each running node.
    handlers: BTreeMap<NodeId, (u64, Option<RequestHandler>)>,
    incarnation_count: u64,
    /// The contacts of each node, in id order.
    contacts: BTreeMap<NodeId, Vec<Peer>>,
    /// The keys of the nodes that have rotated theirs.
    pub rotated_keys: BTreeMap<NodeId, PublicKey>,
    /// The pairs of sender and receiver between which messages are lost.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// The share of messages that are lost at random.
    pub loss_rate: f64,
    /// The messages and bytes delivered from each sender to each receiver.
    pub traffic: BTreeMap<(NodeId, NodeId), (u64, u64)>,
}

#[derive(Clone)]
pub struct Network {
    platform: Platform,
    pub links: Arc<Mutex<Links>>,
}

impl Network {
    pub fn new(platform: Platform) -> Self {
        Self { platform, links: Arc::default() }
    }

    pub fn attach(&self, node: NodeId) -> Endpoint {
        let mut links = self.links.lock();
        links.incarnation_count += 1;
        let incarnation = links.incarnation_count;
        links.handlers.insert(node, (incarnation, None));
        Endpoint { network: self.clone(), node, incarnation }
    }

    pub fn detach(&self, node: NodeId) {
        self.links.lock().handlers.remove(&node);
    }

    /// Waits for the delay of one message, or for ever if it is lost.
    async fn transmit(&self, sender: NodeId, receiver: NodeId, size: usize) {
        tokio::time::sleep(Duration::from_millis(1 + self.platform.generate_random::<u64>() % 4)).await;
        {
            let mut links = self.links.lock();
            if !links.cuts.contains(&(sender, receiver)) && self.platform.generate_random::<f64>() >= links.loss_rate {
                let (message_count, byte_count) = links.traffic.entry((sender, receiver)).or_default();
                *message_count += 1;
                *byte_count += size as u64;
                return;
            }
        }
        std::future::pending().await
    }

    /// Whether `node` can authenticate `peer`.
    fn knows_peer(&self, node: NodeId, peer: NodeId) -> bool {
        let links = self.links.lock();
        let contacts = links.contacts.get(&node).map_or(&[][..], Vec::as_slice);
        let index = contacts.binary_search_by_key(&peer, |contact| contact.id);
        index.is_ok_and(|index| {
            links.rotated_keys.get(&peer).is_none_or(|key| contacts[index].public_keys.contains(key))
        })
    }

    fn is_attached(&self, node: NodeId, incarnation: u64) -> bool {
        self.links.lock().handlers.get(&node).is_some_and(|(current, _)| *current == incarnation)
    }
}

/// One incarnation of a node on the network.
pub struct Endpoint {
    network: Network,
    node: NodeId,
    incarnation: u64,
}

impl Transport for Endpoint {
    fn call(&self, node: NodeId, request: Bytes, timeout: Duration) -> BoxFuture<'_, Result<Bytes, String>> {
        let network = &self.network;
        let exchange = async move {
            network.transmit(self.node, node, request.len()).await;
            let target = network.links.lock().handlers.get(&node).cloned();
            let Some((incarnation, Some(handler))) =
                target.filter(|_| network.is_attached(self.node, self.incarnation))
            else {
                return Err(format!("node {node} refused the connection"));
            };
            if !network.knows_peer(self.node, node) || !network.knows_peer(node, self.node) {
                return Err(format!("the handshake with node {node} failed"));
            }
            // As on a real connection, the handler outlives a caller that stops waiting.
            let response = tokio::spawn(handler(self.node, request)).await.expect("the handler does not panic");
            if !network.is_attached(node, incarnation) {
                return Err(format!("node {node} reset the connection"));
            }
            network.transmit(node, self.node, response.len()).await;
            Ok(response)
        };
        Box::pin(async move { tokio::time::timeout(timeout, exchange).await.map_err(|error| error.to_string())? })
    }

    fn set_handler(&self, handler: RequestHandler) {
        self.network.links.lock().handlers.insert(self.node, (self.incarnation, Some(handler)));
    }

    fn set_contacts(&self, contacts: Vec<Peer>) {
        self.network.links.lock().contacts.insert(self.node, contacts);
    }
}
