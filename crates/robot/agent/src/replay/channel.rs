//! The description of one topic of a recording.

use cbb_format::ChannelSchema;

/// A topic with the description of its payloads.
#[derive(Debug, PartialEq)]
pub struct Channel {
    /// The topic, which becomes the event type.
    pub topic: String,
    /// The encoding and schema of the payloads.
    pub schema: ChannelSchema,
    /// Each message stays in force for later subscribers.
    pub is_latched: bool,
    /// The number of publishers whose quality of service the recording lists.
    pub publisher_count: usize,
}
