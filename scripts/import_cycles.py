#!/usr/bin/env python3
"""Usage: scripts/import_cycles.py [DIRECTORY]

Fails if the modules of a Rust crate under DIRECTORY import each other in a cycle.

The check compares siblings, and a module includes its submodules. If `a::x` imports `b::y`, and `b::z` imports `a::w`,
then `a` and `b` form a cycle. A module and its own submodules may import each other. An import of a re-exported
name counts for the module that defines the name. Comments and test modules do not count. Nor does a method call,
because it names no path.
"""

import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

ModulePath = tuple[str, ...]

COMMENT_OR_LITERAL = re.compile(r"""//[^\n]*|/\*.*?\*/|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL)
# rustfmt puts the closing brace of a top-level module into the first column.
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{.*?^\}", re.DOTALL | re.MULTILINE)
USE_DECLARATION = re.compile(r"(\bpub(?:\([^)]*\))? )?\buse ([^;]+);")
TEST_MODULE_NAME = re.compile(r"(?:\w+_)?tests")
# A type, a constant or a called function, which a glob import can supply.
UNQUALIFIED_NAME = re.compile(r"(?<![\w.])(?<!::)(?<!fn )(?:[A-Z]\w*|\w+(?=\())")
QUALIFIED_PATH = re.compile(r"(?<![\w:])\w+(?:::\w+)+")


def expand_use_tree(tree: str) -> Iterator[str]:
    """Yields `a::b` and `a::c::d` for `a::{b, c::{d}}`."""
    prefixes, path = [""], ""
    for token in re.split(r"([{},])", f"{tree},"):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token in ("}", ","):
            if path:
                yield prefixes[-1] + path
            if token == "}":
                prefixes.pop()
        path = "" if token in ("{", "}", ",") else token.strip()


class Crate:
    """The paths that each module of one crate names."""

    def __init__(self, source_directory: Path):
        self.files: dict[ModulePath, Path] = {}
        for file in sorted(source_directory.rglob("*.rs")):
            parts = file.relative_to(source_directory).with_suffix("").parts
            is_directory_root = parts[-1] == "mod" or parts == ("lib",)
            is_binary_root = parts == ("main",) and not file.with_name("lib.rs").exists()
            self.files[parts[:-1] if is_directory_root or is_binary_root else parts] = file
        # The path behind each name that a module imports or re-exports.
        self.aliases: dict[ModulePath, ModulePath] = {}
        self.glob_reexports: dict[ModulePath, list[ModulePath]] = defaultdict(list)
        self.imports: dict[ModulePath, list[ModulePath]] = defaultdict(list)
        self.sources: dict[ModulePath, str] = {}
        for module, file in self.files.items():
            is_test = any(TEST_MODULE_NAME.fullmatch(part) for part in module)
            source = "" if is_test else TEST_MODULE.sub("", COMMENT_OR_LITERAL.sub("", file.read_text()))
            self.parse_module(module, source)

    def parse_module(self, module: ModulePath, source: str) -> None:
        self.sources[module] = source
        for visibility, tree in USE_DECLARATION.findall(source):
            for text in expand_use_tree(tree):
                text, _, alias = text.partition(" as ")
                if path := self.make_absolute(module, text):
                    self.imports[module].append(path)
                    if path[-1] != "*":
                        self.aliases[(*module, alias or path[-1])] = path
                    elif visibility:
                        self.glob_reexports[module].append(path[:-1])
                    else:
                        names = sorted(set(UNQUALIFIED_NAME.findall(source)))
                        self.imports[module].extend((*path[:-1], name) for name in names)
        for text in QUALIFIED_PATH.findall(USE_DECLARATION.sub("", source)):
            if path := self.make_absolute(module, text):
                self.imports[module].append(path)

    def make_absolute(self, module: ModulePath, text: str) -> ModulePath | None:
        """Returns the path from the crate's root that `text` names in `module`, or None if it is in another crate."""
        parts = tuple(text.split("::"))
        if parts[0] == "crate":
            module, parts = (), parts[1:]
        elif parts[0] not in ("self", "super") and (*module, parts[0]) not in self.files:
            return None
        for part in parts:
            module = module[:-1] if part == "super" else module if part == "self" else (*module, part)
        return module

    def find_defining_module(self, path: ModulePath, visited: frozenset[ModulePath] = frozenset()) -> ModulePath:
        length = max(length for length in range(len(path) + 1) if length == 0 or path[:length] in self.files)
        module, name = path[:length], path[: length + 1]
        if name == module:
            return module
        if name in self.aliases and name not in visited:
            return self.find_defining_module(self.aliases[name], visited | {name})
        definition = re.compile(rf"^pub\S* (?:\w+ )+{re.escape(name[-1])}\b", re.MULTILINE)
        return next((other for other in self.glob_reexports[module] if definition.search(self.sources.get(other, ""))), module)

    def list_cycles(self) -> Iterator[list[str]]:
        """Yields the imports of each cycle. No two of the cycles have an import in common."""
        dependencies: dict[ModulePath, dict[ModulePath, str]] = defaultdict(dict)
        for module, paths in self.imports.items():
            for path in paths:
                target = self.find_defining_module(path)
                depth = next((index for index, (left, right) in enumerate(zip(module, target)) if left != right), None)
                if depth is not None:
                    description = f"{self.files[module]} imports {path[-1]} from {'::'.join(target)}"
                    dependencies[module[: depth + 1]].setdefault(target[: depth + 1], description)
        while True:
            try:
                TopologicalSorter(dependencies).prepare()
                return
            except CycleError as error:
                modules = error.args[1][::-1]
                yield [dependencies[importer].pop(imported) for importer, imported in zip(modules, modules[1:])]


def main() -> int:
    directory = Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).resolve().parent.parent
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*Cargo.toml"]
    manifests = subprocess.run(command, cwd=directory, check=True, capture_output=True, text=True).stdout.splitlines()
    cycles = [cycle for manifest in manifests for cycle in Crate((directory / manifest).with_name("src")).list_cycles()]
    for cycle in cycles:
        print("import cycle:", *cycle, sep="\n  ")
    if cycles:
        print(f"cycle_count={len(cycles)}: move each item that two modules share into a module that imports neither")
    return 1 if cycles else 0


if __name__ == "__main__":
    sys.exit(main())
