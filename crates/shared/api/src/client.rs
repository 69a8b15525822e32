//! The HTTP client and its failover between nodes.
//!
//! A paused node accepts connections and never answers, and a long query would
//! look the same. So a node sends [heartbeats](crate::progress) for each request,
//! and when they lag the client also sends the request to the next node. The
//! first response wins. Every route is idempotent for this reason.
//!
//! A refusal with a retry time holds for the cluster. The client then asks no other node before that time.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use reqwest::header::{ACCEPT_ENCODING, AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use reqwest::{Method, Url};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::degradation::{Degradation, MINORITY_HEADER};
use crate::endpoint::{Endpoint, Transport};
use crate::error::describe_root_cause;
use crate::gaps::UnarchivedChange;
use crate::progress::{CONNECT_HEADER, PROGRESS_HEADER, StallTimer};
use crate::{ApiError, ClientConfig, ConfigError, ErrorBody, ErrorCode, Response};

/// A request with a larger body has no heartbeats and no hedge, because the client cannot see its upload advance.
const MAX_HEDGED_BODY_BYTES: usize = 64 << 10;
/// A sole endpoint can be a load balancer, so it gets a request up to this many times, each on another connection.
const SOLE_ENDPOINT_ATTEMPT_COUNT: usize = 3;
/// It gets a hedge only after this many stalls, because it can also be one busy node.
const SOLE_ENDPOINT_STALL_COUNT: usize = 8;
/// The endpoints that get a request without a health check first: as many as a shard has replicas.
const UNCHECKED_ENDPOINT_COUNT: usize = 3;
/// The nodes that give a degraded response before the best one is returned. A node without a majority does not count.
const MAX_DEGRADED_RESPONSES: usize = 2;
/// The most nodes without a majority that get a request. Without a leader, every node is one.
const MAX_MINORITY_RESPONSES: usize = 16;
/// The most connections that one response makes the client open in advance.
const MAX_HINTED_CONNECTIONS: usize = 96;
/// How long nodes that answer `unavailable` are retried; covers a leader election.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// Overloaded nodes are retried this many times as long.
const OVERLOAD_RETRY_FACTOR: u32 = 2;
/// A retry time is extended by a random part of up to this many percent, so that refused clients do not return together.
const MAX_JITTER_PERCENT: u32 = 50;
/// Shorter than the time after which a node closes an idle connection.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long nodes that refuse connections are retried; covers a process that has just been started.
const CONNECT_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A request that can be sent to several nodes.
#[derive(Clone, Debug)]
pub struct Request {
    method: Method,
    path: String,
    query: Vec<(String, String)>,
    body: Option<(&'static str, Bytes)>,
    accepted_encoding: Option<&'static str>,
}

impl Request {
    /// Creates a request without a body. `path` starts with `/v1/` and holds no
    /// user input; that goes in query parameters or the body.
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self { method, path: path.into(), query: Vec::new(), body: None, accepted_encoding: None }
    }

    /// Creates a `GET` request.
    pub fn get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path)
    }

    /// Creates a `POST` request with a JSON body.
    pub fn post(path: impl Into<String>, body: &impl Serialize) -> Self {
        let json = serde_json::to_vec(body).expect("request types have only string map keys");
        Self::new(Method::POST, path).with_body("application/json", json.into())
    }

    /// Sets the body.
    pub fn with_body(mut self, content_type: &'static str, body: Bytes) -> Self {
        self.body = Some((content_type, body));
        self
    }

    /// Permits a response with this content coding, which the caller decodes.
    pub fn with_accepted_encoding(self, coding: &'static str) -> Self {
        Self { accepted_encoding: Some(coding), ..self }
    }

    fn can_hedge(&self) -> bool {
        self.body.as_ref().is_none_or(|(_, body)| body.len() <= MAX_HEDGED_BODY_BYTES)
    }

    /// Adds a query parameter if `value` is present.
    pub fn with_parameter(mut self, name: &str, value: Option<impl ToString>) -> Self {
        self.query.extend(value.map(|value| (name.to_owned(), value.to_string())));
        self
    }
}

