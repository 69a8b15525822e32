//! The HTTP requests to a bucket. Each fails once it makes no progress, however long it has run.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use tokio::sync::Notify;
use tokio::time::timeout;

/// The longest time in which a request sends and receives nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// An upload makes progress whenever the connection takes this much.
const UPLOAD_CHUNK_BYTES: usize = 256 << 10;

/// Sends requests with a client that has no timeout of its own.
#[derive(Clone, Debug)]
pub(super) struct Transport(pub reqwest::Client);

fn create_stall_error() -> HttpError {
    let message = format!("the request made no progress for {STALL_TIMEOUT:?}");
    HttpError::new(HttpErrorKind::Timeout, io::Error::new(io::ErrorKind::TimedOut, message))
}

/// `object_store` prints only the outermost error, which omits a cause such as an unknown certificate.
fn convert_error(kind: HttpErrorKind, error: reqwest::Error) -> HttpError {
    HttpError::new(kind, io::Error::other(format!("{:#}", anyhow::Error::from(error.without_url()))))
}

fn split_chunks(bytes: Bytes) -> impl Iterator<Item = Bytes> {
    let starts = (0..bytes.len()).step_by(UPLOAD_CHUNK_BYTES);
    starts.map(move |start| bytes.slice(start..bytes.len().min(start + UPLOAD_CHUNK_BYTES)))
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ((parts, body), progress) = (request.into_parts(), Arc::new(Notify::new()));
        let mut builder = self.0.request(parts.method, parts.uri.to_string());
        // In object_store 0.14, `is_empty` is inverted for an upload.
        if body.content_length() > 0 {
            let (progress, length) = (progress.clone(), body.content_length());
            let chunks = (body.into_data_stream().map_ok(|bytes| stream::iter(split_chunks(bytes).map(Ok))))
                .try_flatten()
                .inspect(move |_: &Result<Bytes, HttpError>| progress.notify_one());
            builder = builder.header(http::header::CONTENT_LENGTH, length).body(reqwest::Body::wrap_stream(chunks));
        }
        let wait_for_stall = async { while timeout(STALL_TIMEOUT, progress.notified()).await.is_ok() {} };
        let response = tokio::select! {
            result = builder.headers(parts.headers).send() => result.map_err(|error| {
                convert_error(if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request }, error)
            })?,
            () = wait_for_stall => return Err(create_stall_error()),
        };
        let (parts, body) = http::Response::<reqwest::Body>::from(response).into_parts();
        let frames = stream::try_unfold(body, async |mut body| {
            let frame: Option<Result<Frame<Bytes>, _>> =
                timeout(STALL_TIMEOUT, body.frame()).await.map_err(|_| create_stall_error())?;
            let frame = frame.transpose().map_err(|error| convert_error(HttpErrorKind::Interrupted, error))?;
            Ok(frame.map(|frame| (frame, body)))
        });
        Ok(HttpResponse::from_parts(parts, HttpResponseBody::new(StreamBody::new(frames))))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn request_fails_once_its_head_or_its_body_stalls() {
        for reply in ["", "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nx"] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let url = format!("http://{}/object", listener.local_addr().unwrap());
            let server = tokio::task::spawn_blocking(move || {
                let (mut socket, _) = listener.accept().unwrap();
                let lines: Vec<_> =
                    BufReader::new(&socket).lines().map(Result::unwrap).take_while(|line| line != "end").collect();
                assert!(lines.iter().any(|line| line == "content-length: 4"), "{lines:?}");
                socket.write_all(reply.as_bytes()).unwrap();
                socket
            });
            let transport = Transport(reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap());
            let request = http::Request::put(url).body(object_store::PutPayload::from("end\n").into()).unwrap();
            let client = tokio::spawn(async move { transport.call(request).await?.into_body().bytes().await });
            let _socket = server.await.unwrap();
            tokio::time::pause();
            assert_eq!(client.await.unwrap().unwrap_err().kind(), HttpErrorKind::Timeout, "reply={reply:?}");
            tokio::time::resume();
        }
    }
}
