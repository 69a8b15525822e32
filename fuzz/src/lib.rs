//! Code that the fuzz targets share. `scripts/fuzz` builds and runs them.

pub mod bundle;
pub mod control;
pub mod directory;
pub mod robot;
pub mod segment;
pub mod store;

use std::fmt::{Debug, Display};
use std::path::{Path, PathBuf};
use std::str::FromStr;

/// Separates the parts of an input. Unlike a length prefix, it survives insertions and deletions.
const SEPARATOR: &[u8] = b"\n=part=\n";

/// Defines a fuzz target from `list_seeds() -> Vec<Vec<u8>>` and `check_input(&[u8]) -> Option<()>`.
///
/// `check_input` returns `None` if the decoder refuses the input, and panics on a defect. With
/// `$CBB_FUZZ_SEED_DIRECTORY` set, the target only writes its seeds there.
#[macro_export]
macro_rules! define_target {
    ($list_seeds:path, $check_input:path) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_requested_seeds($list_seeds, $check_input),
            |input: &[u8]| { $check_input(input); }
        );
    };
}

/// Writes the seeds and exits if `$CBB_FUZZ_SEED_DIRECTORY` is set. Panics if the decoder refuses
/// every seed, because the target would then exercise nothing but the first check.
pub fn write_requested_seeds(list_seeds: fn() -> Vec<Vec<u8>>, check_input: fn(&[u8]) -> Option<()>) {
    let Some(directory) = std::env::var_os("CBB_FUZZ_SEED_DIRECTORY").map(PathBuf::from) else {
        return;
    };
    let seeds = list_seeds();
    std::fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        std::fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
    let accepted_count = seeds.iter().filter_map(|seed| check_input(seed)).count();
    println!("{}: seed_count={}, accepted_count={accepted_count}", directory.display(), seeds.len());
    assert!(accepted_count > 0, "the decoder refuses every seed");
    std::process::exit(0);
}

/// Joins `parts` into one input.
pub fn join_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    parts.into_iter().map(|part| part.as_ref().to_vec()).collect::<Vec<_>>().join(SEPARATOR)
}

/// Reverses [`join_parts`].
pub fn split_parts(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(end) = memchr::memmem::find(input, SEPARATOR) {
        parts.push(&input[..end]);
        input = &input[end + SEPARATOR.len()..];
    }
    parts.push(input);
    parts
}

/// Returns the parts of `input`, if all are UTF-8.
pub fn split_text_parts(input: &[u8]) -> Option<Vec<&str>> {
    split_parts(input).into_iter().map(|part| str::from_utf8(part).ok()).collect()
}

/// Reads the files of `directory`, relative to the repository's root, whose names end with `suffix`.
pub fn read_repository_files(directory: &str, suffix: &str) -> Vec<Vec<u8>> {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(directory).read_dir().unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.to_string_lossy().ends_with(suffix));
    paths.sort();
    paths.iter().map(|path| std::fs::read(path).unwrap()).collect()
}

/// Parses `text`, and asserts that the formatted value parses to an equal value.
pub fn check_text_round_trip<T: FromStr<Err: Debug> + Display + PartialEq + Debug>(text: &str) -> Option<T> {
    let value: T = text.parse().ok()?;
    assert_eq!(value.to_string().parse::<T>().unwrap(), value);
    Some(value)
}

/// Runs `future` on a new single-threaded runtime with a paused clock and no I/O driver.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(future)
}
