//! Connects triggers and cases to a node's audit log, webhook client and stores.

use std::sync::{Arc, Weak};

use cbb_api::external::parse_secure_url;
use cbb_archive::EncryptedObjects;
use cbb_cases::{BundleStores, CaseHost, Components};
use cbb_control_state::{ControlState, Fleet};
use cbb_platform::Platform;

use crate::Node;
use crate::audit::AuditedAction;
use crate::config::{NodeConfig, NodeConfigError};
use crate::node_state::history::History;
use crate::webhook::WebhookClient;

/// The role in the audit entry of something that the recorder does for the owner of a trigger or a case.
const AUDIT_ROLE: &str = "recorder";

struct NodeHost {
    node: Weak<Node>,
    webhook_client: Arc<WebhookClient>,
}

#[async_trait::async_trait]
impl CaseHost for NodeHost {
    async fn record_audit(
        &self,
        user: &str,
        action: &str,
        site: &str,
        details: serde_json::Value,
    ) -> Result<(), String> {
        let act = AuditedAction {
            user: user.into(),
            role: AUDIT_ROLE.into(),
            action: action.into(),
            site: Some(site.into()),
            details,
        };
        self.node
            .upgrade()
            .ok_or("the node is stopping")?
            .audit
            .record_action(act)
            .await
            .map_err(|error| error.to_string())
    }

    fn build_trust_root(&self, state: &ControlState) -> cbb_evidence::TrustRoot {
        crate::trust_root::build_trust_root(state)
    }

    async fn post_webhook(&self, url: &str, body: Vec<u8>) -> Result<(), String> {
        let injected_client =
            self.node.upgrade().ok_or("the node is stopping")?.config.injected_attestation_client.clone();
        let Some(client) = injected_client else {
            return self.webhook_client.post_json(&parse_secure_url(url)?, body).await;
        };
        let status = client.0.post_bytes(url, "application/json", body).await?.status;
        (200..300).contains(&status).then_some(()).ok_or_else(|| format!("status {status}"))
    }
}

/// Returns the stores in which `config` saves the bundles of cases.
pub(crate) fn open_stores(
    platform: &Platform,
    config: &NodeConfig,
    fleet: &Fleet,
    history: &History,
) -> Result<Arc<BundleStores>, NodeConfigError> {
    let backend = config.archive.create_mirror_backend(fleet.id);
    let backend = backend.map_err(|error| NodeConfigError::for_key("archive.mirror", error))?;
    let mirror =
        backend.and_then(|backend| EncryptedObjects::new_mirror(platform.clone(), backend, &fleet.secret_seed));
    Ok(Arc::new(BundleStores::new(platform.clone(), history.state_archiver.objects.clone(), mirror)))
}

/// Starts the triggers and the cases' jobs on `node`.
pub(crate) fn start_cases(node: &Arc<Node>, webhook_client: Arc<WebhookClient>) {
    let components = Components {
        platform: node.platform.clone(),
        control: node.control.clone(),
        replica: node.replica.clone(),
        queries: node.queries.clone(),
        transparency: node.transparency.clone(),
        stores: node.bundle_stores.clone(),
        host: Box::new(NodeHost { node: Arc::downgrade(node), webhook_client }),
    };
    cbb_cases::start_service(components, &node.tasks);
}
