//! `cbb node import`.

use std::path::Path;

use cbb_api::Client;
use cbb_platform::Platform;
use cbb_server::import::{Backend, ImportError, ImportReport, import_directory};
use cbb_server::pid_file::find_lock_holder;

use crate::destination::{set_progress_template, start_spinner};
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::output::{escape_control_characters, print_line};

pub async fn run(directory: &Path, client: &Client) -> CommandResult {
    std::fs::read_dir(directory)
        .map_err(|error| BadInput::new(format!("cannot read {}: {error}", directory.display())))?;
    if let Ok(Some(process)) = find_lock_holder(&directory.join("lock")) {
        let (process_id, path) = (process.as_raw_nonzero(), directory.display());
        return Err(
            BadInput::new(format!("process {process_id} is using {path}; stop that node, or import a copy")).into()
        );
    }
    let progress = start_spinner("importing");
    set_progress_template(&progress, "{spinner} saved {human_pos} entries");
    let (cold_backend, show_progress) = (Backend::new_private(directory.join("cold")), |report: &ImportReport| {
        progress.set_position(report.saved_entries)
    });
    let result = import_directory(&Platform::system(), directory, cold_backend, client, show_progress).await;
    progress.finish_and_clear();
    let ImportReport { saved_entries, known_entries, omissions } = result.map_err(|error| match error {
        ImportError::Api(error) => anyhow::Error::from(error),
        error @ ImportError::NoNodeDirectory(_) => BadInput::new(error).into(),
        error => error.into(),
    })?;
    for omission in &omissions {
        eprintln!("error: cannot import {}", escape_control_characters(omission));
    }
    print_line(format!("Saved {saved_entries} entries; the cluster already had {known_entries}."))?;
    Ok(if omissions.is_empty() { ExitStatus::Success } else { ExitStatus::Incomplete })
}
