//! One node's directory and process.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use cbb_server::config::NodeConfig;
use cbb_server::pid_file::find_lock_holder;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::error::{ClusterError, attach_path};
use crate::options::Lifetime;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
pub(crate) const CONFIG_FILE_NAME: &str = "node.toml";
pub(crate) const PID_FILE_NAME: &str = "node.pid";
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_BYTES: u64 = 4096;

/// A node of a local cluster, running or not.
pub(crate) struct NodeProcess {
    pub(crate) name: String,
    pub(crate) config: NodeConfig,
    directory: PathBuf,
    /// The last process that this handle started, kept to reap it and to hold its stdin open.
    child: Mutex<Option<Child>>,
}

/// Returns the name of the node at `index`, which is also its directory's name.
pub fn format_node_name(index: usize) -> String {
    format!("node-{}", index + 1)
}

impl NodeProcess {
    pub(crate) fn open(cluster_directory: &Path, index: usize) -> Result<Self, ClusterError> {
        let name = format_node_name(index);
        let directory = cluster_directory.join(&name);
        Ok(Self {
            config: NodeConfig::load(&directory.join(CONFIG_FILE_NAME))?,
            name,
            directory,
            child: Mutex::default(),
        })
    }

    pub(crate) fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    /// Returns the process that holds the node's lock, so a reused process id is never signalled.
    pub(crate) fn find_pid(&self) -> Result<Option<Pid>, ClusterError> {
        let path = self.directory.join(PID_FILE_NAME);
        find_lock_holder(&path).map_err(attach_path(&path))
    }

    /// Reaps this handle's process if it has exited, and returns whether it still runs.
    fn poll_child(&self) -> bool {
        let mut child = self.child.lock().unwrap_or_else(PoisonError::into_inner);
        child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Starts the process unless it runs, and returns once it holds its lock.
    pub(crate) async fn start(&self, executable: &Path, lifetime: Lifetime) -> Result<(), ClusterError> {
        if self.find_pid()?.is_some() {
            return Ok(());
        }
        self.wait_until_stopped().await?;
        let log_path = self.get_log_path();
        let log = File::options().create(true).append(true).open(&log_path);
        let mut command = Command::new(executable);
        command
            .args(["node", "--config"])
            .arg(self.get_config_path())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log.map_err(attach_path(&log_path))?)
            .process_group(0);
        if lifetime == Lifetime::Owned {
            command.arg("--exit-with-parent").stdin(Stdio::piped());
        }
        let child = command.spawn().map_err(attach_path(executable))?;
        *self.child.lock().unwrap_or_else(PoisonError::into_inner) = Some(child);
        self.wait_until("running", || match self.find_pid()? {
            None if !self.poll_child() => Err(self.build_exit_error()),
            pid => Ok(pid.is_some()),
        })
        .await
    }

    /// Sends `signal`, and returns whether the node had a process.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<bool, ClusterError> {
        match self.find_pid()?.map(|pid| kill_process(pid, signal)) {
            Some(Ok(())) => Ok(true),
            None | Some(Err(rustix::io::Errno::SRCH)) => Ok(false),
            Some(Err(error)) => Err(attach_path(&self.directory)(error)),
        }
    }

    /// Returns whether a signal has paused the process, or `None` without a process or without `/proc`.
    ///
    /// Once one thread has stopped, no other returns from the kernel.
    pub(crate) fn is_paused(&self) -> Result<Option<bool>, ClusterError> {
        let Some(pid) = self.find_pid()? else { return Ok(None) };
        let Ok(threads) = std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())) else { return Ok(None) };
        let mut statuses = threads.flatten().flat_map(|thread| std::fs::read_to_string(thread.path().join("status")));
        Ok(Some(statuses.any(|status| status.contains("\nState:\tT"))))
    }

    /// Blocks until `SIGSTOP` has taken effect. The other threads run on until the signalled one gets a processor.
    pub(crate) fn wait_until_paused(&self) -> Result<(), ClusterError> {
        let deadline = std::time::Instant::now() + TRANSITION_TIMEOUT;
        while self.is_paused()? == Some(false) {
            if std::time::Instant::now() > deadline {
                return Err(self.build_timeout_error("paused", TRANSITION_TIMEOUT));
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    pub(crate) async fn wait_until_stopped(&self) -> Result<(), ClusterError> {
        self.wait_until("stopped", || Ok(!self.poll_child() && self.find_pid()?.is_none())).await
    }

    /// Kills the process and blocks until it is gone, so that its directory can be deleted.
    pub(crate) fn kill_blocking(&self) {
        let deadline = std::time::Instant::now() + TRANSITION_TIMEOUT;
        while matches!(self.send_signal(Signal::KILL), Ok(true)) && std::time::Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        if let Some(mut child) = self.child.lock().unwrap_or_else(PoisonError::into_inner).take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    async fn wait_until(
        &self,
        expected_state: &'static str,
        is_reached: impl Fn() -> Result<bool, ClusterError>,
    ) -> Result<(), ClusterError> {
        let deadline = Instant::now() + TRANSITION_TIMEOUT;
        while !is_reached()? {
            if Instant::now() > deadline {
                return Err(self.build_timeout_error(expected_state, TRANSITION_TIMEOUT));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub(crate) fn build_timeout_error(&self, expected_state: &'static str, timeout: Duration) -> ClusterError {
        ClusterError::Timeout { name: self.name.clone(), expected_state, timeout, log_path: self.get_log_path() }
    }

    pub(crate) fn build_exit_error(&self) -> ClusterError {
        ClusterError::Exited {
            name: self.name.clone(),
            log_path: self.get_log_path(),
            log_tail: self.read_log_tail().unwrap_or_else(|error| error.to_string()),
        }
    }

    pub(crate) fn read_log_tail(&self) -> std::io::Result<String> {
        let mut log = File::open(self.get_log_path())?;
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut tail = Vec::new();
        log.read_to_end(&mut tail)?;
        Ok(String::from_utf8_lossy(&tail).into_owned())
    }
}
