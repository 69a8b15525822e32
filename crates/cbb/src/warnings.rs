//! Prints the warnings of an answer, and turns them into an exit status.

use cbb_warning::{Severity, Warning, is_complete};

use crate::destination::Destination;
use crate::exit::ExitStatus;
use crate::output::escape_control_characters;

fn get_label(warning: &Warning) -> &'static str {
    if warning.severity == Severity::Note { "note" } else { "warning" }
}

/// Prints `warnings` on stderr.
pub fn print_warnings<'a>(warnings: impl IntoIterator<Item = &'a Warning>) {
    for warning in warnings {
        eprintln!("{}: {}", get_label(warning), escape_control_characters(&warning.message));
    }
}

/// Ends the table in `destination` with `warnings`. Unless `destination` is a terminal, stderr gets them too.
pub fn write_warnings(warnings: &[Warning], destination: &mut Destination) -> anyhow::Result<()> {
    for warning in warnings {
        let line = format!("{}: {}\n", get_label(warning).to_uppercase(), escape_control_characters(&warning.message));
        destination.write_bytes(line.as_bytes())?;
    }
    if !destination.is_terminal() {
        print_warnings(warnings.iter().filter(|warning| warning.severity != Severity::Note));
    }
    Ok(())
}

/// Returns the exit status of an answer with `warnings`. `require_complete` is the option of that name.
pub fn choose_exit_status(warnings: &[Warning], require_complete: bool) -> ExitStatus {
    if !require_complete || is_complete(warnings) { ExitStatus::Success } else { ExitStatus::Incomplete }
}
