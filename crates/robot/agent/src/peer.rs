//! The source of the events of the process at the other end of a socket.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::{fs, io};

use cbb_format::NameHash;
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_platform::{Clock, Platform, SystemClock};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

use crate::pipe_holders::read_process_start;
use crate::session::STOP_TIMEOUT;

const FILE_NAME: &str = "peers.json";

/// A process that has connected, as the kernel reports it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Peer {
    process_name: String,
    process_id: i32,
    /// Tells processes with one id apart. It is `None` if `/proc` hides the process.
    start_ticks: Option<u64>,
    user_id: u32,
    /// The process name and a digest of the command line, which tells the scripts of one interpreter apart.
    program: String,
    /// Tells concurrent processes of one program and user apart.
    instance_number: usize,
    /// The process had exited before its command line was read, so `program` is not that of its other runs.
    #[serde(skip)]
    pub is_program_unknown: bool,
}

/// The processes that have an instance number.
#[derive(Default)]
pub(crate) struct Peers {
    all: Mutex<Vec<Weak<Peer>>>,
    /// Those that a stop of the agent has disconnected, until they connect again or end.
    reserved: Mutex<Vec<Arc<Peer>>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// Process ids and start times repeat after a reboot.
    clock_id: Option<String>,
    peers: Vec<Peer>,
}

fn read_start_ticks(process_id: i32) -> Option<u64> {
    let (start_ticks, has_exited) = read_process_start(format!("/proc/{process_id}").as_ref())?;
    (!has_exited).then_some(start_ticks)
}

impl Peers {
    /// Returns the processes of the previous run in `robot_directory`.
    pub(crate) fn read_file(robot_directory: &Path) -> Self {
        let path = robot_directory.join(FILE_NAME);
        let contents = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        let Contents { clock_id, mut peers } = contents.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(?path, %error, "cannot read the instance numbers of the previous run");
            }
            Contents::default()
        });
        if clock_id != SystemClock.read_monotonic_clock_id() {
            peers.clear();
        }
        let reserved = Vec::from_iter(peers.into_iter().map(Arc::new));
        Self { all: Mutex::new(reserved.iter().map(Arc::downgrade).collect()), reserved: Mutex::new(reserved) }
    }

    /// Keeps the present instance numbers beyond the end of their connections.
    pub(crate) fn reserve_numbers(&self) {
        let peers = self.all.lock().iter().filter_map(Weak::upgrade).collect();
        *self.reserved.lock() = peers;
    }

    /// Saves the reserved numbers for the next run, and waits at most [`STOP_TIMEOUT`] for that.
    pub(crate) async fn write_file(&self, robot_directory: &Path) {
        let peers = Vec::from_iter(self.reserved.lock().iter().filter(|it| it.is_running()).map(|it| Peer::clone(it)));
        let contents = Contents { clock_id: SystemClock.read_monotonic_clock_id(), peers };
        let (path, bytes) = (robot_directory.join(FILE_NAME), serde_json::to_vec(&contents).expect("it has no map"));
        let (sender, completion) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            let is_needed = !contents.peers.is_empty() || path.exists();
            if is_needed && let Err(error) = Platform::system().file_system.replace_file(&path, &bytes) {
                tracing::warn!(?path, %error, "cannot save the instance numbers for the next run");
            }
            let _ = sender.send(());
        });
        let _ = tokio::time::timeout(STOP_TIMEOUT, completion).await;
    }

    pub(crate) fn add_peer(&self, process_id: i32, user_id: u32) -> Arc<Peer> {
        let read_attribute = |name| fs::read(format!("/proc/{process_id}/{name}")).ok();
        let decode_text =
            |bytes: Option<Vec<u8>>| bytes.map_or("unknown".into(), |it| String::from_utf8_lossy(&it).into_owned());
        let process_name = decode_text(read_attribute("comm")).trim_end().replace(char::is_control, "?");
        let command_line = read_attribute("cmdline");
        // A zombie's command line is empty. A hidden process, or one of another namespace with the id 0, is `unknown` in every run.
        let is_reaped = || Pid::from_raw(process_id).is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH));
        let is_program_unknown = command_line.as_ref().map_or_else(is_reaped, Vec::is_empty);
        let digest = u32::from_le_bytes(NameHash::new(&decode_text(command_line)).0);
        let program = format!("{process_name} command={digest:08x}");

        let (start_ticks, mut peers) = (read_start_ticks(process_id), self.all.lock());
        self.reserved.lock().retain(|peer| peer.is_running());
        peers.retain(|peer| peer.strong_count() > 0);
        let is_instance = |peer: &Arc<Peer>| peer.program == program && peer.user_id == user_id;
        let instances: Vec<_> = peers.iter().filter_map(Weak::upgrade).filter(is_instance).collect();
        if let Some(peer) = instances.iter().find(|peer| peer.process_id == process_id) {
            self.reserved.lock().retain(|other| !Arc::ptr_eq(other, peer));
            return peer.clone();
        }
        let is_free = |number: &usize| instances.iter().all(|peer| peer.instance_number != *number);
        let instance_number = (1..).find(is_free).expect("the range is unbounded");
        let peer = Arc::new(Peer {
            process_name,
            process_id,
            start_ticks,
            user_id,
            program,
            instance_number,
            is_program_unknown,
        });
        peers.push(Arc::downgrade(&peer));
        peer
    }
}

