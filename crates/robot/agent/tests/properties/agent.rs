//! One process of `cbb agent --socket`. Tasks on the virtual clock replace its threads and its system calls.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use cbb_agent::{ArrivalLog, ConnectionEnd, RequestExecutor};
use cbb_client::{InputQueue, OfflineRobot, Robot};
use cbb_platform::{Clock, Executor, Job, Platform, TaskGroup, WorkClass};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::clock::BootClock;
use crate::socket::{Listener, SharedStream};

pub const ROBOT_DIRECTORY: &str = "/robot";
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const DISK_LATENCY: Duration = Duration::from_millis(2);
/// These have the values of the real agent.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const READ_BUFFER_BYTES: u64 = 32 << 10;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// A point at which a thread of the agent can be paused.
#[derive(Clone, Copy, Debug)]
pub enum Hop {
    /// Between the write of the boot and the bind of the socket.
    Open,
    Accept,
    Sample,
    Read,
    Execute,
    Respond,
    Disk,
}

impl Hop {
    pub const ALL: [Self; 7] =
        [Self::Open, Self::Accept, Self::Sample, Self::Read, Self::Execute, Self::Respond, Self::Disk];
}

/// The threads of one process.
struct Threads {
    clock: Arc<BootClock>,
    /// The true time until which each hop is paused.
    resume_times: [AtomicI64; Hop::ALL.len()],
    /// Pauses of a connection's hops apply only to the connections whose bit is set.
    connection_mask: AtomicU64,
    tasks: TaskGroup,
}

