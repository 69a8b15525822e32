//! Refuses a command line whose output file would destroy an input, a bundle or a backup.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cbb_retrieval::ProtectedFile;
use clap::ArgMatches;

use crate::exit::BadInput;

/// The arguments that name a file to write. Every other path is an input.
const OUTPUT_ARGUMENTS: [&str; 3] = ["output", "proof", "report"];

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
    let new_kind = match command {
        "export" | "explain" | "case" => Some(ProtectedFile::Bundle),
        "backup" => Some(ProtectedFile::Backup),
        _ => None,
    };
    for (id, path) in outputs {
        if get_file_id(path).is_some() && inputs.iter().any(|(_, input)| get_file_id(input) == get_file_id(path)) {
            return Err(BadInput::new(format!("--{id} {} would overwrite an input", path.display())));
        }
        ProtectedFile::check_overwrite(path, new_kind).map_err(|cause| BadInput::new(format!("--{id} {cause}")))?;
    }
    Ok(())
}

/// Returns the device and the inode of a regular file.
fn get_file_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| (metadata.dev(), metadata.ino()))
}
