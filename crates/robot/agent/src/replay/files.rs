//! Finds the MCAP files of a recording, and names the conversion of other formats.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use super::{MessageReader, ReplayError};

const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
const ROSBAG2_CONVERSION: &str = "convert it with `ros2 bag convert -i DIRECTORY -o OPTIONS.yaml` and \
    `storage_id: mcap`, or with `rosbags-convert --src DIRECTORY --dst OUTPUT --dst-storage mcap`";

/// An MCAP file, which may be compressed as a whole.
pub struct RecordingFile {
    /// Where it is.
    pub path: PathBuf,
}

impl RecordingFile {
    /// Opens the file. `wrap_file` can observe the progress.
    pub fn open<R: Read + 'static>(
        &self,
        wrap_file: impl FnOnce(File) -> R,
    ) -> Result<MessageReader<impl Read + 'static>, ReplayError> {
        let mut file = BufReader::new(wrap_file(File::open(&self.path)?));
        let is_compressed = file.fill_buf()?.starts_with(ZSTD_MAGIC);
        let mut input: Box<dyn BufRead> =
            if is_compressed { Box::new(BufReader::new(zstd::Decoder::with_buffer(file)?)) } else { Box::new(file) };
        let mut start = Vec::new();
        match (&mut input).take(16).read_to_end(&mut start) {
            Err(error) if is_compressed => Err(io::Error::other(format!("invalid zstd stream: {error}")))?,
            result => result?,
        };
        let description = match &start[..] {
            start if start.starts_with(mcap::MAGIC) => None,
            start if start.starts_with(b"SQLite format 3") => {
                Some(format!("it is a rosbag2 file in the sqlite3 format (.db3); {ROSBAG2_CONVERSION}"))
            }
            start if start.starts_with(b"#ROSBAG") => {
                Some("it is a ROS 1 bag; convert it with `mcap convert FILE.bag FILE.mcap`".into())
            }
            _ if is_compressed => {
                Some("it is compressed with zstd, and its content lacks the magic bytes of MCAP".into())
            }
            _ => Some("it lacks the magic bytes of MCAP".into()),
        };
        description.map_or(Ok(MessageReader::new(io::Cursor::new(start).chain(input))), |text| {
            Err(ReplayError::Unsupported(text))
        })
    }
}

/// Returns the file at `path`, or the files of the rosbag2 directory there in recorded order.
pub fn list_recording_files(path: &Path) -> Result<Vec<RecordingFile>, ReplayError> {
    let directory = if path.ends_with("metadata.yaml") { path.with_file_name(".") } else { path.to_owned() };
    if !directory.is_dir() {
        return Ok(vec![RecordingFile { path: path.into() }]);
    }
    // A recorder that was killed leaves no metadata.
    let metadata = fs::read_to_string(directory.join("metadata.yaml")).unwrap_or_default();
    if metadata.lines().any(|line| line.replace(['"', ' '], "").eq_ignore_ascii_case("compression_mode:message")) {
        return Err(ReplayError::Unsupported(format!("each message is compressed; {ROSBAG2_CONVERSION}")));
    }
    let listed_lines = metadata.lines().skip_while(|line| line.trim() != "relative_file_paths:").skip(1);
    let mut names: Vec<String> = (listed_lines.map_while(|line| line.trim().strip_prefix("- ")))
        .filter_map(|path| Some(path.trim_matches(['"', '\'']).rsplit('/').next()?.into()))
        .collect();
    if names.is_empty() {
        for entry in fs::read_dir(&directory)? {
            names.extend(entry?.file_name().into_string());
        }
        let extensions = [".mcap", ".mcap.zstd", ".mcap.zst", ".db3", ".db3.zstd", ".bag"];
        names.retain(|name| !name.starts_with('.') && extensions.iter().any(|extension| name.ends_with(extension)));
        names.sort_by_cached_key(|name| {
            let (prefix, suffix) = name.rsplit_once('_').unwrap_or((name, ""));
            (prefix.to_owned(), suffix.split('.').next().and_then(|number| number.parse::<u64>().ok()), name.clone())
        });
        // rosbag2 deletes a file after it has compressed it.
        names.dedup_by(|name, previous_name| name.starts_with(previous_name.as_str()));
    }
    if names.is_empty() {
        return Err(ReplayError::Unsupported("the directory has no .mcap or .mcap.zstd file".into()));
    }
    Ok(names.into_iter().map(|name| RecordingFile { path: directory.join(name) }).collect())
}
