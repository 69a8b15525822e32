//! Replaces a running node's key. The private key never leaves the node for this.
//!
//! The new key is saved, then announced so that peers accept both, then used, and only then made
//! current. After a crash at any step the node has a key that its peers accept.

use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::Command;
use cbb_format::{Hash, NodeId, PublicKey, SigningKey};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::Node;

/// The time for peers to learn an announced key, and then for calls under the old key to finish.
const PROPAGATION_DELAY: Duration = Duration::from_millis(500);
const ROTATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct RotateKey {
    old_key: PublicKey,
}

impl Rpc for RotateKey {
    const METHOD: &'static str = "operations.rotate_key";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<PublicKey, String>;
}

pub(super) fn start(node: &Arc<Node>) {
    let rotation_lock = Arc::new(tokio::sync::Mutex::new(()));
    super::register(node, move |node, RotateKey { old_key }| {
        let rotation_lock = rotation_lock.clone();
        async move {
            let _rotation = rotation_lock.lock().await;
            rotate_own_key(&node, old_key).await.map_err(|error| error.to_string())
        }
    });
    let (control, key) = (node.control.clone(), node.mesh.get_key().get_public_key());
    node.tasks.spawn(finish_rotation(
        control,
        key,
        node.platform.jobs.register("key_rotation", "the rotation of its key has failed"),
    ));
    if !node.identity.get().other_key_seeds.is_empty() {
        node.tasks.spawn(announce_lost_key(Arc::downgrade(node)));
    }
}

/// Makes `target` replace `old_key`, unless it has done so already. Returns its key.
pub async fn rotate_key(node: &Node, target: NodeId, old_key: PublicKey) -> Result<PublicKey, String> {
    node.mesh.call(target, &RotateKey { old_key }, ROTATION_TIMEOUT).await.map_err(|error| error.to_string())?
}

async fn rotate_own_key(
    node: &Node,
    old_key: PublicKey,
) -> Result<PublicKey, Box<dyn std::error::Error + Send + Sync>> {
    if node.mesh.get_key().get_public_key() == old_key {
        let seed = Hash(node.platform.generate_random());
        node.identity.update(|identity| identity.other_key_seeds.push(seed)).await?;
        node.identity.get().install_keys(&node.mesh);
        let public_key = SigningKey::from_seed(seed.0).get_public_key();
        node.control
            .propose(Command::AnnounceNodeKey { node: node.id, public_key, time: node.get_wall_time() })
            .await?;
        tokio::time::sleep(PROPAGATION_DELAY).await;
        let switch = node.identity.update(|identity| {
            identity.other_key_seeds.retain(|other| *other != seed);
            identity.other_key_seeds.push(std::mem::replace(&mut identity.key_seed, seed));
        });
        switch.await?;
        node.identity.get().install_keys(&node.mesh);
        tokio::time::sleep(PROPAGATION_DELAY).await;
    }
    let public_key = node.mesh.get_key().get_public_key();
    node.control.propose(Command::RotateNodeKey { node: node.id, public_key }).await?;
    Ok(public_key)
}

/// Announces the node's key again if a rollback has removed it from the control state.
async fn announce_lost_key(node: Weak<Node>) {
    while let Some(node) = node.upgrade() {
        let public_key = node.mesh.get_key().get_public_key();
        let is_known = || node.control.get_state().nodes.get_by_public_key(&public_key).is_some();
        if is_known() {
            return;
        }
        if node.control.confirm_version().await.is_ok() && !is_known() {
            let announcement = Command::AnnounceNodeKey { node: node.id, public_key, time: node.get_wall_time() };
            if let Err(error) = node.control.propose(announcement).await {
                tracing::warn!(%error, "cannot announce the node's key again");
            }
        }
        drop(node);
        tokio::time::sleep(PROPAGATION_DELAY).await;
    }
}

/// Makes `public_key`, with which the node started, its current key if it is only announced.
async fn finish_rotation(control: Control, public_key: PublicKey, job: cbb_platform::JobHandle) {
    let node = control.get_node_id();
    let mut states = control.subscribe();
    let is_announced = |state: &Arc<cbb_control_state::ControlState>| {
        state.nodes.get(node).and_then(|node| node.next_key.as_ref()).is_some_and(|key| key.public_key == public_key)
    };
    while states.wait_for(is_announced).await.is_ok() {
        if let Err(error) = job.run(control.propose(Command::RotateNodeKey { node, public_key })).await {
            tracing::warn!(%error, "cannot finish the rotation of the node's key");
            tokio::time::sleep(PROPAGATION_DELAY).await;
            // A proposal can take effect after its timeout.
            if !is_announced(&control.get_state()) {
                job.clear_failure();
            }
        }
    }
}
