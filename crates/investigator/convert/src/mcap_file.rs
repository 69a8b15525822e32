//! MCAP with the recorded schemas, and log times in causal order.

mod poses;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use cbb_evidence::{Answer, Event, EventId, SchemaIndex};
use cbb_format::{ChannelSchema, OriginalTimes, Pose, SchemaDefinition};
use cbb_spill::SpillVec;
use mcap::records::MessageHeader;
use parking_lot::Mutex;

use self::poses::PoseMessage;
use crate::causal_time::assign_causal_times;
use crate::encoder::{COVERAGE_KEY, encode_coverage, get_coverage};
use crate::mcap_container::{ChannelRegistry, Chunk, Container, Definitions};
use crate::ros1_message::Ros1Converter;
use crate::ros2_profile::{TopicNames, Wrapper, describe_image_channel, is_ros2_channel, write_image_message};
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
    pose_channels: Vec<(PoseMessage, ChannelSchema)>,
    /// Of the payloads that are image files, in the `ros2` profile.
    image_channel: Option<ChannelSchema>,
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
    /// As a `CompressedImage`, beside the wrapped file.
    Image,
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
        let (mut channel_indexes, mut pose_indexes) = (HashMap::new(), HashMap::new());
        // A parked robot has only its last pose before the window.
        let last_poses =
            get_coverage(answer).filter(|_| positions.contains(&0)).into_iter().flat_map(|summary| &summary.last_poses);
        for last in last_poses {
            let actor = last.vehicle.as_deref().unwrap_or(&last.robot);
            self.append_pose(&mut part, &mut pose_indexes, (actor, last.pose), last.sequence, self.log_times[0]);
        }
        for position in positions {
            let event = answer.get_event(position);
            // A viewer could not show that a pose is in doubt.
            let is_trusted =
                || !(event.is_context() || event.is_forked() || event.is_unsealed() || event.is_after_revocation());
            if let Some(pose) = event.pose().filter(|_| is_trusted()) {
                let actor = event.get_vehicle().unwrap_or(event.robot());
                self.append_pose(
                    &mut part,
                    &mut pose_indexes,
                    (actor, pose),
                    event.sequence(),
                    self.log_times[position],
                );
            }
            let Some(payload) = payloads.read(&event)? else {
                part.redacted_count += 1;
                continue;
            };
            let (schema, start) = (self.find_schema(answer, &event), part.payloads.len());
            // No CDR message is empty, but the recorder omits a payload that exceeds its limit.
            let is_omitted = IS_ROS2
                && payload.is_empty()
                && schema.is_some_and(|(_, channel_schema)| channel_schema.converter.is_none());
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
            let (payload_end, log_time) = (part.payloads.len(), self.log_times[position]);
            let has_image = self.image_channel.is_some()
                && matches!(encoding, Encoding::Wrapped(_))
                && write_image_message(payload, event.robot(), log_time, &mut part.payloads);
            let image = has_image.then_some((Encoding::Image, payload_end..part.payloads.len()));
            let original_times = event.source().and_then(|source| OriginalTimes::split_source(source).1);
            let header = MessageHeader {
                channel_id: 0,
                sequence: event.sequence() as u32,
                log_time,
                publish_time: original_times.map_or(event.wall_time().max(0) as u64, |times| times.publish_time),
            };
            for (encoding, range) in [(encoding, start..payload_end)].into_iter().chain(image) {
                let labels = list_labels(&event).map(|(_, is_set)| is_set);
                let key = (event.id().track, event.event_type(), get_vehicle(&event), encoding, labels);
                let channel_index = *channel_indexes.entry(key).or_insert_with(|| {
                    let schema = schema.map(|(_, schema)| &schema.channel);
                    part.channels.push(self.describe_channel(&event, encoding, schema));
                    part.channels.len() - 1
                });
                part.messages.push((channel_index, header, range));
            }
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
                let channel =
                    payloads.read(&answer.get_event_by_id(id))?.and_then(|payload| ChannelSchema::decode(payload).ok());
                let schema = channel.and_then(|channel| match IS_ROS2 {
                    true => SchemaEntry::convert_to_ros2(channel, &mut types),
                    false => Some(SchemaEntry { channel, converter: None }),
                });
                self.schemas.insert(id, schema);
            }
        }
        // The recorded types keep their names if they differ from these.
        for message in PoseMessage::ALL.into_iter().filter(|_| IS_ROS2) {
            let entry = SchemaEntry::convert_to_ros2(message.describe_channel(), &mut types);
            self.pose_channels.extend(entry.map(|entry| (message, entry.channel)));
        }
        if IS_ROS2 {
            self.image_channel =
                SchemaEntry::convert_to_ros2(describe_image_channel(), &mut types).map(|image| image.channel);
        }
        topics
            .into_iter()
            .for_each(|(robot, name)| self.topic_names.lock().reserve_name(self.format_topic(robot, name)));
        Ok(())
    }

    /// Appends the messages of the pose of `actor` to `part`. `channel_indexes` has the part's channels of poses.
    fn append_pose<'a>(
        &self,
        part: &mut McapPart,
        channel_indexes: &mut HashMap<(PoseMessage, &'a str), usize>,
        (actor, pose): (&'a str, Pose),
        sequence: u64,
        time: u64,
    ) {
        for (message, channel) in &self.pose_channels {
            let channel_index = *channel_indexes.entry((*message, actor)).or_insert_with(|| {
                part.channels.push((message.format_topic(actor), channel.clone()));
                part.channels.len() - 1
            });
            let start = part.payloads.len();
            message.write_message(actor, pose, time, &mut part.payloads);
            let header = MessageHeader { channel_id: 0, sequence: sequence as u32, log_time: time, publish_time: time };
            part.messages.push((channel_index, header, start..part.payloads.len()));
        }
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
            Encoding::Image => self.image_channel.clone().unwrap_or_default(),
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
        let mut topic = self.format_topic(robot, event_type);
        if encoding == Encoding::Image {
            // `image_transport` names the compressed form of a topic in this way.
            topic.push_str("/compressed");
            channel.metadata.insert("cbb.derived".to_owned(), "image".to_owned());
        }
        (topic, channel)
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
