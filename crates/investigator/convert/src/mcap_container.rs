//! The records and indexes of an MCAP file. `mcap::Writer` cannot append a chunk that another thread compressed.

use std::collections::{BTreeMap, HashMap};

use binrw::BinWrite;
use binrw::io::NoSeek;
use cbb_format::ChannelSchema;
use mcap::records::{self, MessageHeader, op};
use mcap::{MAGIC, McapError, McapResult};

const COMPRESSION: &str = "zstd";
const COMPRESSION_LEVEL: i32 = 1;
/// The size of a record's opcode and length.
const PREFIX_BYTES: usize = 9;
/// The size of a message record without its payload.
const MESSAGE_OVERHEAD_BYTES: usize = PREFIX_BYTES + 22;

/// Appends a record whose content is `fields` and then `data`.
fn write_record(output: &mut Vec<u8>, opcode: u8, fields: &impl for<'a> BinWrite<Args<'a> = ()>, data: &[u8]) {
    let start = output.len();
    output.extend_from_slice(&[opcode; PREFIX_BYTES]);
    fields.write_le(&mut NoSeek::new(&mut *output)).expect("writing to a Vec cannot fail");
    output.extend_from_slice(data);
    let length = (output.len() - start - PREFIX_BYTES) as u64;
    output[start + 1..start + PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Assigns the ids of schemas and channels, which start at 1.
#[derive(Default)]
pub(crate) struct ChannelRegistry {
    /// The keys are records with the id 0.
    schema_ids: HashMap<Vec<u8>, u16>,
    channel_ids: HashMap<Vec<u8>, u16>,
}

/// Schema records and channel records.
#[derive(Default)]
pub(crate) struct Definitions {
    schemas: Vec<u8>,
    channels: Vec<u8>,
}

impl ChannelRegistry {
    /// Returns the id of `channel` on `topic`, and appends the records that are new to `definitions`.
    pub fn assign_id(&mut self, topic: &str, channel: ChannelSchema, definitions: &mut Definitions) -> McapResult<u16> {
        let (ChannelSchema { message_encoding, metadata, schema }, mut schema_id) = (channel, 0);
        if let Some(schema) = schema {
            let (header, mut record) =
                (records::SchemaHeader { id: 0, name: schema.name, encoding: schema.encoding }, vec![]);
            write_record(&mut record, op::SCHEMA, &(header, schema.data.len() as u32), &schema.data);
            schema_id = intern_record(&mut self.schema_ids, record, &mut definitions.schemas)
                .ok_or(McapError::TooManySchemas)?;
        }
        let (channel, mut record) =
            (records::Channel { id: 0, schema_id, topic: topic.into(), message_encoding, metadata }, vec![]);
        write_record(&mut record, op::CHANNEL, &channel, &[]);
        intern_record(&mut self.channel_ids, record, &mut definitions.channels).ok_or(McapError::TooManyChannels)
    }
}

/// Returns the id of `record`, or `None` if no id is free. A new record is appended to `output`, with its id as its first field.
fn intern_record(ids: &mut HashMap<Vec<u8>, u16>, record: Vec<u8>, output: &mut Vec<u8>) -> Option<u16> {
    if let Some(&id) = ids.get(&record) {
        return Some(id);
    }
    let id = u16::try_from(ids.len() + 1).ok()?;
    output.extend([&record[..PREFIX_BYTES], &id.to_le_bytes(), &record[PREFIX_BYTES + 2..]].concat());
    ids.insert(record, id);
    Some(id)
}

/// A compressed chunk and its message indexes.
pub(crate) struct Chunk {
    bytes: Vec<u8>,
    /// Its offsets are relative to `bytes`.
    index: records::ChunkIndex,
    message_counts: Vec<(u16, u64)>,
    definitions: Definitions,
}

impl Chunk {
    /// Encodes `definitions` and then `messages`, whose log times must ascend and whose payloads total `payload_bytes`.
    pub fn compress<'a>(
        definitions: Definitions,
        messages: impl ExactSizeIterator<Item = (MessageHeader, &'a [u8])>,
        payload_bytes: usize,
    ) -> McapResult<Self> {
        let mut content = [&definitions.schemas[..], &definitions.channels].concat();
        content.reserve(messages.len() * MESSAGE_OVERHEAD_BYTES + payload_bytes);
        let (mut entries, mut start_time, mut end_time) = (BTreeMap::<u16, Vec<[[u8; 8]; 2]>>::new(), None, 0);
        for (header, payload) in messages {
            let entry = [header.log_time, content.len() as u64].map(u64::to_le_bytes);
            entries.entry(header.channel_id).or_default().push(entry);
            (start_time, end_time) = (start_time.or(Some(header.log_time)), header.log_time);
            write_record(&mut content, op::MESSAGE, &header, payload);
        }
        let compressed = zstd::bulk::compress(&content, COMPRESSION_LEVEL)?;
        let header = records::ChunkHeader {
            message_start_time: start_time.unwrap_or_default(),
            message_end_time: end_time,
            uncompressed_size: content.len() as u64,
            uncompressed_crc: crc32fast::hash(&content),
            compression: COMPRESSION.into(),
            compressed_size: compressed.len() as u64,
        };
        let mut bytes = Vec::new();
        write_record(&mut bytes, op::CHUNK, &header, &compressed);
        let (chunk_length, mut message_index_offsets) = (bytes.len() as u64, BTreeMap::new());
        for (&channel_id, entries) in &entries {
            message_index_offsets.insert(channel_id, bytes.len() as u64);
            let entries = entries.as_flattened().as_flattened();
            write_record(&mut bytes, op::MESSAGE_INDEX, &(channel_id, entries.len() as u32), entries);
        }
        let index = records::ChunkIndex {
            message_start_time: header.message_start_time,
            message_end_time: header.message_end_time,
            chunk_start_offset: 0,
            chunk_length,
            message_index_offsets,
            message_index_length: bytes.len() as u64 - chunk_length,
            compression: header.compression,
            compressed_size: header.compressed_size,
            uncompressed_size: header.uncompressed_size,
        };
        let message_counts = entries.iter().map(|(&id, entries)| (id, entries.len() as u64)).collect();
        Ok(Self { bytes, index, message_counts, definitions })
    }
}

/// Appends chunks and metadata, and collects the summary section.
#[derive(Default)]
pub(crate) struct Container {
    /// The bytes that follow those that were returned.
    output: Vec<u8>,
    returned_length: u64,
    data_crc: crc32fast::Hasher,
    statistics: records::Statistics,
    definitions: Definitions,
    chunk_indexes: Vec<u8>,
    metadata_indexes: Vec<u8>,
}

impl Container {
    pub fn new(profile: &str, library: &str) -> Self {
        let (mut output, header) =
            (MAGIC.to_vec(), records::Header { profile: profile.into(), library: library.into() });
        write_record(&mut output, op::HEADER, &header, &[]);
        Self { output, ..Self::default() }
    }

    fn get_offset(&self) -> u64 {
        self.returned_length + self.output.len() as u64
    }

    /// Appends a metadata record with one entry.
    pub fn append_metadata(&mut self, name: &str, key: &str, value: String) {
        let (offset, metadata) = (self.get_offset(), BTreeMap::from([(key.to_owned(), value)]));
        write_record(&mut self.output, op::METADATA, &records::Metadata { name: name.into(), metadata }, &[]);
        let index = records::MetadataIndex { offset, length: self.get_offset() - offset, name: name.into() };
        write_record(&mut self.metadata_indexes, op::METADATA_INDEX, &index, &[]);
        self.statistics.metadata_count += 1;
    }

    /// Appends `chunk`, whose log times must follow those of the previous chunk.
    pub fn append_chunk(&mut self, Chunk { bytes, mut index, message_counts, definitions }: Chunk) {
        index.chunk_start_offset = self.get_offset();
        index.message_index_offsets.values_mut().for_each(|offset| *offset += index.chunk_start_offset);
        write_record(&mut self.chunk_indexes, op::CHUNK_INDEX, &index, &[]);
        self.output.extend(bytes);
        self.definitions.schemas.extend(definitions.schemas);
        self.definitions.channels.extend(definitions.channels);
        let statistics = &mut self.statistics;
        if statistics.chunk_count == 0 {
            statistics.message_start_time = index.message_start_time;
        }
        statistics.message_end_time = index.message_end_time;
        statistics.chunk_count += 1;
        for (channel_id, count) in message_counts {
            *statistics.channel_message_counts.entry(channel_id).or_default() += count;
            statistics.message_count += count;
        }
    }

    /// Returns the next bytes of the file.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        self.data_crc.update(&self.output);
        self.returned_length = self.get_offset();
        std::mem::take(&mut self.output)
    }

    /// Returns the last bytes of the file, whose chunks define the ids of `registry`.
    pub fn finish(mut self, registry: &ChannelRegistry) -> Vec<u8> {
        self.data_crc.update(&self.output);
        let data_end = records::DataEnd { data_section_crc: self.data_crc.clone().finalize() };
        write_record(&mut self.output, op::DATA_END, &data_end, &[]);
        self.statistics.schema_count = registry.schema_ids.len() as u16;
        self.statistics.channel_count = registry.channel_ids.len() as u32;
        let (mut statistics, mut offsets) = (Vec::new(), Vec::new());
        write_record(&mut statistics, op::STATISTICS, &self.statistics, &[]);
        let (summary_start, summary_index) = (self.get_offset(), self.output.len());
        let Definitions { schemas, channels } = &self.definitions;
        for group in [schemas, channels, &statistics, &self.chunk_indexes, &self.metadata_indexes] {
            let Some(&group_opcode) = group.first() else { continue };
            let (group_start, group_length) = (self.get_offset(), group.len() as u64);
            let offset = records::SummaryOffset { group_opcode, group_start, group_length };
            write_record(&mut offsets, op::SUMMARY_OFFSET, &offset, &[]);
            self.output.extend_from_slice(group);
        }
        let footer = records::Footer { summary_start, summary_offset_start: self.get_offset(), summary_crc: 0 };
        self.output.extend(offsets);
        write_record(&mut self.output, op::FOOTER, &footer, &[]);
        // The summary's CRC covers the footer up to that field.
        self.output.truncate(self.output.len() - size_of::<u32>());
        let summary_crc = crc32fast::hash(&self.output[summary_index..]);
        [&self.output[..], &summary_crc.to_le_bytes(), MAGIC].concat()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use cbb_format::SchemaDefinition;

    use super::*;

    #[test]
    fn writes_the_messages_and_summary_of_the_library_writer() {
        let schema = SchemaDefinition { name: "Pose".into(), encoding: "ros2msg".into(), data: "int8 x".into() };
        let channel = ChannelSchema { message_encoding: "cdr".into(), schema: Some(schema), ..Default::default() };
        let (mut container, mut registry) = (Container::new("ros2", "cbb"), ChannelRegistry::default());
        let options = mcap::WriteOptions::new().profile("ros2").library("cbb").compression_threads(0);
        let mut library_writer = options.compression_level(1).create(Cursor::new(Vec::new())).unwrap();
        container.append_metadata("name", "key", "value".into());
        let metadata = BTreeMap::from([("key".into(), "value".into())]);
        library_writer.write_metadata(&records::Metadata { name: "name".into(), metadata }).unwrap();
        let mut file = Vec::new();
        for (log_time, topics) in [(10, ["/a", "/b", "/a"]), (20, ["/b", "/c", "/c"])] {
            let mut definitions = Definitions::default();
            let schema_id = library_writer.add_schema("Pose", "ros2msg", b"int8 x").unwrap();
            let ids = topics.map(|topic| registry.assign_id(topic, channel.clone(), &mut definitions).unwrap());
            let expected = topics.map(|topic| library_writer.add_channel(schema_id, topic, "cdr", &BTreeMap::new()));
            assert_eq!(ids, expected.map(Result::unwrap));
            let messages = [0, 1, 2].map(|index| {
                let log_time = log_time + index as u64;
                (MessageHeader { channel_id: ids[index], sequence: 7, log_time, publish_time: 5 }, &b"payload"[..])
            });
            messages.iter().for_each(|(header, data)| library_writer.write_to_known_channel(header, data).unwrap());
            library_writer.flush().unwrap();
            container.append_chunk(Chunk::compress(definitions, messages.into_iter(), 0).unwrap());
            file.extend(container.take_bytes());
        }
        file.extend(container.finish(&registry));
        let expected = library_writer.finish().unwrap();

        let summary = mcap::Summary::read(&file).unwrap().unwrap();
        assert_eq!((&summary.stats, &summary.channels), (&expected.stats, &expected.channels));
        assert_eq!(mcap::read::metadata(&file, &summary.metadata_indexes[0]).unwrap().metadata["key"], "value");
        let mut indexed = Vec::new();
        for chunk in &summary.chunk_indexes {
            for entry in summary.read_message_indexes(&file, chunk).unwrap().values().flatten() {
                indexed.push(summary.seek_message(&file, chunk, entry).unwrap());
            }
        }
        indexed.sort_by_key(|message| message.log_time);
        let library_file = library_writer.into_inner().into_inner();
        for bytes in [&file, &library_file] {
            assert_eq!(Vec::from_iter(mcap::MessageStream::new(bytes).unwrap().map(Result::unwrap)), indexed);
        }
        let options = mcap::sans_io::LinearReaderOptions::default()
            .with_validate_chunk_crcs(true)
            .with_validate_data_section_crc(true)
            .with_validate_summary_section_crc(true);
        let (mut reader, mut input) = (mcap::sans_io::LinearReader::new_with_options(options), &file[..]);
        while let Some(event) = reader.next_event() {
            if let mcap::sans_io::LinearReadEvent::ReadRequest(length) = event.unwrap() {
                let length = std::io::Read::read(&mut input, reader.insert(length)).unwrap();
                reader.notify_read(length);
            }
        }
    }

    #[test]
    fn refuses_more_channels_than_ids() {
        let (mut registry, mut definitions) = (ChannelRegistry::default(), Definitions::default());
        let mut assign_id = |index: u32| registry.assign_id(&index.to_string(), Default::default(), &mut definitions);
        assert!((1..=65_535).all(|index| u32::from(assign_id(index).unwrap()) == index));
        assert!(matches!(assign_id(65_536), Err(McapError::TooManyChannels)));
    }
}
