# Components, and modules without import cycles

## Problem

Five types had grown into god objects, and most crates had modules that imported each other. A reader could not tell
which code takes which lock, or in which order to read a crate.

## Options for a god object

| Option | Result |
|---|---|
| Keep one type, and group its fields into structs | Not built. Every method could still reach every lock |
| One component for each job. It owns its state, and its constructor names the components that it calls | Chosen for the `Context` of `replica` and of `archive`, and for `Member`. It costs a constructor for each component |
| Functions in the job's module, which take the data as an argument | Chosen for `DecodedRobot`, which is data without locks or tasks |

| Type | Methods before the split | Methods after it |
|---|---|---|
| `Member` | 70 | 9 |
| `Context` of `archive` | 138 | None. 25 components share a `LocalNode` |
| `DecodedRobot` | 128 | 55 |

The split exposed one recursion that the single type had hidden. A node sends requests to itself, so the control plane's
client and its dispatcher need each other. The client now holds the dispatcher weakly, behind a trait.

## Import cycles

`scripts/import_cycles.py` counted 115 cycles without a common import in release 0.3.0, and counts none now. Most had one of
two causes.

- A module defined a type together with an algorithm that needs the type's owner. For example, `robots` defined `Robot`
  and the methods of `ControlState` that enrol one. Such methods moved to `transitions/`.
- Two modules shared a small type that one of them defined. The type moved to a module of its own.

`Command`, `ImportCommand` and `Transparency` contain each other, so no move separates them. They are now one module with
submodules.

The script's first version reported too little. It ignored `use crate::*`, and so saw 13 modules in the largest cycle of
`control-state` in place of 32. It also counted test files, which may import anything.

The script reads text, so it needs no build. It does not see method calls: an `impl` block in a higher module can still be called
from a lower one.
