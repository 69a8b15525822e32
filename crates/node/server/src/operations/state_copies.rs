//! Reads the archive's copies of the control state.

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_control_state::{ControlState, Version2State, Version3State};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::audit::ArchivedLengths;

/// A copy is `control/NUMBER-VERSION-NODE`. Nodes write concurrently, and no two may write one path.
pub(super) const PREFIX: &str = "control";
/// The format version of a copy, which equals the version of the control state in the copy.
pub(super) const FORMAT_VERSION: u8 = 4;
/// The earlier copies that stay, in case the latest is damaged.
pub(super) const KEPT_COPY_COUNT: usize = 2;

/// One copy of the control state.
#[derive(Serialize)]
pub(super) struct ArchivedState {
    /// `state` has every change that was committed before this time.
    pub time: i64,
    pub audit_lengths: ArchivedLengths,
    pub state: ControlState,
}

impl ArchivedState {
    /// Returns nothing if `bytes` are malformed, and fails if `version` is that of a later release.
    fn decode(path: &str, version: u8, bytes: &[u8]) -> Result<Option<Self>, ArchiveError> {
        match version {
            2 => Ok(Self::decode_fields::<Version2State>(bytes)),
            3 => Ok(Self::decode_fields::<Version3State>(bytes)),
            FORMAT_VERSION => Ok(Self::decode_fields::<ControlState>(bytes)),
            _ => Err(ArchiveError::Config(format!(
                "{path} has format version {version}; this release reads up to {FORMAT_VERSION}"
            ))),
        }
    }

    fn decode_fields<State: DeserializeOwned + Into<ControlState>>(bytes: &[u8]) -> Option<Self> {
        let (time, audit_lengths, state): (_, _, State) = postcard::from_bytes(bytes).ok()?;
        Some(Self { time, audit_lengths, state: state.into() })
    }
}

/// Returns the field at `index` of a copy's file name.
fn parse_path_field(path: &str, index: usize) -> Option<u64> {
    path.rsplit_once('/')?.1.split('-').nth(index)?.parse().ok()
}

/// Returns the number and the path of each copy, oldest first.
pub(super) async fn list_copies(objects: &EncryptedObjects) -> Result<Vec<(u64, String)>, ArchiveError> {
    let paths = objects.list_series(PREFIX, KEPT_COPY_COUNT + 1).await?;
    Ok(paths.into_iter().filter_map(|path| Some((parse_path_field(&path, 0)?, path))).collect())
}

/// Returns the latest intact one of `copies`, and the paths of the later ones.
pub(super) async fn read_latest_copy(
    objects: &EncryptedObjects,
    copies: &[(u64, String)],
) -> Result<(Option<ArchivedState>, Vec<String>), ArchiveError> {
    let mut damaged_paths = Vec::new();
    for (_, path) in copies.iter().rev() {
        let object = objects.read_with_version(path).await?;
        match object.map(|(version, bytes)| ArchivedState::decode(path, version, &bytes)).transpose()?.flatten() {
            Some(copy) => return Ok((Some(copy), damaged_paths)),
            None => damaged_paths.push(path.clone()),
        }
    }
    Ok((None, damaged_paths))
}
