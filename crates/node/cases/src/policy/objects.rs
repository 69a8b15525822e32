//! The names of a case's objects in a store: `cases/ID/NUMBER-DIGEST/` has the parts of a bundle, and then a `manifest`.

use std::collections::BTreeMap;

use cbb_control_state::SavedBundle;

/// Starts the path of every object of a case.
pub const CASES_PREFIX: &str = "cases";
/// The size of each part of a bundle but the last.
pub const PART_BYTES: usize = 16 << 20;
const MANIFEST_NAME: &str = "manifest";

/// Returns the prefix of the objects of the case `id`.
pub fn format_case_prefix(id: u64) -> String {
    format!("{CASES_PREFIX}/{id:016x}")
}

/// One bundle of one case.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BundleVersion {
    case_id: u64,
    /// [`SavedBundle::number`].
    pub number: u64,
    digest_prefix: String,
}

impl BundleVersion {
    /// Returns the version of `bundle` of the case `case_id`.
    pub fn new(case_id: u64, bundle: &SavedBundle) -> Self {
        Self { case_id, number: bundle.number, digest_prefix: bundle.digest.to_string()[..16].to_owned() }
    }

    fn format_path(&self, name: &str) -> String {
        format!("{}/{:06}-{}/{name}", format_case_prefix(self.case_id), self.number, self.digest_prefix)
    }

    /// Returns the path of the case's record, which is written after every part.
    pub fn format_manifest_path(&self) -> String {
        self.format_path(MANIFEST_NAME)
    }

    /// Returns the paths of the parts of a bundle with `byte_count` bytes.
    pub fn list_part_paths(&self, byte_count: u64) -> Vec<String> {
        Vec::from_iter(
            (0..byte_count.div_ceil(PART_BYTES as u64)).map(|index| self.format_path(&format!("{index:06}"))),
        )
    }
}

/// The objects that a store has of one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredVersion {
    /// The version.
    pub version: BundleVersion,
    /// In ascending order, so a manifest is last.
    pub paths: Vec<String>,
}

impl StoredVersion {
    /// Whether the upload of the version has ended.
    pub fn has_manifest(&self) -> bool {
        self.paths.contains(&self.version.format_manifest_path())
    }

    /// Whether the store has every object of a bundle with `byte_count` bytes.
    pub fn is_whole(&self, byte_count: u64) -> bool {
        self.has_manifest() && self.version.list_part_paths(byte_count).iter().all(|path| self.paths.contains(path))
    }
}

/// Groups the sorted `paths` of a listing by the id of their case. It ignores a path of another form.
pub fn group_paths(paths: Vec<String>) -> BTreeMap<u64, Vec<StoredVersion>> {
    let parse_version = |path: &str| {
        let [CASES_PREFIX, id, version, _] = Vec::from_iter(path.split('/'))[..] else { return None };
        let (number, digest_prefix) = version.split_once('-')?;
        let (case_id, number) = (u64::from_str_radix(id, 16).ok()?, number.parse().ok()?);
        Some(BundleVersion { case_id, number, digest_prefix: digest_prefix.to_owned() })
    };
    let mut cases = BTreeMap::<u64, Vec<StoredVersion>>::new();
    for (version, path) in paths.into_iter().filter_map(|path| Some((parse_version(&path)?, path))) {
        let versions = cases.entry(version.case_id).or_default();
        match versions.last_mut().filter(|last| last.version == version) {
            Some(last) => last.paths.push(path),
            None => versions.push(StoredVersion { version, paths: vec![path] }),
        }
    }
    cases
}
