# Output files

## Problem

`--output` replaced whatever had its path: an earlier bundle, which retention can make irreplaceable, or the command's own input.
Only `cbb report` checked for the latter.

## Decision

One check of the parsed command line covers every command: each path argument that is not an output is an input, and files are
compared by inode. It also refuses to put another kind of file over a bundle or a backup.

For an export onto an existing bundle:

| Option | Outcome |
|---|---|
| Refuse | Breaks every script that exports again, as the warning about a missing cosignature tells it to |
| Write under a new name | The next `cbb verify` of the given path silently checks the old bundle |
| Move the old bundle to `NAME.1.cbb` | Chosen. Nothing is lost, and the path has what was asked for |
