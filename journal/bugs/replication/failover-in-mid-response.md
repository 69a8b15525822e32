# A response did not fail over midway

**Found by.** An independent test of overload and failover, by a model.

**Symptom.** With the serving node killed or paused after 4 of 60 MB, `cbb export` and `cbb query --type` exited 1, beside two healthy nodes.

**Cause.** The commands' download loops lay outside the client's retries. So did those of `search`, `explain` and its proof.

**Fix.** All run in `Destination::write_with_failover`. A staged file starts again. Standard output and pipes cannot, so the
next node's output is compared with the length and CRC-64 of what was delivered, and only the rest is written.

**Cost.** One checksum over the output. A stream still fails if the second answer differs, as a bundle does, and an open window can.

**Tests.** `commands_continue_on_another_node_after_a_truncated_response`, `stream_continues_only_with_the_bytes_that_it_has_delivered`.
