"""Tests import_cycles.py on small crates."""

import tempfile
import unittest
from pathlib import Path

from import_cycles import Crate

IMPORT_OF_FIRST = "use crate::first::First;\npub struct Second;\n"


def count_cycles(sources: dict[str, str]) -> int:
    """Returns the number of cycles in a crate in which `second` imports `first`, with `sources` by file name."""
    sources = {"lib.rs": "mod first;\nmod second;\n", "second.rs": IMPORT_OF_FIRST, **sources}
    with tempfile.TemporaryDirectory() as directory:
        for name, source in sources.items():
            path = Path(directory, name)
            path.parent.mkdir(exist_ok=True)
            path.write_text(source)
        return len(list(Crate(Path(directory)).list_cycles()))


class ImportCycleTest(unittest.TestCase):
    def test_finds_each_form_of_import(self) -> None:
        for source in (
            "use crate::second::Second;",
            "use super::{second::{self, Second as Other}};",
            "fn create() { crate::second::Second::new(); }",
        ):
            with self.subTest(source):
                self.assertEqual(count_cycles({"first.rs": source}), 1)

    def test_follows_reexports(self) -> None:
        for reexport in ("pub use second::Second;", "pub use second::*;"):
            for source in ("use crate::Second;", "use crate::*;\npub struct First(Second);"):
                with self.subTest(reexport=reexport, source=source):
                    self.assertEqual(count_cycles({"lib.rs": reexport, "first.rs": source}), 1)

    def test_counts_the_imports_of_a_submodule_for_its_parent(self) -> None:
        self.assertEqual(count_cycles({"first/mod.rs": "", "first/child.rs": "use crate::second::Second;"}), 1)

    def test_accepts_imports_between_a_module_and_its_submodule(self) -> None:
        self.assertEqual(count_cycles({"first/mod.rs": "use child::Child;", "first/child.rs": "use super::First;"}), 0)

    def test_ignores_comments_strings_and_tests(self) -> None:
        for sources in (
            {"first.rs": '/// See [`crate::second::Second`].\nconst PATH: &str = "crate::second::Second";'},
            {"first.rs": "#[cfg(test)]\nmod tests {\n    use crate::second::Second;\n}\n"},
            {"first/mod.rs": "", "first/tests.rs": "use crate::second::Second;"},
        ):
            with self.subTest(sources):
                self.assertEqual(count_cycles(sources), 0)


if __name__ == "__main__":
    unittest.main()
