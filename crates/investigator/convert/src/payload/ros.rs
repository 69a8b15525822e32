//! Finds fields in ROS 1 and ROS 2 messages. It skips every other field, and an array of numbers in constant time.

use std::collections::HashMap;
use std::fmt::Write;

use cbb_format::ChannelSchema;

use super::{FieldPath, FieldValues};
use crate::ros2_types::{MAX_TYPE_DEPTH, convert_idl, parse_sections, shorten_name};

/// The definitions that a schema may omit. The first two are primitive types of ROS 1.
const BUILTIN_TYPES: &str = "MSG: ros1/time\nuint32 secs\nuint32 nsecs\nMSG: ros1/duration\nint32 secs\nint32 nsecs\n\
MSG: builtin_interfaces/Time\nint32 sec\nuint32 nanosec\nMSG: builtin_interfaces/Duration\nint32 sec\nuint32 nanosec";
/// An empty ROS 1 message takes no bytes, so the length of a payload does not bound the number of its values.
const MAX_VALUES_PER_BYTE: usize = 2 * MAX_TYPE_DEPTH;
const MIN_VALUE_LIMIT: usize = 4096;
/// A CDR payload is padded to a multiple of four bytes.
const MAX_PADDING_BYTES: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Element {
    Bool,
    /// Each of these three has its size in bytes.
    Signed(usize),
    Unsigned(usize),
    Float(usize),
    String,
    /// An index of `RosDefinition::messages`.
    Message(usize),
}

#[derive(Clone, Copy, Debug)]
enum Shape {
    Scalar,
    Array(usize),
    /// An array with a length prefix.
    Sequence,
}

#[derive(Debug)]
struct Field {
    name: String,
    element: Element,
    shape: Shape,
}

/// The fields of a message type and of its dependencies.
#[derive(Debug)]
pub struct RosDefinition {
    /// Whether messages are CDR, as in ROS 2.
    is_cdr: bool,
    /// Each type follows its dependencies, so the last is the channel's.
    messages: Vec<Vec<Field>>,
}

/// The type, the bounds and the name of each field of each message type.
type Declarations<'a> = HashMap<String, Vec<(&'a str, &'a str, &'a str)>>;

impl RosDefinition {
    /// Returns `None` unless `channel` has a valid `ros1msg`, `ros2msg` or `ros2idl` definition without a `wstring`.
    pub(super) fn parse(channel: &ChannelSchema) -> Option<Self> {
        let (schema, is_cdr) = (channel.schema.as_ref()?, channel.message_encoding == "cdr");
        let text = String::from_utf8_lossy(&schema.data);
        let text = match (&*schema.encoding, is_cdr) {
            ("ros1msg", false) | ("ros2msg", true) => text,
            ("ros2idl", true) => convert_idl(&text)?.into(),
            _ => return None,
        };
        let root = shorten_name(&schema.name).unwrap_or_else(|| schema.name.clone());
        let mut declarations = Declarations::new();
        for (name, members) in parse_sections("", BUILTIN_TYPES)?.into_iter().chain(parse_sections(&root, &text)?) {
            let fields = members.iter().filter(|member| !member.value.starts_with('='));
            declarations.insert(name, fields.map(|field| (field.base_type, field.bounds, field.name)).collect());
        }
        let mut definition = Self { is_cdr, messages: Vec::new() };
        definition.add_message(&root, &declarations, &mut HashMap::new(), 0)?;
        Some(definition)
    }

