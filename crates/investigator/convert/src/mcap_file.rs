//! MCAP with the recorded schemas, and log times in causal order.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use cbb_evidence::{Answer, Event, EventId, SchemaIndex};
use cbb_format::{ChannelSchema, OriginalTimes, SchemaDefinition};
use cbb_spill::SpillVec;
use mcap::records::MessageHeader;
use parking_lot::Mutex;

use crate::causal_time::assign_causal_times;
use crate::encoder::{COVERAGE_KEY, encode_coverage};
use crate::mcap_container::{ChannelRegistry, Chunk, Container, Definitions};
use crate::ros1_message::Ros1Converter;
use crate::ros2_profile::{TopicNames, Wrapper, is_ros2_channel};
use crate::ros2_types::TypeRegistry;
use crate::{ExportError, FileEncoder};

/// Writes the `ros2` profile, in which every payload is CDR.
pub type McapEncoder = Encoder<true>;
/// Writes every payload, schema and type as recorded.
pub type RawMcapEncoder = Encoder<false>;

/// Writes indexed MCAP. A metadata record has the coverage.
#[derive(Default)]
pub struct Encoder<const IS_ROS2: bool> {
    /// One element per listed event.
    log_times: SpillVec<u64>,
    schema_index: SchemaIndex,
    /// The schema entries of the listed events. `None` is malformed or redacted.
    schemas: HashMap<EventId, Option<SchemaEntry>>,
    has_several_robots: bool,
    registry: Arc<Mutex<ChannelRegistry>>,
    /// Used in the `ros2` profile.
    topic_names: Mutex<TopicNames>,
}

/// A recorded schema in the form that the file has.
struct SchemaEntry {
    channel: ChannelSchema,
    converter: Option<Ros1Converter>,
}

impl SchemaEntry {
    /// Returns `None` if the payloads of `channel` have no ROS 2 form.
    fn convert_to_ros2(channel: ChannelSchema, types: &mut TypeRegistry) -> Option<Self> {
        let (converter, mut channel) = match is_ros2_channel(&channel) {
            true => (None, channel),
            false => Ros1Converter::parse_channel(&channel).map(|(converter, channel)| (Some(converter), channel))?,
        };
        channel.schema = Some(types.register_schema(channel.schema.take()?)?);
        Some(Self { channel, converter })
    }

    /// Appends the message to `output`, unless `payload` cannot be converted.
    fn write_message(&self, payload: &[u8], output: &mut Vec<u8>) -> bool {
        let Some(converter) = &self.converter else {
            output.extend_from_slice(payload);
            return true;
        };
        converter.write_message(payload, output)
    }
}

/// The file that messages are appended to.
pub struct McapWriter {
    container: Container,
    registry: Arc<Mutex<ChannelRegistry>>,
    redacted_count: usize,
}

/// The messages of one part, which become one chunk.
#[derive(Default)]
pub struct McapPart {
    /// The distinct channels of `messages`, each with its topic.
    channels: Vec<(String, ChannelSchema)>,
    /// For each message: its index in `channels`, its header without the channel, and its range in `payloads`.
    messages: Vec<(usize, MessageHeader, Range<usize>)>,
    payloads: Vec<u8>,
    /// Linking replaces `channels` with their ids, and the records of those that no earlier part has.
    channel_ids: Vec<u16>,
    definitions: Definitions,
    /// Compression replaces all of the above with this, unless there is no message.
    chunk: Option<Chunk>,
    redacted_count: usize,
}

/// How a message's payload is to be read.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Encoding {
    /// By this schema entry.
    Recorded(EventId),
    Json,
    Opaque,
    Wrapped(Wrapper),
}

impl<const IS_ROS2: bool> FileEncoder for Encoder<IS_ROS2> {
    type Part = McapPart;
    type Writer = McapWriter;
    const PART_BYTES: usize = 2 << 20;
    const NEEDS_LINKING: bool = true;

