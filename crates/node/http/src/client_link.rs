//! The network path to a client, by which a large answer is divided among connections.
//!
//! A distant client spends most of an export in handshakes and TCP's slow start. `journal/decisions/distant-client.md` has the measurements.

use std::convert::Infallible;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use cbb_evidence::Selection;
use cbb_query::PartIssuer;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// From this round trip on, a further connection saves more time than its handshake takes of the processors.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(10);
/// The congestion window of a new connection, in segments.
const INITIAL_WINDOW_SEGMENTS: usize = 10;
/// The padding of a plan is at most this fraction of its parts, and at most [`MAX_PADDING_BYTES`].
const PADDING_DIVISOR: usize = 32;
const MAX_PADDING_BYTES: usize = 1 << 20;

/// What TCP has measured of a connection. The listener adds it to the extensions of each request.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpPath {
    /// That of the handshake, which no busy process lengthens.
    pub round_trip: Duration,
    /// The maximum segment size.
    pub segment_bytes: usize,
}

impl TcpPath {
    #[cfg(target_os = "linux")]
    pub(crate) fn read(stream: &tokio::net::TcpStream) -> Self {
        use std::os::fd::AsRawFd;
        // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes of it. After a failure it stays zero.
        let info = unsafe {
            let (mut info, mut length) = (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
            libc::getsockopt(
                stream.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &mut length,
            );
            info
        };
        Self { round_trip: Duration::from_micros(info.tcpi_rtt.into()), segment_bytes: info.tcpi_snd_mss as usize }
    }

    #[cfg(not(target_os = "linux"))]
    pub(crate) fn read(_: &tokio::net::TcpStream) -> Self {
        Self::default()
    }
}

/// Passes the URLs for [`cbb_api::progress::CONNECT_HEADER`] from a handler to the middleware that sends heartbeats.
#[derive(Clone)]
pub(crate) struct ConnectionHints(pub mpsc::Sender<Vec<String>>);

/// The link to the client of a request. The default is that of a near client.
#[derive(Clone, Default)]
pub(crate) struct ClientLink {
    path: TcpPath,
    hints: Option<ConnectionHints>,
}

/// Opens the congestion window for a plan's own sections while the node evaluates them.
///
/// It follows the pace of slow start. Sent at once, it would delay the result of a short evaluation.
pub(crate) struct Padding {
    path: TcpPath,
    started_at: Instant,
    remaining_bytes: usize,
}

impl Padding {
    /// Returns the size of the next heartbeat's attachment: the congestion window that slow start has reached by now.
    pub(crate) fn take_bytes(&mut self) -> usize {
        let round_count = self.started_at.elapsed().div_duration_f64(self.path.round_trip);
        let window_bytes = (INITIAL_WINDOW_SEGMENTS * self.path.segment_bytes) as f64 * round_count.exp2();
        let byte_count = self.remaining_bytes.min(window_bytes as usize);
        self.remaining_bytes -= byte_count;
        byte_count
    }
}

impl ClientLink {
    /// Starts the padding of a plan whose parts have `part_bytes`. A near client gets none.
    pub(crate) fn start_padding(&self, part_bytes: usize) -> Padding {
        let remaining_bytes =
            self.get_initial_window().map_or(0, |_| (part_bytes / PADDING_DIVISOR).min(MAX_PADDING_BYTES));
        Padding { path: self.path, started_at: Instant::now(), remaining_bytes }
    }

    /// Returns the bytes that a new connection sends in its first round trip, if the client is distant.
    pub(crate) fn get_initial_window(&self) -> Option<usize> {
        (self.path.round_trip >= MIN_DISTANT_ROUND_TRIP).then_some(INITIAL_WINDOW_SEGMENTS * self.path.segment_bytes)
    }

    /// Lets a distant client open the connections for the parts of `selection` while this node plans them.
    pub(crate) fn announce_connections(&self, issuer: &PartIssuer, selection: &Selection) {
        if let Some(ConnectionHints(sender)) = self.hints.as_ref().filter(|_| self.get_initial_window().is_some()) {
            let urls = issuer.predict_connections(selection);
            // It is too late if the first heartbeat has left.
            let _ = (urls.len() > 1).then(|| sender.try_send(urls));
        }
    }
}

impl<S: Sync> FromRequestParts<S> for ClientLink {
    type Rejection = Infallible;

    async fn from_request_parts(Parts { extensions, .. }: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self { path: extensions.get().copied().unwrap_or_default(), hints: extensions.get().cloned() })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pads_only_for_a_distant_client_at_the_pace_of_slow_start() {
        for (round_trip_ms, expected) in [(40, [20_000, 40_000, 80_000, 60_000, 0]), (0, [0; 5])] {
            let path = TcpPath { round_trip: Duration::from_millis(round_trip_ms), segment_bytes: 1000 };
            let mut padding = ClientLink { path, hints: None }.start_padding(200_000 * PADDING_DIVISOR);
            for expected_bytes in expected {
                tokio::time::sleep(Duration::from_millis(40)).await;
                assert_eq!(padding.take_bytes(), expected_bytes);
            }
        }
    }

    #[tokio::test]
    async fn reads_the_path_of_a_new_connection() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let path = TcpPath::read(&listener.accept().await.unwrap().0);
        assert!(path.round_trip > Duration::ZERO && (536..65_536).contains(&path.segment_bytes), "{path:?}");
    }
}