    /// Adds the type `name` and its dependencies, unless `indexes` has them. Returns the index of that type.
    fn add_message(
        &mut self,
        name: &str,
        declarations: &Declarations<'_>,
        indexes: &mut HashMap<String, usize>,
        depth: usize,
    ) -> Option<usize> {
        if let Some(&index) = indexes.get(name) {
            return Some(index);
        }
        let (package, mut fields) = (name.split('/').next().filter(|_| depth < MAX_TYPE_DEPTH)?, Vec::new());
        for &(base_type, bounds, field_name) in declarations.get(name)? {
            let element = match base_type {
                "bool" => Element::Bool,
                "byte" if !self.is_cdr => Element::Signed(1),
                "byte" | "char" => Element::Unsigned(1),
                "string" => Element::String,
                "int8" | "int16" | "int32" | "int64" => Element::Signed(base_type[3..].parse::<usize>().ok()? / 8),
                "uint8" | "uint16" | "uint32" | "uint64" => {
                    Element::Unsigned(base_type[4..].parse::<usize>().ok()? / 8)
                }
                "float32" | "float64" => Element::Float(base_type[5..].parse::<usize>().ok()? / 8),
                _ => {
                    let full_name = match base_type {
                        "time" | "duration" => format!("ros1/{base_type}"),
                        "Header" if !self.is_cdr => "std_msgs/Header".to_owned(),
                        _ => shorten_name(base_type).unwrap_or_else(|| format!("{package}/{base_type}")),
                    };
                    Element::Message(self.add_message(&full_name, declarations, indexes, depth + 1)?)
                }
            };
            let shape = match bounds.split_once('[').and_then(|(_, length)| length.strip_suffix(']')) {
                None => Shape::Scalar,
                Some(length) if length.is_empty() || length.starts_with("<=") => Shape::Sequence,
                Some(length) => Shape::Array(length.parse().ok()?),
            };
            fields.push(Field { name: field_name.to_owned(), element, shape });
        }
        indexes.insert(name.to_owned(), self.messages.len());
        self.messages.push(fields);
        Some(self.messages.len() - 1)
    }

    pub(super) fn read_fields(&self, payload: &[u8], paths: &[&FieldPath]) -> Option<FieldValues<'static>> {
        let (body, is_big_endian) = match (self.is_cdr, payload) {
            (false, _) => (payload, false),
            (true, [0, byte_order @ (0 | 1), _, _, body @ ..]) => (body, *byte_order == 0),
            (true, _) => return None,
        };
        let value_limit = MIN_VALUE_LIMIT + MAX_VALUES_PER_BYTE * body.len();
        let start = Reader { definition: self, body, offset: 0, is_big_endian, value_limit };
        let (root, mut reader) = (Element::Message(self.messages.len() - 1), start);
        reader.skip_value(root, Shape::Scalar)?;
        if body.len() - reader.offset > if self.is_cdr { MAX_PADDING_BYTES } else { 0 } {
            return None;
        }
        let read_field = |path: &&FieldPath| {
            let (mut reader, mut json) = (start, String::new());
            let find_child = |(element, shape), key: &String| reader.find_child(element, shape, key);
            let (element, shape) = path.get_keys().iter().try_fold((root, Shape::Scalar), find_child)?;
            reader.write_value(element, shape, &mut json).map(|()| json.into())
        };
        Some(paths.iter().map(read_field).collect())
    }
}

/// A position in a message. Each method returns `None` if the message is too short.
#[derive(Clone, Copy)]
struct Reader<'a> {
    definition: &'a RosDefinition,
    body: &'a [u8],
    offset: usize,
    is_big_endian: bool,
    /// The number of values that may still be visited.
    value_limit: usize,
}

