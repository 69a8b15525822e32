# Release 0.4.0 against 0.3.0, the first version and ClickHouse

[Performance](../../docs/performance.md) has the commands and the medians. This entry has each run, in its order. Both versions of a comparison read the scenario files of bf36b127, each with its own simulator.
Every audit of the ingest runs passed. An asterisk marks a run whose live p99 disqualifies it.

## Against 0.3.0

A round ran the loads in the order steady, peak, exports, commands, parked and node count. The virtual CPUs waited for the host 91, 163 and 3 s in the rounds of bad920cf, and 26, 69 and 6 s in those of bf36b127.

| Measure | bad920cf | bf36b127 |
|---|---|---|
| Steady: events per core-second | 107,310; 115,557; 111,305 | 115,457; 116,205; 122,098 |
| Live p99, ms | 152; 152; 154 | 143; 150; 145 |
| Peak: events per core-second | 364,625\*; 437,988\*; 412,513 | 423,389; 363,602; 447,661 |
| Live p99, ms | 406; 475; 219 | 188; 225; 193 |
| Worst acknowledgement, ms | 752; 653; 359 | 264; 406; 271 |
| Investigation median, ms | 174; 137; 176 | 133; 118; 112 |
| Investigation p99, ms | 883; 432; 361 | 453; 535; 314 |
| Drain, s | 11.53; 9.48; 9.60 | 8.73; 9.69; 9.25 |
| Parked: cores | 1.56; 1.31; 1.30 | 0.97; 0.85; 0.86 |
| Bytes per event and copy | 1,483; 1,500; 1,512 | 1,560; 1,547; 1,557 |
| 3 nodes: cores | 2.75; 2.74; 2.57 | 2.15; 2.43; 2.57 |
| Live p99, ms | 186; 188; 184 | 184; 178; 180 |
| 48 nodes: cores | 6.61; 8.58\*; 6.23 | 4.74; 4.93; 5.19 |
| Live p99, ms | 176; 270; 172 | 184; 184; 186 |
| Busiest over the mean | 1.35; 1.24; 1.31 | 1.27; 1.41; 1.23 |
| Standard export: server CPU, ms | 713; 687; 707 | 655; 721; 661 |
| Duration, ms | 231; 207; 212 | 171; 194; 171 |
| One second: server CPU, ms | 436; 404; 418 | 319; 326; 310 |
| Duration, ms | 181; 164; 166 | 137; 139; 126 |
| Zone: server CPU, ms | 649; 622; 648 | 585; 640; 583 |
| Duration, ms | 193; 185; 197 | 151; 164; 153 |
| `export` of backlog, ms | 183; 180; 203 | 231; 191; 219 |
| `verify` | 225; 206; 219 | 236; 204; 218 |
| `query` as JSON | 605; 525; 606 | 571; 505; 604 |
| As JSON Lines | 551; 519; 625 | 583; 511; 591 |
| As a table | 404; 389; 426 | 420; 360; 406 |
| With all context | 1,026; 626; 742 | 726; 704; 744 |
| `explain` of ancestors | 471; 476; 491 | 428; 463; 515 |
| Of a path | 41; 37; 41 | 43; 39; 41 |
| Of concurrent events | 39; 32; 33 | 32; 31; 34 |
| `search --type brake` | 176; 171; 173 | 302; 281; 293 |
| `search --text` | 454; 339; 363 | 158; 145; 162 |

A search by type is 1.7 times slower, which agrees with [the entry on scans](../decisions/one-scan.md#measurements). The export of backlog is 1.2 times slower, while that of live data is faster; the cause is not traced.
`scripts/measure-exports` ran without its cases `backlog` and `parquet`. `gray-node.toml` and `many-readers.toml` did not fit into the time and were not run.

## Against the first version

The loads are smaller than above, because [the first version](baseline.md) was not known to sustain more. The virtual CPUs waited 75 to 197 s for the host in each round, and 284 s in the last one, which included ClickHouse.

| Measure | ca947bb | bf36b127 |
|---|---|---|
| Steady at 0.25: events per core-second | 74,994; 71,635; 77,412 | 110,807; 113,405; 107,217 |
| Live p99, ms | 135; 145; 137 | 145; 145; 143 |
| Peak at 0.04: events per core-second | 267,989; 256,585; 245,188 | 398,227; 407,048; 392,249 |
| Live p99, ms | 127; 137; 162 | 164; 141; 156 |
| Investigation median, ms | 150; 162; 168 | 137; 88; 101 |
| Investigation p99, ms | 222; 279; 321 | 288; 205; 254 |
| Drain, s | 13.61; 13.26; 13.60 | 6.94; 6.83; 7.47 |

## ClickHouse

`compare.py storm` ran once. It was stopped after its table of queries, before its two further ingest runs. Its first ingest run, with the backlog of 900 s, had 286,000 events per core-second. No Kafka broker was available.

| Route | Median of seven queries, ms, over three rounds | Slowest, ms |
|---|---|---|
| `cbb export` | 157 (151 to 158) | 172 (172 to 176) |
| `cbb query --format parquet` | 506 (499 to 513) | 521 (520 to 523) |
| `POST /v1/export` | 159 (153 to 165) | 177 (172 to 182) |
| ClickHouse 26.12.0, LZ4 | 187 (186 to 188) | 329 (323 to 333) |
| ClickHouse, zstd 1 | 307 (293 to 309) | 326 (309 to 335) |
