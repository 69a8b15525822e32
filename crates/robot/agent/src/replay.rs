//! Records the messages of an MCAP file as live events.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{ClientError, Event, RecordError, Robot};
use cbb_format::{ChannelSchema, SchemaDefinition};
use mcap::records::{Record, op};
use mcap::sans_io::linear_reader::{LinearReadEvent, LinearReader, LinearReaderOptions};
use tokio::time::Instant;

/// The largest record that is read into memory. Chunks are streamed, whatever their size.
const MAX_RECORD_BYTES: usize = 256 << 20;
/// The limit of all schemas and channel metadata of one file.
const MAX_DEFINITION_BYTES: usize = 256 << 20;
const SPOOL_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A failure that ends a replay. The messages before it are recorded.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The file cannot be read.
    #[error("cannot read the recording: {0}")]
    Read(#[from] io::Error),
    /// The file is not MCAP, or is damaged.
    #[error("invalid MCAP file: {0}")]
    Format(#[from] mcap::McapError),
    /// A record refers to a channel or schema that no earlier record defines.
    #[error("invalid MCAP file: {kind} id={id} is used before it is defined")]
    UndefinedId {
        /// `channel` or `schema`.
        kind: &'static str,
        /// The identifier in the file.
        id: u16,
    },
    /// The file defines more than can be held in memory.
    #[error("the file's schemas and channels exceed limit_bytes={MAX_DEFINITION_BYTES}")]
    DefinitionsTooLarge,
    /// The spool cannot be written.
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// A topic with the description of its payloads.
#[derive(Debug, PartialEq)]
pub struct Channel {
    /// The topic, which becomes the event type.
    pub topic: String,
    /// The encoding and schema of the payloads.
    pub schema: ChannelSchema,
}

/// One message of a recording.
pub struct Message {
    /// The channel that it was published on.
    pub channel: Arc<Channel>,
    /// When it was recorded, in nanoseconds.
    pub log_time_ns: u64,
    /// Its bytes.
    pub payload: Vec<u8>,
}

/// Streams the messages of an MCAP file in file order, and checks every checksum.
pub struct MessageReader<R> {
    input: R,
    parser: LinearReader,
    schemas: HashMap<u16, SchemaDefinition>,
    channels: HashMap<u16, Arc<Channel>>,
    definition_bytes: usize,
}

impl<R: Read> MessageReader<R> {
    /// Creates a reader at the start of `input`.
    pub fn new(input: R) -> Self {
        let options = LinearReaderOptions::default()
            .with_validate_chunk_crcs(true)
            .with_validate_data_section_crc(true)
            .with_record_length_limit(MAX_RECORD_BYTES);
        Self {
            input,
            parser: LinearReader::new_with_options(options),
            schemas: HashMap::new(),
            channels: HashMap::new(),
            definition_bytes: 0,
        }
    }

    /// Returns the next message, or `None` at the end of the file.
    pub fn read_message(&mut self) -> Result<Option<Message>, ReplayError> {
        while let Some(event) = self.parser.next_event() {
            let (opcode, body) = match event? {
                LinearReadEvent::ReadRequest(length) => {
                    let length = self.input.read(self.parser.insert(length))?;
                    self.parser.notify_read(length);
                    continue;
                }
                LinearReadEvent::Record { opcode: opcode @ (op::SCHEMA | op::CHANNEL | op::MESSAGE), data } => {
                    (opcode, data)
                }
                // Other records are not needed, and `mcap` panics on a truncated attachment.
                LinearReadEvent::Record { .. } => continue,
            };
            match mcap::parse_record(opcode, body)? {
                // Files repeat definitions in each chunk and in the summary section.
                Record::Schema { header, data } if !self.schemas.contains_key(&header.id) => {
                    self.definition_bytes += body.len();
                    let schema =
                        SchemaDefinition { name: header.name, encoding: header.encoding, data: data.into_owned() };
                    self.schemas.insert(header.id, schema);
                }
                Record::Channel(record) if !self.channels.contains_key(&record.id) => {
                    let schema = self.schemas.get(&record.schema_id).cloned();
                    if schema.is_none() && record.schema_id != 0 {
                        return Err(ReplayError::UndefinedId { kind: "schema", id: record.schema_id });
                    }
                    self.definition_bytes += body.len() + schema.as_ref().map_or(0, |schema| schema.data.len());
                    let schema =
                        ChannelSchema { message_encoding: record.message_encoding, metadata: record.metadata, schema };
                    self.channels.insert(record.id, Arc::new(Channel { topic: record.topic, schema }));
                }
                Record::Message { header, data } => {
                    let id = header.channel_id;
                    let channel = self.channels.get(&id).ok_or(ReplayError::UndefinedId { kind: "channel", id })?;
                    return Ok(Some(Message {
                        channel: channel.clone(),
                        log_time_ns: header.log_time,
                        payload: data.into_owned(),
                    }));
                }
                _ => {}
            }
            if self.definition_bytes > MAX_DEFINITION_BYTES {
                return Err(ReplayError::DefinitionsTooLarge);
            }
        }
        Ok(None)
    }
}

/// The totals of a replay.
#[derive(Debug, Default)]
pub struct ReplayTotals {
    /// The messages that were recorded.
    pub recorded_count: u64,
    /// The messages that were refused; each was logged and makes its span incomplete.
    pub refused_count: u64,
}

/// Records each message of `reader`, at `speed` times the recorded rate, or without delay at 0.
///
/// The replay slows down to what the spool and the uplink accept. `totals` is current also after
/// an error or a cancellation.
pub async fn replay_messages(
    reader: &mut MessageReader<impl Read>,
    robot: &Robot,
    speed: f64,
    totals: &mut ReplayTotals,
) -> Result<(), ReplayError> {
    let start = Instant::now();
    let mut first_log_time_ns = None;
    let mut channels_in_force = HashMap::<String, Arc<Channel>>::new();
    while let Some(message) = reader.read_message()? {
        if speed > 0.0 {
            let origin_ns = *first_log_time_ns.get_or_insert(message.log_time_ns);
            let offset_ns = message.log_time_ns.saturating_sub(origin_ns) as f64 / speed;
            let delay = Duration::from_nanos(offset_ns as u64).saturating_sub(start.elapsed());
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
        }
        wait_for_capacity(robot, message.payload.len()).await?;
        match record_message(robot, &message, &mut channels_in_force) {
            Ok(()) => totals.recorded_count += 1,
            Err(error) => {
                let index = totals.recorded_count + totals.refused_count;
                tracing::error!(index, topic = ?message.channel.topic, %error, "cannot record a message");
                totals.refused_count += 1;
                if !error.is_overflow() {
                    robot.report_dropped_events(1, Duration::ZERO);
                }
            }
        }
        tokio::task::coop::consume_budget().await;
    }
    Ok(())
}

async fn wait_for_capacity(robot: &Robot, payload_bytes: usize) -> Result<(), ClientError> {
    if robot.is_write_buffer_congested() {
        robot.flush().await?;
    }
    while robot.get_free_spool_bytes() < payload_bytes as u64 + (64 << 10) {
        let status = robot.get_status();
        if !status.is_connected || status.unsaved_entry_count == 0 {
            break;
        }
        tokio::time::sleep(SPOOL_POLL_INTERVAL).await;
    }
    Ok(())
}

fn record_message(
    robot: &Robot,
    message: &Message,
    channels_in_force: &mut HashMap<String, Arc<Channel>>,
) -> Result<(), RecordError> {
    let channel = &message.channel;
    let is_in_force = |current: &Arc<Channel>| Arc::ptr_eq(current, channel) || current == channel;
    if !channels_in_force.get(&channel.topic).is_some_and(is_in_force) {
        robot.record(&Event {
            event_type: &ChannelSchema::get_entry_type(&channel.topic),
            payload: &channel.schema.encode(),
            retained: true,
            ..Event::default()
        })?;
        channels_in_force.insert(channel.topic.clone(), channel.clone());
    }
    robot.record(&Event { event_type: &channel.topic, payload: &message.payload, ..Event::default() })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_file_that_ends_in_an_attachment_without_a_checksum() {
        let file = [mcap::MAGIC, &[op::ATTACHMENT], &32_u64.to_le_bytes(), &[0; 32]].concat();
        assert!(matches!(MessageReader::new(&file[..]).read_message(), Err(ReplayError::Format(_))));
    }
}
