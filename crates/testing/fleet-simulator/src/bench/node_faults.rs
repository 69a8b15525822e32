//! Faults inside a real node process. `cbb bench` writes them to a file; a node whose configuration
//! names that file wraps its platform, and applies each change within a few milliseconds.
//! It acknowledges a change by writing the faults to the same path with the added extension `applied`.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use cbb_platform::{
    BoxedStream, Clock, File, FileSystem, Listener, Network, OpenMode, Platform, SystemClock, SystemFileSystem,
    TcpNetwork,
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::robot::link::Link;
use crate::scenario::timeline::CutMode;
use crate::shaping::{self, Bottleneck};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The faults in force on one node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeFaults {
    /// Cuts of the connections that this node opens, by the address of the other node.
    pub cuts: BTreeMap<String, CutMode>,
    /// Added to every sync.
    pub sync_delay_ms: u64,
    /// Free space that the node sees. At 0, writes that would extend a file fail.
    pub available_bytes: Option<u64>,
    /// Added to the wall clock.
    pub clock_offset_ns: i64,
    /// Whether unsynced writes are tracked, which `has_lost_power` needs.
    pub tracks_unsynced_writes: bool,
    /// Makes the node undo its unsynced writes and kill itself.
    pub has_lost_power: bool,
    /// The inodes of the files whose sectors are all bad, from the next time that they are opened.
    #[serde(default)]
    pub unreadable_inodes: Vec<u64>,
    /// The rate of the disk's one queue. It is read at the start.
    pub disk_mb_s: Option<f64>,
    /// The rate of the one queue of the connections that this node opens. It is read at the start.
    pub link_mbit_s: Option<f64>,
}

impl NodeFaults {
    /// Atomically replaces the file at `path`.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        SystemFileSystem.replace_file(path, &serde_json::to_vec(self)?)
    }

    /// Returns whether these are the last faults that a node with the fault file `path` has applied.
    pub fn is_applied(&self, path: &Path) -> bool {
        let bytes = std::fs::read(get_acknowledgement_path(path)).unwrap_or_default();
        serde_json::from_slice::<Self>(&bytes).is_ok_and(|applied| applied == *self)
    }

    /// A missing file means no faults.
    fn read_file(path: &Path) -> Self {
        std::fs::read(path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
    }
}

fn get_acknowledgement_path(fault_path: &Path) -> PathBuf {
    fault_path.with_added_extension("applied")
}

/// What a file held at its last sync, as far as it has been changed since.
struct UndoLog {
    /// A buffered handle, for unaligned access.
    file: Arc<dyn File>,
    durable_length: u64,
    /// Offsets and previous bytes, in order of writing.
    overwritten: Vec<(u64, Vec<u8>)>,
}

impl UndoLog {
    fn roll_back(&self) -> io::Result<()> {
        self.overwritten.iter().rev().try_for_each(|(offset, bytes)| self.file.write_all_at(bytes, *offset))?;
        self.file.set_length(self.durable_length.min(self.file.get_length()?))
    }
}

#[derive(Default)]
struct Injector {
    faults: RwLock<NodeFaults>,
    links: Mutex<BTreeMap<String, Link>>,
    /// By inode, because a sync through one handle covers the writes through all.
    undo_logs: Mutex<BTreeMap<u64, Arc<Mutex<UndoLog>>>>,
    /// Writes and syncs hold this shared; a power loss holds it exclusively.
    power: RwLock<()>,
    disk_queue: Option<Bottleneck>,
    link_queue: Option<Arc<Bottleneck>>,
}

impl Injector {
    fn wait_for_disk(&self, byte_count: usize) {
        if let Some(queue) = &self.disk_queue {
            let now = tokio::time::Instant::now();
            std::thread::sleep(queue.reserve_transmission(now, byte_count) - now);
        }
    }

