//! Converts ROS 1 messages and their definitions to ROS 2.

use std::collections::{HashMap, HashSet};

use cbb_format::{ChannelSchema, SchemaDefinition};

use crate::ros2_profile::CDR_HEADER;
use crate::ros2_types::MAX_TYPE_DEPTH;

/// Alignment and empty messages make CDR longer than its input. A longer result is abandoned.
const MAX_GROWTH_FACTOR: usize = 8;
/// The ROS 2 types that have the layout of ROS 1's `time` and `duration`.
const TIME_TYPES: [(&str, &str); 2] =
    [("time", "builtin_interfaces/Time"), ("duration", "builtin_interfaces/Duration")];
const TIME_DEFINITION: &str = "int32 sec\nuint32 nanosec";

enum Element {
    /// A number of this many bytes.
    Number(usize),
    String,
    /// The `seq` of `std_msgs/Header`, which ROS 2 lacks.
    HeaderSequence,
    /// An index of `Ros1Converter::messages`.
    Message(usize),
}

struct Field {
    element: Element,
    /// `None` for a length prefix. A field that is no array has the count 1.
    count: Option<usize>,
}

/// The fields of a message type and of its dependencies.
pub(crate) struct Ros1Converter {
    /// Each type follows its dependencies, so the last is the channel's.
    messages: Vec<Vec<Field>>,
}

impl Ros1Converter {
    /// Returns the converter and the ROS 2 form of `channel`, or `None` unless it has a valid ROS 1 definition.
    pub(crate) fn parse_channel(channel: &ChannelSchema) -> Option<(Self, ChannelSchema)> {
        let schema = channel.schema.as_ref().filter(|schema| schema.encoding == "ros1msg")?;
        let (package, name) = schema.name.split_once('/').filter(|_| channel.message_encoding == "ros1")?;
        let mut parser = DefinitionParser::default();
        let mut section = schema.name.as_str();
        parser.sections.extend(TIME_TYPES.map(|(_, name)| (name, TIME_DEFINITION.lines().collect())));
        parser.sections.insert(section, Vec::new());
        for line in str::from_utf8(&schema.data).ok()?.lines() {
            let line = line.split('#').next()?.trim();
            if let Some(name) = line.strip_prefix("MSG:") {
                section = name.trim();
                parser.sections.insert(section, Vec::new());
            } else if !line.is_empty() && !line.starts_with('=') {
                parser.sections.get_mut(section)?.push(line);
            }
        }
        parser.parse_type(&schema.name, 0)?;

        let (_, mut definition) = parser.definitions.pop()?;
        for (name, fields) in parser.definitions {
            definition += &format!("{:=<80}\nMSG: {name}\n{fields}", "");
        }
        let (name, encoding) = (format!("{package}/msg/{name}"), "ros2msg".into());
        let schema = Some(SchemaDefinition { name, encoding, data: definition.into() });
        let channel = ChannelSchema { message_encoding: "cdr".into(), metadata: channel.metadata.clone(), schema };
        Some((Self { messages: parser.messages }, channel))
    }

    /// Appends `payload` to `output` as little-endian CDR. Appends nothing and returns `false` if it does not match the definition.
    pub(crate) fn write_message(&self, payload: &[u8], output: &mut Vec<u8>) -> bool {
        let start = output.len();
        output.extend_from_slice(&CDR_HEADER);
        let (origin, max_length) = (output.len(), MAX_GROWTH_FACTOR * (payload.len() + 32));
        let mut cursor = Cursor { input: payload, output, origin, max_length };
        let is_valid = self.convert_fields(self.messages.len() - 1, &mut cursor).is_some() && cursor.input.is_empty();
        if !is_valid {
            output.truncate(start);
        }
        is_valid
    }

    fn convert_fields(&self, message_index: usize, cursor: &mut Cursor<'_>) -> Option<()> {
        let fields = &self.messages[message_index];
        if fields.is_empty() {
            // ROS 2 gives an empty message one byte.
            return cursor.write_aligned(&[0], 1);
        }
        for Field { element, count } in fields {
            let count = count.or_else(|| cursor.copy_length(0))?;
            match *element {
                Element::Number(_) if count == 0 => {}
                Element::Number(size) => {
                    let bytes = cursor.input.split_off(..size.checked_mul(count)?)?;
                    cursor.write_aligned(bytes, size)?;
                }
                Element::String => (0..count).try_for_each(|_| cursor.copy_string())?,
                Element::HeaderSequence => cursor.input = cursor.input.get(4..)?,
                Element::Message(index) => (0..count).try_for_each(|_| self.convert_fields(index, cursor))?,
            }
        }
        Some(())
    }
}

struct Cursor<'a> {
    input: &'a [u8],
    output: &'a mut Vec<u8>,
    /// The offset in `output` that alignment is relative to.
    origin: usize,
    max_length: usize,
}

impl Cursor<'_> {
    fn write_aligned(&mut self, bytes: &[u8], alignment: usize) -> Option<()> {
        let offset = (self.output.len() - self.origin).next_multiple_of(alignment);
        self.output.resize(self.origin + offset, 0);
        (offset + bytes.len() <= self.max_length).then(|| self.output.extend_from_slice(bytes))
    }

    /// Returns the next length prefix, and writes it plus `increment`.
    fn copy_length(&mut self, increment: u32) -> Option<usize> {
        let length = u32::from_le_bytes(self.input.split_off(..4)?.try_into().ok()?);
        self.write_aligned(&length.checked_add(increment)?.to_le_bytes(), 4)?;
        Some(length as usize)
    }

    fn copy_string(&mut self) -> Option<()> {
        let length = self.copy_length(1)?;
        let text = self.input.split_off(..length).filter(|text| str::from_utf8(text).is_ok() && !text.contains(&0))?;
        self.write_aligned(text, 1)?;
        self.write_aligned(&[0], 1)
    }
}

