"""Shared functions of the read-path reproduction scripts."""

import os
import shlex

import system


def get_cluster_name(prefix):
    return f"{prefix}-{os.getpid()}"


def start_after_reboot(agent, offset_seconds, *options):
    """Starts `agent` with a monotonic clock that is `offset_seconds` ahead."""
    binary, wrapper = system.CBB, agent.directory.parent / f"boot-{offset_seconds}.sh"
    user_options = "" if os.geteuid() == 0 else "--user --map-root-user"
    wrapper.write_text(
        f"#!/bin/sh\nexec unshare {user_options} --time --monotonic={offset_seconds} "
        f'--boottime={offset_seconds} {shlex.quote(binary)} "$@"\n'
    )
    wrapper.chmod(0o755)
    system.CBB = str(wrapper)
    agent.start_process(*options)
    system.CBB = binary


def report_check(description, expected, actual, is_correct=None):
    """Prints one comparison, and returns whether it holds. By default it holds if `expected` equals `actual`."""
    is_correct = expected == actual if is_correct is None else bool(is_correct)
    print(f"{'ok  ' if is_correct else 'FAIL'} {description}\n       expected: {expected}\n       actual:   {actual}")
    return is_correct
