# An entry with two seals spoiled exports

Found by the deterministic simulation, and on real processes by an independent test by a model. Both verifiers said that
a seal "is not the one that was logged".

## Cause

A robot that boots from an image seals its last entry again. A leaf binds one seal, and a range of the bundle could end
with the other, or with both.

## Fix

The exporter extends such a run to the end of the next leaf, and replaces such a presence seal with the logged one. If
neither is possible yet, it leaves that leaf out, so the range is reported as not logged. Accepting either seal in the
verifier was rejected: an unlogged seal can forge a time.

## Cost

One more request to the log in that case. With witnesses, the export exits 3 until the robot has uploaded its next
entry.

## Test

In `transparency/unusual_histories.rs`: `export_that_ends_at_an_entry_with_two_seals_verifies`.