/// A client of one cluster. Clones share connections.
#[derive(Clone)]
pub struct Client {
    endpoints: Arc<[Endpoint]>,
    authorization: Option<HeaderValue>,
    /// The endpoint that is tried first: the last one that answered.
    preferred_index: Arc<AtomicUsize>,
    /// Each random number is the hash of the next value of this counter.
    random_counter: Arc<AtomicU64>,
    retry_timeout: Duration,
    handle_cached_response: fn(),
    handle_unarchived_change: fn(UnarchivedChange),
}

impl Client {
    /// Validates `config` and creates a client. It does not connect yet.
    pub fn new(config: &ClientConfig) -> Result<Self, ConfigError> {
        let invalid = |key, message: String| ConfigError::Value { key, message };
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(build_tls_config(&config.ca_certificate)?)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .build()
            .map_err(|error| invalid("ca_certificate", describe_root_cause(&error)))?;
        if config.endpoints.is_empty() {
            return Err(invalid("endpoints", "list at least one node".into()));
        }
        let endpoints = config.endpoints.iter().map(|text| {
            Ok(Endpoint { base_url: Arc::new(parse_endpoint(text)?), http: http.clone(), transport: None })
        });
        let authorization = config.token.as_ref().map(|token| {
            let mut value = HeaderValue::try_from(format!("Bearer {}", token.expose_text().trim()))
                .map_err(|_| invalid("token", "contains a control character".into()))?;
            value.set_sensitive(true);
            Ok(value)
        });
        Ok(Self {
            endpoints: endpoints.collect::<Result<_, ConfigError>>()?,
            authorization: authorization.transpose()?,
            preferred_index: Arc::default(),
            random_counter: Arc::new(RandomState::new().hash_one(()).into()),
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            handle_cached_response: || {},
            handle_unarchived_change: |_| {},
        })
    }

    /// Sends every request through `transport`, and makes the random choices reproducible.
    pub fn with_transport(self, transport: Transport) -> Self {
        let replace = |endpoint: &Endpoint| Endpoint { transport: Some(transport.clone()), ..endpoint.clone() };
        Self { endpoints: self.endpoints.iter().map(replace).collect(), random_counter: Arc::default(), ..self }
    }

    /// Calls `handle_cached_response` if no node could confirm that the response to a `GET` is current.
    pub fn with_cached_response_handler(self, handle_cached_response: fn()) -> Self {
        Self { handle_cached_response, ..self }
    }

    /// Calls `handle_unarchived_change` if a change has taken effect without its marker in the archive.
    pub fn with_unarchived_change_handler(self, handle_unarchived_change: fn(UnarchivedChange)) -> Self {
        Self { handle_unarchived_change, ..self }
    }

    /// Returns the number of configured nodes.
    pub fn endpoint_count(&self) -> usize {
        self.endpoints.len()
    }

    /// Returns how often a request is sent if each response is interrupted.
    pub fn count_attempts(&self) -> usize {
        match self.endpoints.len() {
            1 if !self.retry_timeout.is_zero() => SOLE_ENDPOINT_ATTEMPT_COUNT,
            count => count,
        }
    }

    /// Returns a client that tries node `index` (modulo the count) first, to spread load.
    pub fn with_preferred_endpoint(&self, index: usize) -> Self {
        Self { preferred_index: Arc::new(AtomicUsize::new(index % self.endpoints.len())), ..self.clone() }
    }

    /// Returns a client of node `index` (modulo the count) alone, which does not retry.
    pub fn with_single_endpoint(&self, index: usize) -> Self {
        Self {
            endpoints: [self.endpoints[index % self.endpoints.len()].clone()].into(),
            authorization: self.authorization.clone(),
            preferred_index: Arc::default(),
            random_counter: Arc::default(),
            retry_timeout: Duration::ZERO,
            handle_cached_response: || {},
            handle_unarchived_change: |_| {},
        }
    }