#[derive(Default)]
struct DefinitionParser<'a> {
    /// The fields and constants of each ROS 1 type, one per line.
    sections: HashMap<&'a str, Vec<&'a str>>,
    message_indexes: HashMap<String, usize>,
    messages: Vec<Vec<Field>>,
    /// The name and the ROS 2 definition of each of `messages`.
    definitions: Vec<(String, String)>,
}

impl DefinitionParser<'_> {
    /// Returns the index of `type_name` in `messages`.
    fn parse_type(&mut self, type_name: &str, depth: usize) -> Option<usize> {
        if let Some(&index) = self.message_indexes.get(type_name) {
            return Some(index);
        }
        let (package, _) = type_name.split_once('/').filter(|_| depth < MAX_TYPE_DEPTH)?;
        let (mut fields, mut names, mut definition) = (Vec::new(), HashSet::new(), String::new());
        let lines = self.sections.get(type_name)?.clone();
        for &line in &lines {
            if let Some((declaration, value)) = line.split_once('=') {
                // Constants are not on the wire. Only numbers have the same syntax in both versions.
                if !declaration.starts_with("string") && value.trim().parse::<i64>().is_ok() {
                    let (constant_type, name) = declaration.split_once(char::is_whitespace)?;
                    let name = name.trim().to_uppercase();
                    if names.insert(name.clone()) {
                        definition += &format!("{constant_type} {name}={}\n", value.trim());
                    }
                }
                continue;
            }
            let (field_type, name) = line.split_once(char::is_whitespace)?;
            let name = name.trim().to_lowercase();
            if (type_name, field_type, &*name) == ("std_msgs/Header", "uint32", "seq") && lines.contains(&"time stamp")
            {
                fields.push(Field { element: Element::HeaderSequence, count: Some(1) });
                continue;
            }
            let (base, suffix) = field_type.split_at(field_type.find('[').unwrap_or(field_type.len()));
            let count = match suffix {
                "" => Some(1),
                "[]" => None,
                _ => Some(suffix[1..].strip_suffix(']')?.parse().ok().filter(|&count| count > 0)?),
            };
            let (base, element) = self.parse_element(base, package, depth)?;
            definition += &format!("{base}{suffix} {name}\n");
            names.insert(name).then(|| fields.push(Field { element, count }))?;
        }
        self.message_indexes.insert(type_name.into(), self.messages.len());
        self.definitions.push((type_name.into(), definition));
        self.messages.push(fields);
        Some(self.messages.len() - 1)
    }

    /// Returns the ROS 2 name of the type that `package` calls `name`, and its layout.
    fn parse_element(&mut self, name: &str, package: &str, depth: usize) -> Option<(String, Element)> {
        let full_name = match name {
            "bool" | "byte" | "char" | "int8" | "uint8" => return Some((name.into(), Element::Number(1))),
            "int16" | "uint16" => return Some((name.into(), Element::Number(2))),
            "int32" | "uint32" | "float32" => return Some((name.into(), Element::Number(4))),
            "int64" | "uint64" | "float64" => return Some((name.into(), Element::Number(8))),
            "string" => return Some((name.into(), Element::String)),
            "Header" => "std_msgs/Header".into(),
            _ if let Some((_, time_type)) = TIME_TYPES.iter().find(|(key, _)| *key == name) => (*time_type).into(),
            _ if name.contains('/') => name.into(),
            _ => format!("{package}/{name}"),
        };
        let index = self.parse_type(&full_name, depth + 1)?;
        Some((full_name, Element::Message(index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_definition(text: &str) -> Option<(Ros1Converter, ChannelSchema)> {
        let schema = Some(SchemaDefinition { name: "a/B".into(), encoding: "ros1msg".into(), data: text.into() });
        Ros1Converter::parse_channel(&ChannelSchema { message_encoding: "ros1".into(), schema, ..Default::default() })
    }

    fn convert_message(definition: &str, payload: &[u8]) -> Option<Vec<u8>> {
        let mut output = vec![9];
        let is_valid = parse_definition(definition).unwrap().0.write_message(payload, &mut output);
        assert!(is_valid || output == [9]);
        is_valid.then(|| output[1 + CDR_HEADER.len()..].to_vec())
    }

    #[test]
    fn aligns_numbers_but_not_empty_arrays() {
        let payload = [&[1, 2, 0, 0, 0][..], b"ab", &[0; 4], &[7; 8], &[5, 6]].concat();
        let expected = [&[1, 0, 0, 0, 3, 0, 0, 0][..], b"ab\0\0", &[0; 4], &[7; 8], &[0, 5, 6]].concat();
        let definition = "bool a\nstring b # c\nfloat64[] d\nint64 e\nint8 F=1\nEmpty g\nuint8[2] h\n===\nMSG: a/Empty";
        assert_eq!(convert_message(definition, &payload), Some(expected));
    }

    #[test]
    fn rejects_payloads_that_do_not_match() {
        for (definition, payload) in [
            ("int32 a", &[0; 3][..]),
            ("int32 a", &[0; 5]),
            ("string a", &[1, 0, 0, 0, 0xff]),
            ("Empty[] a\n===\nMSG: a/Empty", &[0xff; 4]),
        ] {
            assert_eq!(convert_message(definition, payload), None, "{definition}");
        }
    }

    #[test]
    fn rejects_invalid_definitions() {
        for definition in ["B recursive", "Missing a", "int8[0] a", "int8[ a", "int8 a\nint8 A", "int8"] {
            assert!(parse_definition(definition).is_none(), "{definition}");
        }
    }
}