    fn apply_faults(&self, faults: NodeFaults) {
        if faults.has_lost_power {
            let _no_more_writes = self.power.write();
            for undo_log in self.undo_logs.lock().values() {
                undo_log.lock().roll_back().expect("cannot undo unsynced writes");
            }
            rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL)
                .expect("a process can kill itself");
        }
        if *self.faults.read() != faults {
            let links = self.links.lock();
            links.iter().for_each(|(address, link)| link.set_cut(faults.cuts.get(address).copied()));
            *self.faults.write() = faults;
        }
    }

    fn apply_and_acknowledge(&self, faults: NodeFaults, path: &Path) {
        self.apply_faults(faults.clone());
        if !faults.is_applied(path) {
            // The next poll repeats a failed write.
            let _ = serde_json::to_vec(&faults).map(|bytes| std::fs::write(get_acknowledgement_path(path), bytes));
        }
    }
}

#[derive(Clone)]
struct FaultyMachine(Arc<Injector>);

impl Clock for FaultyMachine {
    fn get_monotonic_time(&self) -> u64 {
        SystemClock.get_monotonic_time()
    }

    fn get_wall_time(&self) -> i64 {
        SystemClock.get_wall_time() + self.0.faults.read().clock_offset_ns
    }
}

#[async_trait]
impl Network for FaultyMachine {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let create_link = || {
            let link = Link::default();
            link.set_cut(self.0.faults.read().cuts.get(address).copied());
            link.set_path(self.0.link_queue.clone().map(|queue| shaping::Path {
                bottlenecks: vec![queue],
                delay: Duration::ZERO,
                jitter_ms: None,
                rng: Mutex::new(rand::SeedableRng::seed_from_u64(0)),
            }));
            link
        };
        let link = self.0.links.lock().entry(address.to_owned()).or_insert_with(create_link).clone();
        link.connect(address).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        TcpNetwork.listen(address).await
    }
}

