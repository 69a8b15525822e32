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

The wrong guess was that hashing would decide these. It does in a loop, where a call takes 1 µs. At 150 events/s the
caller sleeps between calls, and on our virtual machines a sleeping core loses its caches. `machine_floor.c` measures
that without the library. After 6.6 ms of sleep:

| Step | Quiet machine | Shared, loaded machine |
|---|---|---|
| A wake-up, in CPU time | 30 to 60 µs | 70 µs |
| Reading one byte from each of 8 pages, p99 | 2.4 to 4.6 µs | 6 µs |
| An echo over a Unix socket, median; p99 | 24 to 54 µs; 49 to 163 µs | 270 µs; 1.3 to 1.8 ms |
| Appending and syncing 2.5 KB, in CPU time | 200 to 280 µs | 450 to 530 µs, and 5 wake-ups |

A call that returns a token needs more than 8 pages of code and data. Its profile is flat over 35 functions, with no system
call, so 5 µs is out of reach there. And ten seals a second need 70 wake-ups, not the 30 that we expected: five for the
timer and the sync, one to send and one for the answer. Tail writes add 30.

| Change | Its gain |
|---|---|
| A thread for the writer instead of a pool (495f548) | 193–233 to 128–132 wake-ups a second; CPU within the noise |
| That thread without an async runtime, whose timer wheel wakes every 64 ms (31affb4) | To 110–122 wake-ups |
| Replacing the hedge timer instead of postponing it, which leaves its wake-up in place | To 97–98 wake-ups. With the previous row, 1.15–1.38% of a core became 0.98–1.37%, which overlap |
| Two resident segment buffers (75a1810). A fresh buffer costs one call in ten a page fault | p99 at 5,000 events/s from 5.2–7.4 µs to 3.9–5.2 µs, for 0.7 MB; measured with the next row |
| Comparing the first 12 names instead of hashing; no allocation for C's token | Hashing was an eighth of a cold call's profile. The gain is within the noise |
| A thread per socket connection instead of a task beside the upload (2b98636) | Median at 150 events/s from 95–135 µs to 66–187 µs: within the noise. Kept because polling needs it |
| Both ends of the socket poll while calls are under 250 µs apart (f4c74e4) | At 5,000 events/s, on the loaded machine: median from 115 to 20 µs, p99 from 440–580 to 170–190 µs |

Polling keeps the agent's thread busy above 4,000 events/s: a whole core instead of a third, while the caller's time in the
call falls from 62% to 13%. At 150 events/s nothing polls. Polling in the client alone (6263b32, then removed) only halved
the median, because the agent still slept.

Measured without the library, or only reasoned, and not built:

- Overwriting a preallocated journal, or writing it directly, saved up to a third of a sync's CPU, under 0.1% of a core
  on the quiet machine. Preallocating writes every byte twice.
- Without tail writes the library would be at about 0.9% (calculated), and a killed process would lose four times as many events.
- A memory-mapped tail needs no wake-up, but a record call could then wait for the disk in a page fault.
- A chain head in shared memory would remove the socket's round trip, and let one faulty process invalidate the others' tokens.

## Memory with a day of backlog

A day is 13 million events in over 20,000 segments. The agent first peaked at 43.7 MB, 25.8 MB of it private. The index
copied each frame's descriptor into B-tree nodes that ascending insertion leaves half empty, and the allocator kept the
pages that rebatching had freed. Returning pages at once saved 3 MB by itself; with shared descriptors
(ef83e3f) the private part is 13.3 MB. The peak is 32.8 MB, because 17 to 20 MB are mapped pages of the one large binary.
Many of those are needed only to start: relocations, and the options of every command. The agent now unmaps the binary's
read-only pages after parsing its arguments, which saved 5 MB of a development build's 37.

## Wrong answers that the documentation had only described

| Answer | Cause | Fix |
|---|---|---|
| An honest robot was blamed for a fork | Damage to the last write before a crash looked like a torn write, so its numbers were signed again | An unsynced commit frame follows each sync, before the seal leaves (b2cd919). Syncing it too would double the wear |
| A bridge was covered for up to 10 s after its broker fell silent, and for as long as it was stopped | Its own heartbeats, anchors and shutdown entry gave coverage | Only a packet from the broker extends its chain (72d7e4a) |
| A paused socket agent was covered, although its clients kept producing events | Its first heartbeat afterwards preceded their reports | An overdue heartbeat is preceded by `cbb.overflow` (26f80a3) |

One case remains. A loss that a program reports late, with `age_ms`, marks only the span since the previous entry. The entry
states the earlier time, but no index leads from an earlier window to it.

## Each fault's test

Tests are in `crates/robot/client/tests/robot`; `crates/cbb/tests/end_to_end/robot_faults.rs` repeats the spool faults on a real cluster.

| Fault | Test |
|---|---|
| Power loss in an append, sync or rotation | `never_forks_or_loses_a_durable_entry` |
| Full flash | `refuses_events_when_full_…`, `boots_on_a_full_disk_…` |
| Stalled or failing flash | `keeps_recording_through_a_stalled_flash_…`, `releases_no_seal_…` |
| Half-open connections, lost acknowledgements | `replaces_half_open_connections`, `discards_only_on_a_matching_acknowledgement` |
| A boot in 1970, jumps of months | `bounds_true_time_whatever_the_wall_clock_shows` |
| A peer's absurd `hlc` | `merges_a_plausible_token_and_only_cites_an_absurd_one` |
| A restored or cloned image | `uploads_the_branch_of_a_restored_image_…` |
| Damage to the last write before a crash | `starts_a_new_chain_instead_of_forking_when_the_last_write_…` |
| A wiped spool | `starts_a_new_chain_on_a_wiped_spool` |
| A wreck with an unsealed tail | `salvages_the_unsealed_tail_without_keys_or_writes` |
