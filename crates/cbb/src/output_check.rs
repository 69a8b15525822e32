//! Refuses a command line whose output file would destroy an input, a bundle or a backup.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cbb_evidence::BUNDLE_MAGIC;
use cbb_server::operations::backup::HEADER_PREFIX;
use clap::ArgMatches;

use crate::exit::BadInput;

/// The arguments that name a file to write. Every other path is an input.
const OUTPUT_ARGUMENTS: [&str; 3] = ["output", "proof", "report"];
/// The first bytes of each irreplaceable kind of file, its name, and the commands that write that kind.
const PROTECTED_FILES: [(&[u8], &str, &[&str]); 2] =
    [(BUNDLE_MAGIC, "a bundle", &["export", "explain"]), (HEADER_PREFIX.as_bytes(), "a backup", &["backup"])];

/// Checks the output files of the command in `matches`.
pub fn check_outputs(matches: &ArgMatches) -> Result<(), BadInput> {
    let command = matches.subcommand_name().unwrap_or_default();
    let mut paths: Vec<(&str, &PathBuf)> = Vec::new();
    for matches in std::iter::successors(Some(matches), |matches| Some(matches.subcommand()?.1)) {
        for id in matches.ids().map(clap::Id::as_str) {
            paths.extend(matches.try_get_many(id).into_iter().flatten().flatten().map(|path| (id, path)));
        }
    }
    let (outputs, mut inputs): (Vec<_>, Vec<_>) = paths.into_iter().partition(|(id, _)| OUTPUT_ARGUMENTS.contains(id));
    // `cbb token create --output client.toml` renews the credential in use.
    inputs.retain(|&(id, _)| (command, id) != ("token", "config"));
    for (id, path) in outputs {
        let refuse = |name| Err(BadInput::new(format!("--{id} {} would overwrite {name}", path.display())));
        if get_file_id(path).is_some() && inputs.iter().any(|(_, input)| get_file_id(input) == get_file_id(path)) {
            return refuse("an input");
        }
        for (magic, name, commands) in PROTECTED_FILES {
            if !commands.contains(&command) && starts_with(path, magic) {
                return refuse(name);
            }
        }
    }
    Ok(())
}

/// Returns the device and the inode of a regular file.
fn get_file_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns whether `path` leads to a regular file whose first bytes are `magic`.
pub fn starts_with(path: &Path, magic: &[u8]) -> bool {
    let mut start = vec![0; magic.len()];
    path.is_file() && File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == magic
}