impl FileSystem for FaultyMachine {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let file = SystemFileSystem.open(path, mode)?;
        let mut undo_log = None;
        if mode != OpenMode::Read && self.0.faults.read().tracks_unsynced_writes {
            let log = UndoLog {
                file: SystemFileSystem.open(path, OpenMode::Write)?,
                durable_length: file.get_length()?,
                overwritten: Vec::new(),
            };
            let mut undo_logs = self.0.undo_logs.lock();
            // Closing a file does not sync it, so only the logs of closed, clean files are dropped.
            undo_logs.retain(|_, log| Arc::strong_count(log) > 1 || !log.lock().overwritten.is_empty());
            undo_log = Some(
                undo_logs.entry(std::fs::metadata(path)?.ino()).or_insert_with(|| Arc::new(Mutex::new(log))).clone(),
            );
        }
        let inodes = self.0.faults.read().unreadable_inodes.clone();
        let is_unreadable = !inodes.is_empty() && inodes.contains(&std::fs::metadata(path)?.ino());
        Ok(Arc::new(FaultyFile { file, is_unreadable, undo_log, injector: self.0.clone() }))
    }

    fn create_directories(&self, path: &Path) -> io::Result<()> {
        SystemFileSystem.create_directories(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        SystemFileSystem.list_directory(path)
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let _power = self.0.power.read();
        SystemFileSystem.rename(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let _power = self.0.power.read();
        SystemFileSystem.remove_file(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemFileSystem.sync_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let limit_bytes = self.0.faults.read().available_bytes.unwrap_or(u64::MAX);
        Ok(SystemFileSystem.get_available_bytes(path)?.min(limit_bytes))
    }
}

struct FaultyFile {
    file: Arc<dyn File>,
    is_unreadable: bool,
    undo_log: Option<Arc<Mutex<UndoLog>>>,
    injector: Arc<Injector>,
}

impl FaultyFile {
    fn check_space(&self, length: u64) -> io::Result<()> {
        match self.injector.faults.read().available_bytes == Some(0) && length > self.file.get_length()? {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

impl File for FaultyFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.is_unreadable {
            return Err(rustix::io::Errno::NODATA.into());
        }
        self.injector.wait_for_disk(buffer.len());
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        self.check_space(end)?;
        self.injector.wait_for_disk(bytes.len());
        let _power = self.injector.power.read();
        let mut undo_log = self.undo_log.as_ref().map(|log| log.lock());
        if let Some(log) = &mut undo_log {
            let mut previous_bytes = vec![0; end.min(self.file.get_length()?).saturating_sub(offset) as usize];
            log.file.read_exact_at(&mut previous_bytes, offset)?;
            previous_bytes.resize(bytes.len(), 0);
            log.overwritten.push((offset, previous_bytes));
        }
        self.file.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.check_space(length)?;
        let _power = self.injector.power.read();
        self.file.set_length(length)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.check_space(length)?;
        let _power = self.injector.power.read();
        self.file.allocate(length)
    }

    fn try_lock(&self) -> io::Result<bool> {
        self.file.try_lock()
    }

    fn sync(&self) -> io::Result<()> {
        let delay = Duration::from_millis(self.injector.faults.read().sync_delay_ms);
        std::thread::sleep(delay);
        let _power = self.injector.power.read();
        let mut undo_log = self.undo_log.as_ref().map(|log| log.lock());
        self.file.sync()?;
        if let Some(log) = &mut undo_log {
            log.durable_length = self.file.get_length()?;
            log.overwritten.clear();
        }
        Ok(())
    }
}

/// Returns the real machine with the faults that the file at `path` describes, now and later.
pub fn create_faulty_platform(path: PathBuf) -> Platform {
    let faults = NodeFaults::read_file(&path);
    let injector = Arc::new(Injector {
        disk_queue: faults.disk_mb_s.map(|rate| Bottleneck::new(8.0 * rate, None)),
        link_queue: faults.link_mbit_s.map(|rate| Arc::new(Bottleneck::new(rate, None))),
        ..Injector::default()
    });
    let machine = FaultyMachine(injector.clone());
    injector.apply_and_acknowledge(faults, &path);
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            injector.apply_and_acknowledge(NodeFaults::read_file(&path), &path);
        }
    });
    let mut platform = Platform::system();
    (platform.clock, platform.network, platform.file_system) =
        (Arc::new(machine.clone()), Arc::new(machine.clone()), Arc::new(machine));
    platform
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledges_faults_once_they_are_in_force() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("faults.json");
        let platform = create_faulty_platform(path.clone());
        assert!(NodeFaults::default().is_applied(&path));
        for available_bytes in [1, 2, 1] {
            let faults = NodeFaults { available_bytes: Some(available_bytes), ..NodeFaults::default() };
            assert!(!faults.is_applied(&path));
            faults.write_file(&path).unwrap();
            while !faults.is_applied(&path) {
                std::thread::yield_now();
            }
            assert_eq!(platform.file_system.get_available_bytes(directory.path()).unwrap(), available_bytes);
        }
    }

    #[test]
    fn roll_back_keeps_synced_writes_only() {
        let directory = tempfile::tempdir().unwrap();
        let (path, machine) = (directory.path().join("log"), FaultyMachine(Arc::default()));
        machine.0.apply_faults(NodeFaults { tracks_unsynced_writes: true, ..NodeFaults::default() });
        let file = machine.open(&path, OpenMode::Write).unwrap();
        file.write_all_at(b"synced", 0).unwrap();
        file.sync().unwrap();
        file.write_all_at(b"unsynced", 4).unwrap();
        drop(file);
        machine.open(&directory.path().join("other"), OpenMode::Write).unwrap();

        machine.0.undo_logs.lock().values().for_each(|log| log.lock().roll_back().unwrap());
        assert_eq!(std::fs::read(&path).unwrap(), b"synced");
    }
}
