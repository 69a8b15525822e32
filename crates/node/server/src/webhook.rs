//! Delivery of new findings to a webhook: in order, and at least once.
//!
//! The leader delivers, and keeps its position in the control state, so another
//! node continues after a failure.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use cbb_api::external::{ExternalClient, ExternalError, Url};
use cbb_api::findings::FindingList;
use cbb_consensus::Control;
use cbb_control_state::{AccessCommand, Command, ControlState};

use crate::config::{NodeConfigError, WebhookConfig};
use crate::findings::describe_finding;

const MAX_FINDINGS_PER_REQUEST: usize = 100;
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// The receiver of findings.
pub(crate) struct Webhook {
    client: ExternalClient,
    url: Url,
    signing_key: Option<hmac::Key>,
}

impl Webhook {
    pub(crate) fn new(config: &WebhookConfig) -> Result<Self, NodeConfigError> {
        let read_key = |path: &std::path::PathBuf| match cbb_api::read_secret_file(path) {
            Ok(secret) => Ok(hmac::Key::new(hmac::HMAC_SHA256, secret.trim().as_bytes())),
            Err(error) => Err(NodeConfigError::for_key("webhook.secret_file", format!("{}: {error}", path.display()))),
        };
        Ok(Self {
            client: ExternalClient::new().map_err(|error| NodeConfigError::for_key("webhook", error))?,
            url: config.parse_url()?,
            signing_key: config.secret_file.as_ref().map(read_key).transpose()?,
        })
    }

    /// Sends the findings after the cursor, and returns the new cursor.
    async fn send_findings(&self, state: &Arc<ControlState>) -> Result<u64, ExternalError> {
        let records = (state.access.webhook_cursor as usize..).map_while(|index| state.findings.get_by_index(index));
        let findings: Vec<_> =
            records.take(MAX_FINDINGS_PER_REQUEST).map(|record| describe_finding(state, record)).collect();
        let cursor = state.access.webhook_cursor + findings.len() as u64;
        let body = serde_json::to_vec(&FindingList { findings, limits_reached: Vec::new(), warnings: Vec::new() })
            .expect("a finding has no maps");
        let mut request = self.client.build_post(&self.url).header("content-type", "application/json");
        if let Some(key) = &self.signing_key {
            request = request.header("x-cbb-signature", format!("sha256={}", hex::encode(hmac::sign(key, &body))));
        }
        ExternalClient::fetch_bytes(&self.url, request.body(body)).await?;
        Ok(cursor)
    }

    pub(crate) async fn deliver_findings(self, control: Control) {
        let mut interval = MIN_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            let state = control.get_state();
            if !control.is_leader() || state.findings.len() as u64 <= state.access.webhook_cursor {
                continue;
            }
            match self.send_findings(&state).await {
                Ok(cursor) => {
                    interval = MIN_INTERVAL;
                    // If this fails, the same findings are sent again.
                    let _ = control.propose(Command::Access(AccessCommand::AdvanceWebhookCursor(cursor))).await;
                }
                Err(error) => {
                    interval = (interval * 2).min(MAX_RETRY_INTERVAL);
                    tracing::warn!(%error, retry_interval = ?interval, "cannot deliver findings to webhook.url");
                }
            }
        }
    }
}