impl<'a> Reader<'a> {
    /// Returns the next `count` values of `size` bytes. CDR aligns them, unless there are none.
    fn read_bytes(&mut self, size: usize, count: usize) -> Option<&'a [u8]> {
        let start = if self.definition.is_cdr && count > 0 { self.offset.next_multiple_of(size) } else { self.offset };
        self.offset = start.checked_add(size.checked_mul(count)?)?;
        self.body.get(start..self.offset)
    }

    fn read_integer(&mut self, size: usize) -> Option<u64> {
        let (bytes, append_byte) = (self.read_bytes(size, 1)?.iter(), |value, byte: &u8| value << 8 | u64::from(*byte));
        Some(if self.is_big_endian { bytes.fold(0, append_byte) } else { bytes.rfold(0, append_byte) })
    }

    fn read_string(&mut self) -> Option<&'a [u8]> {
        let length = self.read_integer(4)? as usize;
        let bytes = self.read_bytes(1, length)?;
        Some(bytes.strip_suffix(&[0]).filter(|_| self.definition.is_cdr).unwrap_or(bytes))
    }

    fn read_count(&mut self, shape: Shape) -> Option<usize> {
        match shape {
            Shape::Scalar => Some(1),
            Shape::Array(count) => Some(count),
            Shape::Sequence => Some(self.read_integer(4)? as usize),
        }
    }

    /// Starts the message of type `index`, and returns its fields. ROS 2 gives an empty message one byte.
    fn enter_message(&mut self, index: usize) -> Option<&'a [Field]> {
        let fields = &self.definition.messages[index];
        self.value_limit = self.value_limit.checked_sub(1 + fields.len())?;
        self.read_bytes(1, usize::from(fields.is_empty() && self.definition.is_cdr)).map(|_| &fields[..])
    }

    fn skip_value(&mut self, element: Element, shape: Shape) -> Option<()> {
        let count = self.read_count(shape)?;
        match element {
            Element::Bool => self.read_bytes(1, count).map(drop),
            Element::Signed(size) | Element::Unsigned(size) | Element::Float(size) => {
                self.read_bytes(size, count).map(drop)
            }
            Element::String => (0..count).try_for_each(|_| self.read_string().map(drop)),
            Element::Message(index) => (0..count).try_for_each(|_| {
                self.enter_message(index)?.iter().try_for_each(|field| self.skip_value(field.element, field.shape))
            }),
        }
    }

    /// Advances from the start of a value to that of its field or element `key`, and returns the type of that child.
    fn find_child(&mut self, element: Element, shape: Shape, key: &str) -> Option<(Element, Shape)> {
        match (element, shape) {
            (Element::Message(index), Shape::Scalar) => {
                for field in self.enter_message(index)? {
                    if field.name == key {
                        return Some((field.element, field.shape));
                    }
                    self.skip_value(field.element, field.shape)?;
                }
                None
            }
            (_, Shape::Scalar) => None,
            _ => {
                let count = self.read_count(shape)?;
                let index = key.parse().ok().filter(|index| *index < count)?;
                self.skip_value(element, Shape::Array(index)).map(|()| (element, Shape::Scalar))
            }
        }
    }

    fn write_value(&mut self, element: Element, shape: Shape, json: &mut String) -> Option<()> {
        if !matches!(shape, Shape::Scalar) {
            json.push('[');
            for index in 0..self.read_count(shape)? {
                json.extend((index > 0).then_some(','));
                self.write_value(element, Shape::Scalar, json)?;
            }
            return json.write_char(']').ok();
        }
        match element {
            Element::Bool => write!(json, "{}", self.read_integer(1)? != 0).ok(),
            Element::Unsigned(size) => write!(json, "{}", self.read_integer(size)?).ok(),
            Element::Signed(size) => {
                let unused_bits = 64 - 8 * size;
                write!(json, "{}", (self.read_integer(size)? << unused_bits) as i64 >> unused_bits).ok()
            }
            Element::Float(4) => write_float(f32::from_bits(self.read_integer(4)? as u32), json),
            Element::Float(_) => write_float(f64::from_bits(self.read_integer(8)?), json),
            Element::String => {
                json.write_str(&serde_json::to_string(&String::from_utf8_lossy(self.read_string()?)).ok()?).ok()
            }
            Element::Message(index) => {
                json.push('{');
                for (field_index, field) in self.enter_message(index)?.iter().enumerate() {
                    write!(json, "{}\"{}\":", if field_index > 0 { "," } else { "" }, field.name).ok()?;
                    self.write_value(field.element, field.shape, json)?;
                }
                json.write_char('}').ok()
            }
        }
    }
}

