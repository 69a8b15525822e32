//! Checks the repository's Markdown pages against its files and the binary's `--help`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

/// Relative to the package's directory, in which Cargo runs tests.
const REPOSITORY: &str = "../..";

#[derive(Default)]
struct Page {
    anchors: BTreeSet<String>,
    links: Vec<String>,
    /// Inline code, and the lines of code blocks with their continuation lines.
    code_lines: Vec<String>,
}

fn parse_page(markdown: &str) -> Page {
    let (mut page, mut text) = (Page::default(), String::new());
    for event in Parser::new_ext(markdown, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                page.links.push(dest_url.into_string());
            }
            Event::Start(Tag::Heading { .. } | Tag::CodeBlock(_)) => text.clear(),
            Event::Text(part) => text.push_str(&part),
            Event::Code(code) => {
                text.push_str(&code);
                page.code_lines.push(code.into_string());
            }
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = text.to_lowercase().replace(' ', "-");
                anchor.retain(|character| character.is_alphanumeric() || "-_".contains(character));
                page.anchors.insert(anchor);
            }
            Event::End(TagEnd::CodeBlock) => page.code_lines.extend(text.replace("\\\n", "").lines().map(Into::into)),
            _ => {}
        }
    }
    page
}

/// Iterates over the canonical paths of the repository's files and directories.
fn iter_source_paths() -> impl Iterator<Item = PathBuf> {
    let is_source = |name: &str| !name.starts_with('.') && !["target", "node_modules"].contains(&name);
    let entries = WalkDir::new(Path::new(REPOSITORY).canonicalize().unwrap()).min_depth(1).into_iter();
    entries
        .filter_entry(move |entry| is_source(&entry.file_name().to_string_lossy()))
        .map(|entry| entry.unwrap().into_path())
}

/// Returns every page by its canonical path.
fn read_pages() -> BTreeMap<PathBuf, Page> {
    iter_source_paths()
        .filter(|path| path.extension().is_some_and(|extension| extension == "md"))
        .map(|path| (path.clone(), parse_page(&std::fs::read_to_string(path).unwrap())))
        .collect()
}

/// Returns the first word of `arguments` that is neither a subcommand nor an option where it must be one.
fn find_unknown_argument<'a>(arguments: &[&'a str]) -> Option<&'a str> {
    let read_help = |subcommands: &[&str]| {
        let output = Command::new(env!("CARGO_BIN_EXE_cbb")).args(subcommands).arg("--help").output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    let mut help = read_help(&[]).unwrap();
    for (index, argument) in arguments.iter().enumerate() {
        if !help.contains("\nCommands:") || !argument.starts_with(char::is_lowercase) {
            break;
        }
        let Some(subcommand_help) = read_help(&arguments[..=index]) else { return Some(argument) };
        help = subcommand_help;
    }
    let known_words: BTreeSet<_> = help.split_whitespace().collect();
    let mut options = arguments.iter().filter_map(|argument| argument.trim_matches(['[', ']']).split('=').next());
    options.find(|option| option.starts_with("--") && !known_words.contains(option))
}

#[test]
fn every_relative_link_resolves() {
    let pages = read_pages();
    let mut broken_links = Vec::new();
    for (path, page) in &pages {
        for link in page.links.iter().filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let has_anchor = |target| pages.get(&target).is_some_and(|page| page.anchors.contains(anchor));
            if !target.canonicalize().is_ok_and(|target| anchor.is_empty() || has_anchor(target)) {
                broken_links.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}

#[test]
fn every_page_that_a_file_cites_exists() {
    let (mut missing_pages, mut citation_count) = (Vec::new(), 0);
    for path in iter_source_paths() {
        // Directories and binary files cite nothing.
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let words = text.split(|character: char| !character.is_ascii_alphanumeric() && !"-_./".contains(character));
        for word in words.map(|word| word.trim_matches(['.', '/'])) {
            if (word.starts_with("journal/") || word.starts_with("docs/")) && word.ends_with(".md") {
                citation_count += 1;
                if !Path::new(REPOSITORY).join(word).is_file() {
                    missing_pages.push(format!("{}: {word}", path.display()));
                }
            }
        }
    }
    assert!(citation_count > 50, "citation_count={citation_count}");
    assert!(missing_pages.is_empty(), "{missing_pages:#?}");
}

#[test]
fn every_page_of_docs_and_every_decision_is_in_its_index() {
    let (pages, repository) = (read_pages(), Path::new(REPOSITORY).canonicalize().unwrap());
    let mut unlisted_pages = Vec::new();
    for directory in ["docs", "journal"].map(|name| repository.join(name)) {
        let links = &pages[&directory.join("README.md")].links;
        for path in pages.keys().filter_map(|path| path.strip_prefix(&directory).ok()) {
            // The journal's index lists the directory `bugs/AREA/` in place of each of its files.
            let link = match path.parent() {
                Some(area) if area.starts_with("bugs") => format!("{}/", area.display()),
                _ => path.display().to_string(),
            };
            if link != "README.md" && !links.contains(&link) {
                unlisted_pages.push(directory.join(path));
            }
        }
    }
    assert!(unlisted_pages.is_empty(), "{unlisted_pages:#?}");
}

#[test]
fn every_documented_command_and_option_exists() {
    let (mut errors, mut command_count) = (Vec::new(), 0);
    // The journal also describes options that were removed.
    let journal_directory = Path::new(REPOSITORY).join("journal").canonicalize().unwrap();
    for (path, page) in read_pages().iter().filter(|(path, _)| !path.starts_with(&journal_directory)) {
        for shell_command in page.code_lines.iter().flat_map(|line| line.split(['|', ';', '&', '#', '(', ')'])) {
            let words: Vec<_> = shell_command.split_whitespace().collect();
            let starts_command = |index: usize| index == 0 || words[index - 1].ends_with(['$', '-']);
            if let Some(index) = (0..words.len()).find(|&index| words[index] == "cbb" && starts_command(index)) {
                command_count += 1;
                let unknown_argument = find_unknown_argument(&words[index + 1..]);
                errors.extend(unknown_argument.map(|word| format!("{}: {word} in {shell_command}", path.display())));
            }
        }
    }
    assert!(command_count > 100, "command_count={command_count}");
    assert!(errors.is_empty(), "{errors:#?}");
}
