//! An in-memory network whose uplink is one first-in, first-out queue of limited rate.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use cbb_platform::{BoxedStream, Listener, Network};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

const ONE_WAY_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq, Default)]
pub enum HostState {
    #[default]
    Up,
    /// Accepts connections, and neither reads nor writes.
    Paused,
    /// Resets its connections and refuses new ones.
    Killed,
}

struct Host {
    incoming: mpsc::UnboundedSender<DuplexStream>,
    state: watch::Sender<HostState>,
}

#[derive(Default)]
pub struct NetworkState {
    hosts: BTreeMap<String, Host>,
    pub uplink_bytes_per_second: Option<f64>,
    pub extra_one_way_delay: Duration,
    /// The robots' machine stops its network for random times of this mean, and runs it for as long in between.
    pub mean_stop_duration: Option<(Duration, StdRng)>,
    /// The next or the current stop.
    stop: Option<Range<Instant>>,
    /// All bytes that robots have sent, with TLS and framing.
    pub uplink_byte_count: usize,
    uplink_free_at: Option<Instant>,
    pub attempt_count: usize,
    /// Connections with a lower number silently lose everything.
    first_working_connection: usize,
}

#[derive(Clone, Default)]
pub struct FakeNetwork(pub Arc<Mutex<NetworkState>>);

impl FakeNetwork {
    pub fn set_host_state(&self, address: &str, state: HostState) {
        self.0.lock().hosts[address].state.send_replace(state);
    }

    /// Makes every existing connection half-open, as a change of access point can.
    pub fn cut_connections_silently(&self) {
        let state = &mut *self.0.lock();
        state.first_working_connection = state.attempt_count;
    }

    async fn wait_for_end_of_stop(&self) {
        let (stop, now) = {
            let (NetworkState { mean_stop_duration, stop, .. }, now) = (&mut *self.0.lock(), Instant::now());
            let Some((mean, random)) = mean_stop_duration else { return };
            let mut draw_duration = || mean.mul_f64(-(1.0 - random.random::<f64>()).ln());
            let stop = stop.get_or_insert(now..now);
            while stop.end <= now {
                stop.start = stop.end + draw_duration();
                stop.end = stop.start + draw_duration();
            }
            (stop.clone(), now)
        };
        if stop.contains(&now) {
            sleep_until(stop.end).await;
        }
    }

    fn compute_arrival_time(&self, byte_count: usize, is_uplink: bool) -> Instant {
        let state = &mut *self.0.lock();
        let mut departure = Instant::now();
        if let Some(rate) = state.uplink_bytes_per_second.filter(|_| is_uplink) {
            departure = departure.max(state.uplink_free_at.unwrap_or(departure))
                + Duration::from_secs_f64(byte_count as f64 / rate);
            state.uplink_free_at = Some(departure);
            state.uplink_byte_count += byte_count;
        }
        departure + ONE_WAY_DELAY + state.extra_one_way_delay
    }

    async fn relay_bytes(
        &self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
        mut host_state: watch::Receiver<HostState>,
        connection_number: usize,
        is_uplink: bool,
    ) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let read = async move {
            let mut buffer = vec![0; 16 << 10];
            while let Ok(length @ 1..) = input.read(&mut buffer).await {
                self.wait_for_end_of_stop().await;
                let _ = sender.send((self.compute_arrival_time(length, is_uplink), buffer[..length].to_vec()));
            }
        };
        let write = async {
            while let Some((arrival_time, bytes)) = receiver.recv().await {
                sleep_until(arrival_time).await;
                self.wait_for_end_of_stop().await;
                let _ = host_state.wait_for(|state| *state == HostState::Up).await.map(drop);
                if connection_number >= self.0.lock().first_working_connection {
                    let _ = output.write_all(&bytes).await;
                }
            }
        };
        tokio::join!(read, write);
    }
}

#[async_trait]
impl Network for FakeNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let mut state = self.0.lock();
        let number = state.attempt_count;
        state.attempt_count += 1;
        let host = state.hosts.get(address).filter(|host| *host.state.borrow() != HostState::Killed);
        let host = host.ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((robot_end, robot_side), (node_end, node_side)) = (tokio::io::duplex(1 << 20), tokio::io::duplex(1 << 20));
        host.incoming.send(node_end).map_err(io::Error::other)?;
        let (network, mut host_state) = (self.clone(), host.state.subscribe());
        tokio::spawn(async move {
            let ((from_robot, to_robot), (from_node, to_node)) =
                (tokio::io::split(robot_side), tokio::io::split(node_side));
            let uplink = network.relay_bytes(from_robot, to_node, host_state.clone(), number, true);
            let downlink = network.relay_bytes(from_node, to_robot, host_state.clone(), number, false);
            tokio::select! {
                biased;
                () = uplink => {}
                () = downlink => {}
                _ = host_state.wait_for(|state| *state == HostState::Killed) => {}
            }
        });
        Ok(Box::new(robot_end))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (incoming, receiver) = mpsc::unbounded_channel();
        self.0.lock().hosts.insert(address.into(), Host { incoming, state: watch::Sender::default() });
        Ok(Box::new(FakeListener(receiver, address.into())))
    }
}

struct FakeListener(mpsc::UnboundedReceiver<DuplexStream>, String);

#[async_trait]
impl Listener for FakeListener {
    async fn accept(&mut self) -> io::Result<(BoxedStream, String)> {
        Ok((Box::new(self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?), "robot".into()))
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.1.clone())
    }
}