/// Appends the shortest decimal that identifies `value` in its own type, so that a `float32` of 0.1 equals `0.1`.
fn write_float(value: impl Copy + Into<f64> + std::fmt::Debug, json: &mut String) -> Option<()> {
    match value.into() {
        f64::INFINITY => json.write_str("Infinity").ok(),
        f64::NEG_INFINITY => json.write_str("-Infinity").ok(),
        _ => write!(json, "{value:?}").ok(),
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::SchemaDefinition;

    use super::*;
    use crate::ros1_message::Ros1Converter;

    const DEFINITION: &str = "Header header\nint8 MODE=3\nint16 level # comment\nPoint[] points\nfloat32[2] ranges\nbool ok\n\
        MSG: std_msgs/Header\nuint32 seq\ntime stamp\nstring frame_id\nMSG: a/Point\nfloat64 x\nuint8[] tags";

    fn create_channel(message_encoding: &str, encoding: &str, text: &str) -> ChannelSchema {
        let schema = Some(SchemaDefinition { name: "a/B".into(), encoding: encoding.into(), data: text.into() });
        ChannelSchema { message_encoding: message_encoding.into(), schema, ..Default::default() }
    }

    /// Returns the values of the space-separated `paths`, joined by spaces, with `-` for an absent one.
    fn read_paths(channel: &ChannelSchema, payload: &[u8], paths: &str) -> Option<String> {
        let paths = Vec::from_iter(paths.split(' ').map(|path| FieldPath::parse(path).unwrap()));
        let values = RosDefinition::parse(channel)?.read_fields(payload, &Vec::from_iter(&paths))?;
        Some(Vec::from_iter(values.iter().map(|value| value.as_deref().unwrap_or("-"))).join(" "))
    }

    fn encode_ros1_message() -> Vec<u8> {
        let header = [&[7, 0, 0, 0, 9, 0, 0, 0, 5, 0, 0, 0, 3, 0, 0, 0][..], b"a\"b"].concat();
        let points = [&[2, 0, 0, 0][..], &1.5_f64.to_le_bytes(), &[0; 4], &f64::NAN.to_le_bytes(), &[1, 0, 0, 0, 200]];
        let ranges = [0.1, f32::INFINITY].map(f32::to_le_bytes).concat();
        [header, (-2_i16).to_le_bytes().into(), points.concat(), ranges, vec![1]].concat()
    }

    #[test]
    fn reads_the_same_fields_of_a_ros_1_message_and_of_its_ros_2_form() {
        let (channel, payload) = (create_channel("ros1", "ros1msg", DEFINITION), encode_ros1_message());
        let ((converter, cdr_channel), mut cdr_payload) = (Ros1Converter::parse_channel(&channel).unwrap(), Vec::new());
        assert!(converter.write_message(&payload, &mut cdr_payload));
        let paths = "header.frame_id level points.0.x points.1 points.2 ranges ranges.0 ok MODE level.0";
        let expected = r#""a\"b" -2 1.5 {"x":NaN,"tags":[200]} - [0.1,Infinity] 0.1 true - -"#;
        assert_eq!(read_paths(&channel, &payload, paths).unwrap(), expected);
        assert_eq!(read_paths(&cdr_channel, &cdr_payload, paths).unwrap(), expected);
        assert_eq!(read_paths(&channel, &payload, "header.stamp").unwrap(), r#"{"secs":9,"nsecs":5}"#);
        assert_eq!(read_paths(&cdr_channel, &cdr_payload, "header.stamp.nanosec").unwrap(), "5");
    }

    #[test]
    fn reads_big_endian_cdr_by_an_idl_definition() {
        let file = "IDL: a/msg/B\nmodule a { module msg { struct B { octet a; sequence<double, 3> b; }; }; };";
        let channel = create_channel("cdr", "ros2idl", &format!("{:=<80}\n{file}", ""));
        let payload = [&[0, 0, 0, 0, 255, 0, 0, 0, 0, 0, 0, 1][..], &2.5_f64.to_be_bytes()].concat();
        assert_eq!(read_paths(&channel, &payload, "a b").unwrap(), "255 [2.5]");
    }

    #[test]
    fn rejects_a_payload_that_does_not_match_its_definition() {
        let (channel, payload) = (create_channel("ros1", "ros1msg", DEFINITION), encode_ros1_message());
        for length in 0..payload.len() {
            assert_eq!(read_paths(&channel, &payload[..length], "header.seq"), None, "length={length}");
        }
        assert_eq!(read_paths(&channel, &[payload, vec![0]].concat(), "header.seq"), None);
        for definition in ["Empty[] a\nMSG: a/Empty", "B a", "Missing a", "wstring a"] {
            assert_eq!(
                read_paths(&create_channel("ros1", "ros1msg", definition), &[0xff; 4], "a"),
                None,
                "{definition}"
            );
        }
    }
}
