//! Gives each ROS 2 type of a file one definition, since readers look types up by name.

use std::collections::{BTreeMap, HashMap, HashSet};

use cbb_format::SchemaDefinition;

use crate::ros2_idl::{find_structure, list_fields};

pub(crate) const MAX_TYPE_DEPTH: usize = 32;
const SEPARATOR: &str = "================================================================================";
const PRIMITIVE_TYPES: &str =
    "bool byte char float32 float64 int8 int16 int32 int64 uint8 uint16 uint32 uint64 string wstring";

/// A field or a constant.
pub(crate) struct Member<'a> {
    pub base_type: &'a str,
    /// The bounds of a string or an array.
    pub bounds: &'a str,
    pub name: &'a str,
    /// A default value, or `=` and a constant's value.
    pub value: &'a str,
}

/// The members of each type of one definition, by `PACKAGE/NAME`.
type Sections<'a> = HashMap<String, Vec<Member<'a>>>;

/// The types of one file.
#[derive(Default)]
pub(crate) struct TypeRegistry {
    /// By type name: its fields, as in a `ros2msg` definition.
    layouts: HashMap<String, Vec<u8>>,
}

impl TypeRegistry {
    /// Returns `schema`, with a suffix on each type whose name already has other fields.
    /// Returns `None` if it is invalid, or is IDL that differs from an earlier one.
    pub(crate) fn register_schema(&mut self, schema: SchemaDefinition) -> Option<SchemaDefinition> {
        if schema.encoding != "ros2msg" {
            return self.register_idl(&schema).map(|()| schema);
        }
        let root = shorten_name(&schema.name).or_else(|| is_identifier(&schema.name).then(|| schema.name.clone()))?;
        let (sections, mut renamed) = (parse_sections(&root, str::from_utf8(&schema.data).ok()?)?, BTreeMap::new());
        self.register_type(&root, &sections, &mut renamed, 0)?;
        let (root_name, mut definition) = renamed.remove(&root)?;
        let name = format!("{}{}", schema.name, &root_name[root.len()..]);
        // Readers do not find a separator that ends with a carriage return.
        if !schema.data.contains(&b'\r')
            && renamed.len() + 1 == sections.len()
            && renamed.iter().all(|(original, (name, _))| original == name)
        {
            return Some(SchemaDefinition { name, ..schema });
        }
        renamed.values().for_each(|(name, members)| definition += &format!("{SEPARATOR}\nMSG: {name}\n{members}"));
        Some(SchemaDefinition { name, encoding: schema.encoding, data: definition.into() })
    }

    /// Fails unless each file of `schema` defines the structure that it is named after, and no type has other fields.
    fn register_idl(&mut self, schema: &SchemaDefinition) -> Option<()> {
        let mut files = HashMap::new();
        for (name, layout) in list_idl_layouts(str::from_utf8(&schema.data).ok()?)? {
            if self.layouts.get(&name).is_some_and(|known| known != layout.as_bytes()) {
                return None;
            }
            files.insert(name, layout.into_bytes());
        }
        files.contains_key(&shorten_name(&schema.name)?).then(|| self.layouts.extend(files))
    }

    /// Returns the name of `original` in the file. `renamed` receives that name and the members, also of its dependencies.
    fn register_type(
        &mut self,
        original: &str,
        sections: &Sections<'_>,
        renamed: &mut BTreeMap<String, (String, String)>,
        depth: usize,
    ) -> Option<String> {
        if let Some((name, _)) = renamed.get(original) {
            return Some(name.clone());
        }
        // A reader can know a standard type that the definition omits.
        let Some(members) = sections.get(original) else { return Some(original.into()) };
        let package = original.split('/').next().filter(|_| depth < MAX_TYPE_DEPTH)?;
        let (mut layout, mut text) = (String::new(), String::new());
        for Member { base_type, bounds, name, value } in members {
            let base_type = if PRIMITIVE_TYPES.split(' ').any(|primitive| primitive == *base_type) {
                (*base_type).to_owned()
            } else {
                let full_name = shorten_name(base_type).or_else(|| shorten_name(&format!("{package}/{base_type}")))?;
                self.register_type(&full_name, sections, renamed, depth + 1)?
            };
            text += &format!("{base_type}{bounds} {name} {value}\n");
            if !value.starts_with('=') {
                layout += &format!("{base_type}{bounds} {name}\n");
            }
        }
        let mut names = iter_suffixed_names(original);
        let name = names
            .find(|name| *self.layouts.entry(name.clone()).or_insert(layout.clone().into()) == layout.as_bytes())?;
        renamed.insert(original.into(), (name.clone(), text));
        Some(name)
    }
}

/// Returns the type that each file of a `ros2idl` definition is named after, and its fields in the form of `ros2msg`.
fn list_idl_layouts(definition: &str) -> Option<Vec<(String, String)>> {
    let convert_file = |file: &str| {
        let (name, text) = file.strip_prefix("\nIDL: ")?.split_once('\n')?;
        let name = shorten_name(name)?;
        let body = find_structure(text, name.rsplit('/').next()?)?;
        Some((name, list_fields(&body)?.iter().map(|(kind, name)| format!("{kind} {name}\n")).collect()))
    };
    definition.split(SEPARATOR).filter(|file| !file.trim().is_empty()).map(convert_file).collect()
}

/// Returns a `ros2idl` definition as the sections of a `ros2msg` one.
pub(crate) fn convert_idl(definition: &str) -> Option<String> {
    Some(list_idl_layouts(definition)?.iter().map(|(name, layout)| format!("MSG: {name}\n{layout}")).collect())
}