impl Peer {
    fn is_running(&self) -> bool {
        self.start_ticks.is_some() && read_start_ticks(self.process_id) == self.start_ticks
    }

    /// Returns the source of an event whose request has `source`. A retained event replaces the one
    /// with the same type and source, so its source must outlast the process and differ from other programs'.
    pub(crate) fn format_source(&self, source: Option<&str>, is_retained: bool) -> String {
        let Self { process_name, process_id, user_id, program, instance_number, .. } = self;
        let (name, suffix) = match (source, is_retained) {
            (source, false) => (source.unwrap_or(process_name), format!(" pid={process_id} uid={user_id}")),
            (Some(source), true) => (source, format!(" uid={user_id}")),
            (None, true) => (&**program, format!(" instance={instance_number} uid={user_id}")),
        };
        format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Child, Command, Stdio};

    use super::*;

    /// Starts a process that ends with its standard input.
    fn start_worker() -> Child {
        let mut command = Command::new("sh");
        let mut worker =
            command.args(["-c", "echo; read line"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(worker.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        worker
    }

    #[tokio::test]
    async fn process_keeps_its_instance_number_across_restarts_until_it_ends() {
        let (directory, mut workers) = (tempfile::tempdir().unwrap(), [(); 4].map(|()| start_worker()));
        let process_ids = workers.each_ref().map(|worker| worker.id() as i32);
        let run_agent = async |indexes: &[usize]| {
            let peers = Peers::read_file(directory.path());
            let connections = Vec::from_iter(indexes.iter().map(|&index| peers.add_peer(process_ids[index], 0)));
            peers.reserve_numbers();
            peers.write_file(directory.path()).await;
            Vec::from_iter(connections.iter().map(|peer| peer.instance_number))
        };
        assert_eq!(run_agent(&[0, 1]).await, [1, 2]);
        assert_eq!(run_agent(&[1]).await, [2]);
        assert_eq!(run_agent(&[1, 0]).await, [2, 1]);
        workers[0].wait().unwrap();
        assert_eq!(run_agent(&[1, 2]).await, [2, 1]);
        // A process that has closed its connection gives up its number, although it runs.
        let peers = Peers::read_file(directory.path());
        drop(peers.add_peer(process_ids[2], 0));
        assert_eq!(peers.add_peer(process_ids[3], 0).instance_number, 1);
        workers.iter_mut().for_each(|worker| _ = worker.wait().unwrap());
    }
}
