//! The HTTP listeners of a node process.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use cbb_platform::WorkClass;
use cbb_server::bootstrap::parse_host;
use cbb_server::certificates::{
    CertificateError, CurrentCertificate, build_server_config, issue_certificate, load_public_certificate,
};
use cbb_server::config::HttpConfig;
use cbb_server::{Node, NodeIdentity, StartError};
use rustls::sign::CertifiedKey;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::listener::serve_listener;
use crate::{HttpError, build_router};

/// How often the operator's certificate is read again, so that a renewal needs no restart.
const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(5);

fn issue_node_certificate(config: &HttpConfig, identity: &NodeIdentity) -> Result<Arc<CertifiedKey>, CertificateError> {
    let mut hosts = vec!["localhost".to_owned(), "127.0.0.1".to_owned(), "::1".to_owned()];
    hosts.extend(parse_host(&identity.membership.api_address));
    hosts.extend(config.extra_hosts.iter().cloned());
    issue_certificate(&identity.membership, hosts).map(Arc::new)
}

/// Serves the API. It listens before the node has started, so that health
/// checks succeed and clients are sent on to another node.
pub struct HttpServer {
    router: Arc<OnceLock<Router>>,
    certificate: Arc<CurrentCertificate>,
    public_certificate: Option<Arc<CurrentCertificate>>,
    shutdown: CancellationToken,
    listeners: JoinSet<()>,
    runtime: Handle,
}

impl HttpServer {
    /// Binds the configured addresses, to serve them on `runtime`. Until [`Self::attach_node`], every route but `/health` answers 503.
    pub async fn bind(config: &HttpConfig, identity: &NodeIdentity, runtime: Handle) -> Result<Self, StartError> {
        let certificate = Arc::new(CurrentCertificate(issue_node_certificate(config, identity)?.into()));
        let tls = build_server_config(certificate.clone())?;
        let mut server = Self {
            router: Arc::default(),
            certificate,
            public_certificate: None,
            shutdown: CancellationToken::new(),
            listeners: JoinSet::new(),
            runtime,
        };
        server.listen(config, "http.listen_address", config.listen_address, Some(Arc::new(tls).into())).await?;
        if let Some(address) = config.loopback_address {
            server.listen(config, "http.loopback_address", address, None).await?;
        }
        if let Some(public) = &config.public {
            let certificate = Arc::new(CurrentCertificate(Arc::new(load_public_certificate(public)?).into()));
            let tls = Arc::new(build_server_config(server.public_certificate.insert(certificate).clone())?);
            server.listen(config, "http.public.listen_address", public.listen_address, Some(tls.into())).await?;
        }
        Ok(server)
    }

    async fn listen(
        &mut self,
        config: &HttpConfig,
        key: &'static str,
        address: SocketAddr,
        tls: Option<TlsAcceptor>,
    ) -> Result<(), StartError> {
        // A socket's events are polled by the runtime in which it is created.
        let listener = self.runtime.spawn(TcpListener::bind(address)).await.expect("binding does not panic");
        let listener = listener.map_err(|source| StartError::Listen { key, address, source })?;
        let (attached_router, shutdown) = (self.router.clone(), self.shutdown.clone());
        let router = Router::new().fallback(async move |mut request: Request| match attached_router.get() {
            Some(router) => {
                // An event stream has no end of its own for which a shutdown could wait.
                request.extensions_mut().insert(shutdown);
                router.clone().oneshot(request).await.into_response()
            }
            None if request.uri().path() == "/health" => StatusCode::OK.into_response(),
            None => HttpError::unavailable("the node is starting").into_response(),
        });
        let serving = serve_listener(listener, tls, router, config.limits.clone(), self.shutdown.clone());
        self.listeners.spawn_on(serving, &self.runtime);
        Ok(())
    }

    /// Starts serving the routes of `node`, and issues a new certificate whenever its identity changes.
    pub fn attach_node(&self, node: Arc<Node>) {
        let (config, certificate) = (node.config.http.clone(), self.certificate.clone());
        let mut identities = node.identity.subscribe();
        identities.mark_changed();
        node.tasks.spawn(async move {
            while identities.changed().await.is_ok() {
                match issue_node_certificate(&config, &identities.borrow_and_update()) {
                    Ok(issued) => certificate.0.store(issued),
                    Err(error) => tracing::error!(%error, "the API keeps its previous certificate"),
                }
            }
        });
        if let Some((config, certificate)) = node.config.http.public.clone().zip(self.public_certificate.clone()) {
            let platform = node.platform.clone();
            let job = platform.jobs.register("certificate", "reading the certificate of [http.public] has failed");
            node.tasks.spawn(async move {
                loop {
                    tokio::time::sleep(CERTIFICATE_RELOAD_INTERVAL).await;
                    let config = config.clone();
                    match job
                        .run(platform.run_blocking(WorkClass::Background, move || load_public_certificate(&config)))
                        .await
                    {
                        Ok(loaded) => certificate.0.store(Arc::new(loaded)),
                        Err(error) => tracing::warn!(%error, "the public listener keeps its previous certificate"),
                    }
                }
            });
        }
        self.router.get_or_init(|| build_router(node));
    }

    /// Stops accepting connections, and returns when the requests in progress have finished.
    pub async fn shut_down(self) {
        self.shutdown.cancel();
        self.listeners.join_all().await;
    }
}