    fn start_file(answer: &Answer) -> Result<(Self, McapWriter), ExportError> {
        let mut robots = answer.events().map(|event| event.robot());
        let has_several_robots = robots.next().is_some_and(|first| robots.any(|robot| robot != first));
        let mut encoder = Self { has_several_robots, log_times: assign_causal_times(answer, 1), ..Self::default() };
        encoder.load_schemas(answer)?;

        let mut container =
            Container::new(if IS_ROS2 { "ros2" } else { "" }, concat!("cbb ", env!("CARGO_PKG_VERSION")));
        container.append_metadata(COVERAGE_KEY, "json", encode_coverage(answer));
        let registry = encoder.registry.clone();
        Ok((encoder, McapWriter { container, registry, redacted_count: 0 }))
    }

    fn encode_part(&self, answer: &Answer, positions: Range<usize>) -> Result<McapPart, ExportError> {
        let (mut part, mut payloads) = (McapPart::default(), answer.payload_reader());
        let mut channel_indexes = HashMap::new();
        for position in positions {
            let event = answer.get_event(position);
            let Some(payload) = payloads.read(&event)? else {
                part.redacted_count += 1;
                continue;
            };
            let (schema, start) = (self.find_schema(answer, &event), part.payloads.len());
            // No CDR message is empty, but the recorder omits a payload that exceeds its limit.
            let is_omitted = IS_ROS2 && payload.is_empty() && schema.is_some_and(|(_, it)| it.converter.is_none());
            let encoding = match schema {
                Some((id, schema)) if !is_omitted && schema.write_message(payload, &mut part.payloads) => {
                    Encoding::Recorded(id)
                }
                _ if IS_ROS2 => {
                    let wrapper = Wrapper::select(payload);
                    wrapper.write_message(payload, &mut part.payloads);
                    Encoding::Wrapped(wrapper)
                }
                _ => {
                    part.payloads.extend_from_slice(payload);
                    if is_json_object(payload) { Encoding::Json } else { Encoding::Opaque }
                }
            };
            let key = (
                event.id().track,
                event.event_type(),
                get_vehicle(&event),
                encoding,
                list_labels(&event).map(|(_, is_set)| is_set),
            );
            let channel_index = *channel_indexes.entry(key).or_insert_with(|| {
                part.channels.push(self.describe_channel(&event, encoding, schema.map(|(_, schema)| &schema.channel)));
                part.channels.len() - 1
            });
            let original_times = event.source().and_then(|source| OriginalTimes::split_source(source).1);
            let header = MessageHeader {
                channel_id: 0,
                sequence: event.sequence() as u32,
                log_time: self.log_times[position],
                publish_time: original_times.map_or(event.wall_time().max(0) as u64, |times| times.publish_time),
            };
            part.messages.push((channel_index, header, start..part.payloads.len()));
        }
        Ok(part)
    }

    fn link_part(&self, mut part: McapPart) -> Result<McapPart, ExportError> {
        let (mut registry, mut topic_names) = (self.registry.lock(), self.topic_names.lock());
        for (topic, channel) in part.channels.drain(..) {
            let topic = if IS_ROS2 { topic_names.assign_name(&topic, &channel) } else { &topic };
            part.channel_ids.push(registry.assign_id(topic, channel, &mut part.definitions)?);
        }
        Ok(part)
    }

    fn compress_part(part: McapPart) -> Result<McapPart, ExportError> {
        let McapPart { messages, payloads, channel_ids, definitions, redacted_count, .. } = part;
        let messages = messages.into_iter().map(|(channel_index, header, range)| {
            (MessageHeader { channel_id: channel_ids[channel_index], ..header }, &payloads[range])
        });
        let chunk = (messages.len() > 0).then(|| Chunk::compress(definitions, messages, payloads.len())).transpose()?;
        Ok(McapPart { chunk, redacted_count, ..McapPart::default() })
    }

    fn append_part(writer: &mut McapWriter, part: McapPart) -> Result<Vec<u8>, ExportError> {
        if let Some(chunk) = part.chunk {
            writer.container.append_chunk(chunk);
        }
        writer.redacted_count += part.redacted_count;
        Ok(writer.container.take_bytes())
    }

    fn finish_file(mut writer: McapWriter) -> Result<Vec<u8>, ExportError> {
        if writer.redacted_count > 0 {
            writer.container.append_metadata("cbb.redaction", "omitted_event_count", writer.redacted_count.to_string());
        }
        Ok(writer.container.finish(&writer.registry.lock()))
    }
}

