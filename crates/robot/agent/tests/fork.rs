//! A client that forks. This is a program of its own, because the child would hold other tests' descriptors.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;

use cbb_agent::Recorder;
use cbb_client::Event;

const TIMEOUT: Duration = Duration::from_secs(2);

#[test]
fn connection_ends_with_the_parent_while_its_child_runs() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("agent.sock");
    let listener = UnixListener::bind(&path).unwrap();
    let connect_recorder = || Recorder::connect(&path, None, Duration::ZERO).unwrap();
    // The control socket reuses the descriptor number of this closed recorder.
    drop(connect_recorder());
    let (mut child_control, mut parent_control) = UnixStream::pair().unwrap();
    let recorder = connect_recorder();
    let [_, mut stream] = [(); 2].map(|()| listener.accept().unwrap().0);

    // SAFETY: the child makes only async-signal-safe calls.
    let child_id = unsafe { libc::fork() };
    assert!(child_id >= 0);
    if child_id == 0 {
        drop(parent_control);
        let _ = child_control.write_all(b"x").and_then(|()| child_control.read(&mut [0]));
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(0) };
    }
    drop(child_control);
    parent_control.read_exact(&mut [0]).expect("the child keeps its other descriptors");
    recorder.record(&Event { event_type: "after_fork", ..Event::default() }).unwrap();
    drop(recorder);

    let mut requests = String::new();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let read_result = stream.read_to_string(&mut requests);
    assert!(requests.contains("after_fork"), "{requests}");
    read_result.expect("the child keeps the stream open");
}
