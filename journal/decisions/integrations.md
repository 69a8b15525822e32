# Routes onto a robot, and out to other tools

## One library, several routes

A chain has one writer, but robot software is several processes in C++ and Python. Every route therefore ends in
`cbb-client`, either embedded or behind the agent's socket.

**The socket carries the same JSON Lines as standard input.** A caller needs its token before it sends its
message, and only the chain's writer can compute that, so a call is a round trip. Its cost is two process wake-ups,
not the encoding ([the figures](robot-spool.md#the-cost-of-a-call-and-of-the-library)).
A binary encoding or shared memory would keep the wake-ups, so
neither was built. A stalled agent costs a caller one 10 ms timeout; after that, events queue without tokens.

**ROS 2 tokens travel on a side topic**, because message types cannot change. Matching by digest alone would link
a reaction to the wrong one of two equal messages, so the publication number and source timestamp must match too.
The VDA 5050 bridge follows the same rule: if an order was sent twice, a state cites neither copy.

**Python fetches a bundle instead of JSON.** For 180,000 events that is 31 MB instead of 186 MB, it is decoded in
parallel straight into Arrow, and it is verified on the way.

## Exports

The node encodes, so that the web page and `curl` get the same files as the command. All four formats split the
answer into parts of 1 to 4 MiB, encode eight at a time and append them in order.

- **MCAP log time.** A player sorts by log time. Wall clocks put the brake before its cause. Interval midpoints do
  too: in a two-robot test the offline robot's reaction had a midpoint 0.3 s before its cause. `hlc` is causal, but
  near 1970 on a robot that has never connected. The running maximum of `earliest` is causal and close to true time.
- **MCAP topics.** Equal topics of 40 robots would be merged by a player, but a prefix breaks the round trip of one
  recording. The prefix is used only if the file has several robots.
- **MCAP speed.** The library's writer compresses on one thread, which makes MCAP about twice as slow as the other
  formats. Writing chunks and indexes ourselves would fix that, and did not seem worth a second MCAP writer.
  It was built later ([parallel-mcap.md](parallel-mcap.md)).
- **CSV coverage.** Extra rows or comment lines would corrupt counts in every reader, so it goes beside the file.
  It must come from the same answer as the rows, hence `summary_line` in the API rather than a second request.
- **CSV text.** Quoting does not stop a spreadsheet from evaluating `=1+1` or turning `3-4` into a date; an
  apostrophe does. Gnumeric imported those, `007` and Japanese text as strings. Excel was not available.
- **Perfetto.** JSON rather than protobuf, since it needs no schema and any script can read it. Perfetto 52
  imported a trace with all 40 of its flows and no import error. CI checks the structure only.

## Bugs that running everything found

| Bug | How it was found |
|---|---|
| The robot library did not compile for aarch64: a type was inferred only from an x86 match arm | The first cross build. Afterwards the tests of four crates passed under QEMU |
| A retained event never replaced that of an earlier process, so old software versions stayed in force. Its source held the process id | Reading the agent beside the query's rule for retained entries |
| The agent rejected `"citations": null`, and its type errors named a column but no field | 45 saved forms of one input file, and requests typed by hand |
| The integration check linked Mosquitto from the wrong directory, and one test's robot name collided with another's | Running it in a fresh checkout |
