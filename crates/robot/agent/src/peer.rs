//! The source of the events of the process at the other end of a socket.

use std::fs;
use std::sync::{Arc, Weak};

use cbb_format::NameHash;
use cbb_format::limits::MAX_NAME_BYTES;
use parking_lot::Mutex;

/// A connected process, as the kernel reports it.
pub(crate) struct Peer {
    process_name: String,
    process_id: i32,
    user_id: u32,
    /// The process name and a digest of the command line, which tells the scripts of one interpreter apart.
    program: String,
    /// Tells concurrent processes of one program and user apart.
    instance_number: usize,
}

/// The processes that have a connection.
#[derive(Clone, Default)]
pub(crate) struct Peers(Arc<Mutex<Vec<Weak<Peer>>>>);

impl Peers {
    pub(crate) fn add_peer(&self, process_id: i32, user_id: u32) -> Arc<Peer> {
        let read_attribute = |name| fs::read(format!("/proc/{process_id}/{name}")).unwrap_or("unknown".into());
        let process_name = String::from_utf8_lossy(&read_attribute("comm")).trim_end().replace(char::is_control, "?");
        let digest = u32::from_le_bytes(NameHash::new(&String::from_utf8_lossy(&read_attribute("cmdline"))).0);
        let program = format!("{process_name} command={digest:08x}");

        let mut peers = self.0.lock();
        peers.retain(|peer| peer.strong_count() > 0);
        let is_instance = |peer: &Arc<Peer>| peer.program == program && peer.user_id == user_id;
        let instances: Vec<_> = peers.iter().filter_map(Weak::upgrade).filter(is_instance).collect();
        if let Some(peer) = instances.iter().find(|peer| peer.process_id == process_id) {
            return peer.clone();
        }
        let is_free = |number: &usize| instances.iter().all(|peer| peer.instance_number != *number);
        let instance_number = (1..).find(is_free).expect("the range is unbounded");
        let peer = Arc::new(Peer { process_name, process_id, user_id, program, instance_number });
        peers.push(Arc::downgrade(&peer));
        peer
    }
}

impl Peer {
    /// Returns the source of an event whose request has `source`. A retained event replaces the one
    /// with the same type and source, so its source must outlast the process and differ from other programs'.
    pub(crate) fn format_source(&self, source: Option<&str>, is_retained: bool) -> String {
        let Self { process_name, process_id, user_id, program, instance_number } = self;
        let (name, suffix) = match (source, is_retained) {
            (source, false) => (source.unwrap_or(process_name), format!(" pid={process_id} uid={user_id}")),
            (Some(source), true) => (source, format!(" uid={user_id}")),
            (None, true) => (&**program, format!(" instance={instance_number} uid={user_id}")),
        };
        format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
    }
}