impl<const IS_ROS2: bool> Encoder<IS_ROS2> {
    /// Reads the schemas that the listed events have, and reserves their topics.
    fn load_schemas(&mut self, answer: &Answer) -> Result<(), ExportError> {
        let (mut payloads, mut types, mut topics) = (answer.payload_reader(), TypeRegistry::default(), BTreeSet::new());
        for wrapper in [Wrapper::String, Wrapper::ByteArray] {
            SchemaEntry::convert_to_ros2(wrapper.describe_channel(), &mut types);
        }
        self.schema_index = SchemaIndex::new(answer);
        for event in answer.events() {
            topics.insert((event.robot(), event.event_type()));
            if let Some(id) = self.schema_index.find_entry(answer, &event).filter(|id| !self.schemas.contains_key(id)) {
                let channel = payloads.read(&answer.get_event_by_id(id))?.and_then(|it| ChannelSchema::decode(it).ok());
                let schema = channel.and_then(|channel| match IS_ROS2 {
                    true => SchemaEntry::convert_to_ros2(channel, &mut types),
                    false => Some(SchemaEntry { channel, converter: None }),
                });
                self.schemas.insert(id, schema);
            }
        }
        topics
            .into_iter()
            .for_each(|(robot, name)| self.topic_names.lock().reserve_name(self.format_topic(robot, name)));
        Ok(())
    }

    /// Returns the schema that is in force for `event`, with the id of its entry.
    fn find_schema(&self, answer: &Answer, event: &Event<'_>) -> Option<(EventId, &SchemaEntry)> {
        let id = self.schema_index.find_entry(answer, event)?;
        Some((id, self.schemas.get(&id)?.as_ref()?))
    }

    fn format_topic(&self, robot: &str, event_type: &str) -> String {
        match self.has_several_robots {
            true => format!("/{robot}/{}", event_type.strip_prefix('/').unwrap_or(event_type)),
            false => event_type.to_owned(),
        }
    }

    fn describe_channel(
        &self,
        event: &Event<'_>,
        encoding: Encoding,
        schema: Option<&ChannelSchema>,
    ) -> (String, ChannelSchema) {
        let mut channel = match encoding {
            Encoding::Wrapped(wrapper) => wrapper.describe_channel(),
            Encoding::Json => {
                let (name, encoding, data) = ("Object".into(), "jsonschema".into(), r#"{"type": "object"}"#.into());
                let schema = Some(SchemaDefinition { name, encoding, data });
                ChannelSchema { message_encoding: "json".into(), schema, ..ChannelSchema::default() }
            }
            Encoding::Recorded(_) | Encoding::Opaque => schema.cloned().unwrap_or_default(),
        };
        let (robot, event_type) = (event.robot(), event.event_type());
        let labels = list_labels(event).into_iter().filter(|(_, is_set)| *is_set).map(|(name, _)| (name, "true"));
        let metadata = [("cbb.robot", robot), ("cbb.type", event_type)].into_iter().chain(labels);
        let metadata = metadata.chain(get_vehicle(event).map(|vehicle| ("cbb.subject", vehicle)));
        // A recording that was exported before has these keys, and they describe its earlier events.
        channel.metadata.retain(|key, _| !key.starts_with("cbb."));
        channel.metadata.extend(metadata.map(|(key, value)| (key.to_owned(), value.to_owned())));
        (self.format_topic(robot, event_type), channel)
    }
}

/// Returns the vehicle of a VDA 5050 bridge's event. Other subjects can be too many for a channel each.
fn get_vehicle<'a>(event: &Event<'a>) -> Option<&'a str> {
    event.subjects().next().filter(|_| event.event_type().starts_with("vda5050."))
}

/// Returns the channel metadata keys that qualify an event's authenticity, and whether each applies.
fn list_labels(event: &Event<'_>) -> [(&'static str, bool); 5] {
    [
        ("cbb.observed", event.header().flags.observed),
        ("cbb.unsealed", event.is_unsealed()),
        ("cbb.after_revocation", event.is_after_revocation()),
        ("cbb.forked", event.is_forked()),
        ("cbb.unsaved", !event.is_saved()),
    ]
}

fn is_json_object(payload: &[u8]) -> bool {
    payload.trim_ascii_start().starts_with(b"{")
        && str::from_utf8(payload).is_ok_and(|text| serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok())
}
