# Reading watermarks

**Problem.** `covered` meant that a sealed entry followed the window and that no loss had been declared yet. A client that buffered while its agent was
stopped, and then ended, left a covered, `elsewhere` robot without its 20 urgent events. Robots now sign watermarks. This entry is about the reading side.

## One rule: the settled time

Every missing span that means "what follows this entry is unknown" (a hole, an unclean restart, a fork, a revoked key, the open end) used to start at
that entry's time. It now starts at the entry's *settled time*, which in a boot with watermarks only a watermark advances. `SettledTimes` is that rule, and
versions 1 to 3 use it too, with no entry marked as a watermark. `ClosingSearch` is its conservative counterpart on index summaries; queries, searches,
presence proofs and holds share it.

| Question | Options | Choice |
|---|---|---|
| How does a reader know that a boot has watermarks? | A watermark among the loaded entries; or a `cbb.sources` at the boot's start | Both. With watermarks alone, the seconds after a restart, when the agent holds its watermark, would be judged by the old rule: exactly the span that matters |
| A parked robot's cost | `cbb.watermark:512` with its payload is 12 bytes more than a heartbeat | A second type, `cbb.watermark`, with no payload. It is as long as `cbb.heartbeat`, and an idle robot can date the entry at the watermark |
| Where does a loss name its source? | A new entry beside it; `subjects`; the header's `source` | The header. A second entry can land in another segment, and subjects select robots |
| Does a break advance the settled time? | No; or to the entry after the break | It does. That span already names the earlier time. Otherwise the unloaded entries after a hole would look like a second hole in the window |
| An earlier agent's delayed location | Require 510 ms more of every robot; call it `unlocated`; require it only of robots that would be `elsewhere` | The last. It keeps the old rule for selected robots, and a client already waits on `not_sealed` |
| Sources of a robot that was elsewhere | Put its signed list in the bundle; attest it; omit it | Attest it. The signed list would add a record and a log proof for each of hundreds of robots. A replica caches the last list of each stream |
| A late event's lower bound | A suffix in its `source`; the union of adjacent declarations; the last declaration | The last declaration, which the robot repeats in each segment. A suffix would make each late retained value a new key on earlier nodes. The union depends on how much is loaded |

## What went wrong

- A declared loss started at the entry *before* its start. For a parked robot that is up to a second early, so a source's timeout withdrew coverage that
  was final. A named loss now starts at its own time, and never before a watermark that it does not contradict.
- Letting any in-window report follow the first pose after the window changed a version 2 vector: a lineage of two chains is not ordered in time. Only a
  delayed event may follow it.
- The source list was a `retained` entry at first. Retention keeps every record with such an entry, so the first record of each boot, with up to minutes of
  backlog, never expired; 16 end-to-end tests showed it. A list ends with its boot, so it is now an ordinary system entry. Queries look it up by type, and
  retention keeps it only for a hold or for a boot that outlasts the retention period.
- A type filter could skip the record with a run's last watermark, which moves a span's start. The last four such records of a run are read, because a query
  can also leave out a second of entries in flight.

## Costs

- A query reads each selected robot up to its closing watermark, and its last source list with that list's anchors.
- Seals stand for a robot's entries only once they reach 510 ms past the window. A robot that stops sooner is read in full.
- A search of a stream with a declared loss also visits the later records whose declarations can reach its range, which the query's `find_losses` names. At first it found a late event only near its entry's time.

## Cost on the servers

`cbb bench scenarios/steady.toml --scale 0.5 --set run.duration_s=10` and `cbb bench scenarios/peak.toml --scale 0.06`, built with `--profile fast`, in three alternating runs on 32 quiet cores.
The later commit has all changes of sources and recovery, so the watermarks' own share is not separated. Every audit was clean.

| | bad920cf | e31c80ce |
|---|---|---|
| Steady load, events per core-second | 115,200; 112,500; 115,000 | 117,200; 113,300; 100,500 |
| Steady load, bytes that robots send for each event | 210.3 | 211.0 |
| Peak, events per core-second | 331,000; 439,000; 420,000 | 389,000; 453,000; 338,000 |

The steady medians differ by 1.4%, and the bytes by 0.3%. The third run of e31c80ce waited 23 s for the host's processors. The peak's runs vary too much to resolve a difference.

## Waiting for the watermark in a query

A script that saves an event after its window and queries at once was covered before, and now gets `not_sealed` for about a second. The commit "Wait for the closing watermark of a recent window"
repeats such a query for up to 3 s, and the next commit removes that. It made those scripts pass, but most investigations at the peak ask about a window that ended under 5 s ago, and
their limit is 1 s. Its latency was not measured. It also shifted recovery seed 43 into the open bug of false `after_revocation` marks. The wait belongs in the client.

A node now only says, in the header `cbb-watermark-imminent`, that the window ended under 3 s ago and that a `not_sealed` robot has a sealed entry after it. `cbb query` and `cbb export`
then repeat the request every 300 ms for at most 2 s. The hint is a header and not part of the summary, because it depends on the present time, which a bundle's verifier cannot recompute.
The cost is one evaluation and one audit entry for each repetition, and 2 s for each recent window of a robot whose source lags by design. The API, Python and the simulator do not wait.

## Independent check

A model that wrote none of it made 14 randomized runs through the socket and stdio, with kills, stops and pauses of the agent, offline runs and salvage: about 11,600 events and 2,800 answers. No covered instant lacked an
event or became uncovered, no instant lay outside its interval, and all 224 bundles matched their queries. On a loaded machine, a busy robot was covered after at most 1.42 s, and a parked one after at most 1.92 s.

Directed steps found these bugs. [keeping-coverage-final.md](keeping-coverage-final.md) has the fixes of the first six:

| Steps | Result |
|---|---|
| `open_input`, `close_input`, 5 s later `open_input` | A final window becomes `overflow`, without a finding |
| Register with `max_age_ms` 5000, and send an event with `age_ms` 3500 | The same, although the source kept its bound |
| A connection's first event has `age_ms` 3500 | The same, although the documents promise a finding |
| Write a `queued` event, read no response, and close 5 s later | The window is final and then `overflow`, with a violation that blames the client |
| Write about 240 lines, and read no response | The robot stayed `not_sealed` for the 18 s until the close. The timeout never fired |
| Register a relay, stop the agent, delete `sources.json`, and start it | Everything is covered and final |
| Pause the agent for 3 s, write an event meanwhile, and select 0.5 s around the write | The query lists it. The search and the count give 0, and are incomplete |
