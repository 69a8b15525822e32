//! Joins the page's modules into one script, and its style sheets into one, so that each costs one request.
//!
//! It reads Prettier's layout of named imports and of exported declarations, without import cycles.
//! `web/eslint.config.js` forbids the other forms.

use std::collections::BTreeSet;

/// Returns the text of the file at a path below `web/src`.
pub type ReadSource = fn(&str) -> &'static str;

/// Returns the module `path` and all that it imports as one script.
pub fn link_script(path: &str, read_source: ReadSource) -> String {
    let mut script = "const $modules = {};\n".to_owned();
    append_module(path, read_source, &mut BTreeSet::new(), &mut script);
    script
}

/// Appends the imports of `path` that are not in `linked_paths`, and then `path` as a function that returns its exports.
fn append_module(path: &str, read_source: ReadSource, linked_paths: &mut BTreeSet<String>, script: &mut String) {
    if !linked_paths.insert(path.to_owned()) {
        return;
    }
    let (mut body, mut exports) = (String::new(), Vec::new());
    for line in read_source(path).lines() {
        let line = line.strip_prefix("import ").map_or(line.to_owned(), |names| format!("const {names}"));
        if let Some((names, specifier)) = line.strip_suffix(".js\";").and_then(|line| line.split_once("} from \"")) {
            let imported_path = resolve_path(path, specifier) + ".js";
            append_module(&imported_path, read_source, linked_paths, script);
            body += &format!("{names}}} = $modules[{imported_path:?}];\n");
        } else if let Some(declaration) = line.strip_prefix("export ") {
            exports.extend(declaration.trim_start_matches("async ").split([' ', '(']).nth(1).map(str::to_owned));
            body += &format!("{declaration}\n");
        } else {
            body += &format!("{line}\n");
        }
    }
    *script += &format!("$modules[{path:?}] = (() => {{\n{body}return {{ {} }};\n}})();\n", exports.join(", "));
}

/// Returns the style sheet `path` with the contents of each `@import` in its place.
pub fn link_style_sheet(path: &str, read_source: ReadSource) -> String {
    let expand_line = |line: &str| match line.strip_prefix("@import \"").and_then(|line| line.strip_suffix("\";")) {
        Some(specifier) => link_style_sheet(&resolve_path(path, specifier), read_source),
        None => format!("{line}\n"),
    };
    read_source(path).lines().map(expand_line).collect()
}

fn resolve_path(importer_path: &str, specifier: &str) -> String {
    let mut segments = Vec::from_iter(importer_path.split('/'));
    segments.pop();
    for segment in specifier.split('/').filter(|segment| *segment != ".") {
        match segment {
            ".." => segments.truncate(segments.len().saturating_sub(1)),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_each_module_once_before_its_importers() {
        let read_source = |path: &str| match path {
            "main.js" => "import { a } from \"./ui/a.js\";\nimport {\n  B,\n} from \"./b.js\";",
            "ui/a.js" => "import { B } from \"../b.js\";\nexport async function a() {}",
            _ => "export class B {}",
        };
        let expected = r#"const $modules = {};
$modules["b.js"] = (() => {
class B {}
return { B };
})();
$modules["ui/a.js"] = (() => {
const { B } = $modules["b.js"];
async function a() {}
return { a };
})();
$modules["main.js"] = (() => {
const { a } = $modules["ui/a.js"];
const {
  B,
} = $modules["b.js"];
return {  };
})();
"#;
        assert_eq!(link_script("main.js", read_source), expected);
    }
}
