//! Recognizes an unused mount point before the archive has a marker.

use std::path::{Path, PathBuf};

/// Returns the mount points of a table in the format of `fstab(5)`.
fn iter_mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    lines.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into()))
}

/// Whether `directory` is empty, and a mount point in `configured_table` but not in `active_table`.
fn is_unused_in_tables(directory: &Path, configured_table: &str, active_table: &str) -> bool {
    let Ok(resolved) = directory.canonicalize() else { return false };
    let is_listed = |table| iter_mount_points(table).any(|path| path == resolved || path == directory);
    is_listed(configured_table)
        && !is_listed(active_table)
        && directory.read_dir().is_ok_and(|mut entries| entries.next().is_none())
}

/// Whether the machine's tables show that a file system is missing at `directory`. It blocks.
pub(crate) fn is_unused_mount_point(directory: &Path) -> bool {
    match ["/etc/fstab", "/proc/self/mounts"].map(std::fs::read_to_string) {
        [Ok(configured_table), Ok(active_table)] => is_unused_in_tables(directory, &configured_table, &active_table),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_configured_mount_point_without_its_mount_is_unused() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().canonicalize().unwrap().join("cold tier");
        std::fs::create_dir(&directory).unwrap();
        let escaped_path = directory.to_str().unwrap().replace(' ', "\\040");
        let (other, line) = ("/dev/vda / ext4 rw 0 0\n", format!("filer:/history {escaped_path}/ nfs rw 0 0\n"));
        let table = format!("{other}{line}");
        assert!(is_unused_in_tables(&directory, &table, other));
        assert!(is_unused_in_tables(&directory.join("../cold tier"), &table, other));
        assert!(!is_unused_in_tables(&directory, &table, &table));
        assert!(!is_unused_in_tables(&directory, &format!("{other}#{line}"), other));
        std::fs::write(directory.join("object"), "").unwrap();
        assert!(!is_unused_in_tables(&directory, &table, other));
    }
}
