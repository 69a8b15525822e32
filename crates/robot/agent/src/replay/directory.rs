//! Lists the files of a rosbag2 directory, and checks that none is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::ReplayError;
use super::files::ROSBAG2_CONVERSION;

const METADATA_FILE: &str = "metadata.yaml";
/// rosbag2 deletes a file after it has compressed it, so an uncompressed one comes first.
const EXTENSIONS: [&str; 6] = [".mcap", ".mcap.zstd", ".mcap.zst", ".db3", ".db3.zstd", ".bag"];
/// The end of a name that starts with its split index. Each `0` stands for a digit.
const TIMESTAMP_PATTERN: &str = "_0000_00_00-00_00_00";
const REMEDY: &str = "to replay a selection, pass the files instead of the directory";

#[derive(serde::Deserialize)]
struct Metadata {
    rosbag2_bagfile_information: BagInformation,
}

#[derive(serde::Deserialize, Default)]
struct BagInformation {
    relative_file_paths: Option<Vec<String>>,
    compression_mode: Option<String>,
}

/// A file's name without its extension, which sorts in recorded order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SplitName {
    prefix: String,
    index: Option<u32>,
}

impl SplitName {
    /// Parses `PREFIX_INDEX.EXTENSION` and `INDEX_PREFIX_TIMESTAMP.EXTENSION`. Returns `None` for no recording.
    fn parse(name: &str) -> Option<Self> {
        let extension = EXTENSIONS.iter().find(|extension| name.to_ascii_lowercase().ends_with(*extension))?;
        let stem = Some(&name[..name.len() - extension.len()]).filter(|_| !name.starts_with('.'))?;
        let has_timestamp =
            stem.replace(|character: char| character.is_ascii_digit(), "0").ends_with(TIMESTAMP_PATTERN);
        let parts = match has_timestamp {
            true => stem[..stem.len() - TIMESTAMP_PATTERN.len()].split_once('_').map(|(index, prefix)| (prefix, index)),
            false => stem.rsplit_once('_'),
        };
        // A longer number is a date or a time.
        let split =
            parts.filter(|(_, index)| index.len() < 6).and_then(|(prefix, index)| Some((prefix, index.parse().ok()?)));
        Some(Self { prefix: split.map_or(stem, |(prefix, _)| prefix).into(), index: split.map(|(_, index)| index) })
    }
}

/// Returns `path` if it is a file, or the files of the rosbag2 directory there in recorded order.
pub fn list_recording_files(path: &Path) -> Result<Vec<PathBuf>, ReplayError> {
    let directory = if path.ends_with(METADATA_FILE) { path.with_file_name(".") } else { path.to_owned() };
    if !directory.is_dir() {
        return Ok(vec![path.into()]);
    }
    let information = read_metadata(&directory)?;
    if information.compression_mode.is_some_and(|mode| mode.eq_ignore_ascii_case("message")) {
        return Err(ReplayError::Unsupported(format!("each message is compressed; {ROSBAG2_CONVERSION}")));
    }
    let present_files = list_present_files(&directory)?;
    match information.relative_file_paths.filter(|paths| !paths.is_empty()) {
        Some(paths) => {
            // Early versions start each path with the directory's name.
            let names = Vec::from_iter(paths.iter().filter_map(|path| path.rsplit(['/', '\\']).next()));
            check_listed_names(&names, &present_files).map_err(ReplayError::Directory)?;
            Ok(names.into_iter().map(|name| directory.join(name)).collect())
        }
        None if present_files.is_empty() => {
            Err(ReplayError::Unsupported("the directory has no .mcap or .mcap.zstd file".into()))
        }
        None => {
            check_split_indexes(&present_files).map_err(ReplayError::Directory)?;
            Ok(present_files.into_iter().map(|(_, path)| path).collect())
        }
    }
}

/// A recorder that was killed leaves no metadata, or an empty file.
fn read_metadata(directory: &Path) -> Result<BagInformation, ReplayError> {
    let create_error = |cause: String| ReplayError::Directory(format!("cannot read {METADATA_FILE}: {cause}"));
    let metadata: Option<Metadata> = match fs::File::open(directory.join(METADATA_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(create_error(error.to_string())),
        Ok(file) => serde_saphyr::from_reader(file).map_err(|error| create_error(error.to_string()))?,
    };
    Ok(metadata.map(|metadata| metadata.rosbag2_bagfile_information).unwrap_or_default())
}

fn list_present_files(directory: &Path) -> io::Result<Vec<(SplitName, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        files.extend(SplitName::parse(&entry.file_name().to_string_lossy()).map(|name| (name, entry.path())));
    }
    files.sort();
    files.dedup_by(|(_, path), (_, previous_path)| path.with_extension("") == *previous_path);
    Ok(files)
}

