//! Opens the MCAP files of a recording, and names the conversion of other formats.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::PathBuf;

use super::{MessageReader, ReplayError};

const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
pub(super) const ROSBAG2_CONVERSION: &str = "convert it with `ros2 bag convert -i DIRECTORY -o OPTIONS.yaml` and \
    `storage_id: mcap`, or with `rosbags-convert --src DIRECTORY --dst OUTPUT --dst-storage mcap`";

/// An MCAP file, which may be compressed as a whole.
pub struct RecordingFile {
    /// Where it is.
    pub path: PathBuf,
    /// Its size.
    pub byte_count: u64,
    /// The content of a pipe, which can be read only once.
    temporary_copy: Option<File>,
}

impl RecordingFile {
    /// Checks that `path` is an MCAP file. A pipe is copied to a temporary file.
    pub fn new(path: PathBuf) -> Result<Self, ReplayError> {
        let metadata = path.metadata()?;
        let mut file = Self { path, byte_count: metadata.len(), temporary_copy: None };
        if !metadata.is_file() {
            let (mut input, mut copy) = (File::open(&file.path)?, tempfile::tempfile()?);
            // An endless input of another kind is refused before it fills the disk.
            file.byte_count = io::copy(&mut (&mut input).take(1 << 20), &mut copy)?;
            file.temporary_copy = Some(copy.try_clone()?);
            file.open(|file| file)?;
            copy.seek(io::SeekFrom::End(0))?;
            file.byte_count += io::copy(&mut input, &mut copy)?;
        }
        file.open(|file| file)?;
        Ok(file)
    }

    /// Opens the file. `wrap_file` can observe the progress.
    pub fn open<R: Read + 'static, F: FnOnce(File) -> R>(
        &self,
        wrap_file: F,
    ) -> Result<MessageReader<impl Read + use<R, F>>, ReplayError> {
        let mut file = self.temporary_copy.as_ref().map_or_else(|| File::open(&self.path), File::try_clone)?;
        file.rewind()?;
        let mut file = BufReader::new(wrap_file(file));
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