fn is_identifier(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphabetic()) && text.chars().all(is_identifier_character)
}

fn is_identifier_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

/// Returns a valid type name that has a package, without its `/msg`.
pub(crate) fn shorten_name(name: &str) -> Option<String> {
    (name.contains('/') && name.split('/').all(is_identifier)).then(|| name.replacen("/msg/", "/", 1))
}

/// Returns `None` unless `text` is a valid `ros2msg` definition.
pub(crate) fn parse_sections<'a>(root: &str, text: &'a str) -> Option<Sections<'a>> {
    let (mut sections, mut section, mut names) =
        (Sections::from([(root.into(), Vec::new())]), root.to_owned(), HashSet::new());
    for line in
        text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#') && *line != SEPARATOR)
    {
        if let Some(name) = line.strip_prefix("MSG:") {
            (section, names) = (shorten_name(name.trim())?, HashSet::new());
            sections.insert(section.clone(), Vec::new());
            continue;
        }
        let (member_type, rest) =
            line.split_once(char::is_whitespace).map(|(first, rest)| (first, rest.trim_start()))?;
        let (base_type, bounds) = member_type.split_at(member_type.find(['[', '<']).unwrap_or(member_type.len()));
        let (name, value) =
            rest.split_at(rest.find(|character| !is_identifier_character(character)).unwrap_or(rest.len()));
        let has_valid_bounds = ["", "[]", "[<=]", "<=", "<=[]", "<=[<=]"]
            .contains(&&*bounds.replace(|character: char| character.is_ascii_digit(), ""));
        let has_valid_value = value.is_empty()
            || value.starts_with(|character: char| character.is_whitespace() || "=#".contains(character));
        if !(has_valid_bounds && has_valid_value && is_identifier(name) && names.insert(name)) {
            return None;
        }
        sections.get_mut(&section)?.push(Member { base_type, bounds, name, value: value.trim_start() });
    }
    Some(sections)
}

/// Returns `base`, `base_2`, `base_3` and so on.
pub(crate) fn iter_suffixed_names(base: &str) -> impl Iterator<Item = String> {
    (1..).map(move |number| if number == 1 { base.into() } else { format!("{base}_{number}") })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn register_text(registry: &mut TypeRegistry, text: &str) -> Option<(String, String)> {
        let schema = SchemaDefinition { name: "a/msg/B".into(), encoding: "ros2msg".into(), data: text.into() };
        registry
            .register_schema(schema)
            .map(|registered| (registered.name, String::from_utf8(registered.data.to_vec()).unwrap()))
    }

    #[test]
    fn renames_only_types_whose_fields_differ() {
        let (mut registry, define) =
            (TypeRegistry::default(), |fields| format!("C[<=3] c\n{SEPARATOR}\nMSG: a/C\n{fields}\n"));
        for text in [define("int8 d"), define("# comment\nint8  d 4 # default\nstring<=9 E='#'")] {
            assert_eq!(register_text(&mut registry, &text), Some(("a/msg/B".into(), text)));
        }
        let expected = format!("a/C_2[<=3] c \n{SEPARATOR}\nMSG: a/C_2\nint16 d \n");
        assert_eq!(register_text(&mut registry, &define("int16 d")), Some(("a/msg/B_2".into(), expected)));
    }

    #[test]
    fn rejects_idl_that_is_invalid_or_redefines_a_type() {
        let format_file = |name: &str, member: &str| {
            format!(
                "{SEPARATOR}\nIDL: a/msg/{name}\nmodule a {{ module msg {{ struct {name} {{ {member}; }}; }}; }};\n"
            )
        };
        let nest = |name, member| format_file(name, "a::msg::Inner c") + &format_file("Inner", member);
        let mut registry = TypeRegistry::default();
        register_text(&mut registry, "int8 c").unwrap();
        let data = "float64[9] a\nstring<=4[] b\nB[<=2] c".into();
        registry
            .register_schema(SchemaDefinition { name: "a/msg/F".into(), encoding: "ros2msg".into(), data })
            .unwrap();
        let annotated_members = r#"@verbatim (text="a \" ); }") double__9 a; // ;
            @key sequence<string<4>> b; /* } */ sequence<a::msg::B, 2> c"#;
        for (name, text, is_accepted) in [
            ("B", format_file("B", "short c"), false),
            ("B", format_file("B", "int8 c"), true),
            ("F", format_file("F", annotated_members), true),
            ("C", nest("C", "short d"), true),
            ("D", nest("D", "long d"), false),
            ("D", nest("D", "short d"), true),
            ("E", "a/msg/E".into(), false),
        ] {
            let (name, encoding) = (format!("a/msg/{name}"), "ros2idl".into());
            let schema = SchemaDefinition { name, encoding, data: text.clone().into() };
            assert_eq!(registry.register_schema(schema).is_some(), is_accepted, "{text}");
        }
    }

    #[test]
    fn writes_separators_without_carriage_returns() {
        let text = format!("C c\r\n{SEPARATOR}\r\nMSG: a/C\r\nint8 d\r\n");
        let expected = format!("a/C c \n{SEPARATOR}\nMSG: a/C\nint8 d \n");
        assert_eq!(register_text(&mut TypeRegistry::default(), &text), Some(("a/msg/B".into(), expected)));
    }

    #[test]
    fn rejects_invalid_definitions() {
        for text in [
            "a/msg/B",
            "int8[ a",
            "int8 a\nint8 a",
            "int8 1a",
            "B recursive",
            "in-t a",
            "int8 a;",
            "{\"type\": \"object\"}",
        ] {
            assert_eq!(register_text(&mut TypeRegistry::default(), text), None, "{text}");
        }
    }
}