    /// Returns a client that tries the nodes at `urls` first, and then the configured ones.
    ///
    /// The node that listed `urls` advertises `own_url`. Unless that is configured, this client reaches the
    /// cluster through a proxy or a translated address, and tries only those of `urls` that are configured.
    pub fn with_leading_endpoints(&self, urls: &[String], own_url: &str) -> Self {
        let is_configured = |url: &Url| self.endpoints.iter().any(|endpoint| *endpoint.base_url == *url);
        let is_direct = parse_endpoint(own_url).is_ok_and(|url| is_configured(&url));
        let urls = urls.iter().filter_map(|url| parse_endpoint(url).ok()).filter(|url| is_direct || is_configured(url));
        let mut endpoints =
            Vec::from_iter(urls.map(|url| Endpoint { base_url: url.into(), ..self.endpoints[0].clone() }));
        let first_index = self.preferred_index.load(Ordering::Relaxed) % self.endpoints.len();
        for endpoint in self.endpoints[first_index..].iter().chain(&self.endpoints[..first_index]) {
            if endpoints.iter().all(|other| other.base_url != endpoint.base_url) {
                endpoints.push(endpoint.clone());
            }
        }
        Self { endpoints: endpoints.into(), preferred_index: Arc::default(), ..self.clone() }
    }

    /// Makes the next request start at the node after the one that last answered.
    pub fn skip_endpoint(&self) {
        self.preferred_index.fetch_add(1, Ordering::Relaxed);
    }

