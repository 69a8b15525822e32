//! Byte streams between simulated machines, with delay, partitions and resets.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use cbb_platform::{BoxedStream, Listener, Network};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};

const SOCKET_BUFFER_BYTES: usize = 64 << 10;
/// The share of packets that need a retransmission.
const RETRANSMISSION_PROBABILITY: f64 = 0.005;

/// A machine's number. Its address is `host-NUMBER:PORT`.
pub type HostId = usize;

/// One run of a process on a host.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Process {
    host: HostId,
    incarnation: u64,
}

#[derive(Default)]
struct Topology {
    /// Nothing passes from the first host to the second.
    blocked: BTreeSet<(HostId, HostId)>,
    /// Nothing passes to or from these hosts.
    silent: BTreeSet<HostId>,
    incarnations: BTreeMap<HostId, u64>,
}

impl Topology {
    fn is_open(&self, source: HostId, destination: HostId) -> bool {
        !self.blocked.contains(&(source, destination))
            && !self.silent.contains(&source)
            && !self.silent.contains(&destination)
    }

    fn is_running(&self, process: Process) -> bool {
        self.incarnations.get(&process.host) == Some(&process.incarnation)
    }
}

type Backlog = mpsc::UnboundedSender<(BoxedStream, String)>;

/// The network of one simulation.
pub struct Fabric {
    topology: watch::Sender<Topology>,
    /// By address.
    listeners: Mutex<BTreeMap<String, (Process, Backlog)>>,
    random: Mutex<StdRng>,
}

impl Fabric {
    pub fn new(random: StdRng) -> Arc<Self> {
        Arc::new(Self { topology: watch::Sender::default(), listeners: Mutex::default(), random: Mutex::new(random) })
    }

    /// Ends the process on `host`. Its peers notice as soon as packets pass.
    pub fn end_process(&self, host: HostId) {
        self.topology.send_modify(|topology| *topology.incarnations.entry(host).or_default() += 1);
    }

    /// Returns the sockets of a new process on `host`.
    pub fn start_process(self: &Arc<Self>, host: HostId) -> Arc<dyn Network> {
        self.end_process(host);
        let process = Process { host, incarnation: self.topology.borrow().incarnations[&host] };
        Arc::new(Sockets { fabric: self.clone(), process })
    }

    pub fn set_blocked(&self, source: HostId, destination: HostId, is_blocked: bool) {
        self.topology.send_modify(|topology| update_set(&mut topology.blocked, (source, destination), is_blocked));
    }

    pub fn set_silent(&self, host: HostId, is_silent: bool) {
        self.topology.send_modify(|topology| update_set(&mut topology.silent, host, is_silent));
    }

    pub fn heal(&self) {
        self.topology.send_modify(|topology| (topology.blocked, topology.silent) = Default::default());
    }

    /// Waits as long as a packet from `source` takes to reach `destination`.
    async fn transmit(&self, source: HostId, destination: HostId) {
        let delay_ms = {
            let mut random = self.random.lock();
            let maximum = if random.random_bool(RETRANSMISSION_PROBABILITY) { 250 } else { 3 };
            random.random_range(0..maximum)
        };
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        self.wait_until(|topology| topology.is_open(source, destination)).await;
    }

    async fn wait_until(&self, condition: impl FnMut(&Topology) -> bool) {
        drop(self.topology.subscribe().wait_for(condition).await);
    }

    /// Carries one direction of a connection until either process ends or the sender closes it.
    async fn forward(
        self: Arc<Self>,
        mut input: ReadHalf<DuplexStream>,
        mut output: WriteHalf<DuplexStream>,
        source: Process,
        destination: Process,
    ) {
        let copying = async {
            let mut buffer = Vec::with_capacity(SOCKET_BUFFER_BYTES);
            while input.read_buf(&mut buffer).await? > 0 {
                self.transmit(source.host, destination.host).await;
                output.write_all(&buffer).await?;
                buffer.clear();
            }
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            () = self.wait_until(|topology| !topology.is_running(source) || !topology.is_running(destination)) => {}
            _ = copying => {}
        }
        self.transmit(source.host, destination.host).await;
        let _ = output.shutdown().await;
    }
}

fn update_set<T: Ord>(set: &mut BTreeSet<T>, value: T, is_member: bool) {
    if is_member {
        set.insert(value);
    } else {
        set.remove(&value);
    }
}

pub fn format_address(host: HostId, port: u16) -> String {
    format!("host-{host}:{port}")
}

struct Sockets {
    fabric: Arc<Fabric>,
    process: Process,
}

#[async_trait]
impl Network for Sockets {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let Self { fabric, process } = self;
        let host = address.strip_prefix("host-").and_then(|rest| rest.split_once(':')?.0.parse().ok());
        let host = host.ok_or(io::ErrorKind::HostUnreachable)?;
        fabric.transmit(process.host, host).await;
        fabric.transmit(host, process.host).await;
        let is_running = |process: Process| fabric.topology.borrow().is_running(process);
        let listener = fabric
            .listeners
            .lock()
            .get(address)
            .filter(|(server, _)| is_running(*server) && is_running(*process))
            .cloned();
        let (server, backlog) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let [(client_socket, client_wire), (server_socket, server_wire)] =
            [(); 2].map(|()| tokio::io::duplex(SOCKET_BUFFER_BYTES));
        backlog
            .send((Box::new(server_socket), format_address(process.host, 0)))
            .map_err(|_| io::ErrorKind::ConnectionRefused)?;
        let [(from_client, to_client), (from_server, to_server)] = [client_wire, server_wire].map(tokio::io::split);
        tokio::spawn(fabric.clone().forward(from_client, to_server, *process, server));
        tokio::spawn(fabric.clone().forward(from_server, to_client, server, *process));
        Ok(Box::new(client_socket))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let port = address.parse::<SocketAddr>().map_err(io::Error::other)?.port();
        let address = format_address(self.process.host, port);
        let (sender, connections) = mpsc::unbounded_channel();
        if self.fabric.topology.borrow().is_running(self.process) {
            self.fabric.listeners.lock().insert(address.clone(), (self.process, sender));
        }
        Ok(Box::new(Acceptor { address, connections }))
    }
}

struct Acceptor {
    address: String,
    connections: mpsc::UnboundedReceiver<(BoxedStream, String)>,
}

#[async_trait]
impl Listener for Acceptor {
    async fn accept(&mut self) -> io::Result<(BoxedStream, String)> {
        match self.connections.recv().await {
            Some(connection) => Ok(connection),
            None => std::future::pending().await,
        }
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}
