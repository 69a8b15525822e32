# One robot stopped the log of its shard

Found by an independent test of proofs and access, by a model. A backlog that changes zone at each event gave a tree of
9 MB, which was refused and retried for ever. The status was silent.

## Cause

A log record was one payload of at most 8 MiB. The limit on leaves applied only between streams, and nothing bounds the
ranges that a tree lists as logged, or one roster.

## Fix

A longer record is saved as fragments and a list of them. A tighter limit on leaves would have left the other two ways
open. The status names a sequencer or tree builder that has failed for 5 s.

## Cost

Two new entry types in the chains of the recorder, written only for records that could not be saved before.

## Test

In `transparency/unusual_histories.rs`: `log_continues_after_a_tree_that_exceeds_one_payload`. For the status,
`task_is_reported_only_while_it_keeps_failing`.
