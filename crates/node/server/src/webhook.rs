//! Delivery of new findings to a webhook: in order, and at least once.
//!
//! The leader delivers, and keeps its position in the control state, so another
//! node continues after a failure.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use cbb_api::external::{ExternalClient, Url};
use cbb_api::findings::FindingList;
use cbb_consensus::Control;
use cbb_control_state::{AccessCommand, Command, ControlState};
use tokio::sync::OnceCell;

use crate::config::{NodeConfigError, WebhookConfig};
use crate::findings::describe_finding;

const MAX_FINDINGS_PER_REQUEST: usize = 100;
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Posts JSON documents, with a signature if `webhook.secret_file` is set.
pub(crate) struct WebhookClient {
    /// Loads the system's certificates on its first request, which most nodes never make.
    client: OnceCell<ExternalClient>,
    signing_key: Option<hmac::Key>,
}

impl WebhookClient {
    pub(crate) fn new(config: Option<&WebhookConfig>) -> Result<Self, NodeConfigError> {
        let read_key = |path: &std::path::PathBuf| match cbb_api::read_secret_file(path) {
            Ok(secret) => Ok(hmac::Key::new(hmac::HMAC_SHA256, secret.trim().as_bytes())),
            Err(error) => Err(NodeConfigError::for_key("webhook.secret_file", format!("{}: {error}", path.display()))),
        };
        let signing_key = config.and_then(|config| config.secret_file.as_ref()).map(read_key).transpose()?;
        Ok(Self { client: OnceCell::new(), signing_key })
    }

    pub(crate) async fn post_json(&self, url: &Url, body: Vec<u8>) -> Result<(), String> {
        let client = self.client.get_or_try_init(async || ExternalClient::new()).await;
        let mut request =
            client.map_err(|error| error.to_string())?.build_post(url).header("content-type", "application/json");
        if let Some(key) = &self.signing_key {
            request = request.header("x-cbb-signature", format!("sha256={}", hex::encode(hmac::sign(key, &body))));
        }
        ExternalClient::fetch_bytes(url, request.body(body)).await.map(drop).map_err(|error| error.to_string())
    }
}

/// The receiver of findings.
pub(crate) struct Webhook {
    pub client: Arc<WebhookClient>,
    pub url: Url,
}

impl Webhook {
    /// Sends up to `max_count` findings after the cursor, and returns the new cursor.
    async fn send_findings(&self, state: &Arc<ControlState>, max_count: usize) -> Result<u64, String> {
        let records = (state.access.webhook_cursor as usize..).map_while(|index| state.findings.get_by_index(index));
        let findings: Vec<_> = records.take(max_count).map(|record| describe_finding(state, record)).collect();
        let cursor = state.access.webhook_cursor + findings.len() as u64;
        let body = serde_json::to_vec(&FindingList { findings, limits_reached: Vec::new(), warnings: Vec::new() })
            .expect("a finding has no maps");
        self.client.post_json(&self.url, body).await?;
        Ok(cursor)
    }

    pub(crate) async fn deliver_findings(self, control: Control, job: cbb_platform::JobHandle) {
        let (mut interval, mut max_count) = (MIN_INTERVAL, MAX_FINDINGS_PER_REQUEST);
        loop {
            tokio::time::sleep(interval).await;
            let state = control.get_state();
            if !control.is_leader() || state.findings.len() as u64 <= state.access.webhook_cursor {
                job.clear_failure();
                continue;
            }
            match job.run(self.send_findings(&state, max_count)).await {
                Ok(cursor) => {
                    (interval, max_count) = (MIN_INTERVAL, (max_count * 2).min(MAX_FINDINGS_PER_REQUEST));
                    // If this fails, the same findings are sent again.
                    let _ = control.propose(Command::Access(AccessCommand::AdvanceWebhookCursor(cursor))).await;
                }
                Err(error) => {
                    // The request can be too large for the receiver, or for its link.
                    (interval, max_count) = ((interval * 2).min(MAX_RETRY_INTERVAL), max_count.div_ceil(8));
                    tracing::warn!(%error, retry_interval = ?interval, "cannot deliver findings to webhook.url");
                }
            }
        }
    }
}