/// Checks that `names` has each file once, and omits no split of its recording.
fn check_listed_names(names: &[&str], present_files: &[(SplitName, PathBuf)]) -> Result<(), String> {
    let mut distinct_names = BTreeSet::new();
    if let Some(name) = names.iter().find(|name| !distinct_names.insert(**name)) {
        return Err(format!("{METADATA_FILE} lists {name:?} twice"));
    }
    let listed_splits = BTreeSet::from_iter(names.iter().filter_map(|name| SplitName::parse(name)));
    let prefixes = BTreeSet::from_iter(listed_splits.iter().map(|split| &split.prefix));
    let is_omitted =
        |split: &SplitName| split.index.is_some() && prefixes.contains(&split.prefix) && !listed_splits.contains(split);
    match present_files.iter().find(|(split, _)| is_omitted(split)) {
        Some((_, path)) => Err(format!("{METADATA_FILE} does not list {path:?}; {REMEDY}")),
        None => Ok(()),
    }
}

/// Checks that the splits of each recording are numbered from 0, without a gap.
fn check_split_indexes(files: &[(SplitName, PathBuf)]) -> Result<(), String> {
    let mut next_indexes = BTreeMap::new();
    for (SplitName { prefix, index }, path) in files {
        let expected_index = next_indexes.entry(prefix).or_insert(0);
        match index {
            None => {}
            Some(index) if index == expected_index => *expected_index += 1,
            Some(_) => return Err(format!("expected the split with index={expected_index}, found {path:?}; {REMEDY}")),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the names that are listed for a directory with `names` and `metadata`, or the error.
    fn list_names(names: &[&str], metadata: Option<&str>) -> Result<Vec<String>, String> {
        let directory = tempfile::tempdir().unwrap();
        names.iter().for_each(|name| fs::write(directory.path().join(name), "").unwrap());
        metadata.inspect(|text| fs::write(directory.path().join(METADATA_FILE), text).unwrap());
        let paths = list_recording_files(directory.path()).map_err(|error| error.to_string())?;
        Ok(paths.iter().map(|path| path.file_name().unwrap().to_str().unwrap().into()).collect())
    }

    #[test]
    fn reads_the_list_in_any_style_of_yaml() {
        let names = ["b_1.mcap", "b_0.mcap"];
        for list in [
            "\n    - b_1.mcap\n    # a comment\n\n    - b_0.mcap # another\n",
            " ['b_1.mcap', \"b/b_0.mcap\"]",
            "\r\n  - b_1.mcap\r\n  - b_0.mcap\r\n",
        ] {
            let text = format!("\u{feff}rosbag2_bagfile_information:\n  relative_file_paths:{list}");
            assert_eq!(list_names(&names, Some(&text)).unwrap(), names, "{list:?}");
        }
    }

    #[test]
    fn refuses_metadata_that_is_invalid_or_omits_a_split() {
        let names = ["b_0.mcap", "b_1.mcap", "merged.mcap"];
        let list =
            |rest| list_names(&names, Some(&format!("rosbag2_bagfile_information:\n  relative_file_paths: {rest}")));
        assert_eq!(list("[b_0.mcap, b_1.mcap]").unwrap(), names[..2]);
        for (rest, expected) in [
            ("[b_0.mcap]", "does not list"),
            ("[b_0.mcap, b_1.mcap, b_0.mcap]", "twice"),
            ("[b_0.mcap, b_1.mc", "cannot read metadata.yaml"),
            ("[b_0.mcap, b_1.mcap]\n  compression_mode: 'MESSAGE' # each", "each message is compressed"),
        ] {
            assert!(list(rest).unwrap_err().contains(expected), "{rest:?}");
        }
    }

    #[test]
    fn orders_and_checks_the_splits_of_a_directory_without_metadata() {
        for pattern in ["rosbag2_2027_01_08-14_02_10_N.mcap", "N_bag_2027_01_08-14_02_10.mcap.zstd"] {
            let names = Vec::from_iter((0..12).map(|index| pattern.replace('N', &index.to_string())));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            assert_eq!(list_names(&names, None).unwrap(), names);
            assert_eq!(list_names(&names, Some("")).unwrap(), names);
            assert!(list_names(&names[1..], None).unwrap_err().contains("index=0"));
            assert!(list_names(&[names[0], names[2]], None).unwrap_err().contains("index=1"));
        }
        let names = ["b_0.mcap", "drive_20270108.mcap", "drive_20270111.mcap", "b_0.mcap.zstd", "._b_1.mcap"];
        assert_eq!(list_names(&names, None).unwrap(), names[..3]);
    }
}
