//! Byte streams between simulated machines, with delay, partitions and resets.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use cbb_platform::{BoxedStream, Listener, Network};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

const SOCKET_BUFFER_BYTES: usize = 64 << 10;
/// The retransmissions between healthy hosts.
const RETRANSMISSION_DELAY: PacketDelay = PacketDelay { probability: 0.005, max_ms: 250 };

/// The share of packets that are late, and their longest delay.
#[derive(Clone, Copy)]
pub struct PacketDelay {
    pub probability: f64,
    pub max_ms: u64,
}

/// A machine's number. Its address is `host-NUMBER:PORT`.
pub type HostId = usize;

pub const INVESTIGATOR_HOST: HostId = 100;
pub const ADMINISTRATOR_HOST: HostId = 101;
pub const ARCHIVE_HOST: HostId = 102;
pub const WITNESS_HOST: HostId = 103;
/// The machine to which the operator attaches abandoned disks.
pub const IMPORT_HOST: HostId = 104;
/// A call over a [`Link`] fails after this time, as an HTTP client's does.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// The loss of a site's uplink. The investigator still reaches both sides.
#[derive(Default)]
pub struct Cut {
    /// Nothing passes between these hosts and the others.
    pub hosts: BTreeSet<HostId>,
    /// Whether a firewall refuses and resets connections, in place of dropping their packets.
    pub is_rejecting: bool,
    /// Whether both sides reach the archive and the witness.
    pub are_services_reachable: bool,
}

impl Cut {
    fn separates(&self, hosts: [HostId; 2]) -> bool {
        let is_exempt = |host| {
            host == INVESTIGATOR_HOST || ([ARCHIVE_HOST, WITNESS_HOST].contains(&host) && self.are_services_reachable)
        };
        self.hosts.contains(&hosts[0]) != self.hosts.contains(&hosts[1]) && !hosts.into_iter().any(is_exempt)
    }
}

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
    /// A firewall refuses and resets the connections between each pair, whose lower host is first.
    rejected: BTreeSet<[HostId; 2]>,
    cut: Cut,
    incarnations: BTreeMap<HostId, u64>,
    /// When a link or the process of each host last changed.
    change_times: BTreeMap<HostId, Instant>,
}

impl Topology {
    fn is_open(&self, source: HostId, destination: HostId) -> bool {
        !self.blocked.contains(&(source, destination))
            && !self.silent.contains(&source)
            && !self.silent.contains(&destination)
            && !self.cut.separates([source, destination])
            && !self.is_rejected(source, destination)
    }

    fn is_rejected(&self, source: HostId, destination: HostId) -> bool {
        self.rejected.contains(&[source.min(destination), source.max(destination)])
            || (self.cut.is_rejecting && self.cut.separates([source, destination]))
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
    /// Replaces [`RETRANSMISSION_DELAY`] for the packets from and to each host.
    packet_delays: Mutex<BTreeMap<HostId, PacketDelay>>,
    /// Delays every byte between two hosts below the given number by the given time, on the connections that open later.
    fixed_delay: Mutex<Option<(HostId, Duration)>>,
    /// The number of connections that a firewall has refused.
    pub rejection_count: AtomicUsize,
}

impl Fabric {
    pub fn new(random: StdRng) -> Arc<Self> {
        Arc::new(Self {
            topology: watch::Sender::default(),
            listeners: Mutex::default(),
            random: Mutex::new(random),
            packet_delays: Mutex::default(),
            fixed_delay: Mutex::default(),
            rejection_count: 0.into(),
        })
    }

    fn change_topology(&self, hosts: impl IntoIterator<Item = HostId>, change: impl FnOnce(&mut Topology)) {
        self.topology.send_modify(|topology| {
            topology.change_times.extend(hosts.into_iter().map(|host| (host, Instant::now())));
            change(topology);
        });
    }

    /// Ends the process on `host`. Its peers notice as soon as packets pass.
    pub fn end_process(&self, host: HostId) {
        self.change_topology([host], |topology| *topology.incarnations.entry(host).or_default() += 1);
    }

    /// Returns the sockets of a new process on `host`.
    pub fn start_process(self: &Arc<Self>, host: HostId) -> Arc<dyn Network> {
        self.end_process(host);
        let process = Process { host, incarnation: self.topology.borrow().incarnations[&host] };
        Arc::new(Sockets { fabric: self.clone(), process })
    }

    pub fn set_blocked(&self, source: HostId, destination: HostId, is_blocked: bool) {
        self.change_topology([source, destination], |topology| {
            update_set(&mut topology.blocked, (source, destination), is_blocked)
        });
    }

    pub fn set_silent(&self, host: HostId, is_silent: bool) {
        self.change_topology([host], |topology| update_set(&mut topology.silent, host, is_silent));
    }

    #[cfg(test)]
    pub fn set_packet_delay(&self, host: HostId, delay: Option<PacketDelay>) {
        self.packet_delays.lock().insert(host, delay.unwrap_or(RETRANSMISSION_DELAY));
    }

    /// Adds `delay` to each direction of the later connections among the first `host_count` hosts.
    pub fn set_fixed_delay(&self, host_count: HostId, delay: Duration) {
        *self.fixed_delay.lock() = Some((host_count, delay));
    }