    /// Sends `GET path` and parses the JSON response.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiError> {
        self.fetch_json(&Request::get(path)).await
    }

    /// Sends `body` as JSON with `POST path` and parses the JSON response.
    pub async fn post_json<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, ApiError> {
        self.fetch_json(&Request::post(path, body)).await
    }

    /// Like [`Self::fetch_bytes`], and parses the body as JSON.
    pub async fn fetch_json<T: DeserializeOwned>(&self, request: &Request) -> Result<T, ApiError> {
        let body = self.fetch_bytes(request).await?;
        serde_json::from_slice(&body)
            .map_err(|error| ApiError::InvalidResponse { endpoint: request.path.clone(), cause: error.to_string() })
    }

    /// Returns the whole response body. If it is interrupted, repeats the request on another node.
    pub async fn fetch_bytes(&self, request: &Request) -> Result<Bytes, ApiError> {
        self.retry_if_interrupted(|| async { self.send_request(request).await?.read_to_end().await }).await
    }

    /// Repeats `fetch`, starting at another node, while its response is interrupted.
    pub async fn retry_if_interrupted<T, F>(&self, fetch: impl Fn() -> F) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>>,
    {
        let mut remaining_attempts = self.count_attempts();
        loop {
            remaining_attempts -= 1;
            match fetch().await {
                Err(ApiError::Interrupted { .. }) if remaining_attempts > 0 => self.skip_endpoint(),
                result => return result,
            }
        }
    }

    /// Returns the first successful response, whose body is then streamed.
    pub async fn send_request(&self, request: &Request) -> Result<Response, ApiError> {
        let start = Instant::now();
        loop {
            let result = self.try_each_endpoint(request).await;
            if request.method == Method::GET && result.is_ok() && get_degradation(&result).is_some() {
                (self.handle_cached_response)();
            }
            if let Some(change) =
                result.as_ref().ok().and_then(|result| UnarchivedChange::from_headers(result.headers()))
            {
                (self.handle_unarchived_change)(change);
            }
            let retry_timeout = match &result {
                Err(ApiError::Unreachable { .. }) => self.retry_timeout.min(CONNECT_RETRY_TIMEOUT),
                Err(error) if error.get_retry_delay().is_some() => self.retry_timeout * OVERLOAD_RETRY_FACTOR,
                Err(error) if is_unavailable(error) => self.retry_timeout,
                _ => return result,
            };
            let delay = result.as_ref().err().and_then(ApiError::get_retry_delay);
            let delay = delay.map(|delay| delay + delay * self.draw_below(MAX_JITTER_PERCENT as usize) as u32 / 100);
            if start.elapsed() + delay.unwrap_or_default() >= retry_timeout {
                return result;
            }
            sleep(delay.unwrap_or(RETRY_INTERVAL)).await;
        }
    }

    /// Returns a random number below `limit`, or 0 if `limit` is 0.
    fn draw_below(&self, limit: usize) -> usize {
        let counter = self.random_counter.fetch_add(1, Ordering::Relaxed);
        BuildHasherDefault::<DefaultHasher>::default().hash_one(counter) as usize % limit.max(1)
    }

    /// Yields the endpoints in the order in which to try them. The first few are in the configured order. The
    /// others come as they answer a health check, so that a partition costs one timeout and not one per node.
    fn order_endpoints(&self) -> impl Stream<Item = usize> {
        let (count, first_index) = (self.endpoints.len(), self.preferred_index.load(Ordering::Relaxed));
        let indexes = (0..count).map(move |offset| (first_index + offset) % count);
        let check = move |index: usize| async move { self.endpoints[index].is_responsive().await.then_some(index) };
        let checked = indexes.clone().skip(UNCHECKED_ENDPOINT_COUNT).map(check).collect::<FuturesUnordered<_>>();
        stream::iter(indexes.take(UNCHECKED_ENDPOINT_COUNT)).chain(checked.filter_map(std::future::ready))
    }

    async fn try_each_endpoint(&self, request: &Request) -> Result<Response, ApiError> {
        let mut indexes = std::pin::pin!(self.order_endpoints().fuse());
        // That of the latest attempt, until any attempt ends.
        let mut stall_timer: Option<Arc<StallTimer>> = None;
        let mut attempts = FuturesUnordered::new();
        let (mut failures, mut attempt_count) = (Vec::new(), 0);
        let mut unavailable_error = None;
        let (mut best_result, mut degraded_count, mut minority_count) = (None, 0, 0);
        loop {
            // The last of these attempts is on a node that has answered a health check.
            let can_hedge = request.can_hedge() && attempts.len() <= UNCHECKED_ENDPOINT_COUNT;
            let is_overloaded = unavailable_error.as_ref().and_then(ApiError::get_retry_delay).is_some();
            let can_repeat = attempt_count < self.count_attempts();
            let choose_next = async {
                if let Some(timer) = &stall_timer {
                    can_hedge.then_some(())?;
                    if self.endpoints.len() == 1 {
                        can_repeat.then_some(())?;
                        for _ in 0..SOLE_ENDPOINT_STALL_COUNT {
                            timer.wait_for_stall().await;
                        }
                        return Some(0);
                    }
                    timer.wait_for_stall().await;
                }
                indexes.next().await
            };
            let finished = tokio::select! {
                biased;
                Some(finished) = attempts.next() => Some(finished),
                Some(index) = choose_next, if !is_overloaded => {
                    let timer = stall_timer.insert(Arc::default()).clone();
                    attempts.push(async move {
                        let mut is_in_minority = false;
                        let result = self.try_endpoint(index, request, &timer, &mut is_in_minority).await;
                        (index, result, is_in_minority)
                    });
                    attempt_count += 1;
                    continue;
                }
                else => None,
            };
            stall_timer = None;
            match finished {
                None => {
                    // A node that is cut off is also idle, so its answer must not win by the others' overload.
                    return best_result
                        .filter(|_| !is_overloaded)
                        .unwrap_or(Err(unavailable_error.unwrap_or(ApiError::Unreachable { failures })));
                }
                Some((_, Err(ApiError::Unreachable { failures: causes }), _)) => {
                    failures.extend(causes);
                }
                Some((index, Err(error), _)) if is_unavailable(&error) => {
                    if error.get_retry_delay().is_some() {
                        // The limit can be that node's own, so the next round starts at any other node.
                        let next_index = index + 1 + self.draw_below(self.endpoints.len() - 1);
                        self.preferred_index.store(next_index % self.endpoints.len(), Ordering::Relaxed);
                    }
                    unavailable_error =
                        unavailable_error.into_iter().chain([error]).max_by_key(ApiError::get_retry_delay);
                }
                Some((index, result, is_in_minority)) => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    if get_degradation(&result).is_none() {
                        return result;
                    }
                    // The node itself may be the faulty one, so another node gets the request.
                    *(if is_in_minority { &mut minority_count } else { &mut degraded_count }) += 1;
                    best_result = best_result.into_iter().chain([result]).max_by_key(get_degradation);
                    if degraded_count >= MAX_DEGRADED_RESPONSES || minority_count >= MAX_MINORITY_RESPONSES {
                        return best_result.expect("this response is a result");
                    }
                }
            }
        }
    }

    /// Puts the connections that `response` announces into the pool, by a health check on each.
    fn open_hinted_connections(&self, response: &reqwest::Response) {
        let hint = response.headers().get(CONNECT_HEADER).and_then(|value| value.to_str().ok());
        let Some((own_url, urls)) = hint.and_then(|hint| hint.split_once(' ')) else { return };
        for url in urls.split(' ').take(MAX_HINTED_CONNECTIONS) {
            let endpoint = self.with_leading_endpoints(&[url.to_owned()], own_url).endpoints[0].clone();
            tokio::spawn(async move { endpoint.is_responsive().await });
        }
    }

    /// Sets `is_in_minority` if the response has [`MINORITY_HEADER`].
    async fn try_endpoint(
        &self,
        index: usize,
        request: &Request,
        timer: &StallTimer,
        is_in_minority: &mut bool,
    ) -> Result<Response, ApiError> {
        let endpoint = self.endpoints[index].clone();
        let unreachable =
            |cause: String| ApiError::Unreachable { failures: vec![format!("{}: {cause}", endpoint.base_url)] };
        let mut builder =
            endpoint.http.request(request.method.clone(), endpoint.build_url(&request.path)).query(&request.query);
        if let Some(authorization) = &self.authorization {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        if let Some(coding) = request.accepted_encoding {
            builder = builder.header(ACCEPT_ENCODING, coding);
        }
        if let Some((content_type, body)) = &request.body {
            builder = builder.header(CONTENT_TYPE, *content_type).body(body.clone());
        }
        if request.can_hedge() {
            builder = builder.header(PROGRESS_HEADER, "1");
        }
        let inner = tokio::select! {
            biased;
            result = endpoint.send_request(builder) => result.map_err(unreachable)?,
            cause = endpoint.watch_silence(request.can_hedge()) => return Err(unreachable(cause)),
        };
        self.open_hinted_connections(&inner);
        let (status, mut response) = Response::receive(inner, endpoint.clone(), timer).await.map_err(unreachable)?;
        *is_in_minority = response.headers().contains_key(MINORITY_HEADER);
        if status.is_success() {
            return Ok(response);
        }
        let body = response.read_to_end().await;
        let body = body.map_err(|error| unreachable(error.to_string()))?;
        match serde_json::from_slice::<ErrorBody>(&body) {
            Ok(error_body) => Err(ApiError::Refused(error_body)),
            Err(_) => Err(unreachable(format!("HTTP status {status} without an error body"))),
        }
    }
}

