//! Sends requests to one node's HTTP listener, and detects that the node has stopped answering.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use reqwest::Url;
use tokio::time::{sleep, timeout};

use crate::error::describe_root_cause;

/// Delay before each health check of a node whose response is silent.
pub(crate) const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A health check slower than this abandons the request on that node.
pub(crate) const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// A request without a heartbeat for this long is abandoned. Behind a load balancer, another node answers the health checks.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);

/// One node's HTTP listener.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub(crate) base_url: Arc<Url>,
    pub(crate) http: reqwest::Client,
    pub(crate) transport: Option<Transport>,
}

impl Endpoint {
    pub(crate) async fn send_request(&self, builder: reqwest::RequestBuilder) -> Result<reqwest::Response, String> {
        let request = builder.build().map_err(|error| describe_root_cause(&error))?;
        match &self.transport {
            Some(transport) => transport(request).await,
            None => self.http.execute(request).await.map_err(|error| describe_root_cause(&error)),
        }
    }

    pub(crate) fn build_url(&self, path: &str) -> Url {
        let mut url = Url::clone(&self.base_url);
        url.set_path(path);
        url
    }

    /// Returns whether a health check ends within [`UNRESPONSIVE_TIMEOUT`].
    ///
    /// A refused connection counts as an answer: a node that is shutting down
    /// closes its listener and still finishes its requests.
    pub(crate) async fn is_responsive(&self) -> bool {
        timeout(UNRESPONSIVE_TIMEOUT, self.send_request(self.http.get(self.build_url("/health")))).await.is_ok()
    }

    /// Returns the cause for abandoning a response that has been silent since this call, once there is one.
    pub(crate) async fn watch_silence(&self, expects_heartbeats: bool) -> String {
        let check_health = async {
            loop {
                sleep(HEALTH_CHECK_INTERVAL).await;
                if !self.is_responsive().await {
                    return;
                }
            }
        };
        match timeout(if expects_heartbeats { SILENCE_TIMEOUT } else { Duration::MAX }, check_health).await {
            Ok(()) => format!("no answer within {UNRESPONSIVE_TIMEOUT:?}"),
            Err(_) => format!("no heartbeat within {SILENCE_TIMEOUT:?}"),
        }
    }
}

/// Replaces the operating system's sockets, as in a simulation. An error is the cause of a failed connection.
pub type Transport =
    Arc<dyn Fn(reqwest::Request) -> BoxFuture<'static, Result<reqwest::Response, String>> + Send + Sync>;