    pub fn set_rejected(&self, mut hosts: [HostId; 2], is_rejected: bool) {
        hosts.sort_unstable();
        self.change_topology(hosts, |topology| update_set(&mut topology.rejected, hosts, is_rejected));
    }

    /// Replaces the previous cut. [`Self::heal`] does not end it.
    pub fn set_cut(&self, cut: Cut) {
        let hosts = &self.topology.borrow().cut.hosts | &cut.hosts;
        self.change_topology(hosts, |topology| topology.cut = cut);
    }

    pub fn heal(&self) {
        let hosts = Vec::from_iter(self.topology.borrow().incarnations.keys().copied());
        self.change_topology(hosts, |link| (link.blocked, link.silent, link.rejected) = Default::default());
    }

    /// Returns whether packets have passed both ways between the same two processes ever since `start`.
    pub fn is_connected_since(&self, [first, second]: [HostId; 2], start: Instant) -> bool {
        let topology = self.topology.borrow();
        let is_stable = |host| topology.change_times.get(&host).is_none_or(|time| *time < start);
        topology.is_open(first, second) && topology.is_open(second, first) && is_stable(first) && is_stable(second)
    }

    /// Returns the path from the running process of `host` to a service on `remote_host`.
    pub fn create_link(self: &Arc<Self>, host: HostId, remote_host: HostId) -> Link {
        let process = Process { host, incarnation: self.topology.borrow().incarnations[&host] };
        Link { fabric: self.clone(), process, remote_host }
    }

    /// Fails after a round trip to the firewall if that rejects a connection between the two hosts.
    async fn check_firewall(&self, source: HostId, destination: HostId) -> io::Result<()> {
        if !self.topology.borrow().is_rejected(source, destination) {
            return Ok(());
        }
        self.rejection_count.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_millis(1)).await;
        Err(io::ErrorKind::ConnectionRefused.into())
    }

    /// Waits as long as a packet from `source` takes to reach `destination`.
    async fn transmit(&self, source: HostId, destination: HostId) {
        let delay_ms = {
            let (mut random, delays) = (self.random.lock(), self.packet_delays.lock());
            let delays = [source, destination].into_iter().filter_map(|host| delays.get(&host));
            let delay = delays.max_by(|left, right| left.probability.total_cmp(&right.probability));
            let PacketDelay { probability, max_ms } = *delay.unwrap_or(&RETRANSMISSION_DELAY);
            let maximum = if random.random_bool(probability) { max_ms } else { 3 };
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
        let carrying = async {
            tokio::select! {
                biased;
                () = self.wait_until(|topology| !topology.is_running(source) || !topology.is_running(destination)) => {}
                _ = copying => {}
            }
            self.transmit(source.host, destination.host).await;
        };
        tokio::select! {
            biased;
            () = self.wait_until(|topology| topology.is_rejected(source.host, destination.host)) => {}
            () = carrying => {}
        }
        let _ = output.shutdown().await;
    }
}

/// Returns a stream whose bytes reach `wire` after `delay`, and the reverse. Unlike a packet's delay, that limits no rate.
fn insert_delay(wire: DuplexStream, delay: Duration) -> DuplexStream {
    let (outer, inner) = tokio::io::duplex(SOCKET_BUFFER_BYTES);
    let [(from_wire, to_wire), (from_outer, to_outer)] = [wire, inner].map(tokio::io::split);
    for (mut input, mut output) in [(from_wire, to_outer), (from_outer, to_wire)] {
        let (sender, mut chunks) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut buffer = vec![0; SOCKET_BUFFER_BYTES];
            while let Ok(length @ 1..) = input.read(&mut buffer).await
                && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
            {}
        });
        tokio::spawn(async move {
            while let Some((arrival_time, chunk)) = chunks.recv().await {
                tokio::time::sleep_until(arrival_time).await;
                output.write_all(&chunk).await?;
            }
            output.shutdown().await
        });
    }
    outer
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

/// Carries the requests of one process to a service that is not modelled as a byte stream.
#[derive(Clone)]
pub struct Link {
    fabric: Arc<Fabric>,
    process: Process,
    remote_host: HostId,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Link({} to {})", self.process.host, self.remote_host)
    }
}

impl Link {
    /// Runs `handler` once the request has arrived. After a timeout, `handler` may have run.
    pub async fn call<T>(&self, handler: impl Future<Output = T>) -> io::Result<T> {
        let Self { fabric, process, remote_host } = self;
        let exchange = async {
            fabric.check_firewall(process.host, *remote_host).await?;
            let is_running = fabric.topology.borrow().is_running(*process);
            fabric.transmit(process.host, *remote_host).await;
            if !is_running {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            let response = handler.await;
            fabric.transmit(*remote_host, process.host).await;
            Ok(response)
        };
        tokio::time::timeout(CALL_TIMEOUT, exchange).await?
    }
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
        fabric.check_firewall(process.host, host).await?;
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
        let fixed_delay = fabric.fixed_delay.lock().filter(|(host_count, _)| process.host.max(host) < *host_count);
        let server_wire = match fixed_delay {
            Some((_, delay)) => insert_delay(server_wire, delay),
            None => server_wire,
        };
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
