//! Streams the messages of one MCAP file.

use std::collections::HashMap;
use std::io::Read;
use std::sync::Arc;

use cbb_format::{ChannelSchema, OriginalTimes, SchemaDefinition};
use mcap::records::{Record, op};
use mcap::sans_io::linear_reader::{LinearReadEvent, LinearReader, LinearReaderOptions};

use super::ReplayError;

/// The largest record or chunk that is read into memory.
const MAX_RECORD_BYTES: usize = 256 << 20;
/// The limit of all schemas and channel metadata of one file.
pub(super) const MAX_DEFINITION_BYTES: usize = 256 << 20;

/// A topic with the description of its payloads.
#[derive(Debug, PartialEq)]
pub struct Channel {
    /// The topic, which becomes the event type.
    pub topic: String,
    /// The encoding and schema of the payloads.
    pub schema: ChannelSchema,
    /// Each message stays in force for later subscribers.
    pub is_latched: bool,
}

/// One message of a recording.
pub struct Message {
    /// The channel that it was published on.
    pub channel: Arc<Channel>,
    /// When it was recorded and published, in nanoseconds.
    pub times: OriginalTimes,
    /// Its bytes.
    pub payload: Vec<u8>,
}

/// Streams the messages of an MCAP file in file order. A chunk's checksum is checked before its
/// first message is returned, and that of the whole file at its end.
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
            .with_prevalidate_chunk_crcs(true)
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
                    let is_latched = super::ros::is_latched(&record.topic, &schema);
                    self.channels.insert(record.id, Arc::new(Channel { topic: record.topic, schema, is_latched }));
                }
                Record::Message { header, data } => {
                    let id = header.channel_id;
                    let channel = self.channels.get(&id).ok_or(ReplayError::UndefinedId { kind: "channel", id })?;
                    return Ok(Some(Message {
                        channel: channel.clone(),
                        times: OriginalTimes { log_time: header.log_time, publish_time: header.publish_time },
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_file_that_ends_in_an_attachment_without_a_checksum() {
        let file = [mcap::MAGIC, &[op::ATTACHMENT], &32_u64.to_le_bytes(), &[0; 32]].concat();
        assert!(matches!(MessageReader::new(&file[..]).read_message(), Err(ReplayError::Format(_))));
    }
}
