//! Gives every command examples in its `--help`, so that each example is written once.

use clap::Command;

/// Gives each command without examples of its own those of its parent and children that invoke it.
pub fn add_inherited_examples(command: Command) -> Command {
    let path = command.get_name().to_owned();
    inherit_examples(command, &path, &[])
}

fn inherit_examples(mut command: Command, path: &str, parent_examples: &[String]) -> Command {
    if command.get_after_help().is_none() {
        let is_relevant = |example: &String| invokes_command(example, path);
        let child_examples =
            command.get_subcommands().filter_map(|child| list_examples(child).into_iter().find(is_relevant));
        let examples: Vec<_> = parent_examples.iter().cloned().chain(child_examples).filter(is_relevant).collect();
        command = command.after_help(format!("Examples:\n{}", examples.join("\n")));
    }
    let examples = list_examples(&command);
    command.mut_subcommands(|child| {
        let path = format!("{path} {}", child.get_name());
        inherit_examples(child, &path, &examples)
    })
}

/// Returns the indented lines after the options of `command`, each with its continuation lines.
fn list_examples(command: &Command) -> Vec<String> {
    let text = command.get_after_help().map(ToString::to_string).unwrap_or_default();
    let lines: Vec<_> = text.lines().filter(|line| line.starts_with("  ")).collect();
    lines.split_inclusive(|line| !line.ends_with('\\')).map(|lines| lines.join("\n")).collect()
}

fn invokes_command(example: &str, path: &str) -> bool {
    format!("{example} ").contains(&format!("{path} "))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    fn list_commands_without_example(command: &Command, path: &str) -> Vec<String> {
        let has_example = list_examples(command).iter().any(|example| invokes_command(example, path));
        let children = command.get_subcommands();
        let paths = children.flat_map(|child| list_commands_without_example(child, &format!("{path} {child}")));
        paths.chain((!has_example).then(|| path.to_owned())).collect()
    }

    #[test]
    fn every_command_has_an_example() {
        let command = add_inherited_examples(crate::Arguments::command());
        assert_eq!(list_commands_without_example(&command, "cbb"), [""; 0]);
    }
}
