//! Streams the messages of one MCAP file.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::sync::Arc;

use cbb_format::codec::Reader;
use cbb_format::{ChannelSchema, FormatError, OriginalTimes, SchemaDefinition};
use mcap::records::{Record, Statistics, op};

use super::records::{McapDamage, RecordReader, read_prefixed_bytes};
use crate::replay::channel::Channel;

/// The limit of all schemas and channel metadata of one file.
const MAX_DEFINITION_BYTES: usize = 256 << 20;

/// One message of a recording.
pub struct Message {
    /// The channel that it was published on.
    pub channel: Arc<Channel>,
    /// When it was recorded and published, in nanoseconds.
    pub times: OriginalTimes,
    /// Its bytes.
    pub payload: Vec<u8>,
}

/// The result of reading a whole file.
#[derive(Debug)]
pub struct Verification {
    /// The number of leading messages that may be recorded.
    pub intact_count: u64,
    /// What is wrong with the file.
    pub damage: Option<McapDamage>,
}

/// Streams the messages of an MCAP file in file order. Damage can be noticed after a message that it has
/// altered, so only [`MessageReader::verify`] tells which messages are intact.
pub struct MessageReader<R> {
    records: RecordReader<R>,
    schemas: HashMap<u16, SchemaDefinition>,
    channels: HashMap<u16, Arc<Channel>>,
    message_counts: BTreeMap<u16, u64>,
    definition_bytes: usize,
}

impl<R: Read> MessageReader<R> {
    /// Creates a reader at the start of `input`.
    pub fn new(input: R) -> Self {
        Self {
            records: RecordReader::new(input),
            schemas: HashMap::new(),
            channels: HashMap::new(),
            message_counts: BTreeMap::new(),
            definition_bytes: 0,
        }
    }

    /// Reads the whole file, and checks its structure, its checksums and its statistics.
    pub fn verify(mut self) -> Verification {
        loop {
            match self.read_message() {
                Ok(Some(_)) => {}
                Ok(None) => return Verification { intact_count: self.message_counts.values().sum(), damage: None },
                Err(damage) => {
                    let (damage, intact_count) = self.records.assess_damage(damage);
                    return Verification { intact_count, damage: Some(damage) };
                }
            }
        }
    }

    /// Returns the next message, or `None` at the end of the file.
    pub fn read_message(&mut self) -> Result<Option<Message>, McapDamage> {
        let report_undefined =
            |kind, id| McapDamage::InvalidRecord(format!("{kind} id={id} is used before it is defined"));
        let report_redefined =
            |kind, id| McapDamage::Unlocated(format!("{kind} id={id} has two different definitions"));
        while let Some((opcode, body)) = self.records.read_record()? {
            check_string_lengths(opcode, body)?;
            match mcap::parse_record(opcode, body).map_err(|error| McapDamage::InvalidRecord(error.to_string()))? {
                // Files repeat definitions in each chunk and in the summary section. Readers must ignore schema 0.
                Record::Schema { header, data } if header.id != 0 => {
                    let schema =
                        SchemaDefinition { name: header.name, encoding: header.encoding, data: data.into_owned() };
                    match self.schemas.entry(header.id) {
                        Entry::Occupied(entry) if *entry.get() == schema => {}
                        Entry::Occupied(_) => return Err(report_redefined("schema", header.id)),
                        Entry::Vacant(entry) => {
                            self.definition_bytes += body.len();
                            entry.insert(schema);
                        }
                    }
                }
                Record::Channel(record) => {
                    let schema = self.schemas.get(&record.schema_id).cloned();
                    if schema.is_none() && record.schema_id != 0 {
                        return Err(report_undefined("schema", record.schema_id));
                    }
                    let byte_count = body.len() + schema.as_ref().map_or(0, |schema| schema.data.len());
                    let schema =
                        ChannelSchema { message_encoding: record.message_encoding, metadata: record.metadata, schema };
                    match self.channels.entry(record.id) {
                        Entry::Occupied(entry) if entry.get().topic == record.topic && entry.get().schema == schema => {
                        }
                        Entry::Occupied(_) => return Err(report_redefined("channel", record.id)),
                        Entry::Vacant(entry) => {
                            self.definition_bytes += byte_count;
                            entry.insert(Arc::new(Channel::new(record.topic, schema)));
                        }
                    }
                }
                Record::Message { header, data } => {
                    let id = header.channel_id;
                    let channel = self.channels.get(&id).ok_or_else(|| report_undefined("channel", id))?;
                    *self.message_counts.entry(id).or_default() += 1;
                    return Ok(Some(Message {
                        channel: channel.clone(),
                        times: OriginalTimes { log_time: header.log_time, publish_time: header.publish_time },
                        payload: data.into_owned(),
                    }));
                }
                Record::Statistics(statistics) => check_statistics(statistics, &self.message_counts)?,
                _ => {}
            }
            if self.definition_bytes > MAX_DEFINITION_BYTES {
                let text = format!("the schemas and channels exceed limit_bytes={MAX_DEFINITION_BYTES}");
                return Err(McapDamage::InvalidRecord(text));
            }
        }
        Ok(None)
    }
}

/// Checks that the strings of a definition fit in it, because `mcap` reserves the length that each declares.
fn check_string_lengths(opcode: u8, body: &[u8]) -> Result<(), FormatError> {
    let (mut reader, id_bytes) = match opcode {
        op::SCHEMA => (Reader::new("schema", body), 2),
        op::CHANNEL => (Reader::new("channel", body), 4),
        _ => return Ok(()),
    };
    reader.read_bytes(id_bytes)?;
    read_prefixed_bytes(&mut reader)?;
    read_prefixed_bytes(&mut reader)?;
    let mut metadata = Reader::new("channel metadata", read_prefixed_bytes(&mut reader)?);
    while opcode == op::CHANNEL && !metadata.get_remaining().is_empty() {
        read_prefixed_bytes(&mut metadata)?;
        read_prefixed_bytes(&mut metadata)?;
    }
    Ok(())
}

fn check_statistics(statistics: Statistics, actual_counts: &BTreeMap<u16, u64>) -> Result<(), McapDamage> {
    let channel_counts = statistics.channel_message_counts.into_iter().map(|(id, expected)| {
        (format!("messages of channel id={id}"), expected, actual_counts.get(&id).copied().unwrap_or_default())
    });
    let total_count = ("messages".into(), statistics.message_count, actual_counts.values().sum());
    match [total_count].into_iter().chain(channel_counts).find(|(_, expected, actual)| expected != actual) {
        Some((subject, expected, actual)) => {
            Err(McapDamage::Unlocated(format!("its statistics count {expected} {subject}, but it has {actual}")))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests;
