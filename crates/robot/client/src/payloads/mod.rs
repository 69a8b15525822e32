//! Deferred payloads: the chain signs their digests, and the robot keeps their bytes until a capture or their age.
//!
//! A record call appends each entry to a payload segment as well, which has the deferred payloads and the digests of
//! the others. `buffer` holds these segments and decides what happens to them, without I/O. `files` stores them, and
//! `payload_task` performs the buffer's jobs. The backlog lane uploads the pinned segments when it has nothing else to send.

pub(crate) mod buffer;
pub(crate) mod files;
mod open_segment;

pub(crate) use buffer::{PayloadBuffer, PayloadKey};
pub(crate) use files::{PayloadDirectory, StoredFile};
