//! An HTTP proxy in front of [`Seaweed`] that injects the failures of an object store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;

use super::seaweed::{BUCKET, Seaweed};
use crate::http::start_mock_server;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Every request gets status 503.
    Outage,
    /// No request is answered.
    Hang,
    /// The upload of an object gets status 504, and is kept in [`FaultyProxy::late_uploads`].
    LateUpload,
    /// The first read is never answered.
    StalledRead,
    /// An upload is acknowledged, and only its first half is stored.
    PartialUpload,
    /// Every read returns one wrong byte.
    WrongBytes,
    /// A catalogue entry is stored, and its upload gets status 500.
    LostCommitReply,
    /// The upload of a catalogue entry is neither forwarded nor answered.
    StalledCommit,
    /// A request that names a version gets status 400, as from MinIO for another store's id.
    UnknownVersions,
    /// After a read of a parity, a request that names a version gets status 503.
    ThrottledVersions,
    /// A listing of versions gets status 403.
    DeniedVersionListing,
}

pub struct FaultyProxy {
    fault: std::sync::Mutex<Option<Fault>>,
    read_count: AtomicU64,
    /// The requests for a further page of a listing.
    pub continuation_count: AtomicU64,
    /// The most delete markers that a page of versions has had.
    pub max_listed_deletions: AtomicU64,
    /// The bodies of the uploads that timed out, by path.
    pub late_uploads: std::sync::Mutex<BTreeMap<String, Bytes>>,
    upstream: String,
    http: reqwest::Client,
    bucket: AmazonS3,
}

impl FaultyProxy {
    /// Returns the proxy and its URL.
    pub async fn start(store: &Seaweed) -> (Arc<Self>, String) {
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let proxy = Arc::new(Self {
            fault: None.into(),
            read_count: 0.into(),
            continuation_count: 0.into(),
            max_listed_deletions: 0.into(),
            late_uploads: Default::default(),
            upstream: store.endpoint.clone(),
            http: reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap(),
            bucket: store.create_client(),
        });
        let handler = proxy.clone();
        let handle = move |request| async move { handler.handle_request(request).await.ok_or(StatusCode::BAD_GATEWAY) };
        (proxy, start_mock_server(|_| axum::Router::new().fallback(handle)).await)
    }

    pub fn set_fault(&self, fault: Option<Fault>) {
        *self.fault.lock().unwrap() = fault;
    }

    async fn handle_request(&self, request: Request) -> Option<Response> {
        let (fault, (head, body)) = (*self.fault.lock().unwrap(), request.into_parts());
        let body = axum::body::to_bytes(body, usize::MAX).await.ok()?;
        let (is_read, is_upload) = (head.headers.contains_key("range"), head.method == Method::PUT);
        let url = format!("{}{}", self.upstream, head.uri);
        self.continuation_count.fetch_add(url.contains("continuation-token").into(), Ordering::Relaxed);
        match fault {
            Some(Fault::Outage) => return Some(StatusCode::SERVICE_UNAVAILABLE.into_response()),
            Some(Fault::Hang) => std::future::pending().await,
            Some(Fault::LateUpload) if is_upload && url.contains("/objects/") => {
                let path = head.uri.path().strip_prefix(&format!("/{BUCKET}/"))?;
                self.late_uploads.lock().unwrap().insert(path.to_owned(), body);
                return Some(StatusCode::GATEWAY_TIMEOUT.into_response());
            }
            Some(Fault::StalledRead) if is_read && self.read_count.fetch_add(1, Ordering::Relaxed) == 0 => {
                std::future::pending::<()>().await;
            }
            Some(Fault::UnknownVersions) if url.contains("versionId=") => {
                return Some(StatusCode::BAD_REQUEST.into_response());
            }
            Some(Fault::ThrottledVersions) if url.contains("/parity/") => {
                self.read_count.fetch_add(1, Ordering::Relaxed);
            }
            Some(Fault::ThrottledVersions)
                if url.contains("versionId=") && self.read_count.load(Ordering::Relaxed) > 0 =>
            {
                return Some(StatusCode::SERVICE_UNAVAILABLE.into_response());
            }
            Some(Fault::DeniedVersionListing) if url.contains("versions=") => {
                return Some(StatusCode::FORBIDDEN.into_response());
            }
            Some(Fault::StalledCommit) if is_upload && url.contains("/catalog/") => std::future::pending().await,
            _ => {}
        }
        let reply = self.http.request(head.method, &url).headers(head.headers).body(body.clone()).send().await.ok()?;
        let (mut status, headers) = (reply.status(), reply.headers().clone());
        let mut reply_body = reply.bytes().await.ok()?.to_vec();
        let deletion_count = memchr::memmem::find_iter(&reply_body, "<DeleteMarker>").count();
        self.max_listed_deletions.fetch_max(deletion_count as u64, Ordering::Relaxed);
        match fault {
            Some(Fault::PartialUpload) if is_upload => {
                let path = head.uri.path().strip_prefix(&format!("/{BUCKET}/"))?;
                self.bucket.put(&path.into(), body.slice(..body.len() / 2).into()).await.ok()?;
            }
            Some(Fault::WrongBytes) if is_read => *reply_body.last_mut()? ^= 1,
            Some(Fault::LostCommitReply) if is_upload && url.contains("/catalog/") => {
                status = StatusCode::INTERNAL_SERVER_ERROR;
            }
            _ => {}
        }
        Some((status, headers, reply_body).into_response())
    }
}