fn is_unavailable(error: &ApiError) -> bool {
    error.get_code() == Some(ErrorCode::Unavailable)
}

/// Returns `None` unless a node that is cut off from its peers can be the cause of `result`.
fn get_degradation(result: &Result<Response, ApiError>) -> Option<Degradation> {
    match result {
        Ok(response) => Degradation::from_headers(response.headers()),
        Err(error) => (error.get_code() == Some(ErrorCode::NotFound)).then(Degradation::default),
    }
}

fn parse_endpoint(text: &str) -> Result<Url, ConfigError> {
    crate::external::parse_secure_url(text).map_err(|message| ConfigError::Value { key: "endpoints", message })
}

fn build_tls_config(ca_certificate: &str) -> Result<rustls::ClientConfig, ConfigError> {
    let invalid = |cause: String| ConfigError::Value {
        key: "ca_certificate",
        message: format!("expected the cluster's PEM certificate: {cause}"),
    };
    let certificate =
        CertificateDer::from_pem_slice(ca_certificate.as_bytes()).map_err(|error| invalid(error.to_string()))?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate).map_err(|error| invalid(error.to_string()))?;
    Ok(create_tls_config(roots))
}

fn create_tls_config(roots: rustls::RootCertStore) -> rustls::ClientConfig {
    rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::progress::{HEARTBEAT, STALL_TIMEOUT, encode_block_prefix, encode_head};

    /// Returns a client of the ports 1 to 50.
    fn create_client(transport: Transport) -> Client {
        let http =
            reqwest::Client::builder().tls_backend_preconfigured(create_tls_config(rustls::RootCertStore::empty()));
        let http = http.build().unwrap();
        let create_endpoint = |port| Endpoint {
            base_url: Arc::new(parse_endpoint(&format!("https://node.example:{port}")).unwrap()),
            http: http.clone(),
            transport: Some(transport.clone()),
        };
        Client {
            endpoints: (1..=50).map(create_endpoint).collect(),
            authorization: None,
            preferred_index: Arc::default(),
            random_counter: Arc::default(),
            retry_timeout: Duration::ZERO,
            handle_cached_response: || {},
            handle_unarchived_change: |_| {},
        }
    }

    #[tokio::test(start_paused = true)]
    async fn asks_one_node_for_each_retry_time_of_an_overloaded_cluster() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let transport: Transport = Arc::new(move |request| {
            sender.send((request.url().port(), Instant::now())).unwrap();
            let body = r#"{"code": "unavailable", "message": "overloaded", "retry_after_s": 2}"#;
            Box::pin(async move { Ok(http::Response::builder().status(503).body(body).unwrap().into()) })
        });
        let client = Client { retry_timeout: DEFAULT_RETRY_TIMEOUT, ..create_client(transport) };
        let error = client.fetch_bytes(&Request::get("/v1/sites")).await;
        assert!(error.unwrap_err().get_retry_delay().is_some());
        let requests = Vec::from_iter(receiver.try_iter());
        assert!((10..=15).contains(&requests.len()), "{requests:?}");
        assert!(requests.windows(2).all(|pair| pair[0].0 != pair[1].0), "{requests:?}");
        let delays = std::collections::BTreeSet::from_iter(requests.windows(2).map(|pair| pair[1].1 - pair[0].1));
        assert!(delays.len() > 5 && delays.iter().all(|delay| delay.as_secs() == 2), "{delays:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn passes_the_nodes_of_a_minority_and_stops_at_the_second_other_degraded_response() {
        for (is_minority, degraded_count, expected_count, is_complete) in
            [(true, 5, 6, true), (false, 5, 2, false), (true, 50, MAX_MINORITY_RESPONSES, false)]
        {
            let request_count = Arc::new(AtomicUsize::new(0));
            let counter = request_count.clone();
            let client = create_client(Arc::new(move |request| {
                let mut response = http::Response::builder();
                if request.url().path() == "/v1/sites" && counter.fetch_add(1, Ordering::Relaxed) < degraded_count {
                    let minority = is_minority.then(|| (MINORITY_HEADER, "1".to_owned()));
                    for (name, value) in Degradation::default().to_headers().into_iter().chain(minority) {
                        response = response.header(name, value);
                    }
                }
                Box::pin(std::future::ready(Ok(response.body("").unwrap().into())))
            }));
            let result = client.send_request(&Request::get("/v1/sites")).await;
            let actual = (request_count.load(Ordering::Relaxed), get_degradation(&result).is_none());
            assert_eq!(actual, (expected_count, is_complete));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn finds_the_only_reachable_node_without_a_timeout_for_each_other() {
        let client = create_client(Arc::new(|request| match request.url().port() {
            Some(50) => Box::pin(async { Ok(http::Response::new("answer").into()) }),
            _ => Box::pin(std::future::pending()),
        }));
        let start = Instant::now();
        assert_eq!(client.fetch_bytes(&Request::get("/v1/sites")).await.unwrap(), "answer");
        assert_eq!(start.elapsed(), STALL_TIMEOUT * UNCHECKED_ENDPOINT_COUNT as u32);
    }

    #[tokio::test(start_paused = true)]
    async fn repeats_a_request_whose_node_pauses_behind_a_load_balancer() {
        let head = encode_head(reqwest::StatusCode::OK, &Default::default());
        for (first_bytes, expected_seconds) in [(None, 2), (Some(Bytes::from_static(HEARTBEAT)), 2), (Some(head), 20)] {
            let request_count = AtomicUsize::new(0);
            let client = create_client(Arc::new(move |_| {
                let response = match (request_count.fetch_add(1, Ordering::Relaxed), first_bytes.clone()) {
                    (0, None) => return Box::pin(std::future::pending()),
                    (0, Some(bytes)) => {
                        let frames = stream::iter([Ok::<_, std::io::Error>(http_body::Frame::data(bytes))]);
                        let body = http_body_util::StreamBody::new(frames.chain(stream::pending()));
                        http::Response::builder().header(PROGRESS_HEADER, "1").body(reqwest::Body::wrap(body)).unwrap()
                    }
                    _ => http::Response::new("answer".into()),
                };
                Box::pin(std::future::ready(Ok(response.into())))
            }));
            let client = Client { retry_timeout: DEFAULT_RETRY_TIMEOUT, ..client.with_single_endpoint(0) };
            let start = Instant::now();
            assert_eq!(client.fetch_bytes(&Request::get("/v1/sites")).await.unwrap(), "answer");
            assert_eq!(start.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_request_is_hedged_only_if_its_heartbeats_lag() {
        for (interval_ms, expected) in [(50, "first"), (80, "first"), (160, "second"), (9000, "second")] {
            let client = create_client(Arc::new(move |request| {
                let response = http::Response::builder();
                let response = match (request.url().path(), request.url().port()) {
                    ("/v1/sites", Some(1)) => {
                        let delay = move |chunk| async move {
                            sleep(Duration::from_millis(interval_ms)).await;
                            Ok::<_, std::io::Error>(chunk)
                        };
                        // The head arrives in two chunks, the second together with the body.
                        let head = encode_head(reqwest::StatusCode::OK, &Default::default());
                        let end = [head.slice(..3), [&head[3..], &encode_block_prefix(5), b"first"].concat().into()];
                        let chunks = std::iter::repeat_n(Bytes::from_static(HEARTBEAT), 200).chain(end);
                        let frames = stream::iter(chunks.map(http_body::Frame::data)).then(delay);
                        let body = reqwest::Body::wrap(http_body_util::StreamBody::new(frames));
                        response.header(PROGRESS_HEADER, "1").body(body)
                    }
                    _ => response.body("second".into()),
                };
                Box::pin(std::future::ready(Ok(response.unwrap().into())))
            }));
            assert_eq!(client.fetch_bytes(&Request::get("/v1/sites")).await.unwrap(), expected, "{interval_ms} ms");
        }
    }
}
