"""The examples of docs/integration.md and docs/ros2.md."""

import re

from conftest import REPOSITORY, Fleet, run_command

PAGES = "".join((REPOSITORY / "docs" / name).read_text() for name in ["integration.md", "ros2.md"])
LABELLED_BLOCKS = re.findall(r"<!-- (\S+) -->\n```\w+\n(.*?)```", PAGES, re.S)


def test_listings_equal_the_tested_example_files() -> None:
    listings = {label: text for label, text in LABELLED_BLOCKS if label != "tested"}
    assert len(listings) == 4
    for path, text in listings.items():
        assert text == (REPOSITORY / path).read_text()


def test_shell_examples_run(fleet: Fleet) -> None:
    script = "".join(text for label, text in LABELLED_BLOCKS if label == "tested")
    stop_jobs = "trap 'jobs -p | xargs -r kill' EXIT\n"
    output = run_command("bash", "-ec", stop_jobs + script, directory=fleet.directory)
    assert "obstacle at 1.2 m" in output
    assert '"is_upload_paused": true' in output
