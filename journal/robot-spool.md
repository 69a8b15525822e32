# The robot's spool

## The problem

A record call must never wait for flash, a token leaves the robot before its entry is durable, and the last
moments before a crash are the ones that matter. Flash also wears out.

## The design

The call hashes the entry and copies it to memory. Every 100 ms a writer seals, compresses, appends to a journal file and
syncs; only then may the seal leave. So a power cut can lose entries but never a released seal, and an honest robot never
forks. Between seals the unsealed tail is written every 25 ms without a sync, to two alternating files. Journals that
stay unsaved are rewritten into 256 KiB segments. A failed sync abandons its file, since its pages cannot be trusted.

## Seal interval against wear and the tail that a wreck loses

150 events/s of 400 bytes that compress three times. Bytes are the kernel's count for the process over 30 s (120 s
offline), extrapolated to a day, without the file system's journal. Losses are from 50 simulated power cuts each.

| Setting | Written per day | Sent per day | Events lost in a power cut |
|---|---|---|---|
| Seal every 1,000 ms | 2.7 GB | 1.89 GB | up to 150 (calculated) |
| Seal every 100 ms (chosen) | 6.0 GB | 2.19 GB | median 3, at most 14 |
| the same, offline, with rebatching | 7.9 GB | | |
| the same, with `sync_tail` | 20.0 GB | 2.19 GB | median 1, at most 3 |
| Seal every 25 ms | 17.7 GB | 3.01 GB | up to 4 (calculated) |

A 2.5 KB segment dirties one or two 4 KiB pages, so wear follows the number of syncs, not the data. A second between
seals would miss the acknowledgement target. Syncing the tail saves 11 events for over three times the wear, so it is
an option. It protects as much as sealing every 25 ms, and costs the radio and the nodes nothing.

## The cost of a call, and of the library

The wrong guess was that hashing would decide these. It does in a loop, where a call takes 1.4 µs. At 150 events/s the
caller sleeps between calls, and on our shared virtual machine the same call takes 25 µs. A control settled why:
formatting a token, 0.25 µs in a loop, takes 17 µs after the same sleep, and an idle recorder with only that call
already uses 0.9% of a core. The cost is per wake-up, about 70 µs of CPU each.

| Change | Wake-ups per second | Background CPU |
|---|---|---|
| Writes handed to a thread pool | 193 to 233 | 2.2 to 2.8% |
| the same, without tail writes | 105 | 1.8% |
| A thread of the writer's own (495f548) | 128 to 132 | 2.2 to 2.3% |

The thread removes a third of the wake-ups; its gain in CPU is within the noise. Tail writes stay, because a killed
process would otherwise lose four times as many events. The target of 1% is missed on this machine.

Over the socket, polling for the response for 100 µs before sleeping (6263b32, then removed) lowered the median from
114–127 µs to 66–72 µs. The p99 stayed near 300 µs, and the caller pays the CPU.

## Memory with a day of backlog

A day is 13 million events in over 20,000 segments. The agent first peaked at 43.7 MB, 25.8 MB of it private. The index
copied each frame's descriptor into B-tree nodes that ascending insertion leaves half empty, and the allocator kept the
pages that rebatching had freed. Returning pages at once saved 3 MB by itself; with shared descriptors
(ef83e3f) the private part is 13.3 MB. The peak is 32.8 MB, because 17 to 20 MB are mapped pages of the one large binary.
A separate agent binary is the next step.

## Each fault's test

Tests are in `crates/cbb-client/tests/robot`; `crates/cbb/tests/end_to_end/robot_faults.rs` repeats the spool faults on a real cluster.

| Fault | Test |
|---|---|
| Power loss in an append, sync or rotation | `never_forks_or_loses_a_durable_entry` |
| Full flash | `refuses_events_when_full_…`, `boots_on_a_full_disk_…` |
| Stalled or failing flash | `keeps_recording_through_a_stalled_flash_…`, `releases_no_seal_…` |
| Half-open connections, lost acknowledgements | `replaces_half_open_connections`, `discards_only_on_a_matching_acknowledgement` |
| A boot in 1970, jumps of months | `bounds_true_time_whatever_the_wall_clock_shows` |
| A peer's absurd `hlc` | `merges_a_plausible_token_and_only_cites_an_absurd_one` |
| A restored or cloned image | `uploads_the_branch_of_a_restored_image_…` |
| A wiped spool | `starts_a_new_chain_on_a_wiped_spool` |
| A wreck with an unsealed tail | `salvages_the_unsealed_tail_without_keys_or_writes` |
