//! Reads the fields of a ROS 2 type from its IDL, so that they can be compared with a `ros2msg` definition.

/// The IDL names of the primitive types that `ros2msg` names differently.
const PRIMITIVE_NAMES: [(&str, &str); 4] =
    [("boolean", "bool"), ("octet", "byte"), ("float", "float32"), ("double", "float64")];

/// Returns the body of the structure `name` in `text`, without comments and annotations.
pub(crate) fn find_structure(text: &str, name: &str) -> Option<String> {
    let (mut code, mut rest, mut depth) = (String::new(), text, 0_usize);
    while let Some(first) = rest.chars().next() {
        let find_end =
            |start: usize, terminator: &str| Some(start + rest[start..].find(terminator)? + terminator.len());
        let length = match first {
            '/' if rest.starts_with("//") => find_end(2, "\n").unwrap_or(rest.len()),
            '/' if rest.starts_with("/*") => find_end(2, "*/")?,
            '"' => {
                let mut is_escaped = false;
                2 + rest[1..].find(|character| {
                    let is_end = character == '"' && !is_escaped;
                    is_escaped = character == '\\' && !is_escaped;
                    is_end
                })?
            }
            '@' => 1 + rest[1..].find(|character: char| !character.is_ascii_alphanumeric() && character != '_')?,
            '(' | ')' => {
                depth = if first == '(' { depth + 1 } else { depth.checked_sub(1)? };
                1
            }
            _ => {
                code.extend((depth == 0).then_some(first));
                first.len_utf8()
            }
        };
        rest = &rest[length..];
    }
    code.split("struct ").skip(1).find_map(|declaration| {
        let (declared_name, body) = declaration.split_once('{')?;
        Some(body.split_once('}').filter(|_| declared_name.trim() == name)?.0.to_owned())
    })
}

/// Returns the `ros2msg` type, with its bounds, and the name of each member of the structure `body`.
pub(crate) fn list_fields(body: &str) -> Option<Vec<(String, &str)>> {
    let members = body.split(';').map(str::trim).filter(|member| !member.is_empty());
    let convert_member = |(idl_type, name)| (convert_type(&str::replace(idl_type, char::is_whitespace, "")), name);
    members.map(|member| member.rsplit_once(char::is_whitespace).map(convert_member)).collect()
}

fn convert_type(idl_type: &str) -> String {
    let get_arguments = |template: &str| idl_type.strip_prefix(template)?.strip_prefix('<')?.strip_suffix('>');
    if let Some(arguments) = get_arguments("sequence") {
        return match arguments.split_once(',') {
            Some((element, bound)) => format!("{}[<={bound}]", convert_type(element)),
            None => format!("{}[]", convert_type(arguments)),
        };
    }
    if let Some(bound) = get_arguments("string") {
        return format!("string<={bound}");
    }
    // The generator names the `typedef` of an array after its element and length.
    if let Some((element, length)) = idl_type.rsplit_once("__").filter(|(_, suffix)| suffix.parse::<usize>().is_ok()) {
        return format!("{}[{length}]", convert_type(&element.replace("__", "::")));
    }
    let primitive = PRIMITIVE_NAMES.iter().find(|(name, _)| *name == idl_type);
    primitive.map_or_else(|| idl_type.replace("::msg::", "/"), |(_, name)| (*name).to_owned())
}