impl Threads {
    async fn pass_hop(&self, hop: Hop) {
        while self.clock.true_clock.get_time() < self.resume_times[hop as usize].load(Ordering::Relaxed) {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn pass_connection_hop(&self, hop: Hop, connection_index: u32) {
        if self.connection_mask.load(Ordering::Relaxed).rotate_right(connection_index) & 1 == 1 {
            self.pass_hop(hop).await;
        }
    }
}

struct DiskExecutor(Arc<Threads>);

impl Executor for DiskExecutor {
    fn submit(&self, _class: WorkClass, job: Job) {
        let threads = self.0.clone();
        self.0.tasks.spawn(async move {
            sleep(DISK_LATENCY).await;
            threads.pass_hop(Hop::Disk).await;
            job();
        });
    }

    fn get_parallelism(&self) -> usize {
        1
    }
}

struct Input {
    stream: SharedStream,
    log: Mutex<ArrivalLog>,
}

impl Input {
    fn take_sample(&self, time: u64) {
        self.log.lock().add_sample(self.stream.lock().count_unread_bytes(), time, time);
    }

    fn interrupt(&self, time: u64) {
        if !self.stream.lock().is_closed_by_client {
            self.log.lock().add_interrupt(time);
        }
    }
}

/// Has the part of `StreamMonitor`.
struct Monitor {
    inputs: Mutex<Vec<Arc<Input>>>,
    accept_time: AtomicU64,
}

impl InputQueue for Monitor {
    fn is_empty(&self) -> bool {
        self.inputs.lock().iter().all(|input| input.log.lock().find_unexecuted().is_none())
    }

    fn get_executed_time(&self) -> u64 {
        let accept_time = self.accept_time.load(Ordering::Relaxed);
        self.inputs.lock().iter().map(|input| input.log.lock().get_executed_time()).fold(accept_time, u64::min)
    }
}

struct Process {
    threads: Arc<Threads>,
    monitor: Arc<Monitor>,
    listener: Listener,
    /// The connections that were in the accept queue when the socket's file was removed.
    last_streams: Mutex<VecDeque<SharedStream>>,
    robot: Mutex<Option<Robot>>,
    is_stopping: AtomicBool,
    has_exited: AtomicBool,
}

/// Dropping the agent kills its process.
pub struct Agent(Arc<Process>);

impl Agent {
    pub fn start(mut platform: Platform, clock: Arc<BootClock>, listener: Listener) -> Self {
        let monitor = Arc::new(Monitor { inputs: Mutex::default(), accept_time: u64::MAX.into() });
        platform.clock = clock.clone();
        let (resume_times, connection_mask, tasks) = Default::default();
        let threads = Arc::new(Threads { clock, resume_times, connection_mask, tasks });
        platform.executor = Arc::new(DiskExecutor(threads.clone()));
        let (last_streams, robot, is_stopping, has_exited) = Default::default();
        let process = Arc::new(Process { threads, monitor, listener, last_streams, robot, is_stopping, has_exited });
        process.threads.tasks.spawn(process.clone().sample_streams());
        process.threads.tasks.spawn(process.clone().run(platform));
        Self(process)
    }

    pub fn pause_hop(&self, hop: Hop, connection_mask: u64, resume_time: i64) {
        self.0.threads.resume_times[hop as usize].store(resume_time, Ordering::Relaxed);
        self.0.threads.connection_mask.store(connection_mask, Ordering::Relaxed);
    }

    /// Sends SIGTERM.
    pub fn stop(&self) {
        self.0.is_stopping.store(true, Ordering::Relaxed);
    }

    pub fn has_exited(&self) -> bool {
        self.0.has_exited.load(Ordering::Relaxed)
    }

    pub fn get_robot(&self) -> Option<Robot> {
        self.0.robot.lock().clone()
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        let process = &self.0;
        process.robot.lock().take().inspect(|robot| robot.abort());
        process.threads.tasks.stop();
        let accepted = Vec::from_iter(process.monitor.inputs.lock().drain(..).map(|input| input.stream.clone()));
        let queued = process.listener.lock().take().into_iter().flatten();
        let streams = accepted.into_iter().chain(queued).chain(std::mem::take(&mut *process.last_streams.lock()));
        streams.for_each(|stream| stream.lock().is_closed_by_agent = true);
    }
}

impl Process {
    fn get_time(&self) -> u64 {
        self.threads.clock.get_monotonic_time()
    }

    async fn sample_streams(self: Arc<Self>) {
        loop {
            self.threads.pass_hop(Hop::Sample).await;
            if self.listener.lock().as_ref().is_none_or(VecDeque::is_empty) && self.last_streams.lock().is_empty() {
                self.monitor.accept_time.store(self.get_time(), Ordering::Relaxed);
            }
            self.monitor.inputs.lock().iter().for_each(|input| input.take_sample(self.get_time()));
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn run(self: Arc<Self>, platform: Platform) {
        if let Ok(robot) = OfflineRobot::open(platform, Path::new(ROBOT_DIRECTORY)) {
            self.threads.pass_hop(Hop::Open).await;
            *self.listener.lock() = Some(VecDeque::new());
            self.monitor.accept_time.store(self.get_time(), Ordering::Relaxed);
            let robot = robot.with_input_queue(self.monitor.clone()).start(Arc::new(()));
            *self.robot.lock() = Some(robot.clone());
            let deadline = self.serve_connections(&robot).await;
            // A failing disk is an error, which ends the process too.
            let _ = robot.finish_shutdown(deadline).await;
        }
        self.has_exited.store(true, Ordering::Relaxed);
    }

    /// Has the part of `SocketServer::serve`. Returns the deadline of the shutdown.
    async fn serve_connections(self: &Arc<Self>, robot: &Robot) -> Instant {
        let (abort, is_aborted) = tokio::sync::watch::channel(false);
        let mut connection_count = 0;
        let mut accept_streams = |streams: &mut VecDeque<SharedStream>| {
            for stream in streams.drain(..) {
                let log = Mutex::new(ArrivalLog::new(self.monitor.accept_time.load(Ordering::Relaxed)));
                let input = Arc::new(Input { stream, log });
                input.take_sample(self.get_time());
                self.monitor.inputs.lock().push(input.clone());
                let (process, robot, is_aborted) = (self.clone(), robot.clone(), is_aborted.clone());
                self.threads.tasks.spawn(process.serve_connection(robot, input, connection_count, is_aborted));
                connection_count += 1;
            }
        };
        let deadline = tokio::select! {
            biased;
            deadline = async {
                while !self.is_stopping.load(Ordering::Relaxed) {
                    sleep(POLL_INTERVAL).await;
                }
                robot.prepare_shutdown(DRAIN_TIMEOUT).await
            } => deadline,
            deadline = async {
                loop {
                    self.threads.pass_hop(Hop::Accept).await;
                    self.listener.lock().iter_mut().for_each(&mut accept_streams);
                    sleep(POLL_INTERVAL).await;
                }
            } => deadline,
        };
        *self.last_streams.lock() = self.listener.lock().take().unwrap_or_default();
        self.threads.pass_hop(Hop::Accept).await;
        accept_streams(&mut self.last_streams.lock());
        for input in self.monitor.inputs.lock().iter() {
            input.interrupt(self.get_time());
            let mut stream = input.stream.lock();
            stream.is_read_shut_down = true;
            stream.discard_delayed_writes();
        }
        let abort_time = Instant::now() + STOP_TIMEOUT;
        while !self.monitor.inputs.lock().is_empty() {
            abort.send_replace(Instant::now() >= abort_time);
            sleep(POLL_INTERVAL).await;
        }
        deadline
    }

    /// Has the part of `Session`.
    async fn serve_connection(
        self: Arc<Self>,
        robot: Robot,
        input: Arc<Input>,
        connection_index: u32,
        mut is_aborted: tokio::sync::watch::Receiver<bool>,
    ) {
        let (mut executor, mut has_unread_responses) = (RequestExecutor::new(robot), false);
        tokio::select! {
            biased;
            () = self.execute_requests(&input, &mut executor, connection_index, &mut has_unread_responses) => {}
            () = async { drop(is_aborted.wait_for(|is_aborted| *is_aborted).await) } => input.interrupt(self.get_time()),
        }
        input.take_sample(self.get_time());
        let log = input.log.lock();
        let unexecuted_time = log.find_loss_start(false);
        let end = match log.get_interrupt_time() {
            Some(time) => ConnectionEnd::Interrupted { executed_time: time.min(unexecuted_time.unwrap_or(time)) },
            None => ConnectionEnd::Closed { has_unread_responses },
        };
        drop(log);
        executor.finish(end, unexecuted_time);
        self.monitor.inputs.lock().retain(|other| !Arc::ptr_eq(other, &input));
        input.stream.lock().is_closed_by_agent = true;
    }

    /// Returns at the end of the stream.
    async fn execute_requests(
        &self,
        input: &Input,
        executor: &mut RequestExecutor,
        connection_index: u32,
        has_unread_responses: &mut bool,
    ) {
        let is_readable = || {
            let stream = input.stream.lock();
            stream.count_unread_bytes() > 0 || stream.is_closed_by_client || stream.is_read_shut_down
        };
        loop {
            while !is_readable() {
                sleep(POLL_INTERVAL).await;
            }
            self.threads.pass_connection_hop(Hop::Read, connection_index).await;
            input.take_sample(self.get_time());
            let unread_bytes = input.stream.lock().count_unread_bytes();
            let length = input.log.lock().count_next_bytes().min(unread_bytes).min(READ_BUFFER_BYTES);
            let (requests, mut responses) = (input.stream.lock().read_requests(length as usize), Vec::new());
            let arrival = input.log.lock().add_read(length);
            self.threads.pass_connection_hop(Hop::Execute, connection_index).await;
            match arrival {
                Some(arrival) => executor.execute_chunk(&requests, arrival, &mut responses).await,
                None => executor.execute_partial_line(&mut responses).await,
            }
            self.threads.pass_connection_hop(Hop::Respond, connection_index).await;
            input.log.lock().mark_executed();
            let mut stream = input.stream.lock();
            stream.responses.extend(responses);
            *has_unread_responses |= stream.is_closed_by_client && !stream.responses.is_empty();
            if arrival.is_none() {
                return;
            }
        }
    }
}
