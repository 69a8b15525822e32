//! Bandwidth caps, queues, delay and jitter between a robot and the servers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cbb_platform::BoxedStream;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::scenario::distribution::Distribution;
use crate::scenario::seconds_to_ns;

/// Bytes that enter a queue together: two Ethernet frames.
const PACKET_BYTES: usize = 2 * 1448;
/// Size of the robot's socket send buffer.
const SEND_BUFFER_BYTES: usize = 64 << 10;
/// Packets in flight per direction, which stands for TCP's receive window.
const WINDOW_PACKET_COUNT: usize = 1024;
/// Queue depth of a link that does not state one.
const DEFAULT_QUEUE_MS: f64 = 200.0;

/// A capped link with one FIFO queue, shared by all connections that cross it.
pub struct Bottleneck {
    bytes_per_second: f64,
    queue_depth: Duration,
    busy_until: Mutex<Instant>,
}

impl Bottleneck {
    /// Creates an idle link.
    pub fn new(bandwidth_mbit_s: f64, queue_ms: Option<f64>) -> Self {
        Self {
            bytes_per_second: (bandwidth_mbit_s * 1e6 / 8.0).max(1.0),
            queue_depth: Duration::from_nanos(seconds_to_ns(queue_ms.unwrap_or(DEFAULT_QUEUE_MS) / 1e3).max(0) as u64),
            busy_until: Mutex::new(Instant::now()),
        }
    }

    /// Returns the link's capacity.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    /// Queues a packet and returns the time at which it has left the link.
    pub fn reserve_transmission(&self, now: Instant, byte_count: usize) -> Instant {
        let mut busy_until = self.busy_until.lock();
        *busy_until = now.max(*busy_until) + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *busy_until
    }
}

/// The way from one robot to the servers.
pub struct Path {
    /// The upstream links that it crosses: radio, access point and site uplink.
    pub bottlenecks: Vec<Arc<Bottleneck>>,
    /// One-way delay.
    pub delay: Duration,
    /// Additional delay of each packet.
    pub jitter_ms: Option<Distribution>,
    /// Source of the jitter.
    pub rng: Mutex<SmallRng>,
}

impl Path {
    /// Returns a stream that reaches `socket` through this path.
    pub fn shape_connection(self: Arc<Self>, socket: BoxedStream) -> BoxedStream {
        let (robot_end, network_end) = tokio::io::duplex(SEND_BUFFER_BYTES);
        tokio::spawn(async move {
            let (from_robot, to_robot) = tokio::io::split(network_end);
            let (from_server, to_server) = tokio::io::split(socket);
            // The end of either direction drops both streams, which both ends see as a closed connection.
            tokio::select! {
                _ = self.forward_packets(from_robot, to_server, &self.bottlenecks) => {}
                _ = self.forward_packets(from_server, to_robot, &[]) => {}
            }
        });
        Box::new(robot_end)
    }

    /// Copies `source` to `destination`. A packet arrives once it has left the slowest queue. While
    /// a queue is over its depth, each sender adds one packet per turn, so that greedy senders fill
    /// the queue and share the link evenly, as loss-based TCP does.
    async fn forward_packets(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
        bottlenecks: &[Arc<Bottleneck>],
    ) -> io::Result<()> {
        let (sender, mut receiver) = mpsc::channel::<(Instant, Vec<u8>)>(WINDOW_PACKET_COUNT);
        let send_packets = async move {
            let mut buffer = [0; PACKET_BYTES];
            while let byte_count @ 1.. = source.read(&mut buffer).await? {
                let now = Instant::now();
                let (mut departure, mut next_turn) = (now, now);
                for bottleneck in bottlenecks {
                    let end = bottleneck.reserve_transmission(now, byte_count);
                    departure = departure.max(end);
                    next_turn = next_turn.max(end.checked_sub(bottleneck.queue_depth).unwrap_or(now));
                }
                let jitter_ns =
                    self.jitter_ms.as_ref().map_or(0, |jitter| jitter.sample_ms_as_ns(&mut *self.rng.lock()));
                let arrival = departure + self.delay + Duration::from_nanos(jitter_ns.max(0) as u64);
                sender.send((arrival, buffer[..byte_count].to_vec())).await.map_err(io::Error::other)?;
                wait_until(next_turn).await;
            }
            Ok(())
        };
        let deliver_packets = async {
            while let Some((arrival, packet)) = receiver.recv().await {
                wait_until(arrival).await;
                destination.write_all(&packet).await?;
            }
            Ok(())
        };
        tokio::try_join!(send_packets, deliver_packets).map(drop)
    }
}

/// Sleeps until `deadline`, without the timer's millisecond of rounding if it has passed.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn connect_through(bottleneck: &Arc<Bottleneck>) -> (BoxedStream, tokio::io::DuplexStream) {
        let path = Path {
            bottlenecks: vec![bottleneck.clone()],
            delay: Duration::from_millis(10),
            jitter_ms: None,
            rng: Mutex::new(SmallRng::seed_from_u64(1)),
        };
        let (socket, server) = tokio::io::duplex(1 << 22);
        (Arc::new(path).shape_connection(Box::new(socket)), server)
    }

    #[tokio::test(start_paused = true)]
    async fn greedy_sender_gets_the_capacity_and_delays_others_by_the_queue_depth() {
        let bottleneck = Arc::new(Bottleneck::new(8.0, Some(300.0)));
        let (mut bulk, mut bulk_server) = connect_through(&bottleneck);
        let (mut live, mut live_server) = connect_through(&bottleneck);
        let start = Instant::now();
        tokio::spawn(async move { bulk.write_all(&vec![0; 2_000_000]).await });
        tokio::time::sleep(Duration::from_secs(1)).await;

        live.write_u8(1).await.unwrap();
        live_server.read_u8().await.unwrap();
        let live_delay_ms = start.elapsed().as_millis() - 1_000;
        assert!((305..320).contains(&live_delay_ms), "live_delay_ms={live_delay_ms}");

        assert_eq!(bulk_server.read_to_end(&mut Vec::new()).await.unwrap(), 2_000_000);
        let total_ms = start.elapsed().as_millis();
        assert!((2_010..2_020).contains(&total_ms), "total_ms={total_ms}");
    }
}
